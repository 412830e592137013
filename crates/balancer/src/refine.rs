//! Improves a placement: the busiest rank hands a compact group of partitions to a rank with room,
//! until no rank is above the target or the busiest cannot be relieved.
//!
//! This moves little more than the excess itself. No partition moves twice, which bounds the work.

use std::collections::BTreeSet;

use crate::sample::Sample;

/// A rank may stay above the ideal time by this share.
const TOLERANCE: f64 = 0.015;
/// Besides its neighbours, the busiest rank may give to this many of the ranks with most room.
const DISTANT_RECEIVERS: usize = 4;
/// Room on a neighbour counts this many times, since giving to one cuts fewer links.
const NEIGHBOUR_PREFERENCE: f64 = 2.0;
/// A swap is chosen from this many partitions on each side.
const SWAP_CANDIDATES: usize = 48;
/// A partition is *long* if it takes this share of the ideal time, so that two cannot share a core.
const LONG: f64 = 0.6;
/// A slow rank keeps partitions that take up to this many times as long as the other ranks need,
/// because a rank that is emptied can no longer be measured.
const LONGEST_MAX: f64 = 1.1;

/// What predicts a rank's time for an iteration from the partitions that it holds.
pub(crate) struct Model<'a> {
    pub sample: &'a Sample,
    pub slowness: Vec<f64>,
    /// The least time that any placement allows, if links cost nothing.
    pub ideal_ms: f64,
    /// The time that a partition waits for remote halos in an iteration.
    pub latency_ms: f64,
    /// The time for which one cut link occupies its machine's network in an iteration.
    pub wire_ms: f64,
}

/// Sums over the partitions of one rank.
#[derive(Clone, Copy, Default)]
pub(crate) struct Load {
    pub cut_links: f64,
    pub bytes: f64,
    core_ms: f64,
    /// The number of long partitions, their times, and the squares of those.
    long: [f64; 3],
}

/// A placement in the making.
pub(crate) struct Draft<'a> {
    pub model: &'a Model<'a>,
    /// The rank of each tile.
    pub owners: Vec<usize>,
    loads: Vec<Load>,
    /// Each rank's tiles that have not moved.
    staying: Vec<Vec<usize>>,
}

impl Model<'_> {
    /// The time that a tile would take on a rank of typical speed.
    pub fn cost_ms(&self, tile: usize) -> f64 {
        self.sample.tiles[tile].time_ms / self.slowness[self.sample.tiles[tile].home]
    }

    /// The core time to set aside for a partition that takes `time_ms`. One whose tasks and halos
    /// do not fit in an iteration cannot also wait for a core, so it is given more than it uses.
    pub fn reserved_ms(&self, time_ms: f64) -> f64 {
        time_ms * ((time_ms.min(self.ideal_ms) + self.latency_ms) / self.ideal_ms).clamp(1.0, 1.5)
    }

    /// How much work `rank` does in a unit of time.
    pub fn power(&self, rank: usize) -> f64 {
        self.cores(rank) / self.slowness[rank]
    }

    fn cores(&self, rank: usize) -> f64 {
        self.sample.ranks[rank].1.weight() as f64
    }

    /// The time for a rank's tasks and halos, if they divided evenly among its cores.
    fn even_ms(&self, rank: usize, load: &Load) -> f64 {
        (load.core_ms + load.cut_links * self.sample.link_ms()) / self.cores(rank)
    }

    /// A rank's time for an iteration, which the scarcest of its resources decides.
    fn time_ms(&self, rank: usize, load: &Load) -> f64 {
        let (cores, [count, sum_ms, squares]) = (self.cores(rank), load.long);
        let long_ms = if count > 0.0 { squares / sum_ms } else { 0.0 };
        // If long partitions outnumber the cores, then the last ones run while other cores are idle.
        let crowded_ms = if count > cores { (sum_ms + (cores - 1.0) * long_ms / 2.0) / cores } else { 0.0 };
        // A partition's tasks run one after another. The count makes each departure an improvement.
        let serial_ms = long_ms / LONGEST_MAX * (1.0 + count / 1e3);
        self.even_ms(rank, load).max(crowded_ms).max(serial_ms).max(load.cut_links * self.wire_ms)
    }
}

