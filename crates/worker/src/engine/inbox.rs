//! Halos that have arrived for a partition.

use rustc_hash::FxHashSet;
use smallvec::SmallVec;
use stencil_model::{Halo, Link};
use stencil_protocol::Position;

use super::tape::Stamp;

/// Halos are filed by stamp and not by link, so one can arrive before its partition or its link does.
/// The halos with one stamp are a batch. A neighbour is at most one exchange ahead on each channel,
/// so there are few batches.
#[derive(Default)]
pub struct Inbox {
    /// An empty list is no batch, and is kept for the next one.
    lists: SmallVec<[(Stamp, Vec<Halo>); 2]>,
}

impl Inbox {
    pub fn is_empty(&self) -> bool {
        self.batches().next().is_none()
    }

    /// Adds a halo, and returns how many have its stamp.
    pub fn put(&mut self, stamp: Stamp, halo: Halo) -> usize {
        let halos = self.list(stamp);
        halos.push(halo);
        halos.len()
    }

    /// The halos with this stamp, in key order, if there are as many as `links`. The caller takes them.
    pub fn batch(&mut self, stamp: Stamp, links: usize) -> Option<&mut Vec<Halo>> {
        let halos = Some(self.list(stamp)).filter(|halos| halos.len() >= links)?;
        halos.sort_unstable_by_key(Halo::key);
        halos.dedup_by_key(|halo| halo.key());
        (halos.len() >= links).then_some(halos)
    }

    /// Whether a halo came for the same step as `stamp`, but from another epoch or attempt.
    pub fn contradicts(&self, stamp: Stamp) -> bool {
        self.batches().any(|(other, _)| other.tick == stamp.tick && *other != stamp)
    }

    /// The first of `links` over which nothing has come with this stamp.
    pub fn first_missing(&self, stamp: Stamp, links: &[Link]) -> Option<usize> {
        let halos = self.batches().find(|it| it.0 == stamp).map_or(&[][..], |it| &it.1);
        let arrived = FxHashSet::from_iter(halos.iter().map(Halo::key));
        links.iter().position(|link| !arrived.contains(&link.key()))
    }

    /// Drops halos for orders that the partition has finished. They can only be duplicates.
    pub fn forget_before(&mut self, position: Position) {
        self.lists.retain(|(stamp, halos)| halos.is_empty() || stamp.tick.position >= position);
    }

    fn batches(&self) -> impl Iterator<Item = &(Stamp, Vec<Halo>)> {
        self.lists.iter().filter(|(_, halos)| !halos.is_empty())
    }

    fn list(&mut self, stamp: Stamp) -> &mut Vec<Halo> {
        let same = self.lists.iter().position(|(other, _)| *other == stamp);
        let found = same.or_else(|| self.lists.iter().position(|(_, halos)| halos.is_empty()));
        let index = found.unwrap_or_else(|| {
            self.lists.push((stamp, Vec::new()));
            self.lists.len() - 1
        });
        self.lists[index].0 = stamp;
        &mut self.lists[index].1
    }
}
