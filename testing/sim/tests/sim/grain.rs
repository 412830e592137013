//! When workers choose to compute the edges of a tile first or to fuse launches, and that it is safe.

use stencil_model::Fold;
use stencil_protocol::client::Outcome;
use stencil_protocol::status::JobState;
use stencil_sim::{
    LONE_LOSS_SEEDS, flawed_plate, layered_plate, plate, run_program, staggered_plate,
};

use crate::*;

const EDGES: &str = "a task computes only edges";

/// Four machines of one core, with tasks of 2 ms and this latency between them.
fn four_cores(latency: u64) -> World {
    let mut world = World::new(Setup { cores_max: 1, task_time: 2 * MS, latency, ..setup(0, 4) });
    world.run_for(2 * SECOND);
    world
}

fn edge_tasks(tiles: [u32; 2], latency: u64) -> u64 {
    let mut world = four_cores(latency);
    world.add_job(spec(NAME), plate(tiles), false);
    conclude(world).get(EDGES).copied().unwrap_or(0)
}

#[test]
fn edges_go_first_only_in_tiles_that_fill_a_stage() {
    // Each of the four tiles has 160 tasks.
    assert!(edge_tasks([2, 2], 2 * MS) > 500);
    assert_eq!(edge_tasks([6, 6], 2 * MS), 0);
}

#[test]
fn edges_that_differ_from_their_tile_fail_the_job() {
    let mut world = four_cores(2 * MS);
    world.add_job(spec(NAME), flawed_plate([2, 2]), false);
    world.run_for(10 * SECOND);
    let job = world.status().jobs.remove(0);
    let JobState::Ended(Outcome::Failed(failure)) = &job.state else { panic!("{job:?}") };
    assert!(failure.to_string().contains("edges came out differently"), "{failure}");
    assert!(job.iteration.0 <= 40, "a wrong halo was committed: {}", job.iteration);
}

#[test]
fn edges_keep_every_promise_in_storms() {
    let (mut edges, mut recoveries) = (0, 0);
    for seed in (2..22).chain(LONE_LOSS_SEEDS + 2..LONE_LOSS_SEEDS + 42) {
        let report = run_program(Setup::new(seed), &plate([3, 2 + seed as u32 % 3]));
        assert!(report.problems.is_empty(), "seed {seed}: {:#?}", report.problems);
        edges += report.counts.get(EDGES).unwrap_or(&0);
        recoveries += report.counts.get("a rollback to a checkpoint").unwrap_or(&0);
    }
    assert!(edges > 1000 && recoveries > 0, "{edges} edges, {recoveries} recoveries");
}

#[test]
fn fused_launches_keep_every_promise_in_storms() {
    let mut counts = [
        ("a task runs fused launches", 0),
        ("a partition moves", 0),
        ("a rollback to a checkpoint", 0),
    ];
    for seed in (2..22).chain(LONE_LOSS_SEEDS + 2..LONE_LOSS_SEEDS + 42) {
        let report = run_program(Setup::new(seed), &layered_plate([1 + seed as u32 % 3, 3]));
        assert!(report.problems.is_empty(), "seed {seed}: {:#?}", report.problems);
        counts.iter_mut().for_each(|(path, count)| *count += report.counts.get(path).unwrap_or(&0));
    }
    println!("{counts:?}");
    assert!(counts[0].1 > 10_000 && counts.iter().all(|&(_, count)| count > 0), "{counts:?}");
}

#[test]
fn faces_ghost_cells_and_levels_keep_every_promise_in_storms() {
    let paths =
        [EDGES, "a task runs fused launches", "a partition moves", "a rollback to a checkpoint"];
    let mut counts = paths.map(|path| (path, 0));
    for seed in (2..22).chain(LONE_LOSS_SEEDS + 2..LONE_LOSS_SEEDS + 42) {
        let tiles = [1 + seed as u32 % 4, 2 + seed as u32 % 3];
        let report = run_program(Setup::new(seed), &staggered_plate(tiles, None));
        assert!(report.problems.is_empty(), "seed {seed}: {:#?}", report.problems);
        counts.iter_mut().for_each(|(path, count)| *count += report.counts.get(path).unwrap_or(&0));
    }
    println!("{counts:?}");
    assert!(counts.iter().all(|&(_, count)| count > 0), "{counts:?}");
}

#[test]
fn a_fold_keeps_every_promise_in_storms() {
    let mut counts =
        [EDGES, "a partition moves", "a rollback to a checkpoint"].map(|path| (path, 0));
    for seed in (2..22).chain(LONE_LOSS_SEEDS + 2..LONE_LOSS_SEEDS + 42) {
        let fold = if seed % 2 == 0 { Fold::Faces } else { Fold::Centres };
        let tiles = [1 + u32::from(seed % 3 > 0), 2];
        let report = run_program(Setup::new(seed), &staggered_plate(tiles, Some(fold)));
        assert!(report.problems.is_empty(), "seed {seed}: {:#?}", report.problems);
        counts.iter_mut().for_each(|(path, count)| *count += report.counts.get(path).unwrap_or(&0));
    }
    assert!(counts.iter().all(|&(_, count)| count > 0), "{counts:?}");
}
