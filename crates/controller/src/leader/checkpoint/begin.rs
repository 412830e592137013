//! Keeps a job's schedule informed, and orders each checkpoint when that calls for it.

use std::collections::BTreeMap;

use stencil_checkpoint::{Copysets, Cuts, Demand, Load, QUEUEING_MS};
use stencil_model::FieldId;
use stencil_protocol::MachineName;

use super::cap::LostWorkCap;
use super::{Checkpointer, may_rest_on_one_machine};
use crate::leader::Turn;
use crate::leader::job::{Notices, Ranks, Topic};
use crate::state::{AttemptOp, Job};

/// A history this large is worth even a provisional checkpoint, if there are too few machines.
const HISTORY_BYTES_PROVISIONAL: u64 = 512 << 20;
const OBSERVE_EVERY_MS: u64 = 100;
/// Workers hear of a checkpoint this early, which lets each touch a few GB of new memory for it.
const NOTICE_MS: u64 = 3_000;
/// How long a checkpoint is put off, once its job has got to the place where it was due.
const DEFERRAL_MS_MAX: u64 = 10_000;

impl Checkpointer {
    /// Whether workers should prepare for a checkpoint.
    pub fn is_due_soon(&self, now_ms: u64) -> bool {
        !self.lacks_stores()
            && self.schedule.as_ref().is_some_and(|it| it.is_due(now_ms + NOTICE_MS))
    }

    /// Proposes a new checkpoint if the schedule calls for one, and chooses its copysets.
    pub fn begin_if_due(&mut self, ranks: &Ranks, demand: Demand, turn: &mut Turn) {
        let Turn { job, now, ref mut inventory, ref mut out, .. } = *turn;
        // A provisional checkpoint is worth repeating, even with no new work.
        let has_news = job.run.sequenced != job.history.base
            || demand.is_saved_lost
            || job.checkpoints.is_provisional();
        let (is_stuck, may_pause) = (self.needs_provisional(job), !self.lacks_stores());
        let Some(schedule) = &mut self.schedule else { return };
        let deferred = job.run.deferral.position();
        deferred.inspect(|_| schedule.on_unreached(now.ms));
        let is_passed = deferred.is_some_and(|position| position <= job.run.committed);
        self.deferred_since_ms = is_passed.then(|| self.deferred_since_ms.unwrap_or(now.ms));
        let is_late = self.deferred_since_ms.is_some_and(|ms| now.ms >= ms + DEFERRAL_MS_MAX);
        if !(job.run.placed && has_news && (is_late || schedule.should_begin(now.ms, demand))) {
            return;
        }
        let may_defer = !(is_late || demand.is_awaited());
        let is_needed = demand.is_for_files || demand.is_exporting || is_stuck;
        let wants_provisional = (is_needed && now.has_heard_all())
            || (job.checkpoints.replicated().is_none()
                && (demand.history_bytes > HISTORY_BYTES_PROVISIONAL || demand.is_saved_lost));
        inventory.forgive(schedule.misses(), now.ms);
        let is_enough = |it: &Copysets| !it.are_lone() || may_rest_on_one_machine(job, demand);
        let provisional =
            || inventory.staying_ring().filter(|it| wants_provisional && is_enough(it));
        // A driver does not wait for room on a third disk.
        let is_short_of_room = (demand.is_for_files && schedule.is_failing()) || is_stuck;
        let with_room = is_short_of_room.then(|| inventory.willing_ring(now.ms)).flatten();
        let copysets =
            with_room.filter(is_enough).or_else(|| inventory.copysets(now.ms)).or_else(provisional);
        if let Some(mut copysets) = copysets {
            let bytes = bytes_by_machine(job, ranks);
            let state_bytes = |machine: &MachineName| bytes.get(machine).copied().unwrap_or(0);
            copysets.cut(cuts(job, ranks));
            let pauses = schedule.begin(now.ms, may_pause);
            let deadline_ms = if pauses || demand.is_awaited() { 0 } else { QUEUEING_MS };
            inventory.spread(&mut copysets, state_bytes);
            // If part of the saved checkpoint is lost, this one inherits nothing.
            let (copysets, is_whole) = (Box::new(copysets), demand.is_saved_lost);
            let above = inventory.highest_id(job.id);
            let begin =
                AttemptOp::Checkpoint { copysets, deadline_ms, is_whole, above, may_defer, pauses };
            self.proposal = out.propose_for_attempt(job, begin);
        }
        self.check_machines(job, inventory.staying().count(), now, out);
    }

