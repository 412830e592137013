//! A real file, which is written and read a block at a time, past the page cache if it is large.

use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use rustix::fs::{OFlags, fcntl_setfl};

use super::blocks::{BLOCK_BYTES, Block};
use super::read_behind::{ReadBack, ReadBehind};

/// What direct writes need of their memory, offset and length.
const ALIGNMENT: u64 = 4096;

/// A file of a [`Folder`](super::Folder).
#[derive(Debug)]
pub struct OpenFile {
    pub(super) file: File,
    block: Option<Block>,
    /// The part of the file that is in `block`: not yet written, or last read.
    held: Range<u64>,
    is_direct: bool,
    /// It ends at the first sign that the medium may not have what was written.
    behind: Option<ReadBehind>,
}

impl OpenFile {
    /// For a file that has `len` bytes to read, or is empty and is to be written.
    pub(super) fn new(file: File, len: u64) -> Self {
        let mut open = Self { file, block: None, held: 0..0, is_direct: false, behind: None };
        open.set_direct(len >= BLOCK_BYTES as u64);
        open
    }

    pub(super) fn append(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let mut block = self.take_block()?;
            let count = bytes.read(&mut block[self.held_len()..])?;
            self.held.end += count as u64;
            if self.held_len() == BLOCK_BYTES {
                if self.held.start == 0 {
                    self.set_direct(true);
                    self.behind = ReadBehind::begin(&self.file);
                }
                self.write_held(&block)?;
            }
            self.block = Some(block);
        }
        Ok(())
    }

    pub(super) fn end_writing(&mut self) -> io::Result<()> {
        // The tail has any length, so it goes through the cache.
        self.set_direct(false);
        self.block.take().map_or(Ok(()), |block| self.write_held(&block))
    }

    /// See [`Disk::read_back`](super::Disk::read_back).
    pub(super) fn read_back(&mut self) -> Option<ReadBack> {
        self.behind.take()?.finish(&self.file)
    }

    pub(super) fn read_at(&mut self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        if !self.is_direct {
            return self.file.read_exact_at(bytes, offset);
        }
        let mut filled = 0;
        while filled < bytes.len() {
            match self
                .read_block(offset + filled as u64, bytes.len() - filled)?
                .read(&mut bytes[filled..])?
            {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                count => filled += count,
            }
        }
        Ok(())
    }

    fn held_len(&self) -> usize {
        (self.held.end - self.held.start) as usize
    }

    fn take_block(&mut self) -> io::Result<Block> {
        self.block.take().map_or_else(Block::new, Ok)
    }

    fn set_direct(&mut self, direct: bool) {
        let flags = if direct { OFlags::DIRECT } else { OFlags::empty() };
        if direct != self.is_direct && fcntl_setfl(&self.file, flags).is_ok() {
            self.is_direct = direct;
        }
    }

    /// Repeats a call that was interrupted, or that found the file system's alignment too strict.
    fn persist(&mut self, mut call: impl FnMut(&File) -> io::Result<usize>) -> io::Result<usize> {
        loop {
            match call(&self.file) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) if error.kind() == io::ErrorKind::InvalidInput && self.is_direct => {
                    fcntl_setfl(&self.file, OFlags::empty())?;
                    self.is_direct = false;
                }
                outcome => return outcome,
            }
        }
    }

    fn write_held(&mut self, block: &[u8]) -> io::Result<()> {
        let bytes = &block[..self.held_len()];
        let behind = self.behind.take().filter(|behind| behind.is_untouched(&self.file));
        let mut rest = bytes;
        while !rest.is_empty() {
            match self.persist(|mut file| file.write(rest))? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                count => rest = &rest[count..],
            }
        }
        self.held.start = self.held.end;
        self.behind = behind.and_then(|behind| behind.follow(&self.file, bytes, self.is_direct));
        Ok(())
    }

    /// The bytes from `offset` to the end of a block; none at the end of the file. Unless the reading goes on
    /// from the last block, the block is only as long as `wanted` needs, since a small part may be all that is read.
    fn read_block(&mut self, offset: u64, wanted: usize) -> io::Result<&[u8]> {
        let mut block = self.take_block()?;
        if !self.held.contains(&offset) {
            let start = offset - offset % ALIGNMENT;
            let needed = (offset + wanted as u64).next_multiple_of(ALIGNMENT) - start;
            let goes_on = offset > 0 && offset == self.held.end;
            let block =
                &mut block[..if goes_on { BLOCK_BYTES } else { BLOCK_BYTES.min(needed as usize) }];
            self.held = 0..0;
            self.held = start..start + self.persist(|file| file.read_at(block, start))? as u64;
        }
        let part = (offset - self.held.start) as usize..self.held_len();
        Ok(self.block.insert(block).get(part).unwrap_or_default())
    }
}
