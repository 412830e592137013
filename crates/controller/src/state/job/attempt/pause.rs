//! Stops a job at a checkpoint until that is saved (`journal/pausing.md`).

use stencil_checkpoint::Copysets;
use stencil_protocol::CheckpointId;

use crate::state::{Applying, Job};

impl Job {
    /// Orders a checkpoint here, unless one is pending. If the job `pauses`, it stops there.
    pub fn checkpoint_here(
        &mut self,
        copysets: &Copysets,
        deadline_ms: u32,
        is_whole: bool,
        pauses: bool,
        cx: &Applying,
    ) {
        let pauses = pauses && self.checkpoints.manifest.pending().is_none();
        self.checkpoint(copysets, deadline_ms, is_whole, cx);
        if pauses {
            self.run.paused_for = self.checkpoints.manifest.pending();
        }
    }

    /// Whether no statement has been sequenced behind the pending checkpoint, nor will be while it is pending.
    pub fn is_paused_for_save(&self) -> bool {
        self.has_paused_for(self.checkpoints.manifest.pending())
    }

    /// Whether this attempt has stood still throughout that checkpoint, and has paused for none since.
    pub fn has_paused_for(&self, checkpoint: Option<CheckpointId>) -> bool {
        checkpoint.is_some() && self.run.paused_for == checkpoint
    }

    /// Lets the job go on beside the pending checkpoint, since that may never be saved.
    pub fn end_pause(&mut self) {
        self.run.paused_for.take_if(|it| Some(*it) == self.checkpoints.manifest.pending());
    }

    /// The earliest time at which any of its unsaved work can have been done.
    pub fn unsaved_from_ms(&self) -> u64 {
        self.checkpoints.saved.as_ref().map_or(self.started_ms, |saved| {
            let paused = Some(saved.id).filter(|&it| self.has_paused_for(Some(it)));
            paused.and_then(|it| self.events.save_time_ms(it)).unwrap_or(saved.began_ms)
        })
    }
}
