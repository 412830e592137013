//! Ghost zones: in a chain of cheap launches on automatic tiles, a worker computes the cells around
//! its region again, and so waits for the network once for the whole chain (`journal/ghost-zones.md`).
//!
//! Such a chain is a [stretch] of a template. A *copy* is a partition that stands in for another
//! worker's tile. It has that tile's number, layout and orientation, but a slot of its own. It takes
//! only the steps of stretches, so no checkpoint, fetch or patch sees it. A stretch begins with a
//! *refresh*, in which owners send their copies the cells that the [plan] needs. After that, tiles
//! and copies exchange halos within the worker.

mod membership;
mod plan;
mod stretch;
mod zones;

use stencil_model::PartitionId;

pub use self::membership::Membership;
pub use self::plan::Leg;
pub use self::zones::{Opening, Zones};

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

/// Which links an exchange uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// Those between owners, as outside any stretch.
    Owners,
    /// The same, but the halos are only compared with those that came from copies.
    Check,
    /// Those on which the stretch's plan has a partition send in this leg.
    Sends(Leg),
    /// Those on which it has it receive.
    Receives(Leg),
}
