//! Runs a placement task by task, to see what waiting for neighbours costs.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use stencil_model::TopologyId;

use crate::run::Run;

const STAGES: usize = 160;

struct Partition {
    member: usize,
    task_us: u64,
    neighbours: Vec<usize>,
    /// Its place among ready tasks of one stage: long ones first, then those on a border.
    rank: (bool, bool),
}

fn partitions(run: &Run) -> Vec<Partition> {
    let (structure, placement) = (&run.job.structure, &run.job.placement);
    let numbers: BTreeMap<_, _> = structure.partitions().iter().zip(0..).collect();
    let partition = |&id| {
        let (owner, links) = (placement.owner(id).unwrap(), structure.links(id, TopologyId(0)));
        let share = placement.partitions(owner);
        let typical_ms = share.iter().map(|&p| run.cost_ms(p)).sum::<f64>() / share.len() as f64;
        let interior = links.iter().all(|link| share.contains(&link.neighbour));
        Partition {
            member: owner.index(),
            task_us: (run.cost_ms(id) * 250.0) as u64,
            neighbours: links.iter().map(|link| numbers[&link.neighbour]).collect(),
            rank: (run.cost_ms(id) <= 1.25 * typical_ms, interior),
        }
    };
    structure.partitions().iter().map(partition).collect()
}

/// The share of the time that cores spend on tasks, when a halo between members takes from
/// `latency_us` to twice that, and `packet_us` of a core at each end.
pub fn efficiency(run: &Run, latency_us: u64, packet_us: u64) -> f64 {
    let (all, members) = (partitions(run), run.job.placement.members().len());
    let (mut ready, mut idle_cores) = (vec![BinaryHeap::new(); members], vec![8; members]);
    // For each stage, a partition waits for its own last task and for each neighbour's.
    let mut missing: Vec<_> =
        all.iter().map(|p| vec![p.neighbours.len() + 1; STAGES + 1]).collect();
    missing.iter_mut().for_each(|missing| missing[0] = 1);
    // When an input comes, to which partition, for which stage, and whether it frees a core.
    let mut events: BinaryHeap<_> =
        (0..all.len()).map(|p| Reverse((p as u64 % 97, p, 0, false))).collect();
    let mut last_input_us = [0; STAGES + 1];
    while let Some(Reverse((now, partition, stage, frees_core))) = events.pop() {
        let member = all[partition].member;
        idle_cores[member] += usize::from(frees_core);
        missing[partition][stage] -= 1;
        last_input_us[stage] = now;
        if stage < STAGES && missing[partition][stage] == 0 {
            ready[member].push(Reverse((stage, all[partition].rank, partition)));
        }
        while idle_cores[member] > 0
            && let Some(Reverse((stage, _, task))) = ready[member].pop()
        {
            idle_cores[member] -= 1;
            let jitter_us = (now + task as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 58;
            let cut = all[task].neighbours.iter().filter(|&&other| all[other].member != member);
            let done = now + all[task].task_us + jitter_us;
            let end = done + 2 * packet_us * cut.count() as u64;
            events.push(Reverse((end + 1, task, stage + 1, true)));
            for &other in &all[task].neighbours {
                let delay = if all[other].member == member { 0 } else { latency_us };
                let delay = delay + delay * jitter_us / 64;
                events.push(Reverse((done + delay, other, stage + 1, false)));
            }
        }
    }
    let stage_us = all.iter().map(|p| p.task_us).sum::<u64>() as f64 / (8 * members) as f64;
    stage_us * 100.0 / (last_input_us[140] - last_input_us[40]) as f64
}

#[test]
fn hot_partitions_are_spread_so_that_cores_stay_busy() {
    for workers in [8, 56, 300] {
        let mut run = Run::ocean(workers);
        let efficiency = efficiency(run.until(20), 70, 0);
        assert!(efficiency > 0.93, "{efficiency} on {workers}");
    }
}
