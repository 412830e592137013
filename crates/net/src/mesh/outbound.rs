//! The sending half of a link: a sequence of records that can continue on another connection.
//!
//! A connection keeps each record until the peer's operating system has acknowledged it, which the
//! socket reports. So resending needs no copy and no acknowledgements of its own.

use std::collections::VecDeque;
use std::sync::Arc;

use mio::Token;
use parking_lot::Mutex;

use super::inbound;
use super::queue::Queue;
use super::record::{Record, RecordWriter};
use super::wire::{TURN_BYTES, Wire};
use crate::Error;

/// The socket is asked what has been acknowledged after this many records, or this many bytes.
/// Both are low, so that buffers are used again while they are still in the cache.
const TRIM_EVERY_RECORDS: usize = 16;
const TRIM_EVERY_BYTES: usize = 64 << 10;

#[readonly::make]
#[derive(Default)]
pub(super) struct Outbound {
    wire: Option<Arc<Wire>>,
    /// How many records have been taken from the link's queue.
    pub sent: u64,
    /// The newest of those records, if they were taken back from a failed connection and have not
    /// been resent yet.
    to_resend: VecDeque<Record>,
    /// What has been sent since the socket was last asked.
    untrimmed_records: usize,
    untrimmed_bytes: usize,
    /// How many of the frames' bytes are sealed but perhaps not written.
    unwritten: usize,
    /// How many have been written since [`Self::take_written`].
    written: usize,
}

impl Outbound {
    /// Continues on `wire`, after the `received` records that the peer has.
    pub fn attach(&mut self, wire: Arc<Wire>, link: Token, received: u64) -> Result<(), Error> {
        let missing = self.sent.checked_sub(received);
        let needless =
            missing.and_then(|missing| self.to_resend.len().checked_sub(missing as usize));
        // The peer may yet find the rest in the buffer of its old socket, so this is worth a retry.
        self.to_resend.drain(..needless.ok_or(Error::Closed)?);
        wire.writer().push(inbound::preamble(link, received), false);
        self.wire = Some(wire);
        Ok(())
    }

    /// Ends the wire's connection, and takes back the records that may not have arrived.
    pub fn detach(&mut self) {
        if let Some(wire) = self.wire.take() {
            wire.shut_down();
            wire.writer().reclaim().rev().for_each(|record| self.to_resend.push_front(record));
        }
    }

    /// Whether it has no connection, or one on which nothing gets through.
    pub fn is_stalled(&self) -> bool {
        self.wire.as_ref().is_none_or(|wire| crate::socket::is_retransmitting(&wire.socket))
    }

    /// What the operating system has taken, and the peer's has not acknowledged.
    pub fn unacknowledged_bytes(&self) -> usize {
        self.wire.as_ref().map_or(0, |wire| wire.unacknowledged_bytes())
    }

    pub fn take_written(&mut self) -> usize {
        std::mem::take(&mut self.written)
    }

    /// Sends until nothing is left, the socket is full or the turn is over; in the last two cases
    /// the wire stalls.
    pub fn send(&mut self, queue: &Mutex<Queue>) -> Result<(), Error> {
        let Some(wire) = self.wire.clone() else { return Ok(()) };
        let (mut writer, mut turn) = (wire.writer(), 0);
        loop {
            if !wire.write(&mut writer)? {
                return Ok(());
            }
            self.written += std::mem::take(&mut self.unwritten);
            if turn >= TURN_BYTES {
                return wire.stall();
            }
            let Some(record) = self.next_record(queue) else { return Ok(()) };
            if self.untrimmed_records >= TRIM_EVERY_RECORDS
                || self.untrimmed_bytes >= TRIM_EVERY_BYTES
            {
                self.trim(&wire, &mut writer, queue);
            }
            turn += record.len();
            self.untrimmed_records += 1;
            self.untrimmed_bytes += record.len();
            writer.push(record, true);
        }
    }

    fn next_record(&mut self, queue: &Mutex<Queue>) -> Option<Record> {
        self.to_resend.pop_front().or_else(|| {
            let record = queue.lock().pop()?;
            (self.sent, self.unwritten) = (self.sent + 1, record.len());
            Some(record)
        })
    }

    /// Returns acknowledged records to the queue as spares.
    pub fn recycle_acknowledged(&mut self, queue: &Mutex<Queue>) {
        if let Some(wire) = self.wire.clone() {
            self.trim(&wire, &mut wire.writer(), queue);
        }
    }

    fn trim(&mut self, wire: &Wire, writer: &mut RecordWriter, queue: &Mutex<Queue>) {
        (self.untrimmed_records, self.untrimmed_bytes) = (0, 0);
        let (unacknowledged, mut queue) = (wire.unacknowledged_bytes(), queue.lock());
        while let Some(record) = writer.pop_acknowledged(unacknowledged) {
            queue.recycle(record);
        }
    }
}
