//! The live moves of which this worker is the destination.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use stencil_model::{Iteration, KernelId, PartitionId};
use stencil_protocol::live_move::{DropReason, FromShadow, ShadowId, ToShadow};
use stencil_protocol::{MemberId, Position, Tick};

use super::recorder::{Input, ShadowTask};
use super::{Duty, TUNING};
use crate::engine::Core;
use crate::engine::handover::Parcel;
use crate::engine::partition::Partition;
use crate::engine::tape::{Cursor, Stamp};

/// A shadow has this many tasks more to catch up in, since a short copy says little about its pace.
const CATCH_UP_TASKS_MIN: u64 = 64;

#[derive(Default)]
pub struct Shadows {
    shadows: BTreeMap<ShadowId, Shadow>,
    /// The worker has unrolled the orders up to this one, and so knows their waves and kernels.
    unrolled: Position,
    /// Frames of later orders.
    early: Vec<(ShadowId, Stamp, ToShadow, Vec<u8>)>,
    /// Those that have their next input, and need a core.
    ready: BTreeSet<ShadowId>,
    /// The launches that cores are in, even for shadows that have since been dropped.
    running: BTreeMap<ShadowId, (KernelId, Iteration, Tick)>,
    replies: VecDeque<(MemberId, ShadowId, FromShadow)>,
}

struct Shadow {
    source: MemberId,
    state: State,
    /// By number, each with its step and its size.
    inputs: BTreeMap<u64, (Stamp, Input, u64)>,
    backlog_bytes: u64,
    next: u64,
    /// It must catch up before the input with this number. `None` once it has.
    deadline: Option<u64>,
}

enum State {
    Loading(Parcel),
    Idle(Box<Partition>),
    Running,
}

impl Shadows {
    pub fn is_empty(&self) -> bool {
        self.shadows.is_empty()
    }

    /// Takes the order at `wave`, which names these partitions and their sources.
    pub fn on_wave(&mut self, wave: Position, moves: &[(PartitionId, MemberId)]) {
        for &(partition, source) in moves {
            let (state, inputs) = (State::Loading(Parcel::default()), BTreeMap::new());
            let shadow =
                Shadow { source, state, inputs, backlog_bytes: 0, next: 0, deadline: None };
            self.shadows.insert(ShadowId { wave, partition }, shadow);
        }
    }

    /// Notes that the order at `position` has been unrolled.
    pub fn on_unrolled(&mut self, position: Position) {
        self.unrolled = position;
        if self.early.iter().any(|(_, stamp, ..)| stamp.tick.position <= position) {
            for (id, stamp, message, payload) in std::mem::take(&mut self.early) {
                self.on_frame(id, stamp, message, &payload);
            }
        }
    }

    pub fn on_frame(&mut self, id: ShadowId, stamp: Stamp, message: ToShadow, payload: &[u8]) {
        if stamp.tick.position > self.unrolled {
            return self.early.push((id, stamp, message, payload.to_vec()));
        }
        let Some(shadow) = self.shadows.get_mut(&id) else { return };
        let outcome = match (message, &mut shadow.state) {
            (ToShadow::Piece { field, offset }, State::Loading(parcel)) => {
                return parcel.add_piece(field, offset, payload);
            }
            (ToShadow::SnapshotEnd, State::Loading(_)) => {
                self.replies.push_back((shadow.source, id, FromShadow::Loaded));
                shadow.load(id.partition, payload)
            }
            (ToShadow::Piece { .. } | ToShadow::SnapshotEnd, _) => return,
            (ToShadow::Input { number }, _) => shadow.add_input(number, stamp, payload),
            (ToShadow::Cancel, _) => Err(DropReason::Cancelled),
        };
        self.review(id, outcome);
    }

    /// How many wait for a core.
    pub fn ready(&self) -> usize {
        self.ready.len()
    }

    /// Whether any has a core, or waits for one.
    pub fn is_busy(&self) -> bool {
        self.ready() > 0 || self.shadows.values().any(|it| matches!(it.state, State::Running))
    }

    /// The shadows that are in a kernel, and where.
    pub fn running(&self) -> impl Iterator<Item = (PartitionId, KernelId, Iteration, Tick)> {
        self.running.iter().map(|(id, &(kernel, at, tick))| (id.partition, kernel, at, tick))
    }

