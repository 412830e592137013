//! Answers a fetch a part at a time, as the leader has room. The job goes on meanwhile.

use std::collections::VecDeque;
use std::sync::Arc;

use stencil_model::{Buffer, PartitionId, Schema, Selection, Slice};
use stencil_protocol::Position;
use stencil_protocol::worker::FromWorker;

use super::Run;
use crate::engine::tape::Fetch;

/// A part ends with the slice that brings it to this size.
const PART_BYTES: usize = 1 << 20;

/// What has yet to be pulled of the latest fetch. A kernel that writes the field gets a copy.
pub struct Answer {
    position: Position,
    selection: Selection,
    /// The slices that come next, and the fields from which the others will be cut.
    slices: VecDeque<Slice>,
    rest: VecDeque<(PartitionId, Arc<Buffer>)>,
}

impl Answer {
    /// Cuts the slices of the next part, and returns their number and size.
    fn next_part(&mut self, schema: &Schema) -> (usize, usize) {
        let (mut count, mut bytes) = (0, 0);
        while bytes < PART_BYTES {
            if let Some((id, stored)) = self.rest.pop_front_if(|_| count == self.slices.len()) {
                self.slices.extend(Slice::split((id, self.selection.read(schema, id, &stored))));
            }
            let Some(slice) = self.slices.get(count) else { break };
            (count, bytes) = (count + 1, bytes + slice.bytes.len());
        }
        (count, bytes)
    }
}

impl Run {
    pub(super) fn answer_fetch(
        &mut self,
        position: Position,
        Fetch { selection, mut found }: Fetch,
    ) {
        found.sort_unstable_by_key(|&(id, _)| id);
        self.offer(Answer { position, selection, slices: VecDeque::new(), rest: found.into() });
    }

    pub fn on_pull(&mut self, position: Position) {
        let Some(mut answer) = self.answer.take_if(|answer| answer.position == position) else {
            return;
        };
        let (assignment, (count, _)) = (self.assignment(), answer.next_part(&self.context.schema));
        let slices = answer.slices.drain(..count).collect();
        let is_last = answer.slices.is_empty() && answer.rest.is_empty();
        self.tell(FromWorker::Fetched { assignment, position, slices, is_last });
        if !is_last {
            self.offer(answer);
        }
    }

    fn offer(&mut self, mut answer: Answer) {
        let (position, (count, bytes)) = (answer.position, answer.next_part(&self.context.schema));
        self.answer = Some(answer);
        if count == 0 {
            return self.on_pull(position);
        }
        self.tell(FromWorker::Offer {
            assignment: self.assignment(),
            position,
            bytes: bytes as u64,
        });
    }
}
