//! The history of each kernel's tasks, by which the leader judges whether one is stuck.

use std::time::Duration;

use stencil_model::{Iteration, KernelId};
use stencil_protocol::Tick;
use stencil_protocol::worker::KernelHistory;

/// By [`KernelId`], for the kernels that have run.
#[derive(Default)]
pub struct TaskTimes(Vec<Option<Times>>);

#[derive(Clone, Copy)]
struct Times {
    first_launch: Tick,
    second_launch: Option<(Tick, Iteration)>,
    longest: Duration,
}

impl TaskTimes {
    pub fn add(&mut self, kernel: KernelId, tick: Tick, iteration: Iteration, elapsed: Duration) {
        if self.0.len() <= kernel.index() {
            self.0.resize(kernel.index() + 1, None);
        }
        let first = Times { first_launch: tick, second_launch: None, longest: elapsed };
        let times = self.0[kernel.index()].get_or_insert(first);
        times.longest = times.longest.max(elapsed);
        if times.second_launch.is_none() && tick > times.first_launch {
            times.second_launch = Some((tick, iteration));
        }
    }

    pub fn history(&self) -> Vec<KernelHistory> {
        let history = (0..).map(KernelId).zip(&self.0).filter_map(|(id, times)| {
            let Times { second_launch, longest, .. } = (*times)?;
            Some(KernelHistory { id, second_launch, longest_ms: longest.as_millis() as u64 })
        });
        history.collect()
    }
}
