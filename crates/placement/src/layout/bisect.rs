//! Recursive bisection of a graph that has no coordinates.
//!
//! Each part is split between two far-apart vertices, and then the border is smoothed by swaps.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::division::{Demand, Division};
use crate::graph::Graph;

const SMOOTHING_PASSES_MAX: usize = 4;
/// How many moves a pass makes beyond its best, in search of a better cut.
const TIMEOUT: usize = 32;

/// Divides `graph` into runs that have few links between them.
pub(super) fn divide(graph: &Graph, demand: &Demand) -> Division {
    let mut numbers = vec![0; graph.len()];
    demand.bisect(|vertices, goal| {
        let part = Part::new(graph, vertices, &mut numbers);
        let weights: Vec<_> = vertices.iter().map(|&vertex| demand.weight(vertex)).collect();
        let order = part.pole_to_pole();
        let count = Demand::prefix(order.iter().map(|&vertex| weights[vertex]), goal);
        let mut sides = vec![1; part.len()];
        order[..count].iter().for_each(|&vertex| sides[vertex] = 0);
        for _ in 0..SMOOTHING_PASSES_MAX {
            if !part.smooth(&mut sides, &weights, goal) {
                break;
            }
        }
        vertices.sort_by_key(|&vertex| sides[numbers[vertex]]);
        sides.iter().filter(|&&side| side == 0).count()
    })
}

/// The links within some vertices, numbered afresh from zero.
struct Part {
    starts: Vec<usize>,
    ends: Vec<usize>,
}

impl Part {
    fn new(graph: &Graph, vertices: &[usize], numbers: &mut [usize]) -> Self {
        vertices.iter().enumerate().for_each(|(number, &vertex)| numbers[vertex] = number);
        let inside = |&other: &usize| vertices.get(numbers[other]) == Some(&other);
        let (mut starts, mut ends) = (vec![0], Vec::new());
        for &vertex in vertices {
            ends.extend(graph.neighbours(vertex).filter(inside).map(|other| numbers[other]));
            starts.push(ends.len());
        }
        Self { starts, ends }
    }

    fn len(&self) -> usize {
        self.starts.len() - 1
    }

    fn neighbours(&self, vertex: usize) -> &[usize] {
        &self.ends[self.starts[vertex]..self.starts[vertex + 1]]
    }

    /// Searches breadth first from each of `seeds` that has not been reached. Returns each
    /// vertex's component and distance, and the farthest vertex of each component.
    fn search(&self, seeds: impl IntoIterator<Item = usize>) -> (Vec<(usize, i64)>, Vec<usize>) {
        let (mut places, mut farthest) = (vec![(usize::MAX, 0); self.len()], Vec::new());
        let (mut queue, mut next) = (Vec::with_capacity(self.len()), 0);
        for seed in seeds {
            if places[seed].0 != usize::MAX {
                continue;
            }
            places[seed].0 = farthest.len();
            queue.push(seed);
            while let Some(&vertex) = queue.get(next) {
                next += 1;
                for &other in self.neighbours(vertex) {
                    if places[other].0 == usize::MAX {
                        places[other] = (farthest.len(), places[vertex].1 + 1);
                        queue.push(other);
                    }
                }
            }
            farthest.extend(queue.last());
        }
        (places, farthest)
    }

    /// The vertices in order, from one end of the part to the other.
    fn pole_to_pole(&self) -> Vec<usize> {
        let (_, poles) = self.search(0..self.len());
        let (near, opposite_poles) = self.search(poles);
        let (far, _) = self.search(opposite_poles);
        let mut order: Vec<_> = (0..self.len()).collect();
        order.sort_unstable_by_key(|&v| (near[v].0, near[v].1 - far[v].1, near[v].1, v));
        order
    }

    /// One Fiduccia-Mattheyses pass, which keeps the weight of side 0 near `goal` by always taking
    /// from the heavier side. Returns whether it helped.
    fn smooth(&self, sides: &mut [usize], weights: &[u64], goal: u64) -> bool {
        let on_first_side = (0..self.len()).filter(|&v| sides[v] == 0).map(|v| weights[v]);
        let mut surplus = on_first_side.sum::<u64>() as i64 - goal as i64;
        let half_mean = weights.iter().sum::<u64>() / (2 * weights.len() as u64 + 1);
        let tolerance = half_mean.max(surplus.unsigned_abs());
        let gain = |sides: &[usize], vertex: usize| -> i64 {
            let pull = |&other: &usize| if sides[other] == sides[vertex] { -1 } else { 1 };
            self.neighbours(vertex).iter().map(pull).sum()
        };
        let mut gains: Vec<_> = (0..self.len()).map(|vertex| gain(sides, vertex)).collect();
        let mut heaps = [BinaryHeap::new(), BinaryHeap::new()];
        for vertex in (0..self.len()).filter(|&v| gains[v] > -(self.neighbours(v).len() as i64)) {
            heaps[sides[vertex]].push((gains[vertex], Reverse(vertex)));
        }
        let (mut locked, mut moved) = (vec![false; self.len()], Vec::new());
        let (mut total, mut best, mut kept) = (0, 0, 0);
        while moved.len() < kept + TIMEOUT.min(self.len() / 4 + 2)
            && let Some((gain, Reverse(vertex))) = heaps[usize::from(surplus < 0)].pop()
        {
            if locked[vertex] || gain != gains[vertex] {
                continue;
            }
            (locked[vertex], sides[vertex], total) = (true, 1 - sides[vertex], total + gain);
            surplus += weights[vertex] as i64 * if sides[vertex] == 0 { 1 } else { -1 };
            moved.push(vertex);
            for &other in self.neighbours(vertex).iter().filter(|&&other| !locked[other]) {
                gains[other] += if sides[other] == sides[vertex] { -2 } else { 2 };
                heaps[sides[other]].push((gains[other], Reverse(other)));
            }
            if total > best && surplus.unsigned_abs() <= tolerance {
                (best, kept) = (total, moved.len());
            }
        }
        moved[kept..].iter().for_each(|&vertex| sides[vertex] = 1 - sides[vertex]);
        kept > 0
    }
}
