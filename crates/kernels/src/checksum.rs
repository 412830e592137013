//! The built-in kernel that lets a replay be compared with data that has left the job.
//!
//! It adds up a hash of each partition's data in an ordinary exact sum. The controllers record every
//! reduced value and compare it with each replay's, so no placement or recovery can hide a change.

use stencil_model::{KernelError, PartitionId, Task};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Hashes are cut to this many bits, so that the sum of 2^17 of them is still exact in a float.
const BITS: u32 = 36;

/// What `data` adds to a checksum, when it belongs to `partition`.
pub fn term(data: &[u8], partition: PartitionId) -> f64 {
    (xxh3_64_with_seed(data, partition.0.into()) >> (u64::BITS - BITS)) as f64
}

/// Contributes a hash of the fields that it reads. It skips the partitions that do not lie between
/// its two parameters.
pub(crate) fn run(task: &mut Task<'_>) -> Result<(), KernelError> {
    let ([first, last], [_]) = (task.params, &*task.reductions) else {
        return Err("it takes two partitions, and has one reduction".into());
    };
    let partition = task.partition;
    if (first.i64()..=last.i64()).contains(&partition.0.into()) {
        for (&field, stored) in task.launch.reads.iter().zip(task.reads) {
            let term = term(&task.contents(field, stored), partition);
            task.reductions[0].add(term);
        }
    }
    Ok(())
}
