//! Looks for the placement that saves the most time, once its moves are paid for.

mod anneal;
mod assignment;
mod problem;
mod starts;

use stencil_model::Structure;
use stencil_placement::Move;
use stencil_protocol::RankId;

use self::anneal::Annealer;
use self::assignment::Assignment;
pub(crate) use self::problem::Problem;
pub(crate) use self::starts::Start;
use crate::Config;

/// A placement that the search found.
pub(crate) struct Candidate {
    pub start: Start,
    /// Each move, with the rank that the partition leaves.
    pub moves: Vec<(RankId, Move)>,
    /// The predicted time of an iteration.
    pub iteration_ms: f64,
    /// The highest task time of a rank, divided by its cores. No iteration can be shorter.
    pub load_ms: f64,
    /// The most bytes that one rank would send, or receive. Ranks transfer at the same time.
    pub transfer_bytes: u64,
}

/// A search in progress. It runs in slices, so that the leader stays responsive.
pub(crate) struct Search {
    problem: Problem,
    /// The starting points that are yet to be tried, each with the share of a rank's time that
    /// moving one byte costs.
    pending: Vec<(Start, f64)>,
    /// The run in progress, with the problem that it solves.
    current: Option<(Start, Problem, Annealer)>,
    found: Vec<Candidate>,
}

impl Search {
    pub fn new(problem: Problem, starts: Vec<(Start, f64)>) -> Self {
        Self { problem, pending: starts, current: None, found: Vec::new() }
    }

    /// The predicted time of an iteration if nothing moves.
    pub fn present_ms(&self) -> f64 {
        self.problem.predict_ms(&self.problem.homes(), false)
    }

    /// Does one slice of the search. Returns the candidates once it is over.
    pub fn advance(&mut self, structure: &Structure, config: &Config) -> Option<Vec<Candidate>> {
        let mut effort = config.effort_per_call;
        while effort > 0 {
            if self.current.is_none() {
                let Some((start, byte_share)) = self.pending.pop() else {
                    return Some(std::mem::take(&mut self.found));
                };
                let problem = match start {
                    Start::Scattered => self.problem.flattened(),
                    Start::Present | Start::Compact => self.problem.clone(),
                };
                let assignment = start.assignment(&problem, structure, byte_share, config);
                self.current = Some((start, problem, Annealer::new(assignment, config)));
            }
            let done =
                self.current.take_if(|(_, problem, annealer)| annealer.run(problem, &mut effort));
            if let Some((start, problem, annealer)) = done {
                self.found.extend(self.candidate(start, &annealer.finish(&problem)));
            }
        }
        None
    }

    /// `None` if nothing moves, or if a rank would be given more than its memory.
    fn candidate(&self, start: Start, assignment: &Assignment) -> Option<Candidate> {
        let Problem { graph, items, ranks, .. } = &self.problem;
        let owners = assignment.owners();
        let (mut moves, mut transfers) = (Vec::new(), vec![[0_u64; 2]; ranks.len()]);
        for (vertex, (item, &owner)) in items.iter().zip(owners).enumerate() {
            if owner != item.home {
                let step = Move { partition: graph.partitions[vertex], to: ranks[owner].id };
                moves.push((ranks[item.home].id, step));
                transfers[item.home][0] += item.bytes;
                transfers[owner][1] += item.bytes;
            }
        }
        let fits = |(rank, &[sent, received]): (usize, &[u64; 2])| {
            received <= sent || ranks[rank].capacity.holds(assignment.bytes(rank))
        };
        (!moves.is_empty() && transfers.iter().enumerate().all(fits)).then(|| Candidate {
            start,
            moves,
            iteration_ms: self.problem.predict_ms(owners, start != Start::Scattered),
            load_ms: (0..ranks.len()).map(|rank| assignment.load_ms(rank)).fold(0.0, f64::max),
            transfer_bytes: transfers.iter().flatten().copied().max().unwrap_or(0),
        })
    }
}
