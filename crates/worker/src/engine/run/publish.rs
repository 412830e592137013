//! Shows the cores what has changed, and takes their notices.

use std::sync::Arc;

use stencil_model::PartitionId;

use super::Run;
use crate::engine::board::{Notice, Wakes};
use crate::engine::context::Context;
use crate::engine::lock::lock;
use crate::engine::signals::Tally;
use crate::engine::tape::{Audience, Cursor, TapeStep};

/// At least one step in this many is counted, so that the tape moves during a long block.
const COUNTED_EVERY: u64 = 32;

/// What the cores have been shown, and what they have yet to be told.
#[derive(Default)]
pub struct Publisher {
    context: Option<Arc<Context>>,
    first: Cursor,
    end: Cursor,
    pub wakes: Wakes,
    /// The audiences whose partitions are in `wakes`.
    pub called: Vec<Audience>,
    /// Partitions that have arrived, and have yet to be woken.
    pub arrived: Vec<PartitionId>,
    /// How many slots have been removed.
    pub removals: u64,
    /// Those of retired steps. A core's copy of the tape may still name one, but no partition will.
    pub spare_tallies: Vec<Arc<Tally>>,
}

impl Run {
    /// Has the next [`Self::publish`] wake the idle partitions of `audience`.
    pub(super) fn call(&mut self, audience: Audience) {
        let Publisher { wakes, called, .. } = &mut self.publisher;
        // A patch changes the audiences.
        if audience == Audience::Patched {
            called.clear();
        }
        wakes.all_idle |= audience == Audience::Everybody;
        if !wakes.all_idle && !called.contains(&audience) {
            called.push(audience);
            let partitions = self.unroller.audiences.partitions(audience);
            wakes.some_idle.extend(partitions.iter().map(|&id| (self.homes.of(id), id)));
        }
    }

    pub(super) fn publish(&mut self) {
        let (publisher, tape) = (&mut self.publisher, &mut self.tape);
        for cursor in (publisher.end.0..tape.end().0).map(Cursor) {
            if is_counted(cursor, tape.from(cursor)) {
                let step = tape.get_mut(cursor).expect("it is on the tape");
                let tally = step.tally.insert(publisher.spare_tallies.pop().unwrap_or_default());
                tally.reset(step.partitions);
            }
        }
        if (publisher.first, publisher.end) != (tape.first(), tape.end())
            || publisher.wakes.all_parked
            || !publisher.context.as_ref().is_some_and(|it| Arc::ptr_eq(it, &self.context))
        {
            (publisher.first, publisher.end) = (tape.first(), tape.end());
            publisher.context = Some(self.context.clone());
            publisher.called.clear();
            let counts = (self.worker_load, publisher.removals);
            self.board.publish((&self.context, tape), counts, &mut publisher.wakes);
        }
        for id in publisher.arrived.drain(..) {
            self.board.wake(id, &mut lock(&self.board.slots.get(id)));
        }
    }

    pub(super) fn take_notices(&mut self) {
        while let Some(notice) = self.board.take_notice() {
            match notice {
                Notice::Contributed(tick) => {
                    let reductions = &mut self.reductions;
                    self.board.take_terms(tick, |index, it| reductions.contribute(tick, index, it));
                    reductions.on_all_contributed(tick, &self.context, &mut self.outbox);
                }
                Notice::Departs(id, to) => self.depart(id, to),
                Notice::Slow(kernel) => {
                    Arc::make_mut(&mut self.context).slow_kernels.insert(kernel);
                }
                Notice::Fault(fault) => self.outbox.halt(fault),
            }
        }
    }
}

/// Whether the first of `steps`, which is at `cursor`, needs a tally. All cores write to a tally, so
/// a step has none if the next one of its order stands for it.
fn is_counted<'a>(cursor: Cursor, mut steps: impl Iterator<Item = &'a TapeStep>) -> bool {
    let Some(step) = steps.next().filter(|step| step.partitions > 0) else { return false };
    let key = |step: &TapeStep| {
        (step.work.audience(), step.stamp.tick.position, step.stretch.map(|it| it.0))
    };
    step.reduces()
        || step.work.audience() == Audience::Patched
        || cursor.0.is_multiple_of(COUNTED_EVERY)
        || steps.next().is_none_or(|next| key(next) != key(step))
}
