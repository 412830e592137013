//! One fetch at a time: its parts, its answer, and its record for a driver that is run again.

use std::collections::BTreeMap;

use bytes::Bytes;
use stencil_model::{FieldId, PartitionId, Pieces, Statement, StatementId};
use stencil_protocol::client::{FromDriver, RECORDED_BYTES_MAX};
use stencil_protocol::encoded_len;

use crate::STATEMENT_BYTES_MAX;

#[derive(Debug, Default)]
pub(super) struct Fetcher {
    waiting: Option<Waiting>,
    answer: Option<Pieces>,
    /// Issued only when another statement follows, so a job's final results never enter the log.
    record: Option<Statement>,
    recorded_bytes: usize,
    /// How many parts have come that the leader has not heard of.
    taken: u32,
}

#[derive(Debug)]
struct Waiting {
    at: StatementId,
    field: FieldId,
    partitions: Option<Vec<PartitionId>>,
    is_sent: bool,
    parts: BTreeMap<PartitionId, Bytes>,
}

impl Fetcher {
    pub fn is_waiting(&self) -> bool {
        self.waiting.is_some()
    }

    pub fn ask(&mut self, at: StatementId, field: FieldId, partitions: Option<Vec<PartitionId>>) {
        self.answer = None;
        self.waiting =
            Some(Waiting { at, field, partitions, is_sent: false, parts: BTreeMap::new() });
    }

    /// Makes the fetch due to be asked again.
    pub fn restart(&mut self) {
        self.taken = 0;
        if let Some(waiting) = &mut self.waiting {
            waiting.is_sent = false;
            waiting.parts.clear();
        }
    }

    pub fn owes_receipt(&self) -> bool {
        self.taken > 0
    }

    pub fn poll(&mut self) -> Option<FromDriver> {
        if self.owes_receipt() {
            return Some(FromDriver::Taken(std::mem::take(&mut self.taken)));
        }
        let waiting = self.waiting.as_mut().filter(|waiting| !waiting.is_sent)?;
        waiting.is_sent = true;
        Some(FromDriver::Fetch(waiting.at, waiting.field, waiting.partitions.clone()))
    }

    pub fn on_part(&mut self, at: StatementId, pieces: Pieces, is_last: bool) {
        let Some(waiting) = self.waiting.as_mut().filter(|waiting| waiting.at == at) else {
            return;
        };
        waiting.parts.extend(pieces);
        self.taken = if is_last { 0 } else { self.taken + 1 };
        if let Some(Waiting { field, parts, .. }) = self.waiting.take_if(|_| is_last) {
            let answer: Pieces = parts.into_iter().collect();
            self.record = Some(self.record_of(field, &answer));
            self.answer = Some(answer);
        }
    }

    pub fn take_answer(&mut self) -> Option<Pieces> {
        self.answer.take()
    }

    /// The statement that must come before the driver's next.
    pub fn take_record(&mut self) -> Option<Statement> {
        assert!(!self.is_waiting(), "a driver must wait for room before it goes on");
        self.record.take()
    }

    fn record_of(&mut self, field: FieldId, answer: &Pieces) -> Statement {
        let record = Statement::Fetched(field, Some(answer.clone()));
        let bytes = encoded_len(&record);
        if bytes > STATEMENT_BYTES_MAX.min(RECORDED_BYTES_MAX - self.recorded_bytes) {
            return Statement::Fetched(field, None);
        }
        self.recorded_bytes += bytes;
        record
    }
}
