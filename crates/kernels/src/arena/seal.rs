//! Makes a block read-only in every mapping, for as long as it is only read (`journal/sealed-inputs.md`).
//!
//! No pointer in this process can change a *sealed* block, so a native task need not hash it. The
//! worker's own code opens it whenever it borrows it mutably.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::Relaxed};

use libc::{PROT_READ, PROT_WRITE};

use super::protect;

/// A change of protection interrupts each core, which takes as long as to hash this much twice.
const CORE_BYTES: usize = 64 << 10;
/// Each seal may add two mappings to the process, and Linux allows 65,530.
const SEALED_MAX: usize = 8192;

static SEALED: AtomicUsize = AtomicUsize::new(0);

/// The protection of one block. Only one task at a time has that block as an input.
pub struct Seal {
    /// The addresses of its pages in the writable mapping. No other block lies in them.
    pages: Range<usize>,
    is_sealed: AtomicBool,
    /// How many bytes tasks have hashed since it last changed.
    hashed: AtomicUsize,
    /// How often it has been opened.
    openings: AtomicU32,
}

impl Seal {
    pub fn new(pages: Range<usize>) -> Self {
        let (is_sealed, hashed, openings) = Default::default();
        Self { pages, is_sealed, hashed, openings }
    }

    /// A task is about to read so many `bytes` of the block, in a worker with so many `cores`. Seals it
    /// if hashing has by then cost as much as that does, and returns whether it is sealed.
    pub fn try_close(&self, bytes: usize, cores: impl FnOnce() -> usize) -> bool {
        if self.is_sealed.load(Relaxed) {
            return true;
        }
        let hashed = self.hashed.fetch_add(bytes, Relaxed);
        if hashed + bytes < self.price(hashed, cores()) || SEALED.load(Relaxed) >= SEALED_MAX {
            return false;
        }
        let is_sealed = protect(self.pages.clone(), PROT_READ);
        self.is_sealed.store(is_sealed, Relaxed);
        SEALED.fetch_add(is_sealed.into(), Relaxed);
        is_sealed
    }

    /// What sealing costs, as bytes to hash. Linux makes one such change at a time, so if every step needs
    /// them, each waits for the other cores. A block that is read twice may never need another.
    fn price(&self, hashed: usize, cores: usize) -> usize {
        let is_reread = hashed > self.pages.len() / 2;
        let queue =
            if is_reread { 2_usize.saturating_pow(self.openings.load(Relaxed)) } else { cores };
        CORE_BYTES * (cores + 1) * queue.min(cores)
    }

    /// Makes the block writable. It is safe in a signal handler.
    #[inline]
    pub fn open(&self) {
        self.hashed.store(0, Relaxed);
        if self.is_sealed.load(Relaxed) && self.is_sealed.swap(false, Relaxed) {
            assert!(protect(self.pages.clone(), PROT_READ | PROT_WRITE), "too many mappings");
            self.openings.fetch_add(1, Relaxed);
            SEALED.fetch_sub(1, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use stencil_model::{Buffer, FieldId};

    use crate::arena::{adopt, seal_of};

    fn field(len: usize) -> Buffer {
        let mut buffer = Buffer::zeroed(len);
        adopt(&mut buffer, FieldId(7));
        buffer
    }

    /// Whether Linux can store a zero at that byte.
    fn is_writable(byte: &u8) -> bool {
        let zeros = std::fs::File::open("/dev/zero").unwrap();
        let address = std::ptr::from_ref(byte).cast_mut().cast();
        // SAFETY: the byte is zero already.
        unsafe { libc::read(std::os::fd::AsRawFd::as_raw_fd(&zeros), address, 1) == 1 }
    }

    fn reads_until_sealed(buffer: &Buffer, cores: usize) -> usize {
        (1..).find(|_| seal_of(buffer).unwrap().try_close(buffer.len(), || cores)).unwrap()
    }

    #[test]
    fn a_seal_covers_all_of_its_block_and_none_of_the_next() {
        let mut blocks = [100, 600_001, 100, 700_000, 100].map(field);
        let ends = |blocks: &[Buffer]| {
            Vec::from_iter(blocks.iter().map(|it| [&it[0], &it[it.len() - 1]].map(is_writable)))
        };
        reads_until_sealed(&blocks[1], 1);
        assert_eq!(ends(&blocks), [true, false, true, true, true].map(|it| [it; 2]));
        std::io::repeat(0).read_exact(&mut blocks[1]).unwrap();
        assert_eq!(ends(&blocks), [[true; 2]; 5]);
    }

    #[test]
    fn a_sealed_block_s_memory_can_be_used_again() {
        let sealed = field(800_000);
        reads_until_sealed(&sealed, 1);
        drop(sealed);
        assert!(is_writable(&field(800_000)[400_000]));
    }

    #[test]
    fn a_block_that_keeps_changing_is_sealed_ever_later() {
        let mut block = field(3 << 19);
        let reads = [(); 7].map(|()| {
            block[0] = 0;
            reads_until_sealed(&block, 32)
        });
        assert_eq!(reads, [2, 3, 6, 11, 22, 44, 44]);
    }
}
