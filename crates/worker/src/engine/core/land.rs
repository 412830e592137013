//! Hides land from a task that reads halos (`journal/land.md`).
//!
//! A kernel may write anything on land, and a later task that reads the field without halos sees
//! it. So land is made zero in place while a task reads the field's halos, and restored afterwards.

use stencil_model::{Buffer, FieldId, Schema};

use crate::engine::partition::Partition;

/// What the running task's read-only fields held on land, or in the padded margins of a band. It is
/// empty between tasks.
#[derive(Default)]
pub struct HiddenLand {
    /// The field, offset and length of each run of `bytes`.
    runs: Vec<(FieldId, usize, usize)>,
    bytes: Buffer,
}

impl HiddenLand {
    pub fn keep(&mut self, field: FieldId, offset: usize, bytes: &[u8]) {
        self.runs.push((field, offset, bytes.len()));
        self.bytes.append(bytes);
    }

    pub fn restore(&mut self, partition: &mut Partition, schema: &Schema) {
        let mut rest = &self.bytes[..];
        for (field, offset, len) in self.runs.drain(..) {
            let kept = rest.split_off(..len).expect("each run's bytes were kept");
            partition.field_mut(field, schema)[offset..][..len].copy_from_slice(kept);
        }
        self.bytes.clear();
    }
}
