//! Fetches that are much larger than what the leader may hold.

use std::sync::Arc;

use stencil_model::{Dtype, Grid, PartitionId, Registry};
use stencil_sim::with_restart_points;

use crate::*;

const MIB: usize = 1 << 20;
const PARTITIONS: u32 = 96;

/// Runs until the first part of a fetch of 96 MiB is offered, and pauses the driver.
fn stalled_fetch() -> (World, Pid) {
    let calls = stencil_programs::record(Arc::new(Registry::default()), |mut job| {
        job.grid(Grid::new(&[PARTITIONS]))?;
        let field = job.array("large", Dtype::U64, &[MIB as u64 / 8])?;
        job.fetch(field)?;
        job.finish()
    });
    let mut world = cluster(0, 4);
    world.add_job(
        JobSpec { checkpoint_every_ms: Some(1 << 40), ..spec(NAME) },
        calls.unwrap(),
        false,
    );
    wait(&mut world, |moment| matches!(moment, Moment::Control(MIB..)).then_some(()));
    let driver = world.pids(Role::Driver)[0];
    world.pause(driver);
    (world, driver)
}

#[test]
fn a_driver_that_does_not_read_holds_back_the_workers_parts() {
    let (mut world, _) = stalled_fetch();
    let mut pulled = 0;
    // Long enough to be taken for a hang.
    world.run_until(120 * SECOND, |world| {
        let parts = world.moments.iter().filter(|moment| matches!(moment, Moment::Control(MIB..)));
        pulled += parts.count();
        false
    });
    assert!((16..=32).contains(&pulled), "the leader was sent {pulled} MiB");
    assert_eq!(conclude(world)["a job finishes"], 1);
}

#[test]
fn a_fetch_outlives_a_worker_that_leaves_with_parts_of_it() {
    let (mut world, driver) = stalled_fetch();
    let last = *world.machine_hosts().last().unwrap();
    world.request(|key| stencil_protocol::client::Request::Drain {
        key,
        machine: last.machine_name(),
        drained: true,
    });
    assert!(world.run_until(10 * SECOND, |world| world.status().jobs[0].workers.len() == 3));
    world.resume(driver);
    assert!(world.run_until(10 * SECOND, |world| world.pids(Role::Driver).is_empty()));
    assert!(!has_rolled_back(&world));
    assert_eq!(conclude(world)["a job finishes"], 1);
}

#[test]
fn a_fetch_outlives_a_fault_between_its_parts() {
    let faults: [fn(&mut World); 4] = [
        kill_a_worker,
        |world| world.power_cycle(leader_host(world), SECOND),
        |world| world.isolate(&[leader_host(world)], 5 * SECOND),
        |world| world.isolate(&world.machine_hosts()[..1], 5 * SECOND),
    ];
    for (fault, parts) in faults.into_iter().flat_map(|fault| [(fault, 0), (fault, 17)]) {
        let (mut world, driver) = stalled_fetch();
        world.run_for(SECOND);
        world.resume(driver);
        for _ in 0..parts {
            wait(&mut world, |moment| matches!(moment, Moment::Control(MIB..)).then_some(()));
        }
        fault(&mut world);
        assert_eq!(conclude(world)["a job finishes"], 1);
    }
}

const ROUNDS: u64 = 12;

/// A job that fetches 24 pages of new data in each iteration, on disks that are slow to take them.
/// It has run until its third iteration is committed.
fn withholding_job(seed: u64, has_restart_points: bool, spec: JobSpec) -> World {
    let calls = stencil_programs::record(Arc::new(Registry::default()), |mut job| {
        job.grid(Grid::new(&[12]))?;
        let field = job.array("large", Dtype::U8, &[8192])?;
        for round in 0..ROUNDS as u32 {
            let piece = |id| (PartitionId(id), vec![(round * 12 + id) as u8; 8192]);
            job.upload(field, (0..12).map(piece))?;
            job.fetch(field)?;
            job.end_iteration()?;
        }
        job.finish()
    });
    let calls = calls.unwrap();
    let calls = if has_restart_points { with_restart_points(calls, 2) } else { calls };
    let mut world = World::new(Setup { sync_time: 40 * MS, ..setup(seed, 4) });
    world.run_for(5 * SECOND);
    world.add_job(JobSpec { record_page_bytes: 4096, ..spec }, calls, false);
    world.hold(NAME, true);
    wait(&mut world, |moment| match moment {
        Moment::Event(it) if it.kind == EventKind::Committed && it.iteration.0 >= 3 => Some(()),
        _ => None,
    });
    world
}

fn kill_the_driver(world: &mut World) {
    world.kill(world.pids(Role::Driver)[0]);
    world.forget_hold(NAME);
}

/// Kills the driver just after it has recorded a fetch, and waits for the rollback that this costs.
fn lose_an_answer(world: &mut World) {
    kill_the_driver(world);
    let EventKind::Resumed { reason, .. } = wait_for_event(world, is_resumed).kind else {
        panic!()
    };
    assert!(reason.contains("fetch again"), "{reason}");
}

#[test]
fn answers_that_die_with_their_driver_are_fetched_again() {
    let faults: [fn(&mut World); 5] = [
        |_| (),
        kill_a_worker,
        kill_the_driver,
        |world| world.power_cycle(leader_host(world), SECOND),
        |world| world.power_cycle(world.machine_hosts()[0], SECOND),
    ];
    for (seed, fault) in (0..40).zip(faults.into_iter().cycle()) {
        let mut world = withholding_job(seed, seed % 2 == 0, spec(NAME));
        lose_an_answer(&mut world);
        world.run_for(seed * 15 * MS);
        fault(&mut world);
        // The last driver reads what the others have stored.
        assert!(world.run_until(120 * SECOND, |world| world.has_reached_hold(NAME)));
        kill_the_driver(&mut world);
        assert_eq!(conclude(world)["a job finishes"], 1);
    }
}

#[test]
fn withheld_answers_outlive_a_leader_with_no_rollback() {
    let mut world = withholding_job(0, false, spec(NAME));
    let leader = leader_host(&world);
    world.power_cycle(leader, SECOND);
    assert!(world.run_until(120 * SECOND, |world| world.has_reached_hold(NAME)));
    world.run_for(20 * SECOND);
    kill_the_driver(&mut world);
    assert!(world.run_until(120 * SECOND, |world| world.has_reached_hold(NAME)));
    assert!(!has_rolled_back(&world));
    assert_eq!(conclude(world)["a job finishes"], 1);
}

#[test]
fn a_job_whose_paused_driver_withholds_an_answer_saves_nothing_beyond_it_and_is_suspended() {
    let mut world =
        withholding_job(0, false, JobSpec { work_lost_max_ms: Some(5000), ..spec(NAME) });
    let driver = world.pids(Role::Driver)[0];
    world.pause(driver);
    let suspended = wait_for_event(&mut world, |kind| matches!(kind, EventKind::Suspended { .. }));
    let is_beyond = |event: &Event| is_saved(&event.kind) && event.iteration >= suspended.iteration;
    assert!(!world.events(JOB).iter().any(is_beyond));
    world.resume(driver);
    assert_eq!(conclude(world)["a job finishes"], 1);
}
