//! Files in memory, mapped by several processes. They are sparse: only touched pages cost memory.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

use memmap2::{Advice, MmapRaw};
use rustix::fs::{MemfdFlags, memfd_create};

/// A whole file, mapped for reading and writing. Its users decide who may touch which bytes.
pub struct Mapping {
    file: File,
    pub memory: MmapRaw,
}

impl Mapping {
    /// Maps a new file that has no path, and vanishes with its last user.
    pub fn create(name: &str, len: usize) -> io::Result<Self> {
        Self::of(create_file(name, len)?)
    }

    pub fn open(path: &str) -> io::Result<Self> {
        Self::of(File::options().read(true).write(true).open(path)?)
    }

    /// Where another process of this user can open it.
    pub fn path(&self) -> String {
        path_of(&self.file)
    }

    fn of(file: File) -> io::Result<Self> {
        let memory = MmapRaw::map_raw(&file)?;
        // A core dump would otherwise touch every page of it.
        _ = memory.advise(Advice::DontDump);
        Ok(Self { file, memory })
    }
}

/// A file of `len` zeros that has no path, and vanishes with its last user.
pub fn create_file(name: &str, len: usize) -> io::Result<File> {
    let file = File::from(memfd_create(name, MemfdFlags::CLOEXEC)?);
    file.set_len(len as u64)?;
    Ok(file)
}

/// Where another process of this user can open `file`.
pub fn path_of(file: &File) -> String {
    format!("/proc/{}/fd/{}", std::process::id(), file.as_raw_fd())
}
