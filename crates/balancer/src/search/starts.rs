//! The placements from which the search starts.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use stencil_model::Structure;
use stencil_placement::{divide, scatter};

use super::assignment::{Assignment, Weights};
use super::problem::Problem;
use crate::{Config, mean};

/// Costs become whole numbers in units of the longest possible partition divided by this.
const WEIGHT_RESOLUTION: f64 = 1e6;

/// A starting point of the search.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Start {
    /// The present placement. It leads to the fewest moves.
    Present,
    /// One compact region of equal cost for each rank. It needs the least traffic.
    Compact,
    /// A partition from every region for each rank. It stays even wherever the load goes.
    Scattered,
}

impl Start {
    /// `byte_share` is the share of a rank's time that moving one byte costs.
    pub(super) fn assignment(
        self,
        problem: &Problem,
        structure: &Structure,
        byte_share: f64,
        config: &Config,
    ) -> Assignment {
        let cores = mean(problem.ranks.iter().map(|rank| rank.cores));
        let weights = Weights {
            load: 0.5 / config.load_tolerance,
            traffic: 1.0 / (cores * problem.target_ms),
            per_move: config.move_share_min,
            per_byte: byte_share,
        };
        match self {
            Self::Present => Assignment::new(problem, problem.homes(), problem.homes(), weights),
            Self::Compact => {
                let weights = Weights { per_move: weights.per_move / 8.0, ..weights };
                Assignment::new(problem, compact(problem, structure), problem.homes(), weights)
            }
            Self::Scattered => {
                // The search may even out the load, but must not gather the partitions again.
                let weights = Weights { traffic: 0.0, per_byte: 0.0, ..weights };
                let owners =
                    deal(problem, &scatter(structure, &problem.graph, problem.ranks.len()));
                Assignment::new(problem, owners.clone(), owners, weights)
            }
        }
    }
}

fn compact(problem: &Problem, structure: &Structure) -> Vec<usize> {
    let weight = |ms: f64| 1 + (ms / problem.target_ms * WEIGHT_RESOLUTION) as u64;
    let weights: Vec<_> = problem.items.iter().map(|item| weight(item.total_ms)).collect();
    let regions = divide(structure, &problem.graph, &weights, &vec![1; problem.ranks.len()]);
    deal(problem, &regions)
}

/// Gives each rank one of the `groups` of vertices, so that many stay where they are.
fn deal(problem: &Problem, groups: &[Vec<usize>]) -> Vec<usize> {
    let mut overlaps = BTreeMap::<_, usize>::new();
    for (group, vertices) in groups.iter().enumerate() {
        for &vertex in vertices {
            *overlaps.entry((group, problem.items[vertex].home)).or_default() += 1;
        }
    }
    let mut overlaps = Vec::from_iter(overlaps);
    overlaps.sort_by_key(|&(_, count)| Reverse(count));
    let (mut holders, mut is_taken) = (vec![None; groups.len()], vec![false; groups.len()]);
    for ((group, rank), _) in overlaps {
        if holders[group].is_none() && !is_taken[rank] {
            (holders[group], is_taken[rank]) = (Some(rank), true);
        }
    }
    let mut free = (0..groups.len()).filter(|&rank| !is_taken[rank]);
    let mut owners = problem.homes();
    for (vertices, holder) in groups.iter().zip(holders) {
        let rank = holder.or_else(|| free.next()).expect("there are as many ranks as groups");
        vertices.iter().for_each(|&vertex| owners[vertex] = rank);
    }
    owners
}
