//! Tracks which halos are current, to tell which of a template's preconditions fail.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use stencil_model::{FieldId, id_type};

use crate::{Halos, Template};

/// With more entries than this, those for subsets are forgotten, which costs only an exchange. A
/// driver that made a new subset at every step would otherwise add entries without end.
const ENTRIES_MAX: usize = 256;

id_type! {
    /// An index into [`Template::preconditions`]: exchange those halos before the first step.
    Fixup(u32)
}

/// The halos that their readers hold, and whose field has not been written since.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CurrentHalos(BTreeSet<Halos>);

impl CurrentHalos {
    /// Accounts for one run of `template`, and returns the fix-ups that must come first.
    /// Costs O(fields).
    pub fn run(&mut self, template: &Template) -> Vec<Fixup> {
        let failed = |fixup: &Fixup| !template.preconditions[fixup.index()].are_among(&self.0);
        let fixups = (0..template.preconditions.len() as u32).map(Fixup).filter(failed).collect();
        self.0.retain(|halos| !template.writes.contains(&halos.channel.field));
        if self.0.len() > ENTRIES_MAX {
            self.0.retain(|halos| halos.readers.is_none());
        }
        self.0.extend(&template.postconditions);
        fixups
    }

    /// Accounts for an upload to `field`.
    pub fn spoil(&mut self, field: FieldId) {
        self.0.retain(|halos| halos.channel.field != field);
    }

    /// The current halos, in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = Halos> {
        self.0.iter().copied()
    }
}
