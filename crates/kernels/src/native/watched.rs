//! Notices whether code has read the first word of a structure.
//!
//! That word lies at the end of a shared page, which is then taken out of the page table. The page
//! keeps its contents, and Linux says whether an access has brought it back.
#![allow(unsafe_code)]

use std::fs::File;
use std::os::unix::fs::FileExt;

const PRESENT_OR_SWAPPED: u64 = 3 << 62;

/// Lends `value` to `action`. Also returns whether that may have used its first eight bytes.
pub fn with_first_word_watched<T, R>(mut value: T, action: impl FnOnce(&mut T) -> R) -> (R, bool) {
    const { assert!(align_of::<T>() <= 8 && size_of::<T>() <= 4096) };
    let Some(pages) = Pages::new() else { return (action(&mut value), true) };
    // SAFETY: the place is aligned, and the rest of the value fits in the second page.
    unsafe {
        let place = pages.start.byte_add(pages.size - 8).cast::<T>();
        place.write(value);
        libc::madvise(pages.start, pages.size, libc::MADV_DONTNEED);
        // Linux could otherwise take the page out again, when it is short of memory.
        libc::mlock2(pages.start, pages.size, libc::MLOCK_ONFAULT);
        let outcome = (action(&mut *place), pages.is_first_in_use().unwrap_or(true));
        place.drop_in_place();
        outcome
    }
}

/// A shared page, and then a private one. A fault in one mapping never brings in a page of another.
struct Pages {
    start: *mut libc::c_void,
    size: usize,
}

impl Pages {
    fn new() -> Option<Self> {
        let map = |at, len, flags| {
            let (access, flags) = (libc::PROT_READ | libc::PROT_WRITE, flags | libc::MAP_ANONYMOUS);
            // SAFETY: this maps new memory, or replaces the first page of that.
            let start = unsafe { libc::mmap(at, len, access, flags, -1, 0) };
            (start != libc::MAP_FAILED).then_some(start)
        };
        let size = rustix::param::page_size();
        let pages = Self { start: map(std::ptr::null_mut(), 2 * size, libc::MAP_PRIVATE)?, size };
        map(pages.start, size, libc::MAP_SHARED | libc::MAP_FIXED).and(Some(pages))
    }

    fn is_first_in_use(&self) -> Option<bool> {
        let (mut entry, offset) = ([0; 8], (self.start.addr() / self.size * 8) as u64);
        File::open("/proc/self/pagemap").ok()?.read_exact_at(&mut entry, offset).ok()?;
        Some(u64::from_ne_bytes(entry) & PRESENT_OR_SWAPPED != 0)
    }
}

impl Drop for Pages {
    fn drop(&mut self) {
        // SAFETY: nothing borrows them any more.
        unsafe { libc::munmap(self.start, 2 * self.size) };
    }
}
