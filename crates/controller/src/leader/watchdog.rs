//! Ends a hang in which every member is alive (`journal/hangs.md`). No fault should ever need it.
//! The same probes find tasks that are stuck, which `overruns` judges.

use std::collections::BTreeMap;

use stencil_model::Iteration;
use stencil_protocol::node::ToNode;
use stencil_protocol::worker::{Pulse, ToWorker};
use stencil_protocol::{MemberId, Position};

use super::tolerances::Tolerances;
use super::why::{describe, name_of, rank};
use super::{Conductor, Scene, list};
use crate::state::AttemptOp;

/// This many rounds in a row with nothing done make a hang. Together they take twice as long as
/// the slowest timeout of a connection, which explains a stall better.
const STILL_ROUNDS_MAX: u32 = 12;

/// What the job waits for its members to do.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Awaited {
    grant: Option<Position>,
    fetch: Option<Position>,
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
    pub fn on_pulse(&mut self, scene: &mut Scene, rank: MemberId, pulse: Pulse) {
        self.overruns.on_pulse(rank, &pulse, scene.now_ms);
        self.view.watchdog.pulses.insert(rank, pulse);
        if let Some(reason) = self.overruns.judge(rank, Tolerances::new(scene.timeouts))
            && let Some(worker) = scene.job.crew.get(rank).map(|rank| &rank.info)
            && let Some(conn) = scene.roster.node_conn(&worker.name.machine)
        {
            let incarnation = worker.incarnation;
            scene.out.tell_node(conn, ToNode::KillWorker { incarnation, reason });
        }
    }

    pub fn watch_for_hang(&mut self, scene: &mut Scene) {
        let next_round_ms = scene.now_ms + Tolerances::new(scene.timeouts).probe_every_ms;
        let awaited = self.awaited();
        let watchdog = &mut self.view.watchdog;
        if awaited != watchdog.awaited || awaited == Awaited::default() {
            self.overruns.on_progress();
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
    fn awaited(&self) -> Awaited {
        let (view, seats) = (&self.view, &self.view.seats);
        if view.alarm.is_raised() || !seats.absent.is_empty() || !seats.held_back.is_empty() {
            return Awaited::default();
        }
        Awaited { grant: view.watermark.lowest(), fetch: self.awaited_fetch() }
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
        let seconds =
            u64::from(STILL_ROUNDS_MAX) * Tolerances::new(scene.timeouts).probe_every_ms / 1000;
        (iteration, format!("no worker had anything to do for {seconds} s, and {cause}"))
    }
}
