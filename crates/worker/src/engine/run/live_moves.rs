//! Connects a run to its [live moves](crate::engine::live_move).

use std::time::Duration;

use stencil_protocol::live_move::{ShadowId, ToShadow, Wave};
use stencil_protocol::peer::{Content, Header};
use stencil_protocol::worker::FromWorker;
use stencil_protocol::{Epoch, MemberId, Tick};

use super::Run;
use crate::engine::handover::Parcel;
use crate::engine::live_move::{Departed, Duty, Snapshot};
use crate::engine::partition::Partition;
use crate::engine::tape::Work;
use crate::engine::{Action, Core, frame};

impl Run {
    pub(super) fn unroll_wave(&mut self, Wave { outgoing, incoming, addresses }: Wave) {
        let position = self.unroller.stamp.tick.position;
        self.meet(addresses);
        self.shadows.on_wave(position, &incoming);
        if !outgoing.is_empty() {
            self.outgoing.on_wave(position, &outgoing);
            self.push(Work::Wave);
        }
    }

    /// Sends what the live moves have to say, and begins the next snapshot.
    pub(super) fn tend_live_moves(&mut self) {
        self.shadows.on_unrolled(self.unroller.stamp.tick.position);
        while let Some((source, id, message)) = self.shadows.take_reply() {
            self.post_about(id, source, Content::FromShadow { id, message });
        }
        // A partition that is running has its turn when that task ends.
        if let Some(id) = self.outgoing.snapshot_due()
            && let Some(slot) = self.slots.get_mut(&id.partition)
            && let Some(partition) = &mut slot.partition
            && let Some(recorder) = &mut partition.recorder
        {
            recorder.on_snapshot();
            self.outgoing.on_snapshot();
            let to = recorder.destination();
            let (seat, address) = (self.context.seat_of(to), self.context.addresses[&to]);
            let snapshot = Box::new(Snapshot::new(id, partition, seat, address));
            self.actions.push_back(Action::Copy(snapshot));
        }
        if let Some(wave) = self.outgoing.take_report() {
            self.tell(FromWorker::CaughtUp { seat: self.seat(), wave });
        }
    }

    /// Takes away the partition's recorder, unless its shadow is of use to the task that begins.
    /// That task sends the partition to `departs_to`, if anywhere.
    pub(super) fn review_recorder(
        &mut self,
        partition: &mut Partition,
        departs_to: Option<MemberId>,
    ) {
        let Some(id) = partition.recorder.as_ref().map(|recorder| recorder.id()) else { return };
        match departs_to {
            Some(to) if self.outgoing.begin_switch(id, to) => {}
            None if self.outgoing.has(id) => {}
            _ => self.cancel_shadow(partition),
        }
    }

    pub(super) fn cancel_shadow(&mut self, partition: &mut Partition) {
        if let Some(recorder) = partition.recorder.take() {
            let (id, message) = (recorder.id(), ToShadow::Cancel);
            self.outgoing.forget(id);
            self.post_about(id, recorder.destination(), Content::ToShadow { id, message });
        }
    }

    /// Gives the core a task that is on no tape, if there is one. These go first: a shadow that
    /// waited for idle cores might never catch up, and it has no more to do than its partition had.
    pub(super) fn start_live_move(&mut self, core: &mut Core) -> bool {
        let Some(Departed { partition, stamp, owed_to }) = self.outgoing.take_disposal() else {
            return self.shadows.start(core).is_some();
        };
        core.assign(Duty::Dispose, partition, stamp);
        core.departs_to = owed_to;
        true
    }

    pub(super) fn finish_live_move(&mut self, core: &mut Core, elapsed: Duration) {
        if let Some(kernel) = core.kernel() {
            self.task_times.add(kernel, core.stamp.tick, core.iteration, elapsed);
        }
        let duty = std::mem::take(&mut core.duty);
        if core.trouble.is_some() {
            *core = Core::default();
        }
        let partition = core.partition.take();
        match duty {
            Duty::Replay(id) => self.shadows.on_replayed(id, partition),
            Duty::Verify(id, _) => {
                if self.shadows.on_verified(id, partition.is_some())
                    && let Some(partition) = partition
                {
                    *self.parcel(id.partition, core.stamp) = Parcel::from(*partition);
                    self.admit(id.partition);
                }
            }
            Duty::Partition | Duty::Dispose => {}
        }
        self.advance();
    }

    fn post_about(&mut self, id: ShadowId, to: MemberId, content: Content) {
        let (tick, epoch) = (Tick { position: id.wave, step: 0 }, Epoch::default());
        let frame =
            frame::join(&Header { to: self.context.seat_of(to), tick, epoch, content }, &[]);
        self.actions.push_back(Action::Send(self.context.addresses[&to], frame));
    }
}
