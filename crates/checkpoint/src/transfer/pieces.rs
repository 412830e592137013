//! Divides a worker's part of a checkpoint into the pieces that travel.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use stencil_model::FieldId;
use stencil_protocol::worker::ShardWrite;
use stencil_protocol::{JobId, PackId};

use crate::pack::{Contents, Partitions};

/// Packs that go to the same stores together.
#[derive(Clone, Debug, Default)]
pub struct Piece {
    /// Each with its contents.
    pub packs: Vec<(PackId, Contents)>,
    /// The size of those.
    pub bytes: u64,
}

impl Piece {
    /// The pieces of `fields`, the largest first. Small packs share one.
    pub fn all_of(job: JobId, write: &ShardWrite, fields: &[(FieldId, Partitions)]) -> Vec<Self> {
        let total: u64 = fields.iter().flat_map(|it| &it.1).map(|it| it.1.len() as u64).sum();
        let fields = BTreeMap::from_iter(fields.iter().map(|(id, all)| (id, all)));
        let enough = if write.pieces > 1 { total / u64::from(2 * write.pieces) } else { u64::MAX };
        let (mut pieces, mut open) = (Vec::new(), Self::default());
        for shard in &write.shards {
            let mut contents = Contents::new();
            for field in &shard.fields {
                let part = fields[field].iter().filter(|(id, _)| shard.partitions.contains(id));
                contents.extend(part.map(|(id, data)| (*id, *field, data.clone())));
            }
            open.bytes += contents.iter().map(|it| it.2.len() as u64).sum::<u64>();
            let (checkpoint, field) = (write.checkpoint, shard.fields[0]);
            open.packs.push((PackId { job, checkpoint, shard: shard.id, field }, contents));
            if open.bytes > enough {
                pieces.push(std::mem::take(&mut open));
            }
        }
        pieces.extend((!open.packs.is_empty()).then_some(open));
        pieces.sort_by_key(|it| Reverse(it.bytes));
        pieces
    }

    /// Whether it is worth compressing. That takes under a millisecond to find out.
    pub(super) fn shrinks(&self) -> bool {
        super::compression::shrinks(self.packs.iter().map(|it| &it.1))
    }

    /// The names of its packs.
    pub fn ids(&self) -> Vec<PackId> {
        self.packs.iter().map(|(id, _)| *id).collect()
    }
}
