//! Random clusters, programs and faults.

use std::ops::Range;

use stencil_sim::{
    BRANCH_SEEDS, DEAD_FIELD_SEEDS, DEFAULT_POLICY_SEEDS, GHOST_ZONE_SEEDS, GRAY_SEEDS,
    LAYOUT_SEEDS, LONE_LOSS_SEEDS, PIECE_SEEDS, START_AGAIN_SEEDS, Setup, ZONE_SEEDS, run, sweep,
};

/// Rare paths, and how often the seeds must reach each: about a third of what they do.
const PATHS: &[(&str, u64)] = &[
    ("a checkpoint is given up", 250),
    ("a controller starts from its snapshot", 2_000),
    ("a copy is rebuilt", 1_500),
    ("a deposed leader proposes", 800),
    ("a driver skips to a restart point", 50),
    ("a page of a record is read back", 50),
    ("a driver is run again, and catches up", 700),
    ("a follower is sent a snapshot", 6_000),
    ("a frame arrives from before a rollback", 1_200),
    ("a holder fails a read", 400),
    ("a job finishes", 1_900),
    ("a job is held back for a checkpoint", 1_500),
    ("a job waits for machines", 100),
    ("a job waits for good, since every copy was destroyed", 20),
    ("a leader cannot confirm that it leads", 4_000),
    ("a node kills a silent worker", 60),
    ("a partition moves", 6_000),
    ("a patch by the balancer", 60),
    ("a patch for a drain", 700),
    ("a patch for an edit", 5_000),
    ("a patch for new workers", 1_000),
    ("a request is accepted after an unknown outcome", 800),
    ("a rollback to a checkpoint", 1_200),
    ("a rollback to the start", 900),
    ("a rollback with a quarantine", 70),
    ("a store cannot take a pack", 200),
    ("a store finds a copy corrupt", 200),
    ("a task ends after its assignment is gone", 400),
    ("a worker cannot read a pack", 10),
    ("a worker reports a broken link", 4_000),
    ("a worker's grants are recalled", 1_500),
    ("ambush: a holder, at an acknowledgement", 40),
    ("ambush: a move's destination", 15),
    ("ambush: a move's source", 15),
    ("ambush: a worker, restoring", 200),
    ("ambush: the leader, acknowledging", 90),
    ("ambush: the leader, proposing a patch", 70),
    ("ambush: the leader, sending a patch", 350),
    ("fault: a patch is late", 400),
    ("fault: a patch is lost", 400),
    ("fault: a patch is repeated", 400),
    ("fault: every host loses power", 500),
    ("fault: power is lost in the middle of a write", 150),
    ("the disks are inspected after the faults", 250),
    ("uncommitted entries are lost", 500),
    ("uncommitted entries survive an election", 500),
];

/// The same, for the seeds with lone losses of workers.
const LONE_LOSS_PATHS: &[(&str, u64)] =
    &[("a rollback to a checkpoint", 1_000), ("fault: pick off a worker", 400)];

/// The same, for the seeds with slow, intermittent and lasting faults.
const GRAY_PATHS: &[(&str, u64)] = &[
    ("a machine passes its probation", 13),
    ("a rollback for a stuck task", 8),
    ("a stuttering machine is evicted", 11),
    ("lasting: a controller is down", 8),
    ("lasting: a link comes and goes", 6),
    ("lasting: a link is down", 8),
    ("lasting: a machine stutters", 8),
    ("lasting: a machine's network comes and goes", 8),
    ("lasting: a machine's network is slow", 8),
];

#[track_caller]
fn check_seeds(seeds: Range<u64>, paths: &[(&str, u64)]) {
    let sweep = sweep(seeds, std::thread::available_parallelism().unwrap().get(), 5);
    assert!(sweep.failures.is_empty(), "{sweep}\ntrace one: cargo run -p stencil-sim -- SEED");
    let is_rare = |(path, least): &&(&str, u64)| sweep.counts.get(path) < Some(least);
    let rare: Vec<_> = paths.iter().filter(is_rare).collect();
    assert!(rare.is_empty(), "{sweep}\nreached too seldom: {rare:#?}");
}

#[test]
fn ghost_zones_keep_every_promise() {
    let paths = [
        ("a task runs in a ghost zone", 100_000),
        ("a partition moves", 100),
        ("a rollback to a checkpoint", 20),
        ("a worker's grants are recalled", 10),
    ];
    for first in [GHOST_ZONE_SEEDS.start, LONE_LOSS_SEEDS + GHOST_ZONE_SEEDS.start] {
        check_seeds(first..first + 100, &paths);
    }
}

