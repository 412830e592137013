//! Separates slow machines from costly partitions.
//!
//! A partition's time is its cost multiplied by its rank's *slowness*, and only the product can be
//! measured. Two facts separate them. Costs vary smoothly between neighbours, so a step in time
//! exactly at the border between two ranks is the ratio of their slownesses. And a partition that
//! has moved has been timed on two ranks. All arithmetic here is on logarithms.

use std::collections::BTreeMap;

use stencil_model::PartitionId;
use stencil_protocol::RankId;

use crate::sample::{Sample, Tile};

/// A partition that has moved counts for as much as this many links across a border.
const MOVED_WEIGHT: f64 = 4.0;
/// The previous estimate counts for this many links. It decides only where nothing else does.
const PRIOR_WEIGHT: f64 = 0.2;
/// The previous estimate fades with this half-life, so a rank that was emptied is tried again.
const PRIOR_HALF_LIFE_MS: f64 = 30e3;
const SOLVER_SWEEPS: usize = 40;

/// What is known about the speeds of a job's ranks.
#[derive(Default)]
pub(crate) struct Speeds {
    /// The last estimate of each rank's slowness, and when it was made.
    slowness: BTreeMap<RankId, f64>,
    estimated_ms: f64,
    /// For each partition that the last patch moved, one that stayed behind, and by how much the
    /// first took longer than the second while they shared a rank.
    pairs: BTreeMap<PartitionId, (PartitionId, f64)>,
}

/// Says that rank `slower` is slower than rank `faster` by `step`, which may be negative.
pub(crate) struct Comparison {
    slower: usize,
    faster: usize,
    step: f64,
    weight: f64,
}

impl Speeds {
    /// Compares one rank with each rank that it borders or has received partitions from.
    pub fn compare(&self, sample: &Sample, rank: usize) -> Vec<Comparison> {
        let mut steps = BTreeMap::<(usize, bool), Vec<f64>>::new();
        for partition in &sample.ranks[rank].partitions {
            let tile = &sample[*partition];
            if let Some(&(stayer, offset)) = self.pairs.get(partition)
                && let Some(stayer) = sample.get(stayer)
            {
                steps.entry((stayer.home, true)).or_default().push(step(tile, stayer) - offset);
            }
            for (_, other) in sample.neighbours(tile).filter(|(_, other)| other.home > rank) {
                // Part of the step continues the slope on either side, and so belongs to the costs.
                let slope = (inward_slope(sample, tile) - inward_slope(sample, other)) / 2.0;
                steps.entry((other.home, false)).or_default().push(step(tile, other) - slope);
            }
        }
        let summarise = |((faster, has_moved), mut steps): ((usize, bool), Vec<f64>)| {
            steps.sort_by(f64::total_cmp);
            let median = steps[steps.len() / 2].midpoint(steps[(steps.len() - 1) / 2]);
            let weight = steps.len() as f64 * if has_moved { MOVED_WEIGHT } else { 1.0 };
            Comparison { slower: rank, faster, step: median, weight }
        };
        steps.into_iter().filter(|((other, _), _)| *other != rank).map(summarise).collect()
    }

    /// Each rank's slowness, as the factors that fit the comparisons best in least squares.
    pub fn solve(&mut self, sample: &Sample, comparisons: &[Comparison], now_ms: f64) -> Vec<f64> {
        let fading = 0.5_f64.powf((now_ms - self.estimated_ms) / PRIOR_HALF_LIFE_MS);
        let prior = sample.ranks.iter().map(|r| self.slowness.get(&r.id).unwrap_or(&0.0) * fading);
        let prior: Vec<_> = prior.collect();
        let mut terms = vec![Vec::new(); prior.len()];
        for &Comparison { slower, faster, step, weight } in comparisons {
            terms[slower].push((faster, step, weight));
            terms[faster].push((slower, -step, weight));
        }
        let mut slowness = prior.clone();
        for rank in (0..SOLVER_SWEEPS).flat_map(|_| 0..prior.len()) {
            let (mut sum, mut weights) = (PRIOR_WEIGHT * prior[rank], PRIOR_WEIGHT);
            for &(other, step, weight) in &terms[rank] {
                sum += weight * (slowness[other] + step);
                weights += weight;
            }
            slowness[rank] = sum / weights;
        }
        self.slowness = sample.ranks.iter().map(|rank| rank.id).zip(slowness.clone()).collect();
        self.estimated_ms = now_ms;
        crate::dump(|| {
            format!("V {:.2?}", Vec::from_iter(self.slowness.values().map(|s| s.exp())))
        }); // EXPERIMENT
        let trust = crate::knob("trust", 0.5);
        slowness.into_iter().map(|it| (it - (it * (1.0 - trust)).clamp(-0.3, 0.3)).exp()).collect()
    }

    /// Remembers each partition that is about to move, with one that stays on its rank.
    pub fn on_patch(
        &mut self,
        sample: &Sample,
        pairs: impl Iterator<Item = (PartitionId, PartitionId)>,
    ) {
        let pair = |(mover, stayer)| (mover, (stayer, step(&sample[mover], &sample[stayer])));
        self.pairs = pairs.map(pair).collect();
    }
}

/// By how much `tile` takes longer than `other`, beyond what their hints explain.
fn step(tile: &Tile, other: &Tile) -> f64 {
    (tile.time_ms / tile.hint * other.hint / other.time_ms).ln()
}

/// By how much time rises over one link from a tile at a border towards the inside of its rank.
/// The links along the border cancel in the sum.
fn inward_slope(sample: &Sample, tile: &Tile) -> f64 {
    let (mut rise, mut outward_links) = (0.0, 0.0_f64);
    for (_, other) in sample.neighbours(tile) {
        if other.home == tile.home { rise += step(other, tile) } else { outward_links += 1.0 }
    }
    rise / outward_links.max(1.0)
}
