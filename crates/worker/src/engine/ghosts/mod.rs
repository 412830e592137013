//! Ghost zones: in a chain of cheap launches on automatic tiles, a worker computes the cells around
//! its region again, and so waits for the network once for the whole chain (`journal/ghost-zones.md`).
//!
//! Such a chain is a [stretch] of a template. A *copy* is a partition that stands in for another
//! worker's tile. It has that tile's number, layout and orientation, but a slot of its own. It takes
//! only the steps of stretches, so no checkpoint, fetch or patch sees it. A stretch begins with a
//! *refresh*, in which owners send their copies the cells that the [plan] needs. After that, tiles
//! and copies exchange halos within the worker.

mod plan;
mod slots;
mod stretch;
mod zones;

pub use self::plan::{Leg, Links, Route, TilePlan};
pub use self::slots::{copy_slot, tile_in};
pub use self::zones::{Opening, Zones};
