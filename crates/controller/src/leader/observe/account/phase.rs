//! Times one phase on each machine, and says why the last ones were last.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use stencil_protocol::account::{Phase, PhaseKind, Usage};
use stencil_protocol::words::size;
use stencil_protocol::{CheckpointId, MachineName, Position, RankId};

use super::SECOND_US;
use super::machines::{Machine, Machines, NAMED_MAX};

/// A sample reaches the leader about this long after the middle of the time that it covers.
pub(super) const SAMPLE_LAG_US: u64 = 400_000;
/// A machine stands out if a use takes this much more of its time than of the median machine's, or
/// if it had this many times as much to hold.
const EXCESS_PERCENT_MIN: u64 = 10;
const RATIO_MIN: f64 = 1.25;
const USES: [&str; 4] = ["its CPU was stolen", "it computed", "it sent", "its disk was busy"];

/// What ends a phase.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Goal {
    /// Every rank has finished the orders before this.
    Done(Position),
    Saved(CheckpointId),
}

pub(super) struct Timing {
    pub goal: Goal,
    /// Its kind and its start, and later its end.
    pub phase: Phase,
    /// When each machine last finished a part of it, and how many bytes it has stored.
    finished: BTreeMap<MachineName, (u64, u64)>,
    /// The ranks that have reached the goal.
    pub ranks: BTreeSet<RankId>,
}

/// One machine's part in a phase: its usage, its count of partitions, and the bytes that it stored.
pub(super) type Part<'a> = (&'a MachineName, Usage, [u64; 2]);

impl Timing {
    pub fn new(kind: PhaseKind, goal: Goal, began_us: u64) -> Self {
        let phase = Phase { kind, began_us, ..Phase::default() };
        Self { goal, phase, finished: BTreeMap::new(), ranks: BTreeSet::new() }
    }

    pub fn on_finished(&mut self, machine: &MachineName, bytes: u64, now_us: u64) {
        let before = self.finished.get(machine).map_or(0, |it| it.1);
        let finish = (now_us - self.phase.began_us, before.saturating_add(bytes));
        self.finished.insert(machine.clone(), finish);
        self.phase.bytes = self.phase.bytes.saturating_add(bytes);
    }

    /// When half of the machines had finished, 90%, and all.
    pub fn times(&self) -> [u64; 3] {
        [50, 90, 100].map(|percent| percentile(self.finished.values().map(|it| it.0), percent))
    }

    /// The bytes that the machines would store in a microsecond, if none ran out of work.
    pub fn rate(&self) -> f64 {
        self.finished.values().map(|&(us, bytes)| bytes as f64 / us.max(1) as f64).sum()
    }

    /// It visits only the machines that took part.
    pub fn describe(&self, machines: &Machines) -> Phase {
        let [half_us, most_us, last_us] = self.times();
        let second = |us: u64| (self.phase.began_us + us + SAMPLE_LAG_US) / SECOND_US;
        let mut phase = Phase { half_us, most_us, last_us, ..self.phase.clone() };
        let (mut finished, unheard) = (Vec::from_iter(&self.finished), Machine::default());
        finished.sort_by_key(|(_, finish)| Reverse(finish.0));
        let parts = Vec::from_iter(finished.into_iter().map(|(name, &(_, bytes))| {
            let machine = machines.all().get(name).unwrap_or(&unheard);
            phase.usage += machine.during(second(0)..=second(most_us));
            (name, machine.during(second(0)..=second(last_us)), [machine.partitions, bytes])
        }));
        Phase { last: explain_first(&parts), ..phase }
    }
}

/// The least of the values that so many percent of them do not exceed.
fn percentile(values: impl Iterator<Item = u64>, percent: usize) -> u64 {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get((values.len() * percent).div_ceil(100).saturating_sub(1)).copied().unwrap_or(0)
}

/// Says what sets each of the first few parts apart from the median one. A machine may also be held
/// up by another, as one is that stores the packs of a slow one.
pub(super) fn explain_first(parts: &[Part<'_>]) -> Vec<(MachineName, String)> {
    let median = |at: usize| percentile(parts.iter().map(|part| figures(part)[at]), 50);
    let usual: [u64; 6] = std::array::from_fn(median);
    let worst = parts.iter().filter(|it| it.1.caused_us > 0).max_by_key(|it| it.1.caused_us);
    let explain = |part: &Part<'_>| {
        let figures = figures(part).into_iter().zip(usual).enumerate();
        let mut reasons = Vec::from_iter(figures.filter_map(oddity));
        reasons.extend(worst.map(|it| format!("{} caused the most waiting", it.0)));
        (part.0.clone(), reasons.join("; "))
    };
    parts.iter().take(NAMED_MAX).map(explain).collect()
}

/// Its percentages of [`USES`], its partitions, and its bytes.
fn figures(&(_, usage, [partitions, bytes]): &Part<'_>) -> [u64; 6] {
    let uses = [usage.stolen_us, usage.computing_us, usage.sending_us, usage.disk_us];
    let [a, b, c, d] = uses.map(|us| (100.0 * usage.share(us).min(1.0)).round() as u64);
    [a, b, c, d, partitions, bytes]
}

/// One of those figures in words, if it is well above the usual one.
fn oddity((at, (own, usual)): (usize, (u64, u64))) -> Option<String> {
    match at {
        0..4 if own < usual + EXCESS_PERCENT_MIN => None,
        0..4 => Some(format!("{} for {own}% of the time, against {usual}%", USES[at])),
        _ if own as f64 <= usual as f64 * RATIO_MIN => None,
        4 => Some(format!("it had {own} partitions, against {usual}")),
        _ => Some(format!("it stored {}, against {}", size(own), size(usual))),
    }
}
