//! Memory of spent halos, so that steady replay allocates nothing for a task.

use std::sync::Arc;

use parking_lot::Mutex;
use stencil_model::{Buffer, Halo};

use super::lock::lock;

/// A core keeps spare buffers of at most this size in all.
const OWN_BYTES_MAX: usize = 256 << 10;
/// The cores together keep this much more. The rest is freed.
const SHARED_BYTES_MAX: usize = 32 << 20;

/// Each core has a pool. What exceeds a small amount is shared with the others, so that together they
/// hold hardly more buffers than were once in use at one time.
#[derive(Default)]
pub struct Pool {
    own: Shelves,
    shared: Arc<Mutex<Shelves>>,
}

impl Pool {
    /// An empty pool that shares with this one.
    pub fn sibling(&self) -> Self {
        Self { own: Shelves::default(), shared: self.shared.clone() }
    }

    /// A buffer that holds `bytes`, and has little room for more.
    pub fn copy(&mut self, bytes: &[u8]) -> Buffer {
        let mut buffer = self.spare(bytes.len());
        buffer.assign(bytes);
        buffer
    }

    /// The same for the contents of `filled`, which is left with any. They are copied only if it is too
    /// large for them. Otherwise each small halo in turn would come to hold a large one's memory.
    pub fn take(&mut self, filled: &mut Buffer) -> Buffer {
        if filled.is_shared() || class(filled.capacity()) == class(filled.len()) {
            return std::mem::replace(filled, self.spare(filled.len()));
        }
        let copy = self.copy(filled);
        filled.trim();
        copy
    }

    pub fn recycle(&mut self, buffer: Buffer) {
        if let Some(buffer) = self.own.put(buffer, OWN_BYTES_MAX) {
            let _surplus = lock(&self.shared).put(buffer, SHARED_BYTES_MAX);
        }
    }

    pub fn recycle_all(&mut self, halos: &mut Vec<Halo>) {
        halos.drain(..).for_each(|halo| self.recycle(halo.data));
    }

    fn spare(&mut self, bytes: usize) -> Buffer {
        self.own.take(bytes).or_else(|| lock(&self.shared).take(bytes)).unwrap_or_default()
    }
}

/// Spare buffers, by the [class] of their capacity.
#[derive(Default)]
struct Shelves {
    by_class: Vec<Vec<Buffer>>,
    bytes: usize,
}

impl Shelves {
    fn take(&mut self, bytes: usize) -> Option<Buffer> {
        let buffer = self.by_class.get_mut(class(bytes))?.pop()?;
        self.bytes -= weight(&buffer);
        Some(buffer)
    }

    /// Gives the buffer back if there is no room for it.
    fn put(&mut self, buffer: Buffer, bytes_max: usize) -> Option<Buffer> {
        if self.bytes + weight(&buffer) > bytes_max {
            return Some(buffer);
        }
        self.bytes += weight(&buffer);
        let class = class(buffer.capacity());
        self.by_class.resize_with(self.by_class.len().max(class + 1), Vec::new);
        self.by_class[class].push(buffer);
        None
    }
}

/// Sizes of one class differ by less than 64 bytes, or than an eighth.
fn class(bytes: usize) -> usize {
    let lines = bytes.div_ceil(64);
    let shift = (lines | 8).ilog2() as usize - 3;
    8 * shift + (lines >> shift)
}

fn weight(buffer: &Buffer) -> usize {
    buffer.capacity() + size_of::<Buffer>()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_halo_holds_the_memory_of_a_larger_one() {
        let (mut pool, mut filled) = (Pool::default(), Buffer::default());
        for bytes in [40_000, 32, 512, 40_000, 512, 0, 1 << 20, 32].repeat(3) {
            filled.assign(&vec![7; bytes]);
            let halo = pool.take(&mut filled);
            assert_eq!(halo[..], vec![7; bytes]);
            assert!(halo.capacity() < bytes + bytes / 8 + 64);
            pool.recycle(halo);
        }
    }

    #[test]
    fn spent_halos_beyond_the_limit_are_freed() {
        let (mut pool, bytes) = (Pool::default(), SHARED_BYTES_MAX / 4 - 4096);
        (0..9).for_each(|_| pool.recycle(Buffer::zeroed(bytes)));
        assert_eq!((0..9).filter(|_| pool.spare(bytes).capacity() > 0).count(), 4);
    }
}
