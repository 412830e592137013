//! Keeps Raft's fixed timers from starving a cluster in which every quorum is slow.
//!
//! None of this has any effect while round trips are short, and no commit rests on it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use openraft::Instant as _;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::member::Member;
use crate::raft::link::TIMEOUT;
use crate::raft::machine::metrics;
use crate::{MemberId, Timing};

/// The round trips of the heartbeats to one follower.
///
/// Raft takes writes only within a lease of when a heartbeat that has been answered was *sent*. A slow
/// follower can never meet that. So while it keeps answering, Raft is told at once that it has.
#[derive(Default)]
pub(super) struct Pulse {
    last_round_trip: Duration,
    vouches_until: Option<Instant>,
}

impl Pulse {
    /// `round_trip` is `None` unless the follower has accepted the heartbeat.
    pub fn on_heartbeat(&mut self, round_trip: Option<Duration>, timing: Timing) {
        let round_trip = round_trip.unwrap_or_default();
        // One slow answer may be chance, or a new connection.
        let usual = std::mem::replace(&mut self.last_round_trip, round_trip).min(round_trip);
        self.vouches_until =
            (usual > timing.lease * 3 / 8).then(|| Instant::now() + usual + timing.lease);
    }

    /// Whether the follower is slow, and its next answer is not overdue.
    pub fn vouches(&self) -> bool {
        self.vouches_until.is_some_and(|end| Instant::now() < end)
    }
}

/// What the other members have really answered.
#[derive(Default)]
pub(crate) struct Answers {
    /// The Raft term of the newest message by which each has followed this member, and when that was sent.
    followed: watch::Sender<BTreeMap<MemberId, (u64, Instant)>>,
    /// How long each took over its last pre-vote. A vote takes as long.
    pre_votes: Mutex<BTreeMap<MemberId, Duration>>,
}

impl Answers {
    pub fn on_followed(&self, by: MemberId, raft_term: u64, sent: Instant) {
        self.followed.send_modify(|followed| {
            let newest = followed.entry(by).or_insert((raft_term, sent));
            *newest = (raft_term, sent).max(*newest);
        });
    }

    /// `took` is `None` if it did not answer.
    pub fn on_pre_vote(&self, by: MemberId, took: Option<Duration>) {
        self.pre_votes.lock().insert(by, took.unwrap_or_default());
    }
}

impl Member {
    /// Whether a quorum follows this member in `raft_term`, by messages that were sent after `began`.
    /// Raft's own check of that may rest on a [`Pulse`].
    pub async fn is_followed_since(&self, raft_term: u64, began: Instant) -> bool {
        let (membership, own_id) = (self.membership(), self.id());
        let mut followed = self.answers.followed.subscribe();
        let quorum = followed.wait_for(|followed| {
            let is_fresh = |(term, sent): &(u64, Instant)| *term == raft_term && *sent >= began;
            let follows = |id: &&MemberId| **id == own_id || followed.get(id).is_some_and(is_fresh);
            (membership.get_joint_config().iter())
                .all(|voters| 2 * voters.iter().filter(follows).count() > voters.len())
        });
        matches!(tokio::time::timeout(2 * TIMEOUT, quorum).await, Ok(Ok(_)))
    }

    /// Whether a pre-vote that `took` so long must not count. Raft asks for them again and again, and
    /// each grant would begin another election before the last could end.
    pub(super) fn is_pre_vote_untimely(&self, mut took: Duration) -> bool {
        let contact = self.raft().and_then(|raft| metrics(raft).last_leader_contact);
        if contact.is_some_and(|at| at.elapsed() < took) {
            return true;
        }
        let (membership, pool) = (self.membership(), &self.witnesses);
        if !self.witness_lists().is_write_quorum(|id| pool.is_connected(id) && pool.may_answer(id))
        {
            // Then an election waits for the slowest voter.
            let pre_votes = self.answers.pre_votes.lock();
            let times = membership.voter_ids().filter_map(|id| pre_votes.get(&id).copied());
            took = times.fold(took, Duration::max);
        }
        // The votes take as long, and so do the winner's first heartbeats. If the votes were split,
        // the members stand again in turn.
        let turn = membership.voter_ids().filter(|id| *id < self.id()).count() as u32 + 1;
        self.store
            .election_began()
            .is_some_and(|at| at.elapsed() < 2 * turn * took.min(2 * TIMEOUT))
    }
}
