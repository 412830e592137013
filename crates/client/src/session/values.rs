//! The values that a driver has been told.

use std::collections::BTreeMap;

use stencil_model::{Arg, Scalar, ValueId};

/// Runs of consecutive values. A driver that skipped to a restart point has gaps between them.
#[derive(Debug, Default)]
pub(super) struct Values(BTreeMap<u64, Vec<Scalar>>);

impl Values {
    pub fn get(&self, id: ValueId) -> Option<Scalar> {
        let (first, run) = self.0.range(..=id.0).next_back()?;
        run.get((id.0 - first) as usize).copied()
    }

    /// Adds consecutive values, none of which is known yet.
    pub fn extend(&mut self, first: ValueId, values: impl IntoIterator<Item = Scalar>) {
        let mut values = values.into_iter().peekable();
        match self.0.range_mut(..=first.0).next_back() {
            _ if values.peek().is_none() => {}
            Some((start, run)) if start + run.len() as u64 == first.0 => run.extend(values),
            _ => drop(self.0.insert(first.0, values.collect())),
        }
    }

    /// Makes literals of the values that are known, so that the controllers need not keep them.
    pub fn fill_in(&self, args: &mut [Arg]) {
        for arg in args {
            if let Arg::Value(id) = *arg
                && let Some(value) = self.get(id)
            {
                *arg = Arg::Literal(value);
            }
        }
    }
}
