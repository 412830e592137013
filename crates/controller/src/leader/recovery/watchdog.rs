//! Decides when to probe the ranks of a job that is not advancing, and finds from their replies
//! a hang in which every rank is alive (`journal/hangs.md`).

use std::collections::BTreeMap;

use stencil_model::Iteration;
use stencil_protocol::words::list;
use stencil_protocol::worker::ProbeReply;
use stencil_protocol::{Position, RankId};

use crate::leader::observe::waits::{describe, name_of, urgency};
use crate::state::Job;

/// This many rounds in a row with nothing done make a hang. Together they take twice as long as
/// the slowest timeout of a connection, which explains a stall better. The number doubles with each
/// hang in a row, so a message on a link that is merely very slow gets through in the end.
const STILL_ROUNDS_FIRST: u64 = 12;

/// The grant and the fetch that the job waits for its ranks to finish.
pub type Awaited = [Option<Position>; 2];

/// The probes of one stall. It starts afresh whenever the job advances.
#[derive(Default)]
pub struct Watchdog {
    awaited: Awaited,
    next_round_ms: u64,
    /// The replies in this round, and in the one before.
    replies: BTreeMap<RankId, ProbeReply>,
    earlier: BTreeMap<RankId, ProbeReply>,
    still_rounds: u64,
    /// How many rounds have begun, and the latest in which each rank replied.
    rounds: u64,
    replied_in: BTreeMap<RankId, u64>,
    /// Whether the latest round that every rank answered found one of them busy.
    is_any_busy: Option<bool>,
}

impl Watchdog {
    pub fn on_reply(&mut self, rank: RankId, reply: ProbeReply, ranks: usize) {
        self.replies.insert(rank, reply);
        self.replied_in.insert(rank, self.rounds);
        if self.replies.len() == ranks {
            self.is_any_busy = Some(self.replies.values().any(|reply| reply.is_busy));
        }
    }

    pub fn is_any_busy(&self) -> Option<bool> {
        self.is_any_busy
    }

    /// Returns whether the job waits for nothing, or for something new. Probes then begin at `first_ms`.
    pub fn note_awaited(&mut self, awaited: Awaited, first_ms: u64) -> bool {
        let has_advanced = awaited != self.awaited || awaited == [None; 2];
        if has_advanced {
            *self = Self { awaited, next_round_ms: first_ms, ..Self::default() };
        }
        has_advanced
    }

    /// Ends a round if one is due, and returns whether it did. A rank that did not reply may be
    /// reading a large grant, so that is no hang.
    pub fn end_round(&mut self, ranks: usize, now_ms: u64, round_ms: u64) -> bool {
        if now_ms < self.next_round_ms {
            return false;
        }
        let is_still = self.replies.len() == ranks
            && self.replies == self.earlier
            && self.replies.values().all(|reply| !reply.is_busy);
        self.still_rounds = if is_still { self.still_rounds + 1 } else { 0 };
        self.rounds += 1;
        (self.earlier, self.next_round_ms) = (std::mem::take(&mut self.replies), now_ms + round_ms);
        true
    }

    /// Whether this rank has ignored as many rounds as make a hang. It gets twice as many after each
    /// attempt that has committed nothing, in case it is only slow to read its grant.
    pub fn is_mute(&self, rank: RankId, futile_attempts: u32) -> bool {
        let ignored = self.rounds - self.replied_in.get(&rank).copied().unwrap_or(0);
        ignored > STILL_ROUNDS_FIRST << futile_attempts.min(32)
    }

    /// If the job has hung: in which iteration, and what to tell the user.
    pub fn hang(&self, job: &Job, round_ms: u64) -> Option<(Iteration, String)> {
        if self.still_rounds < STILL_ROUNDS_FIRST << job.events.hangs_in_a_row().min(32) {
            return None;
        }
        let waits = self.earlier.iter().filter_map(|(&id, reply)| Some((id, reply.wait.as_ref()?)));
        let unassigned = self.earlier.iter().filter(|(_, reply)| reply.wait.is_none());
        let unassigned = list(unassigned.map(|(&id, _)| name_of(job, id)));
        let (iteration, cause) = match waits.min_by_key(|(_, wait)| urgency(wait)) {
            Some((id, wait)) if unassigned.is_empty() => {
                (wait.iteration, format!("furthest behind is {}", describe(job, id, wait)))
            }
            _ => (job.run.committed_mark.iteration, format!("{unassigned} never joined")),
        };
        let seconds = self.still_rounds * round_ms / 1000;
        Some((iteration, format!("no worker had anything to do for {seconds} s, and {cause}")))
    }
}
