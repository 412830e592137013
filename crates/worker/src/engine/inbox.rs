//! Halos that have arrived for a partition, and the pool that recycles their memory.

use stencil_model::{Buffer, Halo, Link};
use stencil_protocol::Position;

use super::tape::Stamp;

/// Halos are filed by stamp and not by link, so one can arrive before its partition or its link does.
/// The halos with one stamp are a batch. A neighbour is at most one exchange ahead on each channel,
/// so there are few batches.
#[derive(Default)]
pub struct Inbox {
    batches: Vec<(Stamp, Vec<Halo>)>,
}

impl Inbox {
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// Adds a halo, and returns how many have its stamp.
    pub fn put(&mut self, stamp: Stamp, halo: Halo, pool: &mut Pool) -> usize {
        let index = self.find(stamp).unwrap_or_else(|| {
            self.batches.push((stamp, pool.lists.pop().unwrap_or_default()));
            self.batches.len() - 1
        });
        self.batches[index].1.push(halo);
        self.batches[index].1.len()
    }

    /// Takes the halos with this stamp, in key order, if there are as many as `links`.
    pub fn take(&mut self, stamp: Stamp, links: usize) -> Option<Vec<Halo>> {
        let Some(index) = self.find(stamp) else { return (links == 0).then(Vec::new) };
        let halos = &mut self.batches[index].1;
        if halos.len() < links {
            return None;
        }
        halos.sort_unstable_by_key(Halo::key);
        halos.dedup_by_key(|halo| halo.key());
        (halos.len() >= links).then(|| self.batches.swap_remove(index).1)
    }

    /// Whether a halo came for the same step as `stamp`, but from another epoch or attempt.
    pub fn contradicts(&self, stamp: Stamp) -> bool {
        self.batches.iter().any(|(other, _)| other.tick == stamp.tick && *other != stamp)
    }

    /// The first of `links` over which nothing has come with this stamp.
    pub fn first_missing(&self, stamp: Stamp, links: &[Link]) -> Option<usize> {
        let halos = self.find(stamp).map_or(&[][..], |index| &self.batches[index].1);
        links.iter().position(|link| halos.iter().all(|halo| halo.key() != link.key()))
    }

    /// Drops halos for orders that the partition has finished. They can only be duplicates.
    pub fn forget_before(&mut self, position: Position) {
        self.batches.retain(|(stamp, _)| stamp.tick.position >= position);
    }

    fn find(&self, stamp: Stamp) -> Option<usize> {
        self.batches.iter().position(|(other, _)| *other == stamp)
    }
}

/// Memory of spent halos, so that steady replay allocates nothing for a task. It holds no more
/// buffers than were once in use together.
#[derive(Default)]
pub struct Pool {
    buffers: Vec<Buffer>,
    lists: Vec<Vec<Halo>>,
}

impl Pool {
    /// A buffer with any contents.
    pub fn buffer(&mut self) -> Buffer {
        self.buffers.pop().unwrap_or_default()
    }

    /// A buffer that is much larger than its contents is freed instead. Otherwise one huge halo,
    /// recycled through every link in turn, would make them all huge.
    pub fn recycle(&mut self, buffer: Buffer) {
        if !buffer.is_oversized() {
            self.buffers.push(buffer);
        }
    }

    pub fn recycle_all(&mut self, mut halos: Vec<Halo>) {
        halos.drain(..).for_each(|halo| self.recycle(halo.data));
        if halos.capacity() > 0 {
            self.lists.push(halos);
        }
    }
}
