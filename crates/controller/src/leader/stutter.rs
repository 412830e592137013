//! Finds machines that keep stopping, each time for less than the failure timeout.
//!
//! Two things count as lost time: pauses that a worker measured in itself, and long gaps between
//! a machine's messages. Waiting for a CPU is neither, so a machine that is only slow or crowded is
//! left to the balancer. Whatever most machines lose alike is held against none of them.

use std::collections::{BTreeMap, VecDeque};

use stencil_protocol::MachineName;

use super::tolerances::Tolerances;

/// A machine must lose time in each of this many windows, so that one bad moment is not enough.
const WINDOWS: u64 = 3;

/// The time that each machine has lost lately.
pub(super) struct StutterDetector {
    tolerances: Tolerances,
    machines: BTreeMap<MachineName, Record>,
}

#[derive(Default)]
struct Record {
    heard_ms: Option<u64>,
    /// Whether its workers have been pinged since then.
    was_pinged: bool,
    pauses: Intervals,
    gaps: Intervals,
}

/// Stretches of time that do not overlap, oldest first.
#[derive(Default)]
struct Intervals(VecDeque<(u64, u64)>);

impl Intervals {
    /// Adds one that ends now. The workers of a machine report the same pause, which counts once.
    fn add(&mut self, length_ms: u64, now_ms: u64, keep_ms: u64) {
        let latest_end = self.0.back().map_or(0, |&(_, end)| end);
        self.0.push_back((now_ms.saturating_sub(length_ms).max(latest_end), now_ms));
        while self.0.pop_front_if(|(_, end)| *end + keep_ms < now_ms).is_some() {}
    }

    fn overlap_ms(&self, from: u64, until: u64) -> u64 {
        self.0.iter().map(|&(start, end)| end.min(until).saturating_sub(start.max(from))).sum()
    }
}

impl StutterDetector {
    pub fn new(tolerances: Tolerances) -> Self {
        Self { tolerances, machines: BTreeMap::new() }
    }

    /// The machine's node has connected. Its absence until now was a failure, and not a gap.
    pub fn on_connected(&mut self, machine: &MachineName, now_ms: u64) {
        self.machines.entry(machine.clone()).or_default().heard_ms = Some(now_ms);
    }

    /// The machine's node, or one of its workers, has sent a message.
    pub fn on_heard(&mut self, machine: &MachineName, now_ms: u64) {
        let Tolerances { gap_min_ms, gap_allowance_ms, stutter_window_ms, .. } = self.tolerances;
        let Some(record) = self.machines.get_mut(machine) else { return };
        let gap_ms = now_ms - record.heard_ms.replace(now_ms).unwrap_or(now_ms);
        record.was_pinged = false;
        if gap_ms >= gap_min_ms {
            record.gaps.add(gap_ms - gap_allowance_ms, now_ms, WINDOWS * stutter_window_ms);
        }
    }

    /// The machines that have just missed a heartbeat. Their workers should be pinged, since a node
    /// that is held up by itself holds no job up.
    pub fn take_quiet(&mut self, now_ms: u64) -> impl Iterator<Item = &MachineName> {
        let allowance_ms = self.tolerances.gap_allowance_ms;
        self.machines.iter_mut().filter_map(move |(machine, record)| {
            let is_quiet = now_ms - record.heard_ms? >= allowance_ms;
            (is_quiet && !std::mem::replace(&mut record.was_pinged, true)).then_some(machine)
        })
    }

    /// One of the machine's workers has just woken from a pause.
    pub fn on_paused(&mut self, machine: &MachineName, pause_ms: u64, now_ms: u64) {
        let window_ms = self.tolerances.stutter_window_ms;
        if let Some(record) = self.machines.get_mut(machine) {
            // A longer one is no stutter, and must not fill every window by itself.
            record.pauses.add(pause_ms.min(window_ms / 2), now_ms, WINDOWS * window_ms);
        }
    }

    /// Those of `connected` that stutter, with the share of time that each loses beyond a typical
    /// machine. The worst comes first.
    pub fn stuttering<'a>(
        &self,
        connected: impl Iterator<Item = &'a MachineName>,
        now_ms: u64,
    ) -> Vec<(&'a MachineName, f64)> {
        let mut shares = self.excess(connected, |machine| {
            let windows = (0..WINDOWS).map(|age| self.lost_share(machine, age, now_ms));
            windows.fold(1.0, f64::min)
        });
        shares.retain(|(_, share)| *share >= self.tolerances.stutter_share_min);
        shares.reverse();
        shares
    }

    /// Those of `connected` that lost noticeable time in the latest window.
    pub fn unsteady<'a>(
        &self,
        connected: impl Iterator<Item = &'a MachineName>,
        now_ms: u64,
    ) -> Vec<&'a MachineName> {
        let shares = self.excess(connected, |machine| self.lost_share(machine, 0, now_ms));
        let is_unsteady = |(_, share): &(_, f64)| *share >= self.tolerances.steady_share_max;
        shares.into_iter().filter(is_unsteady).map(|(machine, _)| machine).collect()
    }

    /// The share of the latest window that a machine lost.
    pub fn latest_share(&self, machine: &MachineName, now_ms: u64) -> f64 {
        self.lost_share(machine, 0, now_ms)
    }

    /// Each machine's share less the median, in rising order.
    fn excess<'a>(
        &self,
        machines: impl Iterator<Item = &'a MachineName>,
        share: impl Fn(&MachineName) -> f64,
    ) -> Vec<(&'a MachineName, f64)> {
        let mut shares: Vec<_> = machines.map(|machine| (machine, share(machine))).collect();
        shares.sort_by(|a, b| a.1.total_cmp(&b.1));
        let median = shares.get(shares.len().saturating_sub(1) / 2).map_or(0.0, |median| median.1);
        shares.iter_mut().for_each(|(_, share)| *share -= median);
        shares
    }

    /// What a machine lost of the window that ended `age` windows ago.
    fn lost_share(&self, machine: &MachineName, age: u64, now_ms: u64) -> f64 {
        let Some(record) = self.machines.get(machine) else { return 0.0 };
        let window_ms = self.tolerances.stutter_window_ms;
        let until = now_ms.saturating_sub(age * window_ms);
        let lost =
            |kind: &Intervals| kind.overlap_ms(until.saturating_sub(window_ms), until) as f64;
        lost(&record.pauses).max(lost(&record.gaps) * self.tolerances.gap_weight) / window_ms as f64
    }
}
