//! The controllers come back with an older state, while stores and workers remember the rest.

use std::collections::BTreeSet;

use stencil_protocol::client::FromDriver;
use stencil_protocol::{Incarnation, PackId};

use super::*;
use crate::state::{JobOp, Op};
use crate::{Command, State};

fn paged() -> JobSpec {
    JobSpec {
        checkpoint_every_ms: Some(500),
        balance: false,
        record_page_bytes: 256,
        ..spec("job")
    }
}

fn recover(state: &mut State, incarnation: u64) {
    let incarnation = Incarnation(incarnation);
    state.apply(Command { time_ms: 0, incarnation, op: Op::Recovered });
}

fn run_and_store(world: &mut World, driver: &mut Driver, ms: u64) {
    for _ in 0..ms / 100 {
        driver.run(world, 100);
        world.run_store_requests();
    }
}

/// A job saves checkpoints and pages, and then its log goes back to the start. Returns what the
/// stores hold. The lost history has had elections too, so its ids may well be the higher.
fn forget(elections: usize, is_recovered: bool) -> (World, Driver, BTreeSet<PackId>) {
    let mut world = World::new(3);
    let mut driver = Driver::open(&mut world, paged(), 6);
    world.run(100);
    let mut backup = world.controller.snapshot();
    (0..elections).for_each(|_| {
        world.fail_over();
        world.run(100);
    });
    run_and_store(&mut world, &mut driver, 3000);
    assert!(world.job("job").checkpoint.is_some());
    let stale = world.machines[0].packs.clone();
    if is_recovered {
        recover(&mut backup, 7);
    }
    world.restore(&backup);
    world.machines.iter_mut().for_each(|machine| machine.unsynced = Some(Vec::new()));
    let driver = Driver::open(&mut world, paged(), 6);
    (world, driver, stale)
}

#[test]
fn no_id_of_a_lost_history_is_given_again_even_while_its_holders_are_away() {
    for is_recovered in [false, true] {
        let (mut world, mut driver, stale) = forget(0, is_recovered);
        for machine in &mut world.machines {
            (machine.packs, machine.unsynced) = (BTreeSet::new(), None);
        }
        for _ in 0..50 {
            run_and_store(&mut world, &mut driver, 100);
            assert!(world.machines[0].packs.is_disjoint(&stale));
        }
        assert!(world.job("job").checkpoint.is_some());
    }
}

#[test]
fn the_pages_of_a_lost_history_never_pass_for_new_ones() {
    for is_recovered in [false, true] {
        let (mut world, mut driver, _) = forget(0, is_recovered);
        run_and_store(&mut world, &mut driver, 3000);
        let state = world.controller.snapshot();
        let waiting = state.named("job").unwrap().history.record.waiting_pages();
        assert!(waiting.end > 5 && waiting.start <= 1, "{waiting:?}");
    }
}

#[test]
fn what_a_lost_history_left_is_deleted_once_the_job_saves_again_and_no_sooner() {
    for (elections, is_recovered) in [(0, false), (20, false), (20, true)] {
        let (mut world, mut driver, stale) = forget(elections, is_recovered);
        world.machines.iter_mut().for_each(|machine| machine.unsynced = None);
        world.run(400);
        assert!(world.machines[0].packs.is_superset(&stale));
        run_and_store(&mut world, &mut driver, 5000);
        assert!(world.job("job").checkpoint.is_some());
        assert!(world.machines[0].packs.is_disjoint(&stale));
    }
}

#[test]
fn a_worker_that_ran_orders_of_a_lost_history_is_rolled_back() {
    let mut world = World::new(3);
    let mut driver = Driver::open(&mut world, spec("job"), 6);
    world.run(100);
    let backup = world.controller.snapshot();
    driver.iterate(&mut world, 1);
    world.restore(&backup);
    // The new history gets as far before the workers find its leader.
    let mut driver = Driver::open(&mut world, spec("job"), 6);
    driver.iterate(&mut world, 1);
    world.run(5000);
    assert!(matches!(&world.rollbacks("job")[..], [(0, why)] if why.contains("lost its place")));
}

#[test]
fn each_recovery_of_one_log_gives_ids_of_its_own_whatever_the_clock_says() {
    let (world, _driver) = running(3, |_| ());
    let ids = |incarnation: Option<u64>| {
        let mut state = world.controller.snapshot();
        incarnation.into_iter().for_each(|it| recover(&mut state, it));
        let job = state.named("job").unwrap();
        let (mut manifest, machine) = (job.checkpoints.manifest.clone(), fixtures::machine_name(0));
        let stores = (0..3).map(|it| (fixtures::machine_name(it), fixtures::address(it, 1)));
        let copysets = stencil_checkpoint::Copysets::new(stores).unwrap();
        let (checkpoint, _) = manifest.begin(&copysets, [(&machine, [])], 0);
        [state.next_job.0, job.attempt.0.into(), checkpoint.0, manifest.page(9).checkpoint.0]
    };
    let (lost, first, second) = (ids(None), ids(Some(0)), ids(Some(12_345)));
    for index in 0..4 {
        assert!(first[index].min(second[index]) > lost[index] + 1_000_000);
        assert_ne!(first[index], second[index]);
    }
}

