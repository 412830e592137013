//! Checkpoints: what they hold, where their copies go, and how they are stored.
//!
//! - For the controller, as logic without I/O: each job's [`Manifest`] is replicated, while the
//!   [`Inventory`] of copies and each job's [`Schedule`] live in the leader alone.
//! - For the node: the [`StoreServer`]. It serves a [`Store`], which holds the rules and runs on
//!   any [`Disk`] without threads or sockets.
//! - For the worker: [`write_shard`] and [`read_packs`], which stream the [`pack`] format. A [`Router`]
//!   chooses where each [`Piece`] goes, without I/O.
//! - For all three: exports, in [`export`].
//!
//! `docs/checkpoints.md` describes the whole, and what is on disk.

mod copysets;
mod cuts;
mod disk;
pub mod export;
#[cfg(any(test, fuzzing))]
#[path = "tests/fuzzing.rs"]
pub mod fuzzing;
mod inventory;
mod manifest;
pub mod pack;
pub mod pages;
mod schedule;
mod store;
mod testing;
mod transfer;

pub use copysets::Copysets;
pub use cuts::Cuts;
pub use disk::{Disk, Folder, ReadBack};
pub use inventory::{ConfirmationStatus, Inventory, Owner, ReplicaConfirmation, Safety};
pub use manifest::Manifest;
pub use schedule::{Demand, Load, Policy, SaveTimings, Schedule, binding_cap_ms, span};
pub use store::{
    Admission, Claim, Delivery, Offer, PackReader, PackWriter, Scrubber, Store, StoreError,
    mark_folder,
};
pub use testing::{MemoryDisk, plain_write};
pub use transfer::{
    Piece, QUEUEING_MS, Router, StoreServer, Transfer, WriteError, read_packs, write_shard,
};

/// How many distinct machines hold each pack of a saved checkpoint.
pub const COPIES: usize = 3;
