//! Compares the ranks' task time over the same iterations, from their reports alone.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use stencil_protocol::worker::Report;
use stencil_protocol::{Position, RankId};

use crate::Situation;
use crate::speed::straggling;

/// The shortest window. One also lasts at least as long as a grant.
const WINDOW_MS: f64 = 50.0;
/// The wander of a job's pace is taken from spans of at least this length. Each moves the estimate by
/// this share of the difference, and counts as no more than this, since a real change is not noise.
const WANDER_SPAN_MS_MIN: f64 = 1000.0;
const WANDER_WEIGHT: f64 = 0.25;
const WANDER_MAX: f64 = 0.1;
/// A rank's load is usual up to this multiple of the median.
const USUAL_LOAD_MAX: f64 = 1.25;
/// Lopsided windows in a row make a span once they have lasted this long.
const LOPSIDED_MS_MIN: f64 = 400.0;

/// Totals over some consecutive iterations.
#[derive(Clone, Debug, Default)]
pub(crate) struct Window {
    pub iterations: f64,
    pub wall_ms: f64,
    /// The time for which even the best supplied rank had nothing granted.
    ungranted_ms: f64,
    /// Each rank's task time, divided by its cores.
    busy_ms: BTreeMap<RankId, f64>,
    /// The job's task time, divided by all its cores.
    mean_ms: f64,
    /// The part of it that lies in windows at whose end a checkpoint was being written.
    pub saving_ms: f64,
    /// It was merged from 2^level of the shortest windows.
    pub level: u32,
}

impl Window {
    /// The time of an iteration, without the time that the job waited for its driver.
    pub fn iteration_ms(&self) -> f64 {
        (self.wall_ms - self.ungranted_ms).max(self.mean_ms) / self.iterations
    }

    /// The time of an iteration by the clock.
    pub fn period_ms(&self) -> f64 {
        self.wall_ms / self.iterations
    }

    /// The task time of an average core in an iteration.
    pub fn mean_load_ms(&self) -> f64 {
        self.mean_ms / self.iterations
    }

    /// The task time of one of `rank`'s cores in an iteration.
    pub fn load_ms(&self, rank: RankId) -> f64 {
        self.busy_ms.get(&rank).unwrap_or(&self.mean_ms) / self.iterations
    }

    /// The highest load of any rank.
    pub fn peak_ms(&self) -> f64 {
        self.busy_ms.values().copied().fold(0.0, f64::max) / self.iterations
    }

    /// The load of `rank` over the mean load.
    pub fn relative_load(&self, rank: RankId) -> f64 {
        self.load_ms(rank) / self.mean_load_ms()
    }

    /// Whether some rank has as much more to do than most as a straggler would.
    fn is_lopsided(&self) -> bool {
        let loads = self.busy_ms.values().copied().filter(|&ms| ms > 0.0);
        self.peak_ms() * self.iterations > straggling(loads.collect())
    }

    fn merged(mut self, later: &Self) -> Self {
        for (rank, busy_ms) in &mut self.busy_ms {
            *busy_ms += later.load_ms(*rank) * later.iterations;
        }
        self.iterations += later.iterations;
        self.wall_ms += later.wall_ms;
        self.ungranted_ms += later.ungranted_ms;
        self.mean_ms += later.mean_ms;
        Self { saving_ms: self.saving_ms + later.saving_ms, level: self.level + 1, ..self }
    }
}

/// A stretch of time that has just ended, and the imbalance that lasted through all of it.
#[derive(Clone)]
pub(crate) struct Span {
    pub whole: Window,
    /// The best guide to what comes next: its second half, or all of it if `is_everything`.
    pub recent: Window,
    /// The most by which one rank exceeded the mean in both halves and in the newest window, as a share.
    pub excess: f64,
    /// The typical change in a rank's relative load from one half to the other.
    pub noise: f64,
    /// The time of an iteration in each half.
    pub halves_ms: [f64; 2],
    /// Whether it covers all that has been measured under the present placement.
    pub is_everything: bool,
}

impl Span {
    /// The span whose halves are `early` and `recent`. The second ends with `newest`.
    fn new(early: Window, recent: Window, newest: &Window, is_everything: bool) -> Self {
        let (mut peak, mut squares) = (0.0_f64, 0.0);
        for &rank in recent.busy_ms.keys() {
            let [first, second, last] = [&early, &recent, newest].map(|w| w.relative_load(rank));
            squares += (first - second).powi(2);
            peak = peak.max(first.min(second).min(last));
        }
        let noise = (squares / recent.busy_ms.len() as f64).sqrt();
        let halves_ms = [early.iteration_ms(), recent.iteration_ms()];
        let whole = early.merged(&recent);
        let recent = if is_everything { whole.clone() } else { recent };
        Self { whole, recent, excess: peak - 1.0, noise, halves_ms, is_everything }
    }

