//! The sending half of a link: a stream of bytes that can continue on another connection.
//!
//! It keeps a copy of what the peer's operating system has not acknowledged, which the socket
//! reports. So resending needs no acknowledgements of its own, and costs no packets.

use std::sync::Arc;

use mio::Token;

use super::buffer::Buffer;
use super::inbound;
use super::session::{CHUNK_BYTES, Say};
use super::wire::{TURN_BYTES, Wire};
use crate::{Error, frame};

/// Kept beyond what is unacknowledged, since the peer cannot use part of a TLS record.
const MARGIN_BYTES: usize = 32 << 10;
/// How much is sent between two questions to the socket.
const TRIM_EVERY_BYTES: usize = 96 << 10;

#[derive(Default)]
pub(super) struct Outbound {
    wire: Option<Arc<Wire>>,
    /// Whole frames taken from the link's queue. Those before `batch_done` have been encrypted.
    batch: Vec<u8>,
    batch_done: usize,
    /// How many bytes of the stream have been encrypted at least once.
    sent: u64,
    /// The last of those bytes.
    kept: Buffer,
    /// How many bytes at the end of `kept` the current wire has yet to carry.
    to_resend: usize,
    /// The size of `kept` at which it is next trimmed.
    trim_at: usize,
    /// How many of the frames' bytes are encrypted but perhaps not written.
    unwritten: usize,
    /// How many have been written since [`Self::take_written`].
    written: usize,
}

impl Outbound {
    /// How many bytes have been sent, on all wires so far.
    pub fn sent(&self) -> u64 {
        self.sent
    }

    /// Continues on `wire`, after the `received` bytes that the peer has.
    pub fn attach(&mut self, wire: Arc<Wire>, link: Token, received: u64) -> Result<(), Error> {
        let missing = self.sent.checked_sub(received).filter(|&n| n <= self.kept.len() as u64);
        // The peer may yet find the rest in the buffer of its old socket, so this is worth a retry.
        self.to_resend = missing.ok_or(Error::Closed)? as usize;
        wire.say(Say::Data(&inbound::preamble(link, received)))?;
        self.wire = Some(wire);
        Ok(())
    }

    /// Stops using the wire.
    pub fn detach(&mut self) -> Option<Arc<Wire>> {
        self.wire.take()
    }

    pub fn take_written(&mut self) -> usize {
        std::mem::take(&mut self.written)
    }

    /// Says goodbye and detaches, if every frame that was taken has been written.
    pub fn leave_if_idle(&mut self) -> Result<(), Error> {
        let is_idle = self.batch.is_empty() && self.to_resend == 0;
        let Some(wire) = self.wire.as_ref().filter(|_| is_idle) else { return Ok(()) };
        wire.say(Say::Goodbye)?;
        wire.write()?;
        self.wire = None;
        Ok(())
    }

    /// Sends until nothing is left, the socket is full or the turn is over; in the last two cases
    /// the wire stalls. `refill` swaps an empty buffer for the oldest frames that are queued.
    pub fn send(&mut self, mut refill: impl FnMut(&mut Vec<u8>)) -> Result<(), Error> {
        let Some(wire) = &self.wire else { return Ok(()) };
        let mut turn = 0;
        while wire.write()? {
            self.written += std::mem::take(&mut self.unwritten);
            if self.to_resend == 0 && self.kept.len() >= self.trim_at {
                let needed = wire.unacknowledged_bytes() + MARGIN_BYTES;
                self.kept.consume(self.kept.len().saturating_sub(needed));
                self.trim_at = self.kept.len() + TRIM_EVERY_BYTES;
            }
            if self.batch_done == self.batch.len() {
                self.batch_done = 0;
                frame::recycle(&mut self.batch);
                refill(&mut self.batch);
            }
            let resend_from = self.kept.len() - self.to_resend;
            let rest = match self.to_resend {
                0 => &self.batch[self.batch_done..],
                _ => &self.kept.filled()[resend_from..],
            };
            if rest.is_empty() {
                break;
            }
            if turn >= TURN_BYTES {
                return wire.stall();
            }
            let len = rest.len().min(CHUNK_BYTES);
            if !wire.say(Say::Data(&rest[..len]))? {
                return Err(Error::Closed);
            }
            turn += len;
            if self.to_resend > 0 {
                self.to_resend -= len;
            } else {
                self.kept.append(&self.batch[self.batch_done..][..len]);
                self.batch_done += len;
                self.sent += len as u64;
                self.unwritten = len;
            }
        }
        Ok(())
    }
}
