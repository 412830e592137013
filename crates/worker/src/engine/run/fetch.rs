//! Answers a fetch a part at a time, as the leader has room. The job goes on meanwhile.

use std::collections::VecDeque;
use std::sync::Arc;

use stencil_model::{Buffer, Failure, FieldId, PartitionId, Pieces};
use stencil_protocol::Position;
use stencil_protocol::client::PIECE_BYTES_MAX;
use stencil_protocol::worker::{FromWorker, WorkerFault};

use super::Run;
use crate::engine::tape::Fetch;

/// A part ends with the partition that brings it to this size.
const PART_BYTES: usize = 1 << 20;

/// What has yet to be pulled of the latest fetch. A kernel that writes the field gets a copy.
pub struct Answer {
    position: Position,
    field: FieldId,
    rest: VecDeque<(PartitionId, Arc<Buffer>)>,
}

impl Answer {
    /// How many partitions the next part has, and how many bytes at most.
    fn next_part(&self) -> (usize, usize) {
        let (mut count, mut bytes) = (0, 0);
        while let Some((_, stored)) = self.rest.get(count).filter(|_| bytes < PART_BYTES) {
            (count, bytes) = (count + 1, bytes + stored.len());
        }
        (count, bytes)
    }
}

impl Run {
    pub(super) fn answer_fetch(
        &mut self,
        position: Position,
        Fetch { field, mut found, .. }: Fetch,
    ) {
        self.answer = None;
        if found.is_empty() {
            return self.tell(FromWorker::Fetched {
                assignment: self.assignment(),
                position,
                pieces: Vec::new(),
                is_last: true,
            });
        }
        found.sort_unstable_by_key(|&(id, _)| id);
        self.offer(Answer { position, field, rest: found.into() });
    }

    pub fn on_pull(&mut self, position: Position) {
        let Some(mut answer) = self.answer.take_if(|answer| answer.position == position) else {
            return;
        };
        let (schema, field, (count, _)) = (&self.context.schema, answer.field, answer.next_part());
        let part =
            answer.rest.drain(..count).map(|(id, data)| (id, schema.piece(field, id, &data)));
        let (part, is_last): (Pieces, _) = (part.collect(), answer.rest.is_empty());
        // The client has refused the others, but cannot know how long a list is.
        if let Some((id, piece)) = part.iter().find(|(_, piece)| piece.len() > PIECE_BYTES_MAX) {
            let (name, bytes) = (&schema.field(field).name, piece.len());
            return self.halt(WorkerFault::Failed(Failure::Invalid(format!(
                "`{name}` in partition {id} takes {bytes} bytes, and at most {PIECE_BYTES_MAX} \
                 can be fetched; use more partitions, or let a kernel write it to a file"
            ))));
        }
        self.tell(FromWorker::Fetched {
            assignment: self.assignment(),
            position,
            pieces: part,
            is_last,
        });
        if !is_last {
            self.offer(answer);
        }
    }

    fn offer(&mut self, answer: Answer) {
        self.tell(FromWorker::Offer {
            assignment: self.assignment(),
            position: answer.position,
            bytes: answer.next_part().1 as u64,
        });
        self.answer = Some(answer);
    }
}
