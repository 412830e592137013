//! Gives back the memory of the tables that a set-up call allocates again for each partition.
//!
//! A library may hand a block to code that all its copies share, which can free it unseen. So each
//! large block gets a mapping to itself, and ends with a seal. To free it is to unmap it, and so a
//! seal that is intact shows that nobody has. Only the pages go: the block stays allocated, since that
//! code may yet free it. To use them is then a fault (`journal/bugs/set-up-that-leaks.md`).
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{c_char, c_int, c_void};
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Noting a block of this size costs little beside using it.
pub const LARGE_BYTES: usize = 64 << 10;
/// The C library maps a block of this size, however it has tuned itself, unless it has that much free.
const ALWAYS_MAPPED_BYTES: usize = 32 << 20;
/// Set in the word before a block that it has mapped.
const IS_MAPPED: usize = 2;
/// A process may have only so many mappings, and a block takes up to three. After each such number,
/// a block must be twice as large.
const BLOCKS_OF_A_SIZE: usize = 1024;

type Seal = [u8; 16];

/// How many blocks have outlasted the calls that sealed them.
static COUNT: AtomicUsize = AtomicUsize::new(0);

/// Whether the process uses the C library's own allocator, whose ways this relies on.
pub static IS_POSSIBLE: LazyLock<bool> = LazyLock::new(|| {
    // SAFETY: both names are C strings, and only addresses are taken.
    let find = |name: &std::ffi::CStr| unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) };
    find(c"malloc") == find(c"__libc_malloc")
});

thread_local! {
    /// The blocks of the call that this thread is repeating, and whether it seals those that are
    /// noted too.
    static CALL: Cell<(*mut Vec<Block>, bool)> = const { Cell::new((std::ptr::null_mut(), false)) };
}

struct Block {
    address: usize,
    bytes: usize,
    /// The word before it, which changes if it is resized.
    header: usize,
    seal: Seal,
}

impl Block {
    /// `memory` is this process's own, in which it is no fault to read what has been unmapped.
    fn is_intact(&self, memory: &File) -> bool {
        let holds = |address: usize, expected: &[u8]| {
            let mut found = vec![0; expected.len()];
            memory.read_exact_at(&mut found, address as u64).is_ok() && found == expected
        };
        holds(self.address - size_of::<usize>(), &self.header.to_ne_bytes())
            && holds(self.address + self.bytes, &self.seal)
    }
}

/// The large blocks that one call has allocated, and not freed.
#[derive(Default)]
pub struct Tables(Vec<Block>);

impl Tables {
    /// Makes the call. Blocks that are noted count only `with_noted`, since a copy's Fortran run-time
    /// library has some of those.
    pub fn of<T>(with_noted: bool, call: impl FnOnce() -> T) -> (T, Self) {
        struct Sealing;
        impl Drop for Sealing {
            fn drop(&mut self) {
                CALL.set((std::ptr::null_mut(), false));
            }
        }
        let mut blocks = Vec::new();
        let sealing = IS_POSSIBLE.then(|| {
            CALL.set((&raw mut blocks, with_noted));
            Sealing
        });
        let result = call();
        drop(sealing);
        let tables = Self(blocks).intact();
        COUNT.fetch_add(tables.0.len(), Relaxed);
        (result, tables)
    }

    fn intact(mut self) -> Self {
        let memory = (!self.0.is_empty()).then(|| File::open("/proc/self/mem").ok()).flatten();
        self.0.retain(|block| memory.as_ref().is_some_and(|it| block.is_intact(it)));
        self
    }

    /// # Safety
    /// No code may depend on their contents any more.
    pub unsafe fn discard(self) {
        for Block { address, bytes, .. } in self.intact().0 {
            // SAFETY: it is still allocated, and the caller vouches for the rest.
            unsafe {
                let pages = whole_pages(address, bytes);
                if libc::mprotect(pages.start as _, pages.len(), libc::PROT_NONE) == 0 {
                    libc::madvise(pages.start as _, pages.len(), libc::MADV_DONTNEED);
                }
            }
        }
    }
}

