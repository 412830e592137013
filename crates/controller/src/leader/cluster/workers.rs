//! Workers' sessions: greets them, and hands what they say to their job's coordinator.

use stencil_protocol::worker::{self, FromWorker, ToWorker};

use crate::leader::Leader;
use crate::{ConnId, State};

/// Sizes and times from workers are cut to this, so that no sum of them overflows.
const MEASURE_MAX: u64 = 1 << 44;

impl Leader {
    pub fn on_worker(&mut self, state: &State, conn: ConnId, mut message: FromWorker) {
        self.unsettled = true;
        if let FromWorker::Hello(hello) = &message {
            return self.greet_worker(state, conn, hello);
        }
        let (Some(worker), now) = (self.registry.worker_on(conn), self.now_ms()) else {
            return self.out.close(conn);
        };
        let machine = &worker.name.machine;
        let pause_ms = if let FromWorker::Paused { ms } = message { Some(ms) } else { None };
        self.health.on_heard(machine, pause_ms, now);
        let assignment = match &mut message {
            FromWorker::Hello(_) | FromWorker::Pong | FromWorker::Paused { .. } => return,
            FromWorker::LinkWorks { address } => {
                let to = self.registry.all_usable().find(|worker| worker.address == *address);
                return to
                    .iter()
                    .for_each(|to| self.health.on_link_works(machine, &to.name.machine, now));
            }
            FromWorker::Traced(number, trace) => {
                return self.on_traced(conn, *number, std::mem::take(trace));
            }
            FromWorker::Report(report) => report.assignment,
            FromWorker::Fetched { assignment, .. }
            | FromWorker::Offer { assignment, .. }
            | FromWorker::ProbeReply(assignment, _)
            | FromWorker::WorkerFault(assignment, _)
            | FromWorker::Loads(assignment, _)
            | FromWorker::Waits(assignment, _) => *assignment,
        };
        if !self.jobs.get(&assignment.job).is_some_and(|job| job.is_assigned(assignment, conn)) {
            return;
        }
        if let FromWorker::Waits(_, waits) = message {
            return self.on_waits(assignment, waits);
        }
        self.coordinate(state, assignment.job, |job, scene| {
            job.count(&message);
            match message {
                FromWorker::Report(report) => {
                    let state_bytes = report.state_bytes.min(MEASURE_MAX);
                    job.on_report(scene, worker::Report { state_bytes, ..report });
                }
                FromWorker::Fetched { position, pieces, is_last: last, .. } => {
                    job.on_fetched(scene, assignment.rank, position, pieces, last);
                }
                FromWorker::Offer { position, bytes, .. } => {
                    job.on_offer(assignment.rank, position, bytes.min(MEASURE_MAX));
                }
                FromWorker::ProbeReply(_, probe_reply) => {
                    job.on_probe_reply(scene, assignment.rank, *probe_reply)
                }
                FromWorker::WorkerFault(_, fault) => job.on_fault(scene, assignment.rank, fault),
                FromWorker::Loads(_, mut loads) => {
                    for load in &mut loads.partitions {
                        load.state_bytes = load.state_bytes.min(MEASURE_MAX);
                    }
                    job.on_loads(scene, assignment.rank, &loads);
                }
                _ => {} // The others were taken above.
            }
        });
    }

    fn greet_worker(&mut self, state: &State, conn: ConnId, hello: &worker::Hello) {
        let (worker, now) = (&hello.worker, self.now_ms());
        let machine = &worker.name.machine;
        let abandoned =
            self.registry.nodes.contains_key(machine) && self.registry.is_silent(machine, now);
        if abandoned || worker.cores == 0 || self.registry.worker_on(conn).is_some() {
            return self.hang_up(state, conn);
        }
        if let Some(earlier) = self.registry.session(worker) {
            self.hang_up(state, earlier);
        }
        self.registry.add_worker(conn, hello, now);
        self.registry.builtins = Some(hello.builtins.clone());
        self.allocator.mark_dirty();
        self.out.tell_worker(conn, ToWorker::Welcome(self.out.term));

        let holder = state.holder(&worker.name);
        let assignment = holder.and_then(|job| Some(job.assignment(job.allocation.rank(worker)?)));
        if let Some(job) = hello.dedicated_to {
            self.mark_used(state, worker, job);
        }
        let (kept, stale) = match hello.assigned {
            Some((held, granted)) if Some(held) == assignment => (Some(granted), None),
            assigned => (None, assigned),
        };
        stale.into_iter().for_each(|(held, _)| self.out.tell_worker(conn, ToWorker::Leave(held)));
        if let Some(assignment) = assignment {
            self.coordinate(state, assignment.job, |job, scene| {
                job.on_present(scene, assignment.rank, conn, kept)
            });
        }
    }
}
