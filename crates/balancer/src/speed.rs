//! Separates slow machines from costly partitions.
//!
//! A partition's time is its cost multiplied by its rank's *slowness*, and only the product can be
//! measured. But costs vary smoothly between neighbours, so a step in time exactly at the border
//! between two ranks is the ratio of their slownesses. That holds for the job's own kernels and for
//! any cause of slowness, which no synthetic probe does. All arithmetic here is on logarithms.

use std::collections::BTreeMap;

use stencil_model::PartitionId;

/// The assumption that a rank is of typical speed counts for as much as this many links.
const PRIOR_WEIGHT: f64 = 0.2;
/// An estimate errs by at least this much, and by this share of the typical misfit of one link.
const ERROR_MIN: f64 = 0.08;
const ERROR_PER_MISFIT: f64 = 0.4;
/// The second is for ranks of this many tiles. It grows as they have fewer, by up to this factor, since
/// a small share has few links and may be all of one costly region.
const ERROR_TILES: f64 = 20.0;
const ERROR_GROWTH_MAX: f64 = 2.0;
const SOLVER_SWEEPS: usize = 40;
/// A rank is a *straggler* if it is this many times as slow as the median rank.
pub(crate) const STRAGGLER_SLOWNESS: f64 = 2.0;

/// A partition as it was measured. Tiles and ranks are known by their indices.
pub(crate) struct Tile {
    pub id: PartitionId,
    /// The rank that holds it.
    pub home: usize,
    /// Its task time in an iteration on that rank. It is positive.
    pub time_ms: f64,
    /// The work that its driver expects of it, in any unit, or 1.
    pub hint: f64,
    pub bytes: f64,
    /// The other end of each of its links.
    pub links: Vec<usize>,
}

/// Each rank's slowness, as a factor.
pub(crate) fn slowness(tiles: &[Tile], ranks: usize) -> Vec<f64> {
    // Where costs are smooth, part of each step continues their slope. Where they are rough, slopes
    // only add noise. Ignoring a slope biases the result, so it takes a much better fit to do that.
    let slopes = Vec::from_iter(tiles.iter().map(|tile| inward_slope(tiles, tile)));
    let (smooth, rough) = (fit(tiles, ranks, &slopes), fit(tiles, ranks, &vec![0.0; slopes.len()]));
    let (misfit, slowness) = if smooth.0 < 1.5 * rough.0 { smooth } else { rough };
    // An estimate that is smaller than its error is ignored.
    let growth = (ERROR_TILES * ranks as f64 / tiles.len() as f64).clamp(1.0, ERROR_GROWTH_MAX);
    let error = ERROR_MIN.max(ERROR_PER_MISFIT * growth * misfit);
    slowness.into_iter().map(|it| if it.abs() > error { it.exp() } else { 1.0 }).collect()
}

/// Given each rank's slowness or time, of which there must be one, the value beyond which it is a straggler.
pub(crate) fn straggling(mut values: Vec<f64>) -> f64 {
    let middle = (values.len() - 1) / 2;
    STRAGGLER_SLOWNESS * *values.select_nth_unstable_by(middle, f64::total_cmp).1
}

/// The slownesses that best explain the steps at all borders, after the typical misfit of one link.
fn fit(tiles: &[Tile], ranks: usize, slopes: &[f64]) -> (f64, Vec<f64>) {
    // For each rank, the steps in time over its links to each of the others.
    let mut borders = vec![BTreeMap::<usize, Vec<f64>>::new(); ranks];
    for (tile, own_slope) in tiles.iter().zip(slopes) {
        for &index in tile.links.iter().filter(|&&index| tiles[index].home != tile.home) {
            let step = step(tile, &tiles[index]) - (own_slope - slopes[index]) / 2.0;
            borders[tile.home].entry(tiles[index].home).or_default().push(step);
        }
    }
    borders.iter_mut().flatten().for_each(|(_, steps)| steps.sort_by(f64::total_cmp));
    let (mut slowness, mut misfits) = (vec![0.0; borders.len()], Vec::new());
    for (rank, borders) in (0..SOLVER_SWEEPS).flat_map(|_| borders.iter().enumerate()) {
        let (mut sum, mut weight) = (0.0, PRIOR_WEIGHT);
        for (&other, steps) in borders {
            let median = steps[steps.len() / 2].midpoint(steps[(steps.len() - 1) / 2]);
            sum += steps.len() as f64 * (slowness[other] + median);
            weight += steps.len() as f64;
        }
        slowness[rank] = sum / weight;
    }
    for (borders, own) in borders.iter().zip(&slowness) {
        for (&other, steps) in borders {
            misfits.extend(steps.iter().map(|step| (slowness[other] + step - own).powi(2)));
        }
    }
    ((misfits.iter().sum::<f64>() / misfits.len() as f64).sqrt(), slowness)
}

/// By how much `tile` takes longer than `other`, beyond what their hints explain.
fn step(tile: &Tile, other: &Tile) -> f64 {
    (tile.time_ms / tile.hint * other.hint / other.time_ms).ln()
}

/// By how much time rises over one link from a tile at a border towards the inside of its rank.
/// The links along the border cancel in the sum.
fn inward_slope(tiles: &[Tile], tile: &Tile) -> f64 {
    let (mut rise, mut outward_links) = (0.0, 0.0_f64);
    for other in tile.links.iter().map(|&index| &tiles[index]) {
        if other.home == tile.home { rise += step(other, tile) } else { outward_links += 1.0 }
    }
    rise / outward_links.max(1.0)
}
