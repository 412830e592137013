//! Rebuilding lost copies, and deleting packs that nothing needs.
//!
//! Copies beyond the third are kept until their checkpoint goes. Trimming them would rest on one
//! leader's view, and two leaders who each trim a different copy leave too few. Only packs that
//! their job has let go of are trimmed, since any other leader would delete them altogether.

use std::collections::{BTreeMap, BTreeSet};

use stencil_protocol::node::{StoreOrder, ToNode};
use stencil_protocol::{JobId, MachineName, PackId};

use super::copies::{GroupId, group_of};
use super::{DISK_BYTES_PER_MS_MIN, Inventory, REPAIR_TIMEOUT_MS};
use crate::{COPIES, Copysets, Manifest};

/// While machines are being drained, only the limit for each target holds, and it is higher.
const REPAIRS_MAX: usize = 256;
const REPAIRS_PER_TARGET_MAX: usize = 4;
const EVACUATIONS_PER_TARGET_MAX: usize = 16;
const RETRY_MS: u64 = 1_000;

/// What committed state says about a job that packs belong to.
#[derive(Clone, Copy, Debug)]
pub enum Owner<'a> {
    /// It has not ended.
    Live(&'a Manifest),
    /// It existed, and has ended.
    Ended,
    /// It is not in the state, which may be stale or of another log. Its packs are left alone.
    Unknown,
}

/// A copy that is being made.
#[derive(Clone, Debug)]
pub struct Repair {
    /// `None` during the rest after a failure.
    pub target: Option<MachineName>,
    until_ms: u64,
}

