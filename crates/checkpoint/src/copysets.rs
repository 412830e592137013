//! Which machines hold the copies of each machine's data.

mod testing;

use std::iter::repeat;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use stencil_model::FieldId;
use stencil_protocol::worker::StoreSet;
use stencil_protocol::{CorrelatedLoss, FailureDomain, MachineName};
use xxhash_rust::xxh3::xxh3_64;

use crate::{COPIES, Cuts};

/// Where a set's machines stand on the ring, counted from the machine whose data it holds.
type Offsets = [isize; COPIES];
const NEXT_TWO: &[Offsets] = &[[0, 1, 2]];
/// Sets that together reach all of a machine's peers, and that are mended if a loss would take them.
const MAIN_SETS: &[Offsets] = &[[0, 1, 3], [0, -1, 2], [0, -3, -2]];
/// The same for rings of fewer than seven.
const SMALL_RING_SETS: &[Offsets] = &[[0, 1, 2], [0, -2, -1]];
/// A machine's peers stand at most this far from it, and so do the neighbours in a set from each other.
/// So sets have nine shapes.
const REACH: isize = 3;

/// Two even checkpoints take six times a machine's state. Uneven ones leave gaps, and need this many.
const ROOM_FOR_CHOICE: u64 = 8;

/// A machine and the address of its store.
pub type Holder = (MachineName, SocketAddr);

