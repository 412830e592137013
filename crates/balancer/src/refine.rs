//! Improves a placement: the busiest rank hands a compact group of partitions to a rank with room,
//! until no rank is above the target or the busiest cannot be relieved.
//!
//! This moves little more than the excess itself. No partition moves twice, which bounds the work.

use std::collections::BTreeSet;

use crate::dataflow;
use crate::model::{Load, Model};
use crate::shares::Shares;

/// The first suits most jobs. The others move more, and are tried for a small job with long tiles.
const AIMS: [Aim; 6] = [
    Aim { tolerance: 0.015, caution: 0.0 },
    Aim { tolerance: 0.015, caution: 0.5 },
    Aim { tolerance: 0.015, caution: 2.0 },
    Aim { tolerance: 0.005, caution: 0.0 },
    Aim { tolerance: 0.005, caution: 0.5 },
    Aim { tolerance: 0.005, caution: 2.0 },
];
/// A later aim must save this share of the simulated time, to be preferred to an earlier one.
const SIMULATED_GAIN_MIN: f64 = 0.007;
/// A job is simulated only if it has at most this many tiles and links.
const SIMULATED_SIZE_MAX: usize = 2500;
/// Besides its neighbours, the busiest rank may give to this many of the ranks with most room.
const DISTANT_RECEIVERS: usize = 4;
/// Room on a neighbour counts this many times, since giving to one cuts fewer links.
const NEIGHBOUR_PREFERENCE: f64 = 2.0;
/// A swap is chosen from this many partitions on each side.
const SWAP_CANDIDATES: usize = 48;
/// Each move is chosen from all of the giver's tiles until this many have been scored, which takes
/// about a second. Later ones come from a shortlist, or the work would be quadratic in a share.
const SCORINGS_MAX: usize = 1 << 23;

/// A [rationed](Draft::rationed) rank may gain this share of the mean rank's bytes, or this many times
/// its part of those that must move.
const RATION_SHARE: f64 = 0.35;
const RATION_SLACK: f64 = 1.3;
/// This many bytes take too little time to be worth rationing.
const RATION_BYTES_MIN: f64 = 100e6;
/// A job that waits gains more from whole regions than from even loads. So when ranks are emptied, the
/// others may stay above the ideal time by this times the share of its time that it waits.
const EMPTYING_SLACK: f64 = 0.4;

/// What refining strives for.
#[derive(Clone, Copy)]
struct Aim {
    /// A rank may stay above the ideal time by this share.
    tolerance: f64,
    /// How much it avoids filling a rank's cores with long tiles. See [`Model::time_ms`].
    caution: f64,
}

/// A placement in the making.
#[derive(Clone)]
pub(crate) struct Draft<'a> {
    model: &'a Model,
    aim: Aim,
    shares: Shares,
    loads: Vec<Load>,
    /// Each rank's time for its load.
    times_ms: Vec<f64>,
    /// All the ranks by that time, and those that may receive by their room, the most first.
    by_time: BTreeSet<(u64, usize)>,
    by_room: BTreeSet<(i64, usize)>,
    /// A rank that holds this many bytes is given no more.
    rations: Vec<f64>,
    /// A further share by which a rank may stay above the ideal time.
    slack: f64,
    /// Whether a rank counts as the busiest while it lacks the memory for its tiles. That is so in any
    /// placement but the present one.
    sheds_bytes: bool,
    /// What is left of [`SCORINGS_MAX`].
    scorings_left: usize,
}

impl<'a> Draft<'a> {
    /// The placement in which each tile is on the rank that `owners` gives.
    pub fn new(model: &'a Model, owners: impl Iterator<Item = usize>) -> Self {
        Self::with_aim(model, owners, AIMS[0])
    }

    fn with_aim(model: &'a Model, owners: impl Iterator<Item = usize>, aim: Aim) -> Self {
        let (owners, mut loads) =
            (Vec::from_iter(owners), vec![Load::default(); model.ranks.len()]);
        for (tile, &rank) in owners.iter().enumerate() {
            // A link within a rank counts as cut until its second end has been added.
            let cut =
                |&other: &usize| if other < tile && owners[other] == rank { -1.0 } else { 1.0 };
            let cut_links = model.tiles[tile].links.iter().map(cut).sum();
            model.add(&mut loads[rank], rank, tile, cut_links, 1.0);
        }
        let sheds_bytes = !model.tiles.iter().map(|it| &it.home).eq(&owners);
        let (times_ms, rations) = (vec![0.0; loads.len()], vec![f64::MAX; loads.len()]);
        let (shares, scorings_left) = (Shares::new(model, owners), SCORINGS_MAX);
        let (by_time, by_room) = Default::default();
        let mut draft = Self {
            model,
            aim,
            shares,
            loads,
            times_ms,
            by_time,
            by_room,
            rations,
            slack: 0.0,
            sheds_bytes,
            scorings_left,
        };
        draft.ranks().for_each(|rank| draft.retime(rank));
        draft
    }

