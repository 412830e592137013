//! Which machines hold the copies of each machine's data.

use std::iter::repeat;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use stencil_protocol::{CorrelatedLoss, FailureDomain, MachineName};
use xxhash_rust::xxh3::xxh3_64;

use crate::COPIES;

/// The usual ring is given up only if another relieves its fullest disk by this factor.
const BALANCE_GAIN_MIN: f64 = 1.1;

/// Where a set's machines stand on the ring, counted from the machine whose data it holds.
type Offsets = [isize; COPIES];
const NEXT_TWO: &[Offsets] = &[[0, 1, 2]];
/// One shape, with the owner in each of its three places. Since {0, 1, 3} has no difference twice,
/// that reaches six other machines, on a ring of at least seven.
const SIX_LINKS: &[Offsets] = &[[0, 1, 3], [0, -1, 2], [0, -3, -2]];
const SIX_LINKS_MACHINES_MIN: usize = 7;
/// The same for smaller rings.
const FOUR_LINKS: &[Offsets] = &[[0, 1, 2], [0, -2, -1]];

/// A machine and the address of its store.
pub type Holder = (MachineName, SocketAddr);

/// Machines on a ring, each of which keeps its data on itself and on the next two.
///
/// So `n` machines form only `n` sets of three, which few triple failures hit; each holds the data
/// of exactly three; and one that comes or goes changes the sets of only two others. If their
/// states differ much in size, [`Copysets::balance`] reorders the ring, and if they must be sent
/// quickly, [`Copysets::stripe`] divides each among several sets. Where machines have zones, are
/// durable or are left off the ring, [`Inventory::spread`](crate::Inventory::spread) then changes some sets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copysets {
    /// Once the sets are listed, the machines that hold nothing but have sets of their own come last.
    ring: Vec<Holder>,
    /// The indices of `ring`, in the order of their machines' [`place`].
    by_place: Vec<u32>,
    is_striped: bool,
    /// The sets of each machine on the ring, as indices of the ring, if holders have been replaced.
    #[serde(default, deserialize_with = "stencil_formats::since::<2, _, _>")]
    listed: Vec<Vec<Vec<u32>>>,
}

impl Copysets {
    /// The sets over these machines and their stores, if there are enough distinct ones.
    pub fn new(stores: impl IntoIterator<Item = Holder>) -> Option<Self> {
        Self::over_any(stores).filter(Self::are_full)
    }

    /// The same for any number of machines but none. With fewer than three, each set has them all.
    pub(crate) fn over_any(stores: impl IntoIterator<Item = Holder>) -> Option<Self> {
        let mut ring: Vec<_> = stores.into_iter().collect();
        ring.sort_by(|a, b| place(&a.0).cmp(&place(&b.0)));
        ring.dedup_by(|a, b| a.0 == b.0);
        let by_place = (0..ring.len() as u32).collect();
        (!ring.is_empty()).then_some(Self { ring, by_place, is_striped: false, listed: Vec::new() })
    }

    /// Whether each set has three machines.
    pub fn are_full(&self) -> bool {
        self.ring.len() >= COPIES
    }

    /// Whether they have only one machine.
    pub fn are_lone(&self) -> bool {
        self.ring.len() == 1
    }

    /// Reorders the ring so that any three neighbours hold about as much state as any other three.
    /// A save lasts as long as the busiest machine needs, and neighbours fill each other's disks.
    pub fn balance(&mut self, state_bytes: impl Fn(&MachineName) -> u64) {
        let mut by_size: Vec<_> = self.ring.iter().collect();
        by_size.sort_by_cached_key(|holder| std::cmp::Reverse(state_bytes(&holder.0)));
        // Each large state is followed by a middling one and a small one. The large ones fall from
        // first to last, and the others rise.
        let (large, rest) = by_size.split_at(by_size.len().div_ceil(COPIES));
        let (middling, small) = rest.split_at(rest.len() / 2);
        let (mut middling, mut small) = (middling.iter().rev(), small.iter().rev());
        let triples = large.iter().flat_map(|first| [Some(first), middling.next(), small.next()]);
        let ring: Vec<_> = triples.flatten().map(|&holder| holder.clone()).collect();
        let fullest = |ring: &[Holder]| {
            let bytes = |index: usize| state_bytes(&ring[index % ring.len()].0) as f64;
            (0..ring.len())
                .map(|first| (first..first + COPIES).map(bytes).sum())
                .fold(0.0, f64::max)
        };
        if fullest(&ring) * BALANCE_GAIN_MIN < fullest(&self.ring) {
            self.by_place.sort_by_key(|&index| place(&ring[index as usize].0));
            self.ring = ring;
        }
    }

    /// Divides each machine's data among all the sets that it belongs to, which are still `n` in
    /// all. One link is often much slower than a machine, and two would have to carry everything.
    pub fn stripe(&mut self) {
        self.is_striped = self.are_full();
    }

