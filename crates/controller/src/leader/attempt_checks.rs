//! Tells workers whether an attempt is current, so that a lost one's tasks change no file. A quorum
//! confirms each answer, since this leader may have been paused and replaced together with the worker.

use std::collections::BTreeMap;

use stencil_protocol::worker::ToWorker;
use stencil_protocol::{Attempt, Incarnation};

use super::Output;
use crate::{Action, ConnId, State, Ticket};

/// The questions that wait for a quorum. A connection has one at a time, so its number is the ticket.
#[derive(Default)]
pub(super) struct AttemptChecks(BTreeMap<ConnId, (Incarnation, Attempt)>);

impl AttemptChecks {
    pub fn on_question(&mut self, conn: ConnId, about: (Incarnation, Attempt), out: &mut Output) {
        if self.0.remove(&conn).is_some() {
            return out.close(conn);
        }
        self.0.insert(conn, about);
        out.push(Action::Confirm(out.term(), Ticket(conn.0)));
    }

    pub fn on_confirmed(&mut self, state: &State, ticket: Ticket, held: bool, out: &mut Output) {
        let Some((conn, about)) = self.0.remove_entry(&ConnId(ticket.0)) else { return };
        if !held {
            return out.close(conn);
        }
        let mut running = state.live.values().filter(|job| job.is_running());
        let is_current = running.any(|job| (job.incarnation, job.attempt) == about);
        let is_known = state.jobs().chain(&state.shelf).any(|job| job.incarnation == about.0);
        out.tell_worker(conn, ToWorker::IsCurrent(is_known.then_some(is_current)));
    }

    /// Has the workers ask the next leader.
    pub fn resign(&self, out: &mut Output) {
        self.0.keys().for_each(|&conn| out.close(conn));
    }
}
