//! The unit in which large files are written and read, past the page cache.

use std::fs::File;
use std::io;
use std::ops::{Deref, DerefMut};

use memmap2::MmapMut;
use parking_lot::Mutex;
use rustix::fs::{Advice, fadvise};

/// How much is written or read at once. Smaller files go through the page cache.
pub(crate) const BLOCK_BYTES: usize = 2 << 20;

/// How many blocks are mapped at once. One takes no memory until it is used.
const BLOCKS_PER_MAPPING: usize = 32;

/// The unused blocks, the latest last. None is ever unmapped: a change to the address space can hold
/// up every thread of a busy process (`journal/stalling-stores.md`), and the next save needs as many.
static SPARE: Mutex<Vec<&'static mut [u8]>> = Mutex::new(Vec::new());

/// Memory for one block, with any contents. The system pins memory page by page for each direct
/// transfer, so it is one huge page if it can be.
#[derive(Debug)]
pub(super) struct Block(Option<&'static mut [u8]>);

impl Block {
    pub fn new() -> io::Result<Self> {
        let mut spare = SPARE.lock();
        if spare.is_empty() {
            let memory = MmapMut::map_anon(BLOCKS_PER_MAPPING * BLOCK_BYTES)?;
            // It is only advice.
            let _ = memory.advise(memmap2::Advice::HugePage);
            spare.extend(Box::leak(Box::new(memory)).chunks_exact_mut(BLOCK_BYTES));
        }
        Ok(Self(spare.pop()))
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        SPARE.lock().extend(self.0.take());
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn the_blocks_of_one_save_stay_mapped_and_serve_the_next() {
        let mut addresses = BTreeSet::new();
        for _save in 0..20 {
            let blocks = Vec::from_iter((0..100).map(|_| Block::new().unwrap()));
            addresses.extend(blocks.iter().map(|block| block.as_ptr().addr()));
        }
        // Other tests may take some blocks meanwhile.
        assert!(addresses.len() < 500, "{} blocks were mapped", addresses.len());
        for mapping in std::fs::read_to_string("/proc/self/maps").unwrap().lines() {
            let mut ends =
                mapping.split(['-', ' ']).map(|it| usize::from_str_radix(it, 16).unwrap());
            let mapped = ends.next().unwrap()..ends.next().unwrap();
            addresses.retain(|address| !mapped.contains(address));
        }
        assert_eq!(addresses.len(), 0, "so many blocks were unmapped");
    }
}
