//! The invariants of [`Ranks`], which only tests and the simulator check.

use super::*;

impl Ranks {
    /// The first invariant that does not hold. Each compares a running count with a fresh one.
    pub fn broken_invariant(&self, job: &Job) -> Option<&'static str> {
        let unconnected = self.views.iter().filter(|(_, view)| view.conn.is_none());
        let bytes = self.views.values().map(|view| view.state_bytes).fold(0, u64::wrapping_add);
        let behind = self.owed.first_key_value().map_or(0, |(_, &(_, ranks))| ranks);
        let invariants = [
            (
                self.views.keys().copied().eq(job.allocation.iter().map(|it| it.0)),
                "each rank has a view",
            ),
            (unconnected.map(|it| it.0).eq(self.absent.keys()), "a rank with no session is absent"),
            (bytes == self.state_bytes, "the job's state is that of its ranks"),
            (self.finished() <= job.run.next, "no rank is beyond the orders"),
            (
                self.finished() < job.run.committed || self.hindmost(job).len() == behind,
                "the watermark waits for the hindmost ranks",
            ),
        ];
        invariants.into_iter().find(|(holds, _)| !holds).map(|(_, invariant)| invariant)
    }
}
