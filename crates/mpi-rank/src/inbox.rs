//! The bytes that have come from one peer, and that the program has not read yet.

use crate::shared::{Header, Ring, Round};

/// An empty inbox keeps no more memory than this, which would otherwise swell every image.
const KEPT_BYTES_MAX: usize = 4 << 20;

/// Packets that were taken out of a ring to make room there, or to be part of an image.
///
/// How much it holds depends on timing. That does not change what the program's own allocations find,
/// since the library has a heap of its own.
#[derive(Default)]
pub struct Inbox {
    memory: Vec<u8>,
    /// Where the unread bytes begin.
    start: usize,
    /// How many bytes of the stream come before the next header.
    pub left_in_packet: usize,
}

impl Inbox {
    fn held(&self) -> &[u8] {
        &self.memory[self.start..]
    }

    /// Adds `len` bytes at the end, for the caller to fill.
    pub fn extend(&mut self, len: usize) -> &mut [u8] {
        if self.start > self.held().len() {
            self.memory.drain(..std::mem::take(&mut self.start));
        }
        let end = self.memory.len();
        self.memory.resize(end + len, 0);
        &mut self.memory[end..]
    }

    /// Takes all that is in `ring`.
    pub fn absorb(&mut self, ring: Ring<'_>) {
        ring.pop(self.extend(ring.available()));
    }

    /// Fills as much of `into` as it can, and returns how much that is.
    pub fn pop(&mut self, into: &mut [u8]) -> usize {
        let len = into.len().min(self.held().len());
        into[..len].copy_from_slice(&self.held()[..len]);
        self.start += len;
        if self.held().is_empty() && self.memory.capacity() > KEPT_BYTES_MAX {
            (self.memory, self.start) = Default::default();
        }
        len
    }

    /// How many bytes of messages it holds that were sent before `round`.
    pub fn sent_before(&self, round: Round) -> usize {
        let headers = Header::packets(&self.held()[self.left_in_packet..]).map(|packet| packet.0);
        let earlier = headers.take_while(|header| header.round < round);
        self.left_in_packet + earlier.map(|header| header.len as usize).sum::<usize>()
    }
}
