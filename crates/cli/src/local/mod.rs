//! A whole cluster on this host, with folders standing in for machines.

mod shape;
mod temporary;

pub use shape::Shape;
pub use temporary::TemporaryCluster;
