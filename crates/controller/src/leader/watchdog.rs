//! Ends a hang in which every member is alive (`journal/hangs.md`). No fault should ever need it.

use std::collections::BTreeMap;

use stencil_model::Iteration;
use stencil_protocol::worker::{Pulse, ToWorker};
use stencil_protocol::{MemberId, Position};

use super::why::{describe, name_of, rank};
use super::{Conductor, Scene, list};
use crate::state::AttemptOp;

/// A job that advances more often than this is never probed.
const PROBE_EVERY_MS: u64 = 10_000;
/// This many rounds in a row with nothing done make a hang. Together they take twice as long as
/// the slowest timeout of a connection, which explains a stall better.
const STILL_ROUNDS_MAX: u32 = 6;

/// What the job waits for its members to do.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Awaited {
    grant: Option<Position>,
    fetch: Option<Position>,
    replay: bool,
}

/// Starts afresh whenever the job advances.
#[derive(Default)]
pub(super) struct Watchdog {
    awaited: Awaited,
    next_round_ms: u64,
    /// The answers in this round, and in the one before.
    pulses: BTreeMap<MemberId, Pulse>,
    earlier: BTreeMap<MemberId, Pulse>,
    still_rounds: u32,
}

impl Watchdog {
    pub fn on_pulse(&mut self, member: MemberId, pulse: Pulse) {
        self.pulses.insert(member, pulse);
    }

    /// Ends a round. A member that did not answer may be reading a large grant, so that is no hang.
    fn count_round(&mut self, members: usize) {
        let is_still = self.pulses.len() == members
            && self.pulses == self.earlier
            && self.pulses.values().all(|pulse| !pulse.is_busy);
        self.still_rounds = if is_still { self.still_rounds + 1 } else { 0 };
        self.earlier = std::mem::take(&mut self.pulses);
    }
}

impl Conductor {
    pub fn watch_for_hang(&mut self, scene: &mut Scene) {
        let (awaited, next_round_ms) = (self.awaited(scene), scene.now_ms + PROBE_EVERY_MS);
        let watchdog = &mut self.view.watchdog;
        if awaited != watchdog.awaited || awaited == Awaited::default() {
            return *watchdog = Watchdog { awaited, next_round_ms, ..Watchdog::default() };
        }
        if scene.now_ms < watchdog.next_round_ms {
            return;
        }
        watchdog.next_round_ms = next_round_ms;
        watchdog.count_round(self.view.seats.all.len());
        if watchdog.still_rounds == STILL_ROUNDS_MAX {
            let (iteration, reason) = self.diagnose(scene);
            scene.out.propose_for_attempt(scene.job, AttemptOp::Hung(iteration, reason));
            return self.view.alarm.raise(format!("the job hung in iteration {iteration}"));
        }
        for member in self.view.seats.all.keys().copied().collect::<Vec<_>>() {
            self.tell_member(scene, member, ToWorker::Probe(scene.job.seat(member)));
        }
    }

    /// Nothing, while the leader knows of a reason for delay.
    fn awaited(&self, scene: &Scene) -> Awaited {
        let (view, seats) = (&self.view, &self.view.seats);
        if view.alarm.is_raised() || !seats.absent.is_empty() || !seats.held_back.is_empty() {
            return Awaited::default();
        }
        let replay = scene.job.run.replaying.is_some();
        Awaited { grant: view.watermark.lowest(), fetch: self.awaited_fetch(), replay }
    }

    /// Where the job is stuck, and what to tell the user.
    fn diagnose(&self, scene: &Scene) -> (Iteration, String) {
        let (job, pulses) = (scene.job, &self.view.watchdog.earlier);
        let waits = pulses.iter().filter_map(|(&id, pulse)| Some((id, pulse.wait.as_ref()?)));
        let unseated = pulses.iter().filter(|(_, pulse)| pulse.wait.is_none());
        let unseated = list(unseated.map(|(&id, _)| name_of(job, id)));
        let (iteration, cause) = match waits.min_by_key(|(_, wait)| rank(wait)) {
            Some((id, wait)) if unseated.is_empty() => {
                (wait.iteration, format!("furthest behind is {}", describe(job, id, wait)))
            }
            _ => (job.run.committed_mark.iteration, format!("{unseated} never joined")),
        };
        let seconds = u64::from(STILL_ROUNDS_MAX) * PROBE_EVERY_MS / 1000;
        (iteration, format!("no worker had anything to do for {seconds} s, and {cause}"))
    }
}
