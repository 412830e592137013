//! One worker's part in one attempt. A rollback drops it whole and makes another.
//!
//! Grants are [unrolled](unroll) onto the tape; partitions [walk] it until they need a core, which
//! [`tasks`] gives them; steps that all have passed are retired, which moves the [`watermark`].

mod audiences;
mod explain;
mod fetch;
mod gate;
mod invariants;
mod moves;
mod outbox;
mod ready;
mod reduce;
mod slot;
mod tasks;
mod unroll;
mod walk;
mod watermark;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use stencil_model::{Buffer, FieldId, Halo, KernelLoader, PartitionId};
use stencil_protocol::peer::{Content, Header};
use stencil_protocol::worker::{Grant, Join, WorkerFault};
use stencil_protocol::{Assignment, Position, RankId};

use self::fetch::Fetches;
pub use self::gate::Clock;
use self::gate::Gate;
use self::outbox::Outbox;
pub use self::ready::Affinity;
use self::ready::ReadyQueue;
use self::reduce::{Partials, Reductions};
use self::slot::Slot;
use self::unroll::Unroller;
use self::watermark::Watermark;
use super::context::Context;
use super::frame::Payload;
use super::inbox::Pool;
use super::kernel_history::KernelHistories;
use super::load::WorkerLoad;
use super::splitting::HaloLateness;
use super::tape::{Mark, Stamp, Tape, TapeStep, Work};
use super::transfer::{Budget, Transfers};
use super::values::Values;
use super::{Action, Core, Restored};

/// How often the tape may be refilled in one call. A loop with no task here needs no core, so
/// nothing else would let a cancellation in.
const REFILLS_MAX: u32 = 32;

pub struct Run {
    context: Arc<Context>,
    unroller: Unroller,
    gate: Gate,
    tape: Tape,
    values: Values,
    /// For partitions that are here or on their way.
    slots: FxHashMap<PartitionId, Slot>,
    ready: ReadyQueue,
    /// Partitions that wait for a value.
    parked: Vec<PartitionId>,
    /// Partitions that have no step to take on the tape.
    idle: FxHashSet<PartitionId>,
    /// Partitions that may be able to walk on. Empty between calls.
    woken: Vec<PartitionId>,
    reductions: Reductions,
    pool: Pool,
    worker_load: WorkerLoad,
    lateness: HaloLateness,
    kernel_histories: KernelHistories,
    watermark: Watermark,
    fetches: Fetches,
    transfers: Transfers,
    /// The checkpoint's fields that no partition has taken yet. It is `None` until they have been read.
    restored: Option<BTreeMap<PartitionId, Vec<(FieldId, Buffer)>>>,
    /// The addresses to which a link has broken.
    broken: BTreeSet<SocketAddr>,
    /// Whether an [`Action::Yield`] has yet to be answered.
    has_yielded: bool,
    outbox: Outbox,
}

impl Run {
    pub fn new(
        join: Join,
        serial: u64,
        cores: u32,
        budget: Budget,
        loader: Arc<dyn KernelLoader>,
        clock: Clock,
    ) -> Self {
        let Join { assignment, incarnation, position, schema, templates, restore, .. } = join;
        let (mut outbox, restored) =
            (Outbox::new(assignment), restore.is_empty().then(BTreeMap::new));
        if restored.is_none() {
            outbox.push(Action::Restore(assignment, restore));
        }
        Self {
            context: Arc::new(Context::new(assignment, incarnation, serial, schema, loader)),
            unroller: Unroller::new(position, templates),
            gate: Gate::new(clock),
            tape: Tape::default(),
            values: Values::default(),
            slots: FxHashMap::default(),
            ready: ReadyQueue::default(),
            parked: Vec::new(),
            idle: FxHashSet::default(),
            woken: Vec::new(),
            reductions: Reductions::default(),
            pool: Pool::default(),
            worker_load: WorkerLoad::new(cores),
            lateness: HaloLateness::default(),
            kernel_histories: KernelHistories::default(),
            watermark: Watermark::new(position),
            fetches: Fetches::default(),
            transfers: Transfers::new(budget),
            restored,
            broken: BTreeSet::new(),
            has_yielded: false,
            outbox,
        }
    }

    pub fn assignment(&self) -> Assignment {
        self.context.assignment
    }

    /// The position at which its latest grant ends.
    pub fn granted(&self) -> Position {
        self.unroller.granted
    }

    /// Whether the core's task is one of this run's.
    pub fn has_started(&self, core: &Core) -> bool {
        core.belongs_to(&self.context)
    }

    /// Whether a patch has taken this worker out of a job that goes on.
    pub fn has_left(&self) -> bool {
        self.unroller.has_left()
    }

    pub fn poll(&mut self) -> Option<Action> {
        self.outbox.pop()
    }

    pub fn on_grant(&mut self, grant: Grant) {
        if grant.from > self.granted() {
            let why = format!("a grant skips from {} to {}", self.granted(), grant.from);
            return self.outbox.inconsistent(why);
        }
        self.watermark.forget_values_below(grant.values_logged);
        self.watermark.forget_files_before(grant.secured.committed);
        self.context.set_checkpoints(grant.secured);
        if grant.until > self.granted() {
            self.gate.on_grant(&grant);
        }
        self.unroller.accept(grant);
        self.advance();
    }

