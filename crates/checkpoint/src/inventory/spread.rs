//! Keeps each pack's copies from failing together (`journal/zones.md`).
//!
//! A pack is *exposed* to a correlated loss that would take all its copies, if some machine that the
//! loss would spare can take a copy. New copysets avoid that, repairs end it, and no checkpoint is
//! acknowledged while one of its packs or pages is exposed.

use std::collections::{BTreeMap, BTreeSet};

use stencil_protocol::status::CopyStatus;
use stencil_protocol::{CorrelatedLoss, FailureDomain, JobId, MachineName, PackId};

use super::{Inventory, Owner};
use crate::{COPIES, Copysets, Manifest};

/// Which packs may be exposed.
#[derive(Clone, Debug, Default)]
pub(super) struct Spread {
    /// The losses that would take every machine that can store a copy, or `None` if there is no such
    /// machine or none has a domain. Nothing can be done about them.
    unavoidable: Option<BTreeSet<CorrelatedLoss>>,
    /// The connected machines that count although they are late.
    awaited: BTreeSet<MachineName>,
    /// The packs whose holders have changed, and when to copy each if it is exposed.
    suspects: BTreeMap<PackId, u64>,
}

impl Spread {
    /// Notes that these packs have gained or lost a holder. A repair is never put off.
    pub fn suspect(&mut self, packs: impl IntoIterator<Item = PackId>, repair_at_ms: u64) {
        for pack in packs.into_iter().filter(|_| self.unavoidable.is_some()) {
            let at_ms = self.suspects.entry(pack).or_insert(repair_at_ms);
            *at_ms = repair_at_ms.min(*at_ms);
        }
    }
}

impl Inventory {
    /// Replaces holders in the sets that one zone's loss, or a preemption, would take whole, and
    /// gives the data of machines that are off the ring to the emptiest disks. Call it last.
    /// If there is anything to do, it costs O(copies).
    pub fn spread(&self, copysets: &mut Copysets, state_bytes: impl Fn(&MachineName) -> u64) {
        let is_outside = |name| copysets.are_full() && state_bytes(name) > 0 && !copysets.has(name);
        let outside = self.machines.iter().filter(|&(name, _)| is_outside(name));
        let outsiders = Vec::from_iter(outside.map(|(name, it)| (name.clone(), it.store)));
        if self.spread.unavoidable.is_some() || !outsiders.is_empty() {
            let held_bytes = |name: &MachineName| {
                let entries = self.packs_on(name).filter_map(|pack| self.copies.get(pack));
                entries.map(|it| u128::from(it.bytes)).sum()
            };
            copysets.spread(outsiders, state_bytes, held_bytes, |name| self.domain(name));
        }
    }

