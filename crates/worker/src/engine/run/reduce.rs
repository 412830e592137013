//! All-reduce among the workers: partial results go up a tree, and totals come down it.

use std::collections::BTreeMap;

use stencil_model::{Accumulator, Iteration, KernelId, Reduce, Scalar};
use stencil_placement::Branch;
use stencil_protocol::peer::Content;
use stencil_protocol::worker::WorkerFault;
use stencil_protocol::{RankId, Tick};

use super::outbox::Outbox;
use crate::engine::context::Context;
use crate::engine::tape::{Stamp, TapeStep, Work};
use crate::engine::values::Cell;
use crate::engine::{Action, frame};

/// The reductions whose totals this worker does not know yet, by the tick of their launch.
#[derive(Default)]
pub struct Reductions {
    by_tick: BTreeMap<Tick, Reduction>,
    has_finished: bool,
}

/// The reductions of one launch, on one worker.
#[derive(Default)]
struct Reduction {
    /// From children, which may be ahead of this worker's tape.
    partials: Vec<Partials>,
    open: Option<Open>,
}

/// The terms of a child's whole subtree.
pub struct Partials {
    pub child: RankId,
    pub stamp: Stamp,
    pub accumulators: Vec<Accumulator>,
}

struct Open {
    stamp: Stamp,
    iteration: Iteration,
    kernel: KernelId,
    parent: Option<RankId>,
    children: Vec<RankId>,
    accumulators: Vec<Accumulator>,
    results: Vec<Cell>,
    /// The kind of each, and for an extreme, that of this worker's terms once it has them all.
    own_extremes: Vec<(Reduce, Option<Scalar>)>,
    awaits: Awaits,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Awaits {
    Tasks,
    Children,
    Parent,
}

impl Reduction {
    /// The other rank that it waits for, if any.
    fn awaited(&self) -> Option<RankId> {
        let open = self.open.as_ref()?;
        match open.awaits {
            Awaits::Tasks => None,
            Awaits::Children => open.children.iter().copied().find(|&child| !self.has_heard(child)),
            Awaits::Parent => open.parent,
        }
    }

    fn has_heard(&self, child: RankId) -> bool {
        self.partials.iter().any(|partials| partials.child == child)
    }
}

impl Reductions {
    /// Begins the reductions of a launch that has just been unrolled.
    pub fn open(&mut self, step: &TapeStep, branch: &Branch, results: Vec<Cell>) {
        let (Work::Launch(launch, _), Branch::Inside { parent, children }) = (&step.work, branch)
        else {
            unreachable!("only a rank of the tree unrolls launches");
        };
        let accumulators = launch.reductions.iter().map(|&(reduce, _)| Accumulator::new(reduce));
        self.by_tick.entry(step.stamp.tick).or_default().open = Some(Open {
            stamp: step.stamp,
            iteration: step.iteration,
            kernel: launch.kernel,
            parent: *parent,
            children: children.clone(),
            accumulators: accumulators.collect(),
            results,
            own_extremes: launch.reductions.iter().map(|&(reduce, _)| (reduce, None)).collect(),
            awaits: Awaits::Tasks,
        });
    }

    pub fn is_open(&self, tick: Tick) -> bool {
        self.by_tick.contains_key(&tick)
    }

    /// The value of `cell`; or if that will be an `extreme` of all workers' terms, that of this one's.
    pub fn so_far(&self, cell: &Cell, extreme: Reduce) -> Option<Scalar> {
        let open = self.by_tick.values().filter_map(|reduction| reduction.open.as_ref());
        let mut all = open.flat_map(|open| open.results.iter().zip(&open.own_extremes));
        cell.get().or_else(|| all.find(|(result, own)| result.is(cell) && own.0 == extreme)?.1.1)
    }

    /// Whether any totals have become known since the last call.
    pub fn take_has_finished(&mut self) -> bool {
        std::mem::take(&mut self.has_finished)
    }

