//! Promises 5 and 6, by counting what goes between the leader and the workers.

use stencil_checker::{Fact, History, PatchCost, Promise, Traffic, check};
use stencil_protocol::client::{Moves, Request};

use crate::*;

const ITERATIONS: u64 = 400;
const MOVED: u64 = 4;

/// The messages and bytes until `is_done`.
fn measure(world: &mut World, mut is_done: impl FnMut(&World) -> bool) -> (u64, u64) {
    let mut total = (0, 0);
    world.run_until(600 * SECOND, |world| {
        for moment in &world.moments {
            if let Moment::Control(bytes) = *moment {
                total = (total.0 + 1, total.1 + bytes as u64);
            }
        }
        is_done(world)
    });
    total
}

fn costs(workers: u64, partitions: u64, spec: JobSpec) -> [Fact; 2] {
    let mut world = cluster(0, workers as u32);
    world.add_job(spec, ring(partitions as u32, ITERATIONS), false);
    world.hold(NAME, true);
    wait_for_task(&mut world, 0);
    let is_last = |moment: &Moment| matches!(moment, Moment::Task(_, at) if at.0 == ITERATIONS - 1);
    let (messages, bytes) = measure(&mut world, |world| world.moments.iter().any(is_last));
    let traffic = Traffic {
        series: NAME.into(),
        workers,
        tasks_per_iteration: partitions,
        messages_per_iteration: messages as f64 / ITERATIONS as f64,
        bytes_per_iteration: bytes as f64 / ITERATIONS as f64,
    };

    world.run_for(5 * SECOND);
    world.request(|key| Request::Move {
        key,
        name: NAME.into(),
        moves: Moves::Count(MOVED as u32),
    });
    let until = world.now + SECOND;
    let (_, bytes) = measure(&mut world, |world| world.now > until);
    assert_eq!(conclude(world)["a partition moves"], MOVED);
    let patch = PatchCost { series: NAME.into(), partitions, changed: MOVED, bytes };
    [Fact::Traffic(traffic), Fact::Patch(patch)]
}

fn check_costs(spec: &JobSpec) {
    let mut history = History::default();
    for (workers, partitions) in [(8, 32), (8, 320), (32, 640)] {
        let facts = costs(workers, partitions, spec.clone());
        facts.into_iter().for_each(|fact| history.record(0, fact));
    }
    let verdict = check(&history);
    assert!(verdict.is_ok(), "{verdict}");
    assert_eq!([Promise::Traffic, Promise::Patches].map(|p| verdict.checked[&p]), [3, 3]);
}

#[test]
fn traffic_grows_with_workers_and_patches_with_what_changed() {
    check_costs(&JobSpec { checkpoint_every_ms: Some(1 << 40), ..spec(NAME) });
}

#[test]
fn so_they_do_in_a_job_whose_cap_allows_only_two_blocks_at_a_time() {
    let (checkpoint_every_ms, work_lost_max_ms) = (Some(170_000), Some(175_000));
    check_costs(&JobSpec { checkpoint_every_ms, work_lost_max_ms, ..spec(NAME) });
}
