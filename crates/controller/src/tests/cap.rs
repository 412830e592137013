//! The cap on lost work.

use stencil_model::Statement;
use stencil_protocol::Position;
use stencil_protocol::client::{Reply, Request};
use stencil_protocol::status::EventKind;
use stencil_protocol::worker::{FromWorker, Grant, Order, ToWorker};

use super::*;
use crate::TICK_MS;

const CAP_MS: u64 = 4000;
/// The workers have a backlog and run one block a tick, so the cap is this many iterations.
const CAP_ITERATIONS: u64 = CAP_MS / TICK_MS;
/// A cap that allows grants of eight blocks.
const HOUR_MS: u64 = 3_600_000;

fn run_a_block_a_tick(world: &mut World) {
    world.slow_down();
    world.machines.iter_mut().for_each(|machine| machine.worker.block_ticks = Some(0));
}

fn slow(checkpoint_every_ms: Option<u64>) -> (World, Driver) {
    let mut world = World::new(3);
    run_a_block_a_tick(&mut world);
    let spec = JobSpec { checkpoint_every_ms, work_lost_max_ms: Some(CAP_MS), ..spec("job") };
    let driver = Driver::open(&mut world, spec, 6);
    (world, driver)
}

/// A job that is never short of work, and one of whose three disks has stopped syncing.
fn stalled(every_ms: Option<u64>) -> (World, Driver) {
    let (mut world, mut driver) = slow(every_ms);
    driver.iterate(&mut world, 20 * CAP_ITERATIONS);
    world.machines[1].unsynced = Some(Vec::new());
    (world, driver)
}

/// A job that is never short of work, and has saved a checkpoint.
fn saved() -> (World, Driver) {
    let (mut world, mut driver) = slow(None);
    driver.iterate(&mut world, 20 * CAP_ITERATIONS);
    world.run(2 * CAP_MS);
    assert!(world.job("job").checkpoint.is_some());
    (world, driver)
}

/// The machine of that disk has no worker, so its loss causes no rollback, which would end the checkpoint.
fn stalled_by_a_spare_machine() -> (World, Driver) {
    let mut world = World::new(3);
    world.lose_worker(1);
    world.run(CAP_MS);
    run_a_block_a_tick(&mut world);
    let spec = JobSpec { checkpoint_every_ms: None, work_lost_max_ms: Some(CAP_MS), ..spec("job") };
    let mut driver = Driver::open(&mut world, spec, 6);
    driver.iterate(&mut world, 20 * CAP_ITERATIONS);
    world.machines[1].unsynced = Some(Vec::new());
    (world, driver)
}

fn sync(world: &mut World) {
    let packs = world.machines[1].unsynced.take().unwrap();
    packs.into_iter().for_each(|pack| world.store_pack(1, pack));
}

/// The most iterations that a failure would have undone in this much time.
fn most_unsaved(world: &mut World, ms: u64) -> u64 {
    let unsaved = |_| {
        world.run(TICK_MS);
        let job = world.job("job");
        job.iteration.0 - job.checkpoint.unwrap_or_default().0
    };
    (0..ms / TICK_MS).map(unsaved).max().unwrap()
}

/// The same, counting from the checkpoint that a rollback would use, which may be a provisional one.
fn most_undone(world: &mut World, ms: u64) -> u64 {
    let undone = |_| {
        world.run(TICK_MS);
        let base = world.controller.snapshot().live[&JobId(0)].history.base.iteration;
        world.job("job").iteration.0 - base.0
    };
    (0..ms / TICK_MS).map(undone).max().unwrap()
}

fn is_held(world: &mut World) -> bool {
    world.job("job").checkpoint_policy.contains("the job is held back")
}

#[test]
fn a_late_checkpoint_holds_the_job_back_across_a_failover_and_says_so() {
    let (mut world, mut driver) = stalled(None);
    assert!(most_unsaved(&mut world, 2 * CAP_MS) <= CAP_ITERATIONS);
    driver.listen(&mut world);
    assert!(is_held(&mut world) && driver.has_heard("undoes at most 4.0 s"));
    let Reply::Why(why) = world.ask(Request::Why("job".into())) else { panic!() };
    assert!(why.starts_with("The job is held back"), "{why}");

    let held_at = world.job("job").iteration;
    world.fail_over();
    world.run(CAP_MS);
    assert_eq!(world.job("job").iteration, held_at);

    sync(&mut world);
    assert!(most_unsaved(&mut world, 3 * CAP_MS) <= CAP_ITERATIONS);
    assert!(world.job("job").iteration.0 > held_at.0 + CAP_ITERATIONS && !is_held(&mut world));
}

