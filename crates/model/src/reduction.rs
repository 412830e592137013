//! Reductions whose result no placement or arrival order can change.

use std::cmp::Ordering;

use derive_more::{Display, FromStr};
use serde::{Deserialize, Serialize};

use crate::{ExactSum, KernelError, Scalar};

/// How the terms that tasks contribute are combined.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Display, FromStr)]
#[display(rename_all = "lowercase")]
#[from_str(rename_all = "lowercase")]
pub enum Reduce {
    /// Their exact sum: an integer if they all are, and otherwise rounded once. Zero if there are none.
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
    /// The sum of the float terms.
    floats: ExactSum,
    /// How many float terms there were.
    float_terms: u64,
    /// The sum of the integer terms. It would take 2^63 of them to overflow this.
    integers: i128,
    extreme: Scalar,
    /// The first term that was NaN, or infinite in a sum. It fails the task that gave it.
    rejected: Option<f64>,
}

impl Accumulator {
    /// A reduction with no terms yet.
    pub fn new(reduce: Reduce) -> Self {
        let extreme = if reduce == Reduce::Min { f64::INFINITY } else { f64::NEG_INFINITY }.into();
        let floats = ExactSum::default();
        Self { reduce, floats, float_terms: 0, integers: 0, extreme, rejected: None }
    }

    /// Contributes a float.
    pub fn add(&mut self, term: f64) {
        match self.reduce {
            Reduce::Sum if term.is_finite() => {
                self.floats.add(term);
                self.float_terms += 1;
            }
            Reduce::Min if term > self.extreme.f64() => {}
            Reduce::Max if term < self.extreme.f64() => {}
            Reduce::Min | Reduce::Max if !term.is_nan() => self.take_if_extreme(term.into()),
            _ => self.rejected = self.rejected.or(Some(term)),
        }
    }

    /// Contributes a signed or unsigned integer of up to 64 bits.
    pub fn add_integer(&mut self, term: impl Into<i128>) {
        match self.reduce {
            Reduce::Sum => self.integers = self.integers.wrapping_add(term.into()),
            Reduce::Min | Reduce::Max => self.take_if_extreme(term.into().into()),
        }
    }

    /// Contributes a boolean. A sum counts those that are true, and their extremes are booleans.
    pub fn add_boolean(&mut self, term: bool) {
        match self.reduce {
            Reduce::Sum => self.add_integer(term),
            Reduce::Min | Reduce::Max => self.take_if_extreme(term.into()),
        }
    }

    /// The accumulator of `bin` among those of a reduction to a vector, which the kernel counts
    /// from `first`.
    pub fn of_bin(bins: &mut [Self], bin: i64, first: i64) -> Result<&mut Self, KernelError> {
        let (count, index) = (bins.len(), bin.wrapping_sub(first) as usize);
        let missing = || format!("it asked for bin {bin}, but has {count}, counted from {first}");
        bins.get_mut(index).ok_or_else(|| missing().into())
    }

    /// Contributes every term of `other`.
    pub fn merge(&mut self, other: &Self) {
        match self.reduce {
            Reduce::Sum => {
                self.floats.merge(&other.floats);
                self.float_terms = self.float_terms.wrapping_add(other.float_terms);
                self.add_integer(other.integers);
            }
            Reduce::Min | Reduce::Max => self.take_if_extreme(other.extreme),
        }
    }

    /// Fails if a term was NaN, or infinite in a sum.
    pub fn check(&self) -> Result<(), KernelError> {
        let Some(term) = self.rejected else { return Ok(()) };
        Err(format!("it contributed {term} to a {}", self.reduce).into())
    }

    /// The result, unless the sum is too large for a float.
    pub fn finish(&self) -> Result<Scalar, KernelError> {
        if self.reduce != Reduce::Sum {
            return Ok(self.extreme);
        }
        if self.float_terms == 0 {
            return Ok(self.integers.into());
        }
        let (mut sum, mut rest) = (self.floats.clone(), self.integers);
        while rest != 0 {
            let nearest = rest as f64;
            sum.add(nearest);
            rest -= nearest as i128;
        }
        let sum = sum.round();
        if sum.is_finite() {
            Ok(sum.into())
        } else {
            Err("its sum overflows a 64-bit float".into())
        }
    }

    pub(crate) fn is_sum(&self) -> bool {
        self.reduce == Reduce::Sum
    }

    /// The same kind of reduction, with no terms.
    pub(crate) fn emptied(&self) -> Self {
        Self::new(self.reduce)
    }

    /// Whether the two hold the same total, before any rounding.
    pub(crate) fn agrees_with(&self, other: &Self) -> bool {
        (self.integers, self.extreme) == (other.integers, other.extreme)
            && self.floats.equals(&other.floats)
    }

    /// How many terms of the sum a kernel may have rounded. If that number depends on how cells
    /// are divided among tasks, the terms are subtotals.
    pub(crate) fn rounded_terms(&self) -> u64 {
        self.float_terms
    }

    fn take_if_extreme(&mut self, term: Scalar) {
        let wanted = if self.reduce == Reduce::Min { Ordering::Less } else { Ordering::Greater };
        let order = term.compare(self.extreme).unwrap_or(wanted.reverse());
        // Of equal terms the same one must win in any order: zeros go by sign, a float beats an
        // integer, and an integer beats a boolean.
        let order = order.then(term.f64().total_cmp(&self.extreme.f64()));
        let is_wider = term.integer().is_none() || self.extreme.boolean().is_some();
        if order == wanted || (order.is_eq() && is_wider) {
            self.extreme = term;
        }
    }
}
