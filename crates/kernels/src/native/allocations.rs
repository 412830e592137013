//! Keeps account of the large blocks that an audit's copy of a library allocates.
//!
//! Unloading a library frees none of them, and audits load it again and again. So their pages go back
//! to the system. The blocks themselves stay allocated: if they were freed, the next copy would get
//! them with their contents, and would not be fresh.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::{c_int, c_void};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

/// Smaller blocks add up to little, and the C library is likelier to keep or free one itself.
const BYTES_MIN: usize = 16 << 10;
/// These functions of the C library keep a block that they are given, or free it.
const TAKERS: [&str; 11] = [
    "getline",
    "getdelim",
    "setbuf",
    "setvbuf",
    "fmemopen",
    "reallocarray",
    "pthread_setspecific",
    "tss_set",
    "sigaltstack",
    "__cxa_demangle",
    "dlsym",
];

struct Block {
    owner: u64,
    bytes: usize,
}

/// By address. Any thread may free a block.
static BLOCKS: Mutex<BTreeMap<usize, Block>> = Mutex::new(BTreeMap::new());

thread_local! {
    static OWNER: Cell<Option<u64>> = const { Cell::new(None) };
}

/// The blocks of one loaded copy. There are none unless it is linked to [`address_of`].
pub struct Allocations(u64);

impl Default for Allocations {
    fn default() -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        Self(NEXT.fetch_add(1, Relaxed))
    }
}

impl Allocations {
    /// Runs the copy's code.
    pub fn during<T>(&self, action: impl FnOnce() -> T) -> T {
        OWNER.set(Some(self.0));
        let result = action();
        OWNER.set(None);
        result
    }

    /// Forgets the blocks that are left.
    ///
    /// # Safety
    /// If it `may_discard` their contents, no code may know of them any more, or have freed one unseen.
    pub unsafe fn close(&self, may_discard: bool) {
        let (mut blocks, page) = (BLOCKS.lock(), rustix::param::page_size());
        for (address, block) in blocks.extract_if(.., |_, block| block.owner == self.0) {
            let pages = address.next_multiple_of(page)..(address + block.bytes) / page * page;
            if may_discard {
                // SAFETY: these pages lie within the block, and the caller vouches for the rest.
                unsafe { libc::madvise(pages.start as _, pages.len(), libc::MADV_DONTNEED) };
            }
        }
    }
}

/// Whether a library that imports the function `name` may give a block away through it.
pub fn may_take_blocks(name: &str) -> bool {
    TAKERS.iter().any(|taker| name.contains(taker))
}

/// The address of the replacement for the function called `name`, if it has one.
pub fn address_of(name: &str) -> Option<usize> {
    let function = match name {
        "malloc" => malloc as *const (),
        "calloc" => calloc as _,
        "realloc" => realloc as _,
        "aligned_alloc" => aligned_alloc as _,
        "posix_memalign" => posix_memalign as _,
        // Some code gives `delete` what came from `malloc`.
        "free" | "_ZdlPv" | "_ZdaPv" | "_ZdlPvm" | "_ZdaPvm" => free as _,
        _ => return None,
    };
    Some(function as usize)
}

fn note(address: *mut c_void, bytes: usize) -> *mut c_void {
    if let Some(owner) = OWNER.get().filter(|_| bytes >= BYTES_MIN && !address.is_null()) {
        BLOCKS.lock().insert(address as usize, Block { owner, bytes });
    }
    address
}

/// # Safety
/// `address` is null, or a block of the C library's.
unsafe fn forget(address: *mut c_void) {
    // SAFETY: as above.
    if unsafe { libc::malloc_usable_size(address) } >= BYTES_MIN {
        BLOCKS.lock().remove(&(address as usize));
    }
}

unsafe extern "C" fn malloc(bytes: usize) -> *mut c_void {
    // SAFETY: it takes any size.
    note(unsafe { libc::malloc(bytes) }, bytes)
}

unsafe extern "C" fn calloc(count: usize, size: usize) -> *mut c_void {
    // SAFETY: it takes any sizes.
    note(unsafe { libc::calloc(count, size) }, count.saturating_mul(size))
}

unsafe extern "C" fn aligned_alloc(alignment: usize, bytes: usize) -> *mut c_void {
    // SAFETY: it takes any sizes.
    note(unsafe { libc::aligned_alloc(alignment, bytes) }, bytes)
}

unsafe extern "C" fn posix_memalign(
    out: *mut *mut c_void,
    alignment: usize,
    bytes: usize,
) -> c_int {
    // SAFETY: the arguments are passed on, and a success has set `out`.
    unsafe {
        let error = libc::posix_memalign(out, alignment, bytes);
        if error == 0 {
            note(*out, bytes);
        }
        error
    }
}

unsafe extern "C" fn realloc(address: *mut c_void, bytes: usize) -> *mut c_void {
    // SAFETY: the arguments are passed on.
    unsafe {
        forget(address);
        note(libc::realloc(address, bytes), bytes)
    }
}

unsafe extern "C" fn free(address: *mut c_void) {
    // SAFETY: the argument is passed on.
    unsafe {
        forget(address);
        libc::free(address);
    }
}
