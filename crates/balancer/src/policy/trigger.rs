//! Decides when a survey is worth its traffic, and whom to ask.

use std::collections::{BTreeMap, BTreeSet};

use stencil_placement::neighbours;
use stencil_protocol::RankId;

use crate::measure::Window;
use crate::{Config, Situation};

/// Surveys come in bursts, one in each window, since only their differences tell noise and passing
/// changes from lasting ones. A burst goes on beyond the least while the load stays uneven.
const BURST_SURVEYS: [u32; 2] = [2, 4];
/// If even the busiest rank computes for less than this share, uneven load is not the problem.
const BOTTLENECK_SHARE_MIN: f64 = 0.4;
/// If the cores compute for less than this share, no placement is the problem.
const UTILISATION_MIN: f64 = 0.1;
/// The weight of the newest window in a rank's smoothed load.
const SMOOTHING: f64 = 0.3;

/// Follows the windows, and says when to survey.
#[derive(Default)]
pub(super) struct Trigger {
    previous_peak: Option<f64>,
    /// The surveys made in the current burst, or `None` between bursts.
    burst: Option<u32>,
    /// The burst makes no survey before this time.
    resumes_ms: f64,
    has_looked_again: bool,
    /// The iteration at which the last burst ended, and how many must pass before the next.
    rested_since: u64,
    rest: u64,
    /// No burst begins before this time, so that the last patch can pay for itself.
    paused_until_ms: Option<f64>,
    /// The lowest and highest loads that have been put up with since that patch. Only a load far
    /// outside them cuts a rest or a pause short.
    tolerated: Option<(f64, f64)>,
    ranks: BTreeMap<RankId, Trend>,
    /// Since when the load has been uneven.
    uneven_since_ms: Option<f64>,
}

/// A rank's load over the mean, smoothed, and since when that has been high.
struct Trend {
    load: f64,
    high_since_ms: Option<f64>,
}

impl Trigger {
    /// Takes the next window.
    pub fn on_window(&mut self, window: &Window, now: &Situation, config: &Config) {
        self.follow_trends(window, config);
        let (peak, previous_peak) = (window.peak(), self.previous_peak.replace(window.peak()));
        let lasting_peak = previous_peak.map_or(1.0, |previous| previous.min(peak));
        let (lowest, highest) = self.tolerated.unwrap_or((1.0, 1.0));
        let is_urgent = peak > config.urgent_change * highest
            || (config.urgent_change * window.trough() < lowest && peak > 1.0 + config.excess_min);
        let is_uneven = (is_urgent || lasting_peak > 1.0 + config.excess_min)
            && window.peak_ms > BOTTLENECK_SHARE_MIN * window.iteration_ms;
        let utilisation = window.mean_ms / window.iteration_ms;
        let is_idle = (UTILISATION_MIN..1.0 - config.idle_min).contains(&utilisation);

        let per_rank = now.structure.partitions().len().div_ceil(window.loads_ms.len()) as u64;
        let rest_min = config.rest_iterations_per_partition * per_rank;
        let rested = now.iterations.saturating_sub(self.rested_since);
        match self.burst {
            Some(surveys) if surveys >= BURST_SURVEYS[usize::from(is_uneven)] => {
                (self.burst, self.rested_since) = (None, now.iterations);
                self.has_looked_again = false;
                self.rest = rest_min.max(2 * self.rest);
                self.tolerated = Some((lowest.min(window.trough()), highest.max(peak)));
            }
            Some(_) => {}
            None if is_uneven && is_urgent => self.burst = Some(0),
            None if Some(now.time_ms) < self.paused_until_ms => {}
            None if is_uneven && rested >= self.rest => self.burst = Some(0),
            None if is_idle && rested >= self.rest.max(rest_min) => self.burst = Some(0),
            None if rested >= 2 * self.rest && !is_idle => (self.rest, self.tolerated) = (0, None),
            None => {}
        }
    }