    /// Limits what each rank receives, since the job waits for the one that receives most. The job now
    /// spends the share `waiting` of its time on waits that even loads would not end.
    pub fn rationed(mut self, waiting: f64) -> Self {
        let (used, emptied): (Vec<_>, Vec<_>) =
            self.ranks().partition(|&it| self.model.power(it) > 0.0);
        let each = |ranks: &[usize]| {
            ranks.iter().map(|&it| self.loads[it].bytes).sum::<f64>() / used.len() as f64
        };
        let ration =
            (RATION_SHARE * each(&used)).max(RATION_SLACK * each(&emptied)).max(RATION_BYTES_MIN);
        self.slack = if each(&emptied) > 0.0 { EMPTYING_SLACK * waiting } else { 0.0 };
        used.iter().for_each(|&rank| self.rations[rank] = self.loads[rank].bytes + ration);
        self
    }

    /// Brings a rank's time up to date with its load.
    fn retime(&mut self, rank: usize) {
        let power = self.model.power(rank);
        let excess = |time_ms: f64| (1e6 * (time_ms - self.model.ideal_ms) * power) as i64;
        let time_ms = self.time_for(rank, &self.loads[rank]).max(0.0);
        let before_ms = std::mem::replace(&mut self.times_ms[rank], time_ms);
        self.by_time.remove(&(before_ms.to_bits(), rank));
        self.by_time.insert((time_ms.to_bits(), rank));
        self.by_room.remove(&(excess(before_ms), rank));
        let load = &self.loads[rank];
        if power > 0.0 && load.bytes < self.rations[rank] && self.model.has_space(rank, load) {
            self.by_room.insert((excess(time_ms), rank));
        }
    }

    /// The rank of each tile.
    pub fn owners(&self) -> &[usize] {
        self.shares.owners()
    }

    /// The time that the busiest rank needs for an iteration, or the busiest machine's network.
    pub fn peak_ms(&self) -> f64 {
        self.time_ms(self.busiest()).max(self.model.network_ms(self.owners()))
    }

    /// Whether every rank has the memory for its tiles.
    pub fn fits(&self) -> bool {
        self.ranks().all(|rank| self.model.fits(rank, &self.loads[rank]))
    }

    /// Like [`Self::refined`]. But if the job is small and has long tiles, it tries each of [`AIMS`],
    /// and keeps the placement that is quickest in a simulation.
    pub fn fitted(self) -> Self {
        let (model, start) = (self.model, self.owners().to_vec());
        let size: usize = model.tiles.iter().map(|tile| 1 + tile.links.len()).sum();
        let has_long = model.tiles.iter().any(|tile| model.is_long(model.cost_ms(tile)));
        let mut best = self.refined();
        if size > SIMULATED_SIZE_MAX || !has_long {
            return best;
        }
        let time_ms = |it: &Self| dataflow::iteration_ms(model, it.owners()).max(it.peak_ms());
        let mut best_ms = time_ms(&best);
        for &aim in &AIMS[1..] {
            let refined = Self::with_aim(model, start.iter().copied(), aim).refined();
            let rival = Self::new(model, refined.owners().iter().copied());
            let rival_ms = time_ms(&rival);
            if rival_ms < best_ms * (1.0 - SIMULATED_GAIN_MIN) {
                (best, best_ms) = (rival, rival_ms);
            }
        }
        best
    }

    /// Relieves the busiest rank for as long as that is possible.
    pub fn refined(mut self) -> Self {
        let target_ms = self.target_ms();
        while let Some(from) = Some(self.busiest()).filter(|&it| self.time_ms(it) > target_ms)
            && self.relieve(from, target_ms, true)
        {}
        self
    }

    /// Relieves these ranks alone, and moves no tile of any other.
    pub fn relieved(mut self, ranks: &[usize]) -> Self {
        let target_ms = self.target_ms();
        for &from in ranks {
            while self.time_ms(from) > target_ms && self.relieve(from, target_ms, false) {}
        }
        self
    }

    /// The time to which every rank should be brought down.
    fn target_ms(&self) -> f64 {
        let work_ms = self.ranks().map(|rank| self.model.work_ms(rank, &self.loads[rank]));
        let even_ms = work_ms.sum::<f64>() / self.model.total_power();
        even_ms.max(self.model.ideal_ms) * (1.0 + self.aim.tolerance + self.slack)
    }

    fn ranks(&self) -> std::ops::Range<usize> {
        0..self.loads.len()
    }

    fn time_ms(&self, rank: usize) -> f64 {
        self.times_ms[rank]
    }

    fn time_for(&self, rank: usize, load: &Load) -> f64 {
        let is_overfull = self.sheds_bytes && !self.model.fits(rank, load);
        self.model.time_ms(rank, load, self.aim.caution)
            + if is_overfull { load.bytes } else { 0.0 }
    }

    fn busiest(&self) -> usize {
        self.by_time.last().map_or(0, |it| it.1)
    }

