//! Keeps the last checkpoint with a durable or second-zone copy, while newer ones are saved without
//! (`journal/bugs/durable-copy-is-dropped.md`). Only `stencil export --older` ever uses it.

use std::collections::BTreeSet;

use stencil_protocol::{CheckpointId, CorrelatedLoss};

use crate::state::Job;
use crate::state::parts::fallback::Refuge;

impl Job {
    /// Call it just before a checkpoint with these `risks` becomes the saved one.
    pub(super) fn seek_refuge(&mut self, risks: BTreeSet<CorrelatedLoss>) {
        let before = self.checkpoints.set_risks(risks.clone());
        let added = before.map(|before| &risks - &before).unwrap_or_default();
        if added.is_empty() || self.checkpoints.refuge.is_some() {
            return;
        }
        let contents = match self.checkpoints.fallback.get() {
            Some(fallback) => fallback.contents.clone(),
            None => self.export_contents().ok(),
        };
        let Some(contents) = contents else { return };
        let (record, exported) = (&self.history.record, contents.description.record.iter());
        let numbers =
            exported.flat_map(|it| it.pages_below(it.bytes.div_ceil(record.page_bytes())));
        let pages =
            numbers.filter_map(|it| Some((it, record.read(it * record.page_bytes())?))).collect();
        self.checkpoints.keep_refuge(Refuge { contents, pages }, added);
    }

    pub(super) fn note_spread(&mut self, id: CheckpointId, risks: BTreeSet<CorrelatedLoss>) {
        if self.checkpoints.replicated().is_some_and(|saved| saved.id == id) {
            self.checkpoints.set_risks(risks);
        }
    }
}
