//! The leader's actions, and the count that tells which of its proposals are applied.

use std::collections::VecDeque;

use bytes::Bytes;
use stencil_protocol::client::{Reply, ToDriver};
use stencil_protocol::node::ToNode;
use stencil_protocol::worker::ToWorker;

use crate::state::{AttemptOp, Job, JobOp, Op};
use crate::{Action, Command, ConnId, Outgoing};
use stencil_protocol::{Incarnation, Term, encoded_len};

/// A larger op is logged in parts.
const ENTRY_BYTES_MAX: usize = 16 << 20;

/// How many proposals had been made once this one was. The default counts as applied.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Proposal(u64);

#[derive(Default)]
pub(super) struct Output {
    term: Term,
    /// What proposals are stamped with.
    wall_ms: u64,
    incarnation: Incarnation,
    actions: VecDeque<Action>,
    proposed: u64,
    applied: u64,
    /// When a proposal was last applied, or the first of those that now wait was made.
    progress_wall_ms: u64,
}

impl Output {
    pub fn new(term: Term, incarnation: Incarnation, wall_ms: u64) -> Self {
        Self { term, incarnation, wall_ms, ..Self::default() }
    }

    pub fn term(&self) -> Term {
        self.term
    }

    pub fn on_tick(&mut self, wall_ms: u64) {
        self.wall_ms = wall_ms;
    }

    pub fn push(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    pub fn pop(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub fn propose(&mut self, op: Op) -> Proposal {
        if encoded_len(&op) <= ENTRY_BYTES_MAX {
            self.append(op);
        } else {
            let whole = Bytes::from(stencil_formats::encode(&op));
            let total = whole.len();
            for offset in (0..total).step_by(ENTRY_BYTES_MAX) {
                let part = whole.slice(offset..total.min(offset + ENTRY_BYTES_MAX));
                self.append(Op::Part { size: total, offset, bytes: part });
            }
        }
        Proposal(self.proposed)
    }

    pub fn propose_for_job(&mut self, job: &Job, op: JobOp) -> Proposal {
        self.propose(Op::Job(job.id, op))
    }

    pub fn propose_for_attempt(&mut self, job: &Job, op: AttemptOp) -> Proposal {
        self.propose(Op::Attempt { job: job.id, attempt: job.attempt, op })
    }

    pub fn count_applied(&mut self) {
        (self.applied, self.progress_wall_ms) = (self.applied + 1, self.wall_ms);
    }

    /// For how long proposals have waited with none being applied.
    pub fn stalled_ms(&self) -> u64 {
        let waited_ms = self.wall_ms.saturating_sub(self.progress_wall_ms);
        if self.proposed > self.applied { waited_ms } else { 0 }
    }

    pub fn is_applied(&self, proposal: Proposal) -> bool {
        proposal.0 <= self.applied
    }

    pub fn reply(&mut self, conn: ConnId, reply: Reply) {
        self.push(Action::Send(conn, Outgoing::Reply(reply)));
    }

    pub fn tell_driver(&mut self, conn: ConnId, message: ToDriver) {
        self.push(Action::Send(conn, Outgoing::Driver(message)));
    }

    pub fn tell_worker(&mut self, conn: ConnId, message: ToWorker) {
        self.push(Action::Send(conn, Outgoing::Worker(message)));
    }

    pub fn tell_node(&mut self, conn: ConnId, message: ToNode) {
        self.push(Action::Send(conn, Outgoing::Node(message)));
    }

    pub fn close(&mut self, conn: ConnId) {
        self.push(Action::Close(conn));
    }

    fn append(&mut self, op: Op) {
        if self.proposed == self.applied {
            self.progress_wall_ms = self.wall_ms;
        }
        self.proposed += 1;
        let command = Command { time_ms: self.wall_ms, incarnation: self.incarnation, op };
        self.push(Action::Propose(self.term, command));
    }
}
