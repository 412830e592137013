//! Notices when a library writes to static memory that it had left alone so far.
#![allow(unsafe_code)]

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64;

/// Each range of memory is split into at most this many blocks, of at least a word each.
const BLOCKS_MAX: usize = 4096;

/// The blocks of static memory that have not changed since the library was loaded, with their
/// hashes. Scratch arrays drop out at once, so looking again costs little.
pub struct Statics {
    unchanged: Vec<(Range<usize>, u64)>,
}

impl Statics {
    /// # Safety
    /// The ranges of addresses must be readable whenever this is used.
    pub unsafe fn new(ranges: &[Range<usize>]) -> Self {
        let blocks = ranges.iter().flat_map(|range| {
            let size = range.len().div_ceil(BLOCKS_MAX).max(1).next_multiple_of(8);
            range.clone().step_by(size).map(move |start| start..range.end.min(start + size))
        });
        Self { unchanged: blocks.map(|block| (block.clone(), hash(&block))).collect() }
    }

    /// Whether any block has changed for the first time since the last call.
    pub fn has_new_writes(&mut self) -> bool {
        let before = self.unchanged.len();
        self.unchanged.retain(|(block, loaded)| hash(block) == *loaded);
        self.unchanged.len() < before
    }
}

fn hash(block: &Range<usize>) -> u64 {
    // SAFETY: the caller of `Statics::new` vouches for the addresses.
    xxh3_64(unsafe { std::slice::from_raw_parts(block.start as *const u8, block.len()) })
}
