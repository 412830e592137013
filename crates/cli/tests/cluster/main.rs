//! The `stencil` command, on real processes.

mod by_hand;
mod exports;
mod hostile;
mod local;
mod lost_commits;
mod options;
mod other_logs;
mod outages;
mod refuge;
mod submit;
mod supervision;
#[path = "../support/mod.rs"]
mod support;
mod timeouts;
mod watching;
mod zones;

/// Takes a moment.
const SHORT_JOB: &str = "bench ring --grid 4x4 --steps 20 --task-us 10";
/// Takes ten seconds on eight cores, whatever the host, since its tasks only wait.
const LONG_JOB: &str = "bench ring --grid 4x4 --steps 250 --task-us 5000 --kernel wait";
/// Runs until it is cancelled.
const ENDLESS_JOB: &str = "bench ring --grid 4x4 --steps 10000000 --task-us 2000";