    /// Takes a window in which no survey may begin.
    pub fn follow_trends(&mut self, window: &Window, config: &Config) {
        self.ranks.retain(|rank, _| window.loads_ms.contains_key(rank));
        for (&rank, load_ms) in &window.loads_ms {
            let load = load_ms / window.mean_ms;
            let trend = self.ranks.entry(rank).or_insert(Trend { load, high_since_ms: None });
            trend.load += SMOOTHING * (load - trend.load);
            let is_high = trend.load > 1.0 + config.excess_min / 2.0;
            trend.high_since_ms = is_high.then(|| trend.high_since_ms.unwrap_or(window.opened_ms));
        }
        let is_uneven = window.peak() > 1.0 + config.excess_min;
        self.uneven_since_ms = is_uneven.then(|| self.uneven_since_ms.unwrap_or(window.opened_ms));
    }

    /// Since when the rank that is now the busiest has had more than its share.
    pub fn busiest_since_ms(&self) -> Option<f64> {
        self.ranks.values().max_by(|a, b| a.load.total_cmp(&b.load))?.high_since_ms
    }

    /// Since when some rank or other has had more than its share.
    pub fn uneven_since_ms(&self) -> Option<f64> {
        self.uneven_since_ms
    }

    /// Whether the current burst has enough surveys to plan from.
    pub fn has_enough(&self) -> bool {
        self.burst >= Some(BURST_SURVEYS[0])
    }

    /// Begins a burst, whatever the rests and pauses.
    pub fn begin_burst(&mut self) {
        self.burst = Some(0);
    }

    /// Adds a survey to the current burst, to be made after `time_ms`.
    pub fn prolong(&mut self, time_ms: f64) {
        (self.burst, self.resumes_ms) = (Some(BURST_SURVEYS[0] - 1), time_ms);
    }

    /// The same, but at most once between two rests.
    pub fn look_again(&mut self, time_ms: f64) {
        if !std::mem::replace(&mut self.has_looked_again, true) {
            self.prolong(time_ms);
        }
    }

    /// Starts afresh after a patch. The next burst may begin at once.
    pub fn on_patch(&mut self, iterations: u64) {
        (self.previous_peak, self.burst, self.tolerated) = (None, None, None);
        (self.rested_since, self.rest, self.has_looked_again) = (iterations, 0, false);
    }

    /// Begins no burst for `pause_ms`, unless the loads change greatly from those in `window`. Time
    /// in which nothing was paused counts toward it, up to [`Config::waste_credit_ms`].
    pub fn pause(&mut self, pause_ms: f64, window: &Window, config: &Config) {
        let earliest_ms = window.opened_ms - config.waste_credit_ms;
        let from_ms = self.paused_until_ms.unwrap_or(earliest_ms).max(earliest_ms);
        self.paused_until_ms = Some(from_ms + pause_ms);
        self.tolerated = Some((window.trough(), window.peak()));
    }

    /// The ranks to survey now, if any: the busy ones, their neighbours, and enough of the idlest to
    /// relieve them. So one slow machine in a large job costs a small survey and a small search.
    pub fn survey(
        &mut self,
        window: &Window,
        now: &Situation,
        config: &Config,
    ) -> Option<BTreeSet<RankId>> {
        *self.burst.as_mut().filter(|_| now.time_ms >= self.resumes_ms)? += 1;
        let excess = |rank: &RankId| window.loads_ms[rank] / window.mean_ms - 1.0;
        let mut ranks: Vec<_> = window.loads_ms.keys().copied().collect();
        ranks.sort_by(|a, b| excess(a).total_cmp(&excess(b)));
        let busy = &ranks[ranks.partition_point(|rank| excess(rank) <= config.excess_min)..];
        let helpers = busy.iter().map(excess).sum::<f64>() / config.excess_min;
        let helpers = config.survey_ranks_min.max(helpers as usize);
        if busy.is_empty() || 2 * (helpers + busy.len()) > ranks.len() {
            return Some(ranks.into_iter().collect());
        }
        let partitions = busy.iter().flat_map(|&rank| now.placement.partitions(rank));
        let nearby = partitions.flat_map(|&partition| neighbours(now.structure, partition));
        let nearby = nearby.filter_map(|partition| now.placement.owner(partition));
        Some(nearby.chain(busy.iter().chain(&ranks[..helpers]).copied()).collect())
    }
}
