//! A real folder.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Advice, OFlags, fadvise, fcntl_setfl, statvfs};

use super::Disk;

/// How much is written or read at once. Smaller files go through the page cache.
pub(crate) const BLOCK_BYTES: usize = 2 << 20;
/// What direct writes need of their memory, offset and length.
const ALIGNMENT: usize = 4096;

/// A [`Disk`] on the file system. Large files bypass the page cache where that is possible: it
/// takes less CPU, and leaves no backlog of dirty pages for other users of the disk to wait behind.
#[derive(Clone, Debug)]
pub struct Folder {
    path: PathBuf,
}

/// A file of a [`Folder`].
#[derive(Debug)]
pub struct OpenFile {
    file: File,
    /// Some padding for alignment, and then the bytes that are not yet written, or were last read.
    block: Vec<u8>,
    padding: usize,
    /// The part of the file that was last read.
    held: Range<u64>,
    is_direct: bool,
}

impl Folder {
    /// The folder at `path`, which is made when the first file is.
    pub fn new(path: &Path) -> Self {
        Self { path: path.to_owned() }
    }
}

/// Makes a folder and its missing parents, durably.
fn create_folder(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    fs::create_dir_all(&path)?;
    sync_parents(&path)
}

/// A file is lost with any folder above it whose own name is not durable.
pub(crate) fn sync_parents(path: &Path) -> io::Result<()> {
    for parent in path.ancestors().skip(1) {
        // One that we may not open or sync is not one that we have just changed.
        match File::open(parent).and_then(|parent| parent.sync_all()) {
            Err(error) if error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error()) => {
                return Err(error);
            }
            _ => {}
        }
    }
    Ok(())
}

impl OpenFile {
    fn new(file: File) -> Self {
        Self { file, block: Vec::new(), padding: 0, held: 0..0, is_direct: false }
    }

    fn set_direct(&mut self, direct: bool) {
        let flags = if direct { OFlags::DIRECT } else { OFlags::empty() };
        if direct != self.is_direct && fcntl_setfl(&self.file, flags).is_ok() {
            self.is_direct = direct;
        }
    }

    fn make_block(&mut self) {
        if self.block.capacity() == 0 {
            self.block.reserve_exact(BLOCK_BYTES + ALIGNMENT);
            self.padding = self.block.as_ptr().addr().wrapping_neg() % ALIGNMENT;
            self.block.resize(self.padding, 0);
        }
    }

    /// Repeats a call that was interrupted, or that found the file system's alignment too strict.
    fn persist(&mut self, call: impl Fn(&mut Self) -> io::Result<usize>) -> io::Result<usize> {
        loop {
            match call(self) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) if error.kind() == io::ErrorKind::InvalidInput && self.is_direct => {
                    fcntl_setfl(&self.file, OFlags::empty())?;
                    self.is_direct = false;
                }
                outcome => return outcome,
            }
        }
    }

    fn write_block(&mut self) -> io::Result<()> {
        let mut written = self.padding;
        while written < self.block.len() {
            match self.persist(|open| open.file.write(&open.block[written..]))? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                count => written += count,
            }
        }
        self.block.truncate(self.padding);
        Ok(())
    }

    /// The bytes from `offset` to the end of a block; none at the end of the file.
    fn read_block(&mut self, offset: u64) -> io::Result<&[u8]> {
        if !self.held.contains(&offset) {
            self.make_block();
            self.block.resize(self.padding + BLOCK_BYTES, 0);
            let start = offset - offset % ALIGNMENT as u64;
            self.held = 0..0;
            let read = |open: &mut Self| open.file.read_at(&mut open.block[open.padding..], start);
            self.held = start..start + self.persist(read)? as u64;
        }
        let index = |offset| self.padding + (offset - self.held.start) as usize;
        Ok(self.block.get(index(offset)..index(self.held.end)).unwrap_or_default())
    }
}

impl Disk for Folder {
    type File = OpenFile;

    fn list(&self) -> io::Result<Vec<String>> {
        let entries = match fs::read_dir(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn space(&self) -> Option<(u64, u64)> {
        let stats = statvfs(&self.path).ok().filter(|stats| stats.f_blocks > 0)?;
        let bytes = |blocks: u64| blocks.saturating_mul(stats.f_frsize);
        Some((bytes(stats.f_bavail), bytes(stats.f_blocks)))
    }

    fn create(&self, name: &str) -> io::Result<OpenFile> {
        if !self.path.is_dir() {
            create_folder(&self.path)?;
        }
        File::create(self.path.join(name)).map(OpenFile::new)
    }

    fn append(&self, file: &mut OpenFile, mut bytes: &[u8]) -> io::Result<()> {
        file.make_block();
        while !bytes.is_empty() {
            let room = file.padding + BLOCK_BYTES - file.block.len();
            let (piece, rest) = bytes.split_at(room.min(bytes.len()));
            file.block.extend_from_slice(piece);
            bytes = rest;
            if piece.len() == room {
                file.set_direct(true);
                file.write_block()?;
            }
        }
        Ok(())
    }

    fn end_writing(&self, file: &mut OpenFile) -> io::Result<()> {
        // The tail has any length, so it goes through the cache.
        file.set_direct(false);
        file.write_block()?;
        (file.block, file.padding) = (Vec::new(), 0);
        Ok(())
    }

    fn sync(&self, file: &mut OpenFile) -> io::Result<()> {
        self.end_writing(file)?;
        file.file.sync_data()
    }

    fn open(&self, name: &str) -> io::Result<(OpenFile, u64)> {
        let file = File::open(self.path.join(name))?;
        let len = file.metadata()?.len();
        let mut file = OpenFile::new(file);
        file.set_direct(len >= BLOCK_BYTES as u64);
        Ok((file, len))
    }

    fn read_at(&self, file: &mut OpenFile, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        if !file.is_direct {
            return file.file.read_exact_at(bytes, offset);
        }
        let mut filled = 0;
        while filled < bytes.len() {
            match file.read_block(offset + filled as u64)?.read(&mut bytes[filled..])? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                count => filled += count,
            }
        }
        Ok(())
    }

    fn evict(&self, file: &OpenFile) {
        // It is only advice.
        let _ = fadvise(&file.file, 0, None, Advice::DontNeed);
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync_folder(&self) -> io::Result<()> {
        File::open(&self.path)?.sync_all()
    }
}