#[test]
fn a_cap_that_nobody_asked_for_lapses_while_nothing_can_be_saved() {
    for (is_full, fails_over) in [(true, false), (true, true), (false, false), (false, true)] {
        let (mut world, mut driver) = running(3, |spec| {
            (spec.work_lost_max_ms, spec.is_cap_firm) = (Some(CAP_MS), false);
        });
        run_a_block_a_tick(&mut world);
        driver.iterate(&mut world, 20 * CAP_ITERATIONS);
        (world.machines[1].is_full, world.machines[1].is_hung) = (is_full, !is_full);
        world.machines[1].unsynced = (!is_full).then(Vec::new);
        if fails_over {
            world.fail_over();
        }
        assert!(most_unsaved(&mut world, 50_000) > CAP_ITERATIONS, "{is_full}, {fails_over}");
        assert!(!is_held(&mut world));
    }
}

#[test]
fn asking_for_a_longer_interval_gives_up_the_cap() {
    let (mut world, _driver) = stalled(Some(CAP_MS));
    assert!(most_unsaved(&mut world, 3 * CAP_MS) > CAP_ITERATIONS);
}

#[test]
fn a_block_that_takes_longer_than_the_cap_is_committed_with_its_checkpoint() {
    let (mut world, mut driver) = slow(None);
    driver.run(&mut world, 200);
    world.run(200);
    for _ in 0..3 {
        let before = world.job("job").iteration;
        world.machines[0].worker.is_stuck = true;
        driver.iterate(&mut world, 1);
        world.run(2 * CAP_MS);
        world.machines[0].worker.is_stuck = false;
        while world.job("job").iteration == before {
            world.run(TICK_MS);
        }
        assert_eq!(world.job("job").checkpoint, Some(before.next()));
    }
}

#[test]
fn neither_health_nor_an_idle_driver_nor_a_rollback_causes_a_hold() {
    let (mut world, mut driver) = stalled(None);
    sync(&mut world);
    world.run(3 * CAP_MS);
    world.kill_worker(2, Vec::new());
    world.run(40 * CAP_MS);
    driver.finish(&mut world);
    assert!(!driver.has_heard("held back"));
}

#[test]
fn when_saving_always_takes_longer_than_the_cap_each_checkpoint_saves_a_full_stretch() {
    let (mut world, _driver) = stalled(None);
    let save_slowly = |_| {
        while world.machines[1].unsynced.as_ref().is_some_and(Vec::is_empty) {
            assert!(most_unsaved(&mut world, TICK_MS) <= CAP_ITERATIONS);
        }
        assert!(most_unsaved(&mut world, 2 * CAP_MS) <= CAP_ITERATIONS);
        sync(&mut world);
        world.machines[1].unsynced = Some(Vec::new());
        world.run(TICK_MS);
        world.job("job").checkpoint.unwrap().0
    };
    let saved: Vec<_> = (0..9).map(save_slowly).collect();
    let is_full = |pair: &[u64]| pair[1] - pair[0] > CAP_ITERATIONS * 3 / 4;
    assert!(saved[2..].windows(2).all(is_full), "{saved:?}");
}

#[test]
fn a_new_leader_whose_clock_is_behind_keeps_the_cap() {
    // The later failovers find a checkpoint pending.
    for eighths in 1..8 {
        let (mut world, _driver) = stalled(None);
        world.run(CAP_MS * eighths / 8);
        world.clock_lag_ms = world.now_ms;
        world.fail_over();
        for _ in 0..3 {
            let before = world.job("job").checkpoint;
            assert!(most_unsaved(&mut world, 2 * CAP_MS) <= CAP_ITERATIONS, "{eighths}");
            sync(&mut world);
            world.machines[1].unsynced = Some(Vec::new());
            world.run(2 * TICK_MS);
            assert!(world.job("job").checkpoint > before, "{eighths}");
        }
    }
}

