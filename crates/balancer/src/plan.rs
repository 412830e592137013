//! Chooses the moves: the busiest rank hands a compact group of partitions to a rank with room,
//! until no rank is above the target or the busiest cannot be relieved.
//!
//! This moves little more than the excess itself, so the job stands still as briefly as it can. No
//! partition moves twice, which bounds the work.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use stencil_model::PartitionId;
use stencil_placement::Move;

use crate::sample::Sample;
use crate::speed::{Comparison, Speeds};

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

/// A plan in the making. Ranks are known by their index in the sample.
pub(crate) struct Planner {
    sample: Sample,
    stage: Stage,
    comparisons: Vec<Comparison>,
    slowness: Vec<f64>,
    shares: Vec<Share>,
    /// The partitions that have been given a new rank.
    moved: FxHashMap<PartitionId, usize>,
    /// The least time for an iteration that any placement allows.
    ideal_ms: f64,
    /// The time that a partition waits for halos from other ranks in an iteration.
    latency_ms: f64,
    /// The busiest rank's time before any move.
    before_ms: f64,
    effort: usize,
    knobs: [f64; 6],
    origin: FxHashMap<PartitionId, usize>,
    last_ms: f64,
}

/// What comes next. The first two stages go through the ranks in order.
enum Stage {
    Compare {
        rank: usize,
    },
    Weigh {
        rank: usize,
    },
    Relieve {
        target_ms: f64,
    },
    /// `from` is handing a group to `to`.
    Give {
        target_ms: f64,
        from: usize,
        to: usize,
    },
    Done,
}

/// What a rank would hold.
#[derive(Default)]
struct Share {
    /// Its own partitions that have not been moved.
    staying: Vec<PartitionId>,
    /// The time for its tasks and its halos in an iteration, divided by its cores.
    load_ms: f64,
    /// The longest time of any of its partitions, and of any that it has received.
    longest_ms: f64,
    longest_received_ms: f64,
    bytes: u64,
    sent_bytes: u64,
    received_bytes: u64,
}

impl Share {
    /// A partition's tasks run one after another, so more cores do not shorten the longest.
    fn time_ms(&self) -> f64 {
        self.load_ms.max(self.longest_ms)
    }

    /// The time of its longest partition, if that and not its load keeps it above the target.
    fn overlong_ms(&self, target_ms: f64) -> Option<f64> {
        Some(self.longest_ms).filter(|&longest_ms| longest_ms > target_ms.max(self.load_ms))
    }
}

/// What moving one partition would do.
#[derive(Clone, Copy)]
struct Offer {
    partition: PartitionId,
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
    /// The busiest rank's time for an iteration, before and after.
    pub before_ms: f64,
    pub after_ms: f64,
    /// The slowest rank's time if every core had the same work instead, as scattering would give.
    pub scattered_ms: f64,
    /// The most that any one rank sends or receives.
    pub transfer_bytes: u64,
}

impl Planner {
    pub fn new(sample: Sample, round_trip_ms: f64) -> Self {
        Self {
            latency_ms: sample.exchanges() * round_trip_ms * crate::knob("latency", 1.0),
            sample,
            stage: Stage::Compare { rank: 0 },
            comparisons: Vec::new(),
            slowness: Vec::new(),
            shares: Vec::new(),
            moved: FxHashMap::default(),
            ideal_ms: 0.0,
            before_ms: 0.0,
            effort: 0,
            origin: FxHashMap::default(),
            last_ms: 0.0,
            knobs: [
                crate::knob("tolerance", TOLERANCE),
                crate::knob("link", 1.0),
                crate::knob("near", NEIGHBOUR_PREFERENCE),
                crate::knob("costly", 1.0),
                crate::knob("even", 0.0),
                0.0,
            ],
        }
    }

