//! How much memory a job's declared fields take, and whether some workers can hold them.

use serde::{Deserialize, Serialize};
use stencil_model::{FieldId, PartitionId, Structure};

/// The state that a job has declared. Lists and messages are left out, since only kernels know
/// their size. Tiles of one field count as equal, although they may differ by a row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Footprint {
    /// In all partitions together.
    pub bytes: u64,
    /// How many there are.
    pub partitions: u64,
    fields: usize,
}

impl Footprint {
    /// Takes time in proportion to the fields, whatever the number of partitions.
    pub fn of(structure: &Structure) -> Self {
        let (schema, partitions) = (structure.schema(), structure.partitions().len() as u64);
        let bytes_of = |id: FieldId| {
            let bytes_in = |partition| schema.stored_bytes(id, partition).unwrap_or(0) as u64;
            if let Some((_, grid)) = schema.tiled(id) {
                let last = PartitionId(grid.count().saturating_sub(1) as u32);
                let smallest = bytes_in(PartitionId(0)).min(bytes_in(last));
                return smallest.saturating_mul(partitions.min(grid.count()));
            } else if let Some((meshed, _)) = schema.meshed(id) {
                return meshed
                    .shape
                    .iter()
                    .copied()
                    .fold(meshed.dtype.bytes() as u64, u64::saturating_mul);
            }
            bytes_in(PartitionId(0)).saturating_mul(partitions)
        };
        let fields = schema.fields.len();
        let bytes = (0..fields as u32).map(FieldId).map(bytes_of).fold(0, u64::saturating_add);
        Self { bytes, partitions, fields }
    }

    /// What each partition is taken to hold.
    pub fn partition_bytes(self) -> u64 {
        self.bytes / self.partitions.max(1)
    }

    /// Whether workers that may hold this much each have room for every partition, whole. As in
    /// placement, zero means no limit.
    pub fn fits(self, memories: impl IntoIterator<Item = u64>) -> bool {
        let room = |memory: u64| match memory {
            0 => u64::MAX,
            _ => memory.checked_div(self.partition_bytes()).unwrap_or(u64::MAX),
        };
        memories.into_iter().map(room).fold(0, u64::saturating_add) >= self.partitions
    }

    /// Whether it is no larger than `other`, in all and in each partition.
    pub fn is_within(self, other: Self) -> bool {
        self.bytes <= other.bytes && self.partition_bytes() <= other.partition_bytes()
    }

    /// The footprint of `structure`, unless it has declared nothing beyond this one.
    pub fn changed_in(self, structure: &Structure) -> Option<Self> {
        let size = (structure.schema().fields.len(), structure.partitions().len() as u64);
        (size != (self.fields, self.partitions)).then(|| Self::of(structure))
    }
}
