//! No worker is given more than its memory, and a job that fits is not failed.

use std::collections::BTreeSet;

use stencil_model::{
    Change, Declaration, Dtype, Edit, Failure, Field, Iteration, Layout, PartitionId, Place,
    Statement,
};
use stencil_protocol::client::{FromDriver, Outcome, Update};
use stencil_protocol::status::EventKind;
use stencil_protocol::worker::{FromWorker, Loads, PartitionLoad, ToWorker, WorkerFault};

use super::faults::{break_links, excluded};
use super::*;

const MIB: u64 = 1 << 20;

/// Machines whose workers may hold so many MiB.
fn cluster(memories: &[f64]) -> World {
    let mut world = World::new(0);
    add_machines(&mut world, memories);
    world.run(500);
    world
}

fn add_machines(world: &mut World, memories: &[f64]) {
    for mib in memories {
        world.add_machine();
        let worker = &mut world.machines.last_mut().unwrap().worker;
        worker.logic.info.memory_bytes = (mib * MIB as f64) as u64;
    }
}

/// Declares a field that takes 1 MiB in each partition.
fn declare(world: &mut World, driver: &mut Driver, name: &str) {
    let field = Field::new(name, Layout::Array { dtype: Dtype::U8, shape: vec![MIB] });
    driver.issue(world, vec![Statement::Change(Change::Declare(Declaration::Field(field)))]);
}

/// A job with 24 partitions of 1 MiB.
fn start(world: &mut World, name: &str, workers: Option<u32>) -> Driver {
    let spec = JobSpec { checkpoint_every_ms: Some(1000), balance: false, workers, ..spec(name) };
    let mut driver = Driver::open(world, spec, 6);
    declare(world, &mut driver, "large");
    driver.run(world, 1500);
    driver
}

fn drain(world: &mut World, machine: u32) -> Result<(), String> {
    let machine = fixtures::machine_name(machine);
    world.order(|key| Request::Drain { key, machine, drained: true })
}

#[test]
fn shares_keep_within_memory_as_fields_and_partitions_are_added() {
    let mut world = cluster(&[40.0, 40.0, 2.0]);
    let mut driver = start(&mut world, "job", None);
    assert_eq!(world.shares(), [11, 11, 2]);
    declare(&mut world, &mut driver, "later");
    driver.run(&mut world, 200);
    assert_eq!(world.shares()[2], 1);
    let some = Vec::from_iter((0..6).map(PartitionId));
    let edits =
        [Edit { remove: some.clone(), ..Edit::default() }, Edit { add: some, ..Edit::default() }];
    driver.issue(&mut world, edits.map(|it| Statement::Change(Change::Edit(it))).into());
    driver.run(&mut world, 200);
    assert_eq!((world.shares()[2], world.shares().iter().sum()), (1, 24));
    driver.finish(&mut world);
}

#[test]
fn a_lost_or_drained_worker_is_replaced_by_one_that_fits() {
    for is_lost in [true, false] {
        let mut world = cluster(&[10.0, 10.0, 10.0, 2.0, 10.0]);
        let mut driver = start(&mut world, "job", Some(3));
        if is_lost {
            world.lose_worker(0)
        } else {
            drain(&mut world, 0).unwrap()
        }
        driver.run(&mut world, 5000);
        assert_eq!(world.shares()[1..], [8, 8, 0, 8]);
        driver.finish(&mut world);
    }
}

#[test]
fn a_new_leader_waits_for_workers_that_can_hold_the_job() {
    let mut world = cluster(&[7.0; 4]);
    let mut driver = start(&mut world, "job", None);
    world.machines[3].is_up = false;
    world.fail_over();
    driver.run(&mut world, 10_000);
    assert!(world.rollbacks("job").is_empty() && driver.has_heard("too few are left"));
    add_machines(&mut world, &[2.0, 1.0]);
    driver.run(&mut world, 2000);
    assert_eq!(world.shares(), [7, 7, 7, 6, 2, 1]);
    driver.finish(&mut world);
}

#[test]
fn a_drain_is_accepted_only_if_there_is_room_for_whole_partitions() {
    let mut world = cluster(&[7.9, 7.9, 9.0, 9.0]);
    let mut driver = start(&mut world, "job", None);
    assert!(drain(&mut world, 3).unwrap_err().contains("could not hold the job"));
    drain(&mut world, 0).unwrap();
    driver.run(&mut world, 1000);
    assert_eq!(world.shares()[..2], [0, 7]);
}