#[test]
fn a_new_leader_does_not_hold_a_job_on_two_machines() {
    let (mut world, mut driver) = running(2, |spec| spec.work_lost_max_ms = Some(CAP_MS));
    driver.run(&mut world, 2 * CAP_MS);
    world.fail_over();
    driver.run(&mut world, 5000);
    assert!(world.job("job").iteration.0 >= (2 * CAP_MS + 5000) / TICK_MS);
}

#[test]
fn a_job_is_not_held_for_a_checkpoint_whose_third_machine_has_gone() {
    for fails_over in [false, true] {
        let (mut world, _driver) = stalled_by_a_spare_machine();
        assert!(most_unsaved(&mut world, 2 * CAP_MS) <= CAP_ITERATIONS && is_held(&mut world));

        world.machines[1].is_up = false;
        if fails_over {
            world.fail_over();
        }
        assert!(most_unsaved(&mut world, 2 * CAP_MS) > CAP_ITERATIONS, "{fails_over}");
        let policy = world.job("job").checkpoint_policy;
        assert!(policy.contains("fewer than three machines"), "{policy}");

        // The cap returns with the machine.
        (world.machines[1].is_up, world.machines[1].conn) = (true, None);
        world.run(TICK_MS);
        sync(&mut world);
        world.run(2 * CAP_MS);
        world.machines[1].unsynced = Some(Vec::new());
        assert!(most_unsaved(&mut world, 2 * CAP_MS) <= CAP_ITERATIONS && is_held(&mut world));
        assert!(world.rollbacks("job").is_empty());
    }
}

#[test]
fn a_slowdown_counts_though_the_leader_dies_and_the_next_ones_clock_is_behind() {
    check_slowdown_before_a_failover(|now_ms| now_ms);
}

#[test]
#[ignore = "a known issue, which testing/known_issues runs"]
fn a_slowdown_counts_though_the_next_leader_cannot_see_that_its_clock_is_behind() {
    check_slowdown_before_a_failover(|_| 2 * CAP_MS);
}

fn check_slowdown_before_a_failover(clock_lag_ms: fn(u64) -> u64) {
    let (mut world, mut driver) = slow(None);
    driver.run(&mut world, 200);
    world.run(200);
    world.machines[1].unsynced = Some(Vec::new());
    world.machines[0].worker.is_stuck = true;
    let before = world.job("job").iteration;
    driver.iterate(&mut world, 2);
    world.run(2 * CAP_MS);
    world.clock_lag_ms = clock_lag_ms(world.now_ms);
    world.fail_over();
    world.machines[0].worker.is_stuck = false;
    world.run(CAP_MS / 4);
    assert_eq!(world.job("job").iteration, before, "twice the cap was committed, and not saved");
}

#[test]
fn a_slowdown_counts_though_the_job_was_started_by_a_leader_whose_clock_was_ahead() {
    let mut world = World::new(3);
    world.run(20 * CAP_MS);
    run_a_block_a_tick(&mut world);
    let spec = JobSpec { checkpoint_every_ms: None, work_lost_max_ms: Some(CAP_MS), ..spec("job") };
    let mut driver = Driver::open(&mut world, spec, 6);
    driver.run(&mut world, 200);
    world.clock_lag_ms = world.now_ms;
    world.fail_over();
    driver.connect(&mut world);
    driver.run(&mut world, 200);
    world.run(2 * CAP_MS);
    let before = world.job("job").iteration;
    assert_eq!(world.job("job").checkpoint, Some(before));
    world.machines[1].unsynced = Some(Vec::new());
    world.machines[0].worker.is_stuck = true;
    driver.iterate(&mut world, 2);
    world.run(2 * CAP_MS);
    world.fail_over();
    world.machines[0].worker.is_stuck = false;
    world.run(CAP_MS / 4);
    assert_eq!(world.job("job").iteration, before, "twice the cap was committed, and not saved");
}

fn steps_of_a_new_kind() -> Vec<Statement> {
    let mut steps: Vec<_> = (5000..6000).map(fixtures::iteration).collect();
    for step in &mut steps {
        let Statement::Block(block) = step else { panic!() };
        block.body.ops.remove(0);
    }
    steps
}

