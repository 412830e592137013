//! Which rank has each tile, indexed so that no move needs a pass over a whole share.

use std::collections::{BTreeMap, BTreeSet};

use crate::model::Model;

/// A shortlist takes this many tiles by each of its criteria.
const SHORTLIST: usize = 16;

/// Tiles, each after an estimate of the merit of giving it away.
type Offers = BTreeSet<(i64, usize)>;

/// The tiles of every rank, and the links between them.
#[derive(Clone)]
pub(crate) struct Shares {
    owners: Vec<usize>,
    /// Each rank's tiles that have not moved.
    staying: Vec<BTreeSet<usize>>,
    /// For each tile, the tiles that have a link to it, and the number of its own links to each rank.
    linked_from: Vec<Vec<usize>>,
    ties: Vec<BTreeMap<usize, u32>>,
    /// Each tile's cost, over the mean of the share in which it began.
    weights: Vec<f64>,
    /// What each rank could give to each of its neighbours, and under `None` to any rank. These
    /// list only tiles that have not moved, and none is empty.
    offers: Vec<BTreeMap<Option<usize>, Offers>>,
}

impl Shares {
    /// Each tile begins on the rank that `owners` gives.
    pub fn new(model: &Model, owners: Vec<usize>) -> Self {
        let (tiles, ranks) = (&model.tiles, model.ranks.len());
        let (mut staying, mut costs_ms) = (vec![BTreeSet::new(); ranks], vec![0.0; ranks]);
        let mut linked_from = vec![Vec::new(); tiles.len()];
        let mut ties = vec![BTreeMap::new(); tiles.len()];
        for (tile, &rank) in owners.iter().enumerate() {
            staying[rank].insert(tile);
            costs_ms[rank] += model.cost_ms(&tiles[tile]);
            for &other in &tiles[tile].links {
                linked_from[other].push(tile);
                *ties[tile].entry(owners[other]).or_default() += 1;
            }
        }
        let mean_ms = |rank: usize| costs_ms[rank] / staying[rank].len() as f64;
        let weights =
            tiles.iter().zip(&owners).map(|(it, &rank)| model.cost_ms(it) / mean_ms(rank));
        let (weights, offers) = (weights.collect(), vec![BTreeMap::new(); ranks]);
        let mut shares = Self { owners, staying, linked_from, ties, weights, offers };
        (0..tiles.len()).for_each(|tile| shares.list(tile, true));
        shares
    }

    /// The rank of each tile.
    pub fn owners(&self) -> &[usize] {
        &self.owners
    }

    /// The tiles of `rank` that have not moved.
    pub fn staying(&self, rank: usize) -> &BTreeSet<usize> {
        &self.staying[rank]
    }

    /// The other ranks to which any of those has a link, in ascending order.
    pub fn peers(&self, rank: usize) -> impl Iterator<Item = usize> {
        self.offers[rank].keys().flatten().copied()
    }

    /// The number of links from `tile` to `rank`.
    pub fn ties(&self, tile: usize, rank: usize) -> f64 {
        self.ties[tile].get(&rank).map_or(0.0, |&count| f64::from(count))
    }

    /// A tile's links to the rank `to`, less those to its own.
    pub fn pull(&self, tile: usize, to: usize) -> f64 {
        let pull = |peer| f64::from(peer == to) - f64::from(peer == self.owners[tile]);
        self.ties[tile].iter().map(|(&peer, &count)| pull(peer) * f64::from(count)).sum()
    }

    /// A few tiles that `from` might give to `to`: the most promising at their border and anywhere,
    /// and the first and last, which are the costliest and the likeliest to fit.
    pub fn shortlist(&self, from: usize, to: usize) -> BTreeSet<usize> {
        let offers = [Some(to), None].into_iter().filter_map(|to| self.offers[from].get(&to));
        let promising = offers.flat_map(|it| it.iter().rev().take(SHORTLIST)).map(|(_, tile)| tile);
        let staying = self.staying[from].iter();
        let ends = staying.clone().take(SHORTLIST).chain(staying.rev().take(SHORTLIST));
        promising.chain(ends).copied().collect()
    }

    /// Moves a tile, which must not have moved before.
    pub fn shift(&mut self, tile: usize, to: usize) {
        let from = self.owners[tile];
        self.list(tile, false);
        assert!(self.staying[from].remove(&tile), "no tile moves twice");
        self.owners[tile] = to;
        for other in std::mem::take(&mut self.linked_from[tile]) {
            self.list(other, false);
            let ties = &mut self.ties[other];
            if let Some(count @ 2..) = ties.remove(&from) {
                ties.insert(from, count - 1);
            }
            *ties.entry(to).or_default() += 1;
            self.list(other, true);
        }
    }

    /// Adds a tile to its rank's offers, or takes it from them, unless it has moved.
    fn list(&mut self, tile: usize, is_listed: bool) {
        let rank = self.owners[tile];
        if !self.staying[rank].contains(&tile) {
            return;
        }
        let merit = self.weights[tile] - self.ties(tile, rank);
        let peers = self.ties[tile].iter().filter(|&(&peer, _)| peer != rank);
        for (to, links) in peers.map(|(&peer, &links)| (Some(peer), links)).chain([(None, 0)]) {
            let offer = ((1e6 * (merit + f64::from(links))) as i64, tile);
            let offers = self.offers[rank].entry(to).or_default();
            if is_listed {
                offers.insert(offer);
            } else if offers.remove(&offer) && offers.is_empty() {
                self.offers[rank].remove(&to);
            }
        }
    }
}
