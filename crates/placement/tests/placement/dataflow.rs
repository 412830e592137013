//! Runs a placement task by task, to see what waiting for neighbours costs.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use stencil_model::TopologyId;

use crate::run::Run;

const STAGES: u64 = 160;

/// The share of the time that cores are busy, when a halo between members takes `latency_us`.
pub fn efficiency(run: &Run, latency_us: u64, order: u32) -> f64 {
    let (structure, placement) = (&run.job.structure, &run.job.placement);
    let ids: Vec<_> = structure.partitions().iter().copied().collect();
    let members: BTreeMap<_, _> = placement.members().zip(0..).collect();
    let owner: Vec<usize> = ids.iter().map(|&p| members[&placement.owner(p).unwrap()]).collect();
    let cost: Vec<_> = ids.iter().map(|&p| (run.cost_ms(p) * 250.0) as u64).collect();
    let links = |&p| structure.links(p, TopologyId(0)).into_iter();
    let near: Vec<Vec<_>> = ids.iter().map(|p| links(p).map(|l| ids.binary_search(&l.neighbour).unwrap()).collect()).collect();
    let stage_us = cost.iter().sum::<u64>() / (8 * members.len() as u64);
    let urgency = |v: usize, stage: u64| {
        let interior = near[v].iter().all(|&o| owner[o] == owner[v]) as u64;
        let c = cost[v] as i64;
        let s = (stage * stage_us) as i64;
        Reverse((match order { 0 => s + interior as i64, 1 => s * 2 - c, 2 => s - c * 2, 3 => s - c * 4, _ => s - 8 * c }, v))
    };
    let mut ready = vec![BinaryHeap::new(); members.len()];
    let mut idle = vec![8; members.len()];
    let mut stage = vec![0; ids.len()];
    let mut arrived = vec![[0; 4]; ids.len()];
    // When, whose input, for which stage, and whether it frees a core.
    let mut events = BinaryHeap::new();
    for v in 0..ids.len() {
        arrived[v][0] = near[v].len();
        events.push(Reverse((v as u64 % 97, v, 0, false)));
    }
    let (mut dice, mut ends) = (1u64, vec![0; STAGES as usize + 1]);
    while let Some(Reverse((now, v, s, frees))) = events.pop() {
        let m = owner[v];
        idle[m] += usize::from(frees);
        arrived[v][s as usize % 4] += 1;
        ends[s as usize] = now;
        // No partition gets more than four steps ahead of the slowest, as a reduction steers them.
        if s < STAGES && arrived[v][s as usize % 4] == near[v].len() + 1 {
            (arrived[v][s as usize % 4], stage[v]) = (0, s);
            ready[m].push(urgency(v, s));
        }
        while idle[m] > 0 && let Some(Reverse((_, v))) = ready[m].pop() {
            idle[m] -= 1;
            dice = dice.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            let end = now + cost[v] + (dice >> 58);
            events.push(Reverse((end + 1, v, stage[v] + 1, true)));
            for &o in &near[v] {
                events.push(Reverse((end + if owner[o] == m { 0 } else { latency_us }, o, stage[v] + 1, false)));
            }
        }
    }
    (stage_us * 100) as f64 / (ends[140] - ends[40]) as f64
}

#[test]
#[ignore]
fn flow() {
    for workers in [8, 56, 300] {
        let mut run = Run::ocean(workers);
        run.real = true;
        let cut = run.job.cut();
        run.until(20);
        print!("{workers:4} imb {:.3} patches {} moved {:3}% stall {:.1} cut {:.2} counts {:?} |", run.imbalance, run.patches, run.moves * 5 / workers as usize, run.stall_ms / 1e3, run.job.cut() as f64 / cut as f64, run.job.counts());
        for latency in [100, 1000] {
            for order in 0..5 { print!(" {:.3}", efficiency(&run, latency, order)); }
            print!(" |");
        }
        println!();
    }
}
