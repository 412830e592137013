//! Sums of floats that do not depend on the order of their terms.

use serde::{Deserialize, Serialize};

const DIGIT_BITS: usize = 32;
const DIGIT_MASK: i64 = (1 << DIGIT_BITS) - 1;
/// Floats span 2,098 bits; the rest is room for carries.
const DIGITS: usize = 70;
/// Digits are carried before this many terms could overflow one.
const TERMS_MAX: u32 = 1 << 29;
const FRACTION_BITS: usize = 52;

/// An exact sum of finite floats: an integer count of the smallest subnormal, 2^-1074.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "Packed", try_from = "Packed")]
pub struct ExactSum {
    /// Base 2^32, least significant first, with carries put off.
    digits: [i64; DIGITS],
    /// Digits outside `low..high` are zero. Most sums use three or four.
    low: usize,
    high: usize,
    /// Every digit is smaller in magnitude than `terms * 2^32`.
    terms: u32,
}

impl Default for ExactSum {
    fn default() -> Self {
        Self { digits: [0; DIGITS], low: DIGITS, high: 0, terms: 0 }
    }
}

impl ExactSum {
    /// Adds one term, which must be finite.
    pub fn add(&mut self, term: f64) {
        debug_assert!(term.is_finite());
        let bits = term.to_bits();
        let exponent = (bits >> FRACTION_BITS) as usize & 0x7ff;
        let fraction = bits & ((1 << FRACTION_BITS) - 1);
        let mantissa = fraction | (u64::from(exponent != 0) << FRACTION_BITS);
        if mantissa == 0 {
            return;
        }
        let shift = exponent.saturating_sub(1);
        let first = shift / DIGIT_BITS;
        let wide = u128::from(mantissa) << (shift % DIGIT_BITS);
        let sign = if term < 0.0 { -1 } else { 1 };
        for place in 0..3 {
            self.digits[first + place] +=
                sign * ((wide >> (place * DIGIT_BITS)) as i64 & DIGIT_MASK);
        }
        self.widen(first, first + 3, 1);
    }

    /// Adds every term of `other`.
    pub fn merge(&mut self, other: &Self) {
        for place in other.low..other.high {
            self.digits[place] += other.digits[place];
        }
        self.widen(other.low, other.high, other.terms);
    }

    /// The nearest float, ties to even; infinite if the sum is out of range.
    pub fn round(&self) -> f64 {
        let mut digits = self.digits;
        carry(&mut digits);
        let negative = digits[DIGITS - 1] < 0;
        if negative {
            digits = digits.map(|digit| -digit);
            carry(&mut digits);
        }
        let magnitude = round_magnitude(&digits);
        if negative { -magnitude } else { magnitude }
    }

    /// Whether the two are the same number.
    pub(crate) fn equals(&self, other: &Self) -> bool {
        let (mut first, mut second) = (self.digits, other.digits);
        carry(&mut first);
        carry(&mut second);
        first == second
    }

    fn widen(&mut self, low: usize, high: usize, terms: u32) {
        self.low = self.low.min(low);
        self.high = self.high.max(high);
        self.terms += terms;
        if self.terms >= TERMS_MAX {
            carry(&mut self.digits);
            (self.high, self.terms) = (DIGITS, 1);
        }
    }
}

/// Leaves every digit in `0..2^32`, except the last, which keeps the sign.
fn carry(digits: &mut [i64; DIGITS]) {
    for place in 0..DIGITS - 1 {
        digits[place + 1] += digits[place] >> DIGIT_BITS;
        digits[place] &= DIGIT_MASK;
    }
}

fn round_magnitude(digits: &[i64; DIGITS]) -> f64 {
    let Some(top) = digits.iter().rposition(|&digit| digit != 0) else { return 0.0 };
    let bottom = top.saturating_sub(2);
    let head = digits[bottom..=top].iter().rev().fold(0, |sum, &d| (sum << DIGIT_BITS) | d as u128);
    let dropped = (head.ilog2() as usize).saturating_sub(FRACTION_BITS);
    let mut mantissa = (head >> dropped) as u64;
    if dropped > 0 {
        let (rest, half) = (head & ((1 << dropped) - 1), 1 << (dropped - 1));
        let beyond_half = digits[..bottom].iter().any(|&digit| digit != 0);
        mantissa += u64::from(rest > half || (rest == half && (beyond_half || mantissa % 2 == 1)));
    }
    // The mantissa's leading bit adds one to the exponent, which makes subnormals come out right.
    let shift = (bottom * DIGIT_BITS + dropped) as u64;
    f64::from_bits(((shift << FRACTION_BITS) + mantissa).min(f64::INFINITY.to_bits()))
}

