//! Tracks the requests that await an answer. A request is first confirmed with a quorum, so a
//! deposed leader refuses it. From when it is proposed, only the log may answer it.

use std::collections::{BTreeMap, BTreeSet};

use stencil_protocol::client::{Refusal, Reply, Request, RetryKey};
use stencil_protocol::{JobId, MachineName};

use super::cluster::judge::judge;
use super::{Output, Proposal, View};
use crate::state::{Ask, Op};
use crate::{Action, ConnId, State, Ticket};

/// Each connection is in `busy` and at most one other collection.
#[derive(Default)]
pub(super) struct Requests {
    /// The ticket is the connection's number, since it has one request at a time.
    confirming: BTreeMap<ConnId, Request>,
    /// Confirmed, but not to be judged until nodes and workers have found this leader, or until an
    /// earlier drain is applied.
    deferred: BTreeMap<ConnId, Request>,
    proposed: BTreeMap<RetryKey, Vec<(ConnId, Request)>>,
    /// The latest drain, or end of one. The next drain is judged only once this is applied, since two
    /// that each leave enough machines may not do so together.
    drain: Proposal,
    /// The job and the next event for each client that follows one.
    followers: BTreeMap<ConnId, (JobId, u64)>,
    /// The connections that await an answer.
    busy: BTreeSet<ConnId>,
}

impl Requests {
    /// Takes a request, and asks whether a quorum still follows this leader.
    pub fn confirm(&mut self, conn: ConnId, request: Request, out: &mut Output) {
        if !self.busy.insert(conn) {
            self.forget(conn);
            out.close(conn);
        } else if let Err(refusal) = super::limits::check(&request) {
            self.answer(conn, Reply::Refused(refusal), out);
        } else {
            self.confirming.insert(conn, request);
            out.push(Action::Confirm(out.term(), Ticket(conn.0)));
        }
    }

    pub fn take_confirmed(&mut self, ticket: Ticket) -> Option<(ConnId, Request)> {
        self.confirming.remove_entry(&ConnId(ticket.0))
    }

    pub fn take_unconfirmed(&mut self) -> BTreeMap<ConnId, Request> {
        std::mem::take(&mut self.confirming)
    }

    pub fn take_deferred(&mut self) -> BTreeMap<ConnId, Request> {
        std::mem::take(&mut self.deferred)
    }

    pub fn take_settled(&mut self, key: RetryKey) -> Vec<(ConnId, Request)> {
        self.proposed.remove(&key).unwrap_or_default()
    }

    /// Proposes what [`judge`] makes of a request, unless one with its key is on its way into the log.
    pub fn propose(
        &mut self,
        conn: ConnId,
        key: RetryKey,
        request: Request,
        view: View,
        out: &mut Output,
    ) {
        if !self.proposed.contains_key(&key) {
            let ask = judge(view, request.clone());
            let is_drain = ask.is_ok() && matches!(request, Request::Drain { drained: true, .. });
            let depends_on_nodes = is_drain || matches!(ask, Err(Refusal::Invalid(_)));
            if (depends_on_nodes && !view.now.has_heard_all())
                || (is_drain && self.is_proposing_drain(out))
            {
                return drop(self.deferred.insert(conn, request));
            }
            let ask = Box::new(ask.unwrap_or_else(Ask::Refuse));
            let proposal = out.propose(Op::Ask(key, request.digest(), ask));
            if matches!(request, Request::Drain { .. }) {
                self.drain = proposal;
            }
        }
        self.proposed.entry(key).or_default().push((conn, request));
    }

    /// Proposes which machines are leaving, unless another drain is on its way into the log.
    pub fn propose_leaving(&mut self, machines: BTreeSet<MachineName>, out: &mut Output) {
        if !self.is_proposing_drain(out) {
            self.drain = out.propose(Op::Leaving(machines));
        }
    }

    /// Whether the drained machines will change before anything that is proposed now is applied.
    pub fn is_proposing_drain(&self, out: &Output) -> bool {
        !out.is_applied(self.drain)
    }

    pub fn answer(&mut self, conn: ConnId, reply: Reply, out: &mut Output) {
        if self.busy.remove(&conn) {
            out.reply(conn, reply);
        }
    }

    pub fn awaited(&self) -> impl Iterator<Item = ConnId> {
        self.busy.iter().copied()
    }

    pub fn is_awaited(&self, conn: ConnId) -> bool {
        self.busy.contains(&conn)
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.busy.remove(&conn);
        self.confirming.remove(&conn);
        self.deferred.remove(&conn);
        self.followers.remove(&conn);
    }

    /// Has a job's events from index `next` on sent to this client as they happen.
    pub fn follow(&mut self, conn: ConnId, job: JobId, next: u64) {
        self.followers.insert(conn, (job, next));
    }

    pub fn followers(&self) -> impl Iterator<Item = ConnId> {
        self.followers.keys().copied()
    }

    pub fn feed_followers(&mut self, state: &State, dirty: &BTreeSet<JobId>, out: &mut Output) {
        self.followers.retain(|&conn, (id, next)| {
            let Some(job) = state.job(*id).filter(|_| dirty.contains(id)) else { return true };
            if job.events.next() > *next {
                let events = job.events.since(std::mem::replace(next, job.events.next()));
                out.reply(conn, Reply::Events(job.id, events));
            }
            if job.outcome().is_some() {
                out.close(conn);
            }
            job.outcome().is_none()
        });
    }
}
