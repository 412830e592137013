//! Commits what every rank has finished.

use std::collections::BTreeMap;

use stencil_model::{CHECKSUM_KERNEL, Failure, Op, Place, Register, Scalar, Statement, ValueId};
use stencil_protocol::Position;
use stencil_protocol::client::Outcome;
use stencil_protocol::status::EventKind;

use super::{Applying, Horizon, Job};

impl Job {
    pub(super) fn commit(
        &mut self,
        until: Position,
        values: &[(ValueId, Scalar)],
        horizon: Horizon,
        cx: &mut Applying,
    ) {
        for &(id, value) in values {
            match self.history.values.get(id.0) {
                Some(&recorded) if recorded != value => {
                    return self.fail(Failure::NotDeterministic { place: self.source_of(id) }, cx);
                }
                None if id == self.history.values_logged() => self.history.values.push(value),
                _ => {}
            }
        }
        let logged = self.history.values_logged();
        let finished = self.run.batches.iter().take_while(|batch| batch.until <= until);
        if let Some(last) = finished.take_while(|batch| batch.mark.value <= logged).last() {
            self.run.committed = last.until;
        }
        self.run.horizon = Some(horizon);
        self.drop_committed(cx);
    }

    /// Drops the committed batches, and any behind them that hold no orders.
    pub(super) fn drop_committed(&mut self, cx: &mut Applying) {
        let committed = self.run.committed;
        while let Some(batch) = self.run.batches.pop_front_if(|batch| batch.until <= committed) {
            self.run.committed_mark = batch.mark;
            for &rank in &batch.leavers {
                let assignment = self.assignment(rank);
                cx.effects
                    .extend(self.allocation.remove(rank).map(|w| self.release(w, assignment)));
            }
        }
        let mark = self.run.committed_mark;
        // A replay passes old marks again, and none of that is announced.
        if mark.statement <= self.committed.statement || self.outcome.is_some() {
            return;
        }
        let before = std::mem::replace(&mut self.committed, mark);
        self.history.record_committed(before, mark);
        if mark.iteration > before.iteration {
            self.note(EventKind::Committed, cx);
        }
        if self.history.finished && mark == self.history.head {
            self.end(Outcome::Finished, cx);
        }
    }

    /// The launch that made a value, or the last reduction before the arithmetic that did. For a
    /// field's checksum, it is the last launch that wrote the field.
    fn source_of(&self, value: ValueId) -> Place {
        let mut mark = self.history.base;
        let schema = self.history.head_structure.schema();
        let mut writers = BTreeMap::new();
        let mut source = None;
        while let Some((statement, next)) = self.history.read(mark) {
            let Statement::Block(block) = statement else {
                mark = next;
                continue;
            };
            let register = Register(value.0.saturating_sub(mark.value.0) as u32);
            let sets_it = |op: &Op| match op {
                Op::Launch(launch) => launch.reductions.iter().any(|r| r.1 == register),
                Op::Compute(compute) => compute.out == register,
                Op::Record(record) => record.registers().any(|its| its == register),
                Op::Begin | Op::End(_) | Op::Break(_) => false,
            };
            let (ops, is_here) = (&block.body.ops, next.value > value);
            let end = if is_here {
                ops.iter().rposition(sets_it).map_or(0, |at| at + 1)
            } else {
                ops.len()
            };
            for op in &ops[..end] {
                let Op::Launch(launch) = op else { continue };
                let here = (launch.kernel, mark.iteration);
                writers.extend(launch.writes.iter().map(|&field| (field, here)));
                if is_here && !launch.reductions.is_empty() {
                    let is_checksum = schema.kernel(launch.kernel).name == CHECKSUM_KERNEL;
                    let writer = launch.reads.first().and_then(|field| writers.get(field));
                    source = Some(*writer.filter(|_| is_checksum).unwrap_or(&here));
                }
            }
            if is_here {
                break;
            }
            mark = next;
        }
        let kernel = source.map_or("(unknown)".into(), |(id, _)| schema.kernel(id).name.clone());
        Place { kernel, partition: None, iteration: source.map_or(mark.iteration, |(_, at)| at) }
    }
}
