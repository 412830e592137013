//! The unit in which large files are written and read, past the page cache.

use std::fs::File;
use std::io;
use std::ops::{Deref, DerefMut};

use memmap2::MmapMut;
use parking_lot::Mutex;
use rustix::fs::{Advice, fadvise};

/// How much is written or read at once. Smaller files go through the page cache.
pub(crate) const BLOCK_BYTES: usize = 2 << 20;

/// How many unused blocks a process keeps, since clearing one costs as much as filling it.
const SPARE_MAX: usize = 16;

static SPARE: Mutex<Vec<MmapMut>> = Mutex::new(Vec::new());

/// Memory for one block, with any contents. The system pins memory page by page for each direct
/// transfer, so it is one huge page if it can be.
#[derive(Debug)]
pub(super) struct Block(Option<MmapMut>);

impl Block {
    pub fn new() -> io::Result<Self> {
        if let Some(spare) = SPARE.lock().pop() {
            return Ok(Self(Some(spare)));
        }
        let memory = MmapMut::map_anon(BLOCK_BYTES)?;
        // It is only advice.
        let _ = memory.advise(memmap2::Advice::HugePage);
        Ok(Self(Some(memory)))
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        let mut spare = SPARE.lock();
        if spare.len() < SPARE_MAX {
            spare.extend(self.0.take());
        }
    }
}

impl Deref for Block {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.0.as_deref().unwrap_or_default()
    }
}

impl DerefMut for Block {
    fn deref_mut(&mut self) -> &mut [u8] {
        self.0.as_deref_mut().unwrap_or_default()
    }
}

/// Has the next read of a file come from the medium.
pub(super) fn evict(file: &File) {
    // It is only advice.
    let _ = fadvise(file, 0, None, Advice::DontNeed);
}
