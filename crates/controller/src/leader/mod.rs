//! What a controller does while it leads. None of it outlives the term.
//!
//! Most of it is level-triggered: it compares the state with what it has sent and heard, and
//! proposes what is missing. So a proposal that turns out stale is simply made again.

mod checkpoint;
mod cluster;
mod health;
mod job;
mod limits;
mod observe;
mod output;
mod recovery;
mod requests;
mod tolerances;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use job::coordinator::{JobCoordinator, Scene};
pub(crate) use observe::status::bare_status;
use output::{Output, Proposal};
use stencil_checkpoint::Inventory;
use stencil_protocol::client::ToDriver;
use stencil_protocol::node::ToNode;
use stencil_protocol::status::Process;
use stencil_protocol::worker::ToWorker;
use stencil_protocol::{JobId, Term, Timeouts};

use crate::state::{Applying, Effect, Op};
use crate::{Action, ConnId, Now, State, TICK_MS};

/// A longer gap between ticks is a pause of this process, and counts as no more than this.
const STEP_MAX_US: u64 = 250_000;

pub(crate) struct Leader {
    process: Process,
    timeouts: Timeouts,
    /// Whether the cluster has had jobs, and so has nodes that are looking for this leader.
    inherited: bool,
    /// Time for which this leader has been running. All silences are measured by it, so neither a
    /// new leader nor one that was paused condemns anybody.
    awake_us: u64,
    last_tick_us: u64,
    next_review_ms: u64,
    next_heartbeat_ms: u64,
    out: Output,
    registry: cluster::registry::Registry,
    inventory: Inventory,
    health: health::Health,
    allocator: cluster::allocator::Allocator,
    requests: requests::Requests,
    exports: checkpoint::exports::Exports,
    traces: observe::traces::Traces,
    jobs: BTreeMap<JobId, JobCoordinator>,
    drivers: BTreeMap<ConnId, JobId>,
    /// The jobs that have had news since the last poll.
    dirty: BTreeSet<JobId>,
    /// Whether anything has happened since the last poll.
    unsettled: bool,
}

impl Leader {
    pub fn new(term: Term, process: Process, timeouts: Timeouts, now: Now, state: &State) -> Self {
        let mut leader = Self {
            process: Process { leader: true, ..process },
            timeouts,
            inherited: state.next_job > JobId(0),
            awake_us: 0,
            last_tick_us: now.monotonic_us,
            next_review_ms: 0,
            next_heartbeat_ms: 0,
            out: Output::new(term, now.wall_ms),
            registry: cluster::registry::Registry::new(timeouts),
            inventory: Inventory::new(0, timeouts),
            health: health::Health::new(timeouts),
            allocator: Default::default(),
            requests: Default::default(),
            exports: Default::default(),
            traces: Default::default(),
            jobs: state.live.keys().map(|&id| (id, JobCoordinator::inherited())).collect(),
            drivers: BTreeMap::new(),
            dirty: BTreeSet::new(),
            unsettled: true,
        };
        if !state.live.is_empty() {
            leader.out.propose(Op::Lead(term));
        }
        for &id in state.live.keys() {
            leader.coordinate(state, id, JobCoordinator::follow_state);
        }
        leader
    }

    pub fn term(&self) -> Term {
        self.out.term
    }

    pub fn served_nodes(&self) -> usize {
        self.registry.node_conns().len()
    }

    pub fn on_tick(&mut self, now: Now) {
        self.awake_us += now.monotonic_us.saturating_sub(self.last_tick_us).min(STEP_MAX_US);
        (self.last_tick_us, self.out.wall_ms, self.unsettled) =
            (now.monotonic_us, now.wall_ms, true);
    }

    pub fn on_applied(&mut self, state: &State, applied: Applying) {
        self.out.count_applied();
        self.unsettled = true;
        if let Some(id) = applied.job {
            self.coordinate(state, id, JobCoordinator::follow_state);
        }
        for effect in applied.effects {
            match effect {
                Effect::Settled(key) => self.on_settled(state, key),
                Effect::Released { worker, assignment, ran_native_code } => {
                    if ran_native_code {
                        self.mark_used(state, &worker, assignment.job);
                    }
                    self.allocator.hurry();
                    self.jobs.entry(assignment.job).and_modify(|job| job.unassign(assignment));
                    self.registry.tell_worker(&mut self.out, &worker, ToWorker::Leave(assignment));
                }
                Effect::Strayed { job: id, key, refusal } => {
                    self.coordinate(state, id, |job, scene| {
                        if job.driver.as_ref().is_some_and(|session| session.key == key) {
                            job.dismiss_driver(scene, ToDriver::Refused(refusal));
                        }
                    });
                }
                Effect::Fetching { job: id, fetch, position, ranks } => {
                    self.coordinate(state, id, |job, _| job.on_fetching(&fetch, position, ranks));
                }
            }
        }
    }

