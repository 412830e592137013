//! Improves a placement: the busiest rank hands a compact group of partitions to a rank with room,
//! until no rank is above the target or the busiest cannot be relieved.
//!
//! This moves little more than the excess itself. No partition moves twice, which bounds the work.

use std::collections::BTreeSet;

use crate::model::{Load, Model};

/// A rank may stay above the ideal time by this share.
const TOLERANCE: f64 = 0.015;
/// Besides its neighbours, the busiest rank may give to this many of the ranks with most room.
const DISTANT_RECEIVERS: usize = 4;
/// Room on a neighbour counts this many times, since giving to one cuts fewer links.
const NEIGHBOUR_PREFERENCE: f64 = 2.0;
/// A swap is chosen from this many partitions on each side.
const SWAP_CANDIDATES: usize = 48;

/// A placement in the making.
pub(crate) struct Draft<'a> {
    model: &'a Model,
    /// The rank of each tile.
    pub owners: Vec<usize>,
    loads: Vec<Load>,
    /// Each rank's tiles that have not moved.
    staying: Vec<Vec<usize>>,
}

impl<'a> Draft<'a> {
    /// The placement in which each tile is on the rank that `owners` gives.
    pub fn new(model: &'a Model, owners: impl Iterator<Item = usize>) -> Self {
        let ranks = model.ranks.len();
        let (loads, staying) = (vec![Load::default(); ranks], vec![Vec::new(); ranks]);
        let mut draft = Self { model, owners: vec![usize::MAX; model.tiles.len()], loads, staying };
        for (tile, rank) in owners.enumerate() {
            draft.loads[rank] = draft.changed(rank, &[(tile, 1.0)]);
            draft.owners[tile] = rank;
            draft.staying[rank].push(tile);
        }
        draft
    }

    /// The busiest rank's time for an iteration.
    pub fn peak_ms(&self) -> f64 {
        self.time_ms(self.busiest())
    }

    /// Whether every rank has the memory for its tiles.
    pub fn fits(&self) -> bool {
        self.ranks().all(|rank| self.model.fits(rank, &self.loads[rank]))
    }

    /// Relieves the busiest rank for as long as that is possible.
    pub fn refined(mut self) -> Self {
        let work_ms = self.ranks().map(|rank| self.model.work_ms(rank, &self.loads[rank]));
        let even_ms = work_ms.sum::<f64>() / self.model.total_power();
        let target_ms = even_ms.max(self.model.ideal_ms) * (1.0 + TOLERANCE);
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

    /// The rank at the other end of each of a tile's links.
    fn peers(&self, tile: usize) -> impl Iterator<Item = usize> {
        self.model.tiles[tile].links.iter().map(|&other| self.owners[other])
    }

    /// A tile's links to the rank `to`, less those to its own.
    fn pull(&self, tile: usize, to: usize) -> f64 {
        let pull = |peer| f64::from(peer == to) - f64::from(peer == self.owners[tile]);
        self.peers(tile).map(pull).sum()
    }

    /// The load of `rank` after some `changes`: tiles, each with 1 if it comes or -1 if it goes.
    fn changed(&self, rank: usize, changes: &[(usize, f64)]) -> Load {
        let mut load = self.loads[rank];
        for &(tile, sign) in changes {
            let cut_links =
                self.peers(tile).map(|peer| if peer == rank { -1.0 } else { 1.0 }).sum();
            self.model.add(&mut load, rank, tile, cut_links, sign);
        }
        load
    }

    /// Whether `rank` would be within `limit_ms` and within its memory after these changes.
    fn has_room(&self, rank: usize, changes: &[(usize, f64)], limit_ms: f64) -> bool {
        let load = self.changed(rank, changes);
        self.model.time_ms(rank, &load) <= limit_ms && self.model.fits(rank, &load)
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
        let after_ms = |tile| self.model.time_ms(from, &self.changed(from, &[(tile, -1.0)]));
        let relief = |tile| 1.0 - after_ms(tile) / time_ms;
        let helps = |&it: &usize| relief(it) > 0.0 && self.has_room(to, &[(it, 1.0)], limit_ms);
        let merit = |&tile: &usize| self.pull(tile, to) + relief(tile) * tiles.len() as f64;
        best(tiles.iter().copied().filter(helps), merit).map(|tile| self.shift(tile, to)).is_some()
    }

    /// Exchanges two tiles, if that leaves both ranks within `limit_ms`.
    fn swap(&mut self, from: usize, to: usize, limit_ms: f64) -> bool {
        let candidates = |rank: usize| self.staying[rank].iter().copied().take(SWAP_CANDIDATES);
        let pairs = candidates(from).flat_map(|out| candidates(to).map(move |back| (out, back)));
        let fits = |rank, new, old| self.has_room(rank, &[(new, 1.0), (old, -1.0)], limit_ms);
        let pairs = pairs.filter(|&(out, back)| fits(to, out, back) && fits(from, back, out));
        let chosen = best(pairs, |&(out, back)| self.pull(out, to) + self.pull(back, from));
        let Some((out, back)) = chosen else { return false };
        self.shift(out, to);
        self.shift(back, from);
        true
    }

    fn shift(&mut self, tile: usize, to: usize) {
        let from = self.owners[tile];
        self.loads[from] = self.changed(from, &[(tile, -1.0)]);
        self.loads[to] = self.changed(to, &[(tile, 1.0)]);
        self.staying[from].retain(|&other| other != tile);
        self.owners[tile] = to;
    }
}

/// The item with the highest score.
fn best<T>(items: impl Iterator<Item = T>, score: impl Fn(&T) -> f64) -> Option<T> {
    let scored = items.map(|item| (score(&item), item));
    scored.max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, item)| item)
}
