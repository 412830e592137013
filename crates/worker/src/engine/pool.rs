//! Memory of spent halos, so that steady replay allocates nothing for a task.

use std::iter::from_fn;
use std::sync::Arc;

use parking_lot::Mutex;
use stencil_model::{Buffer, Halo};

use super::lock::lock;

/// A core keeps spare buffers of at most this size in all.
const OWN_BYTES_MAX: usize = 256 << 10;
/// The cores together keep this much more. The rest is freed.
const SHARED_BYTES_MAX: usize = 32 << 20;
/// A class has room for this many spares from its first.
const FIRST_SPARES: usize = 64;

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

    /// Sizes that the core has not needed lately make room. If the newcomer were turned away,
    /// those would stay, and every other halo would take the lock (`journal/halo-pool.md`).
    pub fn recycle(&mut self, buffer: Buffer) {
        self.own.put(buffer);
        while let Some(spare) = self.own.take_surplus(OWN_BYTES_MAX) {
            let mut shared = lock(&self.shared);
            shared.put(spare);
            let _surplus = Vec::from_iter(from_fn(|| shared.take_surplus(SHARED_BYTES_MAX)));
            // Freeing takes too long to be done under the lock.
            drop(shared);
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
    /// Each class has the number of the latest request for it.
    by_class: Vec<(u64, Vec<Buffer>)>,
    requests: u64,
    bytes: usize,
}

impl Shelves {
    fn take(&mut self, bytes: usize) -> Option<Buffer> {
        let (requested, spares) = self.by_class.get_mut(class(bytes))?;
        self.requests += 1;
        *requested = self.requests;
        spares.pop().inspect(|buffer| self.bytes -= weight(buffer))
    }

    /// If they hold too much, takes a buffer of the class that has gone longest without a request.
    fn take_surplus(&mut self, bytes_max: usize) -> Option<Buffer> {
        let classes = (self.bytes > bytes_max).then_some(self.by_class.iter_mut())?;
        let (_, spares) = classes.filter(|it| !it.1.is_empty()).min_by_key(|it| it.0)?;
        spares.pop().inspect(|buffer| self.bytes -= weight(buffer))
    }

    fn put(&mut self, buffer: Buffer) {
        self.bytes += weight(&buffer);
        let class = class(buffer.capacity());
        self.by_class.resize_with(self.by_class.len().max(class + 1), Default::default);
        let spares = &mut self.by_class[class].1;
        // Surplus of every class reaches the shared shelves, which should seldom grow under their lock.
        spares.reserve(if spares.capacity() == 0 { FIRST_SPARES } else { 0 });
        spares.push(buffer);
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
    fn spares_of_other_sizes_do_not_keep_a_halo_from_its_core() {
        for other_bytes in [3000, 40_000, OWN_BYTES_MAX / 4 - size_of::<Buffer>()] {
            let mut pool = Pool::default();
            (0..2 * OWN_BYTES_MAX / other_bytes)
                .for_each(|_| pool.recycle(Buffer::zeroed(other_bytes)));
            let halos = Vec::from_iter((0..100).map(|_| pool.copy(&[7; 2048])));
            halos.into_iter().for_each(|halo| pool.recycle(halo));
            assert!(pool.own.bytes <= OWN_BYTES_MAX);
            assert!((0..100).all(|_| pool.own.take(2048).is_some()));
        }
    }

    #[test]
    fn spent_halos_beyond_the_limit_are_freed() {
        let (mut pool, bytes) = (Pool::default(), SHARED_BYTES_MAX / 4 - 4096);
        (0..9).for_each(|_| pool.recycle(Buffer::zeroed(bytes)));
        assert_eq!((0..9).filter(|_| pool.spare(bytes).capacity() > 0).count(), 4);
    }
}
