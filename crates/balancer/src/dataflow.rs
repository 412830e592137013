//! Times a placement by simulating its tasks and halos (`journal/goodput-on-one-host.md`).
//!
//! Where a rank has only two or three partitions for each core, equal loads do not give equal times.
//! A long partition that waits for a core holds up its neighbours, and cannot catch up. Whether that
//! happens depends on which partitions are neighbours, so no sum over a rank predicts it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::model::Model;

/// So many steps are run. Only the second half is timed, since cheap tiles run ahead at first.
const STEPS: u32 = 96;
/// Tasks vary in length by this share, or else a pattern could last that no real job would keep.
const JITTER: f64 = 0.02;

/// The time of an iteration, if each tile is on the rank that `owners` gives. A step is one task of
/// every tile, which needs its neighbours' halos from the step before. Costs O(links × [`STEPS`]).
pub(crate) fn iteration_ms(model: &Model, owners: &[usize]) -> f64 {
    let tiles = &model.tiles;
    let mut readers = vec![Vec::new(); tiles.len()];
    for (reader, tile) in tiles.iter().enumerate() {
        tile.links.iter().chain([&reader]).for_each(|&input| readers[input].push(reader));
    }
    let tasks_ms = Vec::from_iter((0..tiles.len()).map(|tile| model.tile_ms(tile, owners)));
    let mut idle_cores = Vec::from_iter(model.ranks.iter().map(|(_, it)| it.weight()));
    let mut ready = vec![BinaryHeap::new(); model.ranks.len()];
    // By step and tile, the number of inputs that have come. A tile's own last task is one of them.
    let mut inputs = vec![vec![0; tiles.len()]; STEPS as usize];
    let (mut events, mut ends_ns) = (BinaryHeap::new(), vec![0; STEPS as usize]);
    for (index, tile) in tiles.iter().enumerate() {
        inputs[0][index] = tile.links.len();
        events.push(Reverse((0, Event::Input, index, 0)));
    }
    while let Some(Reverse((now_ns, event, tile, step))) = events.pop() {
        let (rank, after) =
            (owners[tile], |ms: f64| u64::saturating_add(now_ns, (ms * 1e6) as u64));
        let mut arrive = |tile: usize, step: u32| {
            inputs[step as usize][tile] += 1;
            if inputs[step as usize][tile] > tiles[tile].links.len() {
                // As on a worker, the oldest task goes first, and then a long tile's.
                let is_short = !model.is_long(tasks_ms[tile]);
                ready[rank].push(Reverse((step, is_short, tile)));
            }
        };
        if event == Event::Input {
            arrive(tile, step);
        } else {
            (ends_ns[step as usize], idle_cores[rank]) = (now_ns, idle_cores[rank] + 1);
            for &reader in readers[tile].iter().filter(|_| step + 1 < STEPS) {
                if owners[reader] == rank {
                    arrive(reader, step + 1);
                } else {
                    events.push(Reverse((after(model.latency_ms), Event::Input, reader, step + 1)));
                }
            }
        }
        while idle_cores[rank] > 0
            && let Some(Reverse((step, _, tile))) = ready[rank].pop()
        {
            idle_cores[rank] -= 1;
            let chance = (f64::from(step + 1) * (tile as f64 + 0.5).sqrt()).fract();
            let task_ms = tasks_ms[tile] * (1.0 + JITTER * (chance - 0.5));
            events.push(Reverse((after(task_ms), Event::TaskEnd, tile, step)));
        }
    }
    let half = ends_ns.len() / 2;
    (ends_ns[2 * half - 1] - ends_ns[half - 1]) as f64 / 1e6 / half as f64
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Input,
    TaskEnd,
}