/// The position and the grant of each block that the first worker has been sent.
fn blocks(world: &World) -> impl Iterator<Item = (Position, &Grant)> {
    let grants = world.sent.iter().filter_map(|sent| match sent {
        (0, ToWorker::Grant(grant)) => Some(grant),
        _ => None,
    });
    grants.flat_map(|grant| {
        let blocks = grant.entries.iter().filter(|it| matches!(it.order, Order::Instantiate(_)));
        blocks.map(move |entry| (entry.position, grant))
    })
}

fn granted(world: &World) -> usize {
    blocks(world).count()
}

/// How many of those blocks the workers may begin, while one of them finishes none.
fn may_begin(world: &World, cap_ms: Option<u64>) -> usize {
    let may_begin = |(before, (position, grant)): &(usize, (Position, &Grant))| {
        let lease = grant.lease.filter(|it| it.from <= *position && Some(it.ms) <= cap_ms);
        lease.is_none_or(|it| *before < it.blocks as usize)
    };
    blocks(world).enumerate().filter(may_begin).count()
}

/// That number after a quick spin-up.
fn granted_after_a_spin_up(work_lost_max_ms: Option<u64>, is_new: bool, templates: bool) -> usize {
    let mut world = World::new(3);
    let spec = JobSpec { checkpoint_every_ms: None, work_lost_max_ms, templates, ..spec("job") };
    let mut driver = Driver::open(&mut world, spec, 6);
    driver.iterate(&mut world, 5000);
    world.run(500);
    assert_eq!(world.job("job").iteration.0, 5000);
    world.slow_down();
    world.machines[0].worker.is_stuck = true;
    world.sent.clear();
    match is_new {
        true => driver.issue(&mut world, steps_of_a_new_kind()),
        false => driver.issue(&mut world, (5000..6000).map(fixtures::iteration).collect()),
    }
    world.run(500);
    let granted = may_begin(&world, work_lost_max_ms);
    world.machines[0].worker.is_stuck = false;
    // Workers take a grant a tick, and have 75 ticks to spare.
    let grant = if work_lost_max_ms == Some(CAP_MS) { 1 } else { 8 };
    world.run((1000 / grant + 75) * TICK_MS);
    assert_eq!(world.job("job").iteration.0, 6000);
    granted
}

#[test]
fn a_capped_job_is_granted_one_block_of_a_new_kind_and_few_of_any() {
    assert_eq!(granted_after_a_spin_up(Some(CAP_MS), true, true), 1);
    assert_eq!(granted_after_a_spin_up(Some(CAP_MS), false, true), 2);
    assert_eq!(granted_after_a_spin_up(Some(HOUR_MS), true, true), 1);
    assert!(granted_after_a_spin_up(Some(HOUR_MS), false, true) <= 60);
    assert_eq!(granted_after_a_spin_up(None, true, true), 1000);
}

#[test]
fn a_capped_job_without_templates_is_granted_one_block_of_a_new_kind() {
    assert_eq!(granted_after_a_spin_up(Some(CAP_MS), true, false), 1);
    assert_eq!(granted_after_a_spin_up(Some(HOUR_MS), true, false), 1);
    assert!(granted_after_a_spin_up(Some(CAP_MS), false, false) > 1);
}

#[test]
fn no_commit_slips_in_behind_the_acknowledgement_that_brings_the_cap_back() {
    let (mut world, _driver) = stalled_by_a_spare_machine();
    world.run(2 * CAP_MS);
    world.machines[1].is_up = false;
    assert!(most_unsaved(&mut world, 3 * CAP_MS) > CAP_ITERATIONS);
    (world.machines[1].is_up, world.machines[1].conn) = (true, None);
    world.run(TICK_MS);

    sync(&mut world);
    world.machines[1].unsynced = Some(Vec::new());
    while !format!("{:?}", world.unapplied).contains("Acknowledge") {
        world.log_stalled = false;
        world.settle();
        world.log_stalled = true;
        world.run(TICK_MS);
        assert!(world.now_ms < 20 * CAP_MS, "nothing is saved");
    }
    world.run(TICK_MS);
    world.log_stalled = false;
    world.run(CAP_MS);
    let last = world.events("job").pop().unwrap();
    assert!(matches!(last.kind, EventKind::CheckpointSaved { .. }), "{last:?}");
    assert!(is_held(&mut world));
}

