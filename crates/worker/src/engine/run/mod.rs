//! One worker's part in one attempt. A rollback drops it whole and makes another.
//!
//! Grants are [unrolled](unroll) onto the tape; partitions [walk] it until they need a core, which
//! [`tasks`] gives them; steps that all have passed are [retired](retire), which makes the reports.

mod audiences;
mod explain;
mod fetch;
mod invariants;
mod moves;
mod ready;
mod reduce;
mod retire;
mod slot;
mod tasks;
mod unroll;
mod walk;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use stencil_model::{Buffer, FieldId, Halo, KernelLoader, PartitionId};
use stencil_protocol::peer::{Content, Header};
use stencil_protocol::worker::{FromWorker, Grant, Join, WorkerFault};
use stencil_protocol::{Assignment, Position, RankId, Tick};

use self::fetch::Answer;
pub use self::ready::Affinity;
use self::ready::ReadyQueue;
use self::reduce::Reduction;
use self::retire::Watermark;
use self::slot::Slot;
use self::unroll::Unroller;
use super::context::Context;
use super::frame::Payload;
use super::inbox::Pool;
use super::kernel_history::KernelHistories;
use super::load::WorkerLoad;
use super::splitting::HaloLateness;
use super::tape::{Stamp, Tape};
use super::values::Values;
use super::{Action, Core, Restored};

pub struct Run {
    context: Arc<Context>,
    unroller: Unroller,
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
    reductions: BTreeMap<Tick, Reduction>,
    pool: Pool,
    worker_load: WorkerLoad,
    lateness: HaloLateness,
    kernel_histories: KernelHistories,
    watermark: Watermark,
    answer: Option<Answer>,
    /// `None` until the checkpoint has been read; then what partitions have not yet claimed of it.
    restored: Option<BTreeMap<PartitionId, Vec<(FieldId, Buffer)>>>,
    /// Where links have broken.
    broken: BTreeSet<SocketAddr>,
    faults: Vec<WorkerFault>,
    /// Whether a fault has stopped the run for good.
    halted: bool,
    actions: VecDeque<Action>,
}

impl Run {
    pub fn new(join: Join, serial: u64, cores: u32, loader: Arc<dyn KernelLoader>) -> Self {
        let Join { assignment, position, schema, templates, restore, .. } = join;
        let restores = !restore.is_empty();
        Self {
            context: Arc::new(Context::new(assignment, serial, schema, loader)),
            unroller: Unroller::new(position, templates),
            tape: Tape::default(),
            values: Values::default(),
            slots: FxHashMap::default(),
            ready: ReadyQueue::default(),
            parked: Vec::new(),
            idle: FxHashSet::default(),
            woken: Vec::new(),
            reductions: BTreeMap::new(),
            pool: Pool::default(),
            worker_load: WorkerLoad::new(cores),
            lateness: HaloLateness::default(),
            kernel_histories: KernelHistories::default(),
            watermark: Watermark::new(position),
            answer: None,
            restored: (!restores).then(BTreeMap::new),
            broken: BTreeSet::new(),
            faults: Vec::new(),
            halted: false,
            actions: restores.then_some(Action::Restore(assignment, restore)).into_iter().collect(),
        }
    }

    pub fn assignment(&self) -> Assignment {
        self.context.assignment
    }

    /// The end of its grants.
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
        self.actions.pop_front()
    }

    pub fn on_grant(&mut self, grant: Grant) {
        if grant.from > self.granted() {
            return self.inconsistent(format!(
                "a grant skips from {} to {}",
                self.granted(),
                grant.from
            ));
        }
        self.watermark.forget_values_below(grant.values_logged);
        self.unroller.accept(grant);
        self.advance();
    }

    /// Takes a frame that is addressed to this assignment.
    pub fn on_peer(&mut self, Header { to, tick, epoch, content }: Header, payload: Payload) {
        if self.halted || tick.position < self.watermark.done {
            return;
        }
        let stamp = Stamp { attempt: to.attempt, epoch, tick };
        match content {
            Content::Halo { to, from, side } => {
                let data = payload.into_buffer(self.pool.buffer());
                self.deliver(to, stamp, Halo { side, from, data });
            }
            Content::Partials(child, partials) => self.on_partials(stamp, child, partials),
            Content::Totals(totals) => self.on_totals(stamp, &totals),
            Content::Piece { partition: id, field, offset } => {
                self.incoming_partition(id, stamp).add_piece(field, offset, &payload)
            }
            Content::PartitionTransfer(id) => self.on_partition_transfer(id, stamp, &payload),
        }
        self.advance();
    }

    pub fn on_link_broken(&mut self, address: SocketAddr) {
        // A worker that left and came back has the same address and a higher number.
        let peer = self.context.addresses.iter().rev().find(|&(_, &other)| other == address);
        if let Some((&rank, _)) = peer {
            self.complain(WorkerFault::LinkBroken(rank));
        }
        self.broken.insert(address);
    }

    /// Learns where ranks are. One may listen where an earlier one did, behind a broken link.
    fn meet(&mut self, ranks: impl IntoIterator<Item = (RankId, SocketAddr)>) {
        for (rank, address) in ranks {
            if !self.context.addresses.contains_key(&rank) {
                Arc::make_mut(&mut self.context).addresses.insert(rank, address);
                self.actions.extend(self.broken.take(&address).map(Action::Redial));
            }
        }
    }

    pub fn on_restored(&mut self, read: Restored) {
        match read {
            Err(pack) => self.halt(WorkerFault::Unreadable(pack)),
            Ok(pieces) => {
                let restored = self.restored.get_or_insert_default();
                for (partition, field, buffer) in pieces {
                    restored.entry(partition).or_default().push((field, buffer));
                }
                self.advance();
            }
        }
    }

    /// Says again all that an earlier leader may have taken with it.
    pub fn repeat_to_new_leader(&mut self) {
        self.actions.retain(|action| !matches!(action, Action::Tell(FromWorker::Report(_))));
        self.report_again();
        for fault in self.faults.clone() {
            self.tell(FromWorker::WorkerFault(self.assignment(), fault));
        }
    }

    /// Does all that can be done without a core or a message.
    fn advance(&mut self) {
        while !self.halted {
            while let Some(id) = self.woken.pop() {
                self.walk(id, false);
            }
            self.retire();
            if !self.unroll() && self.woken.is_empty() {
                return;
            }
        }
    }

    fn tell(&mut self, message: FromWorker) {
        self.actions.push_back(Action::Tell(message));
    }

    fn complain(&mut self, fault: WorkerFault) {
        if !self.faults.contains(&fault) {
            tracing::warn!(assignment = ?self.assignment(), ?fault);
            self.faults.push(fault.clone());
            self.tell(FromWorker::WorkerFault(self.assignment(), fault));
        }
    }

    fn halt(&mut self, fault: WorkerFault) {
        if !std::mem::replace(&mut self.halted, true) {
            self.complain(fault);
        }
    }

    /// Stopping and recovering beats a wrong bit.
    fn inconsistent(&mut self, why: String) {
        self.halt(WorkerFault::Inconsistent(why));
    }
}
