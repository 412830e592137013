//! The numbers of copies' slots on the board.

use stencil_model::PartitionId;

/// No partition's number has this bit.
const COPY_BIT: u32 = 1 << 31;

/// The slot of this worker's copy of `tile`.
pub fn copy_slot(tile: PartitionId) -> PartitionId {
    PartitionId(tile.0 | COPY_BIT)
}

/// The partition that `slot` holds, or holds a copy of.
pub fn tile_in(slot: PartitionId) -> PartitionId {
    PartitionId(slot.0 & !COPY_BIT)
}
