//! What a run wants done, and the faults that it has reported.

use std::collections::VecDeque;

use stencil_protocol::Assignment;
use stencil_protocol::worker::{FromWorker, WorkerFault};

use crate::engine::Action;

pub struct Outbox {
    assignment: Assignment,
    actions: VecDeque<Action>,
    faults: Vec<WorkerFault>,
    is_halted: bool,
}

impl Outbox {
    pub fn new(assignment: Assignment) -> Self {
        Self { assignment, actions: VecDeque::new(), faults: Vec::new(), is_halted: false }
    }

    pub fn push(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    pub fn pop(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Sends the leader the message that `message` makes for this assignment.
    pub fn tell(&mut self, message: impl FnOnce(Assignment) -> FromWorker) {
        self.push(Action::Tell(message(self.assignment)));
    }

    /// Reports a fault, unless it has been reported already. The run goes on.
    pub fn complain(&mut self, fault: WorkerFault) {
        if !self.faults.contains(&fault) {
            tracing::warn!(assignment = ?self.assignment, ?fault);
            self.faults.push(fault.clone());
            self.tell(|assignment| FromWorker::WorkerFault(assignment, fault));
        }
    }

    /// Stops the run for good. Only the first such fault is reported.
    pub fn halt(&mut self, fault: WorkerFault) {
        if !std::mem::replace(&mut self.is_halted, true) {
            self.complain(fault);
        }
    }

    /// Stops the run because an invariant is broken. A rollback is better than a wrong answer.
    pub fn inconsistent(&mut self, why: String) {
        self.halt(WorkerFault::Inconsistent(why));
    }

    pub fn is_halted(&self) -> bool {
        self.is_halted
    }

    /// Drops the reports that have not been sent, since one that covers them all is to follow.
    pub fn drop_reports(&mut self) {
        self.actions.retain(|action| !matches!(action, Action::Tell(FromWorker::Report(_))));
    }

    pub fn repeat_faults(&mut self) {
        let message = |fault: &WorkerFault| FromWorker::WorkerFault(self.assignment, fault.clone());
        self.actions.extend(self.faults.iter().map(message).map(Action::Tell));
    }
}