    /// The busiest rank's lasting load.
    pub fn peak_ms(&self) -> f64 {
        self.recent.mean_load_ms() * (1.0 + self.excess)
    }

    /// The share of the job's time that is saved if the busiest rank's time falls as given.
    ///
    /// Computing and waiting for halos overlap in part, so an iteration is modelled as the 3-norm
    /// of the two. A job that mostly waits therefore gains little from balance.
    pub fn gain(&self, before_ms: f64, after_ms: f64) -> f64 {
        self.gain_with(before_ms, after_ms, 1.0)
    }

    /// The same if the wait also changes, by the factor `waits`.
    pub fn gain_with(&self, before_ms: f64, after_ms: f64, waits: f64) -> f64 {
        let iteration_ms = self.recent.iteration_ms();
        let load_ms = after_ms * (iteration_ms / before_ms).min(1.0);
        let left_ms = (load_ms.powi(3) + (waits * self.wait_ms(before_ms)).powi(3)).cbrt();
        (iteration_ms - left_ms) / iteration_ms.max(self.recent.period_ms())
    }

    /// The wait that makes up an iteration, together with this load.
    pub fn wait_ms(&self, load_ms: f64) -> f64 {
        (self.recent.iteration_ms().powi(3) - load_ms.powi(3)).max(0.0).cbrt()
    }
}

/// The windows since the placement last changed. Two of one level are merged into one of the next,
/// as in a binary counter. So every time scale is examined, a large imbalance is seen within two
/// windows, and a small one once enough windows have averaged the noise away.
#[readonly::make]
#[derive(Default)]
pub(crate) struct History {
    /// The oldest and longest first.
    windows: Vec<Window>,
    /// The share by which the time of an iteration typically changes from one second to the next.
    pub wander: f64,
    /// The latest windows, for as far back as all are lopsided, and their number.
    lopsided: Option<(Window, u64)>,
}

impl History {
    /// Whether the latest windows are lopsided, but do not make a span yet.
    pub fn is_turning_lopsided(&self) -> bool {
        self.lopsided
            .as_ref()
            .is_some_and(|(it, count)| *count == 1 || it.wall_ms <= LOPSIDED_MS_MIN)
    }

    /// Whether one rank alone has made the latest windows lopsided, though not all of the `windows` so
    /// far were. A load that moves seldom keeps to one rank.
    pub fn has_turned_lopsided(&self, windows: u64) -> bool {
        self.lopsided.as_ref().is_some_and(|(latest, count)| {
            let mut loads = Vec::from_iter(latest.busy_ms.values().copied().filter(|&ms| ms > 0.0));
            loads.sort_by(f64::total_cmp);
            let usual = loads[(loads.len() - 1) / 2] * USUAL_LOAD_MAX;
            *count < windows && loads.iter().filter(|&&ms| ms > usual).count() == 1
        })
    }

    /// The latest windows that together last `wall_ms`, or all. Only its `recent` part is meant.
    pub fn latest(&self, wall_ms: f64) -> Option<Span> {
        let join =
            |it: Window, early: Window| if it.wall_ms < wall_ms { it.merged(&early) } else { it };
        let latest = self.windows.iter().rev().cloned().reduce(join)?;
        Some(Span::new(latest.clone(), latest.clone(), &latest, false))
    }

    /// Adds a window, and returns the spans that it completes, the shortest first. Costs O(ranks)
    /// on average.
    pub fn add(&mut self, newest: &Window) -> Vec<Span> {
        let (mut spans, mut recent) = (Vec::new(), newest.clone());
        while let Some(early) = self.windows.pop_if(|early| early.level == recent.level) {
            let span = Span::new(early, recent, newest, self.windows.is_empty());
            if span.whole.wall_ms > WANDER_SPAN_MS_MIN {
                let change = (span.halves_ms[0] / span.halves_ms[1]).ln().abs().min(WANDER_MAX);
                self.wander += WANDER_WEIGHT * (change - self.wander);
            }
            recent = span.whole.clone();
            spans.push(span);
        }
        self.windows.push(recent);
        spans
    }

