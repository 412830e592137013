//! The engine's own guarantees. Whole programs are checked against the reference by the simulator.

mod cores;
mod fusion;
mod harness;
mod subsets;

use std::time::Duration;

use stencil_model::*;
use stencil_protocol::worker::*;
use stencil_protocol::*;
use stencil_template::{Fixup, Template};
use stencil_worker::Core;

use crate::harness::Harness;

/// Partition 1 reads from partition 0, which reads from nobody. Each has a worker to itself.
fn source_and_reader() -> (Harness, usize, usize) {
    let [from, to] = [0, 1].map(PartitionId);
    let add_edges = vec![Edge { topology: TopologyId(0), from, to }];
    let mut harness = Harness::new(
        2,
        Topology::Graph,
        Edit { add: vec![from, to], add_edges, ..Edit::default() },
    );
    let assignment = harness.assignment(0);
    harness.workers[0].engine.on_leader(ToWorker::Measure(assignment, 1));
    harness.workers[0].work();
    let Some(FromWorker::Loads(_, loads)) = harness.workers[0].told.pop() else {
        panic!("no loads")
    };
    let source = loads.partitions[0].partition.index();
    (harness, source, 1 - source)
}

fn ring(partitions: u32, workers: u32) -> Harness {
    let grid = Grid { periodic: vec![true], ..Grid::new(&[partitions]) };
    let add = (0..partitions).map(PartitionId).collect();
    Harness::new(workers, Topology::Grid(grid), Edit { add, ..Edit::default() })
}

/// An order to run `body`, which is not installed.
fn once(body: &Body) -> Instance {
    let Some(Order::Instantiate(instance)) = Harness::iterations(1).pop() else { unreachable!() };
    Instance { plan: Plan::Once(Template::compile(body).into()), ..instance }
}

/// Lets a worker work, and returns why it fails the job.
fn failure(harness: &mut Harness, worker: usize) -> String {
    harness.workers[worker].work();
    match harness.workers[worker].told.pop() {
        Some(FromWorker::WorkerFault(_, WorkerFault::Failed(failure))) => failure.to_string(),
        _ => panic!("the job did not fail"),
    }
}

#[test]
fn a_sender_with_no_inputs_cannot_run_away() {
    let (mut harness, source, _) = source_and_reader();
    harness.grant(Harness::iterations(40));
    harness.workers[source].work();
    assert_eq!(harness.workers[source].sent.len(), 1);
    assert_eq!(harness.fetch(), [40, (1..=40).sum()]);
}

#[test]
fn stages_need_no_barrier() {
    let mut harness = ring(40, 2);
    harness.grant(Harness::iterations(100));
    // With no halo from the other worker, the partition `d` from its nearer end gets `d` steps ahead.
    assert_eq!(harness.workers[0].work(), 2 * (0..10).sum::<usize>());
}

#[test]
fn halos_and_kernels_from_before_a_rollback_change_nothing() {
    let mut harness = ring(2, 2);
    harness.grant(Harness::iterations(2));
    harness.settle();
    harness.grant(Harness::iterations(1));
    harness.workers[0].work();
    let stale = std::mem::take(&mut harness.workers[0].sent);
    let mut sleeper = Core::default();
    assert!(harness.workers[1].engine.start(&mut sleeper));

    // The new attempt reaches the stale frames' position with other data.
    harness.begin_attempt();
    let sevens = (0..2).map(|id| (PartitionId(id), 7u64.to_le_bytes().to_vec().into())).collect();
    let mut orders =
        vec![Order::Upload(harness::FIELD, Vec::into_iter(sevens).map(Slice::whole).collect())];
    orders.extend(Harness::iterations(2));
    harness.grant(orders);
    stale.iter().for_each(|(to, frame)| harness.workers[*to].engine.on_peer(frame, None));
    sleeper.execute(|_, header, payload| harness.workers[0].engine.on_peer(header, Some(payload)));
    harness.workers[1].engine.finish(&mut sleeper, Duration::ZERO);
    assert_eq!(harness.fetch(), [67, 67]);
}

#[test]
fn a_halo_from_another_epoch_stops_the_worker() {
    let (mut harness, source, reader) = source_and_reader();
    harness.grant_to(source, Position(1), Harness::iterations(1));
    harness.epoch = harness.epoch.next();
    harness.grant_to(reader, Position(1), Harness::iterations(1));
    harness.settle();
    let told = harness.workers[reader].told.last();
    assert!(
        matches!(told, Some(FromWorker::WorkerFault(_, WorkerFault::Inconsistent(_)))),
        "{told:?}"
    );
}

