//! The audit of a real cluster, from outside it (`docs/promises.md`).
//!
//! [`record`] is the cluster's clients, and [`disks`] watches one machine's files. Each only writes
//! a log, so they can run on separate machines. [`check`] merges the logs with a list of the faults
//! that were injected, and gives the result to `stencil-checker`. A [`lab`] is a cluster on one
//! host for the fault tests and benchmarks to harm.

pub mod check;
pub mod disks;
pub mod faulty;
pub mod kernels;
pub mod lab;
pub mod log;
pub mod measure;
pub mod record;

/// After this first argument, `stencil-lab` is the `stencil` command, with more [`kernels`].
pub const AS_STENCIL: &str = "stencil";
