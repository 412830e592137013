//! Relieves the most loaded member, again and again, by the trade that is the best value.
//!
//! A trade gives a partition away, or swaps it for a cheaper one, which gets below the size of one
//! partition. The partner is a neighbour or one of the idlest members anywhere: going straight there
//! moves far less than passing load on from neighbour to neighbour. The price of a trade is the
//! moves, cut links and peers that it adds, so what goes to one partner tends to be one piece.
//! Once the load is even, the borders of the members involved are tidied.

use super::model::{Item, Model};

/// How many of the idlest members are tried as partners, besides neighbours.
const FAR_PARTNERS: usize = 4;
/// How many partitions of each side are tried in swaps.
const SWAP_CHOICES: usize = 32;
/// Costs closer than this may differ only by noise, and are not worth swapping.
const SWAP_DIFFERENCE_MIN: f64 = 0.12;
/// How many trades one call may weigh, so that the leader stays responsive: some milliseconds' worth.
const EFFORT_MAX: usize = 3_000_000;
/// Added to the price of every trade, so that one large trade beats several small ones.
const BASE_PRICE: f64 = 6.0;
/// How much more load than the aim is put up with, for the sake of the first placement.
const RETURN_TOLERANCE: f64 = 1.03;
/// The most trades that tidying makes for each bin.
const TIDYINGS_MAX: usize = 4;

/// One half of a trade.
#[derive(Clone, Copy)]
pub(super) struct Leg {
    pub vertex: usize,
    pub ns: f64,
    pub price: f64,
}

struct Trade {
    value: f64,
    partner: usize,
    give: usize,
    take: Option<usize>,
}

/// The way back to the best point that the search has passed. Its last trades may lengthen the
/// stall by more than they gain.
#[derive(Default)]
pub(super) struct Trail {
    /// The most that one bin has had to transfer.
    pub transfer_bytes: u64,
    /// Whether a reason for earlier moves is known to have gone.
    pub wants_returns: bool,
    has_tried_returns: bool,
    best_ns: Option<f64>,
    /// The shifts that lead back there, the first one last.
    undo: Vec<(usize, usize)>,
    /// Once the load is even: the highest load, and the bins that are yet to be tidied.
    untidy: Option<(f64, Vec<usize>)>,
}

impl Model {
    /// Goes on with the search, and returns whether it is over. Each byte of the longest transfer
    /// counts as `ns_per_byte` in every iteration.
    pub fn search(&mut self, ns_per_byte: f64) -> bool {
        let mut effort = 0;
        if self.trail.untidy.is_none() && !self.even_out(ns_per_byte, &mut effort) {
            return false;
        }
        let (load_max, mut bins) = self.trail.untidy.take().unwrap_or_else(|| {
            let involved = (0..self.bins.len()).filter(|&bin| self.bins[bin].transfers != [0; 2]);
            let rounds = involved.collect::<Vec<_>>().repeat(TIDYINGS_MAX);
            (self.bins.iter().map(|bin| bin.load).fold(0.0, f64::max), rounds)
        });
        while effort <= EFFORT_MAX {
            let Some(bin) = bins.pop() else { return true };
            self.tidy(bin, load_max, &mut effort);
        }
        self.trail.untidy = Some((load_max, bins));
        false
    }

    fn even_out(&mut self, ns_per_byte: f64, effort: &mut usize) -> bool {
        while let Some(&(_, giver)) = self.by_load.last() {
            let total_ns = self.bins[giver].load + self.trail.transfer_bytes as f64 * ns_per_byte;
            if self.trail.best_ns.is_none_or(|best_ns| total_ns < best_ns) {
                self.trail.best_ns = Some(total_ns);
                self.trail.undo.clear();
            }
            if self.bins[giver].load <= self.ceiling * 1.002 {
                break;
            }
            if *effort > EFFORT_MAX {
                return false;
            }
            if !std::mem::replace(&mut self.trail.has_tried_returns, true) {
                self.try_returns();
                continue;
            }
            match self.best_trade(giver, effort) {
                Some(Trade { partner, give, take, .. }) => {
                    self.step(give, partner);
                    take.into_iter().for_each(|take| self.step(take, giver));
                }
                // Nobody has the room, so aim less high.
                None => self.ceiling = self.ceiling.midpoint(self.bins[giver].load),
            }
        }
        self.go_back();
        true
    }

    fn go_back(&mut self) {
        while let Some((vertex, to)) = self.trail.undo.pop() {
            self.shift(vertex, to);
        }
        self.trail.transfer_bytes = self.transfer_bytes();
    }

    /// Undoes earlier moves, if that is wanted or is nearly all that it takes. Otherwise it would
    /// only add to the stall.
    fn try_returns(&mut self) {
        while self.return_some() {}
        let is_even = self.bins.iter().all(|bin| bin.load <= self.ceiling * RETURN_TOLERANCE);
        if !is_even && !self.trail.wants_returns {
            self.go_back();
        }
    }

