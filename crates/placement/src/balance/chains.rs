//! Keeps long partitions from holding up a job whose load is even.
//!
//! One partition's tasks run one after another, each after its neighbours' halos. If that chain
//! takes most of an iteration, it cannot also wait for a core. So a member gets no chain that it is
//! too slow for, and fewer long ones than it has cores; short partitions fill the rest of its time.

use super::model::{Bin, Item, Model};
use super::quantile;

/// No chain should take more than this share of an iteration, unless it would anywhere.
const CHAIN_SHARE_MAX: f64 = 0.8;
/// The longest of many noisy measurements is mostly too long, and must not stop all balancing.
const LONGEST_TRUST: f64 = 0.8;
/// A chain is long if it takes more than the first of these shares that leaves long ones rare.
const LONG_SHARES: [f64; 5] = [0.55, 0.6, 0.65, 0.7, 0.75];
/// With more long chains than this for each core, there is nowhere to spread them.
const LONG_DENSITY_MAX: f64 = 0.55;
/// How much longer an iteration takes when a member has more long chains than cores.
const CROWDING_DELAY: f64 = 0.15;
/// The price, as for a trade, of overloading a member by one whole partition.
const OVERLOAD_PRICE: f64 = 8.0;

/// Lengths of chains, in task time an iteration.
pub(super) struct Chains {
    /// No placement can make an iteration shorter than this.
    pub floor: f64,
    allowed: f64,
    long: f64,
}

impl Chains {
    pub fn new(items: &[Item], bins: &[Bin], mean_load: f64) -> Self {
        let usual = quantile(bins.iter().map(|bin| bin.slowness).collect(), 0.5).unwrap_or(1.0);
        let chains = || items.iter().map(|item| item.ns * usual);
        let longest = chains().fold(0.0, f64::max);
        let cores: u64 = bins.iter().map(|bin| bin.capacity.weight()).sum();
        let density = |long| chains().filter(|&chain| chain > long).count() as f64 / cores as f64;
        let mut thresholds = LONG_SHARES.into_iter().map(|share| share * mean_load);
        let long =
            thresholds.find(|&long| density(long) <= LONG_DENSITY_MAX).unwrap_or(f64::INFINITY);
        Self {
            floor: longest * LONGEST_TRUST,
            allowed: longest.max(mean_load * CHAIN_SHARE_MAX),
            long,
        }
    }
}

impl Bin {
    /// The most long chains that it is given.
    fn long_max(&self) -> u64 {
        (self.capacity.weight() * 3).div_ceil(4)
    }

    /// From 0 to 1. A little over [`Self::long_max`] is let be, since lengths are noisy.
    fn crowding(&self) -> f64 {
        let cores = self.capacity.weight();
        let excess = self.long.saturating_sub(self.long_max() + cores / 8);
        (excess as f64 / (0.375 * cores as f64)).min(1.0)
    }
}

impl Model {
    /// How long an iteration would take.
    pub fn iteration_ns(&self) -> f64 {
        let chains = self.owners.iter().enumerate().map(|(vertex, &bin)| self.chain(bin, vertex));
        let loads = self.bins.iter().map(|bin| bin.load * (1.0 + CROWDING_DELAY * bin.crowding()));
        let too_slow = chains.filter(|&chain| chain > self.chains.allowed);
        loads.chain(too_slow).fold(self.chains.floor.max(1.0), f64::max)
    }

    pub fn is_long(&self, bin: usize, vertex: usize) -> bool {
        self.chain(bin, vertex) > self.chains.long
    }

    /// Whether `bin` may be given `vertex`, if it gives up `instead`.
    pub fn suits(&self, bin: usize, vertex: usize, instead: Option<usize>) -> bool {
        let Bin { capacity, bytes, long, .. } = self.bins[bin];
        let (gained, freed) =
            (self.items[vertex].bytes, instead.map_or(0, |v| self.items[v].bytes));
        self.chain(bin, vertex) <= self.chains.allowed
            && (gained <= freed || capacity.holds(bytes + gained - freed))
            && (!self.is_long(bin, vertex)
                || long < self.bins[bin].long_max()
                || instead.is_some_and(|other| self.is_long(bin, other)))
    }

    /// Sends away the chains that their members are too slow or too crowded for.
    pub fn spread_chains(&mut self) {
        for bin in 0..self.bins.len() {
            while self.evict(bin, |model, v| model.chain(bin, v) > model.chains.allowed) {}
            if self.bins[bin].crowding() > 0.0 {
                while self.bins[bin].long > self.bins[bin].long_max()
                    && self.evict(bin, |model, vertex| model.is_long(bin, vertex))
                {}
            }
        }
    }

    /// Moves one `unwanted` partition from `bin` at the lowest price. Returns false if it cannot.
    fn evict(&mut self, bin: usize, unwanted: impl Fn(&Self, usize) -> bool) -> bool {
        let Some(&any) = self.bins[bin].vertices.iter().find(|&&v| unwanted(self, v)) else {
            return false;
        };
        let idlest = self.by_load.iter().map(|&(_, to)| to).find(|&to| self.suits(to, any, None));
        let partners = self.partners(bin).into_iter().chain(idlest).filter(|&to| to != bin);
        let best = partners
            .flat_map(|to| self.legs(bin, to).into_iter().map(move |leg| (leg, to)))
            .filter(|&(leg, to)| unwanted(self, leg.vertex) && self.suits(to, leg.vertex, None))
            .map(|(leg, to)| {
                let burden = self.bins[to].burden(leg.ns);
                let overload = (self.bins[to].load + burden - self.ceiling).max(0.0) / burden;
                (leg.price + OVERLOAD_PRICE * overload, leg.vertex, to)
            })
            .min_by(|a, b| a.0.total_cmp(&b.0));
        best.inspect(|&(_, vertex, to)| self.shift(vertex, to)).is_some()
    }

    fn chain(&self, bin: usize, vertex: usize) -> f64 {
        self.items[vertex].ns * self.bins[bin].slowness
    }
}