#[test]
fn a_queued_job_that_has_fitted_waits_for_a_machine_that_is_away() {
    let mut world = cluster(&[7.0; 4]);
    let mut first = Driver::open(&mut world, spec("first"), 6);
    first.run(&mut world, 500);
    let mut driver = start(&mut world, "job", None);
    world.machines[3].is_up = false;
    world.fail_over();
    first.run(&mut world, 10_000);
    world.machines[3].is_up = true;
    first.finish(&mut world);
    driver.finish(&mut world);
}

#[test]
fn a_job_is_not_refused_just_after_a_machine_has_gone() {
    let mut world = cluster(&[7.0; 4]);
    world.machines[3].is_up = false;
    world.run(5000);
    let mut driver = start(&mut world, "job", None);
    for (wait_ms, is_refused) in [(10_000, false), (60_000, true)] {
        world.run(wait_ms);
        driver.listen(&mut world);
        assert_eq!(matches!(driver.outcome, Some(Outcome::Failed(_))), is_refused);
    }
}

/// Nothing is sequenced for such a job, so its replay would never end.
#[test]
fn a_machine_does_not_wait_for_the_replay_of_a_job_that_has_declared_too_much_without_it() {
    let mut world = cluster(&[30.0; 3]);
    let spec = JobSpec { checkpoint_every_ms: Some(3_600_000), balance: false, ..spec("job") };
    let mut driver = Driver::open(&mut world, spec, 6);
    declare(&mut world, &mut driver, "large");
    driver.iterate(&mut world, 20_000);
    world.run(1500);
    world.slow_down();
    break_links(&mut world, 1, &[0, 2]);
    world.run(3000);
    world.machines[2].is_up = false;
    world.lose_worker(2);
    world.run(5000);
    assert_eq!((world.rollbacks("job").len(), excluded(&mut world).len()), (2, 1));
    declare(&mut world, &mut driver, "later");
    driver.iterate(&mut world, 1);
    for _ in 0..20 {
        for (from, to) in [(0, 1), (1, 0)] {
            let address = world.machines[to].worker.logic.info.address;
            world.worker_says(from, FromWorker::LinkWorks { address });
        }
        world.run(500);
    }
    assert!(excluded(&mut world).is_empty());
    world.machines.iter_mut().for_each(|it| it.worker.is_instant = true);
    driver.finish(&mut world);
}

#[test]
fn a_quarantine_ends_for_a_waiting_job_only_if_that_could_then_go_on() {
    for (mib, is_readmitted) in [(2.0, false), (13.0, true)] {
        let mut world = cluster(&[13.0, 13.0, 2.0, mib, 2.0]);
        let mut large = start(&mut world, "large", Some(2));
        let mut small = Driver::open(&mut world, spec("small"), 6);
        small.run(&mut world, 1000);
        world.lose_worker(0);
        large.run(&mut world, 10_000);
        break_links(&mut world, 3, &[0, 2]);
        small.run(&mut world, 3000);
        assert_eq!(excluded(&mut world).is_empty(), is_readmitted);
    }
}

#[test]
fn of_two_jobs_that_each_lack_a_worker_one_runs_and_then_the_other() {
    let mut world = cluster(&[13.0; 4]);
    let mut drivers = ["a", "b"].map(|name| start(&mut world, name, Some(2)));
    [0, 2].into_iter().for_each(|machine| world.lose_worker(machine));
    world.run(15_000);
    if world.job("a").workers.is_empty() {
        drivers.reverse();
    }
    drivers.iter_mut().for_each(|driver| driver.finish(&mut world));
}

#[test]
fn a_job_that_has_run_starts_again_on_the_workers_that_can_hold_it_and_grows_back() {
    let mut world = cluster(&[9.0; 4]);
    let mut driver = start(&mut world, "job", Some(4));
    driver.say(&mut world, FromDriver::Fail("a mistake".into()));
    [2, 3].into_iter().for_each(|machine| world.lose_worker(machine));
    world.order(|key| Request::Retry(key, "job".into())).unwrap();
    let _driver = Driver::open(&mut world, JobSpec { workers: Some(4), ..spec("job") }, 6);
    for expected in [0, 3, 4, 4] {
        world.run(10_000);
        assert_eq!(world.job("job").workers.len(), expected);
        add_machines(&mut world, &[9.0]);
    }
}

