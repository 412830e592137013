//! Runs one job: its driver's statements in, grants out to its ranks, and their progress committed.

pub(super) mod balance;
mod commit;
mod driver;
mod driver_absence;
mod fetch;
pub(super) mod ghost_zones;
mod hosting;
mod notices;
mod pace;
mod ranks;
mod reading;
mod sources;

pub(super) use commit::Committer;
pub(super) use driver::Driver;
pub(super) use hosting::Hosting;
pub(super) use notices::{Notices, Topic};
pub(super) use ranks::Ranks;
pub(super) use sources::Sources;