    /// Does a bounded amount of work. Returns whether the plan is ready.
    pub fn advance(&mut self, speeds: &mut Speeds, now: &crate::Situation) -> bool {
        let now_ms = now.time_ms;
        self.effort = 0;
        while self.effort < EFFORT_PER_CALL {
            self.stage = match self.stage {
                Stage::Compare { rank } if rank < self.sample.ranks.len() => {
                    self.comparisons.extend(speeds.compare(&self.sample, rank));
                    self.effort += 8 * self.sample.ranks[rank].partitions.len();
                    Stage::Compare { rank: rank + 1 }
                }
                Stage::Compare { .. } => {
                    self.slowness = speeds.solve(&self.sample, &self.comparisons, now_ms);
                    if crate::knob("speed", 1.0) == 0.0 {
                        self.slowness.fill(1.0);
                    } // EXPERIMENT
                    crate::dump(|| {
                        format!(
                            "B {:?}",
                            std::collections::BTreeMap::from_iter(
                                self.sample.ranks.iter().map(|r| (r.id.0, r.probe_ms))
                            )
                        )
                    });
                    if crate::knob("speed", 1.0) == 2.0 {
                        let mean = self.sample.ranks.iter().map(|r| r.probe_ms).sum::<f64>()
                            / self.slowness.len() as f64;
                        self.slowness =
                            self.sample.ranks.iter().map(|r| r.probe_ms / mean).collect();
                    }
                    self.ideal_ms = self.ideal_ms();
                    if crate::knob("recut", 0.0) > 0.0
                        && self.origin.is_empty()
                        && now.placed_at == 0
                    {
                        self.recut(now);
                    }
                    Stage::Weigh { rank: 0 }
                }
                Stage::Weigh { rank } if rank < self.sample.ranks.len() => {
                    self.weigh(rank);
                    Stage::Weigh { rank: rank + 1 }
                }
                Stage::Weigh { .. } => {
                    self.before_ms = self.before_ms.max(self.shares[self.busiest()].time_ms());
                    let even_ms = self.even_ms(|rank| self.shares[rank].load_ms * self.cores(rank));
                    Stage::Relieve { target_ms: even_ms.max(self.ideal_ms) * (1.0 + self.knobs[0]) }
                }
                Stage::Relieve { target_ms } => self.relieve(target_ms).unwrap_or(Stage::Done),
                Stage::Give { target_ms, from, to } => {
                    if self.knobs[4] > 0.0 {
                        self.give_back(to, from);
                    }
                    let is_over = self.shares[from].time_ms() > target_ms;
                    match is_over && self.give(from, to, target_ms, target_ms) {
                        true => Stage::Give { target_ms, from, to },
                        false => Stage::Relieve { target_ms },
                    }
                }
                Stage::Done => return true,
            };
        }
        false
    }

    /// The plan so far. Costs O(ranks + moves).
    pub fn plan(&self) -> Plan {
        let id = |rank: usize| self.sample.ranks[rank].id;
        let step = |(&partition, &to)| Move { partition, to: id(to) };
        let slowest = self.slowness.iter().copied().fold(0.0, f64::max);
        let transfers = self.shares.iter().map(|share| share.sent_bytes.max(share.received_bytes));
        if !self.origin.is_empty() {
            let (mut moves, mut bytes) = (Vec::new(), vec![[0; 2]; self.shares.len()]);
            for (&partition, &from) in &self.origin {
                let to = self.owner(partition, self.sample[partition].home);
                if to != from {
                    moves.push(Move { partition, to: id(to) });
                    bytes[from][0] += self.sample[partition].bytes;
                    bytes[to][1] += self.sample[partition].bytes;
                }
            }
            let after_ms = self.shares[self.busiest()].time_ms();
            return Plan {
                moves,
                before_ms: self.before_ms,
                after_ms,
                scattered_ms: f64::MAX,
                transfer_bytes: bytes.concat().into_iter().max().unwrap(),
            };
        }
        Plan {
            moves: self.moved.iter().map(step).collect(),
            before_ms: self.before_ms,
            after_ms: self.shares[self.busiest()].time_ms(),
            scattered_ms: self.ideal_ms
                * slowest
                * self.slowness.iter().map(|it| it.recip()).sum::<f64>()
                / self.slowness.len() as f64,
            transfer_bytes: transfers.max().unwrap_or(0),
        }
    }

    /// The share that would be added to the time of an iteration if every link were cut.
    pub fn scattering_overhead(&self) -> f64 {
        let work_ms: f64 = self.sample.ranks.iter().map(|rank| rank.total_ms).sum();
        self.sample.links() * self.sample.link_ms() / work_ms + self.latency_ms / self.ideal_ms
    }

    /// Lets `speeds` learn from the partitions that this plan moves.
    pub fn calibrate(&self, speeds: &mut Speeds) {
        if !self.origin.is_empty() {
            return;
        }
        let pairs = self.moved.keys().filter_map(|&mover| {
            let staying = &self.shares[self.sample[mover].home].staying;
            Some((mover, staying[mover.index().checked_rem(staying.len())?]))
        });
        speeds.on_patch(&self.sample, pairs);
    }

