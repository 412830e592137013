//! The memory that holds the fields of Python and native kernels (`journal/input-guard.md`).
//!
//! It is one sparse file in memory. Python's hosts map it too, and native kernels get their inputs
//! through the *view*, which is a second, read-only mapping in this process. Fields lie in
//! *regions* that are far apart, so that no index into one field reaches another. A large block has its
//! pages to itself, so that it can be [sealed](seal).
#![allow(unsafe_code)]

mod seal;
mod space;

use std::ffi::c_int;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Once, OnceLock};

use libc::{MAP_FIXED, MAP_NORESERVE, MAP_PRIVATE, MAP_SHARED, PROT_READ, PROT_WRITE};
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use stencil_model::{Buffer, FieldId, KernelError, SharedMemory};

pub use self::seal::Seal;
use self::space::{HUGE_PAGE_BYTES, Space};
use crate::python::mapping;

const ARENA_BYTES: usize = 1 << 43;
/// Fields take all but the last in turn. That has whatever else is shared, such as halos.
const REGIONS: usize = 32;
const REGION_BYTES: usize = ARENA_BYTES / REGIONS;
/// A region begins with this much unused room, which no 32-bit index of an item can cross.
const MOAT_BYTES: usize = 8 << 32;
/// Each region begins this much later in its page, or a tile's fields would compete for cache sets.
const STAGGER_BYTES: usize = 33 * FENCE_BYTES;
/// And up to 31 times this much later in all. A row's index that is far out, such as that of a NaN,
/// leads a multiple of 16 GiB away, where another field's same tile must not lie.
const SHIFT_BYTES: usize = 512 << 20;
/// Each block has this much room before it and after it, which belongs to nothing else. It is a
/// cache line, so no two cores share one.
pub const FENCE_BYTES: usize = 64;
/// A block of this many pages has them to itself. A smaller one would waste too much of the last.
const OWN_PAGES_MIN: usize = 8;
/// Makes huge pages at once, even where `shmem_enabled` is `never`. Linux refuses it before 6.1.
const MADV_COLLAPSE: c_int = 25;

/// A forked child has no part in its parent's arena, so each generation of processes makes its own.
static ARENAS: [OnceLock<Result<Arena, KernelError>>; 16] = [const { OnceLock::new() }; 16];
/// How many forks lie between this process and the one that made the first arena.
static GENERATION: AtomicUsize = AtomicUsize::new(0);

pub struct Arena {
    file: File,
    /// The address of the writable mapping. The view follows it.
    start: usize,
    regions: [Mutex<Space>; REGIONS],
}

struct Block {
    arena: &'static Arena,
    /// Its offsets, with those of its fences and of the rest of its own pages.
    extent: Range<usize>,
    /// The addresses between its fences.
    contents: Range<usize>,
    seal: Option<Seal>,
}

/// This process's arena, which is made on first use.
pub fn own() -> Result<&'static Arena, KernelError> {
    let own =
        ARENAS.get(GENERATION.load(Relaxed)).ok_or("too many forks have led to this process")?;
    let explain = |error| {
        format!("cannot map memory to share with Python ({error}); is `ulimit -v` or `-f` set?")
    };
    let new = || Arena::new().map_err(|error| explain(error).into());
    own.get_or_init(new).as_ref().map_err(Clone::clone)
}

/// This process's arena, if it has made one. It is safe in a signal handler.
pub fn existing() -> Option<&'static Arena> {
    ARENAS.get(GENERATION.load(Relaxed))?.get()?.as_ref().ok()
}

/// The seal of the block that holds `buffer`, if it can have one.
pub fn seal_of(buffer: &Buffer) -> Option<&Seal> {
    buffer.memory::<Block>()?.seal.as_ref()
}

/// Sets the access to these addresses of either mapping, and returns whether Linux has agreed.
fn protect(pages: Range<usize>, access: c_int) -> bool {
    // SAFETY: they stay readable. Rust's code never uses the view, and opens a seal before it writes.
    unsafe { libc::mprotect(pages.start as _, pages.len(), access) == 0 }
}

/// Where the blocks of this region begin. The shifts of neighbouring regions differ most.
fn first_page(region: usize) -> usize {
    region * REGION_BYTES + MOAT_BYTES + region * 13 % REGIONS * SHIFT_BYTES
}

/// Gives a forked child a private mapping of the fields, so that it cannot change its parent's.
extern "C" fn on_forked() {
    if let Some(arena) = existing() {
        for start in [arena.start, arena.start + ARENA_BYTES] {
            let map = |access| arena.map(start, access, MAP_PRIVATE | MAP_NORESERVE);
            // A system that never overcommits memory refuses the first.
            _ = map(PROT_READ | PROT_WRITE).or_else(|_| map(PROT_READ));
        }
    }
    GENERATION.fetch_add(1, Relaxed);
}

/// Where a host can open the arena.
pub fn path() -> Result<String, KernelError> {
    Ok(mapping::path_of(&own()?.file))
}

