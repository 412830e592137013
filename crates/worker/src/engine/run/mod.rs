//! One worker's part in one attempt. A rollback drops it whole and makes another.
//!
//! Grants are [unrolled](unroll) onto the tape, which is [published](publish) on the cores' board.
//! Steps that all partitions have passed are retired, which moves the [`watermark`].

mod audiences;
mod explain;
mod fetch;
mod gate;
mod headroom;
mod homes;
mod moves;
mod outbox;
mod publish;
mod reduce;
mod relay;
mod spares;
mod stretches;
mod testing;
mod unroll;
mod watermark;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rustc_hash::FxHashMap;
use stencil_model::{Halo, KernelLoader, PartitionId};
use stencil_protocol::peer::{Content, Header};
use stencil_protocol::worker::{FromWorker, Grant, Join, SavedField, WorkerFault};
use stencil_protocol::{Assignment, Position, RankId};

use self::fetch::Fetches;
pub use self::gate::Clock;
use self::gate::Gate;
use self::headroom::Headroom;
use self::homes::Homes;
use self::moves::Expected;
use self::outbox::Outbox;
use self::publish::Publisher;
use self::reduce::{Partials, Reductions};
use self::relay::Relay;
use self::unroll::Unroller;
use self::watermark::Watermark;
use super::board::Board;
use super::context::Context;
use super::frame::Payload;
use super::kernel_history::KernelHistories;
use super::load::{Load, WorkerLoad};
use super::pool::Pool;
use super::tape::{Cursor, Fetch, Mark, Stamp, Tape, TapeStep, Work};
use super::transfer::{Budget, Transfers};
use super::values::Values;
use super::{Action, PacksRead};

/// How often the tape may be refilled in one call. A loop with no task here needs no core, so
/// nothing else would let a cancellation in.
const REFILLS_MAX: u32 = 32;

pub struct Run {
    context: Arc<Context>,
    unroller: Unroller,
    gate: Gate,
    clock: Clock,
    headroom: Headroom,
    tape: Tape,
    values: Values,
    board: Arc<Board>,
    publisher: Publisher,
    homes: Homes,
    /// Those of the copies in ghost zones, by the tiles that they copy.
    copy_homes: Homes,
    /// How many grants it has finished.
    grants_done: u64,
    /// The arrivals on the tape of partitions that have yet to make them, earliest first.
    expected: FxHashMap<PartitionId, VecDeque<Expected>>,
    reductions: Reductions,
    pool: Pool,
    worker_load: WorkerLoad,
    /// These cover the tasks that have been collected from the cores.
    kernel_histories: KernelHistories,
    tasks_ended: u64,
    watermark: Watermark,
    relay: Relay,
    fetches: Fetches,
    transfers: Transfers,
    /// The checkpoint's fields that no partition has taken yet. It is `None` until they have been read.
    restored: Option<BTreeMap<PartitionId, Vec<SavedField>>>,
    /// The addresses to which a link has broken.
    broken: BTreeSet<SocketAddr>,
    /// Whether an [`Action::Yield`] has yet to be answered.
    has_yielded: bool,
    /// Whether it has neither prepared for a checkpoint nor had one.
    lacks_spares: bool,
    outbox: Outbox,
}

