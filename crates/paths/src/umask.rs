//! The umask under which the cluster's processes make a user's files.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{LazyLock, Mutex};

use rustix::process::{getegid, geteuid, getgroups};
use stencil_model::files::Umask;

use crate::access_lists;

/// The one that this process had before it first worked for a user.
static FIRST: LazyLock<u32> = LazyLock::new(current);

/// That of the user for whom this whole process now works.
static ADOPTED: Mutex<Option<Umask>> = Mutex::new(None);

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

/// Has this process make all its files [on behalf of](on_behalf_of) that user.
pub fn adopt(umask: Option<&Umask>) {
    rustix::process::umask(on_behalf_of(umask).into());
    _ = ADOPTED.lock().map(|mut it| *it = umask.cloned());
}

/// The last that was given to [`adopt`].
pub fn adopted() -> Option<Umask> {
    ADOPTED.lock().ok()?.clone()
}

/// Lets that user into a file of ours, and shuts others out as the user's umask would, where no mode
/// does both. Returns whether it did. A file system with no access lists leaves it as it was.
pub fn hand_over(path: &Path, umask: Option<&Umask>) -> bool {
    let Some(user) = umask.filter(|it| it.user != geteuid().as_raw()) else { return false };
    let reading = if user.groups.contains(&getegid().as_raw()) { 0o040 } else { 0o004 };
    let bits = on_behalf_of(umask);
    if bits & reading == 0 && user.bits & 0o007 & !bits == 0 {
        return false;
    }
    let own = path.symlink_metadata().ok().filter(|it| it.uid() == geteuid().as_raw());
    own.is_some_and(|it| {
        access_lists::admit(path, user.user, it.mode() >> 6 & 7, user.bits).is_ok()
    })
}
