//! What a rank's descriptors lead to.
#![allow(unsafe_code)]

use std::os::fd::{BorrowedFd, RawFd};
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard};

use rustix::fs::{FileType, Stat, fcntl_getfl, fstat};

use crate::identities::Identity;

/// The identity and the access mode of each standard stream that the process was given.
pub fn standard_streams() -> MutexGuard<'static, [Option<(Identity, i32)>; 3]> {
    static STREAMS: Mutex<[Option<(Identity, i32)>; 3]> = Mutex::new([None; 3]);
    STREAMS.lock().expect("a panic ends a rank")
}

/// Notes those streams, before the rank can have redirected them.
pub fn note_standard_streams() {
    let mode = |fd| fcntl_getfl(fd).map_or(0, |it| it.bits() as i32 & libc::O_ACCMODE);
    *standard_streams() = [0, 1, 2].map(|fd| status_of(fd).map(|it| (identity(&it.1), mode(it.0))));
}

pub fn status_of(fd: usize) -> Option<(BorrowedFd<'static>, Stat)> {
    // SAFETY: it is used only during the rank's own call, and a closed one just gives errors.
    let fd = (fd as RawFd >= 0).then(|| unsafe { BorrowedFd::borrow_raw(fd as RawFd) })?;
    Some((fd, fstat(fd).ok()?))
}

pub fn identity(status: &Stat) -> Identity {
    (status.st_dev, status.st_ino)
}

pub fn is_stream(status: &Stat) -> bool {
    standard_streams().iter().flatten().any(|it| it.0 == identity(status))
}

/// Whether it is a plain file that outlives the process, and no standard stream.
pub fn is_lasting(status: &Stat) -> bool {
    FileType::from_raw_mode(status.st_mode).is_file() && status.st_nlink > 0 && !is_stream(status)
}

/// The path by which this process reaches one of its descriptors.
pub fn link_to(fd: RawFd) -> PathBuf {
    format!("/proc/self/fd/{fd}").into()
}
