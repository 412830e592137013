//! The leader's actions, and the count that tells which of its proposals are applied.

use std::collections::VecDeque;

use bytes::Bytes;
use stencil_protocol::Term;
use stencil_protocol::client::{Reply, ToDriver};
use stencil_protocol::node::ToNode;
use stencil_protocol::worker::ToWorker;

use crate::state::{AttemptOp, Job, JobOp, Op};
use crate::{Action, Command, ConnId, Outgoing};
use stencil_protocol::encoded_len;

/// A larger op is logged in parts.
const ENTRY_BYTES_MAX: usize = 16 << 20;

/// How many proposals had been made once this one was. The default counts as applied.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Proposal(u64);

pub(super) struct Output {
    pub term: Term,
    pub wall_ms: u64,
    pub actions: VecDeque<Action>,
    proposed: u64,
    applied: u64,
    /// The latest proposal, if it waits to share the log's next write.
    postponed: Option<Action>,
}

impl Output {
    pub fn new(term: Term, wall_ms: u64) -> Self {
        Self { term, wall_ms, actions: VecDeque::new(), proposed: 0, applied: 0, postponed: None }
    }

    pub fn propose(&mut self, op: Op) -> Proposal {
        let total = encoded_len(&op);
        if total <= ENTRY_BYTES_MAX {
            self.append(op);
        } else {
            let whole = Bytes::from(postcard::to_stdvec(&op).expect("every op can be encoded"));
            for offset in (0..total).step_by(ENTRY_BYTES_MAX) {
                let part = whole.slice(offset..total.min(offset + ENTRY_BYTES_MAX));
                self.append(Op::Part(total, offset, part));
            }
        }
        Proposal(self.proposed)
    }

    pub fn propose_for_job(&mut self, job: &Job, op: JobOp) -> Proposal {
        self.propose(Op::Job(job.id, op))
    }

    pub fn propose_for_attempt(&mut self, job: &Job, op: AttemptOp) -> Proposal {
        self.propose(Op::Attempt(job.id, job.attempt, op))
    }

    /// Holds back the proposal that was just made, until the next one or [`Self::release_proposal`].
    /// Proposals keep their order, so to the rest of the leader this is only a slow log.
    pub fn postpone_proposal(&mut self) {
        self.postponed = self.actions.pop_back_if(|action| matches!(action, Action::Propose(..)));
    }

    pub fn release_proposal(&mut self) {
        self.actions.extend(self.postponed.take());
    }

    /// Whether the next proposal will meet the state exactly as it is now.
    pub fn is_all_applied(&self) -> bool {
        self.proposed == self.applied
    }

    pub fn count_applied(&mut self) {
        self.applied += 1;
    }

    pub fn is_applied(&self, proposal: Proposal) -> bool {
        proposal.0 <= self.applied
    }

    pub fn reply(&mut self, conn: ConnId, reply: Reply) {
        self.actions.push_back(Action::Send(conn, Outgoing::Reply(reply)));
    }

    pub fn tell_driver(&mut self, conn: ConnId, message: ToDriver) {
        self.actions.push_back(Action::Send(conn, Outgoing::Driver(message)));
    }

    pub fn tell_worker(&mut self, conn: ConnId, message: ToWorker) {
        self.actions.push_back(Action::Send(conn, Outgoing::Worker(message)));
    }

    pub fn tell_node(&mut self, conn: ConnId, message: ToNode) {
        self.actions.push_back(Action::Send(conn, Outgoing::Node(message)));
    }

    pub fn close(&mut self, conn: ConnId) {
        self.actions.push_back(Action::Close(conn));
    }

    fn append(&mut self, op: Op) {
        self.release_proposal();
        self.proposed += 1;
        self.actions.push_back(Action::Propose(self.term, Command { time_ms: self.wall_ms, op }));
    }
}