    /// What the saved checkpoints and the records would survive, going by the copies that connected
    /// machines hold now. It costs O(copies).
    pub fn copy_status<'a>(&self, owner: impl Fn(JobId) -> Owner<'a>) -> CopyStatus {
        let mut status = CopyStatus::default();
        for group @ (job, checkpoint, field) in self.copies.groups() {
            let Owner::Live(manifest) = owner(job) else {
                status.unknown_jobs.extend(matches!(owner(job), Owner::Unknown).then_some(job));
                continue;
            };
            if manifest.uses(field, checkpoint) && manifest.pending() != Some(checkpoint) {
                for entry in self.copies.entries(group) {
                    let count = entry.holders.len() as u32;
                    status.copies_min = Some(status.copies_min.map_or(count, |it| it.min(count)));
                    let disks =
                        entry.holders.iter().map(|it| self.machines[it].file_system.ok_or(it));
                    let count = BTreeSet::from_iter(disks).len() as u32;
                    status.disks_min = Some(status.disks_min.map_or(count, |it| it.min(count)));
                    let domains = entry.holders.iter().map(|it| self.domain(it));
                    status.fatal_losses.extend(CorrelatedLoss::taking_all(domains));
                }
            }
        }
        status
    }

    /// The losses that would take every copy of some pack of the pending checkpoint. It costs O(packs).
    pub fn risks_of_pending(&self, manifest: &Manifest) -> BTreeSet<CorrelatedLoss> {
        self.risks(manifest.pending_packs(), |it| !self.drained.contains(it))
    }

    /// The same for the saved checkpoint and these pages of its record, unless they lack copies. A
    /// drained machine still has its own.
    pub fn risks_of_saved(
        &self,
        manifest: &Manifest,
        pages: u64,
    ) -> Option<BTreeSet<CorrelatedLoss>> {
        let kept = (0..pages).filter(|it| !manifest.skipped_pages().contains(it));
        let packs = || manifest.saved_packs().chain(kept.clone().map(|it| manifest.page(it)));
        packs().all(|pack| self.is_replicated(pack)).then(|| self.risks(packs(), |_| true))
    }

    /// Whether this loss would spare some machine that takes copies.
    pub fn can_avoid(&self, loss: &CorrelatedLoss) -> bool {
        self.spread.unavoidable.as_ref().is_some_and(|it| !it.contains(loss))
    }

    fn risks(
        &self,
        packs: impl Iterator<Item = PackId>,
        counts: impl Fn(&MachineName) -> bool,
    ) -> BTreeSet<CorrelatedLoss> {
        let mut risks = BTreeSet::new();
        for pack in packs {
            let readable = self.holders(pack).filter(|it| counts(it) && !self.is_stalled(it));
            let domains = Vec::from_iter(readable.map(|it| self.domain(it)));
            risks.extend(CorrelatedLoss::taking_all(domains.iter().copied()));
        }
        risks
    }

    /// The first avoidable loss that would take all of these connected machines. Those that are
    /// drained do not count, nor those that are stalled and not awaited.
    pub(crate) fn threat<'a>(
        &'a self,
        holders: impl Iterator<Item = &'a MachineName>,
    ) -> Option<CorrelatedLoss> {
        let unavoidable = self.spread.unavoidable.as_ref()?;
        let holders = holders.filter(|it| {
            !self.drained.contains(it) && (!self.is_stalled(it) || self.is_awaited(it))
        });
        let domains = Vec::from_iter(holders.map(|it| self.domain(it)));
        CorrelatedLoss::taking_all(domains.iter().copied()).find(|it| !unavoidable.contains(it))
    }

    /// Whether one more copy would let this pack survive a loss that it would not now.
    pub(crate) fn is_exposed(&self, pack: PackId) -> bool {
        self.threat(self.holders(pack)).is_some()
    }

    /// Whether a copy on this connected machine would answer the threat, if there is one.
    pub(crate) fn answers(&self, threat: &Option<CorrelatedLoss>, name: &MachineName) -> bool {
        threat.as_ref().is_none_or(|it| !it.takes(self.domain(name)) && self.takes_copies(name))
    }

    /// Works out which losses can be avoided now. It costs O(machines), and O(copies) if they change.
    pub(super) fn review_spread(&mut self) {
        let (mut awaited, domains) = self.review_awaited();
        let unavoidable: Option<BTreeSet<_>> =
            (domains.iter().any(|it| **it != FailureDomain::default()))
                .then(|| CorrelatedLoss::taking_all(domains.iter().copied()).collect());
        awaited.retain(|_| unavoidable.is_some());
        self.spread.awaited = awaited;
        if unavoidable != self.spread.unavoidable {
            (self.spread.unavoidable, self.spread.suspects) = (unavoidable, BTreeMap::new());
            let packs = self.machines.values().flat_map(|it| &it.packs).copied();
            self.spread.suspect(packs, self.now_ms + self.grace_ms);
        }
    }

    /// The same for a machine that has just connected. It costs O(1) unless that machine is late, or
    /// is the first that some loss would spare, so that greeting all machines is not quadratic.
    pub(super) fn review_spread_for(&mut self, name: &MachineName) {
        let domain = self.domain(name);
        let is_like_others = match &self.spread.unavoidable {
            Some(losses) => losses.iter().all(|it| it.takes(domain)),
            None => *domain == FailureDomain::default(),
        };
        if !is_like_others || !self.is_prompt(name) && !self.drained.contains(name) {
            self.review_spread();
        }
    }

    /// The exposed packs whose grace is over. Those with too few copies are repaired anyway.
    pub(super) fn packs_to_spread(&mut self) -> Vec<PackId> {
        if self.spread.unavoidable.is_none() {
            return Vec::new();
        }
        let is_due =
            |this: &Self, pack| this.holders(pack).count() >= COPIES && this.is_exposed(pack);
        let mut suspects = std::mem::take(&mut self.spread.suspects);
        suspects.retain(|&pack, _| is_due(self, pack));
        self.spread.suspects = suspects;
        let waited = self.spread.suspects.iter().filter(|(_, at_ms)| **at_ms <= self.now_ms);
        let leaving =
            self.connected().filter(|it| self.drained.contains(it) || self.is_stalled(it));
        let left = leaving.flat_map(|it| self.packs_on(it)).filter(|&pack| is_due(self, pack));
        waited.map(|(&pack, _)| pack).chain(left).collect()
    }

    fn takes_copies(&self, name: &MachineName) -> bool {
        self.is_prompt(name) || self.is_awaited(name)
    }

    pub(super) fn is_awaited(&self, name: &MachineName) -> bool {
        self.spread.awaited.contains(name) && !self.drained.contains(name)
    }

    pub(super) fn domain(&self, name: &MachineName) -> &FailureDomain {
        &self.machines[name].domain
    }
}
