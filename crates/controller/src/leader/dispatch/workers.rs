//! Workers' sessions: greets them, and hands what they say to their job's components.

use stencil_protocol::Assignment;
use stencil_protocol::worker::{self, FromWorker, Report, ToWorker, WorkerFault};

use crate::leader::job::ghost_zones;
use crate::leader::{Clock, JobCoordinator, Leader};
use crate::state::{AttemptOp, Job};
use crate::{ConnId, State};

/// Sizes and times from workers are cut to this, so that no sum of them overflows.
const MEASURE_MAX: u64 = 1 << 44;

impl Leader {
    pub fn on_worker(&mut self, state: &State, conn: ConnId, mut message: FromWorker) {
        if let FromWorker::IsCurrent(job, attempt) = message {
            return self.attempt_checks.on_question(conn, (job, attempt), &mut self.out);
        }
        self.unsettled = true;
        if let FromWorker::Hello(hello) = &message {
            return self.greet_worker(state, conn, hello);
        }
        self.registry.on_worker_message(conn, self.now.ms);
        let (Some(worker), now) = (self.registry.worker_on(conn), self.now.ms) else {
            return self.out.close(conn);
        };
        let machine = &worker.name.machine;
        let pause_ms = if let FromWorker::Paused { ms } = message { Some(ms) } else { None };
        self.health.on_heard(machine, pause_ms, now);
        let assignment = match &mut message {
            FromWorker::Hello(_) | FromWorker::IsCurrent(..) | FromWorker::Paused { .. } => return,
            FromWorker::Pong => return self.health.on_pong(machine, now),
            FromWorker::Left(assignment) => {
                self.allocator.mark_dirty();
                return self.registry.on_left(conn, *assignment);
            }
            FromWorker::LinkWorks { address } => {
                let to = self.registry.all_usable().find(|worker| worker.address == *address);
                let Some(to) = to else { return };
                // A machine that stutters is running now, so this is the time for the reverse test.
                if self.health.longest_stall_ms(machine, now) > 0
                    && state.is_quarantined(&to.name.machine)
                    && !state.is_quarantined(machine)
                {
                    let test = ToWorker::TestLink { address: worker.address };
                    self.registry.tell_worker(&mut self.out, to, test);
                }
                return self.health.on_link_works(machine, &to.name.machine, now);
            }
            FromWorker::LinkDropsLargePackets(to) => {
                return tracing::warn!(
                    "only small packets get from {machine} to {}; check the MTU of every port between them",
                    to.ip()
                );
            }
            FromWorker::LinkStalls { address, percent } => {
                let to = self.registry.all_usable().find(|worker| worker.address == *address);
                return to.iter().for_each(|to| {
                    self.health.on_link_stalls(machine, &to.name.machine, *percent, now)
                });
            }
            FromWorker::Traced(number, trace) => {
                return self.traces.on_traced(conn, *number, std::mem::take(trace), &mut self.out);
            }
            FromWorker::Report(report) => report.assignment,
            FromWorker::Fetched { assignment, .. }
            | FromWorker::Offer { assignment, .. }
            | FromWorker::ProbeReply(assignment, _)
            | FromWorker::WorkerFault(assignment, _)
            | FromWorker::Stopped(assignment, _)
            | FromWorker::Reports(assignment, _)
            | FromWorker::Loads(assignment, _)
            | FromWorker::LaunchTimes(assignment, _)
            | FromWorker::Waits(assignment, _) => *assignment,
        };
        if self.jobs.get(assignment.job).is_some_and(|led| led.ranks.is_assigned(assignment, conn))
            && let Some(job) = state.job(assignment.job)
            && job.assignment(assignment.rank) == assignment
        {
            self.on_rank(state, job, assignment, message);
        }
    }

