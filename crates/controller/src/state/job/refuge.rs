//! Keeps the last checkpoints with a durable or second-zone copy, while newer ones are saved without
//! (`journal/bugs/durable-copy-is-dropped.md`). Only `stencil export --older` ever uses them.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use stencil_protocol::{CheckpointId, CorrelatedLoss};

use crate::state::Job;
use crate::state::parts::fallback::Refuge;

impl Job {
    /// Call it just before a checkpoint with these `risks` becomes the saved one.
    pub(super) fn seek_refuge(&mut self, risks: BTreeSet<CorrelatedLoss>) {
        let before = self.checkpoints.set_risks(risks.clone());
        let added = before.map(|before| &risks - &before).unwrap_or_default();
        if added.is_empty() {
            return;
        }
        let contents = match self.checkpoints.fallback.get() {
            Some(fallback) => fallback.contents.clone(),
            None => self.export_contents().ok(),
        };
        let Some(contents) = contents else { return };
        let mut pages = self.unstored_pages();
        pages.extend(self.checkpoints.unstored_pages.clone());
        self.checkpoints.keep_refuge(Refuge { contents, pages }, added);
    }

    /// Those of the record up to the saved checkpoint.
    pub(super) fn unstored_pages(&self) -> BTreeMap<u64, Bytes> {
        let (record, end) = (&self.history.record, self.history.base.record);
        let numbers = record.stored_pages()..end.div_ceil(record.page_bytes());
        numbers.filter_map(|it| Some((it, record.read(it * record.page_bytes())?))).collect()
    }

    pub(super) fn note_spread(&mut self, id: CheckpointId, risks: BTreeSet<CorrelatedLoss>) {
        if self.checkpoints.replicated().is_some_and(|saved| saved.id == id) {
            self.checkpoints.set_risks(risks);
        }
    }
}
