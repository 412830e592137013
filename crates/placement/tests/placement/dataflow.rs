//! Runs a placement task by task, to see what waiting for neighbours costs.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use stencil_model::TopologyId;
use stencil_placement::MemberId;

use crate::jobs::Job;
use crate::network::Network;
use crate::run::{Run, chance};

const STAGES: usize = 160;
/// How long a member's halos go on meeting the same delay.
const SPELL_US: f64 = 5_000.0;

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

/// The share of the time that cores spend on declared work.
pub fn efficiency(run: &Run, network: &Network) -> f64 {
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
            let done = now + (all[task].task_us as f64 * network.stretch) as u64 + jitter_us;
            let end = done + 2 * network.packet_us * cut.count() as u64;
            events.push(Reverse((end + 1, task, stage + 1, true)));
            // What a member sends at about one time is delayed alike.
            let draw = chance(MemberId(member as u32), done as f64 / SPELL_US, 0);
            for &other in &all[task].neighbours {
                let is_remote = all[other].member != member;
                let delay = u64::from(is_remote) * network.delay_us(draw);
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
        let efficiency = efficiency(run.until(20), &Network::even(70, 0));
        assert!(efficiency > 0.93, "{efficiency} on {workers}");
    }
}

/// Prints the table in `journal/projection.md`.
#[test]
#[ignore = "a study, not a check"]
fn projection() {
    let words = |name, all: &str| std::env::var(name).unwrap_or(all.into());
    let networks = words("NETWORKS", "1x1.045,0.75x1.045,0.1x1.03");
    for (across, down) in [(4, 2), (4, 4), (8, 4), (8, 7), (20, 15), (40, 30)] {
        let workers = across * down;
        let mut ring = Run::of(Job::grid(&[4 * down, 5 * across], workers), 1);
        // Every task takes 2 ms.
        (ring.heat, ring.calm_ms) = (1.0, 8.0);
        let mut ocean = Run::ocean(workers);
        ocean.until(20);
        for name in networks.split(',') {
            let (delay_factor, stretch) = name.split_once('x').unwrap();
            let network = Network::traced(delay_factor.parse().unwrap(), stretch.parse().unwrap());
            let [ring, ocean] = [&ring, &ocean].map(|run| efficiency(run, &network));
            println!("{workers:4} workers, {name:9}: ring {ring:.3}, ocean {ocean:.3}");
        }
    }
}