#[test]
fn a_deposed_leader_is_not_obeyed() {
    let mut harness = ring(2, 1);
    let assignment = harness.assignment(0);
    let engine = &mut harness.workers[0].engine;
    engine.hello();
    engine.on_leader(ToWorker::Welcome(Term(1)));
    engine.on_leader(ToWorker::Leave(assignment));
    assert_eq!(engine.assignment(), Some(assignment));
}

#[test]
fn replay_allocates_nothing_for_a_task() {
    let mut harness = ring(500, 1);
    let mut allocations = |iterations| {
        harness.grant(Harness::iterations(iterations));
        let worker = &mut harness.workers[0];
        allocation_counter::measure(|| assert_eq!(worker.work() as u64, 500 * iterations))
            .count_total
    };
    allocations(400);
    assert!(allocations(400) < 5);
}

#[test]
fn computing_edges_first_allocates_nothing() {
    let grid = Grid { auto: true, corners: true, periodic: vec![true; 2], ..Grid::new(&[2, 1]) };
    let edit = Edit { add: vec![PartitionId(0), PartitionId(1)], ..Edit::default() };
    let mut harness = Harness::new(2, Topology::Grid(grid), edit);
    // No task is checked in parts between a kernel's 257th and its 1,024th.
    harness.grant(Harness::iterations(300));
    harness.settle();
    harness.grant(Harness::iterations(200));
    let (mut kernels, mut allocations, mut frames) = (0, 0, 0);
    for turn in (0..2).cycle().take(500) {
        let worker = &mut harness.workers[turn];
        allocations += allocation_counter::measure(|| kernels += worker.work()).count_total;
        for (to, frame) in worker.sent.drain(..).collect::<Vec<_>>() {
            harness.workers[to].engine.on_peer(&frame, None);
            frames += 1;
        }
    }
    assert!(kernels > 2 * 2 * 190, "only {kernels} tasks, so edges did not go first");
    // The harness allocates once for each frame.
    assert!(allocations < frames + 20, "{allocations} allocations for {frames} frames");
}

#[test]
fn a_halo_that_no_frame_can_carry_fails_the_job() {
    let (mut harness, source, _) = source_and_reader();
    let layout = Layout::Array { dtype: Dtype::U8, shape: vec![1 << 30] };
    let field = Declaration::Field(Field::new("vast", layout));
    let halos = vec![Channel { field: FieldId(1), topology: TopologyId(0) }];
    let body = Body { ops: vec![Op::Launch(Launch { halos, ..Launch::default() })], registers: 0 };
    let instance = Instance { fixups: vec![Fixup(0)], ..once(&body) };
    harness.grant(vec![Order::Declare(field), Order::Instantiate(instance)]);
    let failure = failure(&mut harness, source);
    assert!(harness.workers[source].sent.is_empty(), "it was sent");
    assert!(failure.contains("`vast` from partition 0"), "{failure}");
}

#[test]
fn a_loop_that_launches_nothing_cannot_hold_the_engine_for_ever() {
    let mut harness = ring(1, 1);
    let until = Until { done: Operand::Arg(0), rounds_max: 2_000_000 };
    let body = Body { ops: vec![Op::Begin, Op::End(until)], registers: 0 };
    let instance = Instance { args: vec![Arg::Literal(0.0.into())], ..once(&body) };
    harness.grant(vec![Order::Instantiate(instance)]);
    let failure = failure(&mut harness, 0);
    assert!(failure.contains("without launching"), "{failure}");
}

#[test]
fn memory_is_prepared_once_when_a_checkpoint_is_due_soon() {
    let mut harness = ring(3, 1);
    let large = Field::new("large", Layout::Array { dtype: Dtype::U64, shape: vec![1 << 14] });
    let launch = Launch { writes: vec![FieldId(1)], ..Launch::default() };
    let block = once(&Body { ops: vec![Op::Launch(launch)], registers: 0 });
    harness.grant(vec![Order::Declare(Declaration::Field(large)), Order::Instantiate(block)]);
    let (assignment, engine) = (harness.assignment(0), &mut harness.workers[0].engine);
    let prepared = [false, true, true].map(|is_due_soon| {
        engine.on_leader(ToWorker::Grant(Grant {
            lease: None,
            assignment,
            from: Position(3),
            until: Position(3),
            values_logged: ValueId(0),
            secured: Secured { is_due_soon, ..Secured::default() },
            entries: Default::default(),
        }));
        let actions = std::iter::from_fn(|| engine.poll());
        actions.filter(|it| matches!(it, stencil_worker::Action::Prefault(_))).count()
    });
    assert_eq!(prepared, [0, 1, 0]);
}