#[test]
fn a_machine_that_stutters_is_kept_if_the_job_needs_its_memory() {
    for (mib, is_evicted) in [(8.0, true), (7.9, false)] {
        let mut world = cluster(&[mib; 4]);
        let mut driver = start(&mut world, "job", None);
        for _ in 0..30 {
            driver.run(&mut world, 1000);
            world.worker_says(3, FromWorker::Paused { ms: 900 });
        }
        assert_eq!(excluded(&mut world).len(), usize::from(is_evicted));
        assert_eq!(world.shares(), if is_evicted { [8, 8, 8, 0] } else { [6; 4] });
    }
}

/// Runs an iteration in so many ticks. The `costly` partitions take four times as long as others.
fn iterate_unevenly(
    world: &mut World,
    driver: &mut Driver,
    costly: &BTreeSet<PartitionId>,
    ticks: u64,
) {
    let cost_us = |it: &PartitionId| crate::TICK_MS * if costly.contains(it) { 120 } else { 30 };
    for worker in world.machines.iter_mut().map(|machine| &mut machine.worker) {
        worker.load.get_or_insert_default().0 += u64::from(worker.logic.info.cores)
            * worker.logic.partitions.iter().map(cost_us).sum::<u64>();
    }
    driver.iterate(world, 1);
    world.run(ticks * crate::TICK_MS);
    for (index, message) in std::mem::take(&mut world.sent) {
        let ToWorker::Measure(assignment, _) = message else { continue };
        let partitions = world.machines[index].worker.logic.partitions.iter().map(|it| {
            PartitionLoad { partition: *it, iteration_ns: 1000 * cost_us(it), state_bytes: 1 }
        });
        let loads = Loads { partitions: partitions.collect(), ..Loads::default() };
        world.worker_says(index, FromWorker::Loads(assignment, loads));
    }
}

#[test]
fn a_harmful_patch_is_not_undone_if_lists_have_taken_the_room() {
    for (bytes, is_undone) in [(MIB, true), (10 * MIB, false)] {
        let mut world = cluster(&[10.0; 3]);
        let mut driver = Driver::open(&mut world, JobSpec { balance: true, ..spec("job") }, 6);
        driver.run(&mut world, 1000);
        assert_eq!(world.shares(), [8; 3]);
        let costly = world.machines[0].worker.logic.partitions.clone();
        while world.shares() == [8; 3] {
            assert!(world.now_ms < 60_000, "the balancer made no patch");
            iterate_unevenly(&mut world, &mut driver, &costly, 1);
        }
        let mut is_back = false;
        for machine in &mut world.machines {
            machine.worker.load.get_or_insert_default().1 = bytes;
        }
        for _ in 0..200 {
            iterate_unevenly(&mut world, &mut driver, &costly, 4);
            is_back |= world.shares() == [8; 3];
        }
        assert_eq!(is_back, is_undone);
    }
}

#[test]
fn a_job_whose_partitions_have_become_fewer_but_too_large_is_refused() {
    let mut world = cluster(&[7.0; 4]);
    let mut driver = start(&mut world, "job", None);
    let edit = Edit { remove: (1..24).map(PartitionId).collect(), ..Edit::default() };
    let field = Field::new("huge", Layout::Array { dtype: Dtype::U8, shape: vec![8 * MIB] });
    let changes = [Change::Edit(edit), Change::Declare(Declaration::Field(field))];
    driver.issue(&mut world, changes.map(Statement::Change).into());
    world.run(10_000);
    driver.listen(&mut world);
    assert!(matches!(driver.outcome, Some(Outcome::Failed(_))));
}

fn was_suspended(world: &mut World, name: &str) -> bool {
    world.events(name).iter().any(|it| matches!(it.kind, EventKind::Suspended { .. }))
}

