//! How far a pending checkpoint is from whole, once its job has lost workers (`journal/rescuing-a-save.md`).

use std::collections::BTreeSet;

use stencil_model::PartitionId;
use stencil_protocol::PackId;

use super::Inventory;
use crate::{COPIES, Manifest};

impl Inventory {
    /// How many copies the pending checkpoint lacks for each that has been made, or `None` if it can
    /// never be whole. The `orphans` are the partitions of the lost workers. It costs O(packs).
    pub fn shortfall(&self, manifest: &Manifest, orphans: &[PartitionId]) -> Option<f64> {
        let (job, checkpoint) = (manifest.job(), manifest.pending()?);
        self.staying().nth(COPIES - 1)?;
        let mut orphaned = BTreeSet::new();
        for (field, _) in manifest.pending_sources()?.into_iter().filter(|it| it.1 == checkpoint) {
            let shards =
                orphans.iter().filter_map(|&it| manifest.cut(checkpoint, field).shard_of(it));
            orphaned.extend(shards.map(|shard| PackId { job, checkpoint, shard, field }));
        }
        // A patch may have moved partitions since they were written, so silence counts too.
        let is_arriving = self.arrivals.contains_key(&(job, checkpoint));
        let (mut made, mut lacking) = (0, 0);
        for pack in manifest.pending_packs() {
            let (copies, is_new) = (self.holders(pack).count(), pack.checkpoint == checkpoint);
            if copies == 0 && !(is_new && is_arriving && !orphaned.contains(&pack)) {
                return None;
            }
            made += if is_new { copies } else { 0 };
            lacking += COPIES.saturating_sub(copies);
        }
        Some(lacking as f64 / made.max(1) as f64)
    }
}
