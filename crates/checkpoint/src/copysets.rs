//! Which machines hold the copies of each machine's data.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use stencil_protocol::MachineName;
use xxhash_rust::xxh3::xxh3_64;

use crate::COPIES;

/// The usual ring is given up only if another relieves its fullest disk by this factor.
const BALANCE_GAIN_MIN: f64 = 1.1;

/// Machines on a ring, each of which keeps its data on itself and on the next two.
///
/// So `n` machines form only `n` sets of three, which few triple failures hit; each holds the data
/// of exactly three; and one that comes or goes changes the sets of only two others. If their
/// states differ much in size, [`Copysets::balance`] reorders the ring.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copysets {
    /// In the order of [`place`].
    machines: Vec<(MachineName, SocketAddr)>,
    /// For each of them, the index of the next on the ring.
    next: Vec<u32>,
}

impl Copysets {
    /// The sets over these machines and their stores, if there are enough distinct ones.
    pub fn new(stores: impl IntoIterator<Item = (MachineName, SocketAddr)>) -> Option<Self> {
        Self::over_any(stores).filter(Self::are_full)
    }

    /// The same for any number of machines but none. With fewer than three, each set has them all.
    pub(crate) fn over_any(
        stores: impl IntoIterator<Item = (MachineName, SocketAddr)>,
    ) -> Option<Self> {
        let mut ring: Vec<_> = stores.into_iter().collect();
        ring.sort_by(|a, b| place(&a.0).cmp(&place(&b.0)));
        ring.dedup_by(|a, b| a.0 == b.0);
        (!ring.is_empty()).then(|| {
            let next = (1..ring.len() as u32).chain([0]).collect();
            Self { machines: ring, next }
        })
    }

    /// Whether each set has three machines.
    pub fn are_full(&self) -> bool {
        self.machines.len() >= COPIES
    }

    /// Reorders the ring so that any three neighbours hold about as much state as any other three.
    /// A save lasts as long as the busiest machine needs, and neighbours fill each other's disks.
    pub fn balance(&mut self, state_bytes: impl Fn(&MachineName) -> u64) {
        let bytes: Vec<_> = self.machines.iter().map(|(name, _)| state_bytes(name)).collect();
        let mut by_size: Vec<_> = (0..bytes.len()).collect();
        by_size.sort_by_key(|&index| std::cmp::Reverse(bytes[index]));
        // Each large state is followed by a middling one and a small one. The large ones fall from
        // first to last, and the others rise.
        let (large, rest) = by_size.split_at(bytes.len().div_ceil(COPIES));
        let (middling, small) = rest.split_at(rest.len() / 2);
        let (mut middling, mut small) = (middling.iter().rev(), small.iter().rev());
        let triples = large.iter().flat_map(|first| [Some(first), middling.next(), small.next()]);
        let ring: Vec<_> = triples.flatten().copied().collect();
        let mut next = vec![0; ring.len()];
        for (&index, &following) in ring.iter().zip(ring.iter().cycle().skip(1)) {
            next[index] = following as u32;
        }
        let fullest = |next: &[u32]| {
            let held =
                |first| walk(next, first).take(COPIES).map(|index| bytes[index] as f64).sum();
            (0..bytes.len()).map(held).fold(0.0, f64::max)
        };
        if fullest(&next) * BALANCE_GAIN_MIN < fullest(&self.next) {
            self.next = next;
        }
    }

    /// The holders of `owner`'s data. The first is `owner` itself, if it is on the ring.
    pub fn of(&self, owner: &MachineName) -> impl Iterator<Item = &(MachineName, SocketAddr)> {
        self.around(owner).take(COPIES)
    }

    /// Every machine, starting from `owner`'s place.
    pub(crate) fn around(
        &self,
        owner: &MachineName,
    ) -> impl Iterator<Item = &(MachineName, SocketAddr)> + use<'_> {
        let own = place(owner);
        let first = self.machines.partition_point(|m| place(&m.0) < own) % self.machines.len();
        walk(&self.next, first).map(|index| &self.machines[index])
    }
}

/// Goes once round a ring.
fn walk(next: &[u32], first: usize) -> impl Iterator<Item = usize> {
    std::iter::successors(Some(first), |&index| Some(next[index] as usize)).take(next.len())
}

/// Hashed, because machines with consecutive names tend to share a rack, and so to fail together.
pub(crate) fn place(machine: &MachineName) -> (u64, &MachineName) {
    (xxh3_64(machine.0.as_bytes()), machine)
}