#[test]
fn a_job_on_unlike_machines_does_not_keep_making_way_for_one_that_cannot_use_them() {
    // They do not suit the other job either, or it would need more of them than it may have.
    for (memories, workers, unlike) in
        [(&[30.0; 3][..], 1, 2), (&[9.0, 9.0, 9.0, 30.0, 30.0], 3, 3)]
    {
        let mut world = cluster(memories);
        let jobs = [("a", workers), ("b", 1), ("c", 1)];
        let _drivers = jobs.map(|(name, workers)| start(&mut world, name, Some(workers)));
        if workers == 3 {
            world.lose_worker(3);
        }
        for machine in (0..unlike).cycle().take(30) {
            let place = Place { kernel: "step".into(), partition: None, iteration: Iteration(0) };
            let failure = Failure::UnlikeMachines { place, difference: "its processor".into() };
            if let Some(it) = world.machines[machine].worker.logic.assignment {
                let fault = FromWorker::WorkerFault(it, WorkerFault::Failed(failure));
                world.worker_says(machine, fault);
            }
            world.run(1000);
        }
        let events = world.events("a");
        let stops = events.iter().filter(|it| matches!(it.kind, EventKind::Suspended { .. }));
        assert!(stops.count() <= 2, "{workers}");
    }
}

#[test]
fn a_job_that_makes_way_does_not_take_a_spare_as_it_goes() {
    let mut world = cluster(&[13.0; 5]);
    let mut a = start(&mut world, "a", Some(2));
    let spec = JobSpec { workers: Some(2), spares: 1, ..spec("b") };
    let mut b = Driver::open(&mut world, spec, 6);
    declare(&mut world, &mut b, "large");
    b.run(&mut world, 1500);
    for (machine, ms) in [(4, 9000), (0, 200), (2, 20_000)] {
        world.lose_worker(machine);
        world.run(ms);
    }
    a.finish(&mut world);
    b.finish(&mut world);
}

#[test]
fn of_two_jobs_that_lack_workers_the_one_that_cannot_fit_makes_way() {
    // In the last case, the small job has made way before the large one loses too many.
    for losses in [[&[0][..], &[4, 5], &[]], [&[4, 5], &[0], &[]], [&[0], &[4], &[5]]] {
        let mut world = cluster(&[13.0; 6]);
        let mut small = start(&mut world, "small", Some(2));
        let mut large = start(&mut world, "large", Some(4));
        declare(&mut world, &mut large, "more");
        large.run(&mut world, 1500);
        world.run(5000);
        for machines in losses {
            machines.iter().for_each(|&machine| world.lose_worker(machine));
            world.run(5000 + crate::TICK_MS);
        }
        small.finish(&mut world);
    }
}

#[test]
fn a_stalled_job_makes_way_for_a_queued_one_that_must_do_without_an_unlike_machine() {
    let mut world = cluster(&[13.0; 7]);
    let mut small = start(&mut world, "small", Some(3));
    let mut large = start(&mut world, "large", Some(4));
    declare(&mut world, &mut large, "more");
    large.run(&mut world, 1500);
    let place = Place { kernel: "step".into(), partition: None, iteration: Iteration(0) };
    let failure = Failure::UnlikeMachines { place, difference: "its processor".into() };
    let assignment = world.machines[0].worker.logic.assignment.unwrap();
    world.worker_says(0, FromWorker::WorkerFault(assignment, WorkerFault::Failed(failure)));
    for machine in [1, 6, 5, 4] {
        world.run(5000 + crate::TICK_MS);
        world.lose_worker(machine);
    }
    world.run(10_000);
    assert!(was_suspended(&mut world, "small") && was_suspended(&mut world, "large"));
    small.finish(&mut world);
}

#[test]
fn jobs_that_lack_workers_keep_their_place_if_neither_could_use_the_others() {
    let mut world = cluster(&[9.0; 6]);
    let mut drivers = ["a", "b"].map(|name| start(&mut world, name, Some(3)));
    let _later = Driver::open(&mut world, spec("later"), 6);
    [0, 1, 3, 4].into_iter().for_each(|machine| world.lose_worker(machine));
    world.run(15_000);
    assert!(!was_suspended(&mut world, "a") && !was_suspended(&mut world, "b"));
    add_machines(&mut world, &[9.0; 4]);
    drivers.iter_mut().for_each(|driver| driver.finish(&mut world));
}

