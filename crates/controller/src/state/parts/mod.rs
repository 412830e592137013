//! The parts of a job's state. Each keeps its own rules, and none knows the job.
//!
//! All their fields are private. `#[readonly::make]` lets other modules read those marked `pub`, in
//! place of a getter for each.

pub(super) mod allocation;
pub(super) mod blame;
pub(super) mod checkpoints;
pub(super) mod drivers;
pub(super) mod events;
pub(super) mod exports;
pub(super) mod fallback;
pub(super) mod files;
pub(super) mod history;
pub(super) mod record;
mod rope;
#[cfg(test)]
mod tests;