/// The form in which a sum is sent, which has only the digits that are in use.
#[derive(Serialize, Deserialize)]
struct Packed {
    low: usize,
    digits: Vec<i64>,
    terms: u32,
}

impl From<ExactSum> for Packed {
    fn from(sum: ExactSum) -> Self {
        let digits = sum.digits.get(sum.low..sum.high).unwrap_or_default().to_vec();
        Self { low: sum.low, digits, terms: sum.terms }
    }
}

impl TryFrom<Packed> for ExactSum {
    type Error = &'static str;

    fn try_from(Packed { low, digits, terms }: Packed) -> Result<Self, Self::Error> {
        let high = low.saturating_add(digits.len());
        let bound = u64::from(terms) << DIGIT_BITS;
        if high > DIGITS || terms >= TERMS_MAX || digits.iter().any(|d| d.unsigned_abs() > bound) {
            return Err("not an exact sum");
        }
        let high_used = if digits.is_empty() { 0 } else { high };
        let mut sum = Self { low, high: high_used, terms, ..Self::default() };
        sum.digits[low..high].copy_from_slice(&digits);
        Ok(sum)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use xsum::{Xsum, XsumSmall};

    use super::*;

    fn sum(terms: &[f64]) -> ExactSum {
        let mut sum = ExactSum::default();
        terms.iter().for_each(|&term| sum.add(term));
        sum
    }

    #[test]
    fn rounds_once_and_ties_to_even() {
        let half = f64::EPSILON / 2.0;
        assert_eq!(sum(&[1e308, 1.0, -1e308]).round(), 1.0);
        assert_eq!(sum(&[1.0, half]).round(), 1.0);
        assert_eq!(sum(&[1.0, half, 5e-324]).round(), 1.0 + f64::EPSILON);
        assert_eq!(sum(&[-1.0, -f64::EPSILON, -half]).round(), -1.0 - 2.0 * f64::EPSILON);
        assert_eq!(sum(&[5e-324, 5e-324]).round(), 1e-323);
        assert_eq!(sum(&[f64::MAX, f64::MAX, -f64::MAX]).round(), f64::MAX);
        assert_eq!(sum(&[f64::MAX, f64::MAX]).round(), f64::INFINITY);
    }

    #[test]
    fn carries_before_a_digit_overflows() {
        let mut total = sum(&[-0.1]);
        for _ in 0..40 {
            total.merge(&total.clone());
        }
        assert_eq!(total.round(), -0.1 * 2f64.powi(40));
    }

    /// The `xsum` crate is one unit off on many negative totals, even of a single term, so it is
    /// only ever asked for the positive one.
    fn xsum(terms: &[f64]) -> f64 {
        let signed = |sign: f64| {
            let mut sum = XsumSmall::new();
            terms.iter().for_each(|term| sum.add(sign * term));
            sum.sum()
        };
        if signed(1.0) < 0.0 { -signed(-1.0) } else { signed(1.0) }
    }

    fn term() -> impl Strategy<Value = f64> {
        use prop::num::f64::{NEGATIVE, NORMAL, POSITIVE, SUBNORMAL};
        prop_oneof![POSITIVE | NEGATIVE | NORMAL | SUBNORMAL, -1e3..1e3]
    }

    proptest! {
        #[test]
        fn any_split_matches_xsum(terms in prop::collection::vec(term(), 1..50), cut in 0..50usize) {
            let (left, right) = terms.split_at(cut.min(terms.len()));
            let wire = postcard::to_stdvec(&sum(right)).unwrap();
            let mut total: ExactSum = postcard::from_bytes(&wire).unwrap();
            total.merge(&sum(left));
            prop_assert_eq!(total.round(), xsum(&terms));
        }

        #[test]
        fn close_terms_match_xsum(terms in prop::collection::vec(-1e3..1e3, 1..200)) {
            prop_assert_eq!(sum(&terms).round(), xsum(&terms));
        }
    }
}
