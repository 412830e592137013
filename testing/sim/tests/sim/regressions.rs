//! Bugs that random seeds found (`journal/simulator.md`). A seed plays differently after any change
//! to the system, so each is kept as a scenario.

use stencil_checkpoint::pack;
use stencil_protocol::client::{Moves, Request};
use stencil_sim::Entry;

use crate::*;

fn wait_for_driver(world: &mut World) -> Pid {
    assert!(world.run_until(10 * SECOND, |world| !world.pids(Role::Driver).is_empty()));
    world.pids(Role::Driver)[0]
}

/// A ring whose driver has done everything but finish.
fn held_ring() -> World {
    let mut world = running_ring(0, 1_000);
    world.hold(NAME, true);
    assert!(world.run_until(60 * SECOND, |world| world.has_reached_hold(NAME)));
    world.run_for(2 * SECOND);
    world
}

#[test]
fn a_new_rank_is_reached_at_the_address_of_one_that_left_and_died() {
    let mut world = cluster((0..).find(|&seed| Setup::new(seed).reuses_ports).unwrap(), 4);
    world.add_job(spec(NAME), ring(12, 4_000), false);
    let leaver = wait_for_task(&mut world, 10);
    let machine = world.host_of(leaver).machine_name();
    world.request(|key| Request::Drain { key, machine: machine.clone(), drained: true });
    assert!(world.run_until(10 * SECOND, |world| world.assignment_of(leaver).is_none()));
    world.kill(leaver);
    world.request(|key| Request::Drain { key, machine, drained: false });
    assert!(world.run_until(10 * SECOND, |world| world.status().jobs[0].workers.len() == 4));
    conclude(world);
}

#[test]
fn a_slow_driver_does_not_revive_its_cancelled_job() {
    let mut world = cluster(0, 3);
    world.add_job(spec(NAME), ring(4, 100), true);
    let driver = wait_for_driver(&mut world);
    world.pids_on(world.host_of(driver)).into_iter().for_each(|pid| world.pause(pid));
    world.request(|key| Request::Cancel(key, NAME.into()));
    world.run_for(5 * SECOND);
    world.resume(driver);
    world.run_for(5 * SECOND);
    assert_eq!(world.status().jobs.len(), 1);
    conclude(world);
}

#[test]
fn a_driver_is_started_again_on_a_machine_where_it_was_stopped() {
    let mut world = cluster(0, 2);
    world.add_job(spec(NAME), ring(4, 100), true);
    world.hold(NAME, true);
    let first = wait_for_driver(&mut world);
    world.isolate(&[world.host_of(first)], 5 * SECOND);
    world.run_for(12 * SECOND);
    let second = wait_for_driver(&mut world);
    assert_ne!(first, second);
    world.scrap(world.host_of(second));
    assert_eq!(conclude(world)["a job finishes"], 1);
}

#[test]
fn killing_a_submitted_driver_again_and_again_does_not_fail_its_job() {
    let mut world = cluster(0, 3);
    world.add_job(spec(NAME), ring(4, 100), true);
    for _ in 0..20 {
        let driver = wait_for_driver(&mut world);
        world.kill(driver);
    }
    assert_eq!(conclude(world)["a job finishes"], 1);
}

#[test]
fn a_driver_that_is_run_again_after_its_finish_has_not_diverged() {
    let mut world = held_ring();
    // A patch that nobody carries out keeps the finish from being committed.
    world.pids(Role::Worker).into_iter().for_each(|pid| world.pause(pid));
    world.request(|key| Request::Move { key, name: NAME.into(), moves: Moves::Count(2) });
    wait_for_event(&mut world, |kind| matches!(kind, EventKind::Patched { .. }));
    world.hold(NAME, false);
    world.run_for(100 * MS);
    world.kill(world.pids(Role::Driver)[0]);
    world.run_for(2 * SECOND);
    assert_eq!(conclude(world)["a driver is run again, and catches up"], 1);
}

#[test]
fn a_checkpoint_that_is_destroyed_under_a_live_job_is_written_again() {
    let mut world = held_ring();
    let (pack, holders) = world.holders(JOB).pop_first().expect("it has a pack");
    holders.into_iter().for_each(|host| world.corrupt(host, &pack::file_name(pack)));
    wait_for_event(&mut world, is_saved);
    kill_a_worker(&mut world);
    wait_for_event(&mut world, is_resumed);
    assert_eq!(conclude(world)["a job finishes"], 1);
}

