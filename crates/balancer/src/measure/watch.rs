//! Compares the ranks' task time over the same iterations, from their reports alone.

use std::collections::{BTreeMap, VecDeque};

use stencil_protocol::worker::Report;
use stencil_protocol::{Position, RankId};

use crate::{Config, Situation};

/// Cuts a job's progress into [`Window`]s. A window ends at a committed position and not at a
/// moment, so a rank that runs ahead of the others does not look busier.
#[derive(Default)]
pub(crate) struct Watch {
    ranks: BTreeMap<RankId, Marks>,
    /// When the current window opened, and the count of committed iterations then.
    opened: Option<(f64, u64)>,
    iterations_seen: u64,
    has_saved: bool,
}

#[derive(Default)]
struct Marks {
    at_opening: Option<Mark>,
    /// The last committed report, and those after it.
    reports: VecDeque<Mark>,
}

/// A rank's totals up to a position.
#[derive(Clone, Copy)]
struct Mark {
    done: Position,
    busy_us: u64,
    ungranted_us: u64,
}

/// What the reports say about some consecutive iterations. Times are for one iteration.
#[derive(Clone)]
pub(crate) struct Window {
    pub opened_ms: f64,
    pub iterations: u64,
    pub iteration_ms: f64,
    /// Each rank's task time, divided by its cores.
    pub loads_ms: BTreeMap<RankId, f64>,
    /// The job's task time, divided by all its cores.
    pub mean_ms: f64,
    /// The highest of the loads.
    pub peak_ms: f64,
    /// The time for which even the best supplied rank had nothing granted.
    pub ungranted_ms: f64,
    /// Whether a checkpoint was being written at any time.
    pub has_saved: bool,
}

impl Window {
    /// The busiest rank's load over the mean.
    pub fn peak(&self) -> f64 {
        self.peak_ms / self.mean_ms
    }

    /// The idlest rank's load over the mean.
    pub fn trough(&self) -> f64 {
        self.loads_ms.values().copied().fold(self.mean_ms, f64::min) / self.mean_ms
    }
}

impl Marks {
    /// The last report at or before `committed`. Earlier ones are dropped.
    fn as_of(&mut self, committed: Position) -> Option<Mark> {
        while self.reports.get(1).is_some_and(|next| next.done <= committed) {
            self.reports.pop_front();
        }
        self.reports.front().copied().filter(|mark| mark.done <= committed)
    }
}

impl Watch {
    /// Takes a report. Costs O(log ranks).
    pub fn on_report(&mut self, report: &Report, committed: Position) {
        let marks = self.ranks.entry(report.assignment.rank).or_default();
        let ungranted_before = marks.reports.back().map_or(0, |mark| mark.ungranted_us);
        let ungranted_us = ungranted_before.saturating_add(report.ungranted_us);
        marks.reports.pop_back_if(|mark| mark.done >= report.done);
        marks.reports.push_back(Mark { done: report.done, busy_us: report.busy_us, ungranted_us });
        marks.as_of(committed);
    }

    /// Drops the current window, because something else than the job's own work is taking time.
    pub fn interrupt(&mut self, iterations: u64) {
        (self.opened, self.iterations_seen) = (None, iterations);
    }

    /// Closes the current window if it is due, and opens the next. That costs O(ranks).
    pub fn poll(&mut self, now: &Situation, config: &Config) -> Option<Window> {
        self.has_saved |= now.is_saving;
        let has_advanced = now.iterations > self.iterations_seen;
        self.iterations_seen = now.iterations;
        if !has_advanced || self.opened.is_some_and(|(at, _)| now.time_ms < at + config.window_ms) {
            return None;
        }
        let opened = self.opened.replace((now.time_ms, now.iterations));
        let has_saved = std::mem::replace(&mut self.has_saved, now.is_saving);
        self.ranks.retain(|&rank, _| now.placement.contains(rank));
        let mut spent = Vec::new();
        for (&rank, marks) in &mut self.ranks {
            let last = marks.as_of(now.committed);
            if let (Some(first), Some(last)) =
                (std::mem::replace(&mut marks.at_opening, last), last)
            {
                let ungranted_us = last.ungranted_us.saturating_sub(first.ungranted_us);
                spent.push((rank, last.busy_us.saturating_sub(first.busy_us), ungranted_us));
            }
        }
        let (opened_ms, first_iteration) = opened?;
        let iterations = now.iterations.checked_sub(first_iteration)?;
        let each_ms = |us: f64| us / 1e3 / iterations as f64;
        let cores = |rank| now.placement.capacity(rank).weight() as f64;
        let loads = spent.iter().map(|&(rank, busy, _)| (rank, each_ms(busy as f64) / cores(rank)));
        let loads_ms: BTreeMap<_, _> = loads.collect();
        let all_cores: f64 = loads_ms.keys().map(|&rank| cores(rank)).sum();
        let mean_ms = each_ms(spent.iter().map(|rank| rank.1 as f64).sum()) / all_cores;
        (spent.len() == now.placement.ranks().len() && mean_ms > 0.0).then(|| Window {
            opened_ms,
            iterations,
            iteration_ms: (now.time_ms - opened_ms) / iterations as f64,
            peak_ms: loads_ms.values().copied().fold(0.0, f64::max),
            ungranted_ms: each_ms(spent.iter().map(|rank| rank.2).min().unwrap_or(0) as f64),
            loads_ms,
            mean_ms,
            has_saved,
        })
    }
}