    /// Lists the sets, with two kinds of change. In both, the machine whose disk would be
    /// emptiest steps in, counting the `held_bytes` that stay there until this checkpoint is saved.
    ///
    /// Each of the `outsiders`, which have data but must hold none, gets sets of its own. And holders are
    /// replaced in each set that one correlated loss would take whole, if that loss would spare any machine.
    pub(crate) fn spread<'a>(
        &mut self,
        outsiders: Vec<Holder>,
        state_bytes: impl Fn(&MachineName) -> u64,
        held_bytes: impl Fn(&MachineName) -> u128,
        domain_of: impl Fn(&MachineName) -> &'a FailureDomain,
    ) {
        let domains = Vec::from_iter(self.ring.iter().map(|(name, _)| domain_of(name)));
        let mut sets = Vec::from_iter((0..domains.len()).map(|owner| self.sets_at(owner)));
        let stripes = sets[0].len();
        // Loads are in bytes times stripes. An empty state still counts for something.
        let mut loads =
            Vec::from_iter(self.ring.iter().map(|(name, _)| held_bytes(name) * stripes as u128));
        self.ring.extend(outsiders);
        sets.resize(self.ring.len(), vec![Vec::new(); stripes]);
        let weights = self.ring.iter().map(|(name, _)| u128::from(state_bytes(name)) + 1);
        for (own, weight) in sets.iter().zip(weights.clone()) {
            own.iter().flatten().for_each(|&index| loads[index as usize] += weight);
        }
        let weighed = sets.iter_mut().zip(weights);
        for (set, weight) in weighed.flat_map(|(own, weight)| own.iter_mut().zip(repeat(weight))) {
            while set.len() < COPIES {
                let others = (0..domains.len()).filter(|&it| !set.contains(&(it as u32)));
                let Some(emptiest) = others.min_by_key(|&it| loads[it]) else { break };
                set.push(emptiest as u32);
                loads[emptiest] += weight;
            }
            // The owner keeps its own copy. Two replacements are enough for the two kinds of loss.
            for place in (1..set.len()).rev() {
                let holders = set.iter().map(|&index| domains[index as usize]);
                let substitute = CorrelatedLoss::taking_all(holders).find_map(|loss| {
                    let spared = (0..domains.len()).filter(|&it| !loss.takes(domains[it]));
                    spared.min_by_key(|&it| loads[it])
                });
                let Some(substitute) = substitute else { break };
                loads[std::mem::replace(&mut set[place], substitute as u32) as usize] -= weight;
                loads[substitute] += weight;
            }
        }
        self.listed = sets;
        self.by_place = (0..self.ring.len() as u32).collect();
        self.by_place.sort_by_cached_key(|&index| place(&self.ring[index as usize].0));
    }

    /// Whether this machine is on the ring.
    pub(crate) fn has(&self, machine: &MachineName) -> bool {
        self.ring[self.position(machine)].0 == *machine
    }

    /// The sets that hold `owner`'s data. Each begins with `owner` itself, if it is on the ring.
    pub fn of(&self, owner: &MachineName) -> Vec<Vec<&Holder>> {
        let holders = |set: Vec<u32>| set.into_iter().map(|it| &self.ring[it as usize]).collect();
        self.sets_at(self.position(owner)).into_iter().map(holders).collect()
    }

    /// The sets of the machine at this index of the ring, as indices too.
    fn sets_at(&self, owner: usize) -> Vec<Vec<u32>> {
        let count = self.ring.len();
        let shapes = match count {
            _ if let Some(sets) = self.listed.get(owner) => return sets.clone(),
            _ if !self.is_striped => NEXT_TWO,
            SIX_LINKS_MACHINES_MIN.. => SIX_LINKS,
            _ => FOUR_LINKS,
        };
        let index = |offset: &isize| (owner as isize + offset).rem_euclid(count as isize) as u32;
        shapes.iter().map(|shape| shape.iter().take(count).map(index).collect()).collect()
    }

    /// Every machine, starting from `owner`'s place.
    pub(crate) fn around(&self, owner: &MachineName) -> impl Iterator<Item = &Holder> + use<'_> {
        let (before, after) = self.ring.split_at(self.position(owner));
        after.iter().chain(before)
    }

    /// Where `owner` stands on the ring, or else the machine with the next place.
    fn position(&self, owner: &MachineName) -> usize {
        let is_before = |&index: &u32| place(&self.ring[index as usize].0) < place(owner);
        self.by_place[self.by_place.partition_point(is_before) % self.ring.len()] as usize
    }
}

/// Hashed, because machines with consecutive names tend to share a rack, and so to fail together.
pub(crate) fn place(machine: &MachineName) -> (u64, &MachineName) {
    (xxh3_64(machine.0.as_bytes()), machine)
}
