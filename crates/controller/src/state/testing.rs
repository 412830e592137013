//! What must hold of the replicated state between any two commands.
//!
//! The simulator checks all of it after every command. A running controller does not, since a broken
//! invariant would stop every controller at the same entry of the log, and again at each restart.

use std::sync::Arc;

use super::{Batch, Job, State};

impl Job {
    /// The first invariant that does not hold, if any. It costs O(ranks + batches).
    pub fn broken_invariant(&self, state: &State) -> Option<&'static str> {
        let (run, history, allocation, placement) =
            (&self.run, &self.history, &self.allocation, &self.placement);
        let (checkpoints, manifest) = (&self.checkpoints, &self.checkpoints.manifest);
        let marks = [history.base, run.committed_mark, run.sequenced, history.head];
        let saved_at =
            self.checkpoints.saved.as_ref().map(|saved| saved.mark.statement).unwrap_or_default();
        let [saved, pending] =
            [&self.checkpoints.saved, &checkpoints.pending].map(|it| it.as_ref().map(|it| it.id));
        let follow = |end, batch: &Arc<Batch>| (batch.from == end).then_some(batch.until);
        let ends = run.batches.iter().try_fold(run.committed, follow);
        let mut held = allocation.iter().map(|(_, it)| &it.info.name).chain(allocation.spares());
        let is_own = |name| state.holder(name).is_some_and(|holder| holder.id == self.id);
        let is_placed = || placement.ranks().eq(allocation.staying().map(|(id, _)| id));
        let invariants = [
            (self.outcome().is_none(), "a live job has no outcome"),
            (
                self.is_running() == (allocation.iter().len() > 0),
                "a job has ranks just while it runs",
            ),
            (held.all(is_own), "no two jobs hold one worker"),
            (!run.placed || is_placed(), "the ranks that stay are those with shares"),
            (marks.is_sorted_by_key(|it| it.statement), "the marks are in order"),
            (run.committed_mark.statement <= self.committed.statement, "commits are reported"),
            (ends == Some(run.next), "batches cover the orders that are not committed"),
            (saved_at == history.base.statement, "history begins at the checkpoint"),
            (saved == manifest.saved(), "the manifest agrees on what is saved"),
            (pending == manifest.pending(), "the manifest agrees on what is pending"),
        ];
        let broken = invariants.into_iter().find(|(holds, _)| !holds);
        broken.map(|(_, invariant)| invariant).or_else(|| manifest.broken_invariant())
    }
}
