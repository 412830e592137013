//! What a new leader measures, which begins in the middle of work that it did not see.

use stencil_model::{FieldId, PartitionId, Statement};
use stencil_protocol::worker::{Order, ToWorker};

use super::*;
use crate::TICK_MS;

const BLOCK_MS: u64 = 2000;

fn blocks(message: &ToWorker) -> u64 {
    let ToWorker::Grant(grant) = message else { return 0 };
    grant.entries.iter().filter(|entry| matches!(entry.order, Order::Instantiate(_))).count() as u64
}

/// Has every worker finish its next grant of blocks, each of which takes `block_ms`.
fn finish_a_grant(world: &mut World, block_ms: u64) {
    world.run(TICK_MS);
    let next = world.machines[0].worker.unread.iter().map(blocks).find(|&count| count > 0);
    world.run(next.expect("work is granted") * block_ms);
    for machine in 0..world.machines.len() {
        while let Some(message) = world.machines[machine].worker.unread.pop_front() {
            let is_last = blocks(&message) > 0;
            world.deliver(machine, message);
            if is_last {
                break;
            }
        }
    }
    world.settle();
}

/// A job of slow blocks, whose workers do nothing but in `finish_a_grant`.
fn slow_job() -> (World, Driver) {
    let (mut world, mut driver) = running(3, |_| ());
    world.slow_down();
    world.machines.iter_mut().for_each(|machine| machine.worker.is_stuck = true);
    driver.iterate(&mut world, 500);
    (0..30).for_each(|_| finish_a_grant(&mut world, BLOCK_MS));
    (world, driver)
}

#[test]
fn reports_that_waited_for_a_leader_are_not_taken_for_speed() {
    let (mut world, _driver) = slow_job();
    let usual = world.sent.iter().rev().map(|sent| blocks(&sent.1)).find(|&count| count > 0);
    world.sent.clear();
    world.fail_over();
    (0..2).for_each(|_| finish_a_grant(&mut world, 0));
    (0..20).for_each(|_| finish_a_grant(&mut world, BLOCK_MS));
    assert_eq!(world.sent.iter().map(|sent| blocks(&sent.1)).max(), usual);

    // Real speed still counts.
    (0..20).for_each(|_| finish_a_grant(&mut world, 0));
    assert!(world.sent.iter().map(|sent| blocks(&sent.1)).max() > usual);
}

#[test]
fn the_account_of_core_time_loses_nothing_however_soon_leaders_follow_each_other() {
    for grants_each in 1..12 {
        let (mut world, _driver) = slow_job();
        let accounted_us = |world: &mut World| world.job("job").traffic.core_time.total();
        let (before_us, since_ms) = (accounted_us(&mut world), world.now_ms);
        let cores =
            world.machines.iter().map(|m| u64::from(m.worker.logic.info.cores)).sum::<u64>();
        for _ in 0..3 {
            world.fail_over();
            (0..grants_each).for_each(|_| finish_a_grant(&mut world, BLOCK_MS));
        }
        let gained_ms = (accounted_us(&mut world) - before_us) / cores / 1000;
        let passed_ms = world.now_ms - since_ms;
        assert!(gained_ms.abs_diff(passed_ms) < BLOCK_MS, "{gained_ms} ms of {passed_ms}");
    }
}

#[test]
fn a_leader_that_saw_the_job_begin_has_nothing_to_doubt() {
    let mut world = World::new(3);
    let mut driver = Driver::open(&mut world, spec("job"), 6);
    // This is committed before any block, and with a horizon.
    let pieces = vec![(PartitionId(0), vec![0; 8].into())];
    driver.issue(
        &mut world,
        vec![Statement::Upload(
            FieldId(0),
            Vec::into_iter(pieces).map(stencil_model::Slice::whole).collect(),
        )],
    );
    world.run(100);
    world.slow_down();
    world.machines.iter_mut().for_each(|machine| machine.worker.is_stuck = true);
    driver.iterate(&mut world, 500);
    let granted = |world: &World| world.machines[0].worker.unread.iter().map(blocks).sum::<u64>();
    (0..6).for_each(|_| finish_a_grant(&mut world, 0));
    world.run(TICK_MS);
    assert!(granted(&world) > 16, "{} blocks are granted", granted(&world));
}

#[test]
fn only_a_leader_with_a_quorum_says_that_an_attempt_is_current() {
    use stencil_protocol::worker::{FromWorker, ToWorker};

    let (mut world, mut driver) = running(3, |_| {});
    let state = world.controller.snapshot();
    let job = state.live.values().next().unwrap();
    let ask_about = |world: &mut World, machine, incarnation, attempt| {
        world.sent.clear();
        world.worker_says(machine, FromWorker::IsCurrent(incarnation, attempt));
        world.settle();
        world.sent.iter().find_map(|(_, message)| match message {
            ToWorker::IsCurrent(answer) => Some(*answer),
            _ => None,
        })
    };
    let ask = |world: &mut World, machine, it| ask_about(world, machine, job.incarnation, it);
    let unknown = stencil_protocol::Incarnation(!job.incarnation.0);
    assert_eq!(ask_about(&mut world, 0, unknown, job.attempt), Some(None));
    assert_eq!(ask(&mut world, 0, job.attempt), Some(Some(true)));
    assert_eq!(ask(&mut world, 0, job.attempt.next()), Some(Some(false)));
    world.has_quorum = false;
    assert_eq!(ask(&mut world, 0, job.attempt), None);
    world.has_quorum = true;
    driver.finish(&mut world);
    assert_eq!(ask(&mut world, 1, job.attempt), Some(Some(false)));
}
