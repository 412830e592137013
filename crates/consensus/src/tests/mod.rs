//! Whole clusters on loopback. They live in the crate so that they can cut links.

mod admission;
mod chaos;
mod cluster;
mod disks;
mod owner;
mod replication;
mod storage;
