//! All-reduce among the workers: partial results go up a tree, and totals come down it.

use std::sync::Arc;

use stencil_model::{Accumulator, Failure, Iteration, Launch, Place, Scalar, Schema};
use stencil_placement::Branch;
use stencil_protocol::local_recovery::NOBODY;
use stencil_protocol::peer::{Content, Header};
use stencil_protocol::worker::Trouble;
use stencil_protocol::{MemberId, Tick};

use super::Run;
use crate::engine::tape::Stamp;
use crate::engine::values::Cell;
use crate::engine::{Action, frame};

/// The reductions of one launch, on one worker.
#[derive(Default)]
pub struct Reduction {
    /// From children, which may be ahead of this worker's tape.
    partials: Vec<(MemberId, Stamp, Vec<Accumulator>)>,
    open: Option<Open>,
    /// The totals, if they came first: a lost member had done this part already.
    totals: Option<(Stamp, Vec<Scalar>)>,
}

struct Open {
    stamp: Stamp,
    iteration: Iteration,
    launch: Arc<Launch>,
    parent: Option<MemberId>,
    children: Vec<MemberId>,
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

    fn adds_up_to(&self, totals: &[Scalar]) -> bool {
        self.accumulators.iter().map(|sum| sum.finish().ok()).eq(totals.iter().copied().map(Some))
    }
}

impl Reduction {
    /// The other member that it waits for, if any.
    pub fn awaited(&self) -> Option<MemberId> {
        let open = self.open.as_ref()?;
        match open.awaits {
            Awaits::Tasks => None,
            Awaits::Children => open.children.iter().copied().find(|&child| !self.has_heard(child)),
            Awaits::Parent => open.parent,
        }
    }

    fn has_heard(&self, child: MemberId) -> bool {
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
            unreachable!("only a member of the tree unrolls blocks");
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
        if self.unroller.population == 0 {
            self.on_all_contributed(stamp.tick);
        }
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
            self.keep_own_part(tick);
            self.pass_up(tick);
        }
    }

    pub(super) fn on_partials(
        &mut self,
        stamp: Stamp,
        child: MemberId,
        partials: Vec<Accumulator>,
    ) {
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
        // An heir may hear from its parent before the leader has told it that it is one.
        let may_be_early = self.may_repeat_work() || !self.unroller.has_passed(stamp.tick);
        if may_be_early && self.hold_totals(stamp, totals) {
            return;
        }
        let Some(open) = self.reductions.remove(&stamp.tick).and_then(|r| r.open) else { return };
        if open.stamp != stamp
            || open.awaits != Awaits::Parent
            || open.results.len() != totals.len()
        {
            return self.inconsistent(format!("unexpected totals came for {stamp:?}"));
        }
        if open.parent == Some(NOBODY) && !open.adds_up_to(totals) {
            let place = open.place(&self.context.schema);
            return self.halt(Trouble::Failed(Failure::NotDeterministic { place }));
        }
        // Every guest is told the totals by a survivor.
        for &child in if self.is_guest() { &[][..] } else { &open.children } {
            self.post(child, stamp, Content::Totals(totals.to_vec()));
        }
        if self.sent.is_some() {
            self.post(NOBODY, stamp, Content::Totals(totals.to_vec()));
        }
        open.results.iter().zip(totals).for_each(|(cell, &total)| cell.set(total));
        self.values.settle();
        self.woken.append(&mut self.parked);
    }

    /// Whether this is an heir or a guest.
    fn may_repeat_work(&self) -> bool {
        self.heirs.contains(&self.seat().member) || self.is_guest()
    }

    fn is_guest(&self) -> bool {
        self.context.host != self.seat()
    }

    /// Keeps totals that have come before this worker's partials have left, and says if it did.
    fn hold_totals(&mut self, stamp @ Stamp { epoch, tick, .. }: Stamp, totals: &[Scalar]) -> bool {
        if !self.unroller.has_passed(tick) {
            let content = Content::Totals(totals.to_vec());
            let frame = frame::join(&Header { to: self.seat(), tick, epoch, content }, &[]);
            self.hold_early(tick, &frame);
            return true;
        }
        let is_early =
            |r: &&mut Reduction| r.open.as_ref().is_some_and(|o| o.awaits != Awaits::Parent);
        let reduction = self.reductions.get_mut(&tick).filter(is_early);
        reduction.map(|reduction| reduction.totals = Some((stamp, totals.to_vec()))).is_some()
    }

    /// Logs this worker's own part, unless that is all that it will pass up.
    fn keep_own_part(&mut self, tick: Tick) {
        if self.sent.is_some()
            && let Some(open) = self.open_mut(tick).filter(|open| !open.children.is_empty())
        {
            let (stamp, own) = (open.stamp, open.accumulators.clone());
            self.post(NOBODY, stamp, Content::Partials(self.seat().member, own));
        }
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
                let why = format!("member {child} sent unexpected partials for {stamp:?}");
                return self.inconsistent(why);
            }
            merge(&mut open.accumulators, partials);
        }
        open.awaits = Awaits::Parent;
        if let Some(parent) = open.parent {
            let early = reduction.totals.take();
            if parent != NOBODY {
                let accumulators = std::mem::take(&mut open.accumulators);
                self.post(parent, stamp, Content::Partials(self.seat().member, accumulators));
            }
            return early.into_iter().for_each(|(sent, totals)| self.on_totals(sent, &totals));
        }
        match open.accumulators.iter().map(Accumulator::finish).collect::<Result<Vec<_>, _>>() {
            Ok(totals) => self.on_totals(stamp, &totals),
            Err(error) => {
                let place = open.place(&self.context.schema);
                self.halt(Trouble::Failed(error.at(place)));
            }
        }
    }

    fn open_mut(&mut self, tick: Tick) -> Option<&mut Open> {
        self.reductions.get_mut(&tick)?.open.as_mut()
    }

    fn post(&mut self, to: MemberId, Stamp { epoch, tick, .. }: Stamp, content: Content) {
        let header = Header { to: self.context.seat_of(to), tick, epoch, content };
        self.sent.iter_mut().for_each(|sent| sent.keep(&header, &[]));
        if to != NOBODY {
            let frame = frame::join(&header, &[]);
            self.actions.push_back(Action::Send(self.context.addresses[&to], frame));
        }
    }
}

fn merge(into: &mut [Accumulator], from: &[Accumulator]) {
    into.iter_mut().zip(from).for_each(|(into, from)| into.merge(from));
}