    /// Takes the same windows, and returns the span of the lopsided ones that end with `newest`, if they
    /// have lasted. Unlike the other spans, it begins whenever a machine turns slow.
    pub fn add_lopsided(&mut self, newest: &Window) -> Option<Span> {
        let is_lopsided = newest.is_lopsided();
        let Some((early, count)) = self.lopsided.take().filter(|_| is_lopsided) else {
            self.lopsided = is_lopsided.then(|| (newest.clone(), 1));
            return None;
        };
        let mut span = Span::new(early, newest.clone(), newest, false);
        span.whole.level = (count + 1).ilog2();
        self.lopsided = Some((span.whole.clone(), count + 1));
        (span.whole.wall_ms > LOPSIDED_MS_MIN).then_some(span)
    }
}

/// Cuts a job's progress into [`Window`]s. A window ends at a committed position and not at a
/// moment, so a rank that runs ahead of the others does not look busier.
#[derive(Default)]
pub(crate) struct Watch {
    ranks: BTreeMap<RankId, Marks>,
    /// When the current window opened, and the count of committed iterations then.
    opened: Option<(f64, u64)>,
    iterations_seen: u64,
}

#[derive(Default)]
struct Marks {
    /// Its total task time when the window opened.
    at_opening_us: Option<u64>,
    /// That total up to each position that it has reported, from the last that is committed.
    reports: VecDeque<(Position, u64)>,
    /// The time since the opening for which it has had nothing granted.
    ungranted_us: u64,
}

impl Marks {
    /// The total in the last report at or before `committed`. Earlier reports are dropped.
    fn busy_us(&mut self, committed: Position) -> Option<u64> {
        while self.reports.get(1).is_some_and(|&(done, _)| done <= committed) {
            self.reports.pop_front();
        }
        self.reports.front().filter(|&&(done, _)| done <= committed).map(|&(_, busy_us)| busy_us)
    }
}

impl Watch {
    /// Takes a report. Costs O(log ranks).
    pub fn on_report(&mut self, report: &Report, committed: Position) {
        let marks = self.ranks.entry(report.assignment.rank).or_default();
        marks.ungranted_us = marks.ungranted_us.saturating_add(report.ungranted_us);
        marks.reports.pop_back_if(|(done, _)| *done >= report.done);
        marks.reports.push_back((report.done, report.busy_us));
        marks.busy_us(committed);
    }

    /// Drops the current window, because something other than the job's own work is taking time.
    pub fn interrupt(&mut self, iterations: u64) {
        (self.opened, self.iterations_seen) = (None, iterations);
    }

    /// Closes the current window if it is due, and opens the next. That costs O(ranks). The `idle`
    /// ranks are left out.
    pub fn poll(&mut self, now: &Situation, idle: &BTreeSet<RankId>) -> Option<Window> {
        let has_advanced = now.iterations > self.iterations_seen;
        self.iterations_seen = now.iterations;
        if !has_advanced || self.opened.is_some_and(|(at_ms, _)| now.time_ms < at_ms + WINDOW_MS) {
            return None;
        }
        let opened = self.opened.replace((now.time_ms, now.iterations));
        let mut window = Window { ungranted_ms: f64::MAX, ..Window::default() };
        let mut all_cores = 0.0;
        self.ranks.retain(|&rank, _| now.placement.contains(rank) && !idle.contains(&rank));
        for (&rank, marks) in &mut self.ranks {
            let last = marks.busy_us(now.committed);
            let first = std::mem::replace(&mut marks.at_opening_us, last);
            let ungranted_ms = std::mem::take(&mut marks.ungranted_us) as f64 / 1e3;
            let Some((first, last)) = first.zip(last) else { continue };
            let cores = now.placement.capacity(rank).weight() as f64;
            let busy_ms = last.saturating_sub(first) as f64 / 1e3;
            window.busy_ms.insert(rank, busy_ms / cores);
            window.ungranted_ms = window.ungranted_ms.min(ungranted_ms);
            window.mean_ms += busy_ms;
            all_cores += cores;
        }
        let (opened_ms, first_iteration) = opened?;
        window.iterations = now.iterations.checked_sub(first_iteration)? as f64;
        window.wall_ms = now.time_ms - opened_ms;
        // Workers report a pause only after it, which may be in a later window.
        window.ungranted_ms = window.ungranted_ms.min(window.wall_ms);
        window.saving_ms = if now.is_saving { window.wall_ms } else { 0.0 };
        window.mean_ms /= all_cores;
        let ranks = now.placement.ranks().filter(|rank| !idle.contains(rank));
        (window.busy_ms.len() == ranks.count() && window.mean_ms > 0.0).then_some(window)
    }
}