/// Machines on a ring, and the sets of three that may hold each one's data.
///
/// A small state goes to its own machine and the next two. So `n` machines form only `n` sets of three,
/// which few triple failures hit. A state that is [cut into pieces](Copysets::cut) has a choice among seven
/// machines, and there are `9n` sets. Where machines have zones, are durable or are left off the
/// ring, [`Inventory::spread`](crate::Inventory::spread) then changes some sets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copysets {
    /// Once the sets are listed, the machines that hold nothing but have sets of their own come last.
    ring: Vec<Holder>,
    /// The indices of `ring`, in the order of their machines' [`place`].
    by_place: Vec<u32>,
    /// Set only in logs of formats up to 5, whose large states were cut into two or three shards.
    is_striped: bool,
    /// The sets of each machine on the ring, as indices of the ring, if holders have been replaced.
    #[serde(default, deserialize_with = "stencil_formats::since::<2, _, _>")]
    listed: Vec<Vec<Vec<u32>>>,
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    pub(crate) cuts: Cuts,
    /// How many machines at the end of `ring` hold nothing.
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    outsiders: u32,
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
        let (listed, cuts, outsiders) = Default::default();
        (!ring.is_empty()).then_some(Self {
            ring,
            by_place,
            is_striped: false,
            listed,
            cuts,
            outsiders,
        })
    }

    /// Whether each set has three machines.
    pub fn are_full(&self) -> bool {
        self.ring.len() >= COPIES
    }

    /// Whether they have only one machine.
    pub fn are_lone(&self) -> bool {
        self.ring.len() == 1
    }

    /// Has each worker cut its state like this.
    pub fn cut(&mut self, cuts: Cuts) {
        self.cuts = cuts;
    }

    /// About how many pieces each worker makes.
    pub(crate) fn pieces(&self) -> u32 {
        self.cuts.pieces()
    }

    /// The room that a store needs to take more or less than an even share.
    pub(crate) fn room_min(&self) -> u64 {
        (self.cuts.total_bytes() / self.ring.len() as u64).saturating_mul(ROOM_FOR_CHOICE)
    }

    /// Into how many shards a worker cuts this bundle, if it has so many partitions.
    pub(crate) fn shards(&self, bundle: &[FieldId]) -> usize {
        match self.listed.first() {
            _ if !self.is_striped => self.cuts.shards(bundle),
            Some(stripes) => stripes.len(),
            None => self.main_sets().len(),
        }
    }

    /// Lists the sets, with two kinds of change. In both, the machine whose disk would be
    /// emptiest steps in, counting the `held_bytes` that stay there until this checkpoint is saved.
    ///
    /// Each of the `outsiders`, which have data but must hold none, gets sets of its own. And holders are
    /// replaced in each set that one correlated loss would take whole, if that loss would spare any machine.
    /// That is done for the main sets, and the others are dropped instead.
    pub(crate) fn spread<'a>(
        &mut self,
        outsiders: Vec<Holder>,
        state_bytes: impl Fn(&MachineName) -> u64,
        held_bytes: impl Fn(&MachineName) -> u128,
        domain_of: impl Fn(&MachineName) -> &'a FailureDomain,
    ) {
        let domains = Vec::from_iter(self.ring.iter().map(|(name, _)| domain_of(name)));
        let mut sets =
            Vec::from_iter((0..domains.len()).map(|it| self.sets_of_shapes(it, self.main_sets())));
        let mains = self.main_sets().len();
        // Loads are in bytes times main sets. An empty state still counts for something.
        let mut loads =
            Vec::from_iter(self.ring.iter().map(|(name, _)| held_bytes(name) * mains as u128));
        let is_spread = |set: &Vec<u32>| {
            let mut losses = CorrelatedLoss::taking_all(set.iter().map(|&it| domains[it as usize]));
            losses.all(|loss| domains.iter().all(|it| loss.takes(it)))
        };
        let others = |owner| self.sets_at(owner).into_iter().skip(mains).filter(is_spread);
        let others = Vec::from_iter((0..domains.len()).map(|it| Vec::from_iter(others(it))));
        self.outsiders = outsiders.len() as u32;
        self.ring.extend(outsiders);
        sets.resize(self.ring.len(), vec![Vec::new(); mains]);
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
        sets.iter_mut().zip(others).for_each(|(own, others)| own.extend(others));
        self.listed = sets;
        self.by_place = (0..self.ring.len() as u32).collect();
        self.by_place.sort_by_cached_key(|&index| place(&self.ring[index as usize].0));
    }

    /// Whether this machine is on the ring.
    pub(crate) fn has(&self, machine: &MachineName) -> bool {
        self.ring[self.position(machine)].0 == *machine
    }

    /// The machines of those sets, and each set as a choice among them.
    pub(crate) fn choices(&self, owner: &MachineName) -> (Vec<&Holder>, Vec<StoreSet>) {
        let mut indices = Vec::new();
        let mut bit = |index| {
            let known = indices.iter().position(|&it| it == index);
            indices.extend(known.is_none().then_some(index));
            1 << known.unwrap_or(indices.len() - 1)
        };
        let sets = self.sets_at(self.position(owner)).into_iter();
        let sets = Vec::from_iter(sets.map(|set| set.into_iter().map(&mut bit).sum::<StoreSet>()));
        (indices.into_iter().map(|it| &self.ring[it as usize]).collect(), sets)
    }

    /// The sets of the machine at this index of the ring, as indices too.
    fn sets_at(&self, owner: usize) -> Vec<Vec<u32>> {
        if let Some(sets) = self.listed.get(owner) {
            return sets.clone();
        }
        let mut shapes = self.main_sets().to_vec();
        for first in (-REACH..REACH).filter(|_| self.main_sets() != NEXT_TWO) {
            for second in first + 1..=first + REACH {
                let thirds = second + 1..=REACH.min(second + REACH);
                shapes.extend(thirds.map(|third| [first, second, third]));
            }
        }
        self.sets_of_shapes(owner, &shapes)
    }

    pub(crate) fn main_sets(&self) -> &'static [Offsets] {
        match self.ring.len() - self.outsiders as usize {
            count if count < COPIES || (self.pieces() == 1 && !self.is_striped) => NEXT_TWO,
            ..7 => SMALL_RING_SETS,
            _ => MAIN_SETS,
        }
    }

    /// The sets of these shapes. On a small ring some would have a machine twice, and are left out.
    fn sets_of_shapes(&self, owner: usize, shapes: &[Offsets]) -> Vec<Vec<u32>> {
        let count = self.ring.len();
        let index = |offset: &isize| (owner as isize + offset).rem_euclid(count as isize) as u32;
        let sets = shapes.iter().map(|shape| Vec::from_iter(shape.iter().take(count).map(index)));
        sets.filter(|set| (1..set.len()).all(|nth| !set[..nth].contains(&set[nth]))).collect()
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