    /// Tells the schedule the job's size and speed. `block_us` is the time that one block takes.
    pub fn observe_load(
        &mut self,
        ranks: &Ranks,
        block_us: u64,
        cap: &LostWorkCap,
        notices: &mut Notices,
        turn: &Turn,
    ) {
        let Turn { job, now, .. } = *turn;
        self.is_held = cap.is_holding();
        if let Some(schedule) = &mut self.schedule
            && now.ms >= self.next_observation_ms
        {
            self.next_observation_ms = now.ms + OBSERVE_EVERY_MS;
            let bytes = bytes_by_machine(job, ranks);
            let mean = ranks.state_bytes() / bytes.len().max(1) as u64;
            let load = Load {
                machines: job.allocation.iter().len().min(turn.registry.node_conns().len()) as u32,
                cores: job.allocation.cores,
                state_bytes: ranks.state_bytes(),
                machine_bytes: bytes.into_values().map(|it| it / 2).fold(mean, u64::max),
                iterations: job.run.committed_mark.iteration,
                lag_ms: job.run.blocks_ahead() * block_us / 1000,
                is_held: cap.is_holding(),
                is_restoring: job.run.sequenced.statement > job.history.base.statement
                    && job.run.committed_mark.statement == job.history.base.statement,
            };
            schedule.observe(now.ms, load);
            // Until every rank has reported, the size of the state is not known.
            let topic = Topic::CapCost { is_measured: schedule.has_measured_cost() };
            if load.iterations.0 > 0 && notices.get(topic).is_none() {
                notices.set(topic, schedule.cost_warning().as_deref());
            }
        }
    }
}

/// How to cut the workers' states, going by the fullest. What its other fields leave is taken to be
/// shared evenly by its lists.
fn cuts(job: &Job, ranks: &Ranks) -> Cuts {
    let fullest =
        job.allocation.staying().map(|(rank, _)| (ranks.state_bytes_of(rank), rank)).max();
    let Some((bytes, rank)) = fullest else { return Cuts::default() };
    let (schema, partitions) = (job.run.structure.schema(), job.placement.partitions(rank));
    let size = |field| {
        partitions.iter().map(|&it| schema.stored_bytes(field, it).map(|it| it as u64)).sum()
    };
    let fields = (0..schema.fields.len() as u32).map(FieldId);
    let sizes: Vec<(_, Option<u64>)> = fields.map(|field| (field, size(field))).collect();
    let lists = sizes.iter().filter(|it| it.1.is_none()).count().max(1) as u64;
    let declared: u64 = sizes.iter().filter_map(|it| it.1).sum();
    // Workers that are still filling their fields have yet to report them.
    let (bytes, list_bytes) = (bytes.max(declared), bytes.saturating_sub(declared) / lists);
    Cuts::new(
        ranks.state_bytes(),
        bytes,
        &Vec::from_iter(sizes.iter().map(|&(id, it)| (id, it.unwrap_or(list_bytes)))),
    )
}

/// The size of the job's state on each of its machines, as their workers last reported it.
fn bytes_by_machine<'a>(job: &'a Job, ranks: &Ranks) -> BTreeMap<&'a MachineName, u64> {
    let mut bytes = BTreeMap::<_, u64>::new();
    for (rank, worker) in job.allocation.staying() {
        let total = bytes.entry(&worker.name.machine).or_default();
        *total = total.saturating_add(ranks.state_bytes_of(rank));
    }
    bytes
}
