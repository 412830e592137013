//! The invariants of a [`Manifest`], which only tests and the simulator check.

use std::collections::BTreeSet;

use super::Manifest;

impl Manifest {
    /// The first of its invariants that does not hold.
    pub fn broken_invariant(&self) -> Option<&'static str> {
        if !self.cuts.keys().eq(&self.used_checkpoints()) {
            return Some("a manifest knows the shards of exactly the checkpoints that it uses");
        }
        if self.saved_fields().count() != BTreeSet::from_iter(self.saved_fields()).len() {
            return Some("each saved field is in one bundle");
        }
        let is_ordered = self.sources.values().all(|&id| Some(id) <= self.saved)
            && self.pending().is_none_or(|id| self.saved < Some(id))
            && self.saved.max(self.pending()) < Some(self.next);
        (!is_ordered).then_some("checkpoint ids rise from inherited to saved, pending and next")
    }
}