    /// EXPERIMENT: cuts the whole job again, and gives each region to the rank that has most of it.
    fn recut(&mut self, now: &crate::Situation) {
        let mut all: Vec<_> = self.sample.ranks.iter().flat_map(|r| r.partitions.clone()).collect();
        all.sort_unstable();
        let ranks = self.slowness.len();
        self.before_ms =
            (0..ranks).map(|r| self.sample.ranks[r].total_ms / self.cores(r)).fold(0.0, f64::max);
        let graph = stencil_placement::Graph::new(now.structure, all.clone());
        let cost = |p: &PartitionId| self.sample[*p].time_ms / self.slowness[self.sample[*p].home];
        let weights: Vec<_> =
            all.iter().map(|p| (self.reserved_ms(cost(p)) * 1e3) as u64 + 1).collect();
        let regions = stencil_placement::divide(now.structure, &graph, &weights, &vec![1; ranks]);
        let mut overlap = std::collections::BTreeMap::<_, i64>::new();
        for (region, vertices) in regions.iter().enumerate() {
            (0..ranks).for_each(|rank| _ = overlap.insert((region, rank), 0));
            for &v in vertices {
                *overlap.entry((region, self.sample[all[v]].home)).or_default() += 1;
            }
        }
        let mut overlap = Vec::from_iter(overlap);
        overlap.sort_by_key(|it| -it.1);
        let (mut taken, mut given) = (vec![false; ranks], vec![false; ranks]);
        for ((region, rank), _) in overlap {
            if taken[region] || given[rank] {
                continue;
            }
            (taken[region], given[rank]) = (true, true);
            let held: Vec<_> = regions[region].iter().map(|&v| all[v]).collect();
            let mut longest = 0.0_f64;
            for &p in &held {
                let tile = self.sample.tiles.get_mut(&p).unwrap();
                self.origin.insert(p, tile.home);
                tile.time_ms *= self.slowness[rank] / self.slowness[tile.home];
                tile.home = rank;
                longest = longest.max(tile.time_ms);
            }
            self.sample.ranks[rank].partitions = held;
            self.sample.ranks[rank].longest_ms = longest;
        }
    }

    /// EXPERIMENT: returns a cheap partition, to keep the ranks' bytes even.
    fn give_back(&mut self, from: usize, to: usize) {
        if self.shares[from].bytes as f64 <= self.shares[to].bytes as f64 * self.knobs[4] {
            return;
        }
        let cheap = self
            .offers(from, to)
            .filter(|it| self.sample[it.partition].time_ms < 0.6 * self.last_ms);
        if let Some(offer) = best(cheap, |offer| offer.pull) {
            self.accept(offer, from, to);
        }
    }

    fn cores(&self, rank: usize) -> f64 {
        self.sample.ranks[rank].capacity.weight() as f64
    }

    /// How much work `rank` does in a unit of time.
    fn power(&self, rank: usize) -> f64 {
        self.cores(rank) / self.slowness[rank]
    }

    /// The time of an iteration if the ranks' present core time were shared by their power.
    fn even_ms(&self, core_ms: impl Fn(usize) -> f64) -> f64 {
        let ranks = || 0..self.slowness.len();
        let work: f64 = ranks().map(|rank| core_ms(rank) / self.slowness[rank]).sum();
        work / ranks().map(|rank| self.power(rank)).sum::<f64>()
    }

    fn ideal_ms(&self) -> f64 {
        let ranks = &self.sample.ranks;
        let costliest = ranks.iter().zip(&self.slowness).map(|(rank, slow)| rank.longest_ms / slow);
        let least_slow = self.slowness.iter().copied().fold(f64::MAX, f64::min);
        costliest
            .fold(0.0, f64::max)
            .mul_add(least_slow, 0.0)
            .max(self.even_ms(|r| ranks[r].total_ms))
    }

    fn busiest(&self) -> usize {
        best(0..self.shares.len(), |&rank| self.shares[rank].time_ms()).unwrap_or(0)
    }

    fn owner(&self, partition: PartitionId, home: usize) -> usize {
        self.moved.get(&partition).copied().unwrap_or(home)
    }

