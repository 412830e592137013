//! Which machines hold the copies of each machine's data.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use stencil_protocol::MachineName;
use xxhash_rust::xxh3::xxh3_64;

use crate::COPIES;

/// Machines on a ring, each of which keeps its data on itself and on the next two.
///
/// So `n` machines form only `n` sets of three, which few triple failures hit; each holds the data
/// of exactly three; and one that comes or goes changes the sets of only two others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copysets {
    /// In the order of [`place`].
    ring: Vec<(MachineName, SocketAddr)>,
}

impl Copysets {
    /// The sets over these machines and their stores, if there are enough distinct ones.
    pub fn new(stores: impl IntoIterator<Item = (MachineName, SocketAddr)>) -> Option<Self> {
        let mut ring: Vec<_> = stores.into_iter().collect();
        ring.sort_by(|a, b| place(&a.0).cmp(&place(&b.0)));
        ring.dedup_by(|a, b| a.0 == b.0);
        (ring.len() >= COPIES).then_some(Self { ring })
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
        let (before, after) = self.ring.split_at(self.ring.partition_point(|m| place(&m.0) < own));
        after.iter().chain(before)
    }
}

/// Hashed, because machines with consecutive names tend to share a rack, and so to fail together.
pub(crate) fn place(machine: &MachineName) -> (u64, &MachineName) {
    (xxh3_64(machine.0.as_bytes()), machine)
}