#[test]
fn long_steps_of_a_new_kind_are_not_granted_at_the_pace_of_the_spin_up() {
    // The longer cap allows three blocks, so only their pace can keep them to two.
    [CAP_MS, 180_000].into_iter().for_each(check_grants_of_long_steps);
}

fn check_grants_of_long_steps(cap_ms: u64) {
    let step_ms = cap_ms / 4;
    let mut world = World::new(3);
    let spec = JobSpec { checkpoint_every_ms: None, work_lost_max_ms: Some(cap_ms), ..spec("job") };
    let mut driver = Driver::open(&mut world, spec, 6);
    driver.iterate(&mut world, 5000);
    world.run(500);
    world.stall_worker(0);
    world.sent.clear();
    driver.issue(&mut world, steps_of_a_new_kind());
    world.run(TICK_MS);
    for _ in 0..6 {
        let until = 5000 + granted(&world) as u64;
        let held = until - world.job("job").iteration.0;
        assert!(held * step_ms <= cap_ms / 2, "{held} steps are granted");
        world.run(held * step_ms);
        world.machines[0].worker.is_stuck = false;
        while world.job("job").iteration.0 < until {
            world.run(TICK_MS);
            assert!(world.now_ms < 20 * cap_ms, "nothing is committed");
        }
        world.stall_worker(0);
    }
    assert!(world.job("job").iteration.0 >= 5006);
}

/// A job that holds many blocks, with a checkpoint behind them, and the first that is leased.
fn stuck_with_leases() -> (World, Driver, Position) {
    let mut world = World::new(3);
    let spec = JobSpec { checkpoint_every_ms: None, work_lost_max_ms: Some(CAP_MS), ..spec("job") };
    let mut driver = Driver::open(&mut world, spec, 6);
    driver.iterate(&mut world, 5000);
    world.run(500);
    (0..3).for_each(|machine| world.stall_worker(machine));
    world.sent.clear();
    driver.iterate(&mut world, 1000);
    world.run(2 * CAP_MS);
    assert!(granted(&world) > 100, "the job does not run ahead");
    let (position, grant) = blocks(&world).nth(2).unwrap();
    assert_eq!(grant.lease.map(|it| it.from), Some(position));
    (world, driver, position)
}

fn stop_at(world: &mut World, position: Position) {
    let assignment = world.machines[0].worker.logic.assignment.unwrap();
    world.worker_says(0, FromWorker::Stopped(assignment, position));
    world.settle();
}

fn recalls(world: &World) -> usize {
    world.sent.iter().filter(|(_, it)| matches!(it, ToWorker::Recall(..))).count()
}

#[test]
fn a_job_is_saved_where_its_ranks_stopped_though_the_recall_is_lost_with_its_leader() {
    let (mut world, _driver, position) = stuck_with_leases();
    stop_at(&mut world, position);
    assert_eq!(recalls(&world), 3);
    // The next leader sends it again, and is told again of the stop.
    world.fail_over();
    world.run(TICK_MS);
    stop_at(&mut world, position);
    assert_eq!(recalls(&world), 6);

    world.machines.iter_mut().for_each(|it| it.worker.is_instant = true);
    while world.job("job").iteration.0 == 5000 {
        world.run(TICK_MS);
        assert!(world.now_ms < 10 * CAP_MS, "nothing is committed");
    }
    assert_eq!(world.job("job").checkpoint.map(|it| it.0), Some(5002));
    world.run(CAP_MS);
    assert_eq!(world.job("job").iteration.0, 6000);
    let events = world.events("job");
    assert!(!events.iter().any(|it| matches!(it.kind, EventKind::CheckpointFailed { .. })));
    assert!(world.rollbacks("job").is_empty());
}

#[test]
fn a_last_export_does_not_wait_for_recalled_blocks() {
    let (mut world, _driver, position) = stuck_with_leases();
    world.ask(super::exports::export(9001, "/last", stencil_protocol::client::Exporting::Last));
    stop_at(&mut world, position);
    world.machines.iter_mut().for_each(|it| it.worker.is_instant = true);
    world.run(2 * CAP_MS);
    let job = world.job("job");
    assert_eq!((job.iteration.0, job.checkpoint.map(|it| it.0)), (5002, Some(5002)));
}

