//! Grants that go down the reduction tree, and reports that come up it.

use stencil_sim::{GRAY_SEEDS, RELAY_SEEDS, sweep};

use crate::*;

const ITERATIONS: u64 = 200;

/// A ring that never saves, with two partitions for each worker.
fn relayed_ring(workers: u32, relay_from: Option<usize>) -> World {
    let mut world = World::new(Setup { relay_from, task_time: 5 * MS, ..setup(0, workers) });
    world.run_for(2 * SECOND);
    let spec = JobSpec { checkpoint_every_ms: Some(1 << 40), ..spec(NAME) };
    world.add_job(spec, ring(2 * workers, ITERATIONS), false);
    world
}

/// The messages between the leader and all workers, in the middle half of the job.
fn messages(mut world: World) -> usize {
    wait_for_task(&mut world, ITERATIONS / 4);
    let mut count = 0;
    wait(&mut world, |moment| {
        count += usize::from(matches!(moment, Moment::Control(_)));
        matches!(moment, Moment::Task(_, at) if at.0 == 3 * ITERATIONS / 4).then_some(())
    });
    conclude(world);
    count
}

#[test]
fn the_leader_sends_and_gets_no_more_messages_for_three_levels_of_ranks_than_for_one() {
    let (few, many) = (messages(relayed_ring(4, Some(2))), messages(relayed_ring(120, Some(2))));
    assert!(0 < many && many <= 2 * few, "{many} messages, against {few}");
}

#[test]
fn a_lost_inner_rank_costs_no_more_than_a_leaf() {
    let times = [0, 1, 39].map(|victim| {
        let mut world = relayed_ring(40, Some(2));
        wait_for_task(&mut world, ITERATIONS / 2);
        let lost_at = world.now;
        world.kill(world.pids(Role::Worker)[victim]);
        wait_for_event(&mut world, is_resumed);
        wait_for_task(&mut world, ITERATIONS - 1);
        let time = world.now - lost_at;
        assert!(conclude(world)["reports come up the tree"] > 10);
        time
    });
    assert!(times.iter().all(|time| time.abs_diff(times[2]) < 200 * MS), "{times:?}");
}

#[test]
fn a_new_leader_makes_good_what_the_tree_has_lost_with_no_rollback() {
    let mut world = relayed_ring(40, Some(2));
    wait_for_task(&mut world, ITERATIONS / 2);
    world.kill(world.leader().expect("a controller leads"));
    wait_for_task(&mut world, ITERATIONS - 1);
    assert!(!has_rolled_back(&world));
    conclude(world);
}

#[test]
fn relayed_grants_keep_every_promise() {
    for first in [RELAY_SEEDS.start, GRAY_SEEDS + RELAY_SEEDS.start] {
        let sweep =
            sweep(first..first + 150, std::thread::available_parallelism().unwrap().get(), 5);
        assert!(sweep.failures.is_empty(), "{sweep}");
        assert!(sweep.counts["reports come up the tree"] > 1_000, "{sweep}");
    }
}
