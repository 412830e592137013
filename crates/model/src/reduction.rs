//! Reductions whose result no placement or arrival order can change.

use serde::{Deserialize, Serialize};

use crate::{ExactSum, KernelError, Scalar};

/// How the terms that tasks contribute are combined.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reduce {
    /// Their exact sum, rounded once. Zero if there are none.
    Sum,
    /// The least, with -0 below +0. Infinity if there are none.
    Min,
    /// The greatest. Minus infinity if there are none.
    Max,
}

/// A reduction in progress.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Accumulator {
    reduce: Reduce,
    sum: ExactSum,
    /// How many floats have been added to the sum.
    terms: u64,
    extreme: f64,
    /// The first term that could not be taken. It fails the task that gave it.
    rejected: Option<f64>,
}

impl Accumulator {
    /// A reduction with no terms yet.
    pub fn new(reduce: Reduce) -> Self {
        let extreme = if reduce == Reduce::Min { f64::INFINITY } else { f64::NEG_INFINITY };
        Self { reduce, sum: ExactSum::default(), terms: 0, extreme, rejected: None }
    }

    /// Contributes one term.
    pub fn add(&mut self, term: f64) {
        match self.reduce {
            Reduce::Sum if term.is_finite() => {
                self.sum.add(term);
                self.terms += 1;
            }
            Reduce::Min | Reduce::Max if !term.is_nan() => self.take_if_extreme(term),
            _ => self.rejected = self.rejected.or(Some(term)),
        }
    }

    /// Contributes every term of `other`.
    pub fn merge(&mut self, other: &Self) {
        match self.reduce {
            Reduce::Sum => {
                self.sum.merge(&other.sum);
                self.terms = self.terms.wrapping_add(other.terms);
            }
            Reduce::Min | Reduce::Max => self.take_if_extreme(other.extreme),
        }
    }

    /// Fails if a term was NaN, or infinite in a sum.
    pub fn check(&self) -> Result<(), KernelError> {
        let Some(term) = self.rejected else { return Ok(()) };
        let reduce = format!("{:?}", self.reduce).to_lowercase();
        Err(format!("it contributed {term} to a {reduce}").into())
    }

    /// The result, unless the sum is too large for a float.
    pub fn finish(&self) -> Result<Scalar, KernelError> {
        if self.reduce != Reduce::Sum {
            return Ok(self.extreme.into());
        }
        let sum = self.sum.round();
        if sum.is_finite() {
            Ok(sum.into())
        } else {
            Err("its sum overflows a 64-bit float".into())
        }
    }

    /// How many terms of the sum a kernel may have rounded. If that number depends on how cells
    /// are divided among tasks, the terms are subtotals.
    pub(crate) fn rounded_terms(&self) -> u64 {
        self.terms
    }

    fn take_if_extreme(&mut self, term: f64) {
        let pick = if self.reduce == Reduce::Min { std::cmp::min_by } else { std::cmp::max_by };
        self.extreme = pick(self.extreme, term, f64::total_cmp);
    }
}
