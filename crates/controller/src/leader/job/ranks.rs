//! The leader's sessions with a job's ranks: sends them their grants, and finds how far all have come.

mod testing;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use stencil_checkpoint::Inventory;
use stencil_model::PartitionId;
use stencil_protocol::worker::{Entry, Grant, Join, Order, Report, Secured, ToWorker};
use stencil_protocol::{Assignment, Attempt, Position, RankId, encoded_len};

use crate::ConnId;
use crate::leader::{Output, Proposal, Turn};
use crate::state::{Batch, Job};

/// Grants go down the reduction tree from this many ranks on. With fewer, its hops take longer than
/// the leader needs for a message to each (`journal/grants-down-a-tree.md`).
const RELAY_RANKS_MIN: usize = 256;
/// Relayed grants are repeated directly once the next takes this much longer than the last. That
/// makes good whatever the tree has lost, and shows which ranks are behind.
const RELAY_PATIENCE_MS: u64 = 1_000;

/// One turn repeats them to so many times the fewest ranks that use the tree.
const REPEATS_FACTOR: usize = 8;

/// So many ranks are sent their shares in one turn. Each takes the leader about 0.1 ms.
const JOINS_IN_TURN: usize = 512;

/// What the leader knows of one rank.
#[derive(Default)]
struct RankView {
    conn: Option<ConnId>,
    /// The end of the grants that it has. `None` until it has joined, and while it is absent.
    granted: Option<Position>,
    /// The end of the grants that it may have had from this leader or an earlier one, if any.
    granted_max: Option<Position>,
    /// Where its grants begin that have only gone down the tree.
    relayed_from: Option<Position>,
    /// It has finished every order before this.
    done: Position,
    state_bytes: u64,
}

/// Since when a rank has had no session.
#[derive(Clone, Copy)]
pub struct Absence {
    pub since_ms: u64,
    /// Whether this leader saw its session end, or has just not heard from it yet.
    pub hung_up: bool,
}

/// The ranks of a job's present attempt. Only the last three fields outlast it.
#[derive(Default)]
pub struct Ranks {
    expects_checkpoint: bool,
    /// `None` unless the job is running.
    attempt: Option<Attempt>,
    /// Where its orders ended when this leader took over, if it had begun by then.
    inherited_end: Option<Position>,
    views: BTreeMap<RankId, RankView>,
    /// Every rank below this has a view, or has left.
    next: RankId,
    absent: BTreeMap<RankId, Absence>,
    /// Ranks that cannot join until a copy of their part of the checkpoint turns up.
    held_back: BTreeSet<RankId>,
    /// Ranks that have yet to be sent their shares only because the turn would have been too long.
    unadmitted: BTreeSet<RankId>,
    /// The sum over all ranks.
    state_bytes: u64,
    /// Every batch before this has been sent to the ranks that were present.
    dispatched: Position,
    /// So has the recall that ends here.
    recalled: Position,
    /// For the end of each unfinished batch: its start, and how many ranks have yet to finish it. So
    /// a report costs O(log batches), and finding the watermark takes no scan of the ranks.
    owed: BTreeMap<Position, (Position, usize)>,
    /// Whether some grants have only gone down the tree.
    has_relayed: bool,
    /// The orders of the relayed batches, by their ends. Their repeats to all ranks share these.
    relayed: BTreeMap<Position, Arc<Vec<Entry>>>,
    /// How far all ranks have come, since when they have owed more, and how long the last advance took.
    progress: (Position, u64),
    last_wait_ms: u64,
    /// The first fault, other than a lost rank, that only a rollback can fix.
    fault: Option<String>,
    /// The latest proposal to change ranks or placement. Only one is in flight.
    change: Proposal,
    messages: u64,
    bytes: u64,
}

impl Ranks {
    pub fn on_new_attempt(&mut self, attempt: Option<Attempt>, inherited_end: Option<Position>) {
        let Self { change, messages, bytes, .. } = *self;
        *self = Self { attempt, inherited_end, change, messages, bytes, ..Self::default() };
    }

    pub fn attempt(&self) -> Option<Attempt> {
        self.attempt
    }

    /// Whether the assignment is one of this attempt's, and its worker speaks on this connection.
    pub fn is_assigned(&self, assignment: Assignment, conn: ConnId) -> bool {
        let view = self.views.get(&assignment.rank);
        self.attempt == Some(assignment.attempt) && view.is_some_and(|it| it.conn == Some(conn))
    }

    pub fn absent(&self) -> &BTreeMap<RankId, Absence> {
        &self.absent
    }

    pub fn are_held_back(&self) -> bool {
        !self.held_back.is_empty()
    }

    pub fn state_bytes(&self) -> u64 {
        self.state_bytes
    }

