//! The invariants of the leader's components, which only tests and the simulator check.

use super::Leader;
use crate::State;
use crate::state::Job;

impl Leader {
    /// The first invariant of a component that does not hold.
    pub fn broken_invariant(&self, state: &State) -> Option<&'static str> {
        let of_ranks = |job: &Job| self.jobs.get(job.id)?.ranks.broken_invariant(job);
        state.live.values().find_map(of_ranks).or_else(|| self.inventory.broken_invariant())
    }
}
