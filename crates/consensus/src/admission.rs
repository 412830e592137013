//! What a member that has just started may conclude from the others' reports. No I/O.
//!
//! Any disk may be an old copy, which has forgotten votes and acknowledged entries. Each such
//! promise was made to another member, which remembers it. So a restarted member stays out of
//! Raft until *all* the others have reported, or a leader has committed a new entry without it.
//! Either gives a [`Floor`]. `journal/old-disks.md` has the argument.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::types::{Lineage, LogId, Membership};
use crate::{Address, MemberId};

/// A member's account of itself. All of it was durable when sent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    pub id: MemberId,
    /// `None` means blank.
    pub lineage: Option<Lineage>,
    pub raft_term: u64,
    pub last_log_id: Option<LogId>,
    pub membership: Membership,
    /// The controllers that it was started with.
    pub listed: BTreeSet<Address>,
    /// It leads, and a quorum has answered it lately.
    pub leading: bool,
}

/// An upper bound on whatever a member may have forgotten.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Floor {
    /// It may have voted in any Raft term up to this one.
    pub raft_term: u64,
    /// It may have acknowledged entries up to this one.
    pub last_log_id: Option<LogId>,
}

impl Floor {
    /// The floor given by an entry that was appended after this member started and committed
    /// without it. No candidate that the member voted for earlier can win any more.
    pub fn at_fence(fence: LogId) -> Self {
        Self { raft_term: fence.leader_id.term, last_log_id: Some(fence) }
    }
}

/// This member's report, and those that the others have given since it started.
pub(crate) struct Survey {
    pub address: Address,
    pub own: Report,
    pub others: BTreeMap<Address, Report>,
}

impl Survey {
    /// The reports that concern our cluster, ours included.
    fn kin(&self) -> impl Iterator<Item = &Report> {
        let ours = self.own.lineage;
        let others = self.others.values().filter(move |r| ours.is_none() || r.lineage == ours);
        others.chain([&self.own])
    }

    /// The other voters according to the newest log, or the other listed controllers if no log
    /// names any.
    pub fn witnesses(&self) -> BTreeSet<Address> {
        let newest = self.kin().max_by_key(|report| report.last_log_id).unwrap_or(&self.own);
        let voters = newest.membership.voter_ids();
        let mut addresses: BTreeSet<Address> =
            voters.filter_map(|id| Some(newest.membership.get_node(&id)?.addr.clone())).collect();
        if addresses.is_empty() {
            addresses.clone_from(&self.own.listed);
        }
        addresses.remove(&self.address);
        addresses
    }

    /// The witnesses not heard from. One that turns out blank has nothing more to tell.
    pub fn absent(&self) -> Vec<Address> {
        self.witnesses().into_iter().filter(|address| !self.others.contains_key(address)).collect()
    }

    /// Sound only if nobody is [absent](Self::absent), or if our own disk is intact.
    pub fn floor(&self) -> Floor {
        Floor {
            raft_term: self.kin().map(|report| report.raft_term).max().unwrap_or(0),
            last_log_id: self.kin().filter_map(|report| report.last_log_id).max(),
        }
    }

    pub fn leader(&self) -> Option<&Address> {
        let all = self.others.iter().chain([(&self.address, &self.own)]);
        let leaders = all.filter(|(_, report)| {
            report.leading && self.own.lineage.is_none_or(|ours| report.lineage == Some(ours))
        });
        leaders.max_by_key(|(_, report)| report.raft_term).map(|(address, _)| address)
    }

    /// Whether most of the listed controllers share a history that is not ours.
    pub fn outnumbered(&self) -> bool {
        let lineages = || self.others.values().filter_map(|report| report.lineage);
        let Some(ours) = self.own.lineage else { return false };
        lineages().any(|theirs| {
            let count = lineages().filter(|lineage| *lineage == theirs).count();
            theirs != ours && 2 * count > self.own.listed.len()
        })
    }

    /// If nobody has seen a cluster: the listed controllers that keep one from forming.
    pub fn missing_to_form(&self) -> Option<Vec<Address>> {
        let ready = |address: &Address| {
            *address == self.address
                || self.others.get(address).is_some_and(|report| report.listed == self.own.listed)
        };
        let blank = self.kin().all(|report| report.lineage.is_none());
        blank.then(|| self.own.listed.iter().filter(|address| !ready(address)).cloned().collect())
    }

    /// The first voters, if this member should found the cluster now. Only the lowest address
    /// ever does, and only when all are blank: a mere majority might have been wiped.
    pub fn founders(&self) -> Option<BTreeMap<MemberId, Address>> {
        let founder = self.own.listed.first() == Some(&self.address);
        (founder && self.missing_to_form()?.is_empty()).then(|| {
            let id_at = |address| self.others.get(address).unwrap_or(&self.own).id;
            self.own.listed.iter().map(|address| (id_at(address), address.clone())).collect()
        })
    }
}
