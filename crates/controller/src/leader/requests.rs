//! Answers clients. A request is first confirmed with a quorum, so a deposed leader refuses it;
//! from when it is proposed, only the log may answer it.

use std::collections::{BTreeMap, BTreeSet};

use stencil_protocol::JobId;
use stencil_protocol::client::{Refusal, Reply, Request, RetryKey};

use super::observe::why::Inquiry;
use super::{Leader, Proposal, bare_status};
use crate::state::{Answer, Ask, Op};
use crate::{Action, ConnId, State, Ticket};

/// Each connection is in at most one of these.
#[derive(Default)]
pub(super) struct Requests {
    /// The ticket is the connection's number, since it has one request at a time.
    confirming: BTreeMap<ConnId, Request>,
    /// Confirmed, but not to be judged until nodes and workers have found this leader, or until an
    /// earlier drain is applied.
    deferred: BTreeMap<ConnId, Request>,
    proposed: BTreeMap<RetryKey, Vec<(ConnId, Request)>>,
    /// The latest drain. The next is judged only once this is applied, since two drains that each
    /// leave enough machines may not do so together.
    drain: Proposal,
    /// The job and the next event for each client that follows one.
    followers: BTreeMap<ConnId, (JobId, u64)>,
    pub inquiries: BTreeMap<ConnId, Inquiry>,
    /// The connections that await an answer.
    busy: BTreeSet<ConnId>,
}

impl Requests {
    pub fn is_awaited(&self, conn: ConnId) -> bool {
        self.busy.contains(&conn)
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.busy.remove(&conn);
        self.confirming.remove(&conn);
        self.deferred.remove(&conn);
        self.followers.remove(&conn);
        self.inquiries.remove(&conn);
    }
}

impl Leader {
    pub fn on_request(&mut self, conn: ConnId, request: Request) {
        if !self.requests.busy.insert(conn) {
            self.requests.forget(conn);
            return self.out.close(conn);
        }
        if let Err(refusal) = super::limits::check(&request) {
            return self.answer(conn, Reply::Refused(refusal));
        }
        self.requests.confirming.insert(conn, request);
        self.out.actions.push_back(Action::Confirm(self.out.term, Ticket(conn.0)));
    }

    pub fn on_confirmed(&mut self, state: &State, ticket: Ticket, held: bool) {
        self.unsettled = true;
        let conn = ConnId(ticket.0);
        match self.requests.confirming.remove(&conn) {
            Some(request) if held => self.serve(state, conn, request),
            Some(request) => self.decline(state, conn, &request, None),
            None => {}
        }
    }

    pub(super) fn answer(&mut self, conn: ConnId, reply: Reply) {
        self.requests.busy.remove(&conn);
        self.out.reply(conn, reply);
    }

    pub(super) fn on_settled(&mut self, state: &State, key: RetryKey) {
        let waiting = self.requests.proposed.remove(&key).unwrap_or_default();
        // A review costs O(workers), and a move frees or claims none.
        if !matches!(waiting.first(), Some((_, Request::Move { .. }))) {
            self.allocator.hurry();
        }
        for (conn, request) in waiting {
            if let Request::Drain { machine, .. } = &request {
                self.inventory.set_drained(machine, state.is_drained(machine));
            }
            if self.requests.busy.contains(&conn) {
                self.serve(state, conn, request);
            }
        }
    }

    pub(super) fn serve_deferred(&mut self, state: &State) {
        for (conn, request) in std::mem::take(&mut self.requests.deferred) {
            self.serve(state, conn, request);
        }
    }

    pub(super) fn feed_followers(&mut self, state: &State, dirty: &BTreeSet<JobId>) {
        self.requests.followers.retain(|&conn, (id, next)| {
            let Some(job) = state.job(*id).filter(|_| dirty.contains(id)) else { return true };
            if job.events.next() > *next {
                let events = job.events.since(std::mem::replace(next, job.events.next()));
                self.out.reply(conn, Reply::Events(job.id, events));
            }
            if job.outcome.is_some() {
                self.out.close(conn);
            }
            job.outcome.is_none()
        });
    }

    pub(super) fn resign_requests(&mut self, state: &State, leader: Option<String>) {
        let Requests { confirming, .. } = &mut self.requests;
        for (conn, request) in std::mem::take(confirming) {
            self.decline(state, conn, &request, leader.clone());
        }
        self.requests.busy.iter().for_each(|&conn| self.out.close(conn));
    }

    fn decline(&mut self, state: &State, conn: ConnId, request: &Request, leader: Option<String>) {
        let reply = match request {
            Request::Status => Reply::Status(Box::new(bare_status(state, &self.process, leader))),
            _ => Reply::Refused(Refusal::NotLeader(leader)),
        };
        self.answer(conn, reply);
    }