#[test]
fn only_a_leased_block_is_recalled() {
    let (mut world, _driver, position) = stuck_with_leases();
    for wrong in [0, position.0 - 1, position.0 + 10_000] {
        stop_at(&mut world, Position(wrong));
    }
    assert_eq!(recalls(&world), 0);
}

const THIRD_DISK_FAULTS: [&str; 4] = ["is full", "hangs", "hangs on reading", "is away"];

fn break_third_disk(world: &mut World, fault: &str) {
    if fault == "hangs on reading" {
        world.machines[1].is_slow_to_read = true;
        while world.machines[1].verifications.is_empty() {
            world.run(TICK_MS);
        }
    }
    let (machine, hangs) = (&mut world.machines[1], fault.starts_with("hangs"));
    (machine.is_full, machine.is_hung) = (fault == "is full", hangs);
    (machine.is_up, machine.unsynced) = (fault != "is away", hangs.then(Vec::new));
}

fn mend_third_disk(world: &mut World) {
    let machine = &mut world.machines[1];
    (machine.is_full, machine.is_hung, machine.is_slow_to_read) = (false, false, false);
    if !std::mem::replace(&mut machine.is_up, true) {
        machine.conn = None;
    }
    machine.unsynced.get_or_insert_default();
    world.run(TICK_MS);
    sync(world);
}

#[test]
fn a_job_with_no_third_disk_keeps_its_cap_and_is_never_held_for_a_minute() {
    for (fault, fails_over) in
        THIRD_DISK_FAULTS.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut world, mut driver) = saved();
        driver.iterate(&mut world, 40 * CAP_ITERATIONS);
        break_third_disk(&mut world, fault);
        if fails_over {
            world.run(TICK_MS);
            world.fail_over();
        }
        assert!(most_undone(&mut world, 2 * CAP_MS) <= CAP_ITERATIONS, "{fault}");
        for _ in 0..2 {
            let before = world.job("job").iteration.0;
            assert!(most_undone(&mut world, 50_000) <= CAP_ITERATIONS, "{fault}");
            assert!(world.job("job").iteration.0 > before + CAP_ITERATIONS / 2, "{fault}");
        }
        let saved = world.job("job").checkpoint;
        mend_third_disk(&mut world);
        assert!(most_undone(&mut world, 4 * CAP_MS) <= CAP_ITERATIONS, "{fault}");
        assert!(world.job("job").checkpoint > saved, "{fault}");
    }
}

/// A provisional checkpoint would end its history, so the loss of two machines would strand it.
#[test]
fn a_job_that_has_never_saved_waits_for_a_third_disk_and_says_so() {
    for (fault, fails_over) in
        ["is full", "hangs"].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut world, mut driver) = stalled(None);
        break_third_disk(&mut world, fault);
        if fails_over {
            world.run(TICK_MS);
            world.fail_over();
        }
        assert!(most_unsaved(&mut world, 50_000) <= CAP_ITERATIONS, "{fault}");
        driver.listen(&mut world);
        let cause = if fault == "is full" { "the disk is full" } else { "has stopped answering" };
        assert!(fails_over || driver.has_heard(cause), "{fault}");
        let Reply::Why(why) = world.ask(Request::Why("job".into())) else { panic!() };
        assert!(why.contains("is held back") && why.contains("add a machine"), "{why}");
        let held_at = world.job("job").iteration.0;
        mend_third_disk(&mut world);
        assert!(most_unsaved(&mut world, 4 * CAP_MS) <= CAP_ITERATIONS, "{fault}");
        assert!(world.job("job").iteration.0 > held_at + CAP_ITERATIONS, "{fault}");
    }
}

