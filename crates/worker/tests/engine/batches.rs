//! Cores that take several tasks at a time.

use std::time::Duration;

use stencil_protocol::worker::{FromWorker, ToWorker};
use stencil_worker::{Affinity, Batch, Core};

use crate::harness::Harness;
use crate::ring;

const ITERATIONS: u64 = 6;

/// Runs a ring on one core, and returns the partitions of each batch that ran kernels in the last
/// iteration. Tasks are said to take `task_us` of their partition.
fn last_batches(partitions: u32, task_us: impl Fn(u32) -> u64) -> Vec<Vec<u32>> {
    let [mut batched, mut plain] = [(); 2].map(|()| ring(partitions, 1));
    let (mut batch, mut batches) = (Batch::new(1), Vec::new());
    for _ in 0..ITERATIONS {
        batches.clear();
        batched.grant(Harness::iterations(1));
        let engine = &mut batched.workers[0].engine;
        while batch.refill(engine, Affinity { core: 0, idle: &[] }) {
            let mut ran = Vec::new();
            for task in batch.tasks() {
                let partition = task.core.place().map(|(_, partition, _)| partition.0);
                task.core.execute(|_, _, _| unreachable!("there is one worker"));
                engine.finish(&mut task.core, Duration::from_micros(partition.map_or(0, &task_us)));
                ran.extend(partition);
            }
            batches.extend(Some(ran).filter(|ran| !ran.is_empty()));
        }
    }
    plain.grant(Harness::iterations(ITERATIONS));
    assert_eq!(batched.fetch(), plain.fetch());
    assert_eq!(batches.concat().len(), partitions as usize);
    batches
}

#[test]
fn only_tasks_that_are_short_and_plentiful_are_taken_together() {
    let largest = |partitions, us| last_batches(partitions, |_| us).iter().map(Vec::len).max();
    assert_eq!(largest(100, 10), Some(8));
    assert_eq!(largest(100, 100), Some(4));
    assert_eq!(largest(100, 300), Some(1));
    assert_eq!(largest(3, 10), Some(1));
}

#[test]
fn a_long_task_holds_up_no_short_one() {
    let is_long = |partition: &u32| partition % 5 == 2;
    let batches = last_batches(100, |partition| if is_long(&partition) { 5000 } else { 10 });
    assert!(batches.iter().any(|batch| batch.len() > 1));
    assert!(batches.iter().all(|batch| batch.len() == 1 || !batch.iter().any(is_long)));
}

/// Runs a ring until `before` tasks have ended and another has begun. Returns the harness then, with
/// the batch and that task.
fn stall(partitions: u32, before: usize) -> (Harness, Batch, Box<Core>) {
    let mut harness = ring(partitions, 1);
    harness.grant(Harness::iterations(4));
    let (mut batch, mut core) = (Batch::new(1), Box::<Core>::default());
    let engine = &mut harness.workers[0].engine;
    for task in 0..=before {
        while !batch.begin(&mut core) {
            batch.tasks().iter_mut().for_each(|task| engine.finish(&mut task.core, task.elapsed));
            assert!(batch.refill(engine, Affinity { core: 0, idle: &[] }));
        }
        let (len, ready) = (batch.tasks().len(), engine.ready());
        batch.break_up_if_stalled(engine);
        assert_eq!((batch.tasks().len(), engine.ready()), (len, ready), "it has only just begun");
        if task < before {
            // These will be left over from the batches that take them.
            let is_long = core.place().is_some_and(|(_, partition, _)| partition.0 % 5 == 2);
            core.execute(|_, _, _| unreachable!("there is one worker"));
            batch.end(&mut core, Duration::from_micros(if is_long { 5000 } else { 10 }));
        }
    }
    (harness, batch, core)
}

#[test]
fn a_task_that_stalls_holds_up_only_those_that_depend_on_it() {
    const PARTITIONS: u32 = 40;
    let mut plain = ring(PARTITIONS, 1);
    plain.grant(Harness::iterations(4));
    let expected = plain.fetch();
    for before in 0..4 * PARTITIONS as usize {
        for rolls_back in [false, true] {
            let (mut harness, mut batch, mut core) = stall(PARTITIONS, before);
            if rolls_back {
                harness.begin_attempt();
                harness.grant(Harness::iterations(4));
            }
            let assignment = harness.assignment(0);
            let worker = &mut harness.workers[0];
            (0..2).for_each(|_| batch.break_up_if_stalled(&mut worker.engine));
            worker.engine.on_leader(ToWorker::Probe(assignment));
            worker.work();
            let running = worker.told.iter().find_map(|message| match message {
                FromWorker::ProbeReply(_, reply) => Some(&reply.running),
                _ => None,
            });
            let running = running.unwrap().iter().filter_map(|task| task.place.partition);
            assert!(running.eq(core.place().map(|(_, partition, _)| partition)), "after {before}");

            core.execute(|_, _, _| unreachable!("there is one worker"));
            batch.end(&mut core, Duration::from_secs(1));
            assert!(!batch.begin(&mut core));
            let [task] = batch.tasks() else { panic!("the batch has kept other tasks") };
            worker.engine.finish(&mut task.core, task.elapsed);
            assert_eq!(harness.fetch(), expected);
        }
    }
}
