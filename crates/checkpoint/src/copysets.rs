//! Which machines hold the copies of each machine's data.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use stencil_protocol::{ASSUMED_BYTES_PER_MS, MachineName};
use xxhash_rust::xxh3::xxh3_64;

use crate::COPIES;

/// Another ring, or a relay, is used only if it promises to be better by this factor.
const BALANCE_GAIN_MIN: f64 = 1.1;

/// What one machine has to save.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sender {
    /// The size of its state.
    pub bytes: u64,
    /// How fast it has been seen to send its state, when it sent each byte to two other machines.
    pub bytes_per_ms: Option<u64>,
}

impl Sender {
    /// How long it would take to send `bytes` to two other machines.
    fn time_ms(self, bytes: u64) -> f64 {
        bytes as f64 / self.bytes_per_ms.unwrap_or(ASSUMED_BYTES_PER_MS).max(1) as f64
    }

    /// How long its save takes with the help of `relay`, if that is much less than without. The
    /// relay must have work in the job, so that its loss ends the checkpoint with a rollback.
    fn relayed_ms(self, relay: Self) -> Option<f64> {
        let is_known = self.bytes_per_ms.is_some() && relay.bytes_per_ms.is_some();
        let alone_ms = self.time_ms(self.bytes);
        let relayed_ms = relay.time_ms(relay.bytes + self.bytes / 2).max(alone_ms / 2.0);
        (is_known && relay.bytes > 0 && relayed_ms * BALANCE_GAIN_MIN < alone_ms)
            .then_some(relayed_ms)
    }
}

/// Machines on a ring, each of which keeps its data on itself and on the next two.
///
/// So `n` machines form only `n` sets of three, which few triple failures hit; each holds the data
/// of exactly three; and one that comes or goes changes the sets of only two others. If their
/// states or speeds differ much, [`Copysets::balance`] reorders the ring.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copysets {
    /// In the order of [`place`].
    machines: Vec<(MachineName, SocketAddr)>,
    /// For each of them, the index of the next on the ring.
    next: Vec<u32>,
    /// The machines that send their data only to its last holder, which forwards it to the other.
    pub relayed: BTreeSet<MachineName>,
    /// Experiment.
    pub offsets: Vec<[i32; 2]>,
    /// Experiment.
    pub spared: BTreeSet<MachineName>,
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
            Self {
                machines: ring,
                next,
                relayed: BTreeSet::new(),
                offsets: vec![[1, 2]],
                spared: BTreeSet::new(),
            }
        })
    }

    /// Whether each set has three machines.
    pub fn are_full(&self) -> bool {
        self.machines.len() >= COPIES
    }

    /// Spreads the work of a save, which lasts as long as the busiest machine needs.
    ///
    /// The ring is reordered so that a machine which would take long is followed by a middling one
    /// and a quick one. That evens out the disks. It also lets the slow machine send its state only
    /// once, to the quick one, which forwards it backwards over a link that the ring leaves idle.
    pub fn balance(&mut self, sender: impl Fn(&MachineName) -> Sender) {
        let senders: Vec<_> = self.machines.iter().map(|(name, _)| sender(name)).collect();
        let alone_ms = |index: usize| senders[index].time_ms(senders[index].bytes);
        let mut by_time: Vec<_> = (0..senders.len()).collect();
        by_time.sort_by(|&a, &b| alone_ms(b).total_cmp(&alone_ms(a)));
        // The slow ones fall from first to last, and the others rise.
        let (slow, rest) = by_time.split_at(senders.len().div_ceil(COPIES));
        let (middling, quick) = rest.split_at(rest.len() / 2);
        let (mut middling, mut quick) = (middling.iter().rev(), quick.iter().rev());
        let triples = slow.iter().flat_map(|first| [Some(first), middling.next(), quick.next()]);
        let ring: Vec<_> = triples.flatten().copied().collect();
        let mut sorted = vec![0; ring.len()];
        for (&index, &following) in ring.iter().zip(ring.iter().cycle().skip(1)) {
            sorted[index] = following as u32;
        }

        let relayed_ms = |next: &[u32], index: usize| {
            senders[index].relayed_ms(senders[walk(next, index).nth(COPIES - 1)?])
        };
        let save_ms = |next: &[u32], index| relayed_ms(next, index).unwrap_or(alone_ms(index));
        let disk_bytes = |next: &[u32], index| {
            walk(next, index).take(COPIES).map(|held| senders[held].bytes as f64).sum()
        };
        let relieves = |load: &dyn Fn(&[u32], usize) -> f64| {
            let worst =
                |next| (0..senders.len()).map(|index| load(next, index)).fold(0.0, f64::max);
            worst(&sorted) * BALANCE_GAIN_MIN < worst(&self.next)
        };
        if relieves(&save_ms) || relieves(&disk_bytes) {
            self.next = sorted;
        }
        let relayed = (0..senders.len()).filter(|&index| relayed_ms(&self.next, index).is_some());
        self.relayed = relayed.map(|index| self.machines[index].0.clone()).collect();
    }

    /// Experiment.
    pub fn stripes(&self) -> usize {
        self.offsets.len()
    }

    /// Experiment.
    pub fn of_stripe(&self, owner: &MachineName, stripe: usize) -> Vec<&(MachineName, SocketAddr)> {
        let mut all = self.around(owner);
        let own = all.next().unwrap();
        let others: Vec<_> = all.filter(|it| !self.spared.contains(&it.0)).collect();
        let at = |o: i32| {
            others[(if o > 0 { o - 1 } else { o }).rem_euclid(others.len() as i32) as usize]
        };
        vec![own, at(self.offsets[stripe][0]), at(self.offsets[stripe][1])]
    }

    /// Whether the last holder of `owner`'s data forwards it to the one before.
    pub fn is_relayed(&self, owner: &MachineName) -> bool {
        self.relayed.contains(owner)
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
