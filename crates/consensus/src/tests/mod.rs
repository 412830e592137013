//! Whole clusters on loopback. They live in the crate so that they can cut links.

mod admission;
mod chaos;
mod cluster;
mod disks;
mod link_faults;
mod lost_commits;
mod node;
mod old_majorities;
mod other_logs;
mod owner;
mod replication;
mod slow_links;
mod storage;
mod witnesses;

pub(crate) use self::link_faults::LinkFaults;

/// A member whose folder has this file syncs slowly.
const SLOW_DISK: &str = "slow";

/// Longer than a lease, an election timeout, and the timeout for a small request.
pub(crate) fn sync_delay(dir: &std::path::Path) -> std::time::Duration {
    std::time::Duration::from_millis(if dir.join(SLOW_DISK).exists() { 2200 } else { 0 })
}
