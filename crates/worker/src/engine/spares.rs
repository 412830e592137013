//! Memory that is touched in the background, before the order that needs it (`journal/job-start.md`).
//!
//! A run's first checkpoint copies fields into new memory, and so does a patch. On a virtual machine
//! the first touch can take ten times as long as the copy, and all partitions would wait for it.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use stencil_model::{Buffer, FieldId, PartitionId};
use stencil_protocol::Position;

/// A buffer that an order will need.
#[derive(Debug)]
pub struct Need {
    pub partition: PartitionId,
    pub field: FieldId,
    pub bytes: usize,
    /// Moves it to the kind of memory that the field's kernels use.
    pub sharer: Option<fn(&mut Buffer)>,
}

type Ready = Vec<(FieldId, Buffer)>;

/// The buffers that are ready, for each order and each partition that has yet to reach it.
#[derive(Default)]
pub struct Spares(Mutex<BTreeMap<(Position, PartitionId), Ready>>);

impl Spares {
    /// The work that would meet the `needs` of the order at `position`.
    pub fn expect(self: &Arc<Self>, position: Position, needs: Vec<Need>) -> Prefault {
        self.0.lock().extend(needs.iter().map(|need| ((position, need.partition), Vec::new())));
        Prefault { spares: Arc::downgrade(self), position, needs }
    }

    /// What is ready for a partition that has reached that order. No more is made for it.
    pub fn take(&self, position: Position, partition: PartitionId) -> Ready {
        self.0.lock().remove(&(position, partition)).unwrap_or_default()
    }
}

/// Work for a thread that runs no tasks. Nothing waits for it, so it may be late or never be done.
#[derive(Debug)]
pub struct Prefault {
    spares: Weak<Spares>,
    position: Position,
    needs: Vec<Need>,
}

impl Prefault {
    /// Makes each buffer that is still wanted.
    pub fn run(self) {
        for Need { partition, field, bytes, sharer } in self.needs {
            let Some(spares) = self.spares.upgrade() else { return };
            let key = (self.position, partition);
            if spares.0.lock().contains_key(&key) {
                // Unlike `zeroed`, this writes to every page.
                let mut buffer = Buffer::reserved(bytes);
                buffer.resize(bytes);
                sharer.inspect(|share| share(&mut buffer));
                spares.0.lock().entry(key).and_modify(|ready| ready.push((field, buffer)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_kept_for_a_partition_that_has_passed_the_order() {
        let (spares, position) = (Arc::<Spares>::default(), Position(3));
        let need =
            |id| Need { partition: PartitionId(id), field: FieldId(2), bytes: 9, sharer: None };
        let prefault = spares.expect(position, vec![need(0), need(1)]);
        assert_eq!(spares.take(position, PartitionId(0)), []);
        prefault.run();
        assert_eq!(spares.take(position, PartitionId(1)), [(FieldId(2), Buffer::zeroed(9))]);
        assert!(spares.0.lock().is_empty());
    }
}
