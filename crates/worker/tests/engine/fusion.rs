//! How long a fused task may be, and what it says of itself.

use std::time::Duration;

use stencil_model::*;
use stencil_protocol::worker::{Instance, Order};

use crate::harness::{FIELD, Harness};
use crate::once;

/// A kernel that can be fused.
pub struct Sweep;

impl Kernel for Sweep {
    fn run(&self, _: &mut Task<'_>) -> Result<(), KernelError> {
        Ok(())
    }

    fn band_bytes(&self) -> Option<usize> {
        Some(1 << 20)
    }
}

/// Runs iterations 100 to 120, each one launch that takes `time`. Returns the launches that each
/// fused task reported.
fn fused_tasks(time: Duration) -> Vec<Vec<(String, u64)>> {
    let grid = Grid { auto: true, ..Grid::new(&[1, 1]) };
    let edit = Edit { add: vec![PartitionId(0)], ..Edit::default() };
    let mut harness = Harness::new(1, Topology::Grid(grid), edit);
    let (name, config) = ("sweep".into(), Vec::new().into());
    let kernel = KernelSpec { name, source: KernelSource::Builtin, config };
    harness.grant(vec![Order::Declare(Declaration::Kernel(kernel))]);
    let launch = Launch { kernel: KernelId(1), writes: vec![FIELD], ..Launch::default() };
    let instance = once(&Body { ops: vec![Op::Launch(launch)], registers: 0 });
    let order = |at| Order::Instantiate(Instance { iteration: Iteration(at), ..instance.clone() });
    let mut tasks = Vec::new();
    // The first launches are alone, and are timed.
    for grant in (0..100).map(|at| at..at + 1).chain(std::iter::once(100..121)) {
        harness.grant(grant.map(order).collect());
        let worker = &mut harness.workers[0];
        while worker.engine.start(&mut worker.core) {
            let mut bands = Vec::new();
            let on_band = |kernel: &str, at: Iteration| bands.push((kernel.into(), at.0));
            worker.core.execute_observed(on_band, |_, _, _| {});
            worker.engine.finish(&mut worker.core, time);
            tasks.push(bands);
        }
    }
    tasks.retain(|bands| !bands.is_empty());
    tasks
}

#[test]
fn a_chain_ends_before_its_launches_add_up_to_a_second() {
    let tasks = fused_tasks(Duration::from_millis(300));
    assert_eq!(tasks.iter().map(Vec::len).max(), Some(3));
}

#[test]
fn a_fused_task_says_which_launch_it_is_in() {
    let expected = Vec::from_iter((100..121).map(|at| ("sweep".to_owned(), at)));
    assert_eq!(fused_tasks(Duration::from_millis(1)), [expected]);
}
