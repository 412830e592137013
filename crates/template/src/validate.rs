//! Tracks which halos are current, to tell which of a template's preconditions fail.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use stencil_model::{Channel, FieldId, id_type};

use crate::Template;

id_type! {
    /// An index into [`Template::preconditions`]: exchange those halos before the first step.
    Fixup(u32)
}

/// The channels whose halos every partition holds, and whose field has not been written since.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CurrentHalos(BTreeSet<Channel>);

impl CurrentHalos {
    /// Accounts for one run of `template`, and returns the fix-ups that must come first.
    /// Costs O(fields).
    pub fn run(&mut self, template: &Template) -> Vec<Fixup> {
        let failed = |fixup: &Fixup| !self.0.contains(&template.preconditions[fixup.index()]);
        let fixups = (0..template.preconditions.len() as u32).map(Fixup).filter(failed).collect();
        self.0.retain(|channel| !template.writes.contains(&channel.field));
        self.0.extend(&template.postconditions);
        fixups
    }

    /// Accounts for an upload to `field`.
    pub fn spoil(&mut self, field: FieldId) {
        self.0.retain(|channel| channel.field != field);
    }

    /// The current channels, in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = Channel> {
        self.0.iter().copied()
    }
}
