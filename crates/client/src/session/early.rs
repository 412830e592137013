//! Values that a driver hears of before they are committed (`journal/quiet-control.md`).

use std::collections::BTreeMap;

use stencil_model::{Scalar, ValueId};
use stencil_protocol::client::FromDriver;

/// The values that the driver may use although the log has yet to confirm them, and the one that it
/// waits for.
///
/// No statement that depends on such a value may be logged before the value is. The leader that
/// sent it sees to that. Any other leader is sent no statements until it has confirmed them all.
#[derive(Debug, Default)]
pub(super) struct EarlyValues {
    unconfirmed: BTreeMap<ValueId, Scalar>,
    /// Whether they came over a connection that has since been lost.
    are_orphaned: bool,
    awaited: Option<ValueId>,
    has_sent_awaited: bool,
}

impl EarlyValues {
    pub fn get(&self, id: ValueId) -> Option<Scalar> {
        self.unconfirmed.get(&id).copied()
    }

    /// Adds values, of which the driver may have used earlier versions. Those are the ones to keep.
    pub fn add(&mut self, values: Vec<(ValueId, Scalar)>) {
        values.into_iter().for_each(|(id, value)| _ = self.unconfirmed.entry(id).or_insert(value));
    }

    /// Forgets the values that are now committed. Returns false if one of those differs.
    pub fn confirm(&mut self, committed: impl Fn(ValueId) -> Option<Scalar>) -> bool {
        while let Some(first) = self.unconfirmed.first_entry()
            && let Some(value) = committed(*first.key())
        {
            if first.remove() != value {
                return false;
            }
        }
        self.are_orphaned &= !self.unconfirmed.is_empty();
        true
    }

    pub fn on_new_connection(&mut self) {
        (self.are_orphaned, self.has_sent_awaited) = (!self.unconfirmed.is_empty(), false);
    }

    /// Whether statements and fetches must wait for a confirmation.
    pub fn blocks_sending(&self) -> bool {
        self.are_orphaned
    }

    pub fn await_value(&mut self, value: ValueId) {
        self.has_sent_awaited &= self.awaited.replace(value) == Some(value);
    }

    /// Asks for the commit of the unconfirmed values, which the leader may be holding back.
    pub fn await_commit(&mut self) {
        if let Some(&last) = self.unconfirmed.keys().next_back() {
            (self.awaited, self.has_sent_awaited) = (Some(last), false);
        }
    }

    pub fn poll(&mut self) -> Option<FromDriver> {
        let value = self.awaited?;
        let is_news = !std::mem::replace(&mut self.has_sent_awaited, true);
        is_news.then_some(FromDriver::Await { value })
    }
}
