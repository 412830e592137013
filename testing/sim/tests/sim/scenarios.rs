//! Faults at the worst moments, placed by hand.

use stencil_checker::{Answer, Fact};
use stencil_protocol::Attempt;
use stencil_protocol::client::{Moves, Request};
use stencil_sim::{Entry, USERS};

use crate::*;

const FEARED: u64 = 5_012;
const STALE_FRAME: &str = "a frame arrives from before a rollback";

#[test]
fn a_paused_worker_wakes_after_recovery_at_iteration_5012() {
    let mut world = running_ring(1, FEARED + 200);
    let worker = wait_for_task(&mut world, FEARED);
    // Its node sleeps too, or that would kill it.
    let sleepers = world.pids_on(world.host_of(worker));
    sleepers.iter().for_each(|&pid| world.pause(pid));
    let resumed = wait_for_event(&mut world, is_resumed);
    assert!((1..FEARED).contains(&resumed.iteration.0));
    wait_for_task(&mut world, FEARED);

    assert_eq!(world.assignment_of(worker).map(|assignment| assignment.attempt), Some(Attempt(0)));
    world.counts.clear();
    sleepers.iter().for_each(|&pid| world.resume(pid));
    let counts = conclude(world);
    assert!(counts.contains_key(STALE_FRAME) && counts.contains_key("a job finishes"));
}

#[test]
fn halos_from_before_a_rollback_arrive_during_replay() {
    let mut world = running_ring(2, FEARED + 200);
    let mut frames = Vec::new();
    wait(&mut world, |moment| {
        if let Moment::Frame(worker, frame) = moment {
            frames.push((*worker, frame.clone()));
        }
        matches!(moment, Moment::Task(_, Iteration(FEARED))).then_some(())
    });
    kill_a_worker(&mut world);
    let resumed = wait_for_event(&mut world, is_resumed);
    wait_for_task(&mut world, resumed.iteration.0 + 2);

    // Positions start from zero in each attempt, so the oldest frames name steps that lie ahead.
    frames.drain(2_000..frames.len() - 100);
    frames.into_iter().for_each(|(worker, frame)| world.deliver_frame(worker, frame));
    assert!(world.counts[STALE_FRAME] > 1_000);
    assert_eq!(conclude(world)["a rollback to a checkpoint"], 1);
}

#[test]
fn two_holders_are_destroyed_at_the_moment_of_acknowledgement() {
    for survivor in 0..3 {
        let mut world = running_ring(3, 4_000);
        let saved = wait_for_event(&mut world, is_saved);
        let mut holders = world.holders(JOB).pop_first().expect("it has a pack").1;
        assert_eq!(holders.len(), 3);
        holders.remove(survivor);
        holders.into_iter().for_each(|host| world.scrap(host));
        assert_eq!(wait_for_event(&mut world, is_resumed).iteration, saved.iteration);
        assert_eq!(conclude(world)["a job finishes"], 1);
    }
}

#[test]
fn the_newest_checkpoint_is_cut_off_while_an_older_one_is_reachable() {
    let mut world = cluster(4, 3);
    world.add_job(spec(NAME), ring(12, 6_000), false);
    // Each of three machines has all of the older one. The newest is spread over more.
    let first = world.machine_hosts();
    wait_for_event(&mut world, is_saved);
    let backups: Vec<_> = first.iter().map(|&host| (host, world.back_up(host))).collect();
    (0..4).for_each(|_| _ = world.add_machine());
    let (newest, holders) = loop {
        let saved = wait_for_event(&mut world, is_saved);
        let is_elsewhere = |holders: &Vec<Host>| *holders != first;
        if let Some(holders) = world.holders(JOB).into_values().find(is_elsewhere) {
            break (saved, holders);
        }
    };
    world.isolate(&holders, 30 * SECOND);

    let waiting = wait_for_event(&mut world, |kind| matches!(kind, EventKind::Waiting { .. }));
    let EventKind::Waiting { machines } = waiting.kind else { unreachable!() };
    assert!(holders.iter().all(|host| machines.contains(&host.machine_name())), "{machines:?}");
    // The older one has been deleted by now, so it comes back from a backup.
    let (keeper, disk) = backups.into_iter().find(|(host, _)| !holders.contains(host)).unwrap();
    world.swap_disk(keeper, Some(disk));
    world.boot(keeper);
    world.run_for(20 * SECOND);
    assert!(!has_rolled_back(&world));

    assert_eq!(wait_for_event(&mut world, is_resumed).iteration, newest.iteration);
    assert_eq!(conclude(world)["a job finishes"], 1);
}

