//! Checkpoints that a job waits for, since an export needs one or its ledger of files is full.

use stencil_model::files::{FileUse, Version};
use stencil_model::{PartitionId, Serial};
use stencil_protocol::client::Exporting;
use stencil_protocol::status::JobState;

use super::*;
use crate::state::{AttemptOp, Command, Op};

/// How many statements the job's newest checkpoint holds, be that provisional.
pub fn saved(world: &World) -> stencil_model::StatementId {
    world.controller.snapshot().named("job").unwrap().history.base.statement
}

pub fn is_saved(world: &mut World, driver: &mut Driver, ms: u64) -> bool {
    for _ in 0..ms / 100 {
        world.run(100);
        world.run_store_requests();
    }
    driver.listen(world);
    saved(world) == driver.next()
}

fn commit_a_step(world: &mut World, driver: &mut Driver) {
    driver.iterate(world, 1);
    let is_committed = |_| {
        world.run(100);
        world.controller.snapshot().named("job").unwrap().committed.statement == driver.next()
    };
    assert!((0..300).any(is_committed));
}

pub fn step_and_ask(world: &mut World, driver: &mut Driver) {
    commit_a_step(world, driver);
    world.order(|key| super::exports::export(key.0, "/x", Exporting::Once)).unwrap();
}

/// A task's read of a file, in the last block that is committed.
pub fn read_of(world: &World, path: &str, found: Version) -> FileUse {
    let block = world.controller.snapshot().named("job").unwrap().committed.record - 1;
    FileUse {
        serial: Serial { block, launch: 0 },
        kernel: Default::default(),
        partition: PartitionId(0),
        path: path.into(),
        found: Some(found),
        change: None,
        left: None,
        set_up: None,
        prior: None,
        is_write_once: true,
    }
}

/// Logs that use, which makes the controllers elect a leader.
pub fn log_use(world: &mut World, driver: &mut Driver, used: FileUse) {
    let attempt = world.job("job").attempt;
    let op = AttemptOp::Files(used.serial.block + 1, vec![used]);
    let op = Op::Attempt { job: JobId(0), attempt, op };
    world.apply_unproposed(Command { time_ms: world.now_ms, incarnation: <_>::default(), op });
    world.run(100);
    driver.connect(world);
}

/// A long name stands for very many. The first has the ledger forget old ones, and the second fills it.
pub fn step_and_fill_ledger(world: &mut World, driver: &mut Driver) {
    commit_a_step(world, driver);
    for len in [5 << 20, 13 << 20] {
        let path = format!("/{}-{}", driver.next(), "x".repeat(len));
        log_use(world, driver, read_of(world, &path, Version::Absent));
    }
}

pub fn seldom_saving() -> (World, Driver) {
    running(3, |spec| (spec.checkpoint_every_ms, spec.work_lost_max_ms) = (Some(1 << 30), None))
}

#[test]
fn a_job_waits_out_full_disks_and_its_driver_is_told_why() {
    let (mut world, mut driver) = seldom_saving();
    world.machines.iter_mut().for_each(|machine| machine.is_full = true);
    step_and_fill_ledger(&mut world, &mut driver);
    assert!(!is_saved(&mut world, &mut driver, 120_000));
    assert!(driver.has_heard("is full"));
    world.machines.iter_mut().for_each(|machine| machine.is_full = false);
    assert!(is_saved(&mut world, &mut driver, 600_000));
}

#[test]
fn a_slow_checkpoint_spares_the_next_no_part_of_its_proof() {
    let (mut world, mut driver) = seldom_saving();
    world.machines[2].unsynced = Some(Vec::new());
    step_and_ask(&mut world, &mut driver);
    assert!(!is_saved(&mut world, &mut driver, 2500));
    let late = world.machines[2].unsynced.take().unwrap();
    late.into_iter().for_each(|pack| world.store_pack(2, pack));
    assert!(is_saved(&mut world, &mut driver, 500));
    let (first, packs) = (world.job("job").checkpoint, world.machines[1].packs.clone());
    assert!(first.is_some());

    // One new copy goes bad while the last is awaited, and its repair is late.
    world.machines[2].unsynced = Some(Vec::new());
    step_and_ask(&mut world, &mut driver);
    assert!(!is_saved(&mut world, &mut driver, 300));
    let late = world.machines[2].unsynced.take().unwrap();
    world.machines[0].corrupt.insert(late[0]);
    world.machines[0].unsynced = Some(Vec::new());
    late.iter().for_each(|&pack| world.store_pack(2, pack));
    assert!(!is_saved(&mut world, &mut driver, 1000));
    assert!(world.machines[1].packs.is_superset(&packs));

    world.machines[0].unsynced = None;
    world.store_pack(0, late[0]);
    assert!(is_saved(&mut world, &mut driver, 500));
    assert!(world.job("job").checkpoint > first);
}

#[test]
fn a_saved_checkpoint_is_kept_while_the_job_goes_on_with_provisional_ones() {
    let faults: [fn(&mut World); 3] = [
        |world| world.machines[2].is_up = false,
        |world| world.machines[2].is_full = true,
        |world| world.machines[2].unsynced = Some(Vec::new()),
    ];
    for fault in faults {
        let (mut world, mut driver) = seldom_saving();
        step_and_ask(&mut world, &mut driver);
        assert!(is_saved(&mut world, &mut driver, 500));
        let (first, packs) = (world.job("job").checkpoint, world.machines[0].packs.clone());

        fault(&mut world);
        for _ in 0..3 {
            step_and_fill_ledger(&mut world, &mut driver);
            assert!(is_saved(&mut world, &mut driver, 30_000));
            assert_eq!(world.job("job").checkpoint, first);
            assert!(world.machines[0].packs.is_superset(&packs));
            world.fail_over();
            world.run(100);
            driver.connect(&mut world);
        }
        assert!(driver.has_heard("no checkpoint can be saved") || driver.has_heard("is full"));

        (world.machines[2].is_up, world.machines[2].unsynced) = (false, None);
        world.add_machine();
        world.run(30_000);
        step_and_fill_ledger(&mut world, &mut driver);
        assert!(is_saved(&mut world, &mut driver, 30_000));
        assert!(world.job("job").checkpoint > first);
        assert!(world.machines[0].packs.is_disjoint(&packs));
    }
}

#[test]
fn a_provisional_checkpoint_is_saved_without_new_work_once_a_third_machine_is_back() {
    for (every_ms, grace_ms) in [(1 << 30, 60_000), (60_000, 1 << 30)] {
        let (mut world, mut driver) = running(3, |spec| {
            (spec.checkpoint_every_ms, spec.work_lost_max_ms) = (Some(every_ms), None);
            spec.driver_grace_ms = Some(grace_ms);
        });
        step_and_ask(&mut world, &mut driver);
        assert!(is_saved(&mut world, &mut driver, 500));
        world.machines[2].is_up = false;
        step_and_ask(&mut world, &mut driver);
        assert!(is_saved(&mut world, &mut driver, 30_000));
        let before = world.job("job");
        assert!(before.checkpoint < Some(before.iteration));

        world.add_machine();
        world.run(120_000);
        let after = world.job("job");
        assert_eq!(after.state == JobState::Suspended, grace_ms < every_ms);
        assert_eq!(after.checkpoint, Some(before.iteration));
        driver.connect(&mut world);
        driver.run(&mut world, 5000);
        driver.finish(&mut world);
    }
}