impl Run {
    pub fn new(
        join: Join,
        serial: u64,
        board: Arc<Board>,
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
        let context = Context::new(assignment, incarnation, serial, schema, loader);
        let context = Arc::new(context);
        let (pool, worker_load) = (Pool::default(), WorkerLoad::new(board.cores() as u32));
        board.open(&context, worker_load, &pool);
        Self {
            context,
            unroller: Unroller::new(position, templates),
            headroom: Headroom::new(clock.clone()),
            watermark: Watermark::new(position),
            gate: Gate::new(clock.clone()),
            clock,
            tape: Tape::default(),
            values: Values::default(),
            publisher: Publisher::default(),
            homes: Homes::new(board.cores()),
            copy_homes: Homes::new(board.cores()),
            grants_done: 0,
            board,
            expected: FxHashMap::default(),
            reductions: Reductions::default(),
            pool,
            worker_load,
            kernel_histories: KernelHistories::default(),
            tasks_ended: 0,
            relay: Relay::default(),
            fetches: Fetches::default(),
            transfers: Transfers::new(budget),
            restored,
            broken: BTreeSet::new(),
            has_yielded: false,
            lacks_spares: true,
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

    /// Collects the cores' records, and returns how many tasks have ended. If the run `is_over`,
    /// those that are running stay so for ever.
    pub fn collect(&mut self, is_over: bool) -> u64 {
        self.context.kernel_frames.is_closed.fetch_or(is_over, Ordering::Relaxed);
        self.tasks_ended += self.board.collect(&mut self.kernel_histories, is_over);
        self.tasks_ended
    }

    pub fn has_peers(&self) -> bool {
        self.context.addresses.len() > 1
    }

    /// Whether a patch has taken this worker out of a job that goes on.
    pub fn has_left(&self) -> bool {
        self.unroller.has_left()
    }

    pub fn poll(&mut self) -> Option<Action> {
        let action = self.outbox.pop()?;
        if self.outbox.is_halted() {
            self.board.halt();
        }
        Some(action)
    }

    fn accept(&mut self, grant: Grant) {
        if grant.from > self.granted() {
            let why = format!("a grant skips from {} to {}", self.granted(), grant.from);
            return self.outbox.inconsistent(why);
        }
        self.watermark.forget_values_below(grant.values_logged);
        self.watermark.forget_files_before(grant.secured.committed);
        if grant.until > self.granted() {
            self.gate.on_grant(&grant);
            self.watermark.on_grant((self.clock)());
        }
        let is_due_soon = grant.secured.is_due_soon;
        self.unroller.accept(grant);
        self.advance();
        if is_due_soon {
            self.prepare_for_checkpoint();
        }
    }

    pub fn on_recall(&mut self, orders: Range<Position>) {
        self.gate.on_recall(orders);
        self.advance();
    }

    /// Takes a frame that is addressed to this assignment.
    pub fn on_peer(&mut self, Header { to, tick, epoch, content }: Header, payload: Payload) {
        let is_for_step =
            !matches!(content, Content::Grant(_) | Content::Reports(..) | Content::Directory(_));
        if self.outbox.is_halted() || is_for_step && tick.position < self.watermark.done() {
            return;
        }
        let stamp = Stamp { attempt: to.attempt, epoch, tick };
        match content {
            Content::Halo { to, from, side } => {
                let data = match payload {
                    Payload::Inline(bytes) => self.pool.copy(bytes),
                    Payload::Attached(buffer) => self.pool.take(buffer),
                };
                let slot = self.board.slots.get(to);
                return self.board.deliver((to, &slot), stamp, Halo { side, from, data });
            }
            Content::ForKernel => {
                let frame = payload.into_buffer();
                return self.context.kernel_frames.frames.lock().push(frame);
            }
            Content::Directory(directory) => {
                self.add_addresses(directory.addresses.clone());
                *self.context.kernel_frames.directory.lock() = (Some(epoch), *directory);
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
            Content::Grant(grant) => self.on_relayed_grant(*grant),
            Content::Reports(child, until, reports) => self.on_reports(child, until, reports),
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

    pub fn on_restored(&mut self, read: PacksRead) {
        match read {
            // A run that has its share reads only for moves, whose old owners still have everything.
            read if self.restored.is_some() => self.on_loaded(read.unwrap_or_default()),
            Err(pack) => self.outbox.halt(WorkerFault::Unreadable(pack)),
            Ok(pieces) => {
                let restored = self.restored.get_or_insert_default();
                pieces.into_iter().for_each(|it| restored.entry(it.0).or_default().push(it));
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
        self.relay.bypass_until(self.granted());
        self.report_histories();
        let report = self.watermark.report_again(self.assignment(), self.worker_load.total());
        self.outbox.tell(|_| FromWorker::Report(report));
        self.gate.report_stop(&mut self.outbox);
        self.outbox.repeat_faults();
    }

    /// Does all that can be done without a core or a message, or yields.
    pub fn advance(&mut self) {
        self.take_notices();
        for _ in 0..REFILLS_MAX {
            if self.reductions.take_has_finished() {
                self.values.settle();
                self.publisher.wakes.all_parked = true;
            }
            if self.outbox.is_halted() {
                break;
            }
            self.retire();
            self.headroom.review();
            let has_grown = self.unroll();
            if self.outbox.is_halted() {
                break;
            }
            self.publish();
            if !has_grown {
                return;
            }
        }
        match self.outbox.is_halted() {
            true => self.board.halt(),
            false => self.yield_turn(),
        }
    }

    /// Asks to be called again once other events have had their turn.
    pub fn yield_turn(&mut self) {
        if !std::mem::replace(&mut self.has_yielded, true) {
            self.outbox.push(Action::Yield(self.assignment()));
        }
    }

    /// Whether all the audience of the published step at `cursor` has passed it.
    fn has_been_passed(&self, cursor: Cursor) -> bool {
        let tally = || self.tape.from(cursor).find_map(|step| step.tally.as_ref());
        self.tape.get(cursor).is_some_and(|step| step.partitions == 0)
            || tally().is_some_and(|tally| tally.sums().is_some())
    }

    /// Takes finished steps off the tape. A launch stays until its reductions are back, so by a
    /// block's end all its values are known. A patch stays until its moves are finished.
    fn retire(&mut self) {
        while let Some(step) = self.tape.front()
            && let cursor = self.tape.first()
            && self.has_been_passed(cursor)
            && !(step.reduces() && self.reductions.is_open(step.stamp.tick))
            && (!matches!(step.work, Work::Patch(_))
                || self.transfers.is_finished(step.stamp.tick.position))
            && let Some(TapeStep { stamp, tally, work, .. }) = self.tape.pop()
        {
            if let Some([busy_ns, iteration_ns, state_bytes]) =
                tally.as_ref().and_then(|it| it.sums())
            {
                self.watermark.add_busy(Duration::from_nanos(busy_ns));
                self.worker_load.add(Load { iteration_ns, state_bytes });
            }
            self.publisher.spare_tallies.extend(tally);
            let position = stamp.tick.position;
            match work {
                Work::Launch(..) => {
                    self.watermark.add_files(position, self.board.take_files(cursor))
                }
                Work::Mark(Mark::Values(first, cells)) => self.watermark.add_values(first, &cells),
                Work::Mark(Mark::Granted(until)) => {
                    self.context.drop_discarded(until);
                    self.grants_done += 1;
                    self.tell_launch_times();
                    let idle_from = (until == self.granted()).then(&*self.clock);
                    let report = self.watermark.advance(
                        until,
                        idle_from,
                        self.assignment(),
                        self.worker_load.total(),
                    );
                    self.report(report);
                }
                Work::Upload(_, slices) => *slices.write() = Vec::new(),
                Work::Fetch(fetch) => {
                    let Fetch { selection, found } = &mut *fetch.lock();
                    let fetch =
                        Fetch { selection: selection.clone(), found: std::mem::take(found) };
                    self.fetches.answer(position, fetch, &self.context.schema, &mut self.outbox)
                }
                Work::Checkpoint(shard) => {
                    let (write, data) = &mut *shard.lock();
                    let (write, mut data) = (write.clone(), std::mem::take(data));
                    data.iter_mut()
                        .for_each(|(_, pieces)| pieces.sort_unstable_by_key(|&(id, _)| id));
                    self.headroom.on_save(&data);
                    self.outbox.push(Action::Save { assignment: self.assignment(), write, data });
                    self.report_histories();
                }
                _ => {}
            }
        }
    }
}
