//! Files in memory, mapped by several processes. They are sparse: only touched pages cost memory.
#![allow(unsafe_code)]

use std::ffi::CStr;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd};

/// An empty file that has no path, and vanishes with its last user.
pub fn memory_file(name: &CStr) -> io::Result<File> {
    // SAFETY: `name` is a C string, and a new descriptor has no other owner.
    match unsafe { libc::memfd_create(name.as_ptr(), libc::MFD_CLOEXEC) } {
        -1 => Err(io::Error::last_os_error()),
        // SAFETY: as above.
        fd => Ok(unsafe { File::from_raw_fd(fd) }),
    }
}

/// A whole file, mapped for reading and writing.
pub struct Mapping {
    file: File,
    pub base: *mut u8,
    pub len: usize,
}

// SAFETY: it is only an address. Its users decide who may touch which bytes.
unsafe impl Send for Mapping {}
// SAFETY: as above.
unsafe impl Sync for Mapping {}

impl Mapping {
    pub fn create(name: &CStr, len: usize) -> io::Result<Self> {
        let file = memory_file(name)?;
        file.set_len(len as u64)?;
        Self::of(file)
    }

    pub fn open(path: &str) -> io::Result<Self> {
        Self::of(File::options().read(true).write(true).open(path)?)
    }

    /// Where another process of this user can open it.
    pub fn path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.file.as_raw_fd())
    }

    fn of(file: File) -> io::Result<Self> {
        let len = file.metadata()?.len() as usize;
        let (access, flags) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_SHARED);
        // SAFETY: a new mapping at an address of the system's choosing disturbs nothing.
        let base =
            unsafe { libc::mmap(std::ptr::null_mut(), len, access, flags, file.as_raw_fd(), 0) };
        if base == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        // SAFETY: this is the range just mapped. A core dump would otherwise touch every page of it.
        unsafe { libc::madvise(base, len, libc::MADV_DONTDUMP) };
        Ok(Self { file, base: base.cast(), len })
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: every borrow of the memory was a borrow of `self`.
        unsafe { libc::munmap(self.base.cast(), self.len) };
    }
}
