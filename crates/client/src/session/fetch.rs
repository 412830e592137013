//! One fetch at a time: its parts, its answer, and its record for a driver that is run again.

use std::collections::BTreeMap;

use bytes::Bytes;
use stencil_model::{AnswerChunk, FieldId, PartitionId, Pieces, Statement, StatementId};
use stencil_protocol::client::FromDriver;
use stencil_protocol::record::encode_answer;

/// An answer is recorded in statements of this size, so that the log never stalls on one.
const CHUNK_BYTES: usize = 1 << 20;

#[derive(Debug, Default)]
pub(super) struct Fetcher {
    waiting: Option<Waiting>,
    answer: Option<Pieces>,
    /// Issued only when another statement follows, so a job's final results never enter the log.
    record: Option<(FieldId, Pieces)>,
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
        Some(FromDriver::Fetch {
            after: waiting.at,
            field: waiting.field,
            partitions: waiting.partitions.clone(),
        })
    }

    pub fn on_part(&mut self, at: StatementId, pieces: Pieces, is_last: bool) {
        let Some(waiting) = self.waiting.as_mut().filter(|waiting| waiting.at == at) else {
            return;
        };
        waiting.parts.extend(pieces);
        self.taken = if is_last { 0 } else { self.taken + 1 };
        if let Some(Waiting { field, parts, .. }) = self.waiting.take_if(|_| is_last) {
            let answer: Pieces = parts.into_iter().collect();
            self.record = Some((field, answer.clone()));
            self.answer = Some(answer);
        }
    }

    pub fn take_answer(&mut self) -> Option<Pieces> {
        self.answer.take()
    }

    /// Takes the answer to a fetch from the job's record.
    pub fn set_answer(&mut self, answer: Pieces) {
        self.answer = Some(answer);
    }

    /// The statements that must come before the driver's next.
    pub fn take_record(&mut self) -> Vec<Statement> {
        assert!(!self.is_waiting(), "a driver must wait for room before it goes on");
        let Some((field, pieces)) = self.record.take() else { return Vec::new() };
        let answer = encode_answer(field, &pieces);
        let chunk = |start: usize| {
            let end = answer.len().min(start + CHUNK_BYTES);
            let (is_first, is_last) = (start == 0, end == answer.len());
            Statement::Fetched(AnswerChunk { is_first, is_last, bytes: answer.slice(start..end) })
        };
        (0..answer.len()).step_by(CHUNK_BYTES).map(chunk).collect()
    }
}
