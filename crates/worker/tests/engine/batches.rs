//! Cores that take several tasks at a time.

use std::time::Duration;

use stencil_worker::{Affinity, Batch};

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
