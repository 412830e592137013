//! What only tests, the simulator and benchmarks ask of a controller.

use stencil_protocol::status::Event;
use stencil_protocol::{CheckpointId, JobId};

use super::Controller;

impl Controller {
    /// Sends grants down the reduction tree in jobs with at least this many ranks. The simulator's
    /// jobs are small, and would never reach the default.
    #[must_use]
    pub fn with_relay_from(self, ranks: usize) -> Self {
        Self { relay_from: Some(ranks), ..self }
    }

    /// The first invariant that does not hold, for tests to call after each command.
    pub fn broken_invariant(&self) -> Option<&'static str> {
        let in_state = self.state.live.values().find_map(|job| job.broken_invariant(&self.state));
        in_state.or_else(|| self.leader.as_ref()?.broken_invariant(&self.state))
    }

    /// The checkpoint to which a job would roll back, be it only provisional, for tests.
    pub fn rollback_target(&self, job: JobId) -> Option<(CheckpointId, stencil_model::Iteration)> {
        self.state.job(job)?.checkpoints.saved.as_ref().map(|it| (it.id, it.mark.iteration))
    }

    /// A job's events from this index on, as far as this controller has applied the log.
    pub fn events(&self, job: JobId, from: u64) -> Vec<Event> {
        self.state.job(job).map_or_else(Vec::new, |job| job.events.since(from))
    }
}
