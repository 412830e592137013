//! How long one partition's tasks take. The balancer, the ready queue and the choice of tasks all
//! read this one record.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stencil_model::{Iteration, KernelId};

use super::TaskKind;

/// The averages cover about this many runs of a kernel.
const RUNS_AVERAGED: u32 = 6;
/// A partition remembers this many kernels. Beyond that, the one that ran longest ago is replaced.
const KERNELS_MAX: usize = 64;
/// A kernel that has missed this many of its usual turns is taken to have ended.
const TURNS_MISSED_MAX: f32 = 4.0;

/// One partition's wall-clock task times, by kernel. A kernel's cost in an average iteration is the
/// mean time of its runs divided by the mean gap between them, so it is steady even for a kernel
/// that seldom runs.
#[derive(Default, Serialize, Deserialize)]
pub struct PartitionTimes {
    /// The first iteration in which the partition ran a task, and the one that it is in.
    span: Option<(Iteration, Iteration)>,
    kernels: Vec<KernelTimes>,
    /// The sum of the kernels' costs, as of the start of the current iteration. `None` until a
    /// kernel has run after the first iteration.
    average_ns: Option<u64>,
    /// The time of all its tasks so far.
    total_ns: u64,
    /// How many times it has sent halos, and the size of all those halos.
    exchanges: u64,
    halo_bytes: u64,
}

/// A *run* is all of a kernel's tasks in one iteration.
#[derive(Default, Serialize, Deserialize)]
struct KernelTimes {
    kernel: KernelId,
    /// The time of its run in the current iteration, so far.
    open_ns: u64,
    last_run: Option<Iteration>,
    mean_ns: f32,
    /// The mean number of iterations from one run to the next, or zero before the second run.
    gap: f32,
    /// How many runs on this machine the mean time covers.
    runs: u32,
    /// The time of its latest task of each kind that has a [column](column), or zero.
    /// A fused task is listed under its first kernel.
    latest: [Duration; 3],
}

/// Where the latest time of this kind of task is kept.
fn column(kind: TaskKind) -> Option<usize> {
    match kind {
        TaskKind::Launch => Some(0),
        TaskKind::Edges => Some(1),
        TaskKind::Fused { .. } => Some(2),
        TaskKind::Trial | TaskKind::Send => None,
    }
}

impl PartitionTimes {
    /// Counts a task that ran one or more `kernels`, and took `elapsed`. They share that time in
    /// proportion to their times alone.
    pub fn add(
        &mut self,
        iteration: Iteration,
        kernels: impl Iterator<Item = KernelId> + Clone,
        kind: TaskKind,
        elapsed: Duration,
    ) {
        self.enter(iteration);
        let Some(first) = kernels.clone().next() else { return };
        if let Some(column) = column(kind) {
            let latest = &mut self.kernel_mut(first).latest[column];
            // One stall can at most double it.
            *latest = if latest.is_zero() { elapsed } else { elapsed.min(*latest * 2) };
        }
        let all_alone = self.time_alone(kernels.clone());
        for kernel in kernels {
            let share = match (kind, self.latest(kernel, TaskKind::Launch).zip(all_alone)) {
                (TaskKind::Fused { .. }, Some((alone, all))) => {
                    elapsed.mul_f32(alone.div_duration_f32(all))
                }
                // The extra work of a trial says nothing about the tasks to come.
                (TaskKind::Trial, Some((alone, _))) => elapsed.min(alone),
                _ => elapsed,
            };
            self.kernel_mut(kernel).open_ns += share.as_nanos() as u64;
            self.total_ns += share.as_nanos() as u64;
        }
    }

    /// How long the latest plain tasks of `kernels` took in all, if each has had one.
    pub fn time_alone(&self, kernels: impl Iterator<Item = KernelId>) -> Option<Duration> {
        kernels.map(|kernel| self.latest(kernel, TaskKind::Launch)).sum()
    }

    /// Counts an exchange, in which the partition sent halos of this size in all.
    pub fn add_exchange(&mut self, bytes: u64) {
        (self.exchanges, self.halo_bytes) = (self.exchanges + 1, self.halo_bytes + bytes);
    }

    /// Lets the times on a new machine replace those from the old one.
    pub fn on_moved(&mut self) {
        self.kernels.iter_mut().for_each(|times| times.runs = 0);
    }

    /// The task time in an average iteration; or, until that is known, the time so far.
    pub fn iteration_ns(&self) -> u64 {
        self.average_ns.unwrap_or(self.total_ns)
    }

    /// The part of that time that each kernel takes, from the partition's third iteration on.
    pub fn kernel_costs_ns(&self) -> impl Iterator<Item = (KernelId, u64)> {
        let (first, current) = self.span.unwrap_or_default();
        self.kernels.iter().filter_map(move |it| Some((it.kernel, it.cost_ns(first, current)?)))
    }

    /// The kernels that it remembers.
    pub fn kernels(&self) -> impl Iterator<Item = KernelId> {
        self.kernels.iter().map(|times| times.kernel)
    }

    /// How long the latest such task took, if one has run.
    pub fn latest(&self, kernel: KernelId, kind: TaskKind) -> Option<Duration> {
        let times = self.kernels.iter().find(|times| times.kernel == kernel)?;
        Some(times.latest[column(kind)?]).filter(|latest| !latest.is_zero())
    }

