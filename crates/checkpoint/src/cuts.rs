//! Into how many pieces a worker's state is cut (`journal/saves-in-pieces.md`).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stencil_model::FieldId;

/// Each piece costs a connection and two syncs, and large ones make a long tail. So their number and
/// their size both grow as the square root of the state, from one piece of this size.
const PIECE_BYTES_MIN: u64 = 2 << 20;
const PIECES_MAX: u64 = 64;

/// How each worker cuts its state. The default is one piece, with one pack for each field.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cuts {
    total_bytes: u64,
    pieces: u32,
    /// For the fields that are larger than a piece, into how many shards they are cut.
    shards: BTreeMap<FieldId, u32>,
}

impl Cuts {
    /// For a job of `total_bytes`, with up to `state_bytes` on a worker, whose fields have sizes in these proportions.
    pub fn new(total_bytes: u64, state_bytes: u64, sizes: &[(FieldId, u64)]) -> Self {
        let pieces = (state_bytes / PIECE_BYTES_MIN).isqrt().min(PIECES_MAX) as u32;
        let total = sizes.iter().map(|it| it.1 as f64).sum::<f64>().max(1.0);
        // Powers of two keep the ways of cutting few, since the manifest lists the partitions for each.
        let count =
            |bytes| ((f64::from(pieces) * bytes as f64 / total).round() as u32).next_power_of_two();
        let shards = sizes.iter().map(|&(field, bytes)| (field, count(bytes)));
        Self { total_bytes, pieces, shards: shards.filter(|it| it.1 > 1).collect() }
    }

    pub(crate) fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// About how many pieces there are.
    pub fn pieces(&self) -> u32 {
        self.pieces.max(1)
    }

    /// Into how many shards a worker cuts this field, if it has so many partitions.
    pub(crate) fn shards(&self, field: FieldId) -> usize {
        self.shards.get(&field).map_or(1, |&it| it as usize)
    }
}