    /// The load of `rank` after some `changes`: tiles, each with 1 if it comes or -1 if it goes.
    fn changed(&self, rank: usize, changes: &[(usize, f64)]) -> Load {
        let mut load = self.loads[rank];
        for &(tile, sign) in changes {
            let links = self.model.tiles[tile].links.len() as f64;
            let cut_links = links - 2.0 * self.shares.ties(tile, rank);
            self.model.add(&mut load, rank, tile, cut_links, sign);
        }
        load
    }

    /// Whether `rank` would be within `limit_ms` and within its memory after these changes.
    fn has_room(&self, rank: usize, changes: &[(usize, f64)], limit_ms: f64) -> bool {
        let load = self.changed(rank, changes);
        self.loads[rank].bytes < self.rations[rank]
            && self.time_for(rank, &load) <= limit_ms
            && self.model.fits(rank, &load)
    }

    /// Moves a group of tiles away from the rank `from`, or else swaps one if it `may_swap`.
    /// Returns false if it cannot.
    fn relieve(&mut self, from: usize, target_ms: f64, may_swap: bool) -> bool {
        let receivers = self.receivers(from, target_ms);
        // A receiver goes above the target only if no other has room.
        [target_ms, self.time_ms(from) * (1.0 - self.aim.tolerance)].into_iter().any(|limit_ms| {
            let Some(&to) = receivers.iter().find(|&&to| self.give(from, to, limit_ms)) else {
                return may_swap && receivers.iter().any(|&to| self.swap(from, to, limit_ms));
            };
            while self.time_ms(from) > target_ms && self.give(from, to, target_ms) {}
            true
        })
    }

    /// The ranks that `from` might give to, the best first.
    fn receivers(&self, from: usize, target_ms: f64) -> Vec<usize> {
        let peers = Vec::from_iter(self.shares.peers(from));
        let room = |rank: usize| (target_ms - self.time_ms(rank)) * self.model.power(rank);
        let excess = room(from).abs();
        let ranked = |rank: usize, preference: f64| {
            // Room beyond what `from` has to give only breaks ties.
            let useful = room(rank).min(excess) + room(rank) / 100.0;
            ((-1e6 * useful.max(useful * preference)) as i64, rank)
        };
        let distant =
            self.by_room.iter().filter(|it| it.1 != from && peers.binary_search(&it.1).is_err());
        let mut ranks = Vec::from_iter(distant.take(DISTANT_RECEIVERS).map(|it| ranked(it.1, 1.0)));
        ranks.extend(peers.iter().map(|&rank| ranked(rank, NEIGHBOUR_PREFERENCE)));
        ranks.sort_unstable();
        ranks.into_iter().map(|(_, rank)| rank).collect()
    }

    /// Moves one tile, if one leaves the receiver within `limit_ms`. It prefers those that keep both
    /// shares compact, and then costly ones, which relieve most for their bytes.
    fn give(&mut self, from: usize, to: usize, limit_ms: f64) -> bool {
        let (tiles, time_ms) = (self.shares.staying(from), self.time_ms(from));
        self.scorings_left = self.scorings_left.saturating_sub(tiles.len());
        let shortlist = (self.scorings_left == 0).then(|| self.shares.shortlist(from, to));
        let after_ms = |tile| self.time_for(from, &self.changed(from, &[(tile, -1.0)]));
        let relief = |tile| 1.0 - after_ms(tile) / time_ms;
        let helps = |&it: &usize| relief(it) > 0.0 && self.has_room(to, &[(it, 1.0)], limit_ms);
        let merit = |&tile: &usize| self.shares.pull(tile, to) + relief(tile) * tiles.len() as f64;
        let candidates = shortlist.as_ref().unwrap_or(tiles).iter().copied();
        best(candidates.filter(helps), merit).map(|tile| self.shift(tile, to)).is_some()
    }

    /// Exchanges two tiles, if that leaves both ranks within `limit_ms`.
    fn swap(&mut self, from: usize, to: usize, limit_ms: f64) -> bool {
        let candidates = |rank| self.shares.staying(rank).iter().copied().take(SWAP_CANDIDATES);
        let pairs = candidates(from).flat_map(|out| candidates(to).map(move |back| (out, back)));
        let fits = |rank, new, old| self.has_room(rank, &[(new, 1.0), (old, -1.0)], limit_ms);
        let pairs = pairs.filter(|&(out, back)| fits(to, out, back) && fits(from, back, out));
        let pull = |tile, to| self.shares.pull(tile, to);
        let chosen = best(pairs, |&(out, back)| pull(out, to) + pull(back, from));
        let Some((out, back)) = chosen else { return false };
        self.shift(out, to);
        self.shift(back, from);
        true
    }

    fn shift(&mut self, tile: usize, to: usize) {
        let from = self.owners()[tile];
        self.loads[from] = self.changed(from, &[(tile, -1.0)]);
        self.loads[to] = self.changed(to, &[(tile, 1.0)]);
        self.retime(from);
        self.retime(to);
        self.shares.shift(tile, to);
    }
}

/// The item with the highest score.
fn best<T>(items: impl Iterator<Item = T>, score: impl Fn(&T) -> f64) -> Option<T> {
    let scored = items.map(|item| (score(&item), item));
    scored.max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, item)| item)
}
