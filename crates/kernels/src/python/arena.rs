//! The memory that a worker shares with all its hosts.
//!
//! Blocks come in powers of two, which wastes addresses but no pages, and needs no merging.
#![allow(unsafe_code)]

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Once, OnceLock};

use parking_lot::Mutex;
use stencil_model::{Buffer, KernelError, SharedMemory};

use super::mapping::Mapping;

const ARENA_BYTES: usize = 1 << 43;
/// A cache line, so that no two cores share one.
const BLOCK_BYTES_MIN: usize = 64;
/// A block this large gives its pages back when it is freed.
const RETURNED_BYTES_MIN: usize = 64 << 10;

/// A forked child shares the pages of its parent's arena, but not the list of those that are free,
/// so each generation of processes makes an arena of its own.
static ARENAS: [OnceLock<Result<Arena, KernelError>>; 16] = [const { OnceLock::new() }; 16];
/// How many forks lie between this process and the one that made the first arena.
static GENERATION: AtomicUsize = AtomicUsize::new(0);

struct Arena {
    mapping: Mapping,
    space: Mutex<Space>,
}

struct Space {
    used: usize,
    /// The offsets of freed blocks, by the logarithm of their size.
    free: Vec<Vec<usize>>,
}

struct Block {
    arena: &'static Arena,
    offset: usize,
    len: usize,
}

fn arena() -> Result<&'static Arena, KernelError> {
    let own =
        ARENAS.get(GENERATION.load(Relaxed)).ok_or("too many forks have led to this process")?;
    own.get_or_init(Arena::new).as_ref().map_err(Clone::clone)
}

extern "C" fn on_forked() {
    GENERATION.fetch_add(1, Relaxed);
}

/// Where a host can open the arena.
pub fn path() -> Result<String, KernelError> {
    Ok(arena()?.mapping.path())
}

/// Moves `buffer` into the arena unless it is there, and returns its offset.
pub fn share(buffer: &Buffer) -> Result<usize, KernelError> {
    let arena = arena()?;
    if !buffer.is_shared() {
        buffer.share(arena.allocate(buffer.len()).ok_or("the memory shared with Python is full")?);
    }
    Ok(buffer.as_ptr().addr() - arena.mapping.memory.as_mut_ptr().addr())
}

impl Arena {
    fn new() -> Result<Self, KernelError> {
        static WATCH_FORKS: Once = Once::new();
        // SAFETY: the handler only counts, which is safe in a child that has just been forked.
        WATCH_FORKS.call_once(|| _ = unsafe { libc::pthread_atfork(None, None, Some(on_forked)) });
        let mapping = Mapping::create("stencil-arena", ARENA_BYTES).map_err(|error| {
            format!("cannot map memory to share with Python ({error}); is `ulimit -v` set?")
        })?;
        let free = vec![Vec::new(); usize::BITS as usize];
        Ok(Self { mapping, space: Mutex::new(Space { used: 0, free }) })
    }

    fn allocate(&'static self, len: usize) -> Option<Box<dyn SharedMemory>> {
        let len = len.max(BLOCK_BYTES_MIN).next_power_of_two();
        let mut space = self.space.lock();
        let offset = space.free[len.ilog2() as usize].pop().or_else(|| {
            let offset = space.used.next_multiple_of(len.min(RETURNED_BYTES_MIN));
            space.used = Some(offset + len).filter(|&end| end <= self.mapping.memory.len())?;
            Some(offset)
        })?;
        Some(Box::new(Block { arena: self, offset, len }))
    }
}

impl Block {
    fn start(&self) -> *mut u8 {
        self.arena.mapping.memory.as_mut_ptr().wrapping_add(self.offset)
    }
}

impl SharedMemory for Block {
    fn bytes(&self) -> &[u8] {
        // SAFETY: the block owns this range, and a host writes it only while a task lends it out.
        unsafe { std::slice::from_raw_parts(self.start(), self.len) }
    }

    fn bytes_mut(&mut self) -> &mut [u8] {
        // SAFETY: as above.
        unsafe { std::slice::from_raw_parts_mut(self.start(), self.len) }
    }

    fn another(&self, len: usize) -> Option<Box<dyn SharedMemory>> {
        self.arena.allocate(len)
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        if self.len >= RETURNED_BYTES_MIN {
            // SAFETY: these are whole pages that only this block owns.
            unsafe { libc::madvise(self.start().cast(), self.len, libc::MADV_REMOVE) };
        }
        self.arena.space.lock().free[self.len.ilog2() as usize].push(self.offset);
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
}
