//! Answers a fetch a part at a time, as the leader has room. The job goes on meanwhile.

use std::collections::VecDeque;
use std::sync::Arc;

use stencil_model::{Buffer, PartitionId, Schema, Selection, Slice};
use stencil_protocol::Position;
use stencil_protocol::worker::FromWorker;

use super::outbox::Outbox;
use crate::engine::tape::Fetch;

/// A part ends with the slice that brings it to this size.
const PART_BYTES: usize = 1 << 20;

/// What has yet to be pulled of the latest fetch. A kernel that writes the field gets a copy.
struct Answer {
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

/// A worker answers one fetch at a time.
#[derive(Default)]
pub struct Fetches(Option<Answer>);

impl Fetches {
    /// Begins to answer the fetch at `position`, which every partition has passed.
    pub fn answer(&mut self, position: Position, fetch: Fetch, schema: &Schema, out: &mut Outbox) {
        let Fetch { selection, mut found } = fetch;
        found.sort_unstable_by_key(|&(id, _)| id);
        let answer = Answer { position, selection, slices: VecDeque::new(), rest: found.into() };
        self.offer(answer, schema, out);
    }

    pub fn on_pull(&mut self, position: Position, schema: &Schema, out: &mut Outbox) {
        let Some(mut answer) = self.0.take_if(|answer| answer.position == position) else { return };
        let (count, _) = answer.next_part(schema);
        let slices = answer.slices.drain(..count).collect();
        let is_last = answer.slices.is_empty() && answer.rest.is_empty();
        out.tell(|assignment| FromWorker::Fetched { assignment, position, slices, is_last });
        if !is_last {
            self.offer(answer, schema, out);
        }
    }

    fn offer(&mut self, mut answer: Answer, schema: &Schema, out: &mut Outbox) {
        let (position, (count, bytes)) = (answer.position, answer.next_part(schema));
        self.0 = Some(answer);
        if count == 0 {
            return self.on_pull(position, schema, out);
        }
        out.tell(|assignment| FromWorker::Offer { assignment, position, bytes: bytes as u64 });
    }
}
