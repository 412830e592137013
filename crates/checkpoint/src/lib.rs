//! Checkpoints: what they hold, where their copies go, and how they are stored.
//!
//! For the controller, as logic without I/O: each job's [`Manifest`] is replicated, while the
//! [`Inventory`] of copies and each job's [`Schedule`] live in the leader alone.

mod copysets;
mod inventory;
mod manifest;
mod schedule;

pub use copysets::Copysets;
pub use inventory::{Inventory, Owner, Safety};
pub use manifest::Manifest;
pub use schedule::{Load, Policy, Schedule};

/// How many distinct machines hold each pack of a saved checkpoint.
pub const COPIES: usize = 3;
