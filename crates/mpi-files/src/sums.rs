//! Checksums of files as they were when a period began.
//!
//! The store keeps such a file only as a hard link and the blocks that ranks have overwritten. Any
//! other program that writes to the file therefore changes what a rollback would put back.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use stencil_model::files::Version;
use stencil_paths::Versions;

use crate::store::{BLOCK_BYTES, KeptFile};

/// A file that is not written for this many epochs must be read whole again.
const EPOCHS_REMEMBERED: u64 = 10_000;

/// The hashes of some of a file's blocks, by index.
#[derive(Default)]
pub struct Blocks(pub BTreeMap<u64, Version>);

impl Blocks {
    /// Those of a file of `len` bytes, from copies of its blocks.
    pub fn of_copies(copies: &BTreeMap<u64, PathBuf>, len: u64) -> io::Result<Self> {
        let hash = |(&index, copy)| Ok((index, hash_block(&File::open(copy)?, index, len)?));
        copies.range(..len.div_ceil(BLOCK_BYTES)).map(hash).collect::<io::Result<_>>().map(Self)
    }

    /// Adds the missing ones from the first `len` bytes at `path`, and returns the checksum. That of
    /// a file of one block is its [`Version::Contents`].
    pub fn complete(&mut self, path: &Path, len: u64) -> io::Result<Version> {
        let mut file = File::open(path)?;
        for index in 0..len.div_ceil(BLOCK_BYTES).max(1) {
            if let Entry::Vacant(entry) = self.0.entry(index) {
                file.seek(SeekFrom::Start(index * BLOCK_BYTES))?;
                entry.insert(hash_block(&file, index, len)?);
            }
        }
        match len <= BLOCK_BYTES {
            true => Ok(self.0[&0]),
            false => Versions::hash(&postcard::to_stdvec(&self.0).map_err(io::Error::other)?[..]),
        }
    }
}

fn hash_block(at_its_start: &File, index: u64, len: u64) -> io::Result<Version> {
    Versions::hash(at_its_start.take(BLOCK_BYTES.min(len - index * BLOCK_BYTES)))
}

/// The hashes that a rank carries from one period to the next, so that it reads a growing file once.
#[derive(Default)]
pub struct Remembered(BTreeMap<PathBuf, Memory>);

struct Memory {
    epoch: u64,
    len_and_time: (u64, SystemTime),
    blocks: Blocks,
}

impl Remembered {
    /// Keeps the hashes of whole blocks that no rank has changed by the end of `epoch`.
    pub fn insert(&mut self, path: PathBuf, mut blocks: Blocks, epoch: u64) -> io::Result<()> {
        blocks.0.retain(|_, it| it.file_len() == Some(BLOCK_BYTES));
        let status = path.metadata()?;
        let len_and_time = (status.len(), status.modified()?);
        self.0.insert(path, Memory { epoch, len_and_time, blocks });
        Ok(())
    }

    pub fn take(&mut self, path: &Path, now: KeptFile) -> Blocks {
        let memory = self.0.remove(path).filter(|it| it.len_and_time == (now.len, now.modified));
        memory.map(|it| it.blocks).unwrap_or_default()
    }

    pub fn drop_old(&mut self, epoch: u64) {
        self.0.retain(|_, it| it.epoch + EPOCHS_REMEMBERED > epoch);
    }
}
