//! Moves one partition along the tape until it has to wait.

use std::cmp::Reverse;

use parking_lot::Mutex;
use stencil_model::{Buffer, Failure, PartitionId, Selection};
use stencil_protocol::RankId;
use stencil_protocol::worker::WorkerFault;

use super::queue::urgency;
use super::slot::{Slot, State};
use super::view::View;
use super::{Board, Local, Notice};
use crate::engine::TaskKind;
use crate::engine::inbox::Inbox;
use crate::engine::load::Load;
use crate::engine::lock::lock;
use crate::engine::partition::Partition;
use crate::engine::pool::Pool;
use crate::engine::splitting::{HaloLateness, Planner};
use crate::engine::tape::{Amendment, Exchange, Stamp, TapeStep, Work};

/// Why a partition cannot take its next step by itself.
enum Stop {
    Wait(State),
    /// A patch moves it to this rank, or else removes it from the job.
    Departs(Option<RankId>),
    Inconsistent(&'static str),
    Failed(Box<Failure>),
}

/// Any task that runs no kernel saves the partition's resident.
const SAVE_RESIDENT: Stop = Stop::Wait(State::Ready(TaskKind::Send));

/// A core at work on one partition.
pub struct Walker<'a> {
    board: &'a Board,
    id: PartitionId,
    pub view: &'a View,
    pool: &'a mut Pool,
    lateness: &'a HaloLateness,
    /// Whether it has left the run something to do.
    pub has_news: bool,
}

impl<'a> Walker<'a> {
    /// Also returns the partition's slot.
    pub(super) fn new(
        board: &'a Board,
        Local { view, slots, pool, lateness, .. }: &'a mut Local,
        id: PartitionId,
    ) -> (Self, &'a Mutex<Slot>) {
        (Self { board, id, view, pool, lateness, has_news: false }, slots.get(&board.slots, id))
    }

    /// Walks a partition that is in no queue. If it `is_hot`, it has just run a kernel.
    pub fn walk(&mut self, slot: &mut Slot, is_hot: bool) {
        let tape = &self.view.tape;
        let stop = loop {
            let partition = slot.partition.as_mut().expect("a partition that walks is here");
            // The steps that were retired while it was idle were for others.
            partition.cursor = partition.cursor.max(tape.first());
            let is_for_others = |step: &&TapeStep| !partition.is_in_audience_of(step);
            partition.cursor.0 +=
                tape.from(partition.cursor).take_while(is_for_others).count() as u64;
            match self.take_step(partition, &mut slot.inbox) {
                Ok(()) => self.pass(slot),
                Err(stop) => break stop,
            }
        };
        slot.load = load(slot);
        match stop {
            Stop::Wait(State::Ready(kind)) => self.queue_task(slot, kind, is_hot),
            Stop::Wait(state @ (State::Parked | State::Idle)) => self.park(slot, state),
            Stop::Wait(state) => slot.state = state,
            Stop::Departs(to) => {
                slot.state = State::Departing;
                self.notify(Notice::Departs(self.id, to));
            }
            Stop::Failed(failure) => {
                slot.state = State::Woken;
                self.notify(Notice::Fault(WorkerFault::Failed(*failure)));
            }
            Stop::Inconsistent(why) => {
                slot.state = State::Woken;
                let why = format!("partition {} {why}", self.id);
                self.notify(Notice::Fault(WorkerFault::Inconsistent(why)));
            }
        }
    }

    /// Moves the cursor over a step that the partition has taken.
    pub fn pass(&mut self, slot: &mut Slot) {
        let partition = slot.partition.as_mut().expect("a partition that walks is here");
        let step =
            self.view.tape.get(partition.cursor).expect("a step is taken before it is passed");
        match &step.work {
            Work::Launch(launch, _) => {
                for field in launch.changes() {
                    partition.spoil(field, step.stamp.tick);
                    partition.recycle_halos(field, &self.view.context.schema, self.pool);
                }
            }
            Work::Upload(field, _) => partition.spoil(*field, step.stamp.tick),
            _ => {}
        }
        partition.cursor = partition.cursor.next();
        // Copies cannot be moved, and their work is not the job's, so they are no part of the load.
        let is_copy = partition.is_copy;
        if let Some(tally) = &step.tally
            && tally.pass(if is_copy { [0; 3] } else { slot.take_terms(load(slot)) })
        {
            self.has_news = true;
            if step.reduces() {
                self.notify(Notice::Contributed(step.stamp.tick));
            }
        }
    }

    fn notify(&mut self, notice: Notice) {
        self.board.notify(notice);
        self.has_news = true;
    }

    fn queue_task(&self, slot: &mut Slot, mut kind: TaskKind, is_hot: bool) {
        let View { context, tape, worker_load, .. } = self.view;
        let partition = slot.partition.as_ref().expect("a partition that walks is here");
        let mut bound = None;
        if let Some(Work::Launch(launch, _)) = tape.get(partition.cursor).map(|step| &step.work) {
            let planner = Planner { context, tape, worker_load, lateness: self.lateness };
            kind = planner.plan(launch, partition, &mut slot.times);
            bound = Some(launch.kernel).filter(|&it| {
                slot.times.latest(it, TaskKind::Launch).is_none()
                    && context.may_be_bound_to_threads(it)
            });
        }
        let is_hot = is_hot && tape.is_near_front(partition.cursor);
        let urgency = urgency(partition, kind, worker_load.slack(slot.load.iteration_ns), is_hot);
        slot.state = State::Ready(kind);
        let core = if bound.is_some() { slot.home } else { slot.core };
        self.board.with_queue(core, |it| it.ready.push(Reverse((urgency, self.id, bound))));
    }

