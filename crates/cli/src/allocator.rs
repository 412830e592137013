//! mimalloc, made to give large blocks back at once (`journal/patch-cost.md`).

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};

use mimalloc::MiMalloc;
use rustix::mm::{Advice, madvise};

/// Left alone, mimalloc keeps freed fields for seconds, and may put their successors elsewhere.
const LARGE_BYTES: usize = 4 << 20;
/// Huge pages stay whole, or else the next field to use them would fault in 512 small ones.
const GRAIN_BYTES: usize = 2 << 20;

/// The global allocator for any program that runs controllers or workers. It takes a third off the
/// CPU that a patch costs.
pub struct Allocator;

// SAFETY: every block comes from mimalloc, and goes back to it with the same layout.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are those that mimalloc needs.
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: as above.
        unsafe { MiMalloc.realloc(block, layout, size) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if layout.size() >= LARGE_BYTES {
            let skipped = block.align_offset(GRAIN_BYTES);
            let len = (layout.size() - skipped) / GRAIN_BYTES * GRAIN_BYTES;
            // SAFETY: these pages lie inside the block, which is still ours and will not be read.
            // If the advice is refused, they only stay in memory.
            let _ = unsafe { madvise(block.add(skipped).cast(), len, Advice::LinuxDontNeed) };
        }
        // SAFETY: as for `alloc`.
        unsafe { MiMalloc.dealloc(block, layout) }
    }
}
