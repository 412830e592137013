//! A worker's place for one partition.

use std::collections::VecDeque;

use stencil_placement::Arrival;
use stencil_protocol::worker::PartitionLoad;

use crate::engine::inbox::Inbox;
use crate::engine::partition::Partition;
use crate::engine::partition_transfer::IncomingPartition;
use crate::engine::stages::StageCosts;
use crate::engine::tape::{Cursor, Stamp};

/// It outlasts the partition's stay at both ends: halos can come before the partition does, and a
/// partition can be due back before it has left.
#[derive(Default)]
pub struct Slot {
    pub state: State,
    /// `None` while it is away or running.
    pub partition: Option<Box<Partition>>,
    pub inbox: Inbox,
    pub stages: StageCosts,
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
    /// It waits for this many halos with this stamp.
    Receiving(Stamp, usize),
    /// It is in the ready queue.
    Ready,
    /// A core has it, at this step. This is what it cost and held before.
    Running(Cursor, PartitionLoad),
}

pub struct Expected {
    pub arrival: Arrival,
    /// The patch.
    pub stamp: Stamp,
    /// The step after the patch.
    pub cursor: Cursor,
}

impl Slot {
    /// What the partition costs, if it is here.
    pub fn load(&self) -> Option<PartitionLoad> {
        match self.state {
            State::Running(_, load) => Some(load),
            _ => self.partition.as_deref().map(Partition::load),
        }
    }

    pub fn is_unused(&self) -> bool {
        self.state == State::Away
            && self.inbox.is_empty()
            && self.expected.is_empty()
            && self.incoming_partitions.is_empty()
    }
}