#[test]
fn a_job_that_has_run_does_without_the_spares_that_the_cluster_has_lost() {
    let mut world = cluster(&[9.0; 4]);
    let spec = JobSpec { spares: 1, checkpoint_every_ms: Some(1000), ..spec("job") };
    let mut driver = Driver::open(&mut world, spec.clone(), 6);
    declare(&mut world, &mut driver, "large");
    driver.run(&mut world, 1500);
    driver.say(&mut world, FromDriver::Fail("a mistake".into()));
    world.lose_worker(3);
    world.order(|key| Request::Retry(key, "job".into())).unwrap();
    let _driver = Driver::open(&mut world, spec, 6);
    world.run(10_000);
    assert_eq!(world.job("job").workers.len(), 3);
}

/// Four workers of 7 MiB, and a job with a list whose checkpoint takes so many.
fn with_lists(mib: u64) -> (World, Driver) {
    let mut world = cluster(&[7.0; 4]);
    let spec = JobSpec { checkpoint_every_ms: Some(1000), balance: false, ..spec("job") };
    let mut driver = Driver::open(&mut world, spec, 6);
    let field = Field::new("list", Layout::List(Dtype::U8));
    driver.issue(&mut world, vec![Statement::Change(Change::Declare(Declaration::Field(field)))]);
    driver.run(&mut world, 3000);
    let packs = world.events("job").iter().rev().find_map(|event| match event.kind {
        EventKind::CheckpointSaved { bytes, .. } => Some(bytes),
        _ => None,
    });
    world.machines.iter_mut().for_each(|it| it.pack_bytes = mib * MIB / packs.unwrap());
    world.fail_over();
    driver.run(&mut world, 10_000);
    (world, driver)
}

#[test]
fn a_new_leader_waits_for_workers_that_can_hold_the_saved_lists() {
    for (mib, waits) in [(20, false), (24, true)] {
        let (mut world, mut driver) = with_lists(mib);
        world.machines[3].is_up = false;
        world.fail_over();
        driver.run(&mut world, 10_000);
        assert_eq!(world.rollbacks("job").is_empty(), waits);
        add_machines(&mut world, &[7.0]);
        driver.finish(&mut world);
    }
}

/// No checkpoint has them. They may shrink again, and a replay may not have got to them.
#[test]
fn a_new_leader_waits_for_workers_that_can_hold_the_grown_lists() {
    for (mibs, is_replay, waits) in
        [([6, 5], false, false), ([1, 6], false, true), ([1, 6], true, true)]
    {
        let mut world = cluster(&[7.0; 4]);
        let spec = JobSpec { checkpoint_every_ms: Some(3_600_000), balance: false, ..spec("job") };
        let mut driver = Driver::open(&mut world, spec, 6);
        let field = Field::new("list", Layout::List(Dtype::U8));
        driver
            .issue(&mut world, vec![Statement::Change(Change::Declare(Declaration::Field(field)))]);
        let hold = |world: &mut World, bytes| {
            world.machines.iter_mut().for_each(|it| it.worker.load = Some((0, bytes)));
        };
        for mib in mibs {
            hold(&mut world, mib * MIB);
            driver.iterate(&mut world, 2000);
            world.run(2000);
        }
        if is_replay {
            hold(&mut world, MIB);
            world.slow_down();
            let assignment = world.machines[0].worker.logic.assignment.unwrap();
            let fault = WorkerFault::Inconsistent("a test says so".into());
            world.worker_says(0, FromWorker::WorkerFault(assignment, fault));
            world.run(1500);
        }
        world.machines[3].is_up = false;
        world.fail_over();
        driver.run(&mut world, 10_000);
        let rollbacks = world.rollbacks("job");
        let expected = usize::from(is_replay) + usize::from(!waits);
        assert_eq!(rollbacks.len(), expected, "{mibs:?}, {is_replay}: {rollbacks:?}");
        world.machines.iter_mut().for_each(|it| it.worker.is_instant = true);
        add_machines(&mut world, &[7.0]);
        driver.finish(&mut world);
    }
}

#[test]
fn a_job_that_takes_all_workers_starts_again_only_on_enough_for_its_lists() {
    let (mut world, mut driver) = with_lists(24);
    driver.say(&mut world, FromDriver::Fail("a mistake".into()));
    world.lose_worker(3);
    world.order(|key| Request::Retry(key, "job".into())).unwrap();
    let _driver = Driver::open(&mut world, spec("job"), 6);
    for expected in [0, 4] {
        world.run(10_000);
        assert_eq!(world.job("job").workers.len(), expected);
        add_machines(&mut world, &[7.0]);
    }
}

