//! Scalars that may not be known yet.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use stencil_model::{Arithmetic, Scalar, ValueId};

/// How much arithmetic may wait for its inputs.
const DEFERRED_MAX: usize = 1 << 14;

/// A scalar, now or later.
#[derive(Clone, Debug)]
pub enum Cell {
    Known(Scalar),
    Pending(Arc<OnceLock<Scalar>>),
}

impl Cell {
    pub fn pending() -> Self {
        Self::Pending(Arc::default())
    }

    pub fn get(&self) -> Option<Scalar> {
        match self {
            Self::Known(value) => Some(*value),
            Self::Pending(slot) => slot.get().copied(),
        }
    }

    /// Whether both wait for the same value.
    pub fn is(&self, other: &Self) -> bool {
        matches!((self, other), (Self::Pending(a), Self::Pending(b)) if Arc::ptr_eq(a, b))
    }

    pub fn set(&self, value: Scalar) {
        if let Self::Pending(slot) = self {
            slot.get_or_init(|| value);
        }
    }
}

/// The job's recent values, and arithmetic that waits for its inputs.
#[derive(Default)]
pub struct Values {
    /// Those that a later grant may name.
    recent: BTreeMap<ValueId, Cell>,
    /// In program order, so that one pass settles a chain.
    deferred: Vec<(Arithmetic, [Cell; 2], Cell)>,
}

impl Values {
    pub fn get(&self, id: ValueId) -> Option<&Cell> {
        self.recent.get(&id)
    }

    pub fn insert(&mut self, id: ValueId, cell: Cell) {
        self.recent.insert(id, cell);
    }

    pub fn is_full(&self) -> bool {
        self.deferred.len() >= DEFERRED_MAX
    }

    pub fn forget_below(&mut self, floor: ValueId) {
        while self.recent.first_key_value().is_some_and(|(&id, _)| id < floor) {
            self.recent.pop_first();
        }
    }

    pub fn compute(&mut self, arithmetic: Arithmetic, inputs: [Cell; 2]) -> Cell {
        if let Some(value) = evaluate(arithmetic, &inputs) {
            return Cell::Known(value);
        }
        let out = Cell::pending();
        self.deferred.push((arithmetic, inputs, out.clone()));
        out
    }

    /// If `cell` waits to learn whether one value is below another, or at most that, those two.
    pub fn compared_by(&self, cell: &Cell) -> Option<&[Cell; 2]> {
        let (arithmetic, inputs, _) = self.deferred.iter().rfind(|(.., out)| out.is(cell))?;
        matches!(arithmetic, Arithmetic::Less | Arithmetic::LessOrEqual).then_some(inputs)
    }

    /// Does the arithmetic whose inputs have become known.
    pub fn settle(&mut self) {
        self.deferred.retain(|(arithmetic, inputs, out)| {
            evaluate(*arithmetic, inputs).map(|value| out.set(value)).is_none()
        });
    }
}

fn evaluate(arithmetic: Arithmetic, [a, b]: &[Cell; 2]) -> Option<Scalar> {
    Some(arithmetic.apply(a.get()?, b.get()?))
}
