//! Cuts each rank's grants from the orders.

use std::collections::{BTreeMap, BTreeSet};

use stencil_model::PartitionId;
use stencil_protocol::worker::{Join, Order, ToWorker};
use stencil_protocol::{Assignment, Position, RankId};

use crate::ConnId;
use crate::leader::{JobCoordinator, Scene};
use crate::state::Batch;

/// What the leader knows of one rank.
#[derive(Default)]
pub struct AssignmentView {
    pub conn: Option<ConnId>,
    /// The end of the grants that it has. `None` until it has joined, and while it is absent.
    pub granted: Option<Position>,
    /// It has finished every order before this.
    pub done: Position,
    pub state_bytes: u64,
}

/// Since when a rank has had no session.
#[derive(Clone, Copy)]
pub struct Absence {
    pub since_ms: u64,
    /// Whether this leader saw its session end, or has just not heard from it yet.
    pub hung_up: bool,
}

#[derive(Default)]
pub struct Assignments {
    pub all: BTreeMap<RankId, AssignmentView>,
    pub absent: BTreeMap<RankId, Absence>,
    /// Ranks that cannot join until a copy of their part of the checkpoint turns up.
    pub held_back: BTreeSet<RankId>,
    /// The sum over all ranks.
    pub state_bytes: u64,
    /// Every batch before this has been sent to the ranks that were present.
    pub dispatched: Position,
    /// Every rank below this has a view, or has left.
    next: RankId,
}

impl Assignments {
    pub fn on_absent(&mut self, rank: RankId, now_ms: u64) {
        if let Some(view) = self.all.get_mut(&rank) {
            (view.conn, view.granted) = (None, None);
            self.absent.insert(rank, Absence { since_ms: now_ms, hung_up: true });
        }
    }

    pub fn state_bytes_of(&self, rank: RankId) -> u64 {
        self.all.get(&rank).map_or(0, |view| view.state_bytes)
    }
}

impl JobCoordinator {
    /// Whether the assignment is one of this attempt's, and its worker speaks on this connection.
    pub fn is_assigned(&self, assignment: Assignment, conn: ConnId) -> bool {
        let view = self.view.assignments.all.get(&assignment.rank);
        self.view.attempt == Some(assignment.attempt)
            && view.is_some_and(|it| it.conn == Some(conn))
    }

    /// Keeps one view for each rank.
    pub fn assign_ranks(&mut self, scene: &Scene) {
        let (assignments, allocation) = (&mut self.view.assignments, &scene.job.allocation);
        for (id, rank) in
            allocation.iter_from(std::mem::replace(&mut assignments.next, allocation.next))
        {
            let conn = scene.registry.session(&rank.info);
            assignments.all.insert(id, AssignmentView { conn, ..AssignmentView::default() });
            if conn.is_none() {
                assignments.absent.insert(id, Absence { since_ms: scene.now_ms, hung_up: false });
            }
        }
    }

    /// Forgets a rank that a committed patch has taken out.
    pub fn unassign(&mut self, assignment: Assignment) {
        let assignments = &mut self.view.assignments;
        if self.view.attempt == Some(assignment.attempt)
            && let Some(view) = assignments.all.remove(&assignment.rank)
        {
            assignments.absent.remove(&assignment.rank);
            assignments.state_bytes = assignments.state_bytes.wrapping_sub(view.state_bytes);
            self.refetch_from(assignment.rank);
        }
    }

    /// Sends the batches that are new. One without common orders costs only its own ranks.
    pub fn send_grants(&mut self, scene: &mut Scene) {
        let job = scene.job;
        for batch in job.run.batches_after(self.view.assignments.dispatched) {
            let ranks: Vec<_> = match batch.common.is_empty() {
                true => batch.private.keys().copied().collect(),
                false => job
                    .allocation
                    .iter()
                    .filter(|(id, m)| batch.concerns(*id, m))
                    .map(|m| m.0)
                    .collect(),
            };
            self.view.watermark.expect(batch, ranks.len());
            self.view.assignments.dispatched = batch.until;
            for rank in ranks {
                if batch.joining.as_ref().is_some_and(|joining| joining.ranks.contains(&rank)) {
                    self.send_join(scene, rank, batch);
                }
                self.send_grant(scene, rank, batch);
            }
        }
    }

