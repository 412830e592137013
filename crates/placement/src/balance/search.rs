//! Relieves the most loaded member, again and again, by the trade that is the best value.
//!
//! A trade gives a partition away, or swaps it for a cheaper one, which gets below the size of one
//! partition. The partner is a neighbour or one of the idlest members anywhere: going straight there
//! moves far less than passing load on from neighbour to neighbour. The price of a trade is the
//! moves and cut links that it adds, so what goes to one partner tends to be one piece.

use super::model::Model;

/// How many of the idlest members are tried as partners, besides neighbours.
const FAR_PARTNERS: usize = 4;
/// How many partitions of each side are tried in swaps.
const SWAP_CHOICES: usize = 32;
/// Costs closer than this may differ only by noise, and are not worth swapping.
const SWAP_DIFFERENCE_MIN: f64 = 0.12;
/// How many trades one call may weigh, so that the leader stays responsive: some milliseconds' worth.
const EFFORT_MAX: usize = 3_000_000;
/// The price of moving a partition, where cutting all of its links costs 4.
const MOVE_PRICE: f64 = 1.0;
const BASE_PRICE: f64 = 3.0;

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
    best_ns: Option<f64>,
    /// The shifts that lead back there, the first one last.
    undo: Vec<(usize, usize)>,
}

impl Model {
    /// Goes on with the search, and returns whether it is over. Each byte of the longest transfer
    /// counts as `ns_per_byte` in every iteration.
    pub fn search(&mut self, ns_per_byte: f64) -> bool {
        let mut effort = 0;
        while let Some(&(_, giver)) = self.by_load.last() {
            let total_ns = self.bins[giver].load + self.trail.transfer_bytes as f64 * ns_per_byte;
            if self.trail.best_ns.is_none_or(|best_ns| total_ns < best_ns) {
                self.trail.best_ns = Some(total_ns);
                self.trail.undo.clear();
            }
            if self.bins[giver].load <= self.ceiling * 1.002 {
                break;
            }
            if effort > EFFORT_MAX {
                return false;
            }
            match self.best_trade(giver, &mut effort) {
                Some(Trade { partner, give, take, .. }) => {
                    self.step(give, partner);
                    take.into_iter().for_each(|take| self.step(take, giver));
                }
                // Nobody has the room, so aim less high.
                None => self.ceiling = self.ceiling.midpoint(self.bins[giver].load),
            }
        }
        while let Some((vertex, to)) = self.trail.undo.pop() {
            self.shift(vertex, to);
        }
        true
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
            *effort += 8 * (gives.len() + takes.len());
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

    /// Those with room, among the neighbours of `giver` and the idlest that could take something.
    pub fn partners(&self, giver: usize) -> Vec<usize> {
        let vertices = &self.bins[giver].vertices;
        let has_room = |&bin: &usize| self.bins[bin].load < self.ceiling;
        let can_help = |&bin: &usize| vertices.iter().any(|&v| self.suits(bin, v, None));
        let idlest = self.by_load.iter().map(|&(_, bin)| bin).take_while(has_room).filter(can_help);
        let nearby =
            vertices.iter().flat_map(|&v| self.graph.neighbours(v)).map(|v| self.owners[v]);
        let mut partners: Vec<_> =
            nearby.filter(has_room).chain(idlest.take(FAR_PARTNERS)).collect();
        partners.sort_unstable();
        partners.dedup();
        partners
    }

    /// What could go from one bin to another. The first [`SWAP_CHOICES`] are the cheapest.
    pub fn legs(&self, from: usize, to: usize) -> Vec<Leg> {
        let leg = |&vertex: &usize| {
            let toward =
                |bin: usize| f64::from(u8::from(bin == from)) - f64::from(u8::from(bin == to));
            let (mut cut, mut links) = (0.0, 0.0);
            for other in self.graph.neighbours(vertex) {
                (cut, links) = (cut + toward(self.owners[other]), links + 1.0);
            }
            let item = self.items[vertex];
            let price = MOVE_PRICE * toward(item.home) + 4.0 * cut / f64::max(links, 4.0);
            Leg { vertex, ns: item.ns, price }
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
