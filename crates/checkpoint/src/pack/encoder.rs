//! Making a pack, a chunk at a time.

use std::collections::VecDeque;
use std::sync::Arc;

use stencil_model::{Buffer, FieldId, PartitionId};
use stencil_protocol::PackId;
use xxhash_rust::xxh3::Xxh3Default;

use super::header::checksum;
use super::{CHUNK_BYTES, Contents, Header};

/// Pieces up to this long are gathered into one chunk. Longer ones are not copied.
const GATHER_BYTES_MAX: usize = CHUNK_BYTES / 4;

/// Turns partitions into the chunks of a pack, and lets go of each as soon as it can.
pub struct Encoder {
    id: PackId,
    partitions: VecDeque<(PartitionId, FieldId, Arc<Buffer>)>,
    /// How much of the first of them is done, and its hash so far.
    offset: usize,
    hasher: Xxh3Default,
    gathered: Vec<u8>,
    /// Whether `gathered` has been handed out.
    is_spent: bool,
}

impl Encoder {
    /// An encoder of the pack `id`, with these contents in this order.
    pub fn new(id: PackId, partitions: Contents) -> Self {
        let entries = partitions.iter().map(|it| (it.0, it.1, it.2.len() as u64)).collect();
        let gathered = Header { id, entries }.encode();
        let (partitions, hasher) = (partitions.into(), Xxh3Default::new());
        Self { id, partitions, offset: 0, hasher, gathered, is_spent: false }
    }

    /// The next bytes of the pack, until there are none.
    pub fn next_chunk(&mut self) -> Option<&[u8]> {
        if std::mem::take(&mut self.is_spent) {
            self.gathered.clear();
        }
        while self.gathered.len() < CHUNK_BYTES
            && let Some((partition, field, data)) = self.partitions.front()
            && let rest = &data[self.offset..]
            && rest.len() <= GATHER_BYTES_MAX
        {
            self.hasher.update(rest);
            self.gathered.extend_from_slice(rest);
            self.gathered.extend(checksum(self.id, *partition, *field, self.hasher.digest()));
            self.hasher.reset();
            self.offset = 0;
            self.partitions.pop_front();
        }
        if !self.gathered.is_empty() {
            self.is_spent = true;
            return Some(&self.gathered);
        }
        let rest = &self.partitions.front()?.2[self.offset..];
        let chunk = &rest[..rest.len().min(CHUNK_BYTES)];
        self.hasher.update(chunk);
        self.offset += chunk.len();
        Some(chunk)
    }
}
