//! A worker's place for one partition.

use std::collections::VecDeque;

use stencil_placement::Arrival;

use crate::engine::TaskKind;
use crate::engine::inbox::Inbox;
use crate::engine::load::Load;
use crate::engine::partition::Partition;
use crate::engine::partition_times::PartitionTimes;
use crate::engine::partition_transfer::IncomingPartition;
use crate::engine::tape::{Cursor, Stamp};

/// It outlasts the partition's stay at both ends: halos can come before the partition does, and a
/// partition can be due back before it has left.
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
    /// By the stamp of the patch that moves it.
    pub incoming_partitions: Vec<(Stamp, IncomingPartition)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum State {
    #[default]
    Away,
    /// It is listed in `woken`.
    Woken,
    /// It is listed in `parked`.
    Parked,
    /// It is listed in `idle`. Its cursor means nothing until a new step wakes it.
    Idle,
    /// It waits for this many halos with this stamp.
    Receiving(Stamp, usize),
    /// It is in the ready queue, for this task.
    Ready(TaskKind),
    /// A core has it, at this step.
    Running(Cursor),
}

pub struct Expected {
    pub arrival: Arrival,
    /// The patch.
    pub stamp: Stamp,
    /// The step after the patch.
    pub cursor: Cursor,
}

impl Slot {
    pub fn is_unused(&self) -> bool {
        self.state == State::Away
            && self.inbox.is_empty()
            && self.expected.is_empty()
            && self.incoming_partitions.is_empty()
    }
}
