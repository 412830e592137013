//! The frames that wait in a link.

use std::collections::VecDeque;

/// A backlog is kept in pieces of about this size, so that each is freed as soon as it is sent.
const TAIL_BYTES_MAX: usize = 1 << 20;

/// Encoded frames, oldest first. Usually they all lie in `tail`, which trades places with the
/// sender's empty buffer, so that neither is ever allocated again.
#[derive(Default)]
pub(super) struct Queue {
    /// Buffers older than `tail`, none of them empty.
    sealed: VecDeque<Vec<u8>>,
    tail: Vec<u8>,
}

impl Queue {
    pub fn push(&mut self, header: &[u8], parts: &[&[u8]]) {
        if self.tail.len() >= TAIL_BYTES_MAX {
            self.sealed.push_back(std::mem::take(&mut self.tail));
        }
        self.tail.extend_from_slice(header);
        for part in parts {
            self.tail.extend_from_slice(part);
        }
    }

    /// Adds an encoded frame without copying it.
    pub fn push_owned(&mut self, frame: Vec<u8>) {
        if !self.tail.is_empty() {
            self.sealed.push_back(std::mem::take(&mut self.tail));
        }
        self.sealed.push_back(frame);
    }

    /// Replaces an empty buffer with the oldest frames, if there are any.
    pub fn refill(&mut self, batch: &mut Vec<u8>) {
        match self.sealed.pop_front() {
            Some(oldest) => *batch = oldest,
            None => std::mem::swap(batch, &mut self.tail),
        }
    }
}
