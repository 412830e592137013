//! The kit of the fault tests (`docs/testing.md`).
//!
//! A [`lab`] is a cluster on one host for the tests and benchmarks to harm. [`record`] is its
//! clients, and [`disks`] watches one machine's files. Each only writes a log. [`check`] merges the
//! logs with a list of the faults that were injected, and gives the result to `stencil-checker`.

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
