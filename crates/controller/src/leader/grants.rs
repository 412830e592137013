//! Cuts each member's grants from the orders.

use std::collections::{BTreeMap, BTreeSet};

use stencil_model::PartitionId;
use stencil_protocol::worker::{Join, Order, ToWorker};
use stencil_protocol::{MemberId, Position, Seat};

use super::{Conductor, Scene};
use crate::ConnId;
use crate::state::Batch;

/// What the leader knows of one member.
#[derive(Default)]
pub(super) struct SeatView {
    pub conn: Option<ConnId>,
    /// The end of the grants that it has. `None` until it has joined, and while it is absent.
    pub granted: Option<Position>,
    /// It has finished every order before this.
    pub done: Position,
    pub state_bytes: u64,
}

/// Since when a member has had no session.
#[derive(Clone, Copy)]
pub(super) struct Absence {
    pub since_ms: u64,
    /// Whether this leader saw its session end, or has just not heard from it yet.
    pub hung_up: bool,
}

#[derive(Default)]
pub(super) struct Seats {
    pub all: BTreeMap<MemberId, SeatView>,
    pub absent: BTreeMap<MemberId, Absence>,
    /// Members that cannot join until a copy of their part of the checkpoint turns up.
    pub held_back: BTreeSet<MemberId>,
    /// The sum over all members.
    pub state_bytes: u64,
    /// Every batch before this has been sent to the members that were present.
    pub dispatched: Position,
    /// Every member below this has a view, or has left.
    next: MemberId,
}

impl Seats {
    pub fn on_absent(&mut self, member: MemberId, now_ms: u64) {
        if let Some(view) = self.all.get_mut(&member) {
            (view.conn, view.granted) = (None, None);
            self.absent.insert(member, Absence { since_ms: now_ms, hung_up: true });
        }
    }

    pub fn state_bytes_of(&self, member: MemberId) -> u64 {
        self.all.get(&member).map_or(0, |view| view.state_bytes)
    }
}

impl Conductor {
    /// Whether the seat is one of this attempt's, and its worker speaks on this connection.
    pub fn is_seated(&self, seat: Seat, conn: ConnId) -> bool {
        self.view.attempt == Some(seat.attempt)
            && self.view.seats.all.get(&seat.member).is_some_and(|view| view.conn == Some(conn))
    }

    /// Keeps one view for each member.
    pub fn seat_members(&mut self, scene: &Scene) {
        let (seats, crew) = (&mut self.view.seats, &scene.job.crew);
        for (id, member) in crew.iter_from(std::mem::replace(&mut seats.next, crew.next)) {
            let conn = scene.roster.session(&member.info);
            seats.all.insert(id, SeatView { conn, ..SeatView::default() });
            if conn.is_none() {
                seats.absent.insert(id, Absence { since_ms: scene.now_ms, hung_up: false });
            }
        }
    }

    /// Forgets a member that a committed patch has taken out.
    pub fn unseat(&mut self, seat: Seat) {
        let seats = &mut self.view.seats;
        if self.view.attempt == Some(seat.attempt)
            && let Some(view) = seats.all.remove(&seat.member)
        {
            seats.absent.remove(&seat.member);
            seats.state_bytes = seats.state_bytes.wrapping_sub(view.state_bytes);
            self.refetch_from(seat.member);
        }
    }

    /// Sends the batches that are new. One without common orders costs only its own members.
    pub fn send_grants(&mut self, scene: &mut Scene) {
        let job = scene.job;
        for batch in job.run.batches_after(self.view.seats.dispatched) {
            let members: Vec<_> = match batch.common.is_empty() {
                true => batch.private.keys().copied().collect(),
                false => {
                    job.crew.iter().filter(|(id, m)| batch.concerns(*id, m)).map(|m| m.0).collect()
                }
            };
            self.view.watermark.expect(batch, members.len());
            self.view.seats.dispatched = batch.until;
            for member in members {
                if batch.joining.as_ref().is_some_and(|joining| joining.members.contains(&member)) {
                    self.send_join(scene, member, batch);
                }
                self.send_grant(scene, member, batch);
            }
        }
    }

    /// A member has a new session, and has kept its seat and the grants up to `granted`, or not.
    pub fn on_present(
        &mut self,
        scene: &mut Scene,
        member: MemberId,
        conn: ConnId,
        granted: Option<Position>,
    ) {
        let Some(view) = self.view.seats.all.get_mut(&member) else { return };
        (view.conn, view.granted) = (Some(conn), granted);
        self.view.seats.absent.remove(&member);
        self.refetch_from(member);
        self.catch_up(scene, member);
    }

    /// Sends a member all that it lacks.
    pub fn catch_up(&mut self, scene: &mut Scene, id: MemberId) {
        let (job, run) = (scene.job, &scene.job.run);
        let (Some(member), Some(view)) = (job.crew.get(id), self.view.seats.all.get(&id)) else {
            return;
        };
        let from = view.granted.unwrap_or(member.joined);
        if from > run.next || (view.granted.is_none() && from < run.committed) {
            return self.view.alarm.raise(format!("{} lost its place", member.info.name));
        }
        if view.granted.is_none()
            && let Some(first) = run.batches_after(from).next()
        {
            self.send_join(scene, id, first);
        }
        for batch in run.batches_after(from).filter(|batch| batch.concerns(id, member)) {
            self.send_grant(scene, id, batch);
        }
    }

    pub fn tell_member(&mut self, scene: &mut Scene, member: MemberId, message: ToWorker) -> bool {
        let Some(conn) = self.view.seats.all.get(&member).and_then(|view| view.conn) else {
            return false;
        };
        self.count(&message);
        scene.out.tell_worker(conn, message);
        true
    }

    fn send_grant(&mut self, scene: &mut Scene, member: MemberId, batch: &Batch) {
        let view = self.view.seats.all.get_mut(&member);
        if let Some(granted) = view.and_then(|view| view.granted.as_mut()) {
            let grant =
                batch.grant(scene.job.seat(member), std::mem::replace(granted, batch.until));
            self.tell_member(scene, member, ToWorker::Grant(grant));
        }
    }

    /// Where the packs are is read from the inventory now, since only connected nodes count.
    fn send_join(&mut self, scene: &mut Scene, id: MemberId, batch: &Batch) {
        let job = scene.job;
        let (Some(joining), Some(member)) = (&batch.joining, job.crew.get(id)) else { return };
        self.view.seats.held_back.remove(&id);
        let mut restore = Vec::new();
        if joining.restores {
            let machine = &member.info.name.machine;
            match scene.inventory.plan_restore(&job.manifest, machine, &arrivals(batch, id)) {
                Ok(reads) => restore = reads,
                Err(_) => return self.view.seats.held_back.extend([id]),
            }
        }
        let (schema, templates) = (joining.schema.clone(), joining.templates.clone());
        let join = Join { seat: job.seat(id), position: batch.from, schema, templates, restore };
        if self.tell_member(scene, id, ToWorker::Join(Box::new(join))) {
            self.view.seats.all.entry(id).and_modify(|view| view.granted = Some(batch.from));
        }
    }
}

fn arrivals(batch: &Batch, member: MemberId) -> Vec<PartitionId> {
    let mut partitions = Vec::new();
    for entry in batch.private.get(&member).into_iter().flatten() {
        if let Order::Patch(patch) = &entry.order {
            partitions.extend(patch.share.arrivals.iter().map(|arrival| arrival.partition));
        }
    }
    partitions.sort_unstable();
    partitions
}
