//! The history of each kernel's tasks, by which the leader judges whether one is stuck.

use std::time::Duration;

use stencil_model::{Iteration, KernelId};
use stencil_protocol::worker::{KernelHistory, RunningTask};
use stencil_protocol::{Assignment, Tick};

use super::Core;

/// The history of each kernel that has run in one attempt, by [`KernelId`].
#[derive(Default)]
pub struct KernelHistories(Vec<Option<Times>>);

#[derive(Clone, Copy)]
struct Times {
    /// The earliest two launches of which a task has ended.
    first: (Tick, Iteration),
    second: Option<(Tick, Iteration)>,
    longest: Duration,
}

impl KernelHistories {
    pub fn add(&mut self, kernel: KernelId, tick: Tick, iteration: Iteration, elapsed: Duration) {
        if self.0.len() <= kernel.index() {
            self.0.resize(kernel.index() + 1, None);
        }
        let launch = (tick, iteration);
        let new = Times { first: launch, second: None, longest: elapsed };
        let times = self.0[kernel.index()].get_or_insert(new);
        times.longest = times.longest.max(elapsed);
        if launch != times.first && times.second.is_none_or(|second| launch < second) {
            (times.first, times.second) = (launch.min(times.first), Some(launch.max(times.first)));
        }
    }

    /// Whether a task at `tick` comes after two launches of its kernel on this worker. The first is
    /// not enough, since it is often unlike the others.
    pub fn has_history(&self, kernel: KernelId, tick: Tick) -> bool {
        let second = self.0.get(kernel.index()).and_then(|times| (*times)?.second);
        second.is_some_and(|(second, _)| tick > second)
    }

    /// The time of the kernel's longest task, if it has run.
    pub fn longest(&self, kernel: KernelId) -> Option<Duration> {
        Some(self.0.get(kernel.index()).copied()??.longest)
    }

    pub fn history(&self) -> Vec<KernelHistory> {
        let history = (0..).map(KernelId).zip(&self.0).filter_map(|(id, times)| {
            let Times { second, longest, .. } = (*times)?;
            let second_launch = second.map(|(_, iteration)| iteration);
            Some(KernelHistory { id, second_launch, longest_ms: longest.as_millis() as u64 })
        });
        history.collect()
    }
}

/// Tasks that were running at a rollback, and still are. One that is stuck keeps its core from the
/// next attempt, so the leader must go on hearing of it.
#[derive(Default)]
pub struct Abandoned(Vec<(Assignment, RunningTask, KernelHistory)>);

impl Abandoned {
    pub fn add(
        &mut self,
        assignment: Assignment,
        tasks: Vec<RunningTask>,
        kernels: &[KernelHistory],
    ) {
        self.0.extend(tasks.into_iter().filter_map(|task| {
            let history = kernels.iter().find(|kernel| kernel.id == task.kernel)?;
            Some((assignment, task, history.clone()))
        }));
    }

    pub fn on_ended(&mut self, core: &Core) {
        let ended = (core.assignment(), Some(core.partition_id()));
        self.0.retain(|(assignment, task, _)| (Some(*assignment), task.place.partition) != ended);
    }

    /// Those of the job that `assignment` is in, each with its kernel's history.
    pub fn of_job(
        &self,
        assignment: Assignment,
    ) -> impl Iterator<Item = (RunningTask, KernelHistory)> {
        let same_job = self.0.iter().filter(move |(earlier, ..)| earlier.job == assignment.job);
        same_job.map(|(_, task, history)| (task.clone(), history.clone()))
    }
}