    /// The core time to set aside for a partition that takes `time_ms`. One whose tasks and halos
    /// do not fit in an iteration cannot also wait for a core, so it is given more than it uses.
    fn reserved_ms(&self, time_ms: f64) -> f64 {
        time_ms * ((time_ms.min(self.ideal_ms) + self.latency_ms) / self.ideal_ms).clamp(1.0, 1.5)
    }

    fn weigh(&mut self, rank: usize) {
        let held = &self.sample.ranks[rank];
        let (staying, longest_ms) = (held.partitions.clone(), held.longest_ms);
        let mut share = Share { staying, longest_ms, ..Share::default() };
        for tile in held.partitions.iter().map(|&partition| &self.sample[partition]) {
            let cut = self.sample.neighbours(tile).filter(|(_, other)| other.home != rank).count();
            let core_ms =
                self.reserved_ms(tile.time_ms) + cut as f64 * self.sample.link_ms() * self.knobs[1];
            share.load_ms += core_ms / self.cores(rank);
            share.bytes += tile.bytes;
        }
        self.effort += held.partitions.len();
        self.shares.push(share);
    }

    /// Makes the first move of a new group from the busiest rank, or else a swap.
    fn relieve(&mut self, target_ms: f64) -> Option<Stage> {
        let from = self.busiest();
        let time_ms = Some(self.shares[from].time_ms()).filter(|&time_ms| time_ms > target_ms)?;
        let (receivers, limit_ms) =
            (self.receivers(from, target_ms), time_ms * (1.0 - TOLERANCE / 2.0));
        // A receiver goes above the target only if no other has room.
        for limit_ms in [target_ms, limit_ms] {
            if let Some(&to) =
                receivers.iter().find(|&&to| self.give(from, to, target_ms, limit_ms))
            {
                return Some(Stage::Give { target_ms, from, to });
            }
            let may_swap = self.shares[from].overlong_ms(target_ms).is_none();
            if may_swap && receivers.iter().any(|&to| self.swap(from, to, limit_ms)) {
                return Some(Stage::Relieve { target_ms });
            }
        }
        None
    }

    /// The ranks that `from` might give to, the best first.
    fn receivers(&mut self, from: usize, target_ms: f64) -> Vec<usize> {
        self.effort += self.shares.len() + self.shares[from].staying.len();
        let tiles = self.shares[from].staying.iter().map(|&partition| &self.sample[partition]);
        let links = tiles.flat_map(|tile| self.sample.neighbours(tile));
        let peers = BTreeSet::from_iter(links.map(|(id, tile)| self.owner(id, tile.home)));
        let room = |rank: usize| (target_ms - self.shares[rank].load_ms) * self.power(rank);
        let longest_ms = self.shares[from].overlong_ms(target_ms).unwrap_or(0.0);
        let is_fast_enough =
            |rank: &usize| longest_ms * self.slowness[*rank] / self.slowness[from] <= target_ms;
        let distant = (0..self.shares.len()).filter(|rank| !peers.contains(rank));
        let mut ranks = Vec::from_iter(distant.filter(is_fast_enough));
        if ranks.len() > DISTANT_RECEIVERS {
            ranks.select_nth_unstable_by(DISTANT_RECEIVERS, |&a, &b| room(b).total_cmp(&room(a)));
            ranks.truncate(DISTANT_RECEIVERS);
        }
        ranks.extend(&peers);
        ranks.retain(|&rank| rank != from);
        let merit = |rank: &usize| {
            let useful = room(*rank).min(room(from).abs()) + room(*rank) / 100.0;
            if peers.contains(rank) && useful > 0.0 { useful * self.knobs[2] } else { useful }
        };
        ranks.sort_by(|a, b| merit(b).total_cmp(&merit(a)));
        ranks
    }

    /// What moving each of the partitions that `from` still holds to `to` would do.
    fn offers(&self, from: usize, to: usize) -> impl Iterator<Item = Offer> {
        let link_ms = self.sample.link_ms() * self.knobs[1];
        self.shares[from].staying.iter().map(move |&partition| {
            let tile = &self.sample[partition];
            let (mut links, mut own, mut theirs) = (0.0, 0.0, 0.0);
            for owner in self.sample.neighbours(tile).map(|(id, it)| self.owner(id, it.home)) {
                links += 1.0;
                own += f64::from(owner == from);
                theirs += f64::from(owner == to);
            }
            let time_ms = tile.time_ms * self.slowness[to] / self.slowness[from];
            let relief_ms = self.reserved_ms(tile.time_ms) + (links - 2.0 * own) * link_ms;
            let added_ms = self.reserved_ms(time_ms) + (links - 2.0 * theirs) * link_ms;
            let (relief_ms, added_ms) = (relief_ms / self.cores(from), added_ms / self.cores(to));
            Offer { partition, relief_ms, added_ms, time_ms, pull: theirs - own }
        })
    }

