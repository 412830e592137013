//! The controller: its replicated state, its leader, and the server that drives them.
//!
//! - `state` is what the log says. Orders, positions, epochs and templates are computed there.
//! - `leader` adds sessions, watermarks and clocks. It proposes commands, and tells workers and
//!   drivers what the state says. A new leader rebuilds all of it as they reconnect.
//! - [`Controller`] joins the two. Up to here nothing does I/O or reads a clock.
//! - [`serve`] connects a controller to sockets and to the replicated log.

mod action;
mod controller;
mod decisions;
mod leader;
mod server;
pub mod state;
#[cfg(any(test, fuzzing))]
#[cfg_attr(fuzzing, allow(unused))]
mod tests;

pub use action::{Action, ConnId, INPUTS_IN_TURN, Now, Outgoing, TICK_MS, Ticket};
pub use controller::Controller;
pub use server::{Config, LOG_FOLDER, ServeError, recover, serve, serve_on};
pub use state::{AttemptOp, Command, State};
#[cfg(fuzzing)]
pub use tests::fuzzing;
