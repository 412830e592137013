//! How the cores of one worker share its partitions.

use std::time::Duration;

use stencil_model::{CodeHash, Edit, Grid, KernelSource, PartitionId, Topology};
use stencil_protocol::worker::{FromWorker, ToWorker};
use stencil_worker::{Core, Engine};

use crate::harness::Harness;

const PARTITIONS: u32 = 40;
const SHORT: Duration = Duration::from_micros(10);

/// A ring on one worker of two cores, with four iterations granted.
fn ring() -> (Harness, [Core; 2]) {
    ring_of(("add", KernelSource::Builtin))
}

fn ring_of(kernel: (&str, KernelSource)) -> (Harness, [Core; 2]) {
    let grid = Grid { periodic: vec![true], ..Grid::new(&[PARTITIONS]) };
    let edit = Edit { add: (0..PARTITIONS).map(PartitionId).collect(), ..Edit::default() };
    let mut harness = Harness::with_kernel(kernel, 1, 2, Topology::Grid(grid), edit);
    harness.grant(Harness::iterations(4));
    (harness, [0, 1].map(Core::new))
}

/// Runs a task that is said to take `time`. Returns its partition and iteration, if it has a kernel.
fn run(engine: &mut Engine, core: &mut Core, time: Duration) -> Option<(u32, u64)> {
    assert!(engine.start(core));
    let place = core.place().map(|(_, partition, iteration)| (partition.0, iteration.0));
    core.execute(|_, _, _| unreachable!("there is one worker"));
    engine.finish(core, time);
    engine.check_invariants();
    place
}

/// The first 60 kernels that core 1 runs, while core 0 runs none.
fn kernels_of_one_core(time: Duration) -> Vec<(u32, u64)> {
    let (mut harness, [_, mut core]) = ring();
    let engine = &mut harness.workers[0].engine;
    std::iter::repeat_with(|| run(engine, &mut core, time)).flatten().take(60).collect()
}

#[test]
fn a_core_with_short_tasks_borrows_only_when_it_has_none_of_its_own() {
    let kernels = kernels_of_one_core(SHORT);
    // Its 20 partitions get as far as they can without the other core's.
    let own = kernels.iter().take_while(|&&(partition, _)| partition >= PARTITIONS / 2).count();
    assert_eq!(own, 20 + 18 + 16 + 6, "{kernels:?}");
}

/// Otherwise no audit might find what an earlier kernel has left in the library's static variables.
#[test]
fn the_first_tasks_of_a_kernel_that_is_bound_to_threads_are_not_borrowed() {
    for (name, time) in [("bound", SHORT), ("bound", Duration::from_millis(5)), ("add", SHORT)] {
        let (mut harness, mut cores) = ring_of((name, KernelSource::Native(CodeHash::of(b""))));
        let engine = &mut harness.workers[0].engine;
        let mut run_all = |core: &mut Core| {
            let mut places = Vec::new();
            while engine.start(core) {
                places.extend(core.place().map(|(_, partition, step)| (partition.0 / 20, step.0)));
                core.execute(|_, _, _| unreachable!("there is one worker"));
                engine.finish(core, time);
            }
            places
        };
        let (first, second) = (run_all(&mut cores[1]), run_all(&mut cores[0]));
        assert_eq!(first.contains(&(0, 0)), name == "add", "{name}: {first:?}");
        if name == "bound" {
            assert!(!second.contains(&(1, 0)) && second.contains(&(1, 3)), "{second:?}");
        }
        assert_eq!(harness.fetch(), ring().0.fetch());
    }
}

#[test]
fn long_tasks_go_oldest_first_whatever_their_home() {
    let kernels = kernels_of_one_core(Duration::from_millis(5));
    let first = Vec::from_iter(kernels.iter().take(40).map(|&(partition, _)| partition / 20));
    assert!(first.contains(&0) && first.contains(&1), "{kernels:?}");
}

#[test]
fn a_task_that_stalls_holds_up_only_those_that_depend_on_it() {
    let expected = ring().0.fetch();
    for before in 0..4 * PARTITIONS as usize {
        for rolls_back in [false, true] {
            let (mut harness, mut cores) = ring();
            let engine = &mut harness.workers[0].engine;
            (0..before).for_each(|task| _ = run(engine, &mut cores[task % 2], SHORT));
            let stalled = &mut cores[1];
            assert!(engine.start(stalled));
            if rolls_back {
                harness.begin_attempt();
                harness.grant(Harness::iterations(4));
            }
            let assignment = harness.assignment(0);
            let worker = &mut harness.workers[0];
            worker.work();
            assert_eq!(worker.engine.ready(), 0);
            worker.engine.on_leader(ToWorker::Probe(assignment));
            worker.work();
            let running = worker.told.iter().find_map(|message| match message {
                FromWorker::ProbeReply(_, reply) => Some(&reply.running),
                _ => None,
            });
            let running = running.unwrap().iter().filter_map(|task| task.place.partition);
            assert!(
                running.eq(stalled.place().map(|(_, partition, _)| partition)),
                "after {before}"
            );

            stalled.execute(|_, _, _| unreachable!("there is one worker"));
            worker.engine.finish(stalled, Duration::from_secs(1));
            assert_eq!(harness.fetch(), expected);
        }
    }
}
