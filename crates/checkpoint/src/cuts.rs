//! How a worker's state is cut into packs and pieces (`journal/saves-in-pieces.md`, `journal/bundles.md`).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stencil_model::FieldId;

/// Each piece costs a connection and two syncs, and large ones make a long tail. So their number and
/// their size both grow as the square root of the state, from one piece of this size.
const PIECE_BYTES_MIN: u64 = 2 << 20;
const PIECES_MAX: u64 = 64;
/// Fields share a history if their counts of writes lie between the same two powers of this.
const WRITES_FACTOR: u32 = 4;

/// How each worker cuts its state. The default is one piece, with one pack for each field.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cuts {
    total_bytes: u64,
    pieces: u32,
    /// The size of each field, and a little over that of a piece, in some unit.
    sizes: BTreeMap<FieldId, u64>,
    piece_size: u64,
}

impl Cuts {
    /// For a job of `total_bytes`, with up to `state_bytes` on a worker, whose fields have sizes in these proportions.
    pub fn new(total_bytes: u64, state_bytes: u64, sizes: &[(FieldId, u64)]) -> Self {
        let pieces = (state_bytes / PIECE_BYTES_MIN).isqrt().min(PIECES_MAX);
        let total = sizes.iter().map(|it| it.1).fold(0, u64::saturating_add);
        let (sizes, piece_size) =
            (sizes.iter().copied().collect(), (total / pieces.max(1)).saturating_add(1));
        Self { total_bytes, pieces: pieces as u32, sizes, piece_size }
    }

    pub(crate) fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// About how many pieces there are.
    pub fn pieces(&self) -> u32 {
        self.pieces.max(1)
    }

    /// Divides fields into *bundles*, which share their packs. It is told how often each was written
    /// lately, and how many partitions a worker has at most.
    ///
    /// A bundle is inherited whole or not at all, so it has fields that were written about equally often. If
    /// that was seldom, the next write may be to only one of them, so they make at most one piece together.
    pub(crate) fn bundles(
        &self,
        writes: impl Iterator<Item = (FieldId, u32)>,
        partitions: usize,
    ) -> Vec<Vec<FieldId>> {
        let (mut bundles, mut open) = (Vec::<Vec<_>>::new(), BTreeMap::<_, (usize, u64)>::new());
        for (field, count) in writes {
            let pieces_max = if count < WRITES_FACTOR { 1 } else { 2 * partitions as u64 };
            let (history, size) = (count.checked_ilog(WRITES_FACTOR), self.size(field));
            match open.get_mut(&history) {
                Some((index, room)) if size < *room => {
                    *room -= size;
                    bundles[*index].push(field);
                }
                earlier => {
                    let room = self.piece_size.saturating_mul(pieces_max).saturating_sub(size);
                    if earlier.is_none_or(|it| it.1 < room) {
                        open.insert(history, (bundles.len(), room));
                    }
                    bundles.push(vec![field]);
                }
            }
        }
        bundles
    }

    /// Into how many shards a worker cuts this bundle, if it has so many partitions.
    pub(crate) fn shards(&self, bundle: &[FieldId]) -> usize {
        let size: f64 = bundle.iter().map(|&it| self.size(it) as f64).sum();
        // Powers of two keep the ways of cutting few, since the manifest lists the partitions for each.
        ((size / self.piece_size.max(1) as f64).round() as usize).next_power_of_two()
    }

    fn size(&self, field: FieldId) -> u64 {
        self.sizes.get(&field).copied().unwrap_or(0)
    }
}