/// Its lists have grown to 24 MiB since its checkpoint, and three workers may hold 21.
#[test]
fn a_job_that_has_made_way_starts_again_only_on_enough_for_its_grown_lists() {
    let mut world = cluster(&[7.0; 8]);
    let mut other = start(&mut world, "other", Some(4));
    let spec = JobSpec { workers: Some(4), balance: false, ..spec("job") };
    let mut driver = Driver::open(&mut world, spec, 6);
    let field = Field::new("list", Layout::List(Dtype::U8));
    driver.issue(&mut world, vec![Statement::Change(Change::Declare(Declaration::Field(field)))]);
    world.machines[4..].iter_mut().for_each(|it| it.worker.load = Some((0, 6 * MIB)));
    driver.run(&mut world, 3000);
    // The other job can go on with the two workers that this one has left.
    for machines in [[4, 5], [0, 1]] {
        machines.into_iter().for_each(|machine| world.lose_worker(machine));
        world.run(5000 + crate::TICK_MS);
    }
    assert!(was_suspended(&mut world, "job") && !was_suspended(&mut world, "other"));
    world.lose_worker(2);
    other.say(&mut world, FromDriver::Fail("a mistake".into()));
    world.run(100);
    world.fail_over();
    for expected in [0, 4] {
        driver.run(&mut world, 10_000);
        assert_eq!(world.job("job").workers.len(), expected);
        add_machines(&mut world, &[7.0]);
    }
    driver.finish(&mut world);
}

fn resize(world: &mut World, name: &str, workers: u32) -> Result<(), String> {
    let update = Update::Set { workers: Some(Some(workers)), priority: None };
    world.order(|key| Request::Update { key, name: name.into(), update })
}

fn sizes<const N: usize>(world: &mut World, names: [&str; N]) -> [usize; N] {
    names.map(|name| world.job(name).workers.len())
}

#[test]
fn a_job_shrinks_only_as_far_as_its_memory_allows_and_not_in_vain() {
    let mut world = cluster(&[9.0; 5]);
    let mut long = start(&mut world, "long", None);
    let _large = Driver::open(&mut world, JobSpec { workers: Some(3), ..spec("large") }, 2);
    let mut small = Driver::open(&mut world, spec("small"), 2);
    long.run(&mut world, 3000);
    assert_eq!(sizes(&mut world, ["long", "large", "small"]), [5, 0, 0]);
    assert!(world.job("small").reason.unwrap().contains("behind another"));
    resize(&mut world, "large", 1).unwrap();
    long.run(&mut world, 3000);
    assert_eq!(sizes(&mut world, ["long", "large", "small"]), [3, 1, 1]);
    assert!(resize(&mut world, "long", 2).unwrap_err().contains("more workers than 2"));
    small.finish(&mut world);
    long.finish(&mut world);
    assert_eq!(world.rollbacks("long"), []);
}

#[test]
fn a_job_that_outgrows_its_share_saves_and_starts_again_on_more() {
    let mut world = cluster(&[20.0; 4]);
    let mut long = Driver::open(&mut world, spec("long"), 6);
    long.run(&mut world, 500);
    let mut member = start(&mut world, "member", None);
    assert_eq!(sizes(&mut world, ["long", "member"]), [2, 2]);
    declare(&mut world, &mut member, "later");
    let reached = world.job("member").iteration.0;
    member.run(&mut world, 8000);
    assert_eq!(sizes(&mut world, ["long", "member"]), [1, 3]);
    assert_eq!(Vec::from_iter(world.rollbacks("member").iter().map(|it| it.0)), [reached]);
    member.finish(&mut world);
    long.finish(&mut world);
}

#[test]
fn a_job_that_has_lost_its_only_worker_gets_one_from_a_job_that_can_shrink() {
    let mut world = cluster(&[40.0; 5]);
    let mut member = start(&mut world, "member", Some(1));
    let mut long = start(&mut world, "long", None);
    world.machines[0].is_up = false;
    member.run(&mut world, 10_000);
    assert_eq!(sizes(&mut world, ["long", "member"]), [3, 1]);
    member.finish(&mut world);
    long.finish(&mut world);
    assert_eq!(world.rollbacks("long"), []);
}
