//! What a rank's descriptors lead to.
#![allow(unsafe_code)]

use std::os::fd::{BorrowedFd, RawFd};
use std::path::PathBuf;
use std::sync::Mutex;

use rustix::fs::{FileType, Stat, fstat};

/// The device and inode of each standard stream that the process was given.
static STREAMS: Mutex<[Option<(u64, u64)>; 3]> = Mutex::new([None; 3]);

/// Notes the streams that the process was given, before the rank can have redirected them.
pub fn note_standard_streams() {
    let streams = [0, 1, 2].map(|fd| status_of(fd).map(|it| identity(&it.1)));
    *STREAMS.lock().expect("a panic ends a rank") = streams;
}

pub fn status_of(fd: usize) -> Option<(BorrowedFd<'static>, Stat)> {
    // SAFETY: it is used only during the rank's own call, and a closed one just gives errors.
    let fd = (fd as RawFd >= 0).then(|| unsafe { BorrowedFd::borrow_raw(fd as RawFd) })?;
    Some((fd, fstat(fd).ok()?))
}

pub fn identity(status: &Stat) -> (u64, u64) {
    (status.st_dev, status.st_ino)
}

pub fn is_stream(status: &Stat) -> bool {
    STREAMS.lock().is_ok_and(|it| it.contains(&Some(identity(status))))
}

/// Whether it is a plain file that outlives the process, and no standard stream.
pub fn is_lasting(status: &Stat) -> bool {
    FileType::from_raw_mode(status.st_mode).is_file() && status.st_nlink > 0 && !is_stream(status)
}

pub fn link_to(fd: usize) -> PathBuf {
    format!("/proc/self/fd/{}", fd as RawFd).into()
}
