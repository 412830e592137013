//! Recursive bisection of a graph that has no coordinates.
//!
//! Each part is split between two far-apart vertices, and then the border is smoothed by swaps.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::graph::Graph;

const SMOOTHING_PASSES_MAX: usize = 4;
/// How many moves a pass makes beyond its best, in search of a better cut.
const PATIENCE: usize = 32;

/// An order whose runs, `bounds[i]..bounds[i + 1]`, have few links between them.
pub(super) fn order(graph: &Graph, bounds: &[usize]) -> Vec<usize> {
    let mut order: Vec<_> = (0..graph.len()).collect();
    let mut numbers = vec![0; graph.len()];
    let mut pending = vec![bounds];
    while let Some(bounds) = pending.pop() {
        let middle = bounds.len() / 2;
        let vertices = &mut order[bounds[0]..bounds[bounds.len() - 1]];
        if bounds.len() <= 2 || vertices.is_empty() {
            continue;
        }
        let part = Part::new(graph, vertices, &mut numbers);
        let mut sides = part.split(bounds[middle] - bounds[0]);
        for _ in 0..SMOOTHING_PASSES_MAX {
            if !part.smooth(&mut sides) {
                break;
            }
        }
        vertices.sort_by_key(|&vertex| sides[numbers[vertex]]);
        pending.extend([&bounds[..=middle], &bounds[middle..]]);
    }
    order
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

    /// Puts on side 0 the `count` vertices that lie most toward one pole.
    fn split(&self, count: usize) -> Vec<usize> {
        let (_, poles) = self.search(0..self.len());
        let (near, opposite_poles) = self.search(poles);
        let (far, _) = self.search(opposite_poles);
        let mut order: Vec<_> = (0..self.len()).collect();
        if count < order.len() {
            let key = |&v: &usize| (near[v].0, near[v].1 - far[v].1, near[v].1, v);
            order.select_nth_unstable_by_key(count, key);
        }
        let mut sides = vec![1; self.len()];
        order[..count].iter().for_each(|&vertex| sides[vertex] = 0);
        sides
    }

    /// One Fiduccia-Mattheyses pass that takes from each side in turn. Returns whether it helped.
    fn smooth(&self, sides: &mut [usize]) -> bool {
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
        while moved.len() < kept + PATIENCE.min(self.len() / 4 + 2)
            && let Some((gain, Reverse(vertex))) = heaps[moved.len() % 2].pop()
        {
            if locked[vertex] || gain != gains[vertex] {
                continue;
            }
            (locked[vertex], sides[vertex], total) = (true, 1 - sides[vertex], total + gain);
            moved.push(vertex);
            for &other in self.neighbours(vertex).iter().filter(|&&other| !locked[other]) {
                gains[other] += if sides[other] == sides[vertex] { -2 } else { 2 };
                heaps[sides[other]].push((gains[other], Reverse(other)));
            }
            if total > best && moved.len().is_multiple_of(2) {
                (best, kept) = (total, moved.len());
            }
        }
        moved[kept..].iter().for_each(|&vertex| sides[vertex] = 1 - sides[vertex]);
        kept > 0
    }
}
