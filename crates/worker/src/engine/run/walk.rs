//! Moves one partition along the tape until it has to wait.

use stencil_model::{Buffer, Halo, PartitionId, Selection};
use stencil_protocol::RankId;

use super::Run;
use super::slot::State;
use crate::engine::TaskKind;
use crate::engine::inbox::Inbox;
use crate::engine::load::Load;
use crate::engine::partition::Partition;
use crate::engine::splitting::Planner;
use crate::engine::tape::{Amendment, Cursor, Stamp, TapeStep, Work};

/// Why a partition cannot take its next step by itself.
enum Stop {
    Wait(State),
    /// A patch moves it to this rank, or else removes it from the job.
    Departs(Option<RankId>),
    Inconsistent(&'static str),
}

impl Run {
    /// Walks a partition that was woken or parked. If it `is_hot`, it has just run a kernel.
    pub(super) fn walk(&mut self, id: PartitionId, is_hot: bool) {
        let slot = self.slots.get_mut(&id).expect("a woken partition has a slot");
        let mut partition = slot.partition.take().expect("a woken partition is here");
        let mut inbox = std::mem::take(&mut slot.inbox);
        let stop = loop {
            let is_for_others = |step: &&TapeStep| !partition.is_in_audience_of(step);
            partition.cursor.0 +=
                self.tape.from(partition.cursor).take_while(is_for_others).count() as u64;
            match self.take_step(&mut partition, &mut inbox) {
                Ok(()) => self.pass(&mut partition),
                Err(stop) => break stop,
            }
        };
        let slot = self.slots.get_mut(&id).expect("a woken partition has a slot");
        slot.inbox = inbox;
        let load =
            Load { iteration_ns: slot.times.iteration_ns(), state_bytes: partition.state_bytes() };
        self.worker_load.update(&mut slot.load, load);
        match stop {
            Stop::Wait(mut state) => {
                match &mut state {
                    State::Parked => self.parked.push(id),
                    State::Idle => _ = self.idle.insert(id),
                    State::Ready(kind) => {
                        let planner = Planner {
                            context: &self.context,
                            tape: &self.tape,
                            worker_load: &self.worker_load,
                            lateness: &self.lateness,
                            kernel_histories: &self.kernel_histories,
                        };
                        if let Some(Work::Launch(launch, _)) =
                            self.tape.get(partition.cursor).map(|step| &step.work)
                        {
                            *kind = planner.plan(launch, &partition, &mut slot.times);
                        }
                        let is_hot = is_hot && self.tape.is_near_front(partition.cursor);
                        let slack = self.worker_load.slack(load.iteration_ns);
                        self.ready.push(&partition, *kind, slack, is_hot);
                    }
                    _ => {}
                }
                (slot.state, slot.partition) = (state, Some(partition));
            }
            Stop::Departs(to) => self.depart(*partition, to),
            Stop::Inconsistent(why) => self.outbox.inconsistent(format!("partition {id} {why}")),
        }
    }

    /// Gives a halo to a partition, which need not be here yet.
    pub(super) fn deliver(&mut self, to: PartitionId, stamp: Stamp, halo: Halo) {
        let slot = self.slots.entry(to).or_default();
        let count = slot.inbox.put(stamp, halo, &mut self.pool);
        if let State::Receiving(awaited, links) = slot.state
            && awaited.tick == stamp.tick
            && (count >= links || awaited != stamp)
        {
            slot.state = State::Woken;
            self.woken.push(to);
        }
    }

    /// Moves the cursor over a step that the partition has taken.
    pub(super) fn pass(&mut self, partition: &mut Partition) {
        let step = self.tape.get(partition.cursor).expect("a step is taken before it is passed");
        match &step.work {
            Work::Launch(launch, _) => {
                launch.changes().for_each(|field| partition.spoil(field, step.stamp.tick))
            }
            Work::Upload(field, _) => partition.spoil(*field, step.stamp.tick),
            _ => {}
        }
        self.count_passed(partition.cursor);
        partition.cursor = partition.cursor.next();
    }

    /// Notes that one more partition has passed the step at `cursor`.
    pub(super) fn count_passed(&mut self, cursor: Cursor) {
        let step = self.tape.get_mut(cursor).expect("a step stays until all have passed it");
        step.remaining -= 1;
        if step.remaining == 0 && step.reduces() {
            self.reductions.on_all_contributed(step.stamp.tick, &self.context, &mut self.outbox);
        }
    }

    /// Does what the step at the cursor asks, if that needs no core and no waiting.
    fn take_step(&mut self, partition: &mut Partition, inbox: &mut Inbox) -> Result<(), Stop> {
        let (schema, here, id) =
            (&*self.context.schema, self.context.assignment.rank, partition.id);
        let TapeStep { work, stamp, .. } =
            self.tape.get_mut(partition.cursor).ok_or(Stop::Wait(State::Idle))?;
        match work {
            Work::Mark(_) => {}
            Work::Send(exchange) => {
                if partition.cursor >= partition.sent_until
                    && !partition.links(*exchange).0.is_empty()
                {
                    return Err(Stop::Wait(State::Ready(TaskKind::Send)));
                }
            }
            Work::Receive(exchange, sent) => {
                if inbox.contradicts(*sent) {
                    return Err(Stop::Inconsistent("was sent a halo from another epoch"));
                }
                let links = partition.links(*exchange).0.len();
                let halos =
                    inbox.take(*sent, links).ok_or(Stop::Wait(State::Receiving(*sent, links)))?;
                inbox.forget_before(sent.tick.position);
                if !partition.hold(*exchange, *sent, halos, &mut self.pool) {
                    return Err(Stop::Inconsistent("was sent a halo over a link that it lacks"));
                }
            }
            Work::Launch(launch, params) => {
                if partition.is_member(id, launch.over) {
                    let known = params.iter().all(|cell| cell.get().is_some());
                    return Err(Stop::Wait(if known {
                        State::Ready(TaskKind::Launch)
                    } else {
                        State::Parked
                    }));
                }
                if !launch.receives.is_empty() {
                    let kept = partition.keep_messages(launch, self.context.assignment.attempt);
                    kept.ok_or(Stop::Inconsistent("was about to keep stale messages"))?;
                }
            }
            Work::Upload(field, slices) => {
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
                let Selection { field, partitions, .. } = &fetch.selection;
                if partitions.as_ref().is_none_or(|wanted| wanted.binary_search(&id).is_ok()) {
                    fetch.found.push((id, partition.snapshot(*field, schema)));
                }
            }
            Work::Checkpoint(shard) => {
                for (field, pieces) in &mut shard.1 {
                    pieces.push((id, partition.snapshot(*field, schema)));
                }
            }
            Work::Patch(amendments) => {
                partition.begin_patch(stamp.tick.position);
                match amendments.get_mut(&id) {
                    None => {}
                    Some(&mut Amendment::Depart(to)) => return Err(Stop::Departs(to)),
                    Some(Amendment::Reroute(reroutes)) => partition.reroute(reroutes, here),
                    Some(Amendment::Relink(routes)) => {
                        partition.discard_messages_over_changed_links(routes, schema);
                        partition.relink(std::mem::take(routes), here)
                    }
                }
            }
        }
        Ok(())
    }
}
