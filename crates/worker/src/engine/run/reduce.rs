//! All-reduce among the workers: partial results go up a tree, and totals come down it.

use std::sync::Arc;

use stencil_model::{Accumulator, Iteration, Launch, Place, Scalar, Schema};
use stencil_placement::Branch;
use stencil_protocol::peer::{Content, Header};
use stencil_protocol::worker::WorkerFault;
use stencil_protocol::{RankId, Tick};

use super::Run;
use crate::engine::tape::Stamp;
use crate::engine::values::Cell;
use crate::engine::{Action, frame};

/// The reductions of one launch, on one worker.
#[derive(Default)]
pub struct Reduction {
    /// From children, which may be ahead of this worker's tape.
    partials: Vec<(RankId, Stamp, Vec<Accumulator>)>,
    open: Option<Open>,
}

struct Open {
    stamp: Stamp,
    iteration: Iteration,
    launch: Arc<Launch>,
    parent: Option<RankId>,
    children: Vec<RankId>,
    accumulators: Vec<Accumulator>,
    results: Vec<Cell>,
    awaits: Awaits,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Awaits {
    Tasks,
    Children,
    Parent,
}

impl Open {
    fn place(&self, schema: &Schema) -> Place {
        let kernel = schema.kernel(self.launch.kernel).name.clone();
        Place { kernel, partition: None, iteration: self.iteration }
    }
}

impl Reduction {
    /// The other rank that it waits for, if any.
    pub fn awaited(&self) -> Option<RankId> {
        let open = self.open.as_ref()?;
        match open.awaits {
            Awaits::Tasks => None,
            Awaits::Children => open.children.iter().copied().find(|&child| !self.has_heard(child)),
            Awaits::Parent => open.parent,
        }
    }

    fn has_heard(&self, child: RankId) -> bool {
        self.partials.iter().any(|&(other, ..)| other == child)
    }
}

impl Run {
    /// Begins the reductions of the launch that was just unrolled.
    pub(super) fn open_reduction(
        &mut self,
        stamp: Stamp,
        launch: &Arc<Launch>,
        results: Vec<Cell>,
    ) {
        let Branch::Inside { parent, children } = self.unroller.branch.clone() else {
            unreachable!("only a rank of the tree unrolls blocks");
        };
        self.reductions.entry(stamp.tick).or_default().open = Some(Open {
            stamp,
            iteration: self.unroller.iteration,
            launch: launch.clone(),
            parent,
            children,
            accumulators: launch
                .reductions
                .iter()
                .map(|&(reduce, _)| Accumulator::new(reduce))
                .collect(),
            results,
            awaits: Awaits::Tasks,
        });
    }

    /// Takes one task's terms.
    pub(super) fn contribute(&mut self, tick: Tick, terms: &[Accumulator]) {
        if !terms.is_empty()
            && let Some(open) = self.open_mut(tick)
        {
            merge(&mut open.accumulators, terms);
        }
    }

    pub(super) fn on_all_contributed(&mut self, tick: Tick) {
        if let Some(open) = self.open_mut(tick) {
            open.awaits = Awaits::Children;
            self.pass_up(tick);
        }
    }

    pub(super) fn on_partials(&mut self, stamp: Stamp, child: RankId, partials: Vec<Accumulator>) {
        let is_over =
            stamp.tick < self.unroller.stamp.tick && !self.reductions.contains_key(&stamp.tick);
        if is_over {
            return;
        }
        let reduction = self.reductions.entry(stamp.tick).or_default();
        if !reduction.has_heard(child) {
            reduction.partials.push((child, stamp, partials));
            self.pass_up(stamp.tick);
        }
    }

    pub(super) fn on_totals(&mut self, stamp: Stamp, totals: &[Scalar]) {
        let Some(open) = self.reductions.remove(&stamp.tick).and_then(|r| r.open) else { return };
        if open.stamp != stamp
            || open.awaits != Awaits::Parent
            || open.results.len() != totals.len()
        {
            return self.inconsistent(format!("unexpected totals came for {stamp:?}"));
        }
        for &child in &open.children {
            self.post(child, stamp, Content::Totals(totals.to_vec()));
        }
        open.results.iter().zip(totals).for_each(|(cell, &total)| cell.set(total));
        self.values.settle();
        self.woken.append(&mut self.parked);
    }

    /// Sends this subtree's result to the parent, once it is whole.
    fn pass_up(&mut self, tick: Tick) {
        let Some(reduction) = self.reductions.get_mut(&tick) else { return };
        let is_whole = reduction.awaited().is_none();
        let Some(open) =
            reduction.open.as_mut().filter(|o| is_whole && o.awaits == Awaits::Children)
        else {
            return;
        };
        let stamp = open.stamp;
        for (child, sent, partials) in &reduction.partials {
            if *sent != stamp || !open.children.contains(child) {
                let why = format!("rank {child} sent unexpected partials for {stamp:?}");
                return self.inconsistent(why);
            }
            merge(&mut open.accumulators, partials);
        }
        open.awaits = Awaits::Parent;
        if let Some(parent) = open.parent {
            let accumulators = std::mem::take(&mut open.accumulators);
            return self.post(
                parent,
                stamp,
                Content::Partials(self.assignment().rank, accumulators),
            );
        }
        match open.accumulators.iter().map(Accumulator::finish).collect::<Result<Vec<_>, _>>() {
            Ok(totals) => self.on_totals(stamp, &totals),
            Err(error) => {
                let place = open.place(&self.context.schema);
                self.halt(WorkerFault::Failed(error.at(place)));
            }
        }
    }

    fn open_mut(&mut self, tick: Tick) -> Option<&mut Open> {
        self.reductions.get_mut(&tick)?.open.as_mut()
    }

    fn post(&mut self, to: RankId, Stamp { epoch, tick, .. }: Stamp, content: Content) {
        let header = Header { to: self.context.assignment_of(to), tick, epoch, content };

        let frame = frame::join(&header, &[]);
        self.actions.push_back(Action::Send(self.context.addresses[&to], frame));
    }
}

fn merge(into: &mut [Accumulator], from: &[Accumulator]) {
    into.iter_mut().zip(from).for_each(|(into, from)| into.merge(from));
}
