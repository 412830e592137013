//! Times one phase on each machine, and says why the last ones were last.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use stencil_protocol::account::{Phase, PhaseKind, Usage};
use stencil_protocol::words::size;
use stencil_protocol::{CheckpointId, MachineName, Position, RankId};

use super::SECOND_US;
use super::machines::{Machine, Machines, NAMED_MAX};

/// A sample reaches the leader about this long after the middle of the time that it covers.
const SAMPLE_LAG_US: u64 = 400_000;
/// A machine stands out if a use takes this much more of its time than of the median machine's, or
/// if it stored this many times as much.
const SHARE_EXCESS_MIN: f64 = 0.1;
const BYTES_RATIO_MIN: f64 = 1.25;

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

/// One machine's part in a phase.
pub(super) struct Part<'a> {
    pub name: &'a MachineName,
    pub machine: Option<&'a Machine>,
    pub usage: Usage,
    pub bytes: u64,
}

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

    /// How long a save would have taken, had each machine stored at its own rate until all was done.
    pub fn limit_us(&self) -> u64 {
        let rates = self.finished.values().map(|&(us, bytes)| bytes as f64 / us.max(1) as f64);
        (self.phase.bytes as f64 / rates.sum::<f64>()) as u64
    }

    /// It visits only the machines that took part.
    pub fn describe(&self, machines: &Machines) -> Phase {
        let [half_us, most_us, last_us] = self.times();
        let second = |us: u64| (self.phase.began_us + us + SAMPLE_LAG_US) / SECOND_US;
        let mut phase = Phase { half_us, most_us, last_us, ..self.phase.clone() };
        let mut finished = Vec::from_iter(&self.finished);
        finished.sort_by_key(|(_, finish)| Reverse(finish.0));
        let parts = Vec::from_iter(finished.into_iter().map(|(name, &(_, bytes))| {
            let machine = machines.all().get(name);
            let until =
                |us| machine.map(|it| it.during(second(0)..=second(us))).unwrap_or_default();
            phase.usage += until(most_us);
            Part { name, machine, usage: until(last_us), bytes }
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

/// Says what sets each of the first few parts apart from the median one.
pub(super) fn explain_first(parts: &[Part<'_>]) -> Vec<(MachineName, String)> {
    let median = |of: &dyn Fn(&Part<'_>) -> u64| percentile(parts.iter().map(of), 50);
    let partitions = |part: &Part<'_>| part.machine.map_or(0, |it| it.partitions as u64);
    let percents = |Part { usage: it, .. }: &Part<'_>| {
        [it.stolen_us, it.computing_us, it.sending_us, it.disk_us].map(|us| 100.0 * it.share(us))
    };
    let usual = [0, 1, 2, 3].map(|index| median(&|part| percents(part)[index].round() as u64));
    let (bytes, held) = (median(&|part| part.bytes), median(&partitions));
    let explain = |part: &Part<'_>| {
        let computed = format!("it computed, with {} partitions against {held},", partitions(part));
        let uses = ["its CPU was stolen", &computed, "it was sending", "its disk was busy"];
        let uses = uses.into_iter().zip(percents(part)).zip(usual);
        let uses = uses.filter(|&((_, own), usual)| own >= usual as f64 + 100.0 * SHARE_EXCESS_MIN);
        let mut reasons = Vec::from_iter(uses.map(|((what, own), usual)| {
            format!("{what} for {own:.0}% of the time, against {usual}% on the median machine")
        }));
        if part.bytes as f64 > bytes as f64 * BYTES_RATIO_MIN {
            reasons.push(format!("it stored {}, against {}", size(part.bytes), size(bytes)));
        }
        let waited = "it did as the median machine, and otherwise waited";
        (part.name.clone(), if reasons.is_empty() { waited.into() } else { reasons.join("; ") })
    };
    parts.iter().take(NAMED_MAX).map(explain).collect()
}
