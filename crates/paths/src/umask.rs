//! The umask under which the cluster's processes make a user's files.

use std::sync::LazyLock;

use rustix::process::{getegid, geteuid, getgroups};
use stencil_model::files::Umask;

/// The one that this process had before it first worked for a user.
static FIRST: LazyLock<u32> = LazyLock::new(current);

/// The system call would show it only by changing it, under the other threads.
fn current() -> u32 {
    let status = std::fs::read("/proc/thread-self/status").unwrap_or_default();
    let status = String::from_utf8_lossy(&status);
    let digits = status.lines().find_map(|line| line.strip_prefix("Umask:"));
    digits.and_then(|it| u32::from_str_radix(it.trim(), 8).ok()).unwrap_or(0o077)
}

/// That of this process, as its requests carry it.
pub fn own() -> Umask {
    let groups = getgroups().unwrap_or_default().into_iter().chain([getegid()]);
    Umask {
        bits: current(),
        user: geteuid().as_raw(),
        groups: groups.map(|it| it.as_raw()).collect(),
    }
}

/// The bits with which this process makes files for that user. Under another account, the user must
/// still reach them. So it keeps its own, and shuts others out only if they share its group.
pub fn on_behalf_of(umask: Option<&Umask>) -> u32 {
    let first = *FIRST;
    match umask {
        Some(it) if it.user == geteuid().as_raw() => it.bits & 0o077,
        Some(it) if it.groups.contains(&getegid().as_raw()) => first | (it.bits & 0o007),
        _ => first,
    }
}
