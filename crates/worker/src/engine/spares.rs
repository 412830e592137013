//! Memory for a run's first checkpoint, which is touched beforehand (`journal/job-start.md`).
//!
//! A field that changes while it is being saved is copied. Later checkpoints reuse that memory, but the
//! first needs new pages, and on a virtual machine those can take ten times as long as the copy.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use stencil_model::{Buffer, FieldId, PartitionId};

use super::transfer::pages::EagerRelease;

/// A buffer that the checkpoint will need.
#[derive(Debug)]
pub struct Need {
    pub partition: PartitionId,
    pub field: FieldId,
    pub bytes: usize,
    /// Moves it to the kind of memory that the field's kernels use.
    pub sharer: Option<fn(&mut Buffer, FieldId)>,
}

/// One run's spare buffers. No field has both a spare and a second copy of its own.
#[derive(Default)]
pub struct Spares(Mutex<State>);

#[derive(Default)]
struct State {
    /// For each partition that is expected at the checkpoint, the buffers that are ready.
    ready: BTreeMap<PartitionId, BTreeMap<FieldId, Buffer>>,
    fetched: BTreeSet<FieldId>,
    /// Set while there is no room for spares, nor for the allocator to keep what is freed.
    shortage: Option<EagerRelease>,
}

impl State {
    fn place_for(&mut self, need: &Need) -> Option<&mut BTreeMap<FieldId, Buffer>> {
        self.ready.get_mut(&need.partition).filter(|_| !self.fetched.contains(&need.field))
    }
}

impl Spares {
    /// The work that would meet these `needs`.
    pub fn expect(self: &Arc<Self>, needs: Vec<Need>) -> Prefault {
        self.0.lock().ready.extend(needs.iter().map(|need| (need.partition, BTreeMap::new())));
        Prefault { spares: Arc::downgrade(self), needs }
    }

    /// A fetch leaves the field with a second copy, so it needs no spares.
    pub fn on_fetch(&self, field: FieldId) {
        let mut state = self.0.lock();
        if state.fetched.insert(field) {
            state.ready.values_mut().for_each(|ready| drop(ready.remove(&field)));
        }
    }

    /// Says whether the halos leave too little room for the next checkpoint to copy every field.
    pub fn set_lacks_room(&self, lacks_room: bool) {
        self.0.lock().shortage = lacks_room.then(EagerRelease::begin);
    }

    /// What is ready for a partition that has reached a checkpoint, or leaves. It gets no more.
    /// `None` means that there is no room for spares.
    pub fn take(&self, partition: PartitionId) -> Option<BTreeMap<FieldId, Buffer>> {
        let mut state = self.0.lock();
        Some(state.ready.remove(&partition).unwrap_or_default())
            .filter(|_| state.shortage.is_none())
    }
}

/// Work for a thread that runs no tasks. Nothing waits for it, so it may be late or never be done.
#[derive(Debug)]
pub struct Prefault {
    spares: Weak<Spares>,
    needs: Vec<Need>,
}

impl Prefault {
    /// Makes each buffer that is still wanted.
    pub fn run(self) {
        for need in self.needs {
            let Some(spares) = self.spares.upgrade() else { return };
            if spares.0.lock().place_for(&need).is_none() {
                continue;
            }
            // Unlike `zeroed`, this writes to every page.
            let mut buffer = Buffer::reserved(need.bytes);
            buffer.resize(need.bytes);
            need.sharer.inspect(|share| share(&mut buffer, need.field));
            spares.0.lock().place_for(&need).map(|ready| ready.insert(need.field, buffer));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_kept_for_a_fetched_field_or_a_partition_that_has_passed() {
        let spares = Arc::<Spares>::default();
        let need = |(id, field)| Need {
            partition: PartitionId(id),
            field: FieldId(field),
            bytes: 9,
            sharer: None,
        };
        let prefault = spares.expect([(0, 2), (1, 0), (1, 1), (1, 2)].map(need).into());
        assert!(spares.take(PartitionId(0)).unwrap().is_empty());
        spares.on_fetch(FieldId(0));
        prefault.run();
        spares.on_fetch(FieldId(1));
        assert_eq!(spares.take(PartitionId(1)), Some([(FieldId(2), Buffer::zeroed(9))].into()));
        assert!(spares.0.lock().ready.is_empty());
    }
}
