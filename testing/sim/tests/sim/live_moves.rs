//! Live moves: that they happen in waves, outlast a leader, and never depend on a shadow.

use stencil_protocol::client::{Moves, Request};
use stencil_protocol::peer::{Content, Header};
use stencil_sim::{Mishap, fickle_ring};

use crate::*;

const PARTITIONS: u64 = 40;

fn live_spec() -> JobSpec {
    JobSpec { live_move_bytes_min: 0, spares: 1, ..spec(NAME) }
}

/// Four workers and a spare run a ring, and the first worker has just been asked to drain.
fn draining_ring(seed: u64) -> (World, Pid) {
    let mut world = World::new(Setup { cores_max: 1, ..setup(seed, 5) });
    world.run_for(2 * SECOND);
    world.add_job(live_spec(), ring(PARTITIONS as u32, 2000), false);
    let source = wait_for_task(&mut world, 100);
    let machine = world.host_of(source).machine_name();
    world.request(move |key| Request::Drain(key, machine.clone(), true));
    (world, source)
}

/// Runs until this many frames have reached shadows, and returns the worker that has the last.
fn wait_for_shadow_frames(world: &mut World, mut count: u64) -> Pid {
    wait(world, |moment| {
        let Moment::Frame(worker, frame) = moment else { return None };
        let (Header { content, .. }, _) = postcard::take_from_bytes(frame).unwrap();
        count -= u64::from(matches!(content, Content::ToShadow { .. }));
        (count == 0).then_some(*worker)
    })
}

/// How many partitions each of the job's workers holds, once no more moves are due.
fn final_shares(world: &mut World) -> Vec<u64> {
    while world.status().jobs[0].iteration < Iteration(1900) {
        assert!(world.now < 120 * SECOND, "the job has stopped");
        world.run_for(20 * MS);
    }
    world.status().jobs[0].workers.iter().map(|&(_, count)| count).collect()
}

#[test]
fn a_drain_hands_every_partition_to_the_spare_in_waves() {
    let (mut world, _) = draining_ring(0);
    assert_eq!(final_shares(&mut world), [10; 4]);
    let counts = conclude(world);
    assert_eq!((counts["a shadow is adopted"], counts["a partition moves"]), (10, 10));
    assert!(counts["a patch for a drain"] >= 5 && counts["a shadow runs a task"] > 0);
    assert!(!counts.keys().any(|path| path.starts_with("a rollback")));
}

#[test]
fn a_new_leader_carries_on_with_a_wave_at_any_moment() {
    for seed in 0..12 {
        let (mut world, _) = draining_ring(seed);
        wait_for_shadow_frames(&mut world, 1 + seed * seed);
        world.kill(world.leader().unwrap());
        assert_eq!(final_shares(&mut world), [10; 4]);
        let counts = conclude(world);
        assert_eq!(counts["a shadow is adopted"], 10);
        assert!(!counts.keys().any(|path| path.starts_with("a rollback")));
    }
}

#[test]
fn losing_either_end_at_any_moment_costs_one_rollback() {
    for seed in 0..24 {
        let (mut world, source) = draining_ring(seed);
        let destination = wait_for_shadow_frames(&mut world, 1 + seed * seed / 4);
        let machine = world.host_of(source).machine_name();
        world.kill(if seed % 2 == 0 { source } else { destination });
        assert_eq!(final_shares(&mut world).iter().sum::<u64>(), PARTITIONS);
        assert!(world.status().jobs[0].workers.iter().all(|(name, _)| name.machine != machine));
        assert_eq!(world.status().jobs[0].attempt.0, 1);
        conclude(world);
    }
}

#[test]
fn a_task_that_is_stuck_on_a_shadow_costs_one_rollback() {
    for seed in 0..4 {
        let (mut world, _) = draining_ring(seed);
        wait_for_shadow_frames(&mut world, 1 + seed * 100);
        world.afflict_tasks(Mishap::StuckShadow);
        assert_eq!(final_shares(&mut world).iter().sum::<u64>(), PARTITIONS);
        assert_eq!(conclude(world)["a rollback for a stuck task"], 1);
    }
}

#[test]
fn a_shadow_that_differs_from_its_partition_is_not_adopted() {
    let mut world = cluster(0, 5);
    world.add_job(live_spec(), fickle_ring(PARTITIONS as u32, 2000), false);
    wait_for_task(&mut world, 100);
    world.request(|key| Request::Move(key, NAME.into(), Moves::Count(3)));
    assert_eq!(final_shares(&mut world).iter().sum::<u64>(), PARTITIONS);
    assert!(!has_rolled_back(&world));
    let counts = world.conclude().counts;
    assert_eq!((counts["a shadow goes wrong"], counts["a partition moves"]), (3, 3));
    assert!(!counts.contains_key("a shadow is adopted"));
}

#[test]
fn small_partitions_move_at_once() {
    let mut world = running_ring(0, 500);
    wait_for_task(&mut world, 100);
    world.request(|key| Request::Move(key, NAME.into(), Moves::Count(3)));
    let counts = conclude(world);
    assert_eq!((counts["a patch for a move"], counts.get("a shadow is sent")), (1, None));
}

/// Slows the machines of this many of four workers for this long. Returns whether the first was
/// swapped for the spare.
fn is_swapped(slowed: usize, seconds: u64) -> bool {
    let mut world = World::new(Setup { cores_max: 1, task_time: 10 * MS, ..setup(0, 5) });
    world.run_for(2 * SECOND);
    let spec = JobSpec { balance: true, checkpoint_every_ms: Some(10_000), ..live_spec() };
    world.add_job(spec, ring(20, 800), false);
    wait_for_task(&mut world, 50);
    let workers = world.pids(Role::Worker).into_iter().filter(|&pid| world.seat_of(pid).is_some());
    let hosts = Vec::from_iter(workers.take(slowed).map(|pid| world.host_of(pid)));
    hosts.iter().for_each(|&host| world.slow_down(host, 2));
    world.run_for(seconds * SECOND);
    hosts.iter().for_each(|&host| world.slow_down(host, 1));
    world.run_for((30 - seconds) * SECOND);
    let job = world.status().jobs.remove(0);
    assert_eq!((job.workers.len(), job.spares, job.attempt.0), (4, 1, 0));
    conclude(world);
    job.workers.iter().all(|(worker, _)| worker.machine != hosts[0].machine_name())
}

#[test]
fn a_machine_is_swapped_for_a_spare_only_if_it_alone_stays_slow() {
    assert_eq!([is_swapped(1, 20), is_swapped(1, 3), is_swapped(4, 20)], [true, false, false]);
}
