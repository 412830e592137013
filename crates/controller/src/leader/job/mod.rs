//! Runs one job: its driver's statements in, grants out to its ranks, and their progress committed.
//!
//! Begin at `coordinator`, which holds the leader's knowledge of the job and calls the rest.

mod balance;
mod commit;
pub(super) mod coordinator;
mod driver;
mod driver_absence;
mod fetch;
pub(super) mod grants;
mod hosting;
pub(super) mod notices;
mod pace;
