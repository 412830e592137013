//! The node: one process on each machine, which runs no user code.
//!
//! It keeps a session with the leader, hosts the checkpoint store, and supervises the machine's
//! workers and submitted drivers. [`Node`] decides all of that without I/O, and [`serve`] drives it.
//! A worker process joins its node through [`Supervised`].
//!
//! A node has no orderly shutdown. Killing it is always safe, and takes its children with it.

mod counters;
mod crash;
mod logic;
mod scoreboard;
mod server;
pub mod startup;
mod supervised;
mod vitals;

pub use logic::{Action, CallId, Directive, Node, TICK_MS};
pub use scoreboard::Scoreboard;
pub use server::{Config, ServeError, serve};
pub use supervised::{Supervised, WorkerSetup};