    pub fn state_bytes_of(&self, rank: RankId) -> u64 {
        self.views.get(&rank).map_or(0, |view| view.state_bytes)
    }

    /// The start of the first batch that some rank has not finished.
    pub fn watermark(&self) -> Option<Position> {
        self.owed.first_key_value().map(|(_, &(from, _))| from)
    }

    /// Every rank has finished the orders before this.
    pub fn finished(&self) -> Position {
        self.watermark().unwrap_or(self.dispatched)
    }

    /// The ranks that have yet to finish the batch at the watermark.
    pub fn hindmost(&self, job: &Job) -> Vec<RankId> {
        let batch = self.watermark().and_then(|from| job.run.batches_after(from).next());
        let owes = |id, it: &Batch| self.views.get(&id).is_some_and(|view| view.done < it.until);
        let is_behind = |id, rank| batch.is_some_and(|it| it.concerns(id, rank) && owes(id, it));
        job.allocation.iter().filter(|&(id, rank)| is_behind(id, rank)).map(|it| it.0).collect()
    }

    /// Calls for a rollback.
    pub fn raise(&mut self, reason: String) {
        self.fault.get_or_insert(reason);
    }

    pub fn fault(&self) -> Option<&str> {
        self.fault.as_deref()
    }

    /// Whether every rank is present and has joined, and nothing calls for a rollback.
    pub fn is_sound(&self) -> bool {
        self.absent.is_empty() && self.held_back.is_empty() && self.fault.is_none()
    }

    /// Notes a proposal that changes the ranks or their shares.
    pub fn await_change(&mut self, proposal: Proposal) {
        self.change = proposal;
    }

    pub fn is_changing(&self, out: &Output) -> bool {
        !out.is_applied(self.change)
    }

    /// Whether the job has its shares and all its ranks, and no change to them is in flight.
    pub fn is_steady(&self, job: &Job, out: &Output) -> bool {
        job.run.placed && self.is_sound() && !self.is_changing(out)
    }

    /// How many messages have gone to and from the ranks, and their size.
    pub fn traffic(&self) -> (u64, u64) {
        (self.messages, self.bytes)
    }

    pub fn count(&mut self, message: &impl serde::Serialize) {
        self.messages += 1;
        self.bytes += encoded_len(message) as u64;
    }

    /// Sends a message to a rank, if it is connected.
    pub fn tell(&mut self, rank: RankId, message: ToWorker, out: &mut Output) {
        if let Some(conn) = self.views.get(&rank).and_then(|view| view.conn) {
            self.count(&message);
            out.tell_worker(conn, message);
        }
    }

    /// Takes in the job's new ranks, and sends its new batches. A batch without common orders costs
    /// only its own ranks.
    pub fn follow_state(&mut self, turn: &mut Turn) {
        let Turn { job, now, relay_from, ref mut out, .. } = *turn;
        let allocation = &job.allocation;
        for (id, rank) in allocation.iter_from(std::mem::replace(&mut self.next, allocation.next)) {
            let conn = turn.registry.session(&rank.info);
            self.views.insert(
                id,
                RankView { conn, granted_max: self.inherited_end, ..RankView::default() },
            );
            if conn.is_none() {
                self.absent.insert(id, Absence { since_ms: now.ms, hung_up: false });
            }
        }
        for batch in job.run.batches_after(self.dispatched) {
            let concerned = allocation.iter().filter(|(id, rank)| batch.concerns(*id, rank));
            let ranks: Vec<_> = match batch.common.is_empty() {
                true => batch.private.keys().copied().collect(),
                false => concerned.map(|(id, _)| id).collect(),
            };
            self.owed.insert(batch.until, (batch.from, ranks.len()));
            self.dispatched = batch.until;
            if ranks.len() >= relay_from.unwrap_or(RELAY_RANKS_MIN) && self.relay(job, batch, out) {
                self.has_relayed = true;
                continue;
            }
            for rank in ranks {
                if batch.joining.as_ref().is_some_and(|joining| joining.ranks.contains(&rank)) {
                    self.unadmitted.insert(rank);
                }
                self.repeat_relayed(job, rank, out);
                self.send_grant(job, rank, batch, out);
            }
        }
        let recalled = job.run.leases.recalled.end;
        if std::mem::replace(&mut self.recalled, recalled) < recalled {
            allocation.iter().for_each(|(id, _)| self.send_recall(job, id, out));
        }
        self.admit_some(job, turn.inventory, out);
    }

