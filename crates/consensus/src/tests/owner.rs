//! An owner whose state is the list of its commands, and which checks each update as it comes.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::{Term, Update};

/// A command is its term and its place among that term's proposals, then padding.
pub type Command = (Term, u64);

/// What any member has ever seen.
#[derive(Default)]
pub struct History {
    pub committed: Vec<Command>,
    /// For each term, how many commands were committed before it.
    pub terms: BTreeMap<Term, usize>,
    pub violations: Vec<String>,
}

impl History {
    fn expect(&mut self, holds: bool, what: impl FnOnce() -> String) {
        if !holds {
            self.violations.push(what());
        }
    }
}

#[derive(Default)]
pub struct Owner {
    pub applied: Vec<Command>,
    pub leading: Option<Term>,
    pub proposed: u64,
    pub restores: usize,
    pub failure: Option<String>,
    /// Added to snapshots.
    pub ballast_bytes: usize,
}

pub async fn run(
    owner: Arc<Mutex<Owner>>,
    history: Arc<Mutex<History>>,
    mut updates: mpsc::Receiver<Update>,
) {
    while let Some(update) = updates.recv().await {
        owner.lock().on_update(update, &mut history.lock());
    }
}

impl Owner {
    fn on_update(&mut self, update: Update, history: &mut History) {
        match update {
            Update::Apply { command, .. } => {
                self.on_apply(postcard::from_bytes(&command).unwrap(), history);
            }
            Update::Restore(state) => {
                self.applied = postcard::from_bytes(&state).unwrap();
                self.restores += 1;
                let sound = history.committed.starts_with(&self.applied) && self.leading.is_none();
                history.expect(sound, || "a wrong or untimely snapshot".into());
            }
            Update::TakeSnapshot(reply) => {
                let mut state = postcard::to_stdvec(&self.applied).unwrap();
                let ballast_bytes = self.ballast_bytes;
                std::thread::spawn(move || {
                    state.resize(state.len() + ballast_bytes, 7);
                    reply.send(state);
                });
            }
            Update::Leading { term } => {
                let earlier = history.committed.iter().filter(|(t, _)| *t < term).count();
                history.expect(earlier == self.applied.len(), || format!("{term} began too soon"));
                let first = history.terms.insert(term, earlier).is_none();
                history.expect(first && self.leading.is_none(), || format!("{term} began twice"));
                (self.leading, self.proposed) = (Some(term), 0);
            }
            Update::Following { .. } => self.leading = None,
            Update::Failed(reason) => self.failure = Some(reason),
        }
    }

    fn on_apply(&mut self, command @ (term, place): Command, history: &mut History) {
        let in_order = match self.applied.last() {
            Some(&(last_term, last_place)) if last_term >= term => {
                command == (last_term, last_place + 1)
            }
            _ => place == 0,
        };
        history.expect(in_order, || format!("{command:?} after {:?}", self.applied.last()));
        let own = self.leading.is_none_or(|leading| leading == term);
        history.expect(own, || format!("{command:?} while leading {:?}", self.leading));
        match history.committed.get(self.applied.len()).copied() {
            Some(known) => history.expect(known == command, || format!("{command:?} ≠ {known:?}")),
            None => {
                let late = history.terms.last_key_value().is_some_and(|(last, _)| *last > term);
                history.expect(!late, || format!("{command:?} after a later term began"));
                history.committed.push(command);
            }
        }
        self.applied.push(command);
    }
}
