//! Chooses the moves: the busiest rank hands a compact group of partitions to a rank with room,
//! until no rank is above the target or the busiest cannot be relieved.
//!
//! This moves little more than the excess itself, so the job stands still as briefly as it can. No
//! partition moves twice, which bounds the work.

use std::collections::{BTreeMap, BTreeSet};

use stencil_model::PartitionId;
use stencil_placement::Move;
use stencil_protocol::RankId;
use stencil_protocol::worker::Loads;

use crate::Situation;
use crate::sample::{LONGEST_MAX, Sample, Share};
use crate::speed::{self, Comparison};
use crate::window::Window;

/// About how many partitions or ranks one call looks at, which keeps the leader's turns short.
const EFFORT_PER_CALL: usize = 20_000;
/// A rank may stay above the ideal time by this share.
const TOLERANCE: f64 = 0.015;
/// Besides its neighbours, the busiest rank may give to this many of the ranks with most room.
const DISTANT_RECEIVERS: usize = 4;
/// Room on a neighbour counts this many times, since giving to one cuts fewer links.
const NEIGHBOUR_PREFERENCE: f64 = 2.0;
/// A swap is chosen from this many partitions on each side.
const SWAP_CANDIDATES: usize = 48;

/// A plan in the making. Ranks are known by their index in the order of their answers.
#[derive(Default)]
pub(crate) struct Planner {
    pub sample: Sample,
    shares: Vec<Share>,
    /// These are filled in this order, once every rank has answered.
    comparisons: Vec<Vec<Comparison>>,
    slowness: Vec<f64>,
    /// The time that no rank should exceed, and the busiest rank's time before any move.
    target_ms: f64,
    before_ms: f64,
    /// The partitions that have been given a new rank.
    moved: BTreeMap<PartitionId, usize>,
    /// The rank that is handing over a group, and the one that takes it.
    giving: Option<(usize, usize)>,
    /// How much the current call has done.
    effort: usize,
}

/// What moving one partition would do.
#[derive(Clone, Copy)]
struct Offer {
    partition: PartitionId,
    bytes: u64,
    /// By how much its rank's load would fall, and the receiver's rise.
    relief_ms: f64,
    added_ms: f64,
    /// Its own time on the receiver.
    time_ms: f64,
    /// Its links to the receiver, less those to its own rank.
    pull: f64,
}

/// The moves, and what they are expected to do.
pub(crate) struct Plan {
    pub moves: Vec<Move>,
    /// The busiest rank's time for an iteration, before the moves and after them.
    pub before_ms: f64,
    pub after_ms: f64,
    /// The most that any one rank sends or receives.
    pub transfer_bytes: u64,
    /// The slowest rank's time if the job were scattered instead, which gives all the same work,
    pub scattered_ms: f64,
    /// and the share that cutting every link would add to that.
    pub scattering_overhead: f64,
}

impl Planner {
    /// Takes a rank's answer. Its load is taken from `window`.
    pub fn add(&mut self, rank: RankId, loads: &Loads, window: &Window, now: &Situation) {
        self.shares.push(self.sample.add(rank, loads, window, now));
    }

    /// Does a bounded amount of work, once every rank has answered. Returns the plan when it is
    /// finished, which costs O(ranks + moves).
    pub fn advance(&mut self) -> Option<Plan> {
        self.effort = 0;
        while self.effort < EFFORT_PER_CALL {
            if let Some(share) = self.shares.get(self.comparisons.len()) {
                self.effort += 8 * share.staying.len();
                self.comparisons.push(speed::compare(&self.sample, share));
            } else if self.slowness.is_empty() {
                self.slowness = speed::solve(&self.comparisons);
                self.before_ms = self.shares[self.busiest()].time_ms();
                self.target_ms = self.ideal_ms() * (1.0 + TOLERANCE);
            } else if let Some((from, to)) = self.giving.take() {
                let is_over = self.shares[from].time_ms() > self.target_ms;
                self.giving =
                    (is_over && self.give(from, to, self.target_ms)).then_some((from, to));
            } else if !self.relieve() {
                return Some(self.plan());
            }
        }
        None
    }

    fn plan(&self) -> Plan {
        let Self { shares, slowness, .. } = self;
        let step = |(&partition, &to): (_, &usize)| Move { partition, to: shares[to].id };
        let transfers = shares.iter().map(|share| share.sent_bytes.max(share.received_bytes));
        let mean_speed = slowness.iter().map(|it| it.recip()).sum::<f64>() / slowness.len() as f64;
        Plan {
            moves: self.moved.iter().map(step).collect(),
            before_ms: self.before_ms,
            after_ms: shares[self.busiest()].time_ms(),
            transfer_bytes: transfers.max().unwrap_or(0),
            scattered_ms: self.target_ms
                * mean_speed
                * slowness.iter().copied().fold(0.0, f64::max),
            scattering_overhead: self.sample.scattering_overhead(),
        }
    }

