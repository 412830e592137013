//! A worker's part in moving partitions without stopping them (`journal/live-moves.md`).
//!
//! At the source, [`Outgoing`] sends one [`Snapshot`] at a time, and the partition's [`Recorder`]
//! then forwards what each task reads. At the destination, [`Shadows`] runs those tasks again.
//! A shadow is on no tape: it sends no halos, and its terms go into no reduction.
//!
//! Nothing depends on a shadow. The source keeps the partition until the destination has found the
//! shadow's fields equal to it, and otherwise sends it whole.

mod outgoing;
mod recorder;
mod shadows;
mod snapshot;

use stencil_protocol::live_move::{MoveTuning, ShadowId};

pub use self::outgoing::{Departed, Outgoing};
pub use self::recorder::{Recorder, Switch};
pub use self::shadows::Shadows;
pub use self::snapshot::Snapshot;

const TUNING: MoveTuning = MoveTuning::DEFAULT;

/// Whom a core's task is for.
#[derive(Default)]
pub enum Duty {
    /// A partition on the tape.
    #[default]
    Partition,
    /// This shadow, which runs a launch again.
    Replay(ShadowId),
    /// This shadow, which is compared with its partition at the patch.
    Verify(ShadowId, Box<Switch>),
    /// A partition that has left the tape. It is sent whole if the task has a destination, and freed.
    Dispose,
}
