//! A seeded simulator of a whole cluster under faults.
//!
//! It runs the production controller, node, worker engine, checkpoint store and client session on
//! one thread, in simulated time, with every message passed through its real encoding. It stands in
//! for sockets, threads, disks and Raft. A seed decides everything, and replays exactly.
//!
//! [`run`] plays one random seed, and [`sweep`] many. A scenario steers a [`World`] by hand. Either
//! way the history is held against the promises by `stencil-checker`. See `docs/testing.md`.

mod audit;
mod clients;
mod cluster;
mod conclude;
mod dice;
mod faults;
mod moment;
mod network;
mod plate;
mod ring;
mod run;
mod setup;
mod staggered;
mod sweep;
mod world;

pub use clients::{USERS, with_restart_points};
pub use cluster::saving::Rates;
pub use conclude::{Counts, Report};
pub use dice::Dice;
pub use faults::{Mishap, StoredLog, ZONE_SEEDS};
pub use moment::{Entry, Moment};
pub use plate::{flawed_plate, layered_plate, plate};
pub use ring::{fickle_ring, other_ring, ring, ring_of_several_kernels, ring_with_table};
pub use run::{run, run_program};
pub use setup::{
    BRANCH_SEEDS, DEAD_FIELD_SEEDS, DEFAULT_POLICY_SEEDS, GHOST_ZONE_SEEDS, GRAY_SEEDS,
    LAYOUT_SEEDS, LONE_LOSS_SEEDS, PIECE_SEEDS, RELAY_SEEDS, START_AGAIN_SEEDS, Setup,
};
pub use staggered::staggered_plate;
pub use sweep::{Sweep, sweep};
pub use world::{Host, MS, Micros, Pid, Role, SECOND, World};
