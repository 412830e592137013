//! What each stage of an iteration costs in one partition. The balancer asks for this.

use serde::{Deserialize, Serialize};
use stencil_model::Iteration;
use stencil_protocol::worker::Stage;

/// The averages cover about this many runs of a stage.
const RUNS_AVERAGED: u32 = 6;
/// A partition remembers this many stages. Beyond that, the one that ran longest ago is replaced.
const STAGES_MAX: usize = 16;
/// A stage that has missed this many of its usual turns is taken to have ended.
const TURNS_MISSED_MAX: f32 = 4.0;

/// One partition's task times by stage. A stage's cost per iteration is the mean time of its runs
/// divided by the mean gap between them, so it is steady even for a stage that seldom runs.
#[derive(Default, Serialize, Deserialize)]
pub struct StageCosts {
    /// The first iteration in which the partition ran a task, and the one that it is in.
    span: Option<(Iteration, Iteration)>,
    stages: Vec<Record>,
    /// How many times it has sent halos.
    exchanges: u64,
    /// The size of all those halos.
    halo_bytes: u64,
}

/// A *run* is all of a stage's tasks in one iteration.
#[derive(Serialize, Deserialize)]
struct Record {
    stage: Stage,
    /// The time of its run in the current iteration, so far.
    open_ns: u64,
    last_run: Option<Iteration>,
    mean_ns: f32,
    /// The mean number of iterations from one run to the next, or zero before the second run.
    gap: f32,
    /// How many runs on this machine the mean time covers.
    runs: u32,
}

impl StageCosts {
    /// Counts a task, which ran a stage, sent halos of this size, or did both.
    pub fn add(
        &mut self,
        iteration: Iteration,
        stage: Option<Stage>,
        ns: u64,
        sent_bytes: Option<u64>,
    ) {
        let (first, current) = *self.span.get_or_insert((iteration, iteration));
        if iteration != current {
            self.stages.iter_mut().for_each(|record| record.close(current));
            self.span = Some((first, iteration));
        }
        self.exchanges += u64::from(sent_bytes.is_some());
        self.halo_bytes += sent_bytes.unwrap_or(0);
        let Some(stage) = stage else { return };
        if let Some(record) = self.stages.iter_mut().find(|record| record.stage == stage) {
            return record.open_ns += ns;
        }
        if self.stages.len() == STAGES_MAX {
            let stalest = (0..STAGES_MAX).min_by_key(|&index| self.stages[index].last_run);
            self.stages.swap_remove(stalest.unwrap_or(0));
        }
        self.stages.push(Record {
            stage,
            open_ns: ns,
            last_run: None,
            mean_ns: 0.0,
            gap: 0.0,
            runs: 0,
        });
    }

    /// Lets the times on a new machine replace those from the old one.
    pub fn on_moved(&mut self) {
        self.stages.iter_mut().for_each(|record| record.runs = 0);
    }

    /// Each stage's cost in an average iteration, in nanoseconds.
    pub fn per_iteration(&self) -> impl Iterator<Item = (Stage, u64)> {
        self.stages.iter().filter_map(|record| {
            let ((first, current), last_run) = (self.span?, record.last_run?);
            let since = |then: Iteration| current.0.saturating_sub(then.0) as f32;
            // What has run only in the first iteration is initialisation.
            let gap = if record.gap > 0.0 { record.gap } else { since(first) };
            let is_live = last_run > first && since(last_run) <= TURNS_MISSED_MAX * (gap + 1.0);
            is_live.then_some((record.stage, (record.mean_ns / gap.max(1.0)) as u64))
        })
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
}

impl Record {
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
}

#[cfg(test)]
mod tests {
    use stencil_model::KernelId;

    use super::*;

    #[test]
    fn a_stage_costs_the_same_between_its_runs_and_nothing_once_it_has_ended() {
        let stage = |kernel| Stage { kernel: KernelId(kernel), over: None };
        let mut costs = StageCosts::default();
        costs.add(Iteration(0), Some(stage(0)), 1 << 30, None);
        for iteration in 0..200 {
            (0..4).for_each(|_| costs.add(Iteration(iteration), Some(stage(1)), 25, Some(64)));
            if iteration % 10 == 0 && iteration <= 100 {
                costs.add(Iteration(iteration), Some(stage(2)), 3000, None);
            }
            let seen: Vec<_> = costs.per_iteration().collect();
            match iteration {
                11..=110 => assert_eq!(seen, [(stage(1), 100), (stage(2), 300)]),
                2..=10 | 150.. => assert_eq!(seen, [(stage(1), 100)]),
                _ => {}
            }
        }
        assert!((costs.exchanges_per_iteration() - 4.0).abs() < 0.1);
        assert_eq!(costs.bytes_per_exchange(), 64);
    }
}
