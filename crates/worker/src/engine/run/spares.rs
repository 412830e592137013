//! Foresees which [spare buffers](crate::engine::spares) a first checkpoint will need.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use super::Run;
use crate::engine::Action;
use crate::engine::spares::Need;
use crate::engine::tape::{Audience, Work};

/// Smaller buffers come from memory that is in use anyway. A spare that is finished too late is held
/// for a moment beside the buffer that took its place, so large ones could exhaust the memory.
const SPARE_BYTES: RangeInclusive<usize> = 16 << 10..=32 << 20;

impl Run {
    /// Asks for spares of the fields that the launches on the tape write in every partition, unless the
    /// run has asked already, has had a checkpoint, or has no room to copy them all.
    pub(super) fn prepare_for_checkpoint(&mut self) {
        if !std::mem::take(&mut self.lacks_spares) || self.review_room() > 0 {
            return;
        }
        let (context, mut written) = (&self.context, BTreeMap::new());
        for step in self.tape.from(self.tape.first()) {
            if let Work::Launch(launch, _) = &step.work
                && launch.over.is_none()
            {
                let sharer = context.loaded(launch.kernel).and_then(|kernel| kernel.sharer());
                written.extend(launch.writes.iter().map(|&it| (it, sharer)));
            }
        }
        let mut needs = Vec::new();
        for &partition in self.unroller.audiences.partitions(Audience::Everybody) {
            needs.extend(written.iter().filter_map(|(&field, &sharer)| {
                let bytes = context.schema.stored_bytes(field, partition)?;
                SPARE_BYTES.contains(&bytes).then_some(Need { partition, field, bytes, sharer })
            }));
        }
        if !needs.is_empty() {
            self.outbox.push(Action::Prefault(context.spares.expect(needs)));
        }
    }
}
