//! Fetches that are much larger than what the leader may hold.

use std::sync::Arc;

use stencil_model::{Dtype, Grid, Registry};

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
