//! Divides a worker's part of a checkpoint into the pieces that travel.

use std::cmp::Reverse;

use stencil_model::FieldId;
use stencil_protocol::worker::ShardWrite;
use stencil_protocol::{JobId, PackId};

use crate::pack::Partitions;

/// Packs that go to the same stores together.
#[derive(Clone, Debug, Default)]
pub struct Piece {
    /// Each with its contents.
    pub packs: Vec<(PackId, Partitions)>,
    /// The size of those.
    pub bytes: u64,
}

impl Piece {
    /// The pieces of `fields`, the largest first. Small packs share one.
    pub fn all_of(job: JobId, write: &ShardWrite, fields: &[(FieldId, Partitions)]) -> Vec<Self> {
        let size = |all: &Partitions| all.iter().map(|(_, data)| data.len() as u64).sum::<u64>();
        let total: u64 = fields.iter().map(|(_, all)| size(all)).sum();
        let enough = if write.pieces > 1 { total / u64::from(2 * write.pieces) } else { u64::MAX };
        let (mut pieces, mut open) = (Vec::new(), Self::default());
        for shard in &write.shards {
            for (field, all) in fields.iter().filter(|it| shard.fields.contains(&it.0)) {
                let part = all.iter().filter(|(id, _)| shard.partitions.contains(id));
                let part = Vec::from_iter(part.cloned());
                let id =
                    PackId { job, checkpoint: write.checkpoint, shard: shard.id, field: *field };
                open.bytes += size(&part);
                open.packs.push((id, part));
                if open.bytes > enough {
                    pieces.push(std::mem::take(&mut open));
                }
            }
        }
        pieces.extend((!open.packs.is_empty()).then_some(open));
        pieces.sort_by_key(|it| Reverse(it.bytes));
        pieces
    }

    /// The names of its packs.
    pub fn ids(&self) -> Vec<PackId> {
        self.packs.iter().map(|(id, _)| *id).collect()
    }
}
