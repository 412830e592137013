//! A worker's place for one partition.

use std::collections::VecDeque;

use stencil_placement::Arrival;

use crate::engine::TaskKind;
use crate::engine::inbox::Inbox;
use crate::engine::load::Load;
use crate::engine::partition::Partition;
use crate::engine::partition_times::PartitionTimes;
use crate::engine::tape::{Cursor, Stamp};
use crate::engine::transfer::ArrivedPartition;

/// A slot can exist while its partition is on another worker. Halos may arrive before the partition
/// does, and a later patch may already have ordered a departing partition back.
#[derive(Default)]
pub struct Slot {
    pub state: State,
    /// `None` while it is away or running.
    pub partition: Option<Box<Partition>>,
    pub inbox: Inbox,
    pub times: PartitionTimes,
    /// The partition's term in the worker's load, as of its last walk.
    pub load: Load,
    /// Its arrivals on the tape, earliest first.
    pub expected: VecDeque<Expected>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum State {
    /// It is on another worker, or on its way here.
    #[default]
    Away,
    /// It may be able to take another step, and is listed in `woken`.
    Woken,
    /// It waits for a reduced value, and is listed in `parked`.
    Parked,
    /// No step on the tape concerns it, and it is listed in `idle`. The next one that does will
    /// set its cursor.
    Idle,
    /// It waits for this many halos with this stamp.
    Receiving(Stamp, usize),
    /// It is in the ready queue, for this task.
    Ready(TaskKind),
    /// A core has it, at this step.
    Running(Cursor),
}

/// An arrival that a patch has ordered.
pub struct Expected {
    pub arrival: Arrival,
    /// The stamp of that patch.
    pub stamp: Stamp,
    /// The step after the patch.
    pub cursor: Cursor,
    /// The partition's contents, once another worker has sent them.
    pub contents: Option<Box<ArrivedPartition>>,
}

impl Slot {
    pub fn is_unused(&self) -> bool {
        self.state == State::Away && self.inbox.is_empty() && self.expected.is_empty()
    }
}
