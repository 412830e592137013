//! A queue of bytes from one process to another.

use std::sync::atomic::{AtomicUsize, Ordering};

/// How many bytes have ever passed each end. The writer's and the reader's lie in two cache lines.
#[derive(Default)]
#[repr(C, align(128))]
pub(super) struct Positions {
    written: AtomicUsize,
    /// What the writer last saw of `read`, which spares it a cache miss for each packet.
    seen_read: AtomicUsize,
    padding: [usize; 6],
    read: AtomicUsize,
}

/// One thread at a time may write to it, and one may read.
#[derive(Clone, Copy)]
pub struct Ring<'a> {
    positions: &'a Positions,
    data: *mut u8,
    capacity: usize,
}

impl<'a> Ring<'a> {
    /// # Safety
    /// `data` must have `capacity` bytes, which last for `'a` and belong to these positions.
    pub(super) unsafe fn new(positions: &'a Positions, data: *mut u8, capacity: usize) -> Self {
        debug_assert!(capacity.is_power_of_two());
        Self { positions, data, capacity }
    }

    /// The most that it holds, unless something has overwritten its positions.
    pub fn capacity(&self) -> usize {
        self.capacity
    }

    /// Whether the writer can add `len` bytes.
    pub fn has_room(&self, len: usize) -> bool {
        let Positions { written, seen_read, read, .. } = self.positions;
        let end = written.load(Ordering::Relaxed).wrapping_add(len);
        let fits = || end.wrapping_sub(seen_read.load(Ordering::Relaxed)) <= self.capacity;
        fits() || {
            seen_read.store(read.load(Ordering::Acquire), Ordering::Relaxed);
            fits()
        }
    }

    /// Adds all the parts, which the reader sees at once, or else returns false.
    pub fn push(&self, parts: &[&[u8]]) -> bool {
        if !self.has_room(parts.iter().map(|part| part.len()).sum()) {
            return false;
        }
        let mut at = self.positions.written.load(Ordering::Relaxed);
        for part in parts {
            let (start, first) = self.locate(at, part.len());
            // SAFETY: both runs lie in the data, in room that the reader has given back.
            unsafe {
                self.data.add(start).copy_from_nonoverlapping(part.as_ptr(), first);
                self.data.copy_from_nonoverlapping(part[first..].as_ptr(), part.len() - first);
            }
            at = at.wrapping_add(part.len());
        }
        self.positions.written.store(at, Ordering::Release);
        true
    }

    /// How many bytes the reader can take.
    pub fn available(&self) -> usize {
        let Positions { written, read, .. } = self.positions;
        written.load(Ordering::Acquire).wrapping_sub(read.load(Ordering::Relaxed))
    }

    /// Fills as much of `into` as it can, and returns how much that is.
    pub fn pop(&self, into: &mut [u8]) -> usize {
        let len = self.available().min(into.len());
        if len > 0 {
            let at = self.positions.read.load(Ordering::Relaxed);
            let (start, first) = self.locate(at, len);
            // SAFETY: both runs lie in the data, in bytes that the writer has finished with.
            unsafe {
                self.data.add(start).copy_to_nonoverlapping(into.as_mut_ptr(), first);
                self.data.copy_to_nonoverlapping(into[first..].as_mut_ptr(), len - first);
            }
            self.positions.read.store(at.wrapping_add(len), Ordering::Release);
        }
        len
    }

    /// The offset of position `at`, and how many of `len` bytes fit before the ring wraps.
    fn locate(&self, at: usize, len: usize) -> (usize, usize) {
        assert!(len <= self.capacity, "the program has overwritten the memory of its messages");
        let start = at & (self.capacity - 1);
        (start, len.min(self.capacity - start))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_keep_their_order_as_the_ring_wraps_and_a_push_is_whole_or_nothing() {
        let (positions, mut data) = (Positions::default(), [0; 16]);
        // SAFETY: `data` outlives the ring, and nothing else uses it.
        let ring = unsafe { Ring::new(&positions, data.as_mut_ptr(), data.len()) };
        for turn in 0..40 {
            let sent = Vec::from_iter(turn..turn + 11);
            assert!(ring.push(&[&sent[..4], &sent[4..]]));
            assert!(!ring.push(&[&[0; 3], &[0; 3]]));
            let mut got = [0; 16];
            assert_eq!((ring.pop(&mut got[..2]), ring.pop(&mut got[2..])), (2, 9));
            assert_eq!(got[..11], sent);
        }
    }
}
