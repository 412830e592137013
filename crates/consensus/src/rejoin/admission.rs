//! What a member that has just started may conclude from the others' reports.
//!
//! Any disk may be an old copy, which has forgotten votes and acknowledged entries. So a restarted
//! member stays out of Raft until it has a [`CatchUpPoint`]. That comes from a majority of reports
//! together with the witnesses, from the reports of *all* the others if no witnesses are in reach, or
//! from a leader that commits a new entry without it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::rejoin::{
    CatchUpPoint, Founding, History, Position, Standing, WitnessLists, WitnessReplies,
};
use crate::{Address, GroupId, LogId, MemberId, Membership, Seat, Waiting};

/// A member's account of itself. All of it was durable when sent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub id: MemberId,
    /// `None` means blank.
    pub group_id: Option<GroupId>,
    pub standing: Standing,
    /// Its operator has said that a new log is meant, if all members are blank.
    pub starts_afresh: bool,
    pub raft_term: u64,
    pub last_log_id: Option<LogId>,
    pub membership: Membership,
    pub witnesses: WitnessLists,
    pub history: History,
    /// The last entry that it knows to be committed.
    pub committed: Option<Position>,
    /// It has set a damaged log aside, so a cluster has existed even if every member is blank.
    pub has_damaged_log: bool,
    /// When it started, a file outside its folder said that the cluster has had a log.
    pub has_founding_mark: bool,
    /// The controllers that it was started with.
    pub listed: BTreeSet<Address>,
    /// It votes, so its disk has been checked since it started.
    pub has_caught_up: bool,
    /// It leads, and a quorum has answered it lately.
    pub leading: bool,
}

impl Report {
    /// `None` means blank.
    pub fn founding(&self) -> Option<Founding> {
        Some(Founding { group_id: self.group_id?, standing: self.standing })
    }

    fn is_voter(&self) -> bool {
        self.membership.voter_ids().any(|id| id == self.id)
    }

    /// How far a candidate's log must reach on account of this one.
    ///
    /// A learner, or a voter that has been replaced, may have entries that no voter has written. It
    /// cannot be elected, so to wait for those would be to wait for ever. Voters
    /// [copy them](PeerReports::source_of_tail) instead.
    fn binding_log_id(&self) -> Option<LogId> {
        match self.is_voter() {
            true => self.last_log_id,
            false => self.committed.map(|it| it.log_id),
        }
    }

    /// Whether neither log can be made a copy of the other without undoing commits.
    fn has_forked_from(&self, other: &Self) -> bool {
        let lacks = |a: &Self, b: &Self| b.committed.is_some_and(|it| a.history.lacks(it));
        self.group_id == other.group_id
            && (self.history.rivals(&other.history) || lacks(self, other) && lacks(other, self))
    }
}

/// This member's report, and those that the others have given since it started.
pub struct PeerReports {
    pub address: Address,
    pub own: Report,
    pub others: BTreeMap<Address, Report>,
}

impl PeerReports {
    /// The reports that concern our cluster and its history, ours included.
    fn kin(&self) -> impl Iterator<Item = &Report> {
        let ours = self.own.group_id;
        let others = self.others.values().filter(move |r| ours.is_none() || r.group_id == ours);
        others.filter(|report| !report.has_forked_from(&self.own)).chain([&self.own])
    }

    /// Whether at least half of the logs within reach have gone another way than ours.
    pub fn has_diverged(&self) -> bool {
        let forks = self.others.values().filter(|report| report.has_forked_from(&self.own));
        forks.count() >= self.kin().count()
    }

    /// The report with the newest log.
    pub fn newest(&self) -> &Report {
        self.kin().max_by_key(|report| report.last_log_id).unwrap_or(&self.own)
    }

    /// The learner, or replaced voter, whose last entries this member must copy before it takes part.
    ///
    /// No voter has them. Either the leader died before it had written them, or they were committed, and
    /// the voters' disks are old. To keep them is right in both cases. A member that lacks a known
    /// commit does not copy: its disk is surely old, so it waits for a voter that has that commit.
    pub fn source_of_tail(&self) -> Option<(&Address, &Report)> {
        let newest = self.newest();
        let lacks = |a: &Report, b: &Report| b.committed.is_some_and(|it| a.history.lacks(it));
        let is_due = self.own.is_voter()
            && self.leader().is_none()
            && self.catch_up_point().last_log_id < newest.last_log_id
            && !lacks(&self.own, newest)
            && !self.kin().any(|report| lacks(newest, report));
        self.others.iter().find(|(_, report)| is_due && std::ptr::eq(*report, newest))
    }

