//! A link's use of one direction of a wire.

use std::sync::Arc;

use super::session::{CHUNK_BYTES, Say};
use super::wire::{TURN_BYTES, Wire};
use crate::{Error, frame};

pub(super) struct Outbound {
    wire: Arc<Wire>,
    /// Whole frames taken from the link's queue. Those before `batch_done` have been encrypted.
    batch: Vec<u8>,
    batch_done: usize,
    /// How many of the frames' bytes are encrypted but perhaps not written.
    unwritten: usize,
}

impl Outbound {
    pub fn new(wire: Arc<Wire>) -> Self {
        Self { wire, batch: Vec::new(), batch_done: 0, unwritten: 0 }
    }

    /// Whether every frame that was taken has been written.
    pub fn is_idle(&self) -> bool {
        self.batch.is_empty()
    }

    pub fn say_goodbye(self) -> Result<(), Error> {
        self.wire.say(Say::Goodbye)?;
        self.wire.write().map(drop)
    }

    /// Sends until nothing is left, the socket is full or the turn is over; in the last two cases
    /// the wire stalls. `refill` swaps an empty buffer for the oldest frames that are
    /// queued. Returns how many of the frames' bytes were written.
    pub fn send(&mut self, mut refill: impl FnMut(&mut Vec<u8>)) -> Result<usize, Error> {
        let mut written = 0;
        while self.wire.write()? {
            written += std::mem::take(&mut self.unwritten);
            if self.batch_done == self.batch.len() {
                self.batch_done = 0;
                frame::recycle(&mut self.batch);
                refill(&mut self.batch);
            }
            let rest = &self.batch[self.batch_done..];
            if rest.is_empty() {
                break;
            }
            if written >= TURN_BYTES {
                self.wire.stall()?;
                break;
            }
            let chunk = &rest[..rest.len().min(CHUNK_BYTES)];
            if !self.wire.say(Say::Data(chunk))? {
                return Err(Error::Closed);
            }
            self.batch_done += chunk.len();
            self.unwritten = chunk.len();
        }
        Ok(written)
    }
}
