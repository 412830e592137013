//! A Stencil worker.
//!
//! The [`Engine`] is all of a worker's logic, with no I/O, threads or clock. A [`Core`] runs one of
//! its tasks at a time, away from it. [`serve`] gives them threads and sockets.

mod engine;
mod runtime;
mod stall_meter;

#[cfg(any(test, fuzzing))]
pub use engine::fuzzing;
pub use engine::{Action, Core, Engine, PacksRead, ShardData, TaskKind};
pub use runtime::{Config, StartError, TaskObserver, serve};
pub use stall_meter::StallMeter;
