//! The cluster's users. Everything that they send and get goes into the history.

mod asker;
mod driver;
mod operator;
mod script;

pub(crate) use driver::{Driver, Job};
pub(crate) use operator::Operator;
pub use script::with_restart_points;

use crate::Host;

/// Where the users sit.
pub const USERS: Host = Host(0);