    /// A rank has a new session, and has kept its assignment and the grants up to `granted`, or not.
    pub fn on_present(
        &mut self,
        scene: &mut Scene,
        rank: RankId,
        conn: ConnId,
        granted: Option<Position>,
    ) {
        let Some(view) = self.view.assignments.all.get_mut(&rank) else { return };
        (view.conn, view.granted) = (Some(conn), granted);
        self.view.assignments.absent.remove(&rank);
        self.refetch_from(rank);
        self.catch_up(scene, rank);
    }

    /// Sends a rank all that it lacks.
    pub fn catch_up(&mut self, scene: &mut Scene, id: RankId) {
        let (job, run) = (scene.job, &scene.job.run);
        let (Some(rank), Some(view)) = (job.allocation.get(id), self.view.assignments.all.get(&id))
        else {
            return;
        };
        let from = view.granted.unwrap_or(rank.joined);
        if from > run.next || (view.granted.is_none() && from < run.committed) {
            return self.view.fault_set.raise(format!("{} lost its place", rank.info.name));
        }
        if view.granted.is_none()
            && let Some(first) = run.batches_after(from).next()
        {
            self.send_join(scene, id, first);
        }
        for batch in run.batches_after(from).filter(|batch| batch.concerns(id, rank)) {
            self.send_grant(scene, id, batch);
        }
    }

    pub fn tell_rank(&mut self, scene: &mut Scene, rank: RankId, message: ToWorker) -> bool {
        let Some(conn) = self.view.assignments.all.get(&rank).and_then(|view| view.conn) else {
            return false;
        };
        self.count(&message);
        scene.out.tell_worker(conn, message);
        true
    }

    fn send_grant(&mut self, scene: &mut Scene, rank: RankId, batch: &Batch) {
        let view = self.view.assignments.all.get_mut(&rank);
        if let Some(granted) = view.and_then(|view| view.granted.as_mut()) {
            let grant =
                batch.grant(scene.job.assignment(rank), std::mem::replace(granted, batch.until));
            self.tell_rank(scene, rank, ToWorker::Grant(grant));
        }
    }

    /// Where the packs are is read from the inventory now, since only connected nodes count.
    fn send_join(&mut self, scene: &mut Scene, id: RankId, batch: &Batch) {
        let job = scene.job;
        let (Some(joining), Some(rank)) = (&batch.joining, job.allocation.get(id)) else { return };
        self.view.assignments.held_back.remove(&id);
        let mut restore = Vec::new();
        if joining.restores {
            let machine = &rank.info.name.machine;
            match scene.inventory.plan_restore(&job.manifest, machine, &arrivals(batch, id)) {
                Ok(reads) => restore = reads,
                Err(_) => return self.view.assignments.held_back.extend([id]),
            }
        }
        let (schema, templates) = (joining.schema.clone(), joining.templates.clone());
        let join = Join {
            assignment: job.assignment(id),
            position: batch.from,
            schema,
            templates,
            restore,
        };
        if self.tell_rank(scene, id, ToWorker::Join(Box::new(join))) {
            self.view.assignments.all.entry(id).and_modify(|view| view.granted = Some(batch.from));
        }
    }
}

fn arrivals(batch: &Batch, rank: RankId) -> Vec<PartitionId> {
    let mut partitions = Vec::new();
    for entry in batch.private.get(&rank).into_iter().flatten() {
        if let Order::Patch(patch) = &entry.order {
            partitions.extend(patch.share.arrivals.iter().map(|arrival| arrival.partition));
        }
    }
    partitions.sort_unstable();
    partitions
}