/// The address of the replacement for the function `name`, if that gives a stream its buffer.
pub fn address_of(name: &str) -> Option<usize> {
    let function = match name {
        "setvbuf" => setvbuf as *const (),
        "setbuffer" => setbuffer as _,
        "setbuf" => setbuf as _,
        _ => return None,
    };
    Some(function as usize)
}

/// Has `plain`, a function of the C library, allocate a block of `bytes`. Seals that if it is a table.
pub fn allocate(bytes: usize, is_noted: bool, plain: impl Fn(usize) -> *mut c_void) -> *mut c_void {
    let (blocks, with_noted) = CALL.get();
    // SAFETY: `Tables::of` has the list for as long as it is set, and does not use it meanwhile.
    let blocks = unsafe { blocks.as_mut() }.filter(|blocks| {
        let doublings = (COUNT.load(Relaxed) + blocks.len()) / BLOCKS_OF_A_SIZE;
        (with_noted || !is_noted) && bytes.unbounded_shr(doublings as u32) >= LARGE_BYTES
    });
    let Some(blocks) = blocks else { return plain(bytes) };
    let sealed_bytes = bytes.saturating_add(size_of::<Seal>());
    let roomy = plain(sealed_bytes.max(ALWAYS_MAPPED_BYTES));
    if roomy.is_null() {
        return plain(bytes);
    }
    let random = |half: u8| u128::from(RandomState::new().hash_one(half)) << (64 * half);
    let seal = (random(0) | random(1)).to_ne_bytes();
    // SAFETY: the C library shrinks a block in place, and keeps its size in the word before it.
    unsafe {
        let block = libc::realloc(roomy, sealed_bytes);
        let block = if block.is_null() { roomy } else { block };
        let header = block.cast::<usize>().sub(1).read();
        if header & IS_MAPPED != 0 {
            block.byte_add(bytes).cast::<Seal>().write(seal);
            blocks.push(Block { address: block as usize, bytes, header, seal });
        }
        block
    }
}

/// The addresses of the pages that lie within a block.
pub fn whole_pages(address: usize, bytes: usize) -> Range<usize> {
    let page = rustix::param::page_size();
    address.next_multiple_of(page)..(address + bytes) / page * page
}

/// A stream keeps its buffer, whichever partition's call has given it that. So that is no table.
unsafe extern "C" fn setvbuf(
    stream: *mut libc::FILE,
    buffer: *mut c_char,
    mode: c_int,
    bytes: usize,
) -> c_int {
    // SAFETY: as in `allocate`. The arguments are passed on.
    unsafe {
        if let Some(blocks) = CALL.get().0.as_mut() {
            blocks.retain(|it| !(it.address..it.address + it.bytes).contains(&buffer.addr()));
        }
        libc::setvbuf(stream, buffer, mode, bytes)
    }
}

unsafe extern "C" fn setbuffer(stream: *mut libc::FILE, buffer: *mut c_char, bytes: usize) {
    let mode = if buffer.is_null() { libc::_IONBF } else { libc::_IOFBF };
    // SAFETY: this is what the function does.
    unsafe { setvbuf(stream, buffer, mode, bytes) };
}

unsafe extern "C" fn setbuf(stream: *mut libc::FILE, buffer: *mut c_char) {
    // SAFETY: this is what the function does.
    unsafe { setbuffer(stream, buffer, libc::BUFSIZ as usize) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_that_was_freed_unseen_is_left_to_its_next_owner() {
        const BYTES: usize = 1 << 20;
        let filled = || {
            // SAFETY: the block has that size, and is not used once it has been freed.
            let block = unsafe {
                let block = allocate(BYTES, false, |bytes| libc::malloc(bytes));
                std::slice::from_raw_parts_mut(block.cast(), BYTES)
            };
            block.fill(1_u8);
            block
        };
        let ([kept, freed], tables) = Tables::of(false, || [filled(), filled()]);
        // SAFETY: it came from `malloc`.
        unsafe { libc::free(freed.as_mut_ptr().cast()) };
        let (next, _) = Tables::of(false, filled);
        // SAFETY: only the test looks at them.
        unsafe { tables.discard() };
        let (_reader, mut writer) = std::io::pipe().unwrap();
        assert!(std::io::Write::write(&mut writer, &kept[BYTES / 2..][..1]).is_err());
        assert!(next.iter().all(|&it| it == 1));
    }
}
