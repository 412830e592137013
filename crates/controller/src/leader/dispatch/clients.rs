//! Serves clients' requests, and takes what drivers say.

use stencil_protocol::client::{Claim, FromDriver, Refusal, Reply, Request, RetryKey, ToDriver};

use crate::leader::observe::why::own_reason;
use crate::leader::{Leader, View, bare_status};
use crate::state::{Answer, Job};
use crate::{ConnId, State, Ticket};

impl Leader {
    pub fn on_request(&mut self, conn: ConnId, request: Request) {
        self.requests.confirm(conn, request, &mut self.out);
    }

    pub fn on_confirmed(&mut self, state: &State, ticket: Ticket, held: bool) {
        self.unsettled = true;
        self.attempt_checks.on_confirmed(state, ticket, held, &mut self.out);
        match self.requests.take_confirmed(ticket) {
            Some((conn, request)) if held => self.serve(state, conn, request),
            Some((conn, request)) => self.decline(state, conn, &request, None),
            None => {}
        }
    }

    pub fn on_driver(&mut self, state: &State, conn: ConnId, message: FromDriver) {
        self.unsettled = true;
        let Some(job) = self.jobs.driven_by(conn).and_then(|id| state.job(id)) else {
            return self.hang_up(state, conn);
        };
        let (led, out) = (self.jobs.touch(job.id), &mut self.out);
        if !led.driver.hear(job, conn, self.now.ms, out) {
            return self.hang_up(state, conn);
        }
        led.transcript.on_driver_heard(self.now);
        match message {
            FromDriver::Page { number, bytes } => led.record.on_copy(job, number, &bytes),
            FromDriver::AskTraffic => {
                out.tell_driver(conn, ToDriver::Traffic(led.traffic(job, out)))
            }
            message => led.driver.on_message(job, message, self.now.ms, out),
        }
    }

    /// The log has dealt with the request that has this key.
    pub(super) fn on_settled(&mut self, state: &State, key: RetryKey) {
        let waiting = self.requests.take_settled(key);
        // A review costs O(workers), and a move frees or claims none.
        if !matches!(waiting.first(), Some((_, Request::Move { .. }))) {
            self.allocator.hurry();
        }
        for (conn, request) in waiting {
            if let Request::Drain { machine, .. } = &request {
                self.inventory.set_drained(machine, state.is_drained(machine));
            }
            if self.requests.is_awaited(conn) {
                self.serve(state, conn, request);
            }
        }
    }

    /// Answers a request as a controller that does not lead.
    pub(in crate::leader) fn decline(
        &mut self,
        state: &State,
        conn: ConnId,
        request: &Request,
        leader: Option<String>,
    ) {
        let reply = match request {
            Request::Status => Reply::Status(Box::new(bare_status(state, &self.process, leader))),
            _ => Reply::Refused(Refusal::NotLeader(leader)),
        };
        self.requests.answer(conn, reply, &mut self.out);
    }

    /// Answers a confirmed request, or passes it to whatever will.
    pub(in crate::leader) fn serve(&mut self, state: &State, conn: ConnId, request: Request) {
        let reply = match request.key() {
            Some(key) => self.serve_change(state, conn, key, request),
            None => self.serve_question(state, conn, request),
        };
        if let Some(reply) = reply.unwrap_or_else(|refusal| Some(Reply::Refused(refusal))) {
            self.requests.answer(conn, reply, &mut self.out);
        }
    }