impl<'a> Draft<'a> {
    /// The placement in which each tile is on the rank that `owners` gives.
    pub fn new(model: &'a Model<'a>, owners: &[usize]) -> Self {
        let ranks = model.sample.ranks.len();
        let (loads, staying) = (vec![Load::default(); ranks], vec![Vec::new(); ranks]);
        let mut draft = Self { model, owners: vec![usize::MAX; owners.len()], loads, staying };
        for (tile, &rank) in owners.iter().enumerate() {
            draft.loads[rank] = draft.changed(rank, draft.loads[rank], tile, 1.0);
            draft.owners[tile] = rank;
            draft.staying[rank].push(tile);
        }
        draft
    }

    /// The busiest rank's time for an iteration.
    pub fn peak_ms(&self) -> f64 {
        self.time_ms(self.busiest())
    }

    /// The highest value of some sum on any rank, or 1.
    pub fn max(&self, sum: fn(&Load) -> f64) -> f64 {
        self.loads.iter().map(sum).fold(1.0, f64::max)
    }

    /// Whether no rank holds more than its memory.
    pub fn fits(&self) -> bool {
        self.ranks().all(|rank| self.holds(rank, &self.loads[rank]))
    }

    /// Relieves the busiest rank for as long as that is possible.
    pub fn refined(mut self) -> Self {
        let model = self.model;
        let work = |rank: usize| model.even_ms(rank, &self.loads[rank]) * model.power(rank);
        let power: f64 = self.ranks().map(|rank| model.power(rank)).sum();
        let even_ms = self.ranks().map(work).sum::<f64>() / power;
        let target_ms = even_ms.max(model.ideal_ms) * (1.0 + TOLERANCE);
        while self.peak_ms() > target_ms && self.relieve(self.busiest(), target_ms) {}
        self
    }

    fn ranks(&self) -> std::ops::Range<usize> {
        0..self.loads.len()
    }

    fn time_ms(&self, rank: usize) -> f64 {
        self.model.time_ms(rank, &self.loads[rank])
    }

    fn busiest(&self) -> usize {
        best(self.ranks(), |&rank| self.time_ms(rank)).unwrap_or(0)
    }

    fn holds(&self, rank: usize, load: &Load) -> bool {
        self.model.sample.ranks[rank].1.holds(load.bytes as u64)
    }

    /// The rank at the other end of each of a tile's links.
    fn peers(&self, tile: usize) -> impl Iterator<Item = usize> {
        self.model.sample.tiles[tile].links.iter().map(|&other| self.owners[other])
    }

    /// A tile's links to the rank `to`, less those to its own.
    fn pull(&self, tile: usize, to: usize) -> f64 {
        self.peers(tile)
            .map(|peer| f64::from(peer == to) - f64::from(peer == self.owners[tile]))
            .sum()
    }

    /// The `load` of `rank` with a tile added, if `sign` is 1, or taken away, if it is -1.
    fn changed(&self, rank: usize, mut load: Load, tile: usize, sign: f64) -> Load {
        let (model, time_ms) = (self.model, self.model.cost_ms(tile) * self.model.slowness[rank]);
        let cut = |peer| if peer == rank { -sign } else { sign };
        load.core_ms += sign * model.reserved_ms(time_ms);
        load.cut_links += self.peers(tile).map(cut).sum::<f64>();
        load.bytes += sign * model.sample.tiles[tile].bytes as f64;
        if time_ms > LONG * model.ideal_ms {
            (0..).zip(&mut load.long).for_each(|(power, sum)| *sum += sign * time_ms.powi(power));
        }
        load
    }

    /// The time that `rank` would take if it gained and lost these tiles. It is infinite if they do
    /// not fit in its memory.
    fn time_after_ms(&self, rank: usize, gained: Option<usize>, lost: Option<usize>) -> f64 {
        let load =
            gained.iter().fold(self.loads[rank], |it, &tile| self.changed(rank, it, tile, 1.0));
        let load = lost.iter().fold(load, |it, &tile| self.changed(rank, it, tile, -1.0));
        let fits = gained.is_none() || self.holds(rank, &load);
        if fits { self.model.time_ms(rank, &load) } else { f64::INFINITY }
    }

