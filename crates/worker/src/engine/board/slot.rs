//! A worker's place for one partition.

use std::sync::Arc;
use std::time::Duration;

use crossbeam_utils::CachePadded;
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use stencil_model::PartitionId;

use crate::engine::TaskKind;
use crate::engine::inbox::Inbox;
use crate::engine::load::Load;
use crate::engine::partition::Partition;
use crate::engine::partition_times::PartitionTimes;
use crate::engine::tape::{Cursor, Stamp};

/// A slot can exist while its partition is on another worker. Halos may arrive before the partition
/// does, and a later patch may already have ordered a departing partition back.
///
/// The fields that neighbours touch come last, so that they share cache lines with the lock.
#[derive(Default)]
#[repr(C)]
pub struct Slot {
    pub home: usize,
    /// `None` while it is away or running.
    pub partition: Option<Box<Partition>>,
    pub times: PartitionTimes,
    /// The partition's load as of its last walk, and as it last told a tally.
    pub load: Load,
    pub counted_load: Load,
    /// The time of its tasks since then.
    pub uncounted_busy: Duration,
    pub state: State,
    /// The core in whose queue it waits for its next task. That is its home, except after a long task.
    pub core: usize,
    pub inbox: Inbox,
}

impl Slot {
    /// The partition's terms for a tally, now that its load is `load`: the time of its tasks since
    /// the last one, and the changes in its load.
    pub fn take_terms(&mut self, load: Load) -> [u64; 3] {
        let before = std::mem::replace(&mut self.counted_load, load);
        [
            std::mem::take(&mut self.uncounted_busy).as_nanos() as u64,
            load.iteration_ns.wrapping_sub(before.iteration_ns),
            load.state_bytes.wrapping_sub(before.state_bytes),
        ]
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum State {
    /// It is on another worker, or on its way here.
    #[default]
    Away,
    /// It may be able to take another step, and is in a queue.
    Woken,
    /// It waited for a reduced value at its last walk.
    Parked,
    /// No step on the tape concerned it at its last walk.
    Idle,
    /// It waits for this many halos with this stamp.
    Receiving(Stamp, usize),
    /// It is in a queue, for this task.
    Ready(TaskKind),
    /// A core has it, at this step.
    Running(Cursor),
    /// It has stopped at a patch that takes it away, and waits for the run to do that.
    Departing,
}

pub type SharedSlot = Arc<CachePadded<Mutex<Slot>>>;

/// The slots of the partitions that are here or on their way.
#[derive(Default)]
pub struct Slots(CachePadded<RwLock<FxHashMap<PartitionId, SharedSlot>>>);

impl Slots {
    /// The partition's slot, which is made if it has none.
    pub fn get(&self, id: PartitionId) -> SharedSlot {
        let known = self.0.read().get(&id).cloned();
        known.unwrap_or_else(|| self.0.write().entry(id).or_default().clone())
    }

    pub fn remove(&self, id: PartitionId) {
        self.0.write().remove(&id);
    }

    /// Shows `look` every slot, in no particular order.
    pub fn visit(&self, mut look: impl FnMut(PartitionId, &Slot)) {
        self.0.read().iter().for_each(|(&id, slot)| look(id, &slot.lock()));
    }

    pub fn clear(&self) {
        *self.0.write() = FxHashMap::default();
    }
}

/// The slots that one core has used, so that it finds them without writing to shared memory.
///
/// A slot is removed only when no arrival is expected, and the cache is cleared before the core sees
/// a later patch. So a partition that has come back is never sought in its old slot.
#[derive(Default)]
pub struct SlotCache(FxHashMap<PartitionId, SharedSlot>);

impl SlotCache {
    pub fn get(&mut self, slots: &Slots, id: PartitionId) -> &Mutex<Slot> {
        self.0.entry(id).or_insert_with(|| slots.get(id))
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}
