//! Whether this member leads, and telling the owner so at the right place among its updates.
//!
//! Raft's leader becomes the owner's leader by committing a [`Record::Begin`]. That record passes
//! through the same queue as commands, so when it is applied the fate of every earlier proposal
//! is settled.

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::raft::types::Record;
use crate::{Address, ProposeError, RunId, Term, Update};

/// The largest command that can be proposed.
pub const COMMAND_BYTES_MAX: usize = 48 << 20;
/// The most that may be proposed and not yet applied.
const BACKLOG_BYTES_MAX: usize = 1 << 30;

/// A record, to be appended in this Raft term or not at all.
pub(crate) struct Proposal {
    pub raft_term: u64,
    pub record: Record,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Following,
    /// A `Begin` is on its way in this Raft term.
    Claimed(u64),
    Leading {
        raft_term: u64,
        term: Term,
        backlog_bytes: usize,
    },
}

/// Whom Raft takes for the leader.
#[derive(PartialEq)]
pub(crate) enum Sighting {
    Me { raft_term: u64, has_quorum: bool },
    Other(Option<Address>),
}

pub(crate) struct Leadership {
    run: RunId,
    state: Mutex<State>,
    /// Bounded by [`BACKLOG_BYTES_MAX`].
    proposals: mpsc::UnboundedSender<Proposal>,
    /// Locked before `state`, and held from a change of it until the owner is told.
    outbox: tokio::sync::Mutex<Outbox>,
}

struct Outbox {
    /// `None` once stopped.
    updates: Option<mpsc::Sender<Update>>,
    /// The leader last named in a `Following`, or `None` after a `Leading`.
    following: Option<Option<Address>>,
}

impl Outbox {
    async fn send(&mut self, update: Update) {
        if let Some(updates) = &self.updates {
            // An owner that has dropped its receiver is shutting down.
            let _ = updates.send(update).await;
        }
    }

    async fn follow(&mut self, leader: Option<Address>) {
        if self.following.as_ref() != Some(&leader) {
            tracing::info!(?leader, "following");
            self.send(Update::Following { leader: leader.clone() }).await;
            self.following = Some(leader);
        }
    }

    async fn stop_leading(&mut self) {
        if self.following.is_none() {
            self.follow(None).await;
        }
    }
}

impl Leadership {
    pub fn new(updates: mpsc::Sender<Update>) -> (Self, mpsc::UnboundedReceiver<Proposal>) {
        let (proposals, queue) = mpsc::unbounded_channel();
        let outbox = Outbox { updates: Some(updates), following: Some(None) }.into();
        let state = Mutex::new(State::Following);
        (Self { run: RunId(rand::random()), state, proposals, outbox }, queue)
    }

    /// Names this run of the member.
    pub fn run(&self) -> RunId {
        self.run
    }

    /// The term in which this member leads, and the Raft term behind it.
    pub fn leading(&self) -> Option<(Term, u64)> {
        match *self.state.lock() {
            State::Leading { raft_term, term, .. } => Some((term, raft_term)),
            _ => None,
        }
    }

    pub fn propose(&self, wanted: Term, bytes: Bytes) -> Result<(), ProposeError> {
        let mut state = self.state.lock();
        let State::Leading { raft_term, term, backlog_bytes } = &mut *state else {
            return Err(ProposeError::NotLeading);
        };
        if *term != wanted {
            return Err(ProposeError::NotLeading);
        }
        let length = bytes.len();
        let record = Record::Command { term: wanted, bytes };
        *backlog_bytes += record.weight();
        let refusal = if length > COMMAND_BYTES_MAX {
            ProposeError::TooLarge(length)
        } else if *backlog_bytes > BACKLOG_BYTES_MAX {
            ProposeError::Backlog
        } else {
            let proposal = Proposal { raft_term: *raft_term, record };
            return self.proposals.send(proposal).map_err(|_| ProposeError::NotLeading);
        };
        tracing::error!(%refusal, "ending the term, so that no later command passes this one");
        *state = State::Following;
        Err(refusal)
    }

    /// Queues one of the log's own records.
    pub fn append(&self, raft_term: u64, record: Record) {
        let _ = self.proposals.send(Proposal { raft_term, record });
    }

    /// Follows Raft's changes of leadership.
    pub async fn observe(&self, sighting: Sighting) {
        let mut outbox = self.outbox.lock().await;
        if self.advance(&sighting) {
            return;
        }
        match sighting {
            Sighting::Me { .. } => outbox.follow(None).await,
            Sighting::Other(leader) => outbox.follow(leader).await,
        }
    }

    /// Returns whether this member still leads.
    fn advance(&self, sighting: &Sighting) -> bool {
        let mut state = self.state.lock();
        let &Sighting::Me { raft_term: now, has_quorum } = sighting else {
            *state = State::Following;
            return false;
        };
        match *state {
            State::Leading { raft_term, .. } if raft_term == now && has_quorum => return true,
            // Kept without a quorum too: two `Begin`s on their way could be confused.
            State::Claimed(raft_term) if raft_term == now => {}
            _ if has_quorum => {
                *state = State::Claimed(now);
                self.append(now, Record::Begin(self.run));
            }
            _ => *state = State::Following,
        }
        false
    }

    /// The `Begin` of `term`, appended in `raft_term`, has been applied.
    pub async fn begun(&self, term: Term, raft_term: u64) {
        let mut outbox = self.outbox.lock().await;
        self.end_term(&mut outbox).await;
        {
            let mut state = self.state.lock();
            if *state != State::Claimed(raft_term) {
                return;
            }
            *state = State::Leading { raft_term, term, backlog_bytes: 0 };
        }
        tracing::info!(term, raft_term, "leading");
        outbox.following = None;
        outbox.send(Update::Leading { term }).await;
    }

    /// Replaces the owner's state by a snapshot.
    pub async fn restore(&self, state: Bytes) {
        let mut outbox = self.outbox.lock().await;
        self.end_term(&mut outbox).await;
        outbox.send(Update::Restore(state)).await;
    }

    /// The log can show that our term is over before Raft's metrics do.
    async fn end_term(&self, outbox: &mut Outbox) {
        {
            let mut state = self.state.lock();
            if matches!(*state, State::Leading { .. }) {
                *state = State::Following;
            }
        }
        outbox.stop_leading().await;
    }

    /// Delivers a command of the given [`Record::weight`].
    pub async fn apply(&self, index: u64, command: Bytes, weight: usize) {
        if let State::Leading { backlog_bytes, .. } = &mut *self.state.lock() {
            *backlog_bytes = backlog_bytes.saturating_sub(weight);
        }
        self.deliver(Update::Apply { index, command }).await;
    }

    pub async fn deliver(&self, update: Update) {
        self.outbox.lock().await.send(update).await;
    }

    /// Refuses further proposals.
    pub fn resign(&self) {
        *self.state.lock() = State::Following;
    }

    /// Sends the last update.
    pub async fn fail(&self, reason: String) {
        let mut outbox = self.outbox.lock().await;
        self.resign();
        outbox.stop_leading().await;
        outbox.send(Update::Failed(reason)).await;
        outbox.updates = None;
    }
}
