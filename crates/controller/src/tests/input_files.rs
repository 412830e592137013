//! Checkpoints that a driver waits for, so that it can change the files which kernels have read.

use stencil_model::{
    Change, Declaration, Dtype, Field, FieldId, Layout, PartitionId, Slice, Statement,
};
use stencil_protocol::client::{FromDriver, Reply, Request};
use stencil_protocol::status::JobState;

use super::*;

pub fn is_saved(world: &mut World, driver: &mut Driver, ms: u64) -> bool {
    world.run(ms);
    driver.listen(world);
    driver.progress.saved == driver.next()
}

pub fn step_and_ask(world: &mut World, driver: &mut Driver) {
    driver.iterate(world, 1);
    driver.say(world, FromDriver::AwaitSave(driver.next()));
}

pub fn seldom_saving() -> (World, Driver) {
    running(3, |spec| (spec.checkpoint_every_ms, spec.work_lost_max_ms) = (Some(1 << 30), None))
}

#[test]
fn a_driver_waits_out_full_disks_and_is_told_why() {
    let (mut world, mut driver) = seldom_saving();
    world.machines.iter_mut().for_each(|machine| machine.is_full = true);
    step_and_ask(&mut world, &mut driver);
    assert!(!is_saved(&mut world, &mut driver, 120_000));
    assert!(driver.has_heard("may then change files"));
    world.machines.iter_mut().for_each(|machine| machine.is_full = false);
    assert!(is_saved(&mut world, &mut driver, 600_000));
}

#[test]
fn a_slow_checkpoint_spares_the_next_no_part_of_its_proof() {
    let (mut world, mut driver) = seldom_saving();
    world.machines[2].unsynced = Some(Vec::new());
    step_and_ask(&mut world, &mut driver);
    assert!(!is_saved(&mut world, &mut driver, 2500));
    let Reply::Why(why) = world.ask(Request::Why("job".into())) else { panic!() };
    assert!(why.contains("waits for a checkpoint"), "{why}");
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
            step_and_ask(&mut world, &mut driver);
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
        step_and_ask(&mut world, &mut driver);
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

#[test]
fn the_work_of_a_silent_driver_is_saved_before_another_may_begin() {
    let (mut world, mut driver) = seldom_saving();
    step_and_ask(&mut world, &mut driver);
    assert!(is_saved(&mut world, &mut driver, 500));
    let first = world.job("job").checkpoint;
    driver.iterate(&mut world, 1);
    world.run(100);
    assert!(!world.job("job").needs_input_files);

    world.machines[2].unsynced = Some(Vec::new());
    world.run(4000);
    assert!(world.job("job").needs_input_files);
    let late = world.machines[2].unsynced.take().unwrap();
    late.into_iter().for_each(|pack| world.store_pack(2, pack));
    world.run(500);
    assert!(!world.job("job").needs_input_files && world.job("job").checkpoint > first);
}

#[test]
fn large_fields_that_have_not_changed_are_read_again_once_in_each_interval() {
    let (mut world, mut driver) =
        running(3, |spec| (spec.checkpoint_every_ms, spec.work_lost_max_ms) = (Some(60_000), None));
    for machine in &mut world.machines {
        (machine.pack_bytes, machine.worker.load) = (8 << 20, Some((0, 64 << 20)));
    }
    for id in 1..8 {
        let field = Field::new(format!("depth{id}"), Layout::List(Dtype::F64));
        let slice = Slice { partition: PartitionId(0), offset: 0, bytes: vec![0; 8].into() };
        let declare = Statement::Change(Change::Declare(Declaration::Field(field)));
        driver.issue(&mut world, vec![declare, Statement::Upload(FieldId(id), vec![slice])]);
    }
    let mut wait = |world: &mut World| {
        step_and_ask(world, &mut driver);
        assert!(is_saved(world, &mut driver, 500));
        (std::mem::take(&mut world.machines[0].reads), world.job("job").checkpoint)
    };
    let (all, first) = wait(&mut world);
    let packs = world.machines[0].packs.clone();
    for _ in 0..3 {
        assert_eq!(wait(&mut world), (all / 8, first));
        assert!(world.machines[0].packs.is_superset(&packs));
    }

    driver.run(&mut world, 70_000);
    assert!(world.machines[0].reads >= all && world.job("job").checkpoint > first);
}
