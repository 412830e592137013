//! The live moves of which this worker is the source.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use stencil_model::PartitionId;
use stencil_protocol::live_move::{FromShadow, ShadowId};
use stencil_protocol::{MemberId, Position};

use crate::engine::partition::Partition;
use crate::engine::tape::Stamp;

/// Replies may come twice, so each only ever moves a copy forwards.
#[derive(Default)]
pub struct Outgoing {
    copies: BTreeMap<ShadowId, Copy>,
    /// Those whose partitions have reached their order, and wait for a snapshot.
    queue: VecDeque<ShadowId>,
    /// The one whose snapshot is on its way. Each costs memory, and together they are no faster.
    sending: Option<ShadowId>,
    /// The latest wave, and its copies that have neither caught up nor been given up.
    wave: Option<Position>,
    unsettled: BTreeSet<ShadowId>,
    is_reported: bool,
    disposals: VecDeque<Departed>,
}

struct Copy {
    to: MemberId,
    phase: Phase,
}

enum Phase {
    Behind,
    CaughtUp,
    /// The partition has reached the patch. A core sends the last input, and then `kept` has it.
    Switching {
        kept: Option<Departed>,
        is_adopted: Option<bool>,
    },
}

/// A partition that has left the tape.
pub struct Departed {
    pub partition: Box<Partition>,
    /// The patch that moved it.
    pub stamp: Stamp,
    /// Where it must still be sent, if its shadow was not adopted.
    pub owed_to: Option<MemberId>,
}

impl Outgoing {
    /// Takes the order at `wave`, which names these partitions and their destinations.
    pub fn on_wave(&mut self, wave: Position, moves: &[(PartitionId, MemberId)]) {
        (self.wave, self.is_reported) = (Some(wave), false);
        self.unsettled.clear();
        for &(partition, to) in moves {
            self.copies.insert(ShadowId { wave, partition }, Copy { to, phase: Phase::Behind });
            self.unsettled.insert(ShadowId { wave, partition });
        }
    }

    /// Notes that a partition has reached a wave's order. Returns its destination, if it has one.
    pub fn on_reached(&mut self, id: ShadowId) -> Option<MemberId> {
        let to = self.copies.get(&id)?.to;
        self.queue.push_back(id);
        Some(to)
    }

    /// The copy whose snapshot should be taken now, if any.
    pub fn snapshot_due(&mut self) -> Option<ShadowId> {
        while self.queue.pop_front_if(|id| !self.copies.contains_key(id)).is_some() {}
        self.queue.front().copied().filter(|_| self.sending.is_none())
    }

    /// Notes that the snapshot that was due has been taken.
    pub fn on_snapshot(&mut self) {
        self.sending = self.queue.pop_front();
    }

    /// Whether the shadow may still be used.
    pub fn has(&self, id: ShadowId) -> bool {
        self.copies.contains_key(&id)
    }

    pub fn on_reply(&mut self, id: ShadowId, reply: FromShadow) {
        self.sending.take_if(|sending| *sending == id);
        let Some(copy) = self.copies.get_mut(&id) else { return };
        match (reply, &mut copy.phase) {
            (FromShadow::CaughtUp, Phase::Behind) => {
                copy.phase = Phase::CaughtUp;
                self.unsettled.remove(&id);
            }
            (FromShadow::Adopted | FromShadow::Dropped(_), Phase::Switching { is_adopted, .. }) => {
                is_adopted.get_or_insert(reply == FromShadow::Adopted);
                self.conclude(id);
            }
            (FromShadow::Dropped(_), _) => self.forget(id),
            _ => {}
        }
    }

    /// Notes that a patch sends the partition to `to`. Returns whether its shadow is to be used.
    pub fn begin_switch(&mut self, id: ShadowId, to: MemberId) -> bool {
        let is_ready = |copy: &&mut Copy| copy.to == to && matches!(copy.phase, Phase::CaughtUp);
        let copy = self.copies.get_mut(&id).filter(is_ready);
        copy.map(|copy| copy.phase = Phase::Switching { kept: None, is_adopted: None }).is_some()
    }

    /// Keeps a partition whose last input has been sent, until its shadow has been judged.
    pub fn keep(&mut self, id: ShadowId, partition: Box<Partition>, stamp: Stamp) {
        if let Some(Copy { to, phase: Phase::Switching { kept, .. } }) = self.copies.get_mut(&id) {
            *kept = Some(Departed { partition, stamp, owed_to: Some(*to) });
            self.conclude(id);
        }
    }

    /// Gives up a copy.
    pub fn forget(&mut self, id: ShadowId) {
        self.copies.remove(&id);
        self.unsettled.remove(&id);
        self.sending.take_if(|sending| *sending == id);
    }

    /// How many partitions wait for a core to send or free them.
    pub fn ready(&self) -> usize {
        self.disposals.len()
    }

    pub fn take_disposal(&mut self) -> Option<Departed> {
        self.disposals.pop_front()
    }

    /// The latest wave, if it waits for nothing here and the leader has not been told so.
    pub fn take_report(&mut self) -> Option<Position> {
        let wave = self.wave.filter(|_| self.unsettled.is_empty() && !self.is_reported)?;
        self.is_reported = true;
        Some(wave)
    }

    pub fn on_new_leader(&mut self) {
        self.is_reported = false;
    }

    fn conclude(&mut self, id: ShadowId) {
        if let Some(copy) = self.copies.get_mut(&id)
            && let Phase::Switching { kept, is_adopted: Some(is_adopted) } = &mut copy.phase
            && let Some(mut departed) = kept.take()
        {
            departed.owed_to.take_if(|_| *is_adopted);
            self.disposals.push_back(departed);
            self.forget(id);
        }
    }
}