impl Inventory {
    /// Says which nodes should delete or copy packs. Call it several times a second.
    ///
    /// When there is nothing to do, it costs O(1) for each machine, and for each field of each job.
    pub fn reconcile<'a>(
        &mut self,
        now_ms: u64,
        owner: impl Fn(JobId) -> Owner<'a>,
    ) -> Vec<(MachineName, ToNode)> {
        (self.now_ms, self.has_waiting_repairs) = (now_ms, false);
        self.arrivals.retain(|_, until_ms| now_ms < *until_ms);
        let kept = self.kept.clone();
        let mut orders =
            self.collect_garbage(|group @ (job, checkpoint, field)| match owner(job) {
                _ if kept.contains(&group) => false,
                Owner::Live(manifest) => {
                    manifest.has_let_go(field, checkpoint)
                        && manifest.guarded_losses(field, checkpoint).is_none()
                }
                Owner::Ended => true,
                Owner::Unknown => false,
            });
        self.review_stranded(&owner);
        orders.extend(self.thin_refuges(&owner));
        self.review_backlogs();
        self.expire_repairs();
        self.review_spread();
        orders.extend(self.start_repairs(owner));
        orders
    }

    /// Whether all repairs have ended, while others waited for their turn. Then reconcile again at once.
    pub fn is_ready_for_more_repairs(&self) -> bool {
        self.has_waiting_repairs && self.repairs.is_empty()
    }

    /// Keeps these packs from being deleted, in place of those of the last call.
    pub fn keep(&mut self, packs: impl IntoIterator<Item = PackId>) {
        self.kept = packs.into_iter().map(group_of).collect();
    }

    /// Deletes these copies, if their job has let go of them and two sound ones remain.
    pub(crate) fn trim<'a>(
        &mut self,
        manifest: &Manifest,
        copies: impl Iterator<Item = &'a (PackId, MachineName)>,
    ) -> Vec<(MachineName, ToNode)> {
        let mut doomed = BTreeMap::<MachineName, Vec<PackId>>::new();
        for (pack, name) in copies.filter(|(it, _)| {
            manifest.has_let_go(it.field, it.checkpoint)
                && manifest.guarded_losses(it.field, it.checkpoint).is_none()
        }) {
            let others = self.holders(*pack).filter(|&it| it != name && !self.is_stalled(it));
            if others.count() >= COPIES - 1 && self.forget_on(name, *pack) {
                self.copies.remove(*pack, name, 0);
                doomed.entry(name.clone()).or_default().push(*pack);
            }
        }
        deletions(doomed)
    }

    fn review_stranded<'a>(&mut self, owner: impl Fn(JobId) -> Owner<'a>) {
        let mut jobs = BTreeSet::from_iter(self.copies.groups().map(|it| it.0));
        jobs.retain(|&job| match owner(job) {
            Owner::Live(it) => it.refuges().next().is_some() && !self.can_restore(it),
            _ => false,
        });
        self.stranded = jobs;
    }

    /// The refuge that uses this pack, if its job has no newer checkpoint in reach.
    pub(super) fn last_refuge_with<'a>(
        &self,
        pack: PackId,
        owner: Owner<'a>,
    ) -> Option<&'a Manifest> {
        let Owner::Live(manifest) = owner else { return None };
        let mut refuges = manifest.refuges().filter(|_| self.stranded.contains(&pack.job));
        refuges.find(|it| it.0.uses(pack.field, pack.checkpoint)).map(|it| it.0)
    }

    /// Deletes the copies that only a refuge uses, on the machines that its losses would take anyway.
    fn thin_refuges<'a>(
        &mut self,
        owner: impl Fn(JobId) -> Owner<'a>,
    ) -> Vec<(MachineName, ToNode)> {
        let mut doomed = BTreeMap::<MachineName, Vec<PackId>>::new();
        for group @ (job, checkpoint, field) in self.copies.groups() {
            if let Owner::Live(manifest) = owner(job)
                && let Some(losses) = manifest.guarded_losses(field, checkpoint)
                && manifest.has_let_go(field, checkpoint)
                && !self.kept.contains(&group)
                && !self.stranded.contains(&job)
            {
                for pack in self.copies.packs(group) {
                    let is_taken =
                        |name: &&MachineName| losses.iter().all(|it| it.takes(self.domain(name)));
                    for name in self.holders(pack).filter(is_taken) {
                        doomed.entry(name.clone()).or_default().push(pack);
                    }
                }
            }
        }
        for (name, packs) in &doomed {
            for &pack in packs {
                self.forget_on(name, pack);
                self.copies.remove(pack, name, 0);
            }
        }
        deletions(doomed)
    }

    /// Takes a pack off a machine's list, and says whether it was there.
    fn forget_on(&mut self, name: &MachineName, pack: PackId) -> bool {
        self.machines.get_mut(name).is_some_and(|machine| {
            machine.verifications.remove(&pack);
            machine.rebuilt.remove(&pack);
            machine.packs.remove(&pack)
        })
    }

    /// Ends the grace of a pack that has too few copies.
    pub(crate) fn hasten_repair(&mut self, pack: PackId) {
        self.copies.hasten(pack);
    }

    fn collect_garbage(
        &mut self,
        is_garbage: impl Fn(GroupId) -> bool,
    ) -> Vec<(MachineName, ToNode)> {
        let groups: Vec<_> = self.copies.groups().filter(|&group| is_garbage(group)).collect();
        if !groups.is_empty() {
            self.copies.prune_away(&is_garbage);
            self.repaired.retain(|(pack, _)| !is_garbage(group_of(*pack)));
        }
        // An order that is lost ends its session, and the next session lists the pack again.
        let mut doomed = BTreeMap::<MachineName, Vec<PackId>>::new();
        let packs: Vec<_> = groups.into_iter().flat_map(|it| self.copies.take_group(it)).collect();
        for (pack, entry) in packs {
            self.repairs.remove(&pack);
            self.failed_repairs.remove(&pack);
            for holder in entry.holders {
                self.forget_on(&holder, pack);
                doomed.entry(holder).or_default().push(pack);
            }
        }
        deletions(doomed)
    }

    fn expire_repairs(&mut self) {
        let now_ms = self.now_ms;
        let expired = self.repairs.extract_if(.., |_, repair| repair.until_ms <= now_ms);
        let targets = Vec::from_iter(expired.filter_map(|(_, repair)| repair.target));
        for target in &targets {
            self.note_failure(target);
            self.machines
                .get_mut(target)
                .into_iter()
                .for_each(|it| it.intake.on_repair_failed(now_ms));
        }
    }

    fn start_repairs<'a>(
        &mut self,
        owner: impl Fn(JobId) -> Owner<'a>,
    ) -> Vec<(MachineName, ToNode)> {
        let in_use = |pack: PackId| match owner(pack.job) {
            Owner::Live(manifest) if manifest.uses(pack.field, pack.checkpoint) => {
                Some((pack, manifest))
            }
            _ => None,
        };
        let (exposed, evacuated) = (self.packs_to_spread(), self.packs_to_evacuate());
        let short = self.copies.short().filter(|(pack, _)| !self.repairs.contains_key(pack));
        let due = short.filter_map(|(pack, at_ms)| {
            in_use(pack).filter(|&(_, manifest)| {
                (at_ms <= self.now_ms && !self.is_being_routed(pack, manifest))
                    || self.has_lost_recipient(pack, manifest)
            })
        });
        let leaving = evacuated.iter().copied().chain(exposed).filter_map(in_use);
        let of_refuge =
            |&pack: &PackId| Some((pack, self.last_refuge_with(pack, owner(pack.job))?));
        let leaving =
            leaving.chain(evacuated.iter().filter_map(of_refuge)).filter(|(pack, manifest)| {
                !self.is_arriving(*pack, manifest) && !self.repairs.contains_key(pack)
            });
        let stalled = self.stalled_packs().filter(|pack| !self.repairs.contains_key(pack));
        let due = due.chain(leaving).chain(stalled.filter_map(in_use));
        let mut due = Vec::from_iter(BTreeMap::from_iter(due));
        if due.is_empty() {
            return Vec::new();
        }
        let Some(ring) = self.ring() else { return Vec::new() };
        // A job may stand still until its pending checkpoint is whole, which then replaces the saved one.
        due.sort_by_cached_key(|&(pack, manifest)| {
            (self.holders(pack).count(), manifest.pending() != Some(pack.checkpoint))
        });
        let (mut orders, mut busy) = (Vec::new(), BTreeMap::<_, usize>::new());
        for target in self.repairs.values().filter_map(|repair| repair.target.clone()) {
            *busy.entry(target).or_default() += 1;
        }
        for (pack, manifest) in due {
            let busy_max = match evacuated.contains(&pack) {
                true => EVACUATIONS_PER_TARGET_MAX,
                false if self.repairs.len() < REPAIRS_MAX => REPAIRS_PER_TARGET_MAX,
                false => {
                    self.has_waiting_repairs = true;
                    continue;
                }
            };
            let has_room = |name: &MachineName| busy.get(name).is_none_or(|it| *it < busy_max);
            if let Some(order) = self.start_repair(pack, manifest, &ring, has_room) {
                *busy.entry(order.0.clone()).or_default() += 1;
                orders.push(order);
            }
        }
        orders
    }

    /// Whether a new pack may still be on its way to one of its holders, and that one is neither late nor
    /// back from an absence, which ends its writes.
    fn is_arriving(&self, pack: PackId, manifest: &Manifest) -> bool {
        let is_expected = |name| {
            self.lacks_on(name, pack)
                && self.last_failure(name, self.now_ms).is_none()
                && !self.departures.contains_key(name)
        };
        let planned = manifest.holders(pack);
        manifest.pending() == Some(pack.checkpoint)
            && planned.iter().any(is_expected)
            && (planned.len() <= COPIES || self.is_being_routed(pack, manifest))
    }

    /// Whether a pack is of a save in pieces that is still going on. Its copies may then come far apart, and
    /// its worker finds other stores by itself.
    fn is_being_routed(&self, pack: PackId, manifest: &Manifest) -> bool {
        manifest.pending() == Some(pack.checkpoint)
            && manifest.is_in_pieces()
            && self.arrivals.contains_key(&(pack.job, pack.checkpoint))
    }

    fn lacks_on(&self, name: &MachineName, pack: PackId) -> bool {
        self.machines.get(name).is_some_and(|machine| !machine.packs.contains(&pack))
    }

    /// Whether a new pack's writer will not make the copies that it lacks. A job may stand still until
    /// there are enough, so they get no grace.
    fn has_lost_recipient(&self, pack: PackId, manifest: &Manifest) -> bool {
        let planned = manifest.holders(pack);
        // The first is the writer's own machine. A writer counts its copies even on one that has gone since.
        let is_forsaken = || {
            planned.first().is_some_and(|it| !self.machines.contains_key(it))
                || self.copies.away_with(&[pack].into()).next().is_some()
        };
        // A new leader has yet to hear from the holders.
        self.now_ms >= self.grace_ms
            && manifest.pending() == Some(pack.checkpoint)
            && (!planned.iter().any(|name| self.lacks_on(name, pack))
                || (planned.len() > COPIES && is_forsaken()))
    }

    fn start_repair(
        &mut self,
        pack: PackId,
        manifest: &Manifest,
        ring: &Copysets,
        has_room: impl Fn(&MachineName) -> bool,
    ) -> Option<(MachineName, ToNode)> {
        let entry = self.copies.get(pack)?.clone();
        let planned = manifest.holders(pack);
        // With a choice of holders, none was bound to have it.
        if manifest.pending() == Some(pack.checkpoint) && planned.len() <= COPIES {
            let late = planned.iter().filter(|name| !entry.holders.contains(name));
            late.for_each(|name| self.note_overdue(name, pack));
        }
        // Going round from the shard's first holder keeps repaired packs within few sets.
        let first_holder = planned.first().or(entry.holders.first())?;
        let lacking = || {
            let names = ring.around(first_holder).map(|(name, _)| name);
            names.filter(|name| !entry.holders.contains(name))
        };
        let reluctance = |name: &&MachineName| self.reluctance(name, self.now_ms);
        let threat = self.threat(entry.holders.iter());
        let suitable = || lacking().filter(|name| self.answers(&threat, name));
        let willing = suitable().find(|name| reluctance(name).is_none());
        let willing = willing.or_else(|| suitable().next().filter(|_| threat.is_some()));
        // The others take turns, since one that cannot reach a source is blamed like the source.
        let failures = |name| self.failed_repairs.get(&pack).and_then(|all| all.get(name));
        let rank = |name| {
            (self.is_stalled(name), self.drained.contains(name), failures(name), reluctance(&name))
        };
        let target = willing.or_else(|| lacking().min_by_key(|&name| rank(name)))?.clone();
        let readable = entry.holders.iter().filter(|holder| !self.is_stalled(holder)).count();
        let is_useless = (self.drained.contains(&target) && readable >= COPIES)
            || (self.is_stalled(&target) && self.is_replicated(pack))
            || (!self.answers(&threat, &target) && !self.is_short_without_stalled(pack));
        if is_useless || !has_room(&target) {
            self.has_waiting_repairs |= !is_useless;
            return None;
        }
        let mut sources: Vec<_> = entry.holders.iter().collect();
        let first = (pack.shard.index() + pack.field.index()) % sources.len();
        sources.rotate_left(first);
        sources.sort_by_key(|it| (self.is_stalled(it), self.machines[*it].backlog.is_busy()));
        let sources = sources.into_iter().map(|source| self.machines[source].store).collect();
        let until_ms = self.now_ms + REPAIR_TIMEOUT_MS + entry.bytes / DISK_BYTES_PER_MS_MIN;
        self.repairs.insert(pack, Repair { target: Some(target.clone()), until_ms });
        self.machines.get_mut(&target)?.intake.on_ordered(pack, self.now_ms);
        Some((target, ToNode::Store(StoreOrder::Copy(pack, sources))))
    }

    /// Notes that `holder` has stored `pack`, and says whether that was a repair.
    pub(super) fn finish_repair(&mut self, pack: PackId, holder: &MachineName) -> bool {
        let was_repair = self.repair_onto(pack, holder).is_some();
        if was_repair {
            self.repairs.remove(&pack);
            self.failed_repairs.remove(&pack);
            self.repaired.insert((pack, holder.clone()));
            self.machines.get_mut(holder).into_iter().for_each(|it| _ = it.rebuilt.insert(pack));
        }
        was_repair
    }

    /// Notes that `target` could not store `pack`.
    pub(super) fn postpone_repair(&mut self, pack: PackId, target: &MachineName) {
        let until_ms = self.now_ms + RETRY_MS;
        if let Some(repair) = self.repair_onto(pack, target) {
            *repair = Repair { target: None, until_ms };
            self.count_failed_repair(pack, target);
        }
    }

    pub(super) fn count_failed_repair(&mut self, pack: PackId, target: &MachineName) {
        *self.failed_repairs.entry(pack).or_default().entry(target.clone()).or_default() += 1;
    }

    /// Whether this machine has been told to copy this pack, and has yet to answer.
    pub fn is_repairing(&self, pack: PackId, target: &MachineName) -> bool {
        self.repairs.get(&pack).is_some_and(|repair| repair.target.as_ref() == Some(target))
    }

    fn repair_onto(&mut self, pack: PackId, target: &MachineName) -> Option<&mut Repair> {
        self.repairs.get_mut(&pack).filter(|repair| repair.target.as_ref() == Some(target))
    }
}

fn deletions(doomed: BTreeMap<MachineName, Vec<PackId>>) -> Vec<(MachineName, ToNode)> {
    let order = |(name, packs)| (name, ToNode::Store(StoreOrder::Delete(packs)));
    doomed.into_iter().map(order).collect()
}