    pub fn on_recall(&mut self, orders: Range<Position>) {
        self.gate.on_recall(orders);
        self.advance();
    }

    /// Takes a frame that is addressed to this assignment.
    pub fn on_peer(&mut self, Header { to, tick, epoch, content }: Header, payload: Payload) {
        if self.outbox.is_halted() || tick.position < self.watermark.done() {
            return;
        }
        let stamp = Stamp { attempt: to.attempt, epoch, tick };
        match content {
            Content::Halo { to, from, side } => {
                let data = payload.into_buffer(self.pool.buffer());
                self.deliver(to, stamp, Halo { side, from, data });
            }
            Content::Partials(child, accumulators) => {
                // Those for a reduction that is over are repeats.
                if tick >= self.unroller.stamp.tick || self.reductions.is_open(tick) {
                    let partials = Partials { child, stamp, accumulators };
                    self.reductions.on_partials(partials, &self.context, &mut self.outbox)
                }
            }
            Content::Totals(totals) => {
                self.reductions.on_totals(stamp, &totals, &self.context, &mut self.outbox)
            }
            Content::Transfer(id, message) => self.on_transfer(id, stamp, message, &payload),
            Content::Vote(child, is_in_time) => self.gate.on_vote(tick.position, child, is_in_time),
            Content::Verdict(may_begin) => self.gate.on_verdict(tick.position, may_begin),
        }
        self.advance();
    }

    pub fn on_link_broken(&mut self, address: SocketAddr) {
        // A worker that left and came back has the same address and a higher number.
        let peer = self.context.addresses.iter().rev().find(|&(_, &other)| other == address);
        if let Some((&rank, _)) = peer {
            self.outbox.complain(WorkerFault::LinkBroken(rank));
        }
        self.broken.insert(address);
    }

    /// Learns the addresses of ranks. If a new rank has the address of a broken link, that link is
    /// dialled again.
    fn add_addresses(&mut self, ranks: impl IntoIterator<Item = (RankId, SocketAddr)>) {
        for (rank, address) in ranks {
            if !self.context.addresses.contains_key(&rank) {
                Arc::make_mut(&mut self.context).addresses.insert(rank, address);
                if self.broken.remove(&address) {
                    self.outbox.push(Action::Redial(address));
                }
            }
        }
    }

    pub fn on_restored(&mut self, read: Restored) {
        match read {
            Err(pack) => self.outbox.halt(WorkerFault::Unreadable(pack)),
            Ok(pieces) => {
                let restored = self.restored.get_or_insert_default();
                for (partition, field, buffer) in pieces {
                    restored.entry(partition).or_default().push((field, buffer));
                }
                self.advance();
            }
        }
    }

    pub fn on_turn(&mut self) {
        self.has_yielded = false;
        self.advance();
    }

    pub fn on_pull(&mut self, position: Position) {
        self.fetches.on_pull(position, &self.context.schema, &mut self.outbox);
    }

    /// Repeats all that an earlier leader may have failed to log.
    pub fn repeat_to_new_leader(&mut self) {
        self.outbox.drop_reports();
        self.report_histories();
        self.watermark.report_again(self.worker_load.total(), &mut self.outbox);
        self.gate.report_stop(&mut self.outbox);
        self.outbox.repeat_faults();
    }

    /// Does all that can be done without a core or a message, or yields.
    fn advance(&mut self) {
        let mut refills = 0;
        while !self.outbox.is_halted() {
            if self.reductions.take_has_finished() {
                self.values.settle();
                self.woken.append(&mut self.parked);
            }
            if let Some(id) = self.woken.pop() {
                self.walk(id, false);
                continue;
            }
            self.retire();
            if refills == REFILLS_MAX {
                if !std::mem::replace(&mut self.has_yielded, true) {
                    self.outbox.push(Action::Yield(self.assignment()));
                }
                return;
            } else if !self.unroll() {
                return;
            }
            refills += 1;
        }
    }

    /// Takes finished steps off the tape. A launch stays until its reductions are back, so by a
    /// block's end all its values are known. A patch stays until its moves are finished.
    fn retire(&mut self) {
        while let Some(step) = self.tape.front()
            && step.remaining == 0
            && !(step.reduces() && self.reductions.is_open(step.stamp.tick))
            && (!matches!(step.work, Work::Patch(_))
                || self.transfers.is_finished(step.stamp.tick.position))
            && let Some(TapeStep { stamp, busy, files, work, .. }) = self.tape.pop()
        {
            self.watermark.add_busy(busy);
            self.watermark.add_files(stamp.tick.position, files);
            match work {
                Work::Mark(Mark::Values(first, cells)) => self.watermark.add_values(first, &cells),
                Work::Mark(Mark::Granted(until)) => {
                    self.context.drop_discarded(until);
                    self.watermark.advance(until, self.worker_load.total(), &mut self.outbox);
                }
                Work::Fetch(fetch) => {
                    let (position, schema) = (stamp.tick.position, &self.context.schema);
                    self.fetches.answer(position, *fetch, schema, &mut self.outbox)
                }
                Work::Checkpoint(shard) => {
                    let (write, mut data) = *shard;
                    data.iter_mut()
                        .for_each(|(_, pieces)| pieces.sort_unstable_by_key(|&(id, _)| id));
                    self.outbox.push(Action::Save { assignment: self.assignment(), write, data });
                    self.report_histories();
                }
                _ => {}
            }
        }
    }
}