#[test]
fn every_seed_keeps_every_promise() {
    check_seeds(0..2_000, PATHS);
}

#[test]
fn every_seed_keeps_every_promise_with_lone_losses() {
    check_seeds(LONE_LOSS_SEEDS..LONE_LOSS_SEEDS + 1_000, LONE_LOSS_PATHS);
}

#[test]
fn every_seed_keeps_every_promise_under_slow_intermittent_and_lasting_faults() {
    check_seeds(GRAY_SEEDS..GRAY_SEEDS + 400, GRAY_PATHS);
}

#[test]
fn checkpoints_that_leave_out_dead_fields_keep_every_promise() {
    let paths =
        [("a checkpoint leaves out a dead field", 600), ("a rollback to a checkpoint", 200)];
    check_seeds(DEAD_FIELD_SEEDS..DEAD_FIELD_SEEDS + 400, &paths);
}

#[test]
fn the_default_checkpoint_policy_keeps_every_promise() {
    let paths = [("a checkpoint is saved under the default policy", 30)];
    for first in [DEFAULT_POLICY_SEEDS, GRAY_SEEDS + LONE_LOSS_SEEDS + DEFAULT_POLICY_SEEDS] {
        check_seeds(first..first + 400, &paths);
    }
}

#[test]
fn branches_breaks_and_histories_keep_every_promise() {
    let paths = [
        ("a checkpoint leaves out a dead field", 300),
        ("a rollback to a checkpoint", 100),
        ("a partition moves", 500),
        ("a driver is run again, and catches up", 50),
    ];
    check_seeds(BRANCH_SEEDS..BRANCH_SEEDS + 400, &paths);
}

#[test]
fn programs_with_every_order_of_axes_and_padded_views_keep_every_promise() {
    let paths = [("a partition moves", 200), ("a rollback to a checkpoint", 40)];
    check_seeds(LAYOUT_SEEDS..LAYOUT_SEEDS + 200, &paths);
}

#[test]
fn patches_that_start_a_job_again_keep_every_promise() {
    let paths = [("a patch starts its job again", 50)];
    check_seeds(START_AGAIN_SEEDS..START_AGAIN_SEEDS + 400, &paths);
}

#[test]
fn zones_and_notices_keep_every_promise() {
    let paths = [("fault: lose a zone", 20), ("a node leaves after notice", 40)];
    check_seeds(ZONE_SEEDS.start..ZONE_SEEDS.start + 200, &paths);
}

#[test]
fn a_seed_replays_exactly() {
    let mut fingerprints = std::collections::BTreeSet::new();
    for seed in 0..24 {
        let again = std::thread::spawn(move || run(Setup::new(seed)));
        let (first, again) = (run(Setup::new(seed)), again.join().unwrap());
        assert!(first.history == again.history, "seed {seed} made another history");
        assert_eq!((first.fingerprint, first.counts), (again.fingerprint, again.counts));
        assert!(fingerprints.insert(first.fingerprint));
    }
}

/// Seeds that once missed the bound of promise 9. Any change to the system makes a seed play
/// differently, so each cause is also a scenario: in `regressions.rs` or the controller's tests, or
/// for the last four, which met a bug that is still open, among the known issues.
#[test]
fn the_seeds_that_once_stalled_keep_every_promise() {
    let fixed =
        [41_001_469, 40_983_691, 40_983_789, 40_006_630, 52_980_610, 53_000_380, 110_004_179];
    let held = [109_005_429, 109_017_243, 111_007_566];
    let open = [51_981_434, 74_992_710, 72_916_187, 187_809_420];
    for seed in fixed.into_iter().chain(held).chain(open) {
        check_seeds(seed..seed + 1, &[]);
    }
}

#[test]
fn jobs_that_cannot_save_and_are_always_patched_come_to_rest() {
    for seed in [184_005_423, 184_008_334] {
        check_seeds(seed..seed + 1, &[]);
    }
}

#[test]
#[ignore = "a known issue, which testing/known_issues runs"]
fn a_job_goes_on_if_a_worker_stops_before_a_block_that_was_recalled() {
    check_seeds(301_002_208..301_002_209, &[]);
}

#[test]
fn saves_in_pieces_keep_every_promise() {
    let paths = [
        ("a worker saves in pieces", 3_000),
        ("a store passes a piece on", 1_000),
        ("a store refuses a piece", 100),
        ("a rollback to a checkpoint", 50),
        ("a copy is rebuilt", 100),
        ("fault: power is lost in the middle of a write", 5),
    ];
    for first in [PIECE_SEEDS.start, ZONE_SEEDS.end] {
        check_seeds(first..first + 200, &paths);
    }
}
