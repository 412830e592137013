//! Asks holders to read their copies of inherited packs again, before a checkpoint is called saved.
//!
//! A new pack is checked as it is written. An inherited one may have lain on disk for days, so its
//! holders' old reports say nothing about it now (`journal/inherited-copies.md`).

use std::collections::BTreeMap;

use stencil_model::FieldId;
use stencil_protocol::node::{StoreOrder, ToNode};
use stencil_protocol::{CheckpointId, MachineName, PackId};

use super::Inventory;
use crate::{COPIES, Manifest};

/// The latest request that a machine read one of its copies again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Verification {
    /// The pending checkpoint that inherits the pack.
    pub checkpoint: CheckpointId,
    pub is_passed: bool,
}

impl Inventory {
    /// The inherited packs of which too few copies have been verified for the pending checkpoint.
    /// It costs O(inherited packs).
    pub fn unverified(&self, manifest: &Manifest) -> Vec<PackId> {
        let inherited =
            manifest.pending_packs().filter(|it| Some(it.checkpoint) != manifest.pending());
        inherited.filter(|&pack| !self.is_verified(manifest, pack)).collect()
    }

    /// Asks each holder of these packs to verify them, once for each pending checkpoint.
    pub fn request_verification(
        &mut self,
        manifest: &Manifest,
        packs: &[PackId],
    ) -> Vec<(MachineName, ToNode)> {
        let Some(checkpoint) = manifest.pending() else { return Vec::new() };
        let mut requests = BTreeMap::<MachineName, Vec<PackId>>::new();
        for &pack in packs {
            for name in self.copies.get(pack).into_iter().flat_map(|entry| &entry.holders) {
                let Some(machine) = self.machines.get_mut(name) else { continue };
                if machine.verifications.get(&pack).is_none_or(|v| v.checkpoint != checkpoint) {
                    let asked = Verification { checkpoint, is_passed: false };
                    machine.verifications.insert(pack, asked);
                    requests.entry(name.clone()).or_default().push(pack);
                }
            }
        }
        let request = |(name, packs)| (name, ToNode::Store(StoreOrder::Verify(checkpoint, packs)));
        requests.into_iter().map(request).collect()
    }

    /// Whether enough copies of this pack have been verified for the pending checkpoint.
    pub fn is_verified(&self, manifest: &Manifest, pack: PackId) -> bool {
        let passed =
            manifest.pending().map(|checkpoint| Verification { checkpoint, is_passed: true });
        let has_passed =
            |name: &&MachineName| self.machines[name].verifications.get(&pack) == passed.as_ref();
        self.holders(pack).filter(has_passed).count() >= COPIES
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
        self.copies.pack_count((manifest.job(), id, field)) < manifest.cut(id).shard_count()
    }
}
