//! A whole cluster on this host, with folders standing in for machines.

mod census;
mod disks;
mod layout;
mod ports;
mod shape;
mod start;
mod temporary;

pub(crate) use census::Census;
pub(crate) use disks::one_disk_warning;
pub(crate) use layout::Layout;
pub(crate) use ports::Reservation;
pub(crate) use shape::CONTROLLER_COUNTS;
pub use shape::Shape;
pub(crate) use start::{Lifetime, up};
pub use temporary::TemporaryCluster;
pub(crate) use temporary::keep;
