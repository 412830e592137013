//! The votes and acknowledgements that a candidate or leader has received in one Raft term.

use std::collections::{BTreeMap, BTreeSet};

use crate::rejoin::CatchUpPoint;
use crate::{LogId, MemberId, Membership, RunId};

/// A vote in a term, if it has no log position, or else an acknowledgement of entries up to that
/// position. Within a term, a greater promise includes all lesser ones.
pub type Promise = CatchUpPoint;

#[derive(Default)]
pub struct Tally {
    raft_term: u64,
    /// The greatest promise of each other member, and which run of that member made it.
    received: BTreeMap<MemberId, (RunId, Promise)>,
    /// The greatest promise of each that Raft may count.
    certified: BTreeMap<MemberId, Promise>,
    /// Members at whose address another identity has answered.
    wiped: BTreeSet<MemberId>,
    /// The greatest promise that the witnesses have recorded, or that may count without them.
    recorded: Option<Promise>,
}

/// Who votes, and what the candidate or leader itself has on its disk.
pub struct VoterSet {
    pub membership: Membership,
    own_id: MemberId,
    own_promise: Promise,
}

/// The grounds on which Raft may count a member's promises, up to the one named.
pub enum Certificate {
    /// It holds only if that member turns out, from now on, to be still in the same run.
    Witnessed(Promise),
    /// The term is over, or the member has restarted.
    Void,
}

impl Tally {
    pub fn raft_term(&self) -> u64 {
        self.raft_term
    }

    /// `durable` is the last entry on the disk of the member `own_id`, which keeps this tally.
    pub fn voter_set(
        &self,
        membership: Membership,
        own_id: MemberId,
        durable: Option<LogId>,
    ) -> VoterSet {
        let last_log_id = durable.filter(|id| id.leader_id.term == self.raft_term);
        VoterSet {
            membership,
            own_id,
            own_promise: Promise { raft_term: self.raft_term, last_log_id },
        }
    }

    /// Moves on to `raft_term` if that is later. Returns whether it is the present one now.
    pub fn enter(&mut self, raft_term: u64) -> bool {
        if raft_term > self.raft_term {
            *self = Self { raft_term, ..Self::default() };
        }
        raft_term == self.raft_term
    }

    pub fn on_promise(&mut self, from: MemberId, run: RunId, promise: Promise) {
        if self.enter(promise.raft_term) {
            self.wiped.remove(&from);
            let earlier = self.received_in(from, run).unwrap_or(promise);
            self.received.insert(from, (run, promise.max(earlier)));
        }
    }

    pub fn on_wiped(&mut self, member: MemberId, raft_term: u64) {
        if self.enter(raft_term) {
            self.wiped.insert(member);
        }
    }

    pub fn on_recorded(&mut self, promise: Promise) {
        if self.enter(promise.raft_term) {
            self.recorded = self.recorded.max(Some(promise));
        }
    }

    pub fn on_certified(&mut self, member: MemberId, promise: Promise) {
        if self.enter(promise.raft_term) {
            let certified = self.certified.entry(member).or_insert(promise);
            *certified = promise.max(*certified);
        }
    }

    /// The greatest promise that is recorded. A lone voter needs no other certificate.
    pub fn recorded(&self) -> Option<Promise> {
        self.recorded
    }

    pub fn is_certified(&self, member: MemberId, promise: Promise) -> bool {
        promise.raft_term == self.raft_term && self.certified.get(&member) >= Some(&promise)
    }

    /// The greatest promise from this very run of `member`.
    pub fn received_in(&self, member: MemberId, run: RunId) -> Option<Promise> {
        self.received.get(&member).filter(|(made_in, _)| *made_in == run).map(|(_, made)| *made)
    }

    fn promise_of(&self, member: MemberId, voter_set: &VoterSet) -> Option<Promise> {
        match member == voter_set.own_id {
            true => Some(voter_set.own_promise),
            false => self.received.get(&member).map(|(_, promise)| *promise),
        }
    }

    /// The greatest promise that every voter has made.
    pub fn unanimous(&self, voter_set: &VoterSet) -> Option<Promise> {
        voter_set.membership.voter_ids().map(|id| self.promise_of(id, voter_set)).min()?
    }

    /// The greatest promise that a quorum of voters has made.
    fn of_quorum(&self, voter_set: &VoterSet) -> Option<Promise> {
        let of_majority = |voters: &BTreeSet<MemberId>| {
            let mut promises: Vec<_> =
                voters.iter().map(|&id| self.promise_of(id, voter_set)).collect();
            promises.sort_by(|a, b| b.cmp(a));
            *promises.get(voters.len() / 2)?
        };
        voter_set.membership.get_joint_config().iter().map(of_majority).min()?
    }

    /// The promise that the witnesses should record next, and whether some voter has not even made
    /// the one that they recorded last. Only what a quorum holds is recorded, so that any majority
    /// of intact disks can satisfy the record.
    pub fn unrecorded(&self, voter_set: &VoterSet) -> Option<(Promise, bool)> {
        let promise = self.of_quorum(voter_set).filter(|it| Some(*it) > self.recorded)?;
        Some((promise, self.unanimous(voter_set) < self.recorded))
    }

    /// `None` while `promise`, from this `run` of `member`, must still be held back.
    pub fn certificate(
        &self,
        member: MemberId,
        run: RunId,
        promise: Promise,
    ) -> Option<Certificate> {
        let is_standing = |made: &Promise| made.raft_term == promise.raft_term && *made >= promise;
        let Some(made) = self.received_in(member, run).filter(is_standing) else {
            return Some(Certificate::Void);
        };
        self.recorded.filter(|it| *it >= promise).map(|it| Certificate::Witnessed(it.min(made)))
    }

    /// The voters that have not made `promise`, except those known to have lost their disks.
    pub fn lagging(&self, promise: Promise, voter_set: &VoterSet) -> Vec<MemberId> {
        let lags = |id: &MemberId| self.promise_of(*id, voter_set) < Some(promise);
        voter_set
            .membership
            .voter_ids()
            .filter(lags)
            .filter(|id| !self.wiped.contains(id))
            .collect()
    }
}