    /// How much work `rank` does in a unit of time.
    fn power(&self, rank: usize) -> f64 {
        self.shares[rank].cores() / self.slowness[rank]
    }

    /// The least time that any placement allows: that of the work shared by the ranks' power, or
    /// that of the costliest partition on the fastest rank.
    fn ideal_ms(&self) -> f64 {
        let ranks = || 0..self.shares.len();
        let work: f64 = ranks().map(|rank| self.shares[rank].load_ms * self.power(rank)).sum();
        let even_ms = work / ranks().map(|rank| self.power(rank)).sum::<f64>();
        let fastest = self.slowness.iter().copied().fold(f64::MAX, f64::min);
        let longest = |rank: usize| self.shares[rank].longest_ms / self.slowness[rank] * fastest;
        ranks().map(longest).fold(even_ms, f64::max)
    }

    fn busiest(&self) -> usize {
        best(0..self.shares.len(), |&rank| self.shares[rank].time_ms()).unwrap_or(0)
    }

    /// The time of the longest partition of `rank`, if that and not its load keeps it too busy.
    fn overlong_ms(&self, rank: usize) -> Option<f64> {
        let Share { longest_ms, load_ms, .. } = self.shares[rank];
        (longest_ms > LONGEST_MAX * self.target_ms.max(load_ms)).then_some(longest_ms)
    }

    /// The rank at the other end of each of a partition's links.
    fn peers(&self, partition: PartitionId) -> impl Iterator<Item = usize> {
        let neighbours = self.sample.neighbours(self.sample.tile(partition));
        neighbours.map(|(id, tile)| self.moved.get(&id).copied().unwrap_or(tile.home))
    }

    /// Makes the first move of a new group from the busiest rank, or else a swap. Returns false if
    /// there is nothing more to do.
    fn relieve(&mut self) -> bool {
        let from = self.busiest();
        let (time_ms, may_swap) = (self.shares[from].time_ms(), self.overlong_ms(from).is_none());
        let receivers = if time_ms > self.target_ms { self.receivers(from) } else { Vec::new() };
        self.effort += self.shares.len() + self.shares[from].staying.len();
        // A receiver goes above the target only if no other has room.
        [self.target_ms, time_ms * (1.0 - TOLERANCE)].into_iter().any(|limit_ms| {
            let to = receivers.iter().find(|&&to| self.give(from, to, limit_ms));
            self.giving = to.map(|&to| (from, to));
            to.is_some() || (may_swap && receivers.iter().any(|&to| self.swap(from, to, limit_ms)))
        })
    }

    /// The ranks that `from` might give to, the best first.
    fn receivers(&self, from: usize) -> Vec<usize> {
        let peers = self.shares[from].staying.iter().flat_map(|&partition| self.peers(partition));
        let peers = BTreeSet::from_iter(peers.chain([from]));
        let room = |rank: usize| (self.target_ms - self.shares[rank].load_ms) * self.power(rank);
        let overlong_cost = self.overlong_ms(from).unwrap_or(0.0) / self.slowness[from];
        let is_fast_enough = |&rank: &usize| overlong_cost * self.slowness[rank] <= self.target_ms;
        let distant = (0..self.shares.len()).filter(|rank| !peers.contains(rank));
        let mut ranks = Vec::from_iter(distant.filter(is_fast_enough));
        if ranks.len() > DISTANT_RECEIVERS {
            ranks.select_nth_unstable_by(DISTANT_RECEIVERS, |&a, &b| room(b).total_cmp(&room(a)));
            ranks.truncate(DISTANT_RECEIVERS);
        }
        ranks.extend(peers.iter().filter(|&&rank| rank != from));
        let merit = |rank: &usize| {
            // Room beyond what `from` has to give only breaks ties.
            let useful = room(*rank).min(room(from).abs()) + room(*rank) / 100.0;
            if peers.contains(rank) { useful.max(useful * NEIGHBOUR_PREFERENCE) } else { useful }
        };
        ranks.sort_by(|a, b| merit(b).total_cmp(&merit(a)));
        ranks
    }