    /// Lists a partition that waits for the run. If the run has already woken such partitions for
    /// something that this core has not seen, it walks again instead.
    fn park(&self, slot: &mut Slot, state: State) {
        slot.state = state;
        self.board.with_queue(slot.home, |queue| match state {
            _ if queue.woken_for > self.view.version => queue.woken.push(self.id),
            State::Parked => queue.parked.push(self.id),
            _ => _ = queue.idle.insert(self.id),
        });
    }

    fn receive(
        &mut self,
        partition: &mut Partition,
        inbox: &mut Inbox,
        exchange: Exchange,
        sent: Stamp,
    ) -> Result<(), Stop> {
        if inbox.contradicts(sent) {
            return Err(Stop::Inconsistent("was sent a halo from another epoch"));
        }
        let links = partition.links(exchange).0.len();
        inbox.forget_before(sent.tick.position);
        let halos = inbox.batch(sent, links).ok_or(Stop::Wait(State::Receiving(sent, links)))?;
        if !partition.holds(exchange) {
            let outcome = partition.consume((exchange, sent), halos, &self.view.context.schema);
            outcome.map_err(|failure| Stop::Failed(failure.into()))?;
            self.pool.recycle_all(halos);
        } else if !partition.hold(exchange, sent, halos, self.pool) {
            return Err(Stop::Inconsistent("was sent a halo over a link that it lacks"));
        }
        Ok(())
    }

    /// Does what the step at the cursor asks, if that needs no task and no waiting.
    fn take_step(&mut self, partition: &mut Partition, inbox: &mut Inbox) -> Result<(), Stop> {
        let View { context, tape, .. } = self.view;
        let (schema, here, id) = (&*context.schema, context.assignment.rank, partition.id);
        let TapeStep { work, stamp, stretch, .. } =
            tape.get(partition.cursor).ok_or(Stop::Wait(State::Idle))?;
        match work {
            Work::Mark(_) => {}
            Work::Send(exchange) => {
                if partition.cursor >= partition.sent_until
                    && !partition.links(*exchange).0.is_empty()
                {
                    return Err(Stop::Wait(State::Ready(TaskKind::Send)));
                }
            }
            Work::Receive(exchange, sent) => self.receive(partition, inbox, *exchange, *sent)?,
            Work::Launch(launch, params) => {
                let has_task = match partition.is_copy {
                    true => stretch.and_then(|(_, step)| partition.cells_at(step)).is_some(),
                    false => partition.is_member(id, launch.over),
                };
                if has_task {
                    let known = params.iter().all(|cell| cell.get().is_some());
                    return Err(Stop::Wait(if known {
                        State::Ready(TaskKind::Launch)
                    } else {
                        State::Parked
                    }));
                }
                if !launch.receives.is_empty() {
                    let kept = partition.keep_messages(launch, context.assignment.attempt);
                    kept.ok_or(Stop::Inconsistent("was about to keep stale messages"))?;
                }
            }
            Work::Stretch(opening) => {
                if !partition.begin_stretch(opening) {
                    return Err(Stop::Inconsistent("has changed a field that its copies keep"));
                }
            }
            Work::Upload(field, slices) => {
                let slices = slices.read();
                if let Ok(index) = slices.binary_search_by_key(&id, |slice| slice.partition) {
                    let (slice, mut stored) = (&slices[index], Buffer::default());
                    if slice.offset > 0 {
                        stored = std::mem::take(partition.field_mut(*field, schema));
                    }
                    slice.upload(schema, *field, &mut stored);
                    partition.set_field(*field, stored);
                }
            }
            Work::Fetch(fetch) => {
                let mut fetch = lock(fetch);
                let Selection { field, partitions, .. } = &fetch.selection;
                if partitions.as_ref().is_none_or(|wanted| wanted.binary_search(&id).is_ok()) {
                    let contents = partition.snapshot(*field, schema);
                    fetch.found.push((id, contents));
                }
            }
            Work::Checkpoint(_) if partition.has_unsaved_resident() => return Err(SAVE_RESIDENT),
            Work::Checkpoint(shard) => {
                partition.add_spares(context.spares.take(id));
                let (write, data) = &mut *lock(shard);
                partition.save(write.checkpoint, data, schema);
            }
            Work::Patch(amendments) => {
                partition.begin_patch(stamp.tick.position);
                match amendments.get(&id) {
                    None => {}
                    Some(Amendment::Depart(_)) if partition.has_unsaved_resident() => {
                        return Err(SAVE_RESIDENT);
                    }
                    Some(&Amendment::Depart(to)) => return Err(Stop::Departs(to)),
                    Some(Amendment::Reroute(reroutes)) => partition.reroute(reroutes, here),
                    Some(Amendment::Relink(routes)) => {
                        partition.discard_messages_over_changed_links(routes, schema);
                        partition.relink(routes.clone(), here)
                    }
                }
            }
        }
        Ok(())
    }
}

fn load(slot: &Slot) -> Load {
    let state_bytes = slot.partition.as_ref().map_or(0, |partition| partition.state_bytes());
    Load { iteration_ns: slot.times.iteration_ns(), state_bytes }
}
