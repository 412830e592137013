//! Reads a loaded library's static memory, to notice writes to it and pointers in it.
#![allow(unsafe_code)]

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;

use stencil_forensics::backtrace::{self, source_name};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// In a range that is larger than this, only the pages that have been written are read. Fortran models often declare
/// gigabytes of arrays, and use a corner of them.
const READ_WHOLE_BYTES_MAX: usize = 1 << 20;

type Addresses = Range<usize>;

/// Notices when a library's static memory differs from what it was when the watch began.
pub struct Statics {
    /// All of that memory, with hashes. It includes variables that have no symbol.
    segments: Vec<(Addresses, u64)>,
    /// The variables that have symbols, with their names and hashes.
    variables: Vec<(String, Addresses, u64)>,
}

impl Statics {
    /// # Safety
    /// The ranges of addresses must be readable whenever this is used.
    pub unsafe fn new(segments: &[Addresses], variables: &[(String, Addresses)]) -> Self {
        let named =
            |(name, range): &(String, Addresses)| (name.clone(), range.clone(), hash(range));
        Self {
            segments: segments.iter().map(|range| (range.clone(), hash(range))).collect(),
            variables: variables.iter().map(named).collect(),
        }
    }

    pub fn has_changed(&self) -> bool {
        self.segments.iter().any(|(range, before)| hash(range) != *before)
    }

    /// The variables that have changed, as a message should name them.
    pub fn changed_variables(&self) -> Vec<String> {
        let changed = self.variables.iter().filter(|(_, range, before)| hash(range) != *before);
        changed.map(|(symbol, ..)| source_name(symbol)).collect()
    }
}

/// # Safety
/// The ranges of addresses must be readable.
pub unsafe fn hashes(ranges: &[Addresses]) -> Vec<u64> {
    ranges.iter().map(hash).collect()
}

/// Whether any aligned word that may have been written in `ranges` passes `test`.
///
/// # Safety
/// The ranges of addresses must be readable.
pub unsafe fn any_word(ranges: &[Addresses], mut test: impl FnMut(usize) -> bool) -> bool {
    ranges.iter().flat_map(parts_in_use).any(|part| {
        // SAFETY: any bytes make a word.
        let (_, words, _) = unsafe { bytes(&part).align_to::<usize>() };
        words.iter().copied().any(&mut test)
    })
}

/// Whether `word` lies where the C library allocates: high up, or near the program's break.
pub fn may_be_address(word: usize) -> bool {
    // SAFETY: given zero, it changes nothing.
    static BREAK: LazyLock<usize> = LazyLock::new(|| unsafe { libc::sbrk(0) }.addr());
    let stack = (&raw const word).addr();
    (stack / 16..stack * 2).contains(&word) || word >= 1 << 22 && word.abs_diff(*BREAK) < 1 << 34
}

/// Whether `word` is an aligned address in memory that is mapped and belongs to no library.
pub fn is_on_heap(word: usize) -> bool {
    word.is_multiple_of(8)
        && may_be_address(word)
        && is_mapped(&(word..word + 1))
        && backtrace::locate(word).is_none()
}

pub fn is_mapped(range: &Addresses) -> bool {
    let start = range.start - range.start % rustix::param::page_size();
    // SAFETY: this changes nothing, and fails if any page is not mapped.
    unsafe { libc::msync(start as _, range.end - start, libc::MS_ASYNC) == 0 }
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

fn hash(range: &Addresses) -> u64 {
    let add = |hash, part: &Addresses| xxh3_64_with_seed(bytes(part), hash ^ part.start as u64);
    parts_in_use(range).iter().fold(0, add)
}

fn bytes(addresses: &Addresses) -> &[u8] {
    // SAFETY: the callers of this module's unsafe functions vouch for the addresses.
    unsafe { std::slice::from_raw_parts(addresses.start as *const u8, addresses.len()) }
}