    pub fn poll(&mut self, state: &State) -> Option<Action> {
        if std::mem::take(&mut self.unsettled) {
            self.settle(state);
        }
        self.out.actions.pop_front()
    }

    /// Sends everyone away. A client whose request may be in the log hears nothing.
    pub fn resign(mut self, state: &State, leader: Option<&str>) -> VecDeque<Action> {
        let leader = leader.map(str::to_owned);
        self.resign_requests(state, leader.clone());
        for conn in self.registry.worker_conns() {
            self.out.tell_worker(conn, ToWorker::NotLeader(leader.clone()));
            self.out.close(conn);
        }
        for conn in self.registry.node_conns() {
            self.out.tell_node(conn, ToNode::NotLeader(leader.clone()));
            self.out.close(conn);
        }
        self.drivers.keys().for_each(|&conn| self.out.close(conn));
        self.out.actions
    }

    fn now_ms(&self) -> u64 {
        self.awake_us / 1000
    }

    /// Acts on all that has happened since the last poll, at once.
    fn settle(&mut self, state: &State) {
        let now = self.now_ms();
        if now >= self.next_heartbeat_ms {
            self.next_heartbeat_ms = now + self.timeouts.heartbeat_ms() - TICK_MS;
            self.registry.node_conns().for_each(|conn| self.out.tell_node(conn, ToNode::Heartbeat));
            self.reconcile_exports(state);
            self.reconcile_stores(state);
            self.jobs.retain(|&id, job| job.driver.is_some() || state.job(id).is_some());
        }
        if now >= self.next_review_ms {
            self.next_review_ms = now + TICK_MS / 2;
            self.review(state);
        }
        self.allocate(state);
        let dirty = std::mem::take(&mut self.dirty);
        for &id in &dirty {
            self.coordinate(state, id, JobCoordinator::settle);
        }
        self.dirty.clear();
        self.feed_followers(state, &dirty);
    }

    /// Everything that depends on the passing of time.
    fn review(&mut self, state: &State) {
        self.drop_silent_machines(state);
        self.restart_used_workers(state);
        let needs = |id| self.jobs.get(&id).map(JobCoordinator::needs).unwrap_or_default();
        let (registry, now_ms, out) = (&self.registry, self.now_ms(), &mut self.out);
        self.health.review(health::Review { state, registry, needs: &needs, out, now_ms });
        let ended = self.drivers.values().filter(|id| !state.live.contains_key(id));
        self.dirty.extend(ended);
        for &id in state.live.keys() {
            self.coordinate(state, id, JobCoordinator::review);
        }
        self.answer_inquiries(state);
        self.review_traces();
        self.serve_deferred(state);
    }

    /// Lets a job's coordinator act, if the job is still remembered.
    fn coordinate<T>(
        &mut self,
        state: &State,
        id: JobId,
        act: impl FnOnce(&mut JobCoordinator, &mut Scene) -> T,
    ) -> Option<T> {
        let job = state.job(id)?;
        self.dirty.insert(id);
        let mut scene = Scene {
            state,
            job,
            now_us: self.awake_us,
            now_ms: self.awake_us / 1000,
            timeouts: self.timeouts,
            has_heard_all: !self.inherited || self.now_ms() >= self.timeouts.failure_ms(),
            out: &mut self.out,
            registry: &mut self.registry,
            inventory: &mut self.inventory,
            health: &mut self.health,
            allocator: &mut self.allocator,
        };
        Some(act(self.jobs.entry(id).or_default(), &mut scene))
    }
}

/// The first few of some names, for a sentence.
pub(crate) fn list(names: impl IntoIterator<Item = impl std::fmt::Display>) -> String {
    const SHOWN: usize = 8;
    let mut names = names.into_iter();
    let shown: Vec<_> = names.by_ref().take(SHOWN).map(|name| name.to_string()).collect();
    match names.count() {
        0 => shown.join(", "),
        more => format!("{} and {more} more", shown.join(", ")),
    }
}
