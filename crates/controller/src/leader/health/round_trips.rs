//! Finds the machines whose network is slow, and holds the time for which their jobs wait against
//! them (`journal/bugs/simulator-slow-network-stays-in.md`).
//!
//! Only the quickest of a machine's recent answers counts, so load that comes and goes does not. A
//! job that keeps a worker busy loses nothing, however slow the network is.

use std::collections::VecDeque;

use stencil_protocol::MachineName;
use stencil_protocol::worker::ToWorker;

use super::{Health, Review};
use crate::leader::Output;
use crate::state::Job;

/// A machine is distant if its round trips all take this much longer than a typical machine's.
pub const DISTANT_MS: u64 = 100;
/// It is late if they take this much longer.
const LATE_MS: u64 = 4;
/// Round trips are timed only while a job waits for this share of its time, or a machine is quarantined.
const TIMED_SHARE_MIN: f64 = 0.25;

/// The pings of one machine. They carry no number, so a doubt always shortens a round trip.
#[derive(Default)]
pub struct RoundTrips {
    unanswered: u32,
    pinged_ms: u64,
    /// When each recent one ended, and how long it took.
    timed: VecDeque<(u64, u64)>,
}

impl RoundTrips {
    pub fn on_ping(&mut self, now_ms: u64) {
        (self.unanswered, self.pinged_ms) = (self.unanswered.saturating_add(1), now_ms);
    }

    /// Whether an answer may be on its way. Another ping would not be answered sooner, and would
    /// keep this one from being timed.
    pub fn is_awaited(&self, window_ms: u64, now_ms: u64) -> bool {
        self.unanswered > 0 && now_ms <= self.pinged_ms + window_ms
    }

    fn on_pong(&mut self, now_ms: u64) {
        if self.unanswered == 1 {
            self.timed.push_back((now_ms, now_ms - self.pinged_ms));
        }
        self.unanswered = self.unanswered.saturating_sub(1);
    }

    /// Forgets what is older than a window, unanswered pings too. Returns the least of the rest,
    /// unless there is only one.
    fn review(&mut self, window_ms: u64, now_ms: u64) -> Option<u64> {
        while self.timed.pop_front_if(|(at_ms, _)| *at_ms + window_ms < now_ms).is_some() {}
        if self.pinged_ms + window_ms < now_ms {
            self.unanswered = 0;
        }
        self.timed.iter().map(|&(_, ms)| ms).min().filter(|_| self.timed.len() > 1)
    }
}

impl Health {
    /// One of the machine's workers has answered a ping.
    pub fn on_pong(&mut self, machine: &MachineName, now_ms: u64) {
        self.record_of(machine).round_trips.on_pong(now_ms);
    }

    /// Whether the machine's round trips are far longer than a typical machine's.
    pub fn is_distant(&self, machine: &MachineName) -> bool {
        self.machines.get(machine).is_some_and(|it| it.distant_ms.is_some())
    }

    /// Whether they are long enough to explain waits for it.
    pub fn is_late(&self, machine: &MachineName) -> bool {
        self.machines.get(machine).is_some_and(|it| it.is_late)
    }

    /// Judges the round trips so far, and starts the next if they matter.
    pub(super) fn review_round_trips(&mut self, review: Review, out: &mut Output) {
        let Review { state, registry, needs, now, .. } = review;
        let window_ms = self.tolerances.stutter_window_ms;
        let elapsed_ms = now.ms - std::mem::replace(&mut self.round_trips_reviewed_ms, now.ms);
        let shares = state.live.values().map(|job| (job, needs(job.id).waiting_share));
        let waiting: Vec<_> = shares.filter(|&(_, share)| share >= TIMED_SHARE_MIN).collect();
        let is_timing =
            !waiting.is_empty() || state.excluded.keys().any(|name| state.is_quarantined(name));

        let records = self.machines.values_mut();
        let (from_leader, from_peers): (Vec<_>, Vec<_>) = records
            .map(|it| {
                (it.round_trips.review(window_ms, now.ms), it.link_trips.review(window_ms, now.ms))
            })
            .unzip();
        let beyond = |margin_ms| {
            let both =
                above_typical(&from_leader, margin_ms).zip(above_typical(&from_peers, margin_ms));
            both.map(|(one, other)| one.or(other))
        };
        let distances = beyond(DISTANT_MS).zip(beyond(LATE_MS));
        for ((machine, record), (distant_ms, late_ms)) in self.machines.iter_mut().zip(distances) {
            record.distant_ms = distant_ms;
            // The last finding stands while nothing is timed.
            record.is_late = late_ms.is_some() || (record.is_late && !is_timing);
            let is_held_up = |job: &Job| job.allocation.has_ranks_on(machine);
            if record.distant_ms.is_some()
                && let Some(share) =
                    waiting.iter().filter(|it| is_held_up(it.0)).map(|it| it.1).reduce(f64::max)
            {
                let lost_ms = share * elapsed_ms.min(window_ms / 2) as f64;
                record.on_delayed(lost_ms as u64, now.ms, window_ms);
            }
            if is_timing
                && record.round_trips.unanswered == 0
                && let Some(worker) = registry.usable_on(machine)
            {
                record.round_trips.on_ping(now.ms);
                registry.tell_worker(out, worker, ToWorker::Ping);
            }
        }
        if is_timing {
            self.time_links(review, out);
        }
    }

    /// Has each machine test its link to one other. With two, a slow link would blame neither.
    fn time_links(&mut self, Review { registry, now, .. }: Review, out: &mut Output) {
        let workers = registry.worker_machines().filter_map(|it| registry.usable_on(it));
        let workers = Vec::from_iter(workers);
        let names = Vec::from_iter(workers.iter().map(|it| &it.name.machine));
        for (own, worker) in workers.iter().enumerate().filter(|_| names.len() > 2) {
            if let Some(peer) = self.record_of(names[own]).link_trips.begin(&names, own, now.ms) {
                let test = ToWorker::TestLink { address: workers[peer].address };
                registry.tell_worker(out, worker, test);
            }
        }
    }
}

/// Keeps those of the machines' least round trips that are above the median by at least `margin_ms`.
fn above_typical(least: &[Option<u64>], margin_ms: u64) -> impl Iterator<Item = Option<u64>> {
    let mut known: Vec<_> = least.iter().flatten().copied().collect();
    known.sort_unstable();
    let typical_ms = known.get(known.len().saturating_sub(1) / 2).copied().unwrap_or(0);
    // Long round trips vary more, and fewer of them fit in a window.
    let margin_ms = margin_ms.max(typical_ms / 2);
    least.iter().map(move |it| it.filter(|&ms| ms >= typical_ms + margin_ms))
}
