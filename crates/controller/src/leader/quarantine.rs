//! Evicts machines that stutter, and ends quarantines.

use std::net::SocketAddr;

use stencil_protocol::MachineName;
use stencil_protocol::worker::{ToWorker, WorkerInfo};

use super::Leader;
use super::notices::Topic;
use super::tolerances::Tolerances;
use crate::State;
use crate::state::{Exclusion, Job, Op, Quarantine, QuarantineEnd};

/// The most machines to which one quarantined machine's links are tested.
const TESTED_PEERS_MAX: usize = 8;

impl Leader {
    /// Quarantines or readmits at most one machine, since each decision bears on the next.
    pub(super) fn review_quarantines(&mut self, state: &State) {
        let (now, tolerances) = (self.now_ms(), Tolerances::new(self.timeouts));
        for machine in self.health.stutter.take_quiet(now) {
            let worker = self.registry.usable_on(machine).and_then(|it| self.registry.session(it));
            worker.into_iter().for_each(|conn| self.out.tell_worker(conn, ToWorker::Ping));
        }
        if !self.out.is_applied(self.health.proposal) || now < self.health.next_review_ms {
            return;
        }
        self.health.next_review_ms = now + tolerances.link_test_every_ms;
        if let Some(op) =
            self.readmission(state, tolerances).or_else(|| self.eviction(state, tolerances))
        {
            self.health.proposal = self.out.propose(op);
            self.health.next_review_ms = now;
        }
    }

    /// A worker on `from` has reached the worker at `address`.
    pub(super) fn on_link_works(&mut self, from: MachineName, address: SocketAddr) {
        let now = self.now_ms();
        if let Some(to) = self.registry.all_usable().find(|worker| worker.address == address) {
            self.health.probations.on_link_works(from, to.name.machine.clone(), now);
        }
    }

    /// Quarantines the worst stuttering machine whose jobs would be faster without it. Its
    /// partitions then move off it with no rollback.
    fn eviction(&mut self, state: &State, tolerances: Tolerances) -> Option<Op> {
        let now = self.now_ms();
        let stuttering = self.health.stutter.stuttering(self.registry.worker_machines(), now);
        let (machine, lost) = stuttering.into_iter().find(|&(machine, lost)| {
            let hosted =
                state.live.values().filter(|j| j.allocation.ranks_on(machine).next().is_some());
            let cost = hosted.map(|job| self.cost_of_losing(state, job, machine)).reduce(f64::max);
            !state.excluded.contains_key(machine)
                && cost.is_some_and(|cost| lost >= cost + tolerances.stutter_margin)
        })?;
        if self.registry.quarantine_room(state) == 0 {
            return None;
        }
        let reason = format!("it keeps stalling, for {:.0}% of the time", lost * 100.0);
        let healthy_ms = self.health.probations.begin(machine, now);
        let until = QuarantineEnd::Probation { healthy_ms, peers: Vec::new() };
        Some(Op::Quarantine(machine.clone(), Quarantine { reason, until }))
    }

    /// The share of its speed that a job would lose with a machine's cores, after replacements. It
    /// is all of it if the job would not fit in the memory that is left.
    fn cost_of_losing(&self, state: &State, job: &Job, machine: &MachineName) -> f64 {
        let stays = |worker: &&WorkerInfo| {
            worker.name.machine != *machine && !state.excluded.contains_key(&worker.name.machine)
        };
        let spares = job.allocation.spares().filter_map(|name| self.registry.usable(name));
        let replacements = spares.chain(self.registry.idle(state)).filter(stays);
        let present = || job.allocation.staying().map(|(_, worker)| worker);
        let after = present().filter(stays).chain(replacements).take(present().count());
        let (cores, memory) = after.fold((0.0, 0.0), |(cores, memory), worker| {
            (cores + f64::from(worker.cores), memory + worker.memory_bytes as f64)
        });
        let needed = self.jobs.get(&job.id).map_or(0, |job| job.view.assignments.state_bytes);
        let cores_now: f64 = present().map(|worker| f64::from(worker.cores)).sum();
        if memory < needed as f64 { 1.0 } else { (1.0 - cores / cores_now).max(0.0) }
    }

    /// Tests the machines that are on probation, and finds a quarantine that should end.
    fn readmission(&mut self, state: &State, tolerances: Tolerances) -> Option<Op> {
        let now = self.now_ms();
        // Until everyone has found this leader, it cannot tell who is there.
        if state.excluded.is_empty() || now <= self.timeouts.failure_ms() {
            return None;
        }
        let none_left =
            self.registry.all_usable().all(|w| state.excluded.contains_key(&w.name.machine));
        let is_needed = none_left || self.is_short_of_workers(state);
        // An end that is too far off was set by a clock that was ahead of this one.
        let to_come = self.out.wall_ms + 1..self.out.wall_ms + 2 * tolerances.quarantine_ms;
        let unsteady = self.health.stutter.unsteady(self.registry.worker_machines(), now);
        let unsteady: Vec<_> = unsteady.into_iter().cloned().collect();
        for (machine, exclusion) in &state.excluded {
            let Exclusion::Quarantined(quarantine) = exclusion else { continue };
            let ended = match &quarantine.until {
                QuarantineEnd::Time { wall_ms } => {
                    (!to_come.contains(wall_ms)).then_some("its quarantine has run out")
                }
                QuarantineEnd::Probation { healthy_ms, peers } => {
                    let is_healthy =
                        self.test_links(state, machine, peers) && !unsteady.contains(machine);
                    let so_far_ms = self.health.probations.observe(machine, is_healthy, now);
                    (so_far_ms >= *healthy_ms).then_some("it is healthy again")
                }
            };
            let Some(reason) =
                ended.or(is_needed.then_some("a job has too few workers without it"))
            else {
                continue;
            };
            self.health.on_readmitted(machine, now);
            return Some(Op::Readmit { machine: machine.clone(), reason: reason.into() });
        }
        None
    }

    /// Whether a running job lacks the workers to go on, or no job can start.
    fn is_short_of_workers(&self, state: &State) -> bool {
        let any_runs = state.live.values().any(|job| job.started);
        let mut concerned = state.live.values().filter(|job| job.started || !any_runs);
        concerned.any(|job| {
            self.jobs.get(&job.id).is_some_and(|job| job.notices.get(Topic::Workers).is_some())
        })
    }

    /// Starts a test of each link between a machine and those of `peers` that may have work. Returns
    /// whether the machine is there, and the latest tests all got through.
    fn test_links(&mut self, state: &State, machine: &MachineName, peers: &[MachineName]) -> bool {
        let now = self.now_ms();
        let Some(own) = self.registry.usable_on(machine) else { return false };
        let peers = peers.iter().filter(|peer| !state.excluded.contains_key(peer));
        let mut all_work = true;
        for other in peers.filter_map(|peer| self.registry.usable_on(peer)).take(TESTED_PEERS_MAX) {
            for (from, to) in [(own, other), (other, own)] {
                let test = ToWorker::TestLink { address: to.address };
                self.registry
                    .session(from)
                    .into_iter()
                    .for_each(|c| self.out.tell_worker(c, test.clone()));
            }
            all_work &= self.health.probations.link_works(machine, &other.name.machine, now);
        }
        all_work
    }
}
