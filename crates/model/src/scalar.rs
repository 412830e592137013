//! Parameters, reduced values, and the arithmetic that workers do on them.

use serde::{Deserialize, Serialize};

/// Sixty-four bits. A literal is whatever driver and kernel agree on; reductions and arithmetic
/// make an `f64`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Scalar([u8; 8]);

impl Scalar {
    /// The bits as a float.
    pub fn f64(self) -> f64 {
        f64::from_le_bytes(self.0)
    }

    /// The bits as an unsigned integer.
    pub fn u64(self) -> u64 {
        u64::from_le_bytes(self.0)
    }

    /// The bits as a signed integer.
    pub fn i64(self) -> i64 {
        i64::from_le_bytes(self.0)
    }

    /// Whether this ends a loop: any float but zero does.
    pub fn is_true(self) -> bool {
        self.f64() != 0.0
    }
}

impl From<f64> for Scalar {
    fn from(value: f64) -> Self {
        Self(value.to_le_bytes())
    }
}

impl From<u64> for Scalar {
    fn from(value: u64) -> Self {
        Self(value.to_le_bytes())
    }
}

impl From<i64> for Scalar {
    fn from(value: i64) -> Self {
        Self(value.to_le_bytes())
    }
}

/// An operation on two floats, `a` and `b`. Only those that IEEE 754 defines to the last bit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Arithmetic {
    /// The bits of `a`, unchanged.
    Copy,
    /// `a + b`
    Add,
    /// `a - b`
    Subtract,
    /// `a * b`
    Multiply,
    /// `a / b`
    Divide,
    /// `b` if `b < a`, else `a`.
    Min,
    /// `b` if `b > a`, else `a`.
    Max,
    /// The magnitude of `a`.
    Abs,
    /// The square root of `a`.
    Sqrt,
    /// 1 if `a < b`, else 0.
    Less,
    /// 1 if `a <= b`, else 0.
    LessOrEqual,
    /// 1 if `a == b`, else 0.
    Equal,
}

impl Arithmetic {
    /// The result. Every NaN is the same NaN, since processors differ on which one they make.
    pub fn apply(self, first: Scalar, second: Scalar) -> Scalar {
        let (a, b) = (first.f64(), second.f64());
        let result = match self {
            Self::Copy => return first,
            Self::Add => a + b,
            Self::Subtract => a - b,
            Self::Multiply => a * b,
            Self::Divide => a / b,
            Self::Min if b < a => b,
            Self::Max if b > a => b,
            Self::Min | Self::Max => a,
            Self::Abs => a.abs(),
            Self::Sqrt => a.sqrt(),
            Self::Less => f64::from(a < b),
            Self::LessOrEqual => f64::from(a <= b),
            Self::Equal => f64::from(a == b),
        };
        if result.is_nan() { 0x7ff8_0000_0000_0000_u64.into() } else { result.into() }
    }
}