/// Copies `buffer` into the arena unless it is there, and returns its offset. Its private memory
/// is freed when it next changes.
pub fn share(buffer: &Buffer) -> Result<usize, KernelError> {
    let arena = own()?;
    if !buffer.is_shared() {
        let memory = arena.allocate(REGIONS - 1, buffer.len(), 0);
        buffer.share(memory.ok_or("the memory shared with Python is full")?);
    }
    Ok(buffer.as_ptr().addr() - arena.start)
}

/// Moves `buffer`, which holds `field`, into the arena, if there can be one. Its pages are freed as
/// they are copied, since the allocator would keep them for seconds.
pub fn adopt(buffer: &mut Buffer, field: FieldId) {
    let allocate = || own().ok()?.allocate(field.index() % (REGIONS - 1), buffer.len(), 0);
    let Some(memory) = (!buffer.is_shared()).then(allocate).flatten() else { return };
    buffer.move_to(memory, |copied| {
        let page = rustix::param::page_size();
        let skipped = copied.as_ptr().align_offset(page);
        let len = copied.len().saturating_sub(skipped) / page * page;
        if len > 0 {
            // SAFETY: the pages lie within a slice that is borrowed mutably, and zeros are valid.
            unsafe {
                libc::madvise(copied[skipped..].as_mut_ptr().cast(), len, libc::MADV_DONTNEED)
            };
        }
    });
}

impl Arena {
    /// How far the view lies beyond the writable mapping.
    pub const VIEW_DISTANCE: usize = ARENA_BYTES;

    fn new() -> io::Result<Self> {
        static WATCH_FORKS: Once = Once::new();
        // SAFETY: the handler only counts and maps, which is safe in a child that was just forked.
        WATCH_FORKS.call_once(|| _ = unsafe { libc::pthread_atfork(None, None, Some(on_forked)) });
        // Exceeding this limit would end the process.
        if getrlimit(Resource::Fsize).current.is_some_and(|max| max < ARENA_BYTES as u64) {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        let file = mapping::create_file("stencil-arena", ARENA_BYTES)?;
        let (len, flags) = (2 * ARENA_BYTES + HUGE_PAGE_BYTES, MAP_PRIVATE | libc::MAP_ANONYMOUS);
        // SAFETY: this only reserves addresses.
        let room = unsafe { libc::mmap(std::ptr::null_mut(), len, libc::PROT_NONE, flags, -1, 0) };
        if room == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        let start = room.expose_provenance().next_multiple_of(HUGE_PAGE_BYTES);
        let regions = std::array::from_fn(|nth| {
            Space::new(first_page(nth) + nth * STAGGER_BYTES..(nth + 1) * REGION_BYTES).into()
        });
        let arena = Self { file, start, regions };
        arena.map(start, PROT_READ | PROT_WRITE, MAP_SHARED)?;
        arena.map(start + ARENA_BYTES, PROT_READ, MAP_SHARED)?;
        stencil_forensics::family::count_once(arena.file.try_clone()?);
        Ok(arena)
    }

    /// Maps the file at one of the two places that the arena has reserved.
    fn map(&self, start: usize, access: c_int, flags: c_int) -> io::Result<()> {
        let file = self.file.as_raw_fd();
        // SAFETY: it replaces only the reservation, or a mapping with the same contents.
        unsafe {
            if libc::mmap(start as _, ARENA_BYTES, access, flags | MAP_FIXED, file, 0) != start as _
            {
                return Err(io::Error::last_os_error());
            }
            // A core dump would otherwise touch every page of it.
            libc::madvise(start as _, ARENA_BYTES, libc::MADV_DONTDUMP);
        }
        Ok(())
    }

    /// Whether `bytes` are in one of its blocks.
    pub fn holds(&self, bytes: &[u8]) -> bool {
        self.has_address(bytes.as_ptr().addr())
    }

    /// Whether `address` is in the writable mapping.
    pub fn has_address(&self, address: usize) -> bool {
        address.wrapping_sub(self.start) < ARENA_BYTES
    }

    /// Makes the view writable at these addresses of the writable mapping, and a little beyond.
    pub fn open_view(&self, Range { start, end }: Range<usize>) -> bool {
        let pages = start - start % HUGE_PAGE_BYTES..end.next_multiple_of(HUGE_PAGE_BYTES);
        protect(pages.start + ARENA_BYTES..pages.end + ARENA_BYTES, PROT_READ | PROT_WRITE)
    }

    /// Makes all of the view read-only again.
    pub fn close_view(&self) -> bool {
        protect(self.start + ARENA_BYTES..self.start + 2 * ARENA_BYTES, PROT_READ)
    }

    /// If the region that is `wanted` is full, the block goes in another.
    fn allocate(
        &'static self,
        wanted: usize,
        len: usize,
        spare: usize,
    ) -> Option<Box<dyn SharedMemory>> {
        let whole = (len + spare).next_multiple_of(FENCE_BYTES) + 2 * FENCE_BYTES;
        let page = rustix::param::page_size();
        let align = if whole >= OWN_PAGES_MIN * page { page } else { FENCE_BYTES };
        let taken = whole.next_multiple_of(align);
        let mut spaces = (wanted..REGIONS).chain(0..wanted).map(|it| self.regions[it].lock());
        let ((extent, new), space) =
            spaces.find_map(|mut it| Some((it.take(taken, align)?, it)))?;
        let inset = FENCE_BYTES + wanted * STAGGER_BYTES % (taken - whole + FENCE_BYTES);
        // A region's first page stays small, so that a small job takes little memory. So does spare room.
        let second = first_page(extent.start / REGION_BYTES) + HUGE_PAGE_BYTES;
        let needed = (extent.start + inset + len).next_multiple_of(HUGE_PAGE_BYTES);
        let huge = new.start.max(second)..new.end.min(needed);
        // The next block may share the last page, and Linux gives up on a page that is in use.
        let last = huge.end.saturating_sub(HUGE_PAGE_BYTES).max(huge.start);
        self.collapse(last..huge.end);
        drop(space);
        self.collapse(huge.start..last);
        let start = self.start + extent.start;
        let contents = start + inset..start + inset + whole - 2 * FENCE_BYTES;
        let seal = (align == page).then(|| Seal::new(start..start + taken));
        Some(Box::new(Block { arena: self, extent, contents, seal }))
    }

    /// Asks for huge pages at these offsets, which no other thread uses yet.
    fn collapse(&self, pages: Range<usize>) {
        // SAFETY: neither step changes any contents.
        unsafe {
            // Linux collapses only what has at least one page.
            for page in pages.clone().step_by(HUGE_PAGE_BYTES) {
                ((self.start + page) as *const u8).read_volatile();
            }
            if !pages.is_empty() {
                libc::madvise((self.start + pages.start) as _, pages.len(), MADV_COLLAPSE);
            }
        }
    }
}

impl Block {
    fn contents(&self) -> *mut [u8] {
        std::ptr::slice_from_raw_parts_mut(self.contents.start as _, self.contents.len())
    }

