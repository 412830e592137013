//! Saves an MPI rank's process, and restores it in another (`journal/mpi-images.md`).
//!
//! An image holds the pages that a process of one thread has changed, and says which files hold the
//! rest. What the kernel keeps for the process, such as its open files and signal handlers, is first
//! copied to the heap, so it is saved with the pages and the restored process can put it back.
//!
//! A fresh rank calls [`begin`]. A rank that continues from an image calls [`restore`] instead, finds
//! itself returning from [`save`], and then calls [`reopen`]. Errors are sentences for the user.
#![allow(unsafe_code)]

mod attributes;
mod descriptors;
mod fingerprint;
mod format;
#[cfg(any(test, fuzzing))]
#[path = "tests/fuzzing.rs"]
pub mod fuzzing;
#[cfg_attr(target_arch = "x86_64", path = "machine/x86_64.rs")]
#[cfg_attr(not(target_arch = "x86_64"), path = "machine/other.rs")]
mod machine;
mod maps;
mod restore;
mod save;
mod vdso;

use std::io;
use std::ops::Range;
use std::os::fd::RawFd;
use std::os::unix::process::CommandExt;
use std::process::Command;

pub use descriptors::borrow as borrow_descriptor;
pub use fingerprint::{Fingerprint, Processor};
use stencil_mpi_files as files;
pub use stencil_mpi_files::ON_OWN_KILL;

/// Addresses that belong to the process and not to the rank. They are never saved or replaced.
pub const RESERVED: Range<usize> = 0x2000_0000_0000..0x2900_0000_0000;
/// The same for descriptors. The standard streams are also the process's, until the rank redirects them.
pub const RESERVED_FDS: Range<RawFd> = 900..902;

/// Numerical libraries start a thread for each core unless these are 1. The limit also holds for a
/// program that asks OpenMP for a number of its own.
pub const THREAD_COUNTS: [&str; 5] = [
    "OMP_NUM_THREADS",
    "OMP_THREAD_LIMIT",
    "OPENBLAS_NUM_THREADS",
    "MKL_NUM_THREADS",
    "BLIS_NUM_THREADS",
];

/// Which rank a process runs, and for which attempt of which job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run {
    /// The identity of the first job among those that have led to this one by exports.
    pub job: u64,
    /// It grows with each rollback or resume.
    pub attempt: u64,
    /// The rank in `MPI_COMM_WORLD`.
    pub rank: u32,
}

/// In which process [`save`] has returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Saved {
    /// The one that wrote the image.
    Written,
    /// One that has restored it. The rank's files are not open until it calls [`reopen`].
    Restored,
}

/// Sets up a command that starts a rank. Of its descriptors, only the standard streams and
/// [`RESERVED_FDS`] are passed on.
pub fn configure(command: &mut Command) -> io::Result<()> {
    command.envs(THREAD_COUNTS.map(|name| (name, "1")));
    // A paused rank would keep its locks, and its replacement could not open the file.
    command.env("HDF5_USE_FILE_LOCKING", "FALSE");
    let prepare = || {
        // SAFETY: these calls take no pointers.
        unsafe {
            // Restoring works without this, but it keeps addresses from differing between runs.
            libc::personality(libc::ADDR_NO_RANDOMIZE as _);
            for fd in (3..1024).filter(|fd| !RESERVED_FDS.contains(fd)) {
                libc::fcntl(fd, libc::F_SETFD, libc::FD_CLOEXEC);
            }
        }
        Ok(())
    };
    // SAFETY: the closure makes only system calls.
    unsafe { command.pre_exec(prepare) };
    Ok(())
}

/// Starts a fresh rank, before any of the model's code. From now on, a call that could not be undone
/// ends the process. With no `run`, nothing is kept for a rollback.
pub fn begin(run: Option<Run>) -> Result<(), String> {
    files::note_standard_streams();
    if let Some(Run { job, attempt, rank }) = run {
        attributes::check_support().map_err(sentence)?;
        *files::recorder() = Some(files::Recorder::new(job, attempt, rank).map_err(sentence)?);
    }
    files::watch(RESERVED_FDS).map_err(sentence)
}

/// Syncs the rank's files, and writes its image to `fd`, between two epochs. It returns again in each
/// process that restores the image.
pub fn save(fd: RawFd) -> Result<Saved, String> {
    save::save(fd).map_err(|error| sentence(error.context("the rank cannot be saved")))
}

/// Replaces this process by the one in the file `fd`. It returns only if it refuses to.
pub fn restore(fd: RawFd) -> String {
    let Err(error) = restore::restore(fd);
    sentence(error.context("the rank cannot be restored on this machine"))
}

/// Returns a restored rank to its working directory, and opens its files again. No rank may run
/// between its [`save`] and this, unless [`files::roll_back`] has undone that.
pub fn reopen(run: Run) -> Result<(), String> {
    let resumed = files::recorder().as_mut().map_or(Ok(()), |it| it.resume(run.job, run.attempt));
    resumed
        .and_then(|()| descriptors::reopen(files::recorder().as_mut()))
        .and_then(|()| files::watch(RESERVED_FDS))
        .map_err(sentence)
}

/// Tells a rank that `epoch` begins. Epochs are numbered as for [`files::roll_back`]. The numbers must
/// grow, but may have gaps.
pub fn on_epoch(epoch: u64) -> Result<(), String> {
    let Some(recorder) = &mut *files::recorder() else { return Ok(()) };
    recorder.on_epoch(epoch);
    descriptors::join_stand_ins(recorder)
        .and_then(|()| files::watch_identities(RESERVED_FDS))
        .map_err(sentence)
}

fn sentence(error: anyhow::Error) -> String {
    format!("{error:#}")
}

/// The result of a call of the C library that returns -1 for a failure.
fn checked<T: Into<i64> + Copy>(result: T) -> io::Result<T> {
    if result.into() == -1 { Err(io::Error::last_os_error()) } else { Ok(result) }
}
