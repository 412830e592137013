//! Reads a loaded library's static memory, to notice writes to it and pointers in it.
#![allow(unsafe_code)]

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Each range of memory is split into at most this many blocks, of at least a word each.
const BLOCKS_MAX: usize = 4096;
/// In a larger range, only the pages that have been written are read. Fortran models often declare
/// gigabytes of arrays, and use a corner of them.
const READ_WHOLE_BYTES_MAX: usize = 1 << 20;

type Addresses = Range<usize>;

/// Notices when a library writes to static memory that it had left alone so far.
pub struct Statics {
    /// For each range, the blocks that have not changed since the library was loaded, with their
    /// hashes. Scratch arrays drop out at once, so looking again costs little.
    unchanged: Vec<(Addresses, Vec<(Addresses, u64)>)>,
}

impl Statics {
    /// # Safety
    /// The ranges of addresses must be readable whenever this is used.
    pub unsafe fn new(ranges: &[Addresses]) -> Self {
        let blocks = |range: &Addresses| {
            let size = range.len().div_ceil(BLOCKS_MAX).max(1).next_multiple_of(8);
            let blocks =
                range.clone().step_by(size).map(|start| start..range.end.min(start + size));
            let parts = parts_in_use(range);
            blocks.map(|block| (block.clone(), hash(&block, &parts))).collect()
        };
        Self { unchanged: ranges.iter().map(|range| (range.clone(), blocks(range))).collect() }
    }

    /// Whether any block has changed for the first time since the last call.
    pub fn has_new_writes(&mut self) -> bool {
        let mut found = false;
        for (range, blocks) in &mut self.unchanged {
            let (parts, before) = (parts_in_use(range), blocks.len());
            blocks.retain(|(block, loaded)| hash(block, &parts) == *loaded);
            found |= blocks.len() < before;
        }
        found
    }
}

/// Whether any aligned word that may have been written in `ranges` passes `test`.
///
/// # Safety
/// The ranges of addresses must be readable.
pub unsafe fn any_word(ranges: &[Addresses], test: impl Fn(usize) -> bool) -> bool {
    ranges.iter().flat_map(parts_in_use).any(|part| {
        // SAFETY: any bytes make a word.
        let (_, words, _) = unsafe { bytes(&part).align_to::<usize>() };
        words.iter().copied().any(&test)
    })
}

/// The parts of `range` outside which it is as the library's file has it, in ascending order.
fn parts_in_use(range: &Addresses) -> Vec<Addresses> {
    let pages = (range.len() > READ_WHOLE_BYTES_MAX).then(|| written_pages(range)).flatten();
    pages.unwrap_or_else(|| vec![range.clone()])
}

fn written_pages(range: &Addresses) -> Option<Vec<Addresses>> {
    const PRESENT: u64 = 1 << 63;
    const SWAPPED: u64 = 1 << 62;
    const OF_A_FILE: u64 = 1 << 61;
    let size = rustix::param::page_size();
    let pages = range.start / size..range.end.div_ceil(size);
    let mut entries = vec![0; pages.len() * 8];
    File::open("/proc/self/pagemap")
        .ok()?
        .read_exact_at(&mut entries, pages.start as u64 * 8)
        .ok()?;
    let entries = entries.as_chunks().0.iter().map(|&entry| u64::from_ne_bytes(entry));
    let is_own =
        |&(_, entry): &(usize, u64)| entry & (PRESENT | SWAPPED) != 0 && entry & OF_A_FILE == 0;
    let part =
        |(page, _): (usize, u64)| range.start.max(page * size)..range.end.min((page + 1) * size);
    // A page of zeros is present once it has merely been read.
    let zeros = vec![0; size];
    let parts = pages.zip(entries).filter(is_own).map(part);
    Some(parts.filter(|part| bytes(part) != &zeros[..part.len()]).collect())
}

/// A hash of what `parts` hold of `block`.
fn hash(block: &Addresses, parts: &[Addresses]) -> u64 {
    let later = &parts[parts.partition_point(|part| part.end <= block.start)..];
    later.iter().take_while(|part| part.start < block.end).fold(0, |hash, part| {
        let shared = part.start.max(block.start)..part.end.min(block.end);
        xxh3_64_with_seed(bytes(&shared), hash ^ shared.start as u64)
    })
}

fn bytes(addresses: &Addresses) -> &[u8] {
    // SAFETY: the callers of this module's unsafe functions vouch for the addresses.
    unsafe { std::slice::from_raw_parts(addresses.start as *const u8, addresses.len()) }
}