    /// Whether such a task took less than `budget`, or has not been tried. A time that is too long
    /// fades with each refusal, so that it is measured again now and then.
    pub fn is_affordable(&mut self, kernel: KernelId, kind: TaskKind, budget: Duration) -> bool {
        let latest = &mut self.kernel_mut(kernel).latest[column(kind).expect("it is timed")];
        let is_affordable = *latest < budget;
        if !is_affordable {
            *latest -= *latest / 256;
        }
        is_affordable
    }

    /// How many bytes it sends to all its neighbours at an average exchange.
    pub fn bytes_per_exchange(&self) -> u64 {
        self.halo_bytes / self.exchanges.max(1)
    }

    /// How many times it sends halos in an average iteration.
    pub fn exchanges_per_iteration(&self) -> f32 {
        let iterations = self.span.map_or(0, |(first, current)| current.0.saturating_sub(first.0));
        self.exchanges as f32 / (iterations as f32 + 0.5)
    }

    /// Closes the runs of the current iteration, if `iteration` is another.
    fn enter(&mut self, iteration: Iteration) {
        let (first, current) = *self.span.get_or_insert((iteration, iteration));
        if iteration != current {
            self.span = Some((first, iteration));
            self.kernels.iter_mut().for_each(|times| times.close(current));
            let costs = self.kernels.iter().filter_map(|times| times.cost_ns(first, iteration));
            self.average_ns = costs.reduce(|a, b| a + b).or(self.average_ns);
        }
    }

    fn kernel_mut(&mut self, kernel: KernelId) -> &mut KernelTimes {
        let index =
            self.kernels.iter().position(|times| times.kernel == kernel).unwrap_or_else(|| {
                if self.kernels.len() == KERNELS_MAX {
                    let stalest =
                        (0..KERNELS_MAX).min_by_key(|&index| self.kernels[index].last_run);
                    self.kernels.swap_remove(stalest.unwrap_or(0));
                }
                self.kernels.push(KernelTimes { kernel, ..KernelTimes::default() });
                self.kernels.len() - 1
            });
        &mut self.kernels[index]
    }
}

impl KernelTimes {
    fn close(&mut self, iteration: Iteration) {
        let ns = std::mem::take(&mut self.open_ns) as f32;
        if ns == 0.0 {
            return;
        }
        // The second run replaces the first, which paid for loading and for fresh memory.
        let weight = 1.0 / self.runs.clamp(1, RUNS_AVERAGED) as f32;
        self.mean_ns += weight * (ns - self.mean_ns);
        self.runs = self.runs.saturating_add(1);
        if let Some(previous) = self.last_run.replace(iteration) {
            let gap = iteration.0.saturating_sub(previous.0) as f32;
            self.gap += if self.gap == 0.0 { gap } else { (gap - self.gap) / RUNS_AVERAGED as f32 };
        }
    }

    /// Its cost in an average iteration, unless it has ended. A kernel that ran only in the
    /// partition's `first` iteration was initialisation.
    fn cost_ns(&self, first: Iteration, current: Iteration) -> Option<u64> {
        let since = |then: Iteration| current.0.saturating_sub(then.0) as f32;
        let (last_run, gap) =
            (self.last_run?, if self.gap > 0.0 { self.gap } else { since(first) });
        let is_live = last_run > first && since(last_run) <= TURNS_MISSED_MAX * (gap + 1.0);
        is_live.then_some((self.mean_ns / gap.max(1.0)) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add(times: &mut PartitionTimes, iteration: u64, kernel: u32, kind: TaskKind, ns: u64) {
        times.add(
            Iteration(iteration),
            [KernelId(kernel)].into_iter(),
            kind,
            Duration::from_nanos(ns),
        );
    }

    #[test]
    fn a_stage_costs_the_same_between_its_runs_and_nothing_once_it_has_ended() {
        let mut times = PartitionTimes::default();
        add(&mut times, 0, 0, TaskKind::Launch, 1 << 30);
        for iteration in 0..200 {
            for _ in 0..4 {
                add(&mut times, iteration, 1, TaskKind::Launch, 25);
                times.add_exchange(64);
            }
            if iteration % 10 == 0 && iteration <= 100 {
                add(&mut times, iteration, 2, TaskKind::Launch, 3000);
            }
            match iteration {
                11..=110 => assert_eq!(times.iteration_ns(), 100 + 300),
                2..=10 | 150.. => assert_eq!(times.iteration_ns(), 100),
                _ => {}
            }
        }
        assert!((times.exchanges_per_iteration() - 4.0).abs() < 0.1);
        assert_eq!(times.bytes_per_exchange(), 64);
    }

    #[test]
    fn the_extra_time_of_a_trial_is_left_out() {
        let mut times = PartitionTimes::default();
        for iteration in 0..6 {
            let (kind, ns) =
                if iteration == 4 { (TaskKind::Trial, 900) } else { (TaskKind::Launch, 100) };
            add(&mut times, iteration, 0, kind, ns);
        }
        assert_eq!(times.iteration_ns(), 100);
    }
}