    /// Gives the core a shadow and its next task, if one is ready.
    pub fn start(&mut self, core: &mut Core) -> Option<()> {
        let id = self.ready.pop_first()?;
        let shadow = self.shadows.get_mut(&id)?;
        let State::Idle(mut partition) = std::mem::replace(&mut shadow.state, State::Running)
        else {
            unreachable!("only an idle shadow is ready");
        };
        let (stamp, Input { changes, task, .. }, bytes) = shadow.inputs.remove(&shadow.next)?;
        shadow.next += 1;
        shadow.backlog_bytes -= bytes;
        changes.apply(&mut partition);
        match task {
            ShadowTask::Launch { launch, params, iteration } => {
                self.running.insert(id, (launch.kernel, iteration, stamp.tick));
                core.assign(Duty::Replay(id), partition, stamp);
                (core.launch, core.params, core.iteration) = (Some(launch), params, iteration);
            }
            ShadowTask::Switch(switch) => core.assign(Duty::Verify(id, switch), partition, stamp),
        }
        Some(())
    }

    /// Takes back a shadow from a launch. `None` if that failed.
    pub fn on_replayed(&mut self, id: ShadowId, partition: Option<Box<Partition>>) {
        self.running.remove(&id);
        let Some(shadow) = self.shadows.get_mut(&id) else { return };
        let outcome = partition.map(|partition| shadow.state = State::Idle(partition));
        self.review(id, outcome.ok_or(DropReason::Failed));
    }

    /// Ends a shadow that has been compared with its partition. Returns whether it is adopted.
    pub fn on_verified(&mut self, id: ShadowId, is_equal: bool) -> bool {
        let is_adopted = is_equal && self.shadows.contains_key(&id);
        match is_adopted {
            true => self.remove(id, FromShadow::Adopted),
            false => self.review(id, Err(DropReason::Differs)),
        }
        is_adopted
    }

    /// The next reply to send, and to whom.
    pub fn take_reply(&mut self) -> Option<(MemberId, ShadowId, FromShadow)> {
        self.replies.pop_front()
    }

    fn review(&mut self, id: ShadowId, outcome: Result<(), DropReason>) {
        let Some(shadow) = self.shadows.get_mut(&id) else { return };
        let is_late = shadow.deadline.is_some_and(|deadline| shadow.next > deadline);
        if let Some(why) = outcome.err().or(is_late.then_some(DropReason::TooSlow)) {
            tracing::info!(partition = %id.partition, ?why, "dropped a shadow");
            return self.remove(id, FromShadow::Dropped(why));
        }
        if let State::Idle(_) = shadow.state {
            if shadow.inputs.contains_key(&shadow.next) {
                self.ready.insert(id);
            } else if shadow.deadline.take().is_some() {
                self.replies.push_back((shadow.source, id, FromShadow::CaughtUp));
            }
        }
    }

    fn remove(&mut self, id: ShadowId, reply: FromShadow) {
        self.ready.remove(&id);
        self.replies.extend(self.shadows.remove(&id).map(|shadow| (shadow.source, id, reply)));
    }
}

impl Shadow {
    fn load(&mut self, id: PartitionId, closing: &[u8]) -> Result<(), DropReason> {
        let State::Loading(parcel) = &mut self.state else { return Ok(()) };
        let mut partition = Box::new(Partition::new(id, Cursor::default()));
        parcel.close(closing);
        std::mem::take(parcel).open(&mut partition).ok_or(DropReason::Failed)?;
        self.state = State::Idle(partition);
        self.deadline =
            Some(TUNING.catch_up_factor * self.inputs.len() as u64 + CATCH_UP_TASKS_MIN);
        Ok(())
    }

    fn add_input(&mut self, number: u64, stamp: Stamp, payload: &[u8]) -> Result<(), DropReason> {
        if number < self.next || self.inputs.contains_key(&number) {
            return Ok(());
        }
        let input: Input = postcard::from_bytes(payload).map_err(|_| DropReason::Failed)?;
        if self.backlog_bytes > TUNING.backlog_bytes.max(input.state_bytes / TUNING.backlog_one_in)
        {
            return Err(DropReason::TooSlow);
        }
        self.backlog_bytes += payload.len() as u64;
        self.inputs.insert(number, (stamp, input, payload.len() as u64));
        Ok(())
    }
}
