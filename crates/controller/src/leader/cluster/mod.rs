//! The machines and their workers: who is connected, and which job gets whom.
//!
//! `nodes`, `workers` and `closing` keep the `registry` true, and `allocator` hands out what it lists.

pub(super) mod allocator;
mod closing;
mod judge;
pub(super) mod memory_admission;
mod nodes;
pub(super) mod registry;
mod used_workers;
mod workers;
