//! Deals the runs to ranks so that each machine's runs lie together, since a halo that stays on
//! its machine costs a fraction of one that leaves it.

use std::collections::BTreeMap;

use super::best_division;
use super::curves::Tiles;
use super::division::Demand;
use crate::graph::Graph;
use crate::{Placement, RankId};

/// The ranks, with those of one machine together, and the number on each machine.
pub(super) fn group(placement: &Placement) -> (Vec<RankId>, Vec<u64>) {
    let (mut numbers, mut groups) = (BTreeMap::new(), Vec::<Vec<_>>::new());
    for rank in placement.ranks() {
        let number = *numbers.entry(placement.capacity(rank).machine).or_insert(groups.len());
        groups.resize(groups.len().max(number + 1), Vec::new());
        groups[number].push(rank);
    }
    (groups.concat(), groups.iter().map(|group| group.len() as u64).collect())
}

/// Puts interchangeable `runs` in an order that can be cut into machines of these `sizes`. It is the
/// problem of first placement again, with runs for vertices and machines for ranks.
pub(super) fn arrange(
    graph: &Graph,
    tiles: Option<&Tiles>,
    runs: &[&[usize]],
    sizes: &[u64],
) -> Vec<usize> {
    let tiles = tiles.map(|tiles| tiles.merged(runs));
    let weights = vec![1; runs.len()];
    let demand = Demand::new(&weights, sizes);
    best_division(&graph.merged(runs), tiles.as_ref(), true, &demand)
        .runs()
        .flatten()
        .copied()
        .collect()
}
