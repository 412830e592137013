//! Which worker holds which partition, and the patches that change it.
//!
//! A [`Placement`] is replicated state. Each operation on it returns [`Patches`]: what to tell the
//! ranks that it touches, at a cost in proportion to the change. A [`Planner`] chooses moves for
//! an operator's request. All of it is deterministic and free of I/O.

mod error;
mod follow;
mod footprint;
mod graph;
mod layout;
mod owners;
mod placement;
mod plan;
mod rearrange;
mod restart;
mod share;
mod tree;

pub use error::PlacementError;
pub use footprint::Footprint;
pub use graph::neighbours;
pub use layout::{
    SCATTER_PARTITIONS_MIN, SCATTER_ROUND_TRIP_US_MAX, is_worth_scattering, lay_out,
    lay_out_by_cost,
};
pub use placement::{Capacity, Patches, Placement, Ranks};
pub use plan::Planner;
pub use rearrange::Rearrangement;
pub use share::*;