    /// Takes a message from one of a job's present ranks.
    fn on_rank(&mut self, state: &State, job: &Job, assignment: Assignment, message: FromWorker) {
        let (rank, now) = (assignment.rank, self.now);
        let (led, turn) = &mut self.turn_for(state, job);
        let Some(worker) = job.allocation.get(rank).map(|rank| &rank.info) else { return };
        led.ranks.count(&message);
        match message {
            FromWorker::Report(report) => take_report(led, job, report, now),
            FromWorker::Reports(_, reports) => {
                for report in reports {
                    if led.ranks.is_news(job, &report) {
                        take_report(led, job, report, now);
                    }
                }
            }
            FromWorker::Fetched { position, slices, is_last, .. } => {
                led.recovery.on_fetched();
                if let Some(fetching) = led.driver.fetching() {
                    fetching.on_part(rank, position, slices, is_last, turn.out);
                }
            }
            FromWorker::Offer { position, bytes, .. } => {
                if let Some(fetching) = led.driver.fetching() {
                    fetching.on_offer(rank, position, bytes.min(MEASURE_MAX));
                }
            }
            FromWorker::ProbeReply(_, reply) => {
                let kill = led.recovery.on_probe_reply(rank, *reply, &mut led.notices, turn);
                turn.registry.tell_nodes(turn.out, kill);
            }
            FromWorker::WorkerFault(_, WorkerFault::NotSaved(id, why)) => {
                let reason = format!("{}: {why}", worker.name);
                let machine = &worker.name.machine;
                if !led.checkpoints.put_off_failure(job, id, machine, &reason) {
                    self.give_up_checkpoint(state, job, id, Some(machine), &reason);
                }
            }
            FromWorker::WorkerFault(_, fault) => {
                led.recovery.on_fault(rank, fault, &mut led.ranks, turn);
            }
            FromWorker::Loads(_, mut loads) => {
                for load in &mut loads.partitions {
                    load.state_bytes = load.state_bytes.min(MEASURE_MAX);
                }
                led.load_cache.on_loads(rank, &loads, now.ms);
                led.balancer.on_loads(rank, &loads);
            }
            FromWorker::LaunchTimes(_, times) => {
                if let Some(launches) = ghost_zones::review(job, &times) {
                    turn.out.propose_for_attempt(job, AttemptOp::GhostZones(launches));
                }
            }
            FromWorker::Stopped(_, position) => {
                turn.out.propose_for_attempt(job, AttemptOp::Recall(position));
            }
            FromWorker::Waits(_, waits) => self.inquiries.on_waits(assignment, waits),
            _ => {} // The others name no assignment.
        }
    }

    fn greet_worker(&mut self, state: &State, conn: ConnId, hello: &worker::Hello) {
        let (worker, now) = (&hello.worker, self.now.ms);
        let machine = &worker.name.machine;
        let abandoned =
            self.registry.node(machine).is_some() && self.registry.is_silent(machine, now);
        if abandoned || worker.cores == 0 || self.registry.worker_on(conn).is_some() {
            return self.hang_up(state, conn);
        }
        if let Some(earlier) = self.registry.session(worker) {
            self.hang_up(state, earlier);
        }
        self.registry.add_worker(conn, hello, now);
        self.allocator.mark_dirty();
        self.out.tell_worker(conn, ToWorker::Welcome(self.out.term()));
        if !self.ended_jobs.is_empty() {
            self.out.tell_worker(conn, ToWorker::Forget(self.ended_jobs.iter().copied().collect()));
        }

        let holder = state.holder(&worker.name);
        let assignment = holder.and_then(|job| Some(job.assignment(job.allocation.rank(worker)?)));
        if let Some(job) = hello.dedicated_to {
            self.registry.mark_used(state, worker, job, now);
        }
        let (kept, stale) = match hello.assigned {
            Some((held, granted)) if Some(held) == assignment => (Some(granted), None),
            assigned => (None, assigned),
        };
        if let Some((held, _)) = stale {
            self.registry.dismiss(worker, held, now, &mut self.out);
        }
        if let Some((job, Assignment { rank, .. })) = holder.zip(assignment) {
            let (led, turn) = &mut self.turn_for(state, job);
            led.driver.fetching().into_iter().for_each(|fetching| fetching.on_lost(rank));
            led.ranks.on_present(rank, conn, kept, turn);
        }
    }
}

fn take_report(led: &mut JobCoordinator, job: &Job, mut report: Report, now: Clock) {
    let rank = report.assignment.rank;
    report.state_bytes = report.state_bytes.min(MEASURE_MAX);
    report.histories.iter().for_each(|it| led.recovery.on_histories(it));
    if let Some(worker) = job.allocation.get(rank).map(|rank| &rank.info)
        && led.ranks.on_report(job, &report)
    {
        led.ledger.on_report(&report, worker.cores);
        led.accountant.on_report(rank, &worker.name.machine, report.done, now);
        led.balancer.on_report(&report, job.run.committed);
        led.committer.on_values(job, report.values);
        led.committer.on_files(report.files);
    }
}
