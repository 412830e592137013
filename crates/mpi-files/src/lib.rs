//! Undoes what MPI ranks have done to files since a checkpoint (`journal/mpi-files.md`).
//!
//! A job's time is divided into periods. A new one begins for all ranks whenever one is saved or has
//! ended, between two epochs, when none is running. Before a rank changes a name or overwrites a
//! block, it makes sure that the period's folder on the shared file system says what was there when
//! the period began. Whichever rank comes first writes that down, so changes need no common order.
//!
//! [`roll_back`] puts those states back. It first fences the ranks of earlier attempts, which may
//! still be alive: they change every name by way of a link and a folder that it removes, and it
//! replaces each file that they were writing by a copy. The resume of an export is a rollback too,
//! which first compares the job's outputs with what the ranks left.
//!
//! The tests need images too, so they are in `crates/mpi-image/tests`.
#![cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]

#[cfg(target_arch = "x86_64")]
mod calls;
mod descriptors;
mod exports;
#[cfg(any(test, fuzzing))]
#[path = "tests/fuzzing.rs"]
pub mod fuzzing;
#[cfg(target_arch = "x86_64")]
mod guest;
pub mod identities;
mod inputs;
mod mailbox;
mod merging;
pub mod nameless;
#[cfg(target_arch = "x86_64")]
mod names;
mod needs;
mod neighbours;
mod notes;
mod outputs;
mod plan;
mod readings;
mod recorder;
mod renumbering;
#[cfg(target_arch = "x86_64")]
pub mod shell;
mod signals;
mod stage;
mod store;
mod sums;
#[cfg(target_arch = "x86_64")]
mod system_call;
#[cfg(target_arch = "x86_64")]
mod trap;
mod undo;

use std::ops::Range;
use std::os::fd::RawFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, OnceLock};

pub use descriptors::{link_to, note_standard_streams, standard_streams};
pub use exports::{check_descent, enter, forget, generation_of, number_attempt, number_rollback};
pub use mailbox::{Mailbox, Variables};
pub use merging::prune;
pub use needs::note_needs;
pub use neighbours::fence_neighbours;
pub use plan::would_put_back;
pub use readings::{Readings, Records};
pub use recorder::Recorder;
pub use signals::BlockedSignals;
pub use undo::roll_back;

static RECORDER: Mutex<Option<Recorder>> = Mutex::new(None);
/// Whether the filter traps `stat` and its like, which it does only once that is needed.
static SEES_STATUS_CALLS: AtomicBool = AtomicBool::new(false);

/// The signals by which a process is usually ended from outside.
pub const KILLS: [i32; 4] = [libc::SIGKILL, libc::SIGTERM, libc::SIGHUP, libc::SIGINT];
/// Is told before a watched process sends itself one of those, unless it is passing one on.
pub static ON_OWN_KILL: OnceLock<fn(i32)> = OnceLock::new();

/// This process's recorder, if it has one. Calls are not watched while it is locked.
pub fn recorder() -> MutexGuard<'static, Option<Recorder>> {
    RECORDER.lock().expect("a panic ends a rank")
}

/// From now on, shows this process's calls to its [`recorder`], and ends the process at any call
/// that cannot be undone. Writes to `own_fds` and to the [standard streams](note_standard_streams) are
/// not watched.
pub fn watch(own_fds: Range<RawFd>) -> anyhow::Result<()> {
    #[cfg(target_arch = "x86_64")]
    return trap::install(own_fds);
    #[cfg(not(target_arch = "x86_64"))]
    {
        _ = own_fds;
        anyhow::bail!("MPI ranks run only on x86-64 processors")
    }
}

/// Does the same again, if a file has since been given the first [alias](identities::show_as).
pub fn watch_identities(own_fds: Range<RawFd>) -> anyhow::Result<()> {
    let is_due = !identities::are_all_real() && !SEES_STATUS_CALLS.load(Ordering::Relaxed);
    if is_due { watch(own_fds) } else { Ok(()) }
}
