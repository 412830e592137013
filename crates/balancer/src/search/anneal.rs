//! Improves an assignment by simulated annealing over moves and swaps.

use super::assignment::Assignment;
use super::problem::Problem;
use crate::Config;

/// How many ranks are drawn to find a busy one, or an idle one.
const TOURNAMENT: usize = 4;
/// What a try costs besides its links, in the unit of [`Config::effort_per_call`].
const EFFORT_PER_TRY: usize = 4;

/// The state of one annealing run. Its random numbers have a fixed seed.
pub(super) struct Annealer {
    assignment: Assignment,
    /// The effort of the whole run, and what is left of it.
    budget: usize,
    left: usize,
    random: u64,
}

impl Annealer {
    pub fn new(assignment: Assignment, config: &Config) -> Self {
        let budget = assignment.owners().len() * config.tries_per_partition * 2 * EFFORT_PER_TRY;
        Self { assignment, budget, left: budget, random: 0 }
    }

    /// Goes on until `effort` is used up. Returns whether the run is over.
    pub fn run(&mut self, problem: &Problem, effort: &mut usize) -> bool {
        let roughness = self.assignment.roughness(problem);
        while self.left > 0 && *effort > 0 {
            let temperature = roughness * self.left as f64 / self.budget as f64;
            let spent = EFFORT_PER_TRY + self.try_change(problem, temperature);
            (self.left, *effort) = (self.left.saturating_sub(spent), effort.saturating_sub(spent));
        }
        self.left == 0
    }

    /// Takes back every move that does not pay by itself.
    pub fn finish(mut self, problem: &Problem) -> Assignment {
        for vertex in 0..problem.items.len() {
            self.trade(problem, vertex, self.assignment.anchor(vertex), None, 0.0);
        }
        self.assignment
    }

    /// Tries one random move or swap, and returns the number of links that it visited.
    fn try_change(&mut self, problem: &Problem, temperature: f64) -> usize {
        let Some(vertex) = self.pick_vertex(problem) else { return 0 };
        let from = self.assignment.owners()[vertex];
        let near = match self.below(8) {
            0..5 => self.pick_neighbour(problem, vertex),
            _ => None,
        };
        let to = match near {
            Some(near) => self.assignment.owners()[near],
            None if self.below(2) == 0 && self.assignment.anchor(vertex) != from => {
                self.assignment.anchor(vertex)
            }
            None => self.pick_rank(problem, |assignment, rank| -assignment.load_ms(rank)),
        };
        if to == from {
            return 0;
        }
        let swapped = if self.below(2) == 0 { self.pick_on(to) } else { None };
        let allowance = -temperature * (1.0 - self.fraction()).ln();
        self.trade(problem, vertex, to, swapped, allowance);
        [vertex].into_iter().chain(swapped).map(|v| problem.graph.neighbours(v).len()).sum()
    }

    /// Gives `vertex` to the rank `to`, perhaps in exchange for another, if that fits in memory and
    /// raises the price by less than `allowance`.
    fn trade(
        &mut self,
        problem: &Problem,
        vertex: usize,
        to: usize,
        swapped: Option<usize>,
        allowance: f64,
    ) {
        let (assignment, bytes) = (&mut self.assignment, |v: usize| problem.items[v].bytes);
        let (from, given, taken) =
            (assignment.owners()[vertex], bytes(vertex), swapped.map_or(0, bytes));
        let gainer = if given > taken { to } else { from };
        let fits =
            problem.ranks[gainer].capacity.holds(assignment.bytes(gainer) + given.abs_diff(taken));
        if from == to || (given != taken && !fits) {
            return;
        }
        let mut change = assignment.shift(problem, vertex, to);
        change += swapped.map_or(0.0, |other| assignment.shift(problem, other, from));
        if change >= allowance {
            swapped.map(|other| assignment.shift(problem, other, to));
            assignment.shift(problem, vertex, from);
        }
    }

    /// Any vertex, or more likely one on a busy rank.
    fn pick_vertex(&mut self, problem: &Problem) -> Option<usize> {
        if self.below(2) == 0 {
            return Some(self.below(problem.items.len()));
        }
        let busy = self.pick_rank(problem, Assignment::excess);
        self.pick_on(busy)
    }

    fn pick_on(&mut self, rank: usize) -> Option<usize> {
        let place = self.below(self.assignment.vertices(rank).len());
        self.assignment.vertices(rank).get(place).copied()
    }

    fn pick_neighbour(&mut self, problem: &Problem, vertex: usize) -> Option<usize> {
        let mut neighbours = problem.graph.neighbours(vertex);
        neighbours.nth(self.below(neighbours.len()))
    }

    /// The one with the highest `score` among a few random ranks.
    fn pick_rank(&mut self, problem: &Problem, score: impl Fn(&Assignment, usize) -> f64) -> usize {
        let drawn: [_; TOURNAMENT] = std::array::from_fn(|_| self.below(problem.ranks.len()));
        let scored = drawn.map(|rank| (score(&self.assignment, rank), rank));
        scored.into_iter().max_by(|a, b| a.0.total_cmp(&b.0)).map_or(0, |best| best.1)
    }

    fn below(&mut self, count: usize) -> usize {
        (self.fraction() * count as f64) as usize
    }

    /// A number in [0, 1), by SplitMix64.
    fn fraction(&mut self) -> f64 {
        self.random = self.random.wrapping_add(0x9E37_79B9_7F4A_7C15);
        let mixed = (self.random ^ (self.random >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
        ((mixed ^ (mixed >> 31)) >> 11) as f64 / (1_u64 << 53) as f64
    }
}
