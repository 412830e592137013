//! The cluster's processes: the production logic of each, and a stand-in for its I/O.

mod controller;
mod log;
mod machine;
mod node;
pub(crate) mod saving;
mod store;
mod worker;

pub(crate) use controller::{ControllerProcess, kind_of, new_controller};
pub(crate) use log::Log;
pub(crate) use machine::Machine;
pub(crate) use node::NodeProcess;
pub(crate) use worker::WorkerProcess;
