//! Keeps a leader from confirming what no node has recorded (`journal/confirming-with-a-witness.md`).
//!
//! The log commits while every node is away, or it could never choose other witnesses. But backups of
//! the controllers could undo such a commit unnoticed. So it waits here, with all that follows it.

use std::collections::VecDeque;

use stencil_consensus::{Log, Update};
use stencil_formats::decode;
use stencil_model::Statement;
use stencil_protocol::client::Request;

use crate::state::{AttemptOp, JobOp, Op};
use crate::{Command, Controller};

pub(super) struct WitnessGate {
    has_witnesses: bool,
    is_leading: bool,
    updates: VecDeque<Update>,
}

impl WitnessGate {
    pub fn new(has_witnesses: bool) -> Self {
        Self { has_witnesses, is_leading: false, updates: VecDeque::new() }
    }

    /// Whether this request could only wait here, with its outcome unknown.
    pub fn refuses(&self, request: &Request, log: &Log) -> bool {
        let would_wait = || !log.has_node() || !self.updates.is_empty();
        self.has_witnesses && self.is_leading && request.key().is_some() && would_wait()
    }

    pub fn push(&mut self, update: Update) {
        self.updates.push_back(update);
    }

    /// The next update that `controller` may act on. If that must wait beyond the term's end,
    /// `controller` resigns first, since a follower tells nobody.
    pub fn pop(&mut self, log: &Log, controller: &mut Controller) -> Option<Update> {
        let next = self.updates.front()?;
        if self.has_witnesses && !log.is_witnessed() && self.would_confirm(next) {
            self.updates.iter().find(|it| ends_term(it))?;
            controller.on_following(None);
        }
        let next = self.updates.pop_front()?;
        self.is_leading =
            matches!(next, Update::Leading { .. }) || (self.is_leading && !ends_term(&next));
        Some(next)
    }

    fn would_confirm(&self, update: &Update) -> bool {
        match update {
            // A leader shows all of the state.
            Update::Leading { .. } => true,
            Update::Apply { command, .. } if self.is_leading => {
                decode::<Command>(command).is_ok_and(|it| is_promised(&it.op))
            }
            _ => false,
        }
    }
}

fn ends_term(update: &Update) -> bool {
    matches!(update, Update::Following { .. } | Update::Failed(_))
}

/// Whether clients are promised that this is never undone. The leader's own decisions pass, so that a
/// job can still say which machines it waits for.
fn is_promised(op: &Op) -> bool {
    match op {
        Op::Ask(..) | Op::Part { .. } | Op::ScriptEnded { .. } => true,
        Op::Job(_, JobOp::Issue { statements, .. }) => {
            statements.iter().any(|it| matches!(it, Statement::Finish))
        }
        Op::Job(_, op) => matches!(
            op,
            JobOp::Fail(_)
                | JobOp::DriverFailed { .. }
                | JobOp::Crashed(..)
                | JobOp::Exported(_)
                | JobOp::Imported
        ),
        Op::Attempt { op, .. } => matches!(
            op,
            AttemptOp::Commit(..)
                | AttemptOp::Acknowledge(_)
                | AttemptOp::AcknowledgeProvisionally(_)
        ),
        _ => false,
    }
}
