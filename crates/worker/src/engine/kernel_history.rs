//! The history of each kernel's tasks, by which the leader judges whether one is stuck.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use stencil_model::{Iteration, KernelId};
use stencil_protocol::worker::{KernelHistory, RunningTask};
use stencil_protocol::{Assignment, Attempt, JobId, Tick};

use super::Core;

/// The history of each kernel that has run in one attempt, by [`KernelId`].
#[derive(Default)]
pub struct KernelHistories(FxHashMap<KernelId, Times>);

#[derive(Clone, Copy)]
struct Times {
    /// The earliest two launches of which a task has ended.
    first: (Tick, Iteration),
    second: Option<(Tick, Iteration)>,
    latest: Tick,
    longest: Duration,
}

impl KernelHistories {
    pub fn add(&mut self, kernel: KernelId, tick: Tick, iteration: Iteration, elapsed: Duration) {
        let launch = (tick, iteration);
        let new = Times { first: launch, second: None, latest: tick, longest: elapsed };
        let times = self.0.entry(kernel).or_insert(new);
        (times.latest, times.longest) = (times.latest.max(tick), times.longest.max(elapsed));
        if launch != times.first && times.second.is_none_or(|second| launch < second) {
            (times.first, times.second) = (launch.min(times.first), Some(launch.max(times.first)));
        }
    }

    /// Moves all that `other` knows into this.
    pub fn absorb(&mut self, other: &mut Self) {
        #[expect(clippy::iter_over_hash_type, reason = "each kernel is merged by itself")]
        for (kernel, Times { first, second, latest, longest }) in other.0.drain() {
            for (tick, iteration) in std::iter::once(first).chain(second) {
                self.add(kernel, tick, iteration, longest);
            }
            self.0.entry(kernel).and_modify(|times| times.latest = times.latest.max(latest));
        }
    }

    /// Whether a task at `tick` comes after two launches of its kernel on this worker. The first is
    /// not enough, since it is often unlike the others.
    pub fn has_history(&self, kernel: KernelId, tick: Tick) -> bool {
        let second = self.0.get(&kernel).and_then(|times| times.second);
        second.is_some_and(|(second, _)| tick > second)
    }

    pub fn history(&self, attempt: Attempt) -> Vec<KernelHistory> {
        let history = self.0.iter().map(|(&id, &Times { second, latest, longest, .. })| {
            let second_launch = second.map(|(_, iteration)| iteration);
            let (latest, longest_ms) = ((attempt, latest), longest.as_millis() as u64);
            KernelHistory { id, second_launch, latest, longest_ms }
        });
        let mut history = Vec::from_iter(history);
        history.sort_unstable_by_key(|kernel| kernel.id);
        history
    }
}

/// What the leader must go on hearing of attempts that are over.
#[derive(Default)]
pub struct EarlierAttempts {
    /// Tasks that were running at a rollback, and still are. One that is stuck keeps its core from
    /// the next attempt.
    abandoned: Vec<(Assignment, RunningTask)>,
    /// The latest job, and its kernels' histories. Nobody else may know of them, since the leader
    /// does not probe a job that advances.
    job: Option<JobId>,
    kernels: BTreeMap<KernelId, KernelHistory>,
}

impl EarlierAttempts {
    pub fn add(
        &mut self,
        assignment: Assignment,
        tasks: Vec<RunningTask>,
        kernels: Vec<KernelHistory>,
    ) {
        self.abandoned.extend(tasks.into_iter().map(|task| (assignment, task)));
        if self.job.replace(assignment.job) != Some(assignment.job) {
            self.kernels.clear();
        }
        for mut kernel in kernels {
            if let Some(before) = self.kernels.get(&kernel.id) {
                kernel.second_launch =
                    before.second_launch.into_iter().chain(kernel.second_launch).min();
                kernel.longest_ms = kernel.longest_ms.max(before.longest_ms);
            }
            self.kernels.insert(kernel.id, kernel);
        }
    }

    pub fn on_ended(&mut self, core: &Core) {
        let ended = (core.assignment(), Some(core.partition_id()));
        self.abandoned
            .retain(|(assignment, task)| (Some(*assignment), task.place.partition) != ended);
    }

    pub fn tasks(&self, job: JobId) -> impl Iterator<Item = RunningTask> {
        let same_job = self.abandoned.iter().filter(move |(earlier, _)| earlier.job == job);
        same_job.map(|(_, task)| task.clone())
    }

    pub fn kernels(&self, job: JobId) -> impl Iterator<Item = KernelHistory> {
        self.kernels.values().filter(move |_| self.job == Some(job)).cloned()
    }
}