    /// The other voters according to the newest log, or the other listed controllers if no log
    /// names any.
    pub fn other_voters(&self) -> BTreeSet<Address> {
        let newest = self.newest();
        let voters = newest.membership.voter_ids();
        let mut addresses: BTreeSet<Address> =
            voters.filter_map(|id| Some(newest.membership.get_node(&id)?.addr.clone())).collect();
        if addresses.is_empty() {
            addresses.clone_from(&self.own.listed);
        }
        addresses.remove(&self.address);
        addresses
    }

    /// The other voters not heard from. One that turns out blank has nothing more to tell.
    pub fn absent(&self) -> Vec<Address> {
        self.other_voters().into_iter().filter(|address| !self.has_heard(address)).collect()
    }

    /// Whether most voters have had their disks checked already, so that one of them has each commit.
    pub fn has_checked_majority(&self) -> bool {
        let is_checked = |id: &&MemberId| self.kin().any(|it| it.id == **id && it.has_caught_up);
        let mut configs = self.newest().membership.get_joint_config().iter();
        configs.all(|voters| 2 * voters.iter().filter(is_checked).count() > voters.len())
    }

    fn has_heard(&self, address: &Address) -> bool {
        *address == self.address || self.others.contains_key(address)
    }

    /// Sound only if our own disk is intact, or if nobody is [absent](Self::absent) and most disks are.
    pub fn catch_up_point(&self) -> CatchUpPoint {
        CatchUpPoint {
            raft_term: self.kin().map(|report| report.raft_term).max().unwrap_or(0),
            last_log_id: self.kin().filter_map(Report::binding_log_id).max(),
        }
    }

    /// The catch-up point that holds whichever disks are old, or else what this member must wait for.
    /// `witness_replies` is from the witnesses of the [newest](Self::newest) log, and
    /// `more_may_answer` says that one of the others has not been out of reach for long.
    ///
    /// A promise that Raft counted was recorded by the witnesses. Or else every voter that is not
    /// excused made it, and then a majority of reports includes one that remembers it.
    pub fn witnessed_catch_up_point(
        &self,
        witness_replies: &WitnessReplies,
        more_may_answer: bool,
        own_machine: &str,
    ) -> Result<CatchUpPoint, Waiting> {
        if self.has_diverged() {
            return Err(Waiting::Diverged);
        }
        let Report { membership, witnesses, last_log_id, .. } = self.newest();
        let has_majority = membership.get_joint_config().iter().all(|voters| {
            2 * voters.iter().filter(|id| self.kin().any(|r| r.id == **id)).count() > voters.len()
        });
        let has_heard_all = self.absent().is_empty();
        if !has_heard_all && (!has_majority || witnesses.current.is_empty()) {
            return Err(Waiting::ForControllers(self.absent()));
        }
        let catch_up_point =
            witness_replies.values().copied().fold(self.catch_up_point(), CatchUpPoint::merge);
        // The entries that nobody here has may also have changed the witnesses.
        if catch_up_point.last_log_id > *last_log_id {
            return Err(Waiting::ForLostEntries(self.absent()));
        }
        let has_reported =
            |id: &MemberId| membership.get_node(id).is_some_and(|it| self.has_heard(&it.addr));
        let absent: Vec<_> = membership.voter_ids().filter(|id| !has_reported(id)).collect();
        let machines = witnesses.absent_machines(|id| witness_replies.contains_key(&id));
        // A learner may be ahead because every voter's disk is old, and then further commits may have
        // followed its last entry. Only their witnesses can tell.
        let may_drop_a_commit = catch_up_point.last_log_id < *last_log_id
            && !machines.is_empty()
            && witnesses.is_write_quorum(|id| !witness_replies.contains_key(&id));
        match witnesses.is_read_quorum(witness_replies, &absent, own_machine) {
            false if !has_heard_all || may_drop_a_commit => {
                Err(Waiting::ForWitnesses { controllers: self.absent(), machines })
            }
            false if more_may_answer => Err(Waiting::ForNodes(machines)),
            _ => Ok(catch_up_point),
        }
    }