#[test]
fn the_leader_is_killed_just_before_acknowledging() {
    let mut was_saved = Vec::new();
    for seed in 0..16 {
        let mut world = running_ring(seed, 4_000);
        world.hold(NAME, true);
        let older = wait_for_event(&mut world, is_saved);
        let leader = wait(&mut world, |moment| match *moment {
            Moment::Proposed(leader, Entry::Acknowledge) => Some(leader),
            _ => None,
        });
        world.kill(leader);
        // With its machine goes a copy, so the next leader cannot simply acknowledge it again.
        world.power_off(world.machine_hosts()[0]);
        was_saved.push(wait_for_event(&mut world, is_resumed).iteration > older.iteration);
        conclude(world);
    }
    assert!(was_saved.contains(&true) && was_saved.contains(&false), "{was_saved:?}");
}

#[test]
fn the_leader_is_killed_just_after_acknowledging() {
    let mut world = running_ring(5, 4_000);
    wait_for_event(&mut world, is_saved);
    let saved = wait_for_event(&mut world, is_saved);
    world.kill(world.leader().unwrap());
    kill_a_worker(&mut world);
    assert_eq!(wait_for_event(&mut world, is_resumed).iteration, saved.iteration);
    conclude(world);
}

#[test]
fn a_leader_is_isolated_together_with_its_client() {
    let mut world = running_ring(6, 3_000);
    wait_for_task(&mut world, 500);
    world.isolate(&[leader_host(&world), USERS], 20 * SECOND);
    let before = world.history.facts.len();
    world.add_job(spec("second"), ring(4, 10), true);
    (0..8).for_each(|_| {
        world.request(|key| Request::Move { key, name: NAME.into(), moves: Moves::Count(2) })
    });
    world.run_for(19 * SECOND);

    let was_given = |answer| {
        let facts = &world.history.facts[before..];
        facts.iter().any(|(_, fact)| matches!(fact, Fact::Answered(_, given) if *given == answer))
    };
    assert!(was_given(Answer::Refused) && !was_given(Answer::Accepted));
    assert!(world.counts.contains_key("a leader cannot confirm that it leads"));
    let jobs = world.status().jobs;
    assert_eq!(jobs.len(), 1);
    assert!(jobs[0].iteration > Iteration(2_000), "the others went on with the job");
    assert_eq!(conclude(world)["a job finishes"], 2);
}

#[test]
fn neither_a_short_pause_nor_a_failover_rolls_anything_back() {
    for seed in 0..4 {
        let mut world = running_ring(seed, 8_000);
        world.hold(NAME, true);
        let roles = [Role::Controller, Role::Node, Role::Worker, Role::Driver];
        wait_for_task(&mut world, 100);
        for pid in roles.map(|role| world.pids(role)).concat() {
            world.pause(pid);
            world.run_for(SECOND);
            world.resume(pid);
            world.run_for(100 * MS);
        }
        world.run_for(2 * SECOND);
        world.power_off(leader_host(&world));
        world.run_for(10 * SECOND);
        assert!(!has_rolled_back(&world));
        conclude(world);
    }
}

#[test]
fn the_job_resumes_after_every_host_loses_power() {
    let mut world = running_ring(7, 4_000);
    let saved = wait_for_event(&mut world, is_saved);
    let hosts: Vec<_> = world.controller_hosts().chain(world.machine_hosts()).collect();
    hosts.into_iter().for_each(|host| world.power_cycle(host, 10 * SECOND));
    assert_eq!(wait_for_event(&mut world, is_resumed).iteration, saved.iteration);
    assert_eq!(conclude(world)["a job finishes"], 1);
}
