//! Keeps ordinary checkpoints away from the waits that a driver makes for its kernels' files.
//!
//! The script has no cut there. A checkpoint would come between a launch and the reduction that guards
//! it, and so could hold a blow-up; and an edited script could not find that place in an export.

use serde::{Deserialize, Serialize};
use stencil_checkpoint::Copysets;
use stencil_model::{FileNote, Statement};
use stencil_protocol::Position;

use crate::state::{Applying, Job};

/// Where the sequencer is among such waits, and the checkpoint that waits for it to leave them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Deferral {
    awaited: Awaited,
    checkpoint: Option<Deferred>,
}

/// Whether the driver makes such a wait after the blocks on each side of a place.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Awaited {
    last: bool,
    next: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Deferred {
    copysets: Copysets,
    deadline_ms: u32,
    position: Position,
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    pauses: bool,
}

impl Awaited {
    /// What will hold once the sequencer has passed `statement`.
    pub(super) fn after(self, statement: &Statement) -> Self {
        let Self { last, next } = self;
        match statement {
            Statement::Files(notes) if matches!(notes.last(), Some(FileNote::Awaited(_))) => {
                Self { last, next: true }
            }
            Statement::Block(it) => Self { last: next && !it.ends_iteration, next: false },
            Statement::Fetched(_) | Statement::RestartPoint(_) => Self { last: false, next },
            _ => self,
        }
    }
}

impl Deferral {
    /// Where the checkpoint that waits would have been ordered.
    pub fn position(&self) -> Option<Position> {
        self.checkpoint.as_ref().map(|it| it.position)
    }

    pub(super) fn awaited(&self) -> Awaited {
        self.awaited
    }

    pub(super) fn move_to(&mut self, awaited: Awaited) {
        self.awaited = awaited;
    }

    /// Whether the sequencer has come to the place for the checkpoint that waits.
    pub(super) fn is_due(&self) -> bool {
        self.checkpoint.is_some() && !self.awaited.last
    }

    pub(super) fn cancel(&mut self) {
        self.checkpoint = None;
    }
}

impl Job {
    /// Orders a checkpoint here, or else at the next place where the script itself has a cut.
    pub fn checkpoint_at_next_cut(
        &mut self,
        copysets: Copysets,
        deadline_ms: u32,
        pauses: bool,
        cx: &Applying,
    ) {
        if self.checkpoints.pending.is_none() {
            let position = self.run.next;
            self.run.deferral.checkpoint =
                Some(Deferred { copysets, deadline_ms, position, pauses });
            self.order_deferred_checkpoint(cx);
        }
    }

    pub(super) fn order_deferred_checkpoint(&mut self, cx: &Applying) {
        let is_due = self.run.deferral.is_due();
        if let Some(it) = self.run.deferral.checkpoint.take_if(|_| is_due) {
            self.checkpoint_here(&it.copysets, it.deadline_ms, false, it.pauses, cx);
        }
    }
}
