//! Workers' sessions: greets them, and hands what they say to their job's conductor.

use stencil_protocol::worker::{self, FromWorker, ToWorker};

use super::Leader;
use crate::{ConnId, State};

/// Sizes and times from workers are cut to this, so that no sum of them overflows.
const MEASURE_MAX: u64 = 1 << 44;

impl Leader {
    pub fn on_worker(&mut self, state: &State, conn: ConnId, mut message: FromWorker) {
        self.unsettled = true;
        if let FromWorker::Hello(hello) = &message {
            return self.greet_worker(state, conn, hello);
        }
        let (Some(worker), now) = (self.roster.worker_on(conn), self.now_ms()) else {
            return self.out.close(conn);
        };
        let machine = &worker.name.machine;
        self.health.stutter.on_heard(machine, now);
        let seat = match &mut message {
            FromWorker::Hello(_) | FromWorker::Pong => return,
            FromWorker::Paused { ms } => return self.health.stutter.on_paused(machine, *ms, now),
            FromWorker::LinkWorks { address } => {
                return self.on_link_works(machine.clone(), *address);
            }
            FromWorker::Traced(number, trace) => {
                return self.on_traced(conn, *number, std::mem::take(trace));
            }
            FromWorker::Report(report) => report.seat,
            FromWorker::Fetched(seat, ..)
            | FromWorker::Offer(seat, ..)
            | FromWorker::Pulse(seat, _)
            | FromWorker::Trouble(seat, _)
            | FromWorker::Loads(seat, _)
            | FromWorker::Waits(seat, _) => *seat,
        };
        if !self.jobs.get(&seat.job).is_some_and(|job| job.is_seated(seat, conn)) {
            return;
        }
        if let FromWorker::Waits(_, waits) = message {
            return self.on_waits(seat, waits);
        }
        self.conduct(state, seat.job, |job, scene| {
            job.count(&message);
            match message {
                FromWorker::Report(report) => {
                    let state_bytes = report.state_bytes.min(MEASURE_MAX);
                    job.on_report(scene, worker::Report { state_bytes, ..report });
                }
                FromWorker::Fetched(_, position, pieces, last) => {
                    job.on_fetched(scene, seat.member, position, pieces, last);
                }
                FromWorker::Offer(_, position, bytes) => {
                    job.on_offer(seat.member, position, bytes.min(MEASURE_MAX));
                }
                FromWorker::Pulse(_, pulse) => job.on_pulse(scene, seat.member, *pulse),
                FromWorker::Trouble(_, trouble) => job.on_trouble(scene, seat.member, trouble),
                FromWorker::Loads(_, mut loads) => {
                    job.gauge.on_loads(seat.member, &loads, scene.now_ms);
                    for load in &mut loads.partitions {
                        load.state_bytes = load.state_bytes.min(MEASURE_MAX);
                    }
                    job.balancer.on_loads(seat.member, loads);
                }
                FromWorker::Hello(_)
                | FromWorker::Pong
                | FromWorker::Paused { .. }
                | FromWorker::LinkWorks { .. }
                | FromWorker::Waits(..)
                | FromWorker::Traced(..) => {}
            }
        });
    }

    fn greet_worker(&mut self, state: &State, conn: ConnId, hello: &worker::Hello) {
        let (worker, now) = (&hello.worker, self.now_ms());
        let machine = &worker.name.machine;
        let abandoned =
            self.roster.nodes.contains_key(machine) && self.roster.is_silent(machine, now);
        if abandoned || worker.cores == 0 || self.roster.has_worker_on(conn) {
            return self.hang_up(state, conn);
        }
        if let Some(earlier) = self.roster.session(worker) {
            self.hang_up(state, earlier);
        }
        self.roster.add_worker(conn, hello, now);
        self.roster.builtins = Some(hello.builtins.clone());
        self.staffing.stir();
        self.out.tell_worker(conn, ToWorker::Welcome(self.out.term));

        let holder = state.holder(&worker.name);
        let seat = holder.and_then(|job| Some(job.seat(job.crew.member(worker)?)));
        if let Some(job) = hello.dedicated_to {
            self.mark_used(state, worker, job);
        }
        let (kept, stale) = match hello.seated {
            Some((held, granted)) if Some(held) == seat => (Some(granted), None),
            seated => (None, seated),
        };
        stale.into_iter().for_each(|(held, _)| self.out.tell_worker(conn, ToWorker::Leave(held)));
        if let Some(seat) = seat {
            self.conduct(state, seat.job, |job, scene| {
                job.on_present(scene, seat.member, conn, kept)
            });
        }
    }
}
