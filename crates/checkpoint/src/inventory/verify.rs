//! Asks holders to read their copies again, before a checkpoint is called saved.
//!
//! An inherited pack may have lain on disk for days, and a new one may have waited minutes for the
//! last, so old reports say nothing about them now (`journal/inherited-copies.md`). Copies that are
//! all found sound after a round of verification began were all sound when it began.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use stencil_model::FieldId;
use stencil_protocol::node::{StoreOrder, ToNode};
use stencil_protocol::{CheckpointId, MachineName, PackId, ShardId};

use super::ConfirmationStatus;
use super::stalls::Question;
use super::{Inventory, Machine};
use crate::{COPIES, Manifest};

/// How many pages one machine is asked to read at a time.
const BATCH_PAGES: usize = 32;

/// The latest request that a machine read one of its copies again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Verification {
    /// The pending checkpoint that needs the pack.
    pub checkpoint: CheckpointId,
    pub is_passed: bool,
}

/// Says whether the pending checkpoint writes or inherits a pack.
fn is_pending(manifest: &Manifest) -> impl Fn(&PackId) -> bool {
    let sources = manifest.pending_sources().unwrap_or_default();
    move |it| (it.job, Some(&it.checkpoint)) == (manifest.job(), sources.get(&it.field))
}

impl Inventory {
    /// Asks the holders of the pending checkpoint's new packs to keep their readings of those fresh.
    /// It costs O(machines).
    pub fn request_renewal(&self, manifest: &Manifest) -> Vec<(MachineName, ToNode)> {
        let (job, Some(checkpoint)) = (manifest.job(), manifest.pending()) else { return vec![] };
        let first = |checkpoint| PackId { job, checkpoint, shard: ShardId(0), field: FieldId(0) };
        let new = first(checkpoint)..first(checkpoint.next());
        let holders =
            self.machines.iter().filter(|it| it.1.packs.range(new.clone()).next().is_some());
        let order = ToNode::Store(StoreOrder::Renew(job, checkpoint));
        holders.map(|(name, _)| (name.clone(), order.clone())).collect()
    }

    /// Begins a round of verification, and returns the packs to read. What was read
    /// before counts no longer, but a read that is under way is not asked for twice. It costs O(packs).
    pub fn begin_verification(&mut self, manifest: &Manifest) -> Vec<PackId> {
        let is_read = is_pending(manifest);
        for machine in self.machines.values_mut() {
            machine.verifications.retain(|pack, it| !(it.is_passed && is_read(pack)));
        }
        manifest.pending_packs().collect()
    }

    /// As many of the leading `pages` as their holders should be asked to read at a time.
    pub fn batch_of(&self, pages: impl Iterator<Item = PackId>) -> Vec<PackId> {
        let mut loads = BTreeMap::<&MachineName, usize>::new();
        let fits = |&page: &PackId| {
            self.holders(page).all(|name| {
                let load = loads.entry(name).or_default();
                *load += 1;
                *load <= BATCH_PAGES
            })
        };
        pages.take_while(fits).collect()
    }

    /// Whether three machines that stay have reported this pack, and it is not exposed.
    pub fn is_replicated(&self, pack: PackId) -> bool {
        self.staying_holders(pack).count() >= COPIES && !self.is_exposed(pack)
    }

    /// Asks each holder that stays to verify these packs, once for each pending checkpoint. A stalled
    /// one is asked only if the others are too few.
    pub fn request_verification(
        &mut self,
        manifest: &Manifest,
        packs: &[PackId],
    ) -> Vec<(MachineName, ToNode)> {
        let Some(checkpoint) = manifest.pending() else { return Vec::new() };
        let (mut held, mut requests) = (HashMap::<_, Vec<_>>::new(), Vec::new());
        for &pack in packs {
            self.staying_holders(pack).for_each(|name| held.entry(name).or_default().push(pack));
        }
        for (name, mut packs) in
            BTreeMap::from_iter(held.into_iter().map(|it| (it.0.clone(), it.1)))
        {
            if self.is_stalled(&name) && !self.is_awaited(&name) {
                packs.retain(|&pack| self.is_short_without_stalled(pack));
            }
            let Some(Machine { verifications, backlog, .. }) = self.machines.get_mut(&name) else {
                continue;
            };
            packs.retain(|pack| {
                verifications.get(pack).is_none_or(|it| it.checkpoint != checkpoint)
            });
            for &pack in &packs {
                verifications.insert(pack, Verification { checkpoint, is_passed: false });
                backlog.push(Question::Verification(pack));
            }
            if !packs.is_empty() {
                requests.push((name, ToNode::Store(StoreOrder::Verify(checkpoint, packs))));
            }
        }
        requests
    }

    /// How the verification of this pack for the pending checkpoint stands. It is void if too few
    /// of the copies that were to be read remain.
    pub fn verification_status(&self, manifest: &Manifest, pack: PackId) -> ConfirmationStatus {
        let asked = self.staying_holders(pack).filter_map(|name| {
            let asked = self.machines[name].verifications.get(&pack)?;
            (Some(asked.checkpoint) == manifest.pending()).then_some((name, asked.is_passed))
        });
        self.status_of_answers(&Vec::from_iter(asked))
    }

    /// Whether each pack of the pending checkpoint has enough verified copies. It costs O(packs).
    pub fn is_verified(&self, manifest: &Manifest) -> bool {
        // Only the packs of a machine that has not read all its copies need a closer look.
        let (is_read, mut doubtful) = (is_pending(manifest), BTreeSet::<&PackId>::new());
        for Machine { packs, verifications, .. } in self.machines.values() {
            let passed = verifications.iter().filter(|(pack, it)| {
                it.is_passed && Some(it.checkpoint) == manifest.pending() && is_read(pack)
            });
            if !passed.map(|it| it.0).eq(packs.iter().filter(|it| is_read(it))) {
                doubtful.extend(packs);
            }
        }
        manifest.pending_packs().all(|pack| match doubtful.contains(&pack) {
            true => {
                matches!(self.verification_status(manifest, pack), ConfirmationStatus::Enough(_))
            }
            false => self.is_replicated(pack),
        })
    }

    /// Whether some pack of the saved checkpoint is on no connected machine. It costs O(fields).
    pub fn lacks_saved(&self, manifest: &Manifest) -> bool {
        manifest.sources().iter().any(|(&field, &id)| self.lacks(manifest, field, id))
    }

    /// Whether the pending checkpoint inherits such a pack. It can then only be replaced by one that
    /// inherits nothing. It costs O(fields).
    pub fn lacks_inherited(&self, manifest: &Manifest) -> bool {
        let mut sources = manifest.pending_sources().into_iter().flatten();
        sources.any(|(field, id)| Some(id) != manifest.pending() && self.lacks(manifest, field, id))
    }

    fn lacks(&self, manifest: &Manifest, field: FieldId, id: CheckpointId) -> bool {
        self.copies.pack_count((manifest.job(), id, field)) < manifest.cut(id, field).shard_count()
    }
}