#[test]
fn a_quarantine_ends_though_the_clock_that_set_it_was_a_day_ahead() {
    let mut world = held_ring();
    let (leader, flapping) = (leader_host(&world), world.machine_hosts()[0]);
    world.set_clock(leader, 86_400_000);
    for _ in 0..3 {
        world.power_cycle(flapping, 5 * SECOND);
        world.run_for(10 * SECOND);
    }
    assert_eq!(world.status().excluded.len(), 1);
    world.set_clock(leader, 0);
    world.run_for(300 * SECOND);
    assert_eq!(world.status().excluded, []);
    conclude(world);
}

#[test]
fn a_worker_rejoins_after_the_links_to_it_broke_while_it_was_out() {
    let mut world = running_ring(0, 200);
    world.hold(NAME, true);
    wait_for_task(&mut world, 100);
    let host = world.machine_hosts()[0];
    world.request(|key| Request::Drain { key, machine: host.machine_name(), drained: true });
    world.run_for(5 * SECOND);
    world.isolate(&[host], 18 * SECOND);
    world.run_for(36 * SECOND);
    assert!(world.counts.contains_key("a worker reports a broken link"));
    world.request(|key| Request::Drain { key, machine: host.machine_name(), drained: false });
    world.run_for(5 * SECOND);
    let counts = conclude(world);
    assert_eq!((counts["a patch for new workers"], counts["a job finishes"]), (1, 1));
}

#[test]
fn a_worker_that_was_leaving_takes_over_from_the_last_that_was_staying() {
    let mut world = cluster(0, 2);
    world.add_job(spec(NAME), ring(4, 3_000), false);
    wait_for_task(&mut world, 100);
    let [leaving, staying] = world.machine_hosts()[..] else { unreachable!() };
    world.scrap(staying);
    world.request(|key| Request::Drain { key, machine: leaving.machine_name(), drained: true });
    wait_for_event(&mut world, |kind| matches!(kind, EventKind::Patched { .. }));
    assert_eq!(conclude(world)["a job finishes"], 1);
}

/// Seed 631583.
#[test]
fn a_job_whose_copies_are_destroyed_names_more_than_a_machine_that_never_had_one() {
    let mut world = cluster(0, 4);
    world.add_job(JobSpec { workers: Some(1), ..spec(NAME) }, ring(2, 50_000), false);
    let worker = wait_for_task(&mut world, 0);
    wait_for_event(&mut world, is_saved);
    let (_, meant) = world.holders(JOB).pop_first().expect("it has a pack");
    let absent = meant.into_iter().find(|&host| host != world.host_of(worker)).unwrap();
    // It is to hold a copy of the next one too, but a repair has to stand in for it.
    wait(&mut world, |moment| matches!(moment, Moment::Committed(Entry::Checkpoint)).then_some(()));
    world.scrap(absent);
    wait_for_event(&mut world, is_saved);
    world.kill(worker);
    let (pack, holders) = world.holders(JOB).pop_first().expect("it has a pack");
    holders.iter().for_each(|&host| world.corrupt(host, &pack::file_name(pack)));

    let waiting = wait_for_event(&mut world, |kind| matches!(kind, EventKind::Waiting { .. }));
    let EventKind::Waiting { machines } = waiting.kind else { unreachable!() };
    assert!(
        machines.contains(&absent.machine_name()),
        "it was not meant to hold one: {machines:?}"
    );
    assert!(holders.iter().all(|host| machines.contains(&host.machine_name())), "{machines:?}");
    assert_eq!(conclude(world)["a job waits for good, since every copy was destroyed"], 1);
}

/// Seeds 41001469, 40983691 and 40983789. An iteration takes 20 s, and the cap is 2 s.
#[test]
fn a_capped_job_commits_its_first_long_iterations_one_by_one() {
    let mut world = World::new(Setup { cores_max: 1, task_time: 20 * SECOND, ..setup(0, 3) });
    world.run_for(2 * SECOND);
    let spec = JobSpec { work_lost_max_ms: Some(2_000), ..job_spec(NAME) };
    world.add_job(spec, ring(3, 10), false);
    for iteration in 1..=4 {
        let committed = wait_for_event(&mut world, |kind| matches!(kind, EventKind::Committed));
        assert_eq!(committed.iteration, Iteration(iteration));
    }
    conclude(world);
}

/// Seed 40006630.
#[test]
fn drains_that_arrive_together_leave_a_machine() {
    let mut world = cluster(0, 2);
    for machine in world.machine_hosts().into_iter().map(Host::machine_name) {
        world.request(|key| Request::Drain { key, machine, drained: true });
    }
    world.run_for(SECOND);
    assert_eq!(world.status().excluded.len(), 1);
    conclude(world);
}
