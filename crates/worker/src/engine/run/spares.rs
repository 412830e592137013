//! Foresees which [spare buffers](crate::engine::spares) an order will need.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use stencil_model::PartitionId;

use super::Run;
use crate::engine::Action;
use crate::engine::spares::Need;
use crate::engine::tape::Work;

/// Smaller buffers come from memory that is in use anyway. A spare that is finished too late is held
/// for a moment beside the buffer that took its place, so large ones could exhaust the memory.
const SPARE_BYTES: RangeInclusive<usize> = 16 << 10..=32 << 20;

impl Run {
    /// Asks for a spare in each of `partitions`, for the order that is being unrolled, of each field
    /// that the launches on the tape write everywhere. Arriving fields are never `shared`.
    pub(super) fn prefault(&mut self, partitions: Vec<PartitionId>, shared: bool) {
        let (context, mut written) = (&self.context, BTreeMap::new());
        for step in self.tape.from(self.tape.first()) {
            if let Work::Launch(launch, _) = &step.work
                && launch.over.is_none()
            {
                let sharer = context.loaded(launch.kernel).and_then(|kernel| kernel.sharer());
                written.extend(launch.writes.iter().map(|&it| (it, sharer.filter(|_| shared))));
            }
        }
        let mut needs = Vec::new();
        for partition in partitions {
            needs.extend(written.iter().filter_map(|(&field, &sharer)| {
                let bytes = context.schema.stored_bytes(field, partition)?;
                SPARE_BYTES.contains(&bytes).then_some(Need { partition, field, bytes, sharer })
            }));
        }
        if !needs.is_empty() {
            let position = self.unroller.stamp.tick.position;
            self.outbox.push(Action::Prefault(context.spares.expect(position, needs)));
        }
    }
}
