//! Separates slow machines from costly partitions.
//!
//! A partition's time is its cost multiplied by its rank's *slowness*, and only the product can be
//! measured. But costs vary smoothly between neighbours, so a step in time exactly at the border
//! between two ranks is the ratio of their slownesses. That holds for the job's own kernels and for
//! any cause of slowness, which no synthetic probe does. All arithmetic here is on logarithms.

use std::collections::BTreeMap;

use crate::sample::{Sample, Share, Tile};

/// The assumption that a rank is of typical speed counts for as much as this many links.
const PRIOR_WEIGHT: f64 = 0.2;
/// Estimates err by about this much along coasts, so each is halved, but lowered by no more than this.
const DISCOUNT_MAX: f64 = 0.1;
/// A slope is taken from at most this many links, which covers a 3-D grid and bounds the cost of hubs.
const SLOPE_LINKS_MAX: usize = 26;
const SOLVER_SWEEPS: usize = 40;

/// Says by how much a rank is slower than the rank `other`, on the evidence of `links` links.
pub(crate) struct Comparison {
    other: usize,
    step: f64,
    links: f64,
}

/// Compares the rank that holds `share` with each rank that it borders.
pub(crate) fn compare(sample: &Sample, share: &Share) -> Vec<Comparison> {
    let mut steps = BTreeMap::<usize, Vec<f64>>::new();
    for tile in share.staying.iter().map(|&partition| sample.tile(partition)) {
        let own_slope = inward_slope(sample, tile);
        for (_, other) in sample.neighbours(tile).filter(|(_, other)| other.home != tile.home) {
            // Part of the step continues the slope on either side, and so belongs to the costs.
            let slope = (own_slope - inward_slope(sample, other)) / 2.0;
            steps.entry(other.home).or_default().push(step(tile, other) - slope);
        }
    }
    let summarise = |(other, mut steps): (usize, Vec<f64>)| {
        steps.sort_by(f64::total_cmp);
        let median = steps[steps.len() / 2].midpoint(steps[(steps.len() - 1) / 2]);
        Comparison { other, step: median, links: steps.len() as f64 }
    };
    steps.into_iter().map(summarise).collect()
}

/// Each rank's slowness, as the factors that fit every rank's comparisons best in least squares.
pub(crate) fn solve(comparisons: &[Vec<Comparison>]) -> Vec<f64> {
    let mut slowness = vec![0.0; comparisons.len()];
    for rank in (0..SOLVER_SWEEPS).flat_map(|_| 0..comparisons.len()) {
        let terms = || comparisons[rank].iter();
        let sum: f64 = terms().map(|it| it.links * (slowness[it.other] + it.step)).sum();
        slowness[rank] = sum / terms().fold(PRIOR_WEIGHT, |weight, it| weight + it.links);
    }
    let discounted = |it: f64| it - (it / 2.0).clamp(-DISCOUNT_MAX, DISCOUNT_MAX);
    slowness.into_iter().map(|it| discounted(it).exp()).collect()
}

/// By how much `tile` takes longer than `other`, beyond what their hints explain.
fn step(tile: &Tile, other: &Tile) -> f64 {
    (tile.time_ms / tile.hint * other.hint / other.time_ms).ln()
}

/// By how much time rises over one link from a tile at a border towards the inside of its rank.
/// The links along the border cancel in the sum.
fn inward_slope(sample: &Sample, tile: &Tile) -> f64 {
    let (mut rise, mut outward_links) = (0.0, 0.0_f64);
    for (_, other) in sample.neighbours(tile).take(SLOPE_LINKS_MAX) {
        if other.home == tile.home { rise += step(other, tile) } else { outward_links += 1.0 }
    }
    rise / outward_links.max(1.0)
}
