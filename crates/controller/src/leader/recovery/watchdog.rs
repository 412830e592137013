//! Decides when to probe the ranks of a job that is not advancing, and finds from their replies
//! a hang in which every rank is alive (`journal/hangs.md`).

use std::collections::{BTreeMap, BTreeSet};

use stencil_model::Iteration;
use stencil_protocol::words::list;
use stencil_protocol::worker::{Cause, ProbeReply};
use stencil_protocol::{Position, RankId};

use crate::leader::observe::waits::{describe, name_of};
use crate::state::Job;

/// This many rounds in a row with nothing done make a hang. Together they take longer than the
/// slowest timeout of a connection, which explains a stall better, and leave time to recover within
/// the bound of promise 9. The number doubles with each hang in a row, so a message that a proxy
/// passes on very slowly gets through in the end.
const STILL_ROUNDS_FIRST: u64 = 8;
/// A rank that ignores more rounds than this is deadlocked.
const IGNORED_ROUNDS_FIRST: u64 = 12;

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

    /// Whether this rank has ignored too many rounds. It gets twice as many after each
    /// attempt that has committed nothing, in case it is only slow to read its grant.
    pub fn is_mute(&self, rank: RankId, futile_attempts: u32) -> bool {
        let ignored = self.rounds - self.replied_in.get(&rank).copied().unwrap_or(0);
        ignored > IGNORED_ROUNDS_FIRST << futile_attempts.min(32)
    }

    /// The links that have swallowed a message of a job that has hung, each from the rank that waits
    /// to the rank that it waits for. A rank that is no further back has sent what it owes.
    pub fn wedged_links(&self) -> BTreeSet<(RankId, RankId)> {
        let wait_of = |rank: RankId| self.earlier.get(&rank)?.wait.as_ref();
        let links = self.earlier.keys().filter_map(|&rank| {
            let own = wait_of(rank)?;
            let (Cause::Halo { rank: peer, .. } | Cause::Reduction(peer) | Cause::Move(peer)) =
                own.cause
            else {
                return None;
            };
            let theirs = wait_of(peer).filter(|_| peer != rank)?;
            // In one reduction, a rank may owe nothing yet because it waits for a third.
            let awaits_third = matches!(theirs.cause, Cause::Reduction(third) if third != rank);
            (theirs.tick > own.tick || (theirs.tick == own.tick && !awaits_third))
                .then_some((rank, peer))
        });
        links.collect()
    }

    /// If the job has hung: in which iteration, and what to tell the user.
    pub fn hang(&self, job: &Job, round_ms: u64) -> Option<(Iteration, String)> {
        if self.still_rounds < STILL_ROUNDS_FIRST << job.events.hangs_in_a_row().min(32) {
            return None;
        }
        let waits = self.earlier.iter().filter_map(|(&id, reply)| Some((id, reply.wait.as_ref()?)));
        let unassigned = self.earlier.iter().filter(|(_, reply)| reply.wait.is_none());
        let unassigned = list(unassigned.map(|(&id, _)| name_of(job, id)));
        let (iteration, cause) = match waits.min_by_key(|(_, wait)| wait.urgency()) {
            Some((id, wait)) if unassigned.is_empty() => {
                (wait.iteration, format!("furthest behind is {}", describe(job, id, wait)))
            }
            _ => (job.run.committed_mark.iteration, format!("{unassigned} never joined")),
        };
        let seconds = self.still_rounds * round_ms / 1000;
        Some((iteration, format!("no worker had anything to do for {seconds} s, and {cause}")))
    }
}