/// Goes back to a log in which five iterations are committed and unsaved, and a sixth is only logged.
/// Only logs up to format 5 say that a job `reads_files`, and they must be applied as they were.
fn recover_unsaved_work(reads_files: bool) -> (World, Driver) {
    let mut world = World::new(3);
    let spec =
        JobSpec { checkpoint_every_ms: Some(1 << 30), work_lost_max_ms: None, ..spec("job") };
    let mut driver = Driver::open(&mut world, spec, 6);
    driver.iterate(&mut world, 5);
    world.run(500);
    driver.listen(&mut world);
    let mut backup = world.controller.snapshot();
    let job = backup.named("job").unwrap();
    let (id, key, first) = (job.id, job.drivers.key.unwrap(), driver.next());
    if reads_files {
        let op = Op::Job(id, JobOp::ReadsFiles);
        backup.apply(Command { time_ms: 0, incarnation: Incarnation(7), op });
    }
    let issue = JobOp::Issue { key, first, statements: vec![fixtures::iteration(5)] };
    backup.apply(Command { time_ms: 0, incarnation: Incarnation(7), op: Op::Job(id, issue) });
    recover(&mut backup, 7);
    world.restore(&backup);
    world.run(10_000);
    (world, driver)
}

#[test]
fn a_rerun_that_comes_before_the_workers_is_not_told_that_memory_is_short() {
    let (mut world, mut driver) = running(3, |_| ());
    driver.say(&mut world, FromDriver::Fail("a mistake".into()));
    world.order(|key| Request::Retry(key, "job".into())).unwrap();
    let mut backup = world.controller.snapshot();
    recover(&mut backup, 7);
    world.machines.iter_mut().for_each(|machine| machine.is_up = false);
    world.restore(&backup);
    let mut driver = Driver::open(&mut world, spec("job"), 6);
    world.run(10_000);
    driver.listen(&mut world);
    assert!(!driver.has_heard("memory") && driver.has_heard("waits for workers to join"));
}

fn iterations_run(world: &World) -> u64 {
    world.controller.snapshot().named("job").unwrap().run.sequenced.iteration.0
}

#[test]
fn recovered_kernels_that_read_files_wait_for_the_driver_that_knows_what_was_saved() {
    assert_eq!(iterations_run(&recover_unsaved_work(false).0), 6);
    let (mut world, mut driver) = recover_unsaved_work(true);
    assert_eq!(iterations_run(&world), 0);
    let key = world.controller.snapshot().named("job").unwrap().drivers.key.unwrap();
    let op = Op::Job(world.job("job").id, JobOp::DriverReturned(key));
    world.apply_unproposed(Command { time_ms: world.now_ms, incarnation: Incarnation(7), op });
    driver.connect(&mut world);
    world.run(1000);
    assert_eq!(iterations_run(&world), 6);
}

#[test]
fn recovered_kernels_that_read_files_wait_until_a_new_driver_has_caught_up() {
    let (mut world, old) = recover_unsaved_work(true);
    let mut driver = Driver::open(&mut world, spec("job"), 6);
    world.run(1000);
    assert_eq!((iterations_run(&world), driver.progress.accepted), (0, old.next()));
    driver.issued = old.issued;
    driver.issue(&mut world, vec![fixtures::iteration(5)]);
    world.run(1000);
    assert_eq!(world.job("job").iteration.0, 6);
}

#[test]
fn a_log_calls_a_job_ended_only_if_it_gave_out_its_id() {
    let (mut world, mut ids) = (World::new(3), Vec::new());
    for name in ["first", "second"] {
        for _ in 0..20 {
            world.fail_over();
            world.controller.take_over();
            world.run(100);
        }
        Driver::open(&mut world, spec(name), 6);
        world.order(|key| Request::Cancel(key, name.into())).unwrap();
        ids.push(world.job(name).id.0);
    }
    assert!(1 << 20 < ids[0] && ids[0] + (1 << 20) < ids[1] && ids[1] < 1 << 38, "{ids:?}");
    let mut state = world.controller.snapshot();
    recover(&mut state, 7);
    let has_ended = |id| matches!(state.owner(JobId(id)), stencil_checkpoint::Owner::Ended);
    for id in ids {
        assert_eq!([id - 1, id, id + 1].map(has_ended), [false, true, false]);
    }
}

#[test]
fn two_continuations_of_one_log_give_different_assignments_for_the_same_attempt() {
    let (mut world, _driver) = running(3, |spec| spec.checkpoint_every_ms = Some(1 << 30));
    let backup = world.controller.snapshot();
    let [lost, present] = [(); 2].map(|()| {
        world.restore(&backup);
        world.kill_worker(0, Vec::new());
        world.run(10_000);
        world.controller.snapshot().named("job").unwrap().assignment(stencil_protocol::RankId(1))
    });
    assert_eq!((lost.attempt.0, present.attempt.0), (1, 1));
    assert_ne!(lost, present);
}

#[test]
fn drivers_of_two_continuations_of_one_log_have_different_series_with_one_ancestor() {
    let (mut world, _) = running(3, |_| ());
    let backup = world.controller.snapshot();
    let newest = |state: &State| state.named("job").unwrap().drivers.newest.clone();
    let [lost, present] = [(); 2].map(|()| {
        world.restore(&backup);
        world.controller.take_over();
        world.run(20_000);
        assert_eq!(newest(&world.controller.snapshot()), newest(&backup));
        Driver::open(&mut world, spec("job"), 6);
        newest(&world.controller.snapshot())
    });
    assert_ne!(lost.series, present.series);
    assert_eq!([lost.earlier_series, present.earlier_series], [[newest(&backup).series]; 2]);
}