    pub fn leader(&self) -> Option<&Address> {
        let all = self.others.iter().chain([(&self.address, &self.own)]);
        let leaders = all.filter(|(_, report)| {
            report.leading && self.own.group_id.is_none_or(|ours| report.group_id == Some(ours))
        });
        leaders.max_by_key(|(_, report)| report.raft_term).map(|(address, _)| address)
    }

    /// Whether most of the listed controllers share a history that is not ours, nor given up for it.
    /// If they have no leader, the witnesses may know that it was.
    pub fn outnumbered(&self) -> bool {
        let group_ids = || self.others.values().filter_map(|report| report.group_id);
        let Some(ours) = self.own.founding() else { return false };
        let leaders = self.others.values().filter(|report| report.leading);
        leaders.filter_map(Report::founding).any(|theirs| {
            let count = group_ids().filter(|group_id| *group_id == theirs.group_id).count();
            theirs.group_id != ours.group_id
                && !ours.outranks(theirs)
                && 2 * count > self.own.listed.len()
        })
    }

    /// If nobody has seen a cluster: the listed controllers that keep one from forming.
    pub fn missing_to_form(&self) -> Option<Vec<Address>> {
        let ready = |address: &Address| {
            *address == self.address
                || self.others.get(address).is_some_and(|report| report.listed == self.own.listed)
        };
        let blank = self.kin().all(|report| report.group_id.is_none() && !report.has_damaged_log);
        blank.then(|| self.own.listed.iter().filter(|address| !ready(address)).cloned().collect())
    }

    /// The first voters, if this member should found the cluster now. Only the lowest address
    /// ever does, and only when all are blank: a mere majority might have been wiped.
    pub fn founders(&self) -> Option<BTreeMap<MemberId, Seat>> {
        let founder = self.own.listed.first() == Some(&self.address);
        (founder && self.missing_to_form()?.is_empty()).then(|| self.listed_members())
    }

    /// Whether the operator has told any of the members to start afresh.
    pub fn starts_afresh(&self) -> bool {
        self.kin().any(|report| report.starts_afresh)
    }

    /// The voters of a cluster founded anew from this member's log, or else the listed controllers
    /// that are not yet present and blank.
    pub fn recovering(&self) -> Result<BTreeMap<MemberId, Seat>, Vec<Address>> {
        let is_ready =
            |report: &Report| report.group_id.is_none() && report.listed == self.own.listed;
        let others = self.own.listed.iter().filter(|address| **address != self.address);
        let missing: Vec<_> = others
            .filter(|address| !self.others.get(*address).is_some_and(is_ready))
            .cloned()
            .collect();
        if missing.is_empty() { Ok(self.listed_members()) } else { Err(missing) }
    }

    fn listed_members(&self) -> BTreeMap<MemberId, Seat> {
        let id_at = |address| self.others.get(address).unwrap_or(&self.own).id;
        self.own.listed.iter().map(|address| (id_at(address), Seat::new(address))).collect()
    }

    /// Whether other identities answer for so many of the newest log's voters that no quorum can ever form.
    pub fn has_lost_voters(&self) -> bool {
        let Report { membership, group_id, .. } = self.newest();
        let is_displaced = |id: &&MemberId| {
            let address = membership.get_node(*id).map(|seat| &seat.addr);
            let mut all = self.others.iter().chain([(&self.address, &self.own)]);
            all.find(|(at, _)| Some(*at) == address).is_some_and(|(_, holder)| {
                holder.id != **id && (holder.group_id.is_none() || holder.group_id == *group_id)
            })
        };
        (membership.get_joint_config().iter())
            .any(|voters| 2 * voters.iter().filter(is_displaced).count() > voters.len())
    }

    /// Whether so many controllers have lost their logs that no quorum can ever form.
    pub fn has_lost_quorum(&self) -> bool {
        let reports = || self.others.values().chain([&self.own]);
        let blank = reports().filter(|report| report.group_id.is_none()).count();
        let has_led = reports().any(|report| report.last_log_id.is_some_and(|id| id.index() > 0));
        2 * blank > self.own.listed.len()
            && (has_led || reports().any(|report| report.has_damaged_log))
    }
}