    /// Moves a group of tiles away from the rank `from`, or else swaps one. Returns false if it cannot.
    fn relieve(&mut self, from: usize, target_ms: f64) -> bool {
        let receivers = self.receivers(from, target_ms);
        // A receiver goes above the target only if no other has room.
        [target_ms, self.time_ms(from) * (1.0 - TOLERANCE)].into_iter().any(|limit_ms| {
            let Some(&to) = receivers.iter().find(|&&to| self.give(from, to, limit_ms)) else {
                return receivers.iter().any(|&to| self.swap(from, to, limit_ms));
            };
            while self.time_ms(from) > target_ms && self.give(from, to, target_ms) {}
            true
        })
    }

    /// The ranks that `from` might give to, the best first.
    fn receivers(&self, from: usize, target_ms: f64) -> Vec<usize> {
        let peers = BTreeSet::from_iter(self.staying[from].iter().flat_map(|&it| self.peers(it)));
        let room = |rank: usize| (target_ms - self.time_ms(rank)) * self.model.power(rank);
        let merit = |rank: &usize| {
            // Room beyond what `from` has to give only breaks ties.
            let useful = room(*rank).min(room(from).abs()) + room(*rank) / 100.0;
            if peers.contains(rank) { useful.max(useful * NEIGHBOUR_PREFERENCE) } else { useful }
        };
        let mut ranks = Vec::from_iter(self.ranks().filter(|&rank| rank != from));
        ranks.sort_by_cached_key(|rank| (-1e6 * merit(rank)) as i64);
        let mut distant = 0..DISTANT_RECEIVERS;
        ranks.retain(|rank| peers.contains(rank) || distant.next().is_some());
        ranks
    }

    /// Moves one tile, if one leaves the receiver within `limit_ms`. It prefers those that keep both
    /// shares compact, and then costly ones, which relieve most for their bytes.
    fn give(&mut self, from: usize, to: usize, limit_ms: f64) -> bool {
        let (tiles, time_ms) = (&self.staying[from], self.time_ms(from));
        let relief = |tile| 1.0 - self.time_after_ms(from, None, Some(tile)) / time_ms;
        let helps = |&tile: &usize| {
            relief(tile) > 0.0 && self.time_after_ms(to, Some(tile), None) <= limit_ms
        };
        let merit = |&tile: &usize| self.pull(tile, to) + relief(tile) * tiles.len() as f64;
        best(tiles.iter().copied().filter(helps), merit).map(|tile| self.shift(tile, to)).is_some()
    }

    /// Exchanges two tiles, if that leaves both ranks within `limit_ms`.
    fn swap(&mut self, from: usize, to: usize, limit_ms: f64) -> bool {
        let candidates = |rank: usize| self.staying[rank].iter().copied().take(SWAP_CANDIDATES);
        let pairs = candidates(from).flat_map(|out| candidates(to).map(move |back| (out, back)));
        let fits =
            |rank, gained, lost| self.time_after_ms(rank, Some(gained), Some(lost)) <= limit_ms;
        let pairs = pairs.filter(|&(out, back)| fits(to, out, back) && fits(from, back, out));
        let chosen = best(pairs, |&(out, back)| self.pull(out, to) + self.pull(back, from));
        let Some((out, back)) = chosen else { return false };
        self.shift(out, to);
        self.shift(back, from);
        true
    }

    fn shift(&mut self, tile: usize, to: usize) {
        let from = self.owners[tile];
        self.loads[from] = self.changed(from, self.loads[from], tile, -1.0);
        self.loads[to] = self.changed(to, self.loads[to], tile, 1.0);
        self.staying[from].retain(|&other| other != tile);
        self.owners[tile] = to;
    }
}

/// The item with the highest score.
fn best<T>(items: impl Iterator<Item = T>, score: impl Fn(&T) -> f64) -> Option<T> {
    let scored = items.map(|item| (score(&item), item));
    scored.max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, item)| item)
}
