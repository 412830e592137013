//! Probes the ranks of a job that is not advancing, to find two things: a hang in which every rank
//! is alive (`journal/hangs.md`), and tasks that are stuck, which `overruns` judges.
//!
//! Neither can be told for certain from a long wait. So the watchdog only ever causes a rollback,
//! only when that can be carried out, and it waits longer after each one that did not help.

use std::collections::BTreeMap;

use stencil_model::Iteration;
use stencil_protocol::node::ToNode;
use stencil_protocol::worker::{ProbeReply, ToWorker};
use stencil_protocol::{Position, RankId};

use super::tolerances::Tolerances;
use super::why::{describe, name_of, urgency};
use super::{JobCoordinator, Scene, list};
use crate::state::AttemptOp;

/// This many rounds in a row with nothing done make a hang. Together they take twice as long as
/// the slowest timeout of a connection, which explains a stall better. The number doubles with each
/// hang in a row, so a message on a link that is merely very slow gets through in the end.
const STILL_ROUNDS_FIRST: u64 = 12;

/// What the job waits for its ranks to do.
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
    probe_replies: BTreeMap<RankId, ProbeReply>,
    earlier: BTreeMap<RankId, ProbeReply>,
    still_rounds: u64,
}

impl Watchdog {
    /// Ends a round. A rank that did not answer may be reading a large grant, so that is no hang.
    fn count_round(&mut self, ranks: usize) {
        let is_still = self.probe_replies.len() == ranks
            && self.probe_replies == self.earlier
            && self.probe_replies.values().all(|probe_reply| !probe_reply.is_busy);
        self.still_rounds = if is_still { self.still_rounds + 1 } else { 0 };
        self.earlier = std::mem::take(&mut self.probe_replies);
    }
}

impl JobCoordinator {
    pub fn on_probe_reply(&mut self, scene: &mut Scene, rank: RankId, probe_reply: ProbeReply) {
        self.overruns.on_probe_reply(rank, &probe_reply, scene.now_ms);
        self.view.watchdog.probe_replies.insert(rank, probe_reply);
        let tolerances = Tolerances::new(scene.timeouts);
        if let Some(reason) = self.overruns.judge(rank, tolerances, || scene.can_roll_back())
            && let Some(worker) = scene.job.allocation.get(rank).map(|rank| &rank.info)
            && let Some(conn) = scene.registry.node_conn(&worker.name.machine)
        {
            let incarnation = worker.incarnation;
            self.view.fault_set.restarted.insert(rank);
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
        watchdog.count_round(self.view.assignments.all.len());
        let rounds_max = STILL_ROUNDS_FIRST << scene.job.hangs_in_a_row().min(32);
        if watchdog.still_rounds >= rounds_max && scene.can_roll_back() {
            let (iteration, reason) = self.diagnose(scene);
            scene.out.propose_for_attempt(scene.job, AttemptOp::Hung(iteration, reason));
            return self.view.fault_set.raise(format!("the job hung in iteration {iteration}"));
        }
        for rank in self.view.assignments.all.keys().copied().collect::<Vec<_>>() {
            self.tell_rank(scene, rank, ToWorker::Probe(scene.job.assignment(rank)));
        }
    }

    /// Nothing, while the leader knows of a reason for delay.
    fn awaited(&self) -> Awaited {
        let (view, assignments) = (&self.view, &self.view.assignments);
        if view.fault_set.is_raised()
            || !assignments.absent.is_empty()
            || !assignments.held_back.is_empty()
        {
            return Awaited::default();
        }
        Awaited { grant: view.watermark.lowest(), fetch: self.awaited_fetch() }
    }

    /// Where the job is stuck, and what to tell the user.
    fn diagnose(&self, scene: &Scene) -> (Iteration, String) {
        let (job, probe_replies) = (scene.job, &self.view.watchdog.earlier);
        let waits = probe_replies
            .iter()
            .filter_map(|(&id, probe_reply)| Some((id, probe_reply.wait.as_ref()?)));
        let unassigned = probe_replies.iter().filter(|(_, probe_reply)| probe_reply.wait.is_none());
        let unassigned = list(unassigned.map(|(&id, _)| name_of(job, id)));
        let (iteration, cause) = match waits.min_by_key(|(_, wait)| urgency(wait)) {
            Some((id, wait)) if unassigned.is_empty() => {
                (wait.iteration, format!("furthest behind is {}", describe(job, id, wait)))
            }
            _ => (job.run.committed_mark.iteration, format!("{unassigned} never joined")),
        };
        let seconds =
            self.view.watchdog.still_rounds * Tolerances::new(scene.timeouts).probe_every_ms / 1000;
        (iteration, format!("no worker had anything to do for {seconds} s, and {cause}"))
    }
}
