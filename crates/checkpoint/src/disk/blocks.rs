//! The unit in which large files are written and read, past the page cache.

use std::fs::File;
use std::io;

use memmap2::MmapMut;
use rustix::fs::{Advice, fadvise};

/// How much is written or read at once. Smaller files go through the page cache.
pub(crate) const BLOCK_BYTES: usize = 2 << 20;

/// Memory for one block. The system pins memory page by page for each direct transfer, so a huge
/// page saves much of that cost. It is dearer to clear, if little of it is used.
pub(super) fn new_block(is_huge: bool) -> io::Result<MmapMut> {
    let block = MmapMut::map_anon(BLOCK_BYTES)?;
    if is_huge {
        // It is only advice.
        let _ = block.advise(memmap2::Advice::HugePage);
    }
    Ok(block)
}

/// Has the next read of a file come from the medium.
pub(super) fn evict(file: &File) {
    // It is only advice.
    let _ = fadvise(file, 0, None, Advice::DontNeed);
}
