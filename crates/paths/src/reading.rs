//! Reads a script's files without dropping its locks.
//!
//! A process loses its POSIX locks on a file when it closes any descriptor of that. So a descriptor
//! of a locked file is put by, and closed only when it is the process's last.

use std::fs::{self, File, Metadata};
use std::io::{self, Read, Seek};
use std::ops::Deref;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use parking_lot::Mutex;

static PUT_BY: Mutex<Vec<File>> = Mutex::new(Vec::new());

/// A file that is open to be read or synced.
#[derive(Debug)]
pub struct Reading(Option<File>);

impl Reading {
    /// Like [`File::open`].
    pub fn open(path: &Path) -> io::Result<Self> {
        let is_wanted = |it: &File| is_same(it.metadata(), path.metadata());
        let mut all = PUT_BY.lock();
        let found = all.iter().position(is_wanted).map(|at| all.swap_remove(at));
        drop(all);
        match found {
            Some(mut file) => file.rewind().map(|()| Self(Some(file))),
            None => File::open(path).map(|it| Self(Some(it))),
        }
    }

    /// Closes those that no longer guard a lock, so that their files do not seem to be in use.
    pub fn close_unneeded() {
        PUT_BY.lock().retain(is_locked_here);
    }
}

impl From<File> for Reading {
    fn from(file: File) -> Self {
        Self(Some(file))
    }
}

impl Deref for Reading {
    type Target = File;

    fn deref(&self) -> &File {
        self.0.as_ref().expect("it is taken only as this is dropped")
    }
}

impl Read for Reading {
    fn read(&mut self, room: &mut [u8]) -> io::Result<usize> {
        (&**self).read(room)
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        if let Some(file) = self.0.take().filter(is_locked_here) {
            PUT_BY.lock().push(file);
        }
    }
}

fn is_same(one: io::Result<Metadata>, other: io::Result<Metadata>) -> bool {
    matches!((one, other), (Ok(a), Ok(b)) if (a.dev(), a.ino()) == (b.dev(), b.ino()))
}

/// Whether this process has a POSIX lock on the file. Linux shows each with the descriptor that took it.
fn is_locked_here(file: &File) -> bool {
    let shows_lock = |it: fs::DirEntry| {
        is_same(fs::metadata(it.path()), file.metadata())
            && fs::read_to_string(Path::new("/proc/self/fdinfo").join(it.file_name()))
                .is_ok_and(|it| it.contains("POSIX"))
    };
    has_any_lock(file.as_raw_fd())
        && fs::read_dir("/proc/self/fd").into_iter().flatten().flatten().any(shows_lock)
}

/// The question is asked for the descriptor, so this process's own locks count too.
#[allow(unsafe_code)]
fn has_any_lock(descriptor: RawFd) -> bool {
    // SAFETY: a `flock` is plain data, and outlives the call that fills it in.
    unsafe {
        let mut lock = libc::flock { l_type: libc::F_WRLCK as _, ..std::mem::zeroed() };
        libc::fcntl(descriptor, libc::F_OFD_GETLK, &mut lock) == 0
            && i32::from(lock.l_type) != libc::F_UNLCK
    }
}
