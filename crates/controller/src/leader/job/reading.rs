//! Serves a job's record to a driver that is run again.

use bytes::Bytes;
use stencil_checkpoint::pages::PageReader;
use stencil_protocol::PackId;
use stencil_protocol::client::ToDriver;

use crate::ConnId;
use crate::leader::{Clock, Output, Turn};
use crate::state::Job;

/// A driver's request for the record from some offset on, until it is answered.
pub struct Reading {
    conn: ConnId,
    offset: u64,
    /// When its page was last known to be somewhere, or not to exist yet.
    reachable_ms: u64,
}

impl Reading {
    pub fn new(conn: ConnId, offset: u64, now_ms: u64) -> Self {
        Self { conn, offset, reachable_ms: now_ms }
    }

    /// Answers it from the controllers' own pages, or else asks a store. Says if it is answered.
    pub fn poll(&mut self, reader: &mut PageReader, turn: &mut Turn) -> bool {
        let Turn { job, now, ref mut out, .. } = *turn;
        let record = &job.history.record;
        if self.offset >= record.len() {
            self.reachable_ms = now.ms;
        } else if let Some(bytes) = record.read(self.offset) {
            out.tell_driver(self.conn, ToDriver::Record(self.offset, bytes));
            return true;
        } else if self.offset / record.page_bytes() >= record.stored_pages()
            && job.outcome().is_none()
        {
            // The driver is fetching this answer again.
            self.reachable_ms = now.ms;
        } else if let Some(order) = reader.poll(self.page(job), turn.inventory, now.ms) {
            self.reachable_ms = now.ms;
            turn.registry.tell_nodes(out, [order]);
        }
        false
    }

    /// Takes a page that a store has read. Says if that answers it.
    pub fn on_page(&self, job: &Job, out: &mut Output, pack: PackId, page: &Bytes) -> bool {
        let start = (self.offset % job.history.record.page_bytes()) as usize;
        let is_answer = pack == self.page(job) && start < page.len();
        if is_answer {
            out.tell_driver(self.conn, ToDriver::Record(self.offset, page.slice(start..)));
        }
        is_answer
    }

    /// Whether its page has been on no connected machine for so long that none is merely reconnecting.
    pub fn is_stuck(&self, now: Clock) -> bool {
        now.ms >= self.reachable_ms + 2 * now.timeouts.failure_ms()
    }

    fn page(&self, job: &Job) -> PackId {
        job.checkpoints.manifest.page(self.offset / job.history.record.page_bytes())
    }
}