    /// Serves a request that changes nothing.
    fn serve_question(&mut self, state: &State, conn: ConnId, request: Request) -> Served {
        let named = |name: String| state.named(&name).ok_or(Refusal::UnknownJob(name));
        let (now, out) = (self.now, &mut self.out);
        Ok(match request {
            Request::Status => Some(Reply::Status(Box::new(self.status(state)))),
            Request::Receipt(key) => Some(Reply::Receipt(state.receipt(key))),
            Request::Results { name, is_repeated } => {
                let job = state.named(&name).filter(|job| is_repeated || job.outcome().is_none());
                let job = job.or_else(|| state.earlier_job(&name));
                Some(Reply::Results(job.map(|job| job.results()).unwrap_or_default()))
            }
            Request::Why(name) => {
                let job = named(name)?;
                let led = self.jobs.touch(job.id);
                let reason = own_reason(job, led, out);
                if reason.is_none() {
                    self.inquiries.begin(conn, job, &mut led.ranks, now.ms, out);
                }
                reason.map(Reply::Why)
            }
            Request::StatusSnapshot(name, known) => {
                let job = named(name)?;
                let led = self.jobs.touch(job.id);
                led.load_cache.refresh(job, &mut led.ranks, now.ms, out);
                self.status_snapshot(state, job, known).map(Box::new).map(Reply::StatusSnapshot)
            }
            Request::Trace { name, window, workers } => {
                let job = state.live_job(&name)?;
                self.traces.begin(conn, job, window, &workers, &self.registry, out)?;
                None
            }
            Request::Logs(name, from) => {
                let entries = self.jobs.get(named(name)?.id).map(|led| led.transcript.since(from));
                Some(Reply::Logs(entries.unwrap_or_default()))
            }
            Request::Events { name, from, follow } => {
                self.serve_events(conn, named(name)?, from, follow)
            }
            Request::FollowSubmission { submission, name, from } => {
                let job = state.submitted_under(submission).ok_or(Refusal::Invalid(format!(
                    "the cluster no longer knows which job called `{name}` that request made"
                )))?;
                self.serve_events(conn, job, from, true)
            }
            Request::Reconnect(claim) => {
                let job = state.claimed(&claim)?;
                let missed = self.jobs.touch(job.id).transcript.missed(job);
                self.attach_driver(state, conn, &claim)?;
                missed.into_iter().for_each(|lines| self.out.tell_driver(conn, lines));
                None
            }
            Request::Confirm(claim) => state.claimed(&claim).map(|_| Some(Reply::Accepted))?,
            Request::ReplaceController(..) => {
                let why = "replacing a controller takes the file cluster.access".into();
                return Err(Refusal::Invalid(why));
            }
            _ => None,
        })
    }

    fn serve_events(&mut self, conn: ConnId, job: &Job, from: u64, follow: bool) -> Option<Reply> {
        let events = Reply::Events(job.id, job.events.since(from));
        if !follow {
            return Some(events);
        }
        self.out.reply(conn, events);
        if !self.members.is_empty() {
            self.out.reply(conn, Reply::Controllers(self.members.clone()));
        }
        self.requests.follow(conn, job.id, from.max(job.events.next()));
        self.jobs.touch(job.id);
        None
    }

    /// Repeats the log's answer to a request with a key, or proposes the request if there is none.
    fn serve_change(
        &mut self,
        state: &State,
        conn: ConnId,
        key: RetryKey,
        request: Request,
    ) -> Served {
        match (state.answer(key, request.digest()), request) {
            (None, request) => {
                let Self { ref registry, ref inventory, ref jobs, now, .. } = *self;
                let view = View { state, registry, inventory, jobs, now };
                self.requests.propose(conn, key, request, view, &mut self.out);
                Ok(None)
            }
            (Some(Answer::Refused(refusal)), _) => Err(refusal),
            (Some(Answer::Opened(job)), Request::Open(driver, spec)) => {
                self.attach_driver(state, conn, &Claim { job, driver, name: spec.name })
            }
            (Some(_), _) => Ok(Some(Reply::Accepted)),
        }
    }

    /// Makes this connection the driver's, if the job is still its own.
    fn attach_driver(&mut self, state: &State, conn: ConnId, claim: &Claim) -> Served {
        let job = state.claimed(claim)?;
        self.requests.forget(conn);
        self.jobs.add_driver(conn, job.id);
        let (led, turn) = &mut self.turn_for(state, job);
        led.notices.repeat_all();
        led.transcript.on_driver_heard(turn.now);
        led.driver.attach(conn, claim.driver, turn);
        if !self.members.is_empty() {
            self.out.tell_driver(conn, ToDriver::Controllers(self.members.clone()));
        }
        Ok(None)
    }
}

/// The reply, or `None` if it comes later.
type Served = Result<Option<Reply>, Refusal>;
