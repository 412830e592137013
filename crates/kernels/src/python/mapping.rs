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
        let file = File::from(memfd_create(name, MemfdFlags::CLOEXEC)?);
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
        let memory = MmapRaw::map_raw(&file)?;
        // A core dump would otherwise touch every page of it.
        _ = memory.advise(Advice::DontDump);
        Ok(Self { file, memory })
    }
}
