//! The bytes that have come from one peer, and that the program has not read yet.

use memmap2::MmapMut;

use crate::shared::{Header, Ring, Round};

const BYTES_MIN: usize = 64 << 10;
/// An empty inbox keeps no more memory than this, which would otherwise swell every image.
const KEPT_BYTES_MAX: usize = 4 << 20;

/// Packets that were taken out of a ring to make room there, or to be part of an image.
///
/// How much it holds depends on timing. So its memory is mapped apart from the heap, where it
/// would change what the program's own allocations find.
#[derive(Default)]
pub struct Inbox {
    memory: Option<MmapMut>,
    start: usize,
    end: usize,
    /// How many bytes of the stream come before the next header.
    pub left_in_packet: usize,
}

impl Inbox {
    fn held(&self) -> &[u8] {
        self.memory.as_ref().map_or(&[], |memory| &memory[self.start..self.end])
    }

    /// Adds `len` bytes at the end, for the caller to fill.
    pub fn extend(&mut self, len: usize) -> &mut [u8] {
        let (held, capacity) = (self.held().len(), self.memory.as_ref().map_or(0, |it| it.len()));
        if self.end + len > capacity {
            match &mut self.memory {
                Some(memory) if 2 * (held + len) <= capacity => {
                    memory.copy_within(self.start..self.end, 0)
                }
                _ => {
                    let mut grown = MmapMut::map_anon(BYTES_MIN.max(2 * (held + len)))
                        .expect("there is memory for the messages that wait to be received");
                    grown[..held].copy_from_slice(self.held());
                    self.memory = Some(grown);
                }
            }
            (self.start, self.end) = (0, held);
        }
        self.end += len;
        self.memory.as_mut().map_or(&mut [], |memory| &mut memory[self.end - len..self.end])
    }

    /// Takes all that is in `ring`.
    pub fn absorb(&mut self, ring: Ring<'_>) {
        ring.pop(self.extend(ring.available()));
    }

    /// Fills as much of `into` as it can, and returns how much that is.
    pub fn pop(&mut self, into: &mut [u8]) -> usize {
        let len = into.len().min(self.end - self.start);
        if len > 0 {
            into[..len].copy_from_slice(&self.held()[..len]);
            self.start += len;
            if self.start == self.end {
                (self.start, self.end) = (0, 0);
                self.memory.take_if(|memory| memory.len() > KEPT_BYTES_MAX);
            }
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