    /// Sends a batch of blocks to the root alone, if every rank has all before it and knows its place
    /// in the tree. Returns whether it did.
    fn relay(&mut self, job: &Job, batch: &Batch, out: &mut Output) -> bool {
        let Some(root) = job.placement.root() else { return false };
        let can_relay = batch.private.is_empty()
            && batch.common.iter().all(|it| matches!(it.order, Order::Instantiate(_)))
            && job.run.patched <= job.run.committed
            && self.views.values().all(|view| view.granted == Some(batch.from));
        if can_relay {
            for view in self.views.values_mut() {
                view.relayed_from.get_or_insert(batch.from);
                (view.granted, view.granted_max) =
                    (Some(batch.until), view.granted_max.max(Some(batch.until)));
            }
            self.relayed.retain(|&until, _| until > job.run.committed);
            self.relayed.insert(batch.until, batch.entries_of(root).into());
            self.tell(root, ToWorker::Relay(self.grant(job, root, batch.from, batch)), out);
        }
        can_relay
    }

    /// Sends a rank its relayed grants again, directly, so that no direct one can overtake them.
    fn repeat_relayed(&mut self, job: &Job, rank: RankId, out: &mut Output) {
        let Some(view) = self.views.get_mut(&rank) else { return };
        let (Some(from), Some(until)) = (view.relayed_from.take(), view.granted) else { return };
        let from = from.max(view.done);
        for batch in job.run.batches_after(from).take_while(|it| it.until <= until) {
            self.tell(rank, ToWorker::Grant(self.grant(job, rank, batch.from, batch)), out);
        }
    }

    /// Repeats the relayed grants to all, if they are late.
    pub fn review_relayed(&mut self, turn: &mut Turn) {
        let Turn { job, now, relay_from, .. } = *turn;
        let (finished, waited_ms) = (self.finished(), now.ms - self.progress.1);
        if self.progress.0 < finished {
            (self.progress, self.last_wait_ms) = ((finished, now.ms), waited_ms);
        } else if self.owed.is_empty() {
            self.progress.1 = now.ms;
        } else if self.has_relayed && waited_ms > RELAY_PATIENCE_MS + self.last_wait_ms {
            let most = REPEATS_FACTOR.saturating_mul(relay_from.unwrap_or(RELAY_RANKS_MIN));
            let late = self.views.iter().filter(|(_, view)| view.relayed_from.is_some());
            let late = Vec::from_iter(late.map(|(&id, _)| id).take(most));
            self.has_relayed = late.len() == most;
            late.into_iter().for_each(|id| self.repeat_relayed(job, id, turn.out));
        }
    }

    /// Whether a report that came up the tree is news, from a rank with a session.
    pub fn is_news(&self, job: &Job, Report { assignment, done, .. }: &Report) -> bool {
        let view = self.views.get(&assignment.rank);
        *assignment == job.assignment(assignment.rank)
            && view.is_some_and(|it| it.done < *done && Some(*done) <= it.granted)
    }

    /// Forgets a rank that a committed patch has taken out. Returns whether it was one of this attempt's.
    pub fn remove(&mut self, Assignment { attempt, rank, .. }: Assignment) -> bool {
        if self.attempt != Some(attempt) {
            return false;
        }
        self.state_bytes = self.state_bytes.wrapping_sub(self.state_bytes_of(rank));
        self.absent.remove(&rank);
        self.views.remove(&rank).is_some()
    }

    /// Returns whether the report is valid.
    pub fn on_report(&mut self, job: &Job, report: &Report) -> bool {
        let id = report.assignment.rank;
        let Some((rank, view)) = job.allocation.get(id).zip(self.views.get_mut(&id)) else {
            return false;
        };
        if Some(report.done) > view.granted {
            self.raise(format!("{} ran beyond its grants", rank.info.name));
            return false;
        }
        let news = job.run.batches_after(view.done).take_while(|batch| batch.until <= report.done);
        for batch in news.filter(|batch| batch.concerns(id, rank)) {
            if let Some((_, ranks)) = self.owed.get_mut(&batch.until) {
                *ranks -= 1;
                if *ranks == 0 {
                    self.owed.remove(&batch.until);
                }
            }
        }
        view.done = view.done.max(report.done);
        let before = std::mem::replace(&mut view.state_bytes, report.state_bytes);
        self.state_bytes = self.state_bytes.wrapping_sub(before).wrapping_add(report.state_bytes);
        true
    }

    pub fn on_absent(&mut self, rank: RankId, now_ms: u64) {
        if let Some(view) = self.views.get_mut(&rank) {
            (view.conn, view.granted, view.relayed_from) = (None, None, None);
            self.absent.insert(rank, Absence { since_ms: now_ms, hung_up: true });
        }
    }

    /// A rank has a new session. If it has kept its assignment, `granted` is the end of its grants.
    pub fn on_present(
        &mut self,
        rank: RankId,
        conn: ConnId,
        granted: Option<Position>,
        turn: &mut Turn,
    ) {
        let job = turn.job;
        let Some(view) = self.views.get_mut(&rank) else { return };
        // Grants that no leader of this log gave come from a history that it has lost.
        let is_astray = granted > view.granted_max;
        (view.conn, view.granted) = (Some(conn), granted.filter(|_| !is_astray));
        self.absent.remove(&rank);
        match job.allocation.get(rank).filter(|_| is_astray) {
            Some(rank) => self.raise(format!("{} lost its place", rank.info.name)),
            None => self.catch_up(job, rank, turn.inventory, turn.out),
        }
    }

