//! What the links between members cost, and the moves that only shorten borders.
//!
//! A cut link takes CPU at both ends at every exchange, and so does each peer, since halos for one
//! peer share packets. A cut link also bounds a stage at the mean of its two tasks plus the
//! latency, so the worst place for a border is between two costly partitions.

use super::model::Model;
use super::search::Leg;

/// The price of moving a partition.
const MOVE_PRICE: f64 = 2.0;
/// What is taken off for a move back to where the partition began.
const RETURN_BONUS: f64 = 1.0;
/// The price of two members that did not talk beginning to.
const PEER_PRICE: f64 = 4.0;
/// The price of a cut link. A partition's links count as four, if it has more.
const LINK_PRICE: f64 = 2.0;
/// Links and peers within one machine need no network.
const SAME_MACHINE_SHARE: f64 = 0.25;
/// A link whose mean task takes over this share of an iteration has little time to be late,
const TIGHT_SHARE: f64 = 0.4;
/// and its price rises by this much for each further share.
const TIGHT_PRICE: f64 = 8.0;
/// The share of a member's time that a border of price 1 is taken to cost. That is more than on a
/// fast network, and less than between small virtual machines.
const TIME_PER_PRICE: f64 = 0.0005;

impl Model {
    /// What sending `vertex` to `to` adds in moves, cut links and peers. It may be negative.
    pub fn price(&self, vertex: usize, to: usize) -> f64 {
        let (item, from) = (self.items[vertex], self.owners[vertex]);
        let toward = |bin: usize| f64::from(u8::from(bin == from)) - f64::from(u8::from(bin == to));
        let returning = item.origin.map_or(0.0, toward);
        MOVE_PRICE * toward(item.home) + RETURN_BONUS * returning + self.border_price(vertex, to)
    }

    /// The share of an iteration that the members' borders have come to cost more.
    pub fn border_cost(&self) -> f64 {
        let involved = self.bins.iter().filter(|bin| bin.transfers != [0; 2]).count();
        2.0 * self.border_added * TIME_PER_PRICE / involved.max(2) as f64
    }

    /// Counts the links of `vertex` as those of `bin`, or with `-1` stops counting them.
    pub fn count_links(&mut self, vertex: usize, bin: usize, sign: i32) {
        for peer in self.graph.neighbours(vertex).map(|other| self.owners[other]) {
            for (near, far) in [(bin, peer), (peer, bin)].into_iter().filter(|_| peer != bin) {
                let peers = &mut self.bins[near].peers;
                let links = peers.entry(far).or_default();
                *links += sign;
                if *links == 0 {
                    peers.remove(&far);
                }
            }
        }
    }

    pub fn border_price(&self, vertex: usize, to: usize) -> f64 {
        let from = self.owners[vertex];
        let owners = || self.graph.neighbours(vertex).map(|other| self.owners[other]);
        let links_to = |bin| owners().filter(|&owner| owner == bin).count() as i32;
        let links = |a: usize, b| self.bins[a].peers.get(&b).copied().unwrap_or(0);
        let (mut cut, mut peers) = (0.0, 0.0);
        for (index, other) in self.graph.neighbours(vertex).enumerate() {
            let owner = self.owners[other];
            let (before, after) = (self.distance(from, owner), self.distance(to, owner));
            cut += (after - before) * self.link_price(vertex, other);
            if owner != from && owner != to && owners().take(index).all(|seen| seen != owner) {
                peers += if links(to, owner) == 0 { after } else { 0.0 };
                peers -= if links(from, owner) == links_to(owner) { before } else { 0.0 };
            }
        }
        let between = links(from, to);
        let met = i32::from(between + links_to(from) > links_to(to)) - i32::from(between > 0);
        peers += f64::from(met) * self.distance(from, to);
        4.0 * cut / owners().count().max(4) as f64 + PEER_PRICE * peers
    }

    /// The share of the full price that a link between these bins has.
    fn distance(&self, a: usize, b: usize) -> f64 {
        match self.bins[a].machine == self.bins[b].machine {
            true if a == b => 0.0,
            true => SAME_MACHINE_SHARE,
            false => 1.0,
        }
    }

    fn link_price(&self, a: usize, b: usize) -> f64 {
        let share = self.items[a].ns.midpoint(self.items[b].ns) / self.mean_load;
        LINK_PRICE + TIGHT_PRICE * (share.min(1.0) - TIGHT_SHARE).max(0.0)
    }

    /// Makes the trade between `bin` and a peer that lowers the price most, and loads nobody beyond
    /// `load_max` or lengthens the stall.
    pub fn tidy(&mut self, bin: usize, load_max: f64, effort: &mut usize) {
        let mut best = (-0.01, None);
        for &peer in self.bins[bin].peers.keys() {
            let (gives, takes) = (self.legs(bin, peer), self.legs(peer, bin));
            *effort += 16 * (gives.len() + takes.len());
            for &give in gives.iter().filter(|give| give.price < 0.0) {
                for take in takes.iter().copied().map(Some).chain([None]) {
                    let price = give.price + take.map_or(0.0, |take| take.price);
                    if price < best.0 && self.fits(bin, peer, give, take, load_max) {
                        best = (price, Some((peer, give.vertex, take.map(|take| take.vertex))));
                    }
                }
            }
        }
        let Some((peer, give, take)) = best.1 else { return };
        self.shift(give, peer);
        take.into_iter().for_each(|take| self.shift(take, bin));
    }

    fn fits(&self, from: usize, to: usize, give: Leg, take: Option<Leg>, load_max: f64) -> bool {
        let (ns, taken) = (give.ns - take.map_or(0.0, |t| t.ns), take.map(|take| take.vertex));
        let can_go = |vertex: usize, to: usize, instead| {
            let item = self.items[vertex];
            let sent = if self.owners[vertex] == item.home { item.bytes } else { 0 };
            let longest = (self.bins[item.home].transfers[0] + sent)
                .max(self.bins[to].transfers[1] + item.bytes);
            (to == item.home || longest <= self.trail.transfer_bytes)
                && self.suits(to, vertex, instead)
        };
        self.bins[to].load + self.bins[to].burden(ns) <= load_max
            && self.bins[from].load - self.bins[from].burden(ns) <= load_max
            && can_go(give.vertex, to, taken)
            && taken.is_none_or(|take| {
                can_go(take, from, Some(give.vertex))
                    && self.graph.neighbours(take).all(|other| other != give.vertex)
            })
    }
}