    /// Undoes earlier moves wherever there is room. Returns whether it found any.
    fn return_some(&mut self) -> bool {
        let steps = self.trail.undo.len();
        for vertex in 0..self.items.len() {
            let (Item { origin, ns, .. }, owner) = (self.items[vertex], self.owners[vertex]);
            let Some(origin) = origin.filter(|&origin| origin != owner) else { continue };
            let (from, to) = (&self.bins[owner], &self.bins[origin]);
            let level = self.ceiling.min(from.load - from.burden(ns) / 2.0);
            let has_room = to.load + to.burden(ns) / 2.0 <= level;
            if has_room && self.suits(origin, vertex, None) {
                self.step(vertex, origin);
            }
        }
        self.trail.undo.len() > steps
    }

    fn step(&mut self, vertex: usize, to: usize) {
        self.trail.undo.push((vertex, self.owners[vertex]));
        self.shift(vertex, to);
        let (sent, received) =
            (self.bins[self.items[vertex].home].transfers[0], self.bins[to].transfers[1]);
        self.trail.transfer_bytes = self.trail.transfer_bytes.max(sent).max(received);
    }

    fn best_trade(&self, giver: usize, effort: &mut usize) -> Option<Trade> {
        let mut best: Option<Trade> = None;
        for partner in self.partners(giver) {
            let (gives, takes) = (self.legs(giver, partner), self.legs(partner, giver));
            *effort += 16 * (gives.len() + takes.len());
            for &give in gives.iter().take(SWAP_CHOICES) {
                for take in takes.iter().copied().take(SWAP_CHOICES).map(Some).chain([None]) {
                    *effort += 1;
                    let value = self.value(giver, partner, give, take);
                    if value > best.as_ref().map_or(0.0, |best| best.value) {
                        let (give, take) = (give.vertex, take.map(|take| take.vertex));
                        best = Some(Trade { value, partner, give, take });
                    }
                }
            }
        }
        best
    }

    /// Those with room, among the neighbours of `giver`, the idlest on its machine, and the
    /// idlest anywhere that could take something.
    pub fn partners(&self, giver: usize) -> Vec<usize> {
        let vertices = &self.bins[giver].vertices;
        let has_room = |&bin: &usize| self.bins[bin].load < self.ceiling;
        let can_help = |&bin: &usize| vertices.iter().any(|&v| self.suits(bin, v, None));
        let idlest = self.by_load.iter().map(|&(_, bin)| bin).take_while(has_room).filter(can_help);
        let nearby =
            vertices.iter().flat_map(|&v| self.graph.neighbours(v)).map(|v| self.owners[v]);
        let housemates = self.housemates[self.bins[giver].machine].iter().copied();
        let housemate = housemates.min_by_key(|&bin| self.bins[bin].load as u64);
        let mut partners: Vec<_> =
            nearby.chain(housemate).filter(has_room).chain(idlest.take(FAR_PARTNERS)).collect();
        partners.sort_unstable();
        partners.dedup();
        partners
    }

    /// What could go from one bin to another. The first [`SWAP_CHOICES`] are the cheapest.
    pub fn legs(&self, from: usize, to: usize) -> Vec<Leg> {
        let leg = |&vertex: &usize| Leg {
            vertex,
            ns: self.items[vertex].ns,
            price: self.price(vertex, to),
        };
        let mut legs: Vec<_> = self.bins[from].vertices.iter().map(leg).collect();
        if legs.len() > SWAP_CHOICES {
            legs.sort_by(|a, b| (a.price, -a.ns).partial_cmp(&(b.price, -b.ns)).expect("finite"));
        }
        legs
    }

    /// The load that a trade brings under the ceiling, over its price. Zero if it is not allowed.
    fn value(&self, from: usize, to: usize, give: Leg, take: Option<Leg>) -> f64 {
        let (giver, partner) = (&self.bins[from], &self.bins[to]);
        let (ns, price) =
            take.map_or((give.ns, give.price), |t| (give.ns - t.ns, give.price + t.price));
        let partner_load = partner.load + partner.burden(ns);
        let relief = giver.burden(ns).min(giver.load - self.ceiling)
            - (partner_load - self.ceiling).max(0.0);
        let allowed = relief > self.ceiling * 1e-4
            && ns > give.ns * SWAP_DIFFERENCE_MIN
            && partner_load < giver.load
            && self.suits(to, give.vertex, take.map(|take| take.vertex))
            && take.is_none_or(|take| self.suits(from, take.vertex, Some(give.vertex)));
        if allowed { relief / (BASE_PRICE + price).max(0.5) } else { 0.0 }
    }
}