    /// What moving each of the partitions that `from` still holds to `to` would do.
    fn offers(&self, from: usize, to: usize) -> impl Iterator<Item = Offer> {
        self.shares[from].staying.iter().map(move |&partition| {
            let (mut links, mut own, mut theirs) = (0.0, 0.0, 0.0);
            for peer in self.peers(partition) {
                links += 1.0;
                own += f64::from(peer == from);
                theirs += f64::from(peer == to);
            }
            let tile = self.sample.tile(partition);
            let time_ms = tile.time_ms * self.slowness[to] / self.slowness[from];
            let change_ms = |rank: usize, time_ms, inner: f64| {
                let core_ms =
                    self.sample.reserved_ms(time_ms) + (links - 2.0 * inner) * tile.link_ms;
                core_ms / self.shares[rank].cores()
            };
            let (relief_ms, added_ms) =
                (change_ms(from, tile.time_ms, own), change_ms(to, time_ms, theirs));
            Offer { partition, bytes: tile.bytes, relief_ms, added_ms, time_ms, pull: theirs - own }
        })
    }

    /// Moves one partition, if one leaves the receiver within `limit_ms`. It prefers those that keep
    /// both shares compact, and then costly ones, which relieve most for their bytes.
    fn give(&mut self, from: usize, to: usize, limit_ms: f64) -> bool {
        let (giver, receiver) = (&self.shares[from], &self.shares[to]);
        self.effort += giver.staying.len() + 1;
        let offers = self.offers(from, to).filter(|offer| {
            let has_room = receiver.load_ms + offer.added_ms <= limit_ms;
            let is_overlong =
                self.sample.tile(offer.partition).time_ms > LONGEST_MAX * self.target_ms;
            let helps = match self.overlong_ms(from) {
                // If no fast rank has room, one takes it anyway, and then gives away short ones.
                Some(_) => is_overlong && (has_room || limit_ms > self.target_ms),
                None => offer.relief_ms > 0.0 && has_room,
            };
            let fits = receiver.capacity.holds(receiver.bytes + offer.bytes);
            helps && fits && offer.time_ms <= limit_ms
        });
        let typical_ms = giver.load_ms / giver.staying.len() as f64;
        let chosen = best(offers, |offer| offer.pull + offer.relief_ms / typical_ms);
        chosen.inspect(|&offer| self.accept(offer, from, to)).is_some()
    }

    /// Exchanges two partitions, if that leaves both ranks within `limit_ms`.
    fn swap(&mut self, from: usize, to: usize, limit_ms: f64) -> bool {
        self.effort += 8 * SWAP_CANDIDATES;
        let returns = Vec::from_iter(self.offers(to, from).take(SWAP_CANDIDATES));
        let outs = self.offers(from, to).take(SWAP_CANDIDATES);
        let pairs = outs.flat_map(|out| returns.iter().map(move |&back| (out, back)));
        let fits = |rank: usize, gained: Offer, lost: Offer| {
            let Share { load_ms, bytes, capacity, .. } = self.shares[rank];
            (load_ms + gained.added_ms - lost.relief_ms).max(gained.time_ms) <= limit_ms
                && capacity.holds(bytes + gained.bytes - lost.bytes)
        };
        let pairs = pairs.filter(|&(out, back)| fits(to, out, back) && fits(from, back, out));
        let chosen = best(pairs, |(out, back)| out.pull + back.pull);
        let Some((out, back)) = chosen else { return false };
        self.accept(out, from, to);
        self.accept(back, to, from);
        true
    }

    fn accept(&mut self, offer: Offer, from: usize, to: usize) {
        self.moved.insert(offer.partition, to);
        let giver = &mut self.shares[from];
        giver.staying.retain(|&partition| partition != offer.partition);
        let times = giver.staying.iter().map(|&partition| self.sample.tile(partition).time_ms);
        giver.longest_ms = times.fold(giver.longest_received_ms, f64::max);
        giver.load_ms -= offer.relief_ms;
        giver.bytes -= offer.bytes;
        giver.sent_bytes += offer.bytes;
        let receiver = &mut self.shares[to];
        receiver.longest_received_ms = receiver.longest_received_ms.max(offer.time_ms);
        receiver.longest_ms = receiver.longest_ms.max(offer.time_ms);
        receiver.load_ms += offer.added_ms;
        receiver.bytes += offer.bytes;
        receiver.received_bytes += offer.bytes;
    }
}

/// The item with the highest score.
fn best<T>(items: impl Iterator<Item = T>, score: impl Fn(&T) -> f64) -> Option<T> {
    let scored = items.map(|item| (score(&item), item));
    scored.max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, item)| item)
}
