//! The contents of a [`Layout::Messages`](crate::Layout::Messages) field: a partition's outbox.
//!
//! Each message is a header of two little-endian words, its address and its length, and then its
//! bytes, padded to a whole word.

use crate::{Buffer, PartitionId, Side};

const HEADER: usize = 16;

/// Adds a message for the neighbour `to`, on `side` (zero on a graph). Several messages to one
/// neighbour arrive joined, and one to a partition that is not a neighbour goes nowhere.
pub fn push(outbox: &mut Buffer, to: PartitionId, side: Side, message: &[u8]) {
    outbox.append(&(u64::from(side.0) << 32 | u64::from(to.0)).to_le_bytes());
    outbox.append(&(message.len() as u64).to_le_bytes());
    outbox.append(message);
    outbox.resize(outbox.len().next_multiple_of(8));
}

/// The messages in `outbox`, up to the first that is cut short.
pub fn iter(mut outbox: &[u8]) -> impl Iterator<Item = (PartitionId, Side, &[u8])> {
    std::iter::from_fn(move || {
        let (header, rest) = outbox.split_at_checked(HEADER)?;
        let [address, len] = bytemuck::pod_read_unaligned::<[u64; 2]>(header).map(u64::from_le);
        let message = rest.get(..usize::try_from(len).ok()?)?;
        outbox = rest.get(message.len().next_multiple_of(8)..).unwrap_or_default();
        Some((PartitionId(address as u32), Side((address >> 32) as u16), message))
    })
}
