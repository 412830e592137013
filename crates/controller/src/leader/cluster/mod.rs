//! The machines and their workers: who is connected, and which job gets whom.
//!
//! The `registry` lists them, and the `allocator` hands out what it lists. `sharing` says
//! which jobs give up workers for which.

pub(super) mod allocator;
pub(super) mod drains;
pub(super) mod judge;
pub(super) mod memory_admission;
pub(super) mod registry;
mod sharing;