    /// Moves one partition, if one leaves the receiver within `limit_ms`. It prefers those that keep
    /// both shares compact, and then costly ones, which relieve most for their bytes.
    fn give(&mut self, from: usize, to: usize, target_ms: f64, limit_ms: f64) -> bool {
        let (giver, receiver) = (&self.shares[from], &self.shares[to]);
        self.effort += giver.staying.len() + 1;
        let typical_ms = giver.load_ms / giver.staying.len() as f64;
        let offers = self.offers(from, to).filter(|offer| {
            let tile = &self.sample[offer.partition];
            let has_room = receiver.load_ms + offer.added_ms <= limit_ms;
            let helps = match giver.overlong_ms(target_ms) {
                // If no fast rank has room, one takes it anyway, and then gives away short ones.
                Some(_) => tile.time_ms > target_ms && (has_room || limit_ms > target_ms),
                None => offer.relief_ms > 0.0 && has_room,
            };
            let fits = self.sample.ranks[to].capacity.holds(receiver.bytes + tile.bytes);
            helps && fits && offer.time_ms <= limit_ms
        });
        let chosen =
            best(offers, |offer| offer.pull + self.knobs[3] * offer.relief_ms / typical_ms);
        chosen.inspect(|&offer| self.accept(offer, from, to)).is_some()
    }

    /// Exchanges two partitions, if that leaves both ranks within `limit_ms`.
    fn swap(&mut self, from: usize, to: usize, limit_ms: f64) -> bool {
        self.effort += 8 * SWAP_CANDIDATES;
        let returns = Vec::from_iter(self.offers(to, from).take(SWAP_CANDIDATES));
        let outs = self.offers(from, to).take(SWAP_CANDIDATES);
        let pairs = outs.flat_map(|out| returns.iter().map(move |&back| (out, back)));
        let fits = |rank: usize, gained: Offer, lost: Offer| {
            let (share, bytes) =
                (&self.shares[rank], |offer: Offer| self.sample[offer.partition].bytes);
            let load_ms = share.load_ms + gained.added_ms - lost.relief_ms;
            let capacity = self.sample.ranks[rank].capacity;
            load_ms.max(gained.time_ms) <= limit_ms
                && capacity.holds(share.bytes + bytes(gained) - bytes(lost))
        };
        let pairs = pairs.filter(|&(out, back)| {
            out.relief_ms > back.added_ms && fits(to, out, back) && fits(from, back, out)
        });
        let Some((out, back)) = best(pairs, |(out, back)| out.pull + back.pull) else {
            return false;
        };
        self.accept(out, from, to);
        self.accept(back, to, from);
        true
    }

    fn accept(&mut self, offer: Offer, from: usize, to: usize) {
        let bytes = self.sample[offer.partition].bytes;
        self.moved.insert(offer.partition, to);
        self.last_ms = offer.time_ms;
        let giver = &mut self.shares[from];
        giver.staying.retain(|&partition| partition != offer.partition);
        let times = giver.staying.iter().map(|&partition| self.sample[partition].time_ms);
        giver.longest_ms = times.fold(giver.longest_received_ms, f64::max);
        giver.load_ms -= offer.relief_ms;
        giver.bytes -= bytes;
        giver.sent_bytes += bytes;
        let receiver = &mut self.shares[to];
        receiver.longest_received_ms = receiver.longest_received_ms.max(offer.time_ms);
        receiver.longest_ms = receiver.longest_ms.max(offer.time_ms);
        receiver.load_ms += offer.added_ms;
        receiver.bytes += bytes;
        receiver.received_bytes += bytes;
    }
}

/// The item with the highest score.
fn best<T>(items: impl Iterator<Item = T>, score: impl Fn(&T) -> f64) -> Option<T> {
    let scored = items.map(|item| (score(&item), item));
    scored.max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, item)| item)
}
