//! Launches over a subset, which must cost nothing where they do not reach.

use std::time::Duration;

use stencil_model::*;
use stencil_protocol::worker::{FromWorker, Order};
use stencil_worker::Action;

use crate::harness::{FIELD, Harness};
use crate::{once, ring};

/// Orders that run the harness's kernel over its first subset.
fn over_subset(count: usize) -> Vec<Order> {
    let halos = vec![Channel { field: FIELD, topology: TopologyId(0) }];
    let launch = Launch { over: Some(SetId(0)), writes: vec![FIELD], halos, ..Launch::default() };
    vec![Order::Instantiate(once(&Body { ops: vec![Op::Launch(launch)], registers: 0 })); count]
}

#[test]
fn only_members_and_their_neighbours_have_tasks() {
    let mut harness = ring(1000, 1);
    harness.declare_subset(&[500]);
    // This is more than the tape holds, so the other partitions sleep through steps that are gone.
    harness.grant(over_subset(400));
    let (worker, mut tasks) = (&mut harness.workers[0], 0);
    while worker.engine.start(&mut worker.core) {
        worker.core.execute(|_, _, _| unreachable!("there is one worker"));
        worker.engine.finish(&mut worker.core, Duration::ZERO);
        worker.engine.check_invariants();
        tasks += 1;
    }
    // The member's first send is a task of its own, and the others follow its kernels.
    assert_eq!(tasks, 3 * 400 + 1);
    harness.grant(Harness::iterations(1));
    assert_eq!(harness.fetch()[498..503], [1, 401, 401, 401, 1]);
}

#[test]
fn a_worker_beyond_their_reach_neither_sends_nor_waits() {
    let mut harness = ring(40, 4);
    harness.declare_subset(&[0]);
    harness.grant(over_subset(10));
    let mut finishes_alone = |worker: usize| {
        let worker = &mut harness.workers[worker];
        worker.work();
        let has_finished =
            matches!(worker.told.last(), Some(FromWorker::Report(r)) if r.done.0 == 11);
        // A neighbour waits for its reader's credit, so it is never more than one exchange ahead.
        assert_eq!(worker.sent.len(), usize::from(!has_finished));
        has_finished
    };
    assert_eq!((0..4).filter(|&worker| finishes_alone(worker)).count(), 2);
    assert_eq!(harness.fetch()[..2], [10, 0]);
}

#[test]
fn a_long_loop_with_no_task_here_yields_the_engine_and_goes_on() {
    let mut harness = ring(2, 2);
    harness.declare_subset(&[0]);
    let launch = Launch { over: Some(SetId(0)), writes: vec![FIELD], ..Launch::default() };
    let until = Until { done: Operand::Constant(0.0.into()), rounds_max: 100_000 };
    let body = Body { ops: vec![Op::Begin, Op::Launch(launch), Op::End(until)], registers: 0 };
    harness.grant(vec![Order::Instantiate(once(&body))]);
    let mut workers = harness.workers.iter_mut();
    let engine = &mut workers.find(|worker| worker.engine.ready() == 0).unwrap().engine;
    let (mut turns, mut has_ended) = (0, false);
    while let Some(action) = engine.poll() {
        has_ended |= matches!(action, Action::Tell(FromWorker::WorkerFault(..)));
        if let Action::Yield(assignment) = action {
            engine.on_turn(assignment);
            turns += 1;
        }
    }
    assert!(turns > 1 && has_ended, "{turns}");
}