    fn serve(&mut self, state: &State, conn: ConnId, request: Request) {
        let unknown = |name: String| Reply::Refused(Refusal::UnknownJob(name));
        match request {
            Request::Status => self.answer(conn, Reply::Status(Box::new(self.status(state)))),
            Request::Why(name) => match state.named(&name) {
                Some(job) => self.inquire(state, conn, job),
                None => self.answer(conn, unknown(name)),
            },
            Request::StatusSnapshot(name, known) => {
                let Some(job) = state.named(&name) else { return self.answer(conn, unknown(name)) };
                let status_snapshot = self.status_snapshot(state, job, known);
                self.answer(conn, Reply::StatusSnapshot(Box::new(status_snapshot)));
            }
            Request::Trace { name, window, workers: only } => match state.live_job(&name) {
                Ok(job) => self.trace(conn, job, window, &only),
                Err(refusal) => self.answer(conn, Reply::Refused(refusal)),
            },
            Request::CannotReach { .. } => {}
            Request::ReplaceController(..) => {
                let why = "replacing a controller takes the file cluster.access".into();
                self.answer(conn, Reply::Refused(Refusal::Invalid(why)));
            }
            Request::Logs(name, from) => {
                let Some(job) = state.named(&name) else { return self.answer(conn, unknown(name)) };
                let entries = self.jobs.get(&job.id).map(|job| job.transcript.since(from));
                self.answer(conn, Reply::Logs(entries.unwrap_or_default()));
            }
            Request::Events { name, from, follow } => {
                let Some(job) = state.named(&name) else { return self.answer(conn, unknown(name)) };
                self.answer(conn, Reply::Events(job.id, job.events.since(from)));
                if follow {
                    self.requests.busy.insert(conn);
                    self.requests.followers.insert(conn, (job.id, from.max(job.events.next())));
                    self.dirty.insert(job.id);
                }
            }
            Request::Open(key, _)
            | Request::Submit { key, .. }
            | Request::Cancel(key, _)
            | Request::Retry(key, _)
            | Request::Move { key, .. }
            | Request::Export { key, .. }
            | Request::Resume { key, .. }
            | Request::Drain { key, .. } => match state.answer(key) {
                Some(answer) => self.repeat_answer(state, conn, key, request, answer),
                None => self.propose_request(state, conn, key, request),
            },
        }
    }

    fn repeat_answer(
        &mut self,
        state: &State,
        conn: ConnId,
        key: RetryKey,
        request: Request,
        answer: Answer,
    ) {
        let refusal = match (answer, request) {
            (Answer::Refused(refusal), _) => refusal,
            (Answer::Opened(id), Request::Open(_, spec)) => match state.job(id) {
                Some(job) if job.is_driven_by(key) => {
                    self.requests.busy.remove(&conn);
                    self.drivers.insert(conn, id);
                    self.coordinate(state, id, |job, scene| job.attach_driver(scene, conn, key));
                    return;
                }
                Some(_) => Refusal::Replaced(spec.name),
                None => Refusal::Ended(spec.name),
            },
            (Answer::Opened(_), _) | (Answer::Accepted, Request::Open(..)) => {
                Refusal::Invalid("that key was used for another request; use a fresh one".into())
            }
            (Answer::Accepted, _) => return self.answer(conn, Reply::Accepted),
        };
        self.answer(conn, Reply::Refused(refusal));
    }

    fn propose_request(&mut self, state: &State, conn: ConnId, key: RetryKey, request: Request) {
        if !self.requests.proposed.contains_key(&key) {
            let ask = match request.clone() {
                Request::Open(_, spec) => Ok(Ask::Open(spec)),
                Request::Submit { spec, driver, .. } => Ok(Ask::Submit(spec, driver)),
                Request::Retry(_, name) => Ok(Ask::Retry(name)),
                Request::Cancel(_, name) => Ok(Ask::Cancel(name)),
                Request::Export { name, folder, how, .. } => Ok(Ask::Export { name, folder, how }),
                Request::Resume { spec, origin, .. } => Ok(Ask::Resume(spec, origin)),
                Request::Move { name, moves, .. } => self.plan_move(state, &name, moves),
                Request::Drain { machine, drained, .. } => {
                    self.judge_drain(state, machine, drained)
                }
                _ => return, // Only a request with a key is proposed.
            };
            let is_drain = matches!(ask, Ok(Ask::Drain(_, true)));
            let hasty = is_drain || matches!(ask, Err(Refusal::Invalid(_)));
            if (hasty && self.inherited && self.now_ms() < self.timeouts.failure_ms())
                || (is_drain && !self.out.is_applied(self.requests.drain))
            {
                return drop(self.requests.deferred.insert(conn, request));
            }
            let proposal =
                self.out.propose(Op::Ask(key, Box::new(ask.unwrap_or_else(Ask::Refuse))));
            if is_drain {
                self.requests.drain = proposal;
            }
        }
        self.requests.proposed.entry(key).or_default().push((conn, request));
    }
}
