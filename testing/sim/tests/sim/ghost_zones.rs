//! When the leader gives a job ghost zones, and that copies are compared with their owners.

use stencil_protocol::client::{JobSpec, Outcome};
use stencil_protocol::status::JobState;
use stencil_sim::{flawed_plate, plate};

use crate::*;

fn two_machines(latency: u64, task_time: u64) -> World {
    let mut world = World::new(Setup { cores_max: 1, task_time, latency, ..setup(0, 2) });
    world.reported_round_trip = 2 * latency;
    world.run_for(2 * SECOND);
    world
}

#[test]
fn only_cheap_launches_on_a_slow_network_get_ghost_zones() {
    let tasks_of_copies = |latency, task_time| {
        let mut world = two_machines(latency, task_time);
        world.add_job(spec(NAME), plate([2, 2]), false);
        conclude(world).get("a task runs in a ghost zone").copied().unwrap_or(0)
    };
    assert!(tasks_of_copies(2 * MS, 20) > 100);
    assert_eq!(tasks_of_copies(2 * MS, 4 * MS), 0);
    assert_eq!(tasks_of_copies(30, 2), 0);
}

#[test]
fn copies_that_differ_from_their_owners_fail_the_job() {
    let mut world = two_machines(MS, 100);
    world.add_job(JobSpec { ghost_zones: Some(2), ..spec(NAME) }, flawed_plate([4, 6]), false);
    world.run_for(10 * SECOND);
    let job = world.status().jobs.remove(0);
    let JobState::Ended(Outcome::Failed(failure)) = &job.state else { panic!("{job:?}") };
    assert!(failure.to_string().contains("computed again in a ghost zone"), "{failure}");
}