    /// Lets the ranks join that were waiting for a copy of the checkpoint.
    pub fn admit_held_back(&mut self, job: &Job, inventory: &Inventory, out: &mut Output) {
        self.unadmitted.append(&mut self.held_back);
        self.admit_some(job, inventory, out);
    }

    /// Lets some more ranks join. Call it in every turn that has time to spare.
    pub fn admit_some(&mut self, job: &Job, inventory: &Inventory, out: &mut Output) {
        for rank in Vec::from_iter(self.unadmitted.extract_if(.., |_| true).take(JOINS_IN_TURN)) {
            if self.views.get(&rank).is_some_and(|it| it.conn.is_some() && it.granted.is_none()) {
                self.catch_up(job, rank, inventory, out);
            }
        }
    }

    /// Sends a rank all that it lacks.
    fn catch_up(&mut self, job: &Job, id: RankId, inventory: &Inventory, out: &mut Output) {
        let Some((rank, view)) = job.allocation.get(id).zip(self.views.get(&id)) else { return };
        let (run, from) = (&job.run, view.granted.unwrap_or(rank.joined));
        if view.granted.is_none() && from < run.committed {
            return self.raise(format!("{} lost its place", rank.info.name));
        }
        if let Some(first) = run.batches_after(from).next().filter(|_| view.granted.is_none()) {
            self.send_join(job, id, first, inventory, out);
        }
        for batch in run.batches_after(from).filter(|batch| batch.concerns(id, rank)) {
            self.send_grant(job, id, batch, out);
        }
        self.send_recall(job, id, out);
    }

    /// Sets whether grants say that a checkpoint is due soon.
    pub fn expect_checkpoint(&mut self, is_due_soon: bool) {
        self.expects_checkpoint = is_due_soon;
    }

    /// Sends the latest recall, unless every rank is past it.
    fn send_recall(&mut self, job: &Job, rank: RankId, out: &mut Output) {
        let orders = job.run.leases.recalled.clone();
        if orders.end > job.run.committed {
            self.tell(rank, ToWorker::Recall(job.assignment(rank), orders), out);
        }
    }

    fn send_grant(&mut self, job: &Job, rank: RankId, batch: &Batch, out: &mut Output) {
        if let Some(view) = self.views.get_mut(&rank)
            && let Some(granted) = &mut view.granted
        {
            view.granted_max = view.granted_max.max(Some(batch.until));
            let from = std::mem::replace(granted, batch.until);
            self.tell(rank, ToWorker::Grant(self.grant(job, rank, from, batch)), out);
        }
    }

    fn grant(&self, job: &Job, rank: RankId, from: Position, batch: &Batch) -> Grant {
        let secured =
            Secured { committed: job.run.committed, is_due_soon: self.expects_checkpoint };
        let (assignment, lease) = (job.assignment(rank), job.lease(batch));
        let Batch { until, values_logged, .. } = *batch;
        let entries =
            self.relayed.get(&until).cloned().unwrap_or_else(|| batch.entries_of(rank).into());
        Grant { assignment, from, until, values_logged, secured, entries, lease }
    }

    /// Where the packs are is read from the inventory now, since only connected nodes count.
    fn send_join(
        &mut self,
        job: &Job,
        id: RankId,
        batch: &Batch,
        inventory: &Inventory,
        out: &mut Output,
    ) {
        let (Some(joining), Some(rank)) = (&batch.joining, job.allocation.get(id)) else { return };
        let partitions = if joining.restores { arrivals(batch, id) } else { Vec::new() };
        let Ok(restore) =
            inventory.plan_restore(&job.checkpoints.manifest, &rank.info.name.machine, &partitions)
        else {
            return self.held_back.extend([id]);
        };
        self.held_back.remove(&id);
        let (schema, templates) = (joining.schema.clone(), joining.templates.clone());
        let (assignment, position) = (job.assignment(id), batch.from);
        let (incarnation, debugging) = (job.incarnation, job.debugging());
        let exported_results = job.results_kept_from(&schema);
        let join = Box::new(Join {
            assignment,
            incarnation,
            position,
            schema,
            templates,
            restore,
            debugging,
            umask: job.spec.umask.clone(),
            published_until: job.files.ledger().undoing.committed,
            exported_results,
        });
        self.tell(id, ToWorker::Join(join), out);
        self.views.entry(id).and_modify(|view| {
            view.granted = view.conn.map(|_| position);
            view.granted_max = view.granted_max.max(view.granted);
        });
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
