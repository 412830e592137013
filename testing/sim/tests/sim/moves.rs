//! A drain moves partitions in one patch, whichever process fails while they travel.

use stencil_protocol::client::Request;
use stencil_protocol::peer::{Content, Header};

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
        count -=
            u64::from(matches!(content, Content::Piece { .. } | Content::PartitionTransfer(_)));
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
