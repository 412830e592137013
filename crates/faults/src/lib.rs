//! The audit of a real cluster, from outside it (`docs/promises.md`).
//!
//! [`record`] is the cluster's clients, and [`disks`] watches one machine's files. Each only writes
//! a log, so they can run on separate machines. [`check`] merges the logs with a list of the faults
//! that were injected, and gives the result to `stencil-checker`.

pub mod check;
pub mod disks;
pub mod log;
pub mod record;
