//! A drain moves partitions in one patch, whichever process fails while they travel.

use stencil_protocol::client::{Moves, Request};
use stencil_protocol::peer::{Content, Header};
use stencil_sim::Entry;

use crate::*;

const PARTITIONS: u64 = 40;

/// Four workers and a spare run a ring, and the first worker has just been asked to drain.
fn draining_ring(seed: u64) -> (World, Pid) {
    let mut world = World::new(Setup { cores_max: 1, ..setup(seed, 5) });
    world.run_for(2 * SECOND);
    world.add_job(JobSpec { spares: 1, ..spec(NAME) }, ring(PARTITIONS as u32, 2000), false);
    let source = wait_for_task(&mut world, 100);
    let machine = world.host_of(source).machine_name();
    world.request(move |key| Request::Drain { key, machine: machine.clone(), drained: true });
    (world, source)
}

/// Runs until this many frames of moving partitions have arrived, and returns their receiver.
fn wait_for_transfer_frames(world: &mut World, mut count: u64) -> Pid {
    wait(world, |moment| {
        let Moment::Frame(worker, frame) = moment else { return None };
        let (Header { content, .. }, _) = postcard::take_from_bytes(frame).unwrap();
        count -= u64::from(matches!(content, Content::Transfer(..)));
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
fn a_drain_hands_every_partition_to_the_spare_in_one_patch() {
    let (mut world, _) = draining_ring(0);
    assert_eq!(final_shares(&mut world), [10; 4]);
    let counts = conclude(world);
    assert_eq!((counts["a patch for a drain"], counts["a partition moves"]), (1, 10));
    assert!(!counts.keys().any(|path| path.starts_with("a rollback")));
}

/// The simulator also checks each acknowledgement against the machines that are drained.
#[test]
fn a_job_outlives_the_machines_that_were_drained_as_a_save_to_them_began() {
    for seed in 0..12 {
        let mut world = World::new(Setup { sync_time: 40 * MS, ..setup(seed, 8) });
        world.run_for(10 * SECOND);
        world.add_job(spec(NAME), ring(16, 8000), false);
        wait_for_event(&mut world, is_saved);
        let doomed = world.holders(JOB).into_values().next().unwrap();
        wait(&mut world, |it| matches!(it, Moment::Committed(Entry::Checkpoint)).then_some(()));
        for machine in doomed.iter().map(|host| host.machine_name()) {
            world.request(|key| Request::Drain { key, machine, drained: true });
        }
        world.run_until(120 * SECOND, |world| world.status().excluded.len() == doomed.len());
        wait_for_event(&mut world, is_saved);
        for hosts in world.holders(JOB).into_values() {
            assert!(hosts.iter().filter(|it| !doomed.contains(it)).count() >= 3, "{hosts:?}");
        }
        for &host in &doomed {
            world.pids_on(host).into_iter().for_each(|pid| world.kill(pid));
        }
        kill_a_worker(&mut world);
        assert!(!conclude(world).contains_key("a job waits for machines"));
    }
}

#[test]
fn a_new_leader_carries_on_with_a_drain_at_any_moment() {
    for seed in 0..12 {
        let (mut world, _) = draining_ring(seed);
        wait_for_transfer_frames(&mut world, 1 + seed);
        world.kill(world.leader().unwrap());
        assert_eq!(final_shares(&mut world), [10; 4]);
        let counts = conclude(world);
        assert_eq!(counts["a partition moves"], 10);
        assert!(!counts.keys().any(|path| path.starts_with("a rollback")));
    }
}

#[test]
fn losing_either_end_at_any_moment_costs_one_rollback() {
    for seed in 0..24 {
        let (mut world, source) = draining_ring(seed);
        let destination = wait_for_transfer_frames(&mut world, 1 + seed / 2);
        let machine = world.host_of(source).machine_name();
        world.kill(if seed % 2 == 0 { source } else { destination });
        assert_eq!(final_shares(&mut world).iter().sum::<u64>(), PARTITIONS);
        assert!(world.status().jobs[0].workers.iter().all(|(name, _)| name.machine != machine));
        assert_eq!(world.status().jobs[0].attempt.0, 1);
        conclude(world);
    }
}

/// Each patch moves every partition, so neighbours wait for the halos of those that wait for
/// credit. The simulator checks every frame against the budget, which is less than one partition.
#[test]
fn workers_exchange_all_their_partitions_within_a_tiny_budget_between_checkpoints() {
    for seed in 0..8 {
        let mut world = World::new(Setup { move_budget: 8 << (seed % 4), ..setup(seed, 4) });
        world.run_for(2 * SECOND);
        world.add_job(spec(NAME), ring(PARTITIONS as u32, 2000), false);
        for iteration in [100, 600, 1100] {
            wait_for_task(&mut world, iteration);
            for _ in 0..2 {
                let moves = Moves::Count(PARTITIONS as u32);
                world.request(|key| Request::Move { key, name: NAME.into(), moves });
            }
        }
        let counts = conclude(world);
        assert_eq!(counts["a partition moves"], 6 * PARTITIONS);
        assert!(counts["a move uses its receiver's budget"] > 0);
        assert!(!counts.keys().any(|path| path.starts_with("a rollback")));
    }
}