    /// The first reduction that waits for another rank, and that rank.
    pub fn awaited(&self) -> Option<(Tick, RankId)> {
        self.by_tick.iter().find_map(|(&tick, reduction)| Some((tick, reduction.awaited()?)))
    }

    /// Takes a term for the reduction at `index` in the launch at `tick`.
    pub fn contribute(&mut self, tick: Tick, index: usize, term: &Accumulator) {
        if let Some(open) = self.open_mut(tick) {
            open.accumulators[index].merge(term);
        }
    }

    pub fn on_all_contributed(&mut self, tick: Tick, context: &Context, outbox: &mut Outbox) {
        if let Some(open) = self.open_mut(tick) {
            open.awaits = Awaits::Children;
            for ((reduce, own), terms) in open.own_extremes.iter_mut().zip(&open.accumulators) {
                *own = (*reduce != Reduce::Sum).then(|| terms.finish().ok()).flatten();
            }
            self.pass_up(tick, context, outbox);
        }
    }

    pub fn on_partials(&mut self, partials: Partials, context: &Context, outbox: &mut Outbox) {
        let tick = partials.stamp.tick;
        let reduction = self.by_tick.entry(tick).or_default();
        if !reduction.has_heard(partials.child) {
            reduction.partials.push(partials);
            self.pass_up(tick, context, outbox);
        }
    }

    pub fn on_totals(
        &mut self,
        stamp: Stamp,
        totals: &[Scalar],
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let Some(open) = self.by_tick.remove(&stamp.tick).and_then(|r| r.open) else { return };
        if (open.stamp, open.awaits, open.results.len()) != (stamp, Awaits::Parent, totals.len()) {
            return outbox.inconsistent(format!("unexpected totals came for {stamp:?}"));
        }
        for &child in &open.children {
            outbox.push(post(context, child, stamp, Content::Totals(totals.to_vec())));
        }
        open.results.iter().zip(totals).for_each(|(cell, &total)| cell.set(total));
        self.has_finished = true;
    }

    /// Sends this subtree's result to the parent, once it is whole.
    fn pass_up(&mut self, tick: Tick, context: &Context, outbox: &mut Outbox) {
        let Some(reduction) = self.by_tick.get_mut(&tick) else { return };
        let is_whole = reduction.awaited().is_none();
        let is_due = |open: &&mut Open| is_whole && open.awaits == Awaits::Children;
        let Some(open) = reduction.open.as_mut().filter(is_due) else { return };
        let stamp = open.stamp;
        for Partials { child, stamp: sent, accumulators } in &reduction.partials {
            if *sent != stamp || !open.children.contains(child) {
                let why = format!("rank {child} sent unexpected partials for {stamp:?}");
                return outbox.inconsistent(why);
            }
            merge(&mut open.accumulators, accumulators);
        }
        open.awaits = Awaits::Parent;
        if let Some(parent) = open.parent {
            let accumulators = std::mem::take(&mut open.accumulators);
            let content = Content::Partials(context.assignment.rank, accumulators);
            return outbox.push(post(context, parent, stamp, content));
        }
        match open.accumulators.iter().map(Accumulator::finish).collect::<Result<Vec<_>, _>>() {
            Ok(totals) => self.on_totals(stamp, &totals, context, outbox),
            Err(error) => {
                let place = context.place(open.kernel, None, open.iteration);
                outbox.halt(WorkerFault::Failed(error.at(place)));
            }
        }
    }

    fn open_mut(&mut self, tick: Tick) -> Option<&mut Open> {
        self.by_tick.get_mut(&tick)?.open.as_mut()
    }
}

fn post(context: &Context, to: RankId, stamp: Stamp, content: Content) -> Action {
    Action::Send(context.addresses[&to], frame::join(&context.header(to, stamp, content), &[]))
}

fn merge(into: &mut [Accumulator], from: &[Accumulator]) {
    into.iter_mut().zip(from).for_each(|(into, from)| into.merge(from));
}