#[test]
fn a_job_with_no_third_disk_outlives_the_other_two() {
    for fault in ["is full", "is away"] {
        let (mut world, _driver) = saved();
        break_third_disk(&mut world, fault);
        assert!(most_unsaved(&mut world, 5 * CAP_MS) > 2 * CAP_ITERATIONS, "{fault}");
        assert!(world.controller.snapshot().live[&JobId(0)].checkpoints.is_provisional());
        let saved = world.job("job").checkpoint.unwrap();
        world.machines.iter_mut().enumerate().for_each(|(index, it)| it.is_up = index == 1);
        world.run(60_000);
        assert_eq!(world.rollbacks("job").last().map(|it| it.0), Some(saved.0), "{fault}");
    }
}

/// Runs until the third disk has a save to sync, and then for `ms`. Returns the blocks granted in that time.
fn granted_during_a_save(world: &mut World, ms: u64) -> usize {
    while world.machines[1].unsynced.as_ref().is_some_and(Vec::is_empty) {
        world.run(TICK_MS);
    }
    world.sent.clear();
    world.run(ms);
    granted(world)
}

fn end_save(world: &mut World) -> u64 {
    sync(world);
    world.machines[1].unsynced = Some(Vec::new());
    world.run(TICK_MS);
    world.job("job").checkpoint.unwrap().0
}

#[test]
fn no_block_is_granted_in_a_pause_and_a_new_leader_lets_the_job_run_its_whole_cap_after_it() {
    let (mut world, _driver) = stalled(None);
    assert!(granted_during_a_save(&mut world, CAP_MS) > 0);
    end_save(&mut world);
    granted_during_a_save(&mut world, CAP_MS);
    let mut saved = end_save(&mut world);
    for fails_over in ["never", "in the pause", "after it", "never"] {
        if fails_over == "after it" {
            world.fail_over();
        }
        assert_eq!(granted_during_a_save(&mut world, CAP_MS), 0, "{fails_over}");
        if fails_over == "in the pause" {
            world.fail_over();
            assert_eq!(granted_during_a_save(&mut world, CAP_MS), 0);
        }
        assert!(world.controller.snapshot().live[&JobId(0)].is_paused_for_save());
        let before = std::mem::replace(&mut saved, end_save(&mut world));
        let stretch = saved - before;
        assert!(
            (CAP_ITERATIONS * 8 / 10..=CAP_ITERATIONS).contains(&stretch),
            "{fails_over}: {stretch}"
        );
    }
}

#[test]
fn a_new_leader_counts_progress_from_the_rollback_and_not_from_a_long_save_before_it() {
    let (mut world, _driver) = stalled(None);
    granted_during_a_save(&mut world, CAP_MS);
    end_save(&mut world);
    granted_during_a_save(&mut world, 2 * CAP_MS);
    let saved = end_save(&mut world);
    world.kill_worker(2, Vec::new());
    world.run(CAP_MS / 8);
    assert_eq!(world.rollbacks("job").len(), 1);
    world.fail_over();
    granted_during_a_save(&mut world, CAP_MS);
    let stretch = end_save(&mut world) - saved;
    assert!((CAP_ITERATIONS / 2..=CAP_ITERATIONS).contains(&stretch), "{stretch}");
}

#[test]
fn a_new_leader_saves_as_soon_after_a_rollback_as_the_old_one_would() {
    let mut world = World::new(3);
    run_a_block_a_tick(&mut world);
    let spec = JobSpec { checkpoint_every_ms: None, work_lost_max_ms: Some(60_000), ..spec("job") };
    let mut driver = Driver::open(&mut world, spec, 6);
    driver.iterate(&mut world, 20 * CAP_ITERATIONS);
    world.run(5_000);
    world.kill_worker(2, Vec::new());
    world.run(2_000);
    assert_eq!(world.rollbacks("job").len(), 1);
    world.fail_over();
    world.run(10_000);
    assert!(world.job("job").checkpoint.is_some());
}

#[test]
fn a_save_does_not_time_out_while_its_bytes_arrive() {
    let (mut world, _driver) = stalled(None);
    granted_during_a_save(&mut world, 0);
    let pack = world.machines[1].unsynced.as_ref().unwrap()[0];
    let has_failed = |world: &mut World| format!("{:?}", world.events("job")).contains("in time");
    for _ in 0..100 {
        world.node_says(1, stencil_protocol::node::FromNode::Arriving(pack));
        world.run(500);
    }
    assert!(!has_failed(&mut world));
    world.run(25_000);
    assert!(has_failed(&mut world));
}