    /// Whether it was made by this process, and not by one that has since forked.
    fn is_own(&self) -> bool {
        existing().is_some_and(|own| std::ptr::eq(own, self.arena))
    }
}

impl SharedMemory for Block {
    fn bytes(&self) -> &[u8] {
        // SAFETY: the block owns this range, and a host writes it only while a task lends it out.
        unsafe { &*self.contents() }
    }

    fn bytes_mut(&mut self) -> &mut [u8] {
        self.seal.iter().for_each(Seal::open);
        // SAFETY: as above.
        unsafe { &mut *self.contents() }
    }

    fn another(&self, len: usize, spare: usize) -> Option<Box<dyn SharedMemory>> {
        own().ok()?.allocate(self.extent.start / REGION_BYTES, len, spare)
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        if !self.is_own() {
            return;
        }
        self.seal.iter().for_each(Seal::open);
        let mut space = self.arena.regions[self.extent.start / REGION_BYTES].lock();
        let pages = space.free(self.extent.clone());
        if !pages.is_empty() {
            // SAFETY: no block lies in these pages, and none can while the lock is held.
            unsafe {
                libc::madvise((self.arena.start + pages.start) as _, pages.len(), libc::MADV_REMOVE)
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shared_buffer_is_like_any_other() {
        let mut buffer = Buffer::from(&[1, 2, 3][..]);
        let offset = share(&buffer).unwrap();
        let snapshot = buffer.clone();
        buffer[0] = 9;
        assert_eq!(share(&buffer).unwrap(), offset);
        assert_ne!(share(&snapshot).unwrap(), offset);
        assert_eq!((&buffer[..], &snapshot[..]), (&[9, 2, 3][..], &[1, 2, 3][..]));
        for len in [10, 1000] {
            buffer.resize(len);
            assert_eq!(buffer[..3], [9, 2, 3]);
            assert_eq!(buffer[3..], vec![0; len - 3]);
        }
    }

    #[test]
    fn a_field_and_its_copies_keep_to_a_region_of_their_own() {
        let region = |buffer: &Buffer| share(buffer).unwrap() / REGION_BYTES;
        let [mut u, mut v, halo] = [100; 3].map(Buffer::zeroed);
        adopt(&mut u, FieldId(3));
        adopt(&mut v, FieldId(4));
        u.resize(100_000);
        assert_eq!([&u, &u.clone(), &v, &halo].map(region), [3, 3, 4, 31]);
    }

    #[test]
    fn an_adopted_buffer_keeps_its_contents() {
        for len in [0, 1, 5000, (9 << 20) + 3] {
            let contents = Vec::from_iter((0..len).map(|at| (at % 251 + 1) as u8));
            let mut buffer = Buffer::from(&contents[..]);
            adopt(&mut buffer, FieldId(0));
            assert!(own().unwrap().holds(&buffer) && buffer[..] == contents);
            assert_eq!(buffer.as_ptr().addr() % 64, 0);
        }
    }
}
