//! Gives the memory that a move frees back to the operating system.

#![allow(unsafe_code)]

use std::ffi::c_long;
use std::ops::Range;

use mimalloc::sys::mi_option_purge_delay;
use parking_lot::Mutex;
use rustix::mm::{Advice, madvise};
use stencil_model::Buffer;

/// A buffer is freed in steps of this size, so that few huge pages are split.
pub const HUGE_PAGE_BYTES: usize = 2 << 20;
/// A multiple of every size of ordinary page.
pub const PAGE_BYTES: usize = 64 << 10;

/// Frees the whole pages of `grain` bytes within `range`, which then read as zeros. Returns where
/// the next call should begin.
pub fn release(buffer: &mut Buffer, range: Range<usize>, grain: usize) -> usize {
    let advice = if buffer.is_shared() { Advice::LinuxRemove } else { Advice::LinuxDontNeed };
    let bytes = &mut buffer[range.clone()];
    let skipped = bytes.as_ptr().align_offset(grain);
    let length = bytes.len().saturating_sub(skipped) / grain * grain;
    if length == 0 {
        return range.start;
    }
    // SAFETY: the pages lie within a slice that is borrowed mutably, and zeros are valid bytes.
    // If the advice is refused, they only stay in memory until the buffer is dropped.
    let _ = unsafe { madvise(bytes[skipped..].as_mut_ptr().cast(), length, advice) };
    range.start + skipped + length
}

/// While one exists, the allocator gives back at once what is freed (`journal/bounded-moves.md`).
pub struct EagerRelease(());

/// How many exist, and the allocator's usual delay.
static EAGER: Mutex<(usize, c_long)> = Mutex::new((0, 0));

impl EagerRelease {
    pub fn begin() -> Self {
        let (count, usual) = &mut *EAGER.lock();
        if *count == 0 {
            *usual = mimalloc::option_get(mi_option_purge_delay);
            mimalloc::option_set(mi_option_purge_delay, 0);
        }
        *count += 1;
        Self(())
    }
}

impl Drop for EagerRelease {
    fn drop(&mut self) {
        let (count, usual) = &mut *EAGER.lock();
        *count -= 1;
        if *count == 0 {
            mimalloc::option_set(mi_option_purge_delay, *usual);
        }
    }
}
