//! Parameters, reduced values, and the arithmetic that workers do on them.

use std::cmp::Ordering;
use std::hint::black_box;
use std::sync::LazyLock;

use derive_more::FromStr;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A 64-bit float, an integer from -2^63 to 2^64 - 1, or a boolean. As in NumPy, the type goes with
/// the value: reductions and arithmetic give an exact integer when all their inputs are integers,
/// and a boolean among other numbers counts as the integer 0 or 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Scalar {
    bits: [u8; 8],
    kind: ScalarKind,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum ScalarKind {
    #[default]
    Float,
    Signed,
    /// This is used only for integers that `Signed` cannot hold, so that equal integers are equal
    /// scalars.
    Unsigned,
    /// The bits are the nearest float.
    Overflowed,
    Boolean,
}

impl Scalar {
    /// The nearest float.
    pub fn f64(self) -> f64 {
        match self.kind {
            ScalarKind::Float | ScalarKind::Overflowed => f64::from_le_bytes(self.bits),
            ScalarKind::Signed | ScalarKind::Boolean => self.i64() as f64,
            ScalarKind::Unsigned => self.u64() as f64,
        }
    }

    /// The bits as an unsigned integer.
    pub fn u64(self) -> u64 {
        u64::from_le_bytes(self.bits)
    }

    /// The bits as a signed integer.
    pub fn i64(self) -> i64 {
        i64::from_le_bytes(self.bits)
    }

    /// The exact value, if it is a boolean or an integer that has not overflowed.
    pub fn integer(self) -> Option<i128> {
        match self.kind {
            ScalarKind::Signed | ScalarKind::Boolean => Some(self.i64().into()),
            ScalarKind::Unsigned => Some(self.u64().into()),
            ScalarKind::Float | ScalarKind::Overflowed => None,
        }
    }

    /// The value, if it is a boolean.
    pub fn boolean(self) -> Option<bool> {
        (self.kind == ScalarKind::Boolean).then(|| self.is_true())
    }

    /// Whether it is an integer that outgrew 64 bits, or was computed from one. Only its nearest
    /// float is known, so it cannot be used where the exact value is expected.
    pub fn has_overflowed(self) -> bool {
        self.kind == ScalarKind::Overflowed
    }

    /// An integer of which only the nearest float is known.
    pub fn overflowed(nearest: f64) -> Self {
        Self { kind: ScalarKind::Overflowed, ..Self::canonical(nearest) }
    }

    /// Whether this ends a loop: any number but zero does.
    pub fn is_true(self) -> bool {
        self.f64() != 0.0
    }

    /// Compares exactly, even a float with an integer that no float can hold.
    pub fn compare(self, other: Self) -> Option<Ordering> {
        let rough = self.f64().partial_cmp(&other.f64())?;
        if rough.is_ne() || self.integer().or(other.integer()).is_none() {
            return Some(rough);
        }
        // A float that equals a rounded integer is a whole number, and in range.
        let exact = |scalar: Self| scalar.integer().unwrap_or(scalar.f64() as i128);
        Some(exact(self).cmp(&exact(other)))
    }

    fn is_float(self) -> bool {
        self.kind == ScalarKind::Float
    }

    /// Makes every NaN the same NaN, since processors differ on which one they make.
    fn canonical(value: f64) -> Self {
        if value.is_nan() { f64::from_bits(crate::dtype::NAN_F64) } else { value }.into()
    }
}

impl From<f64> for Scalar {
    fn from(value: f64) -> Self {
        Self { bits: value.to_le_bytes(), kind: ScalarKind::Float }
    }
}

impl From<bool> for Scalar {
    fn from(value: bool) -> Self {
        Self { kind: ScalarKind::Boolean, ..i64::from(value).into() }
    }
}

impl From<u64> for Scalar {
    fn from(value: u64) -> Self {
        i128::from(value).into()
    }
}

impl From<i64> for Scalar {
    fn from(value: i64) -> Self {
        Self { bits: value.to_le_bytes(), kind: ScalarKind::Signed }
    }
}

impl From<i128> for Scalar {
    fn from(value: i128) -> Self {
        match (i64::try_from(value), u64::try_from(value)) {
            (Ok(signed), _) => signed.into(),
            (_, Ok(unsigned)) => Self { bits: unsigned.to_le_bytes(), kind: ScalarKind::Unsigned },
            _ => Self::overflowed(value as f64),
        }
    }
}

/// An operation on two scalars, `a` and `b`. IEEE 754 defines all but the powers to the last bit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, FromStr)]
#[from_str(rename_all = "snake_case")]
pub enum Arithmetic {
    /// The bits of `a`, unchanged.
    Copy,
    /// `a + b`, which for two booleans is `a | b`.
    Add,
    /// `a - b`
    Subtract,
    /// `a * b`, which for two booleans is `a & b`.
    Multiply,
    /// `a / b`, which is always a float.
    Divide,
    /// `b` if `b < a`, else `a`.
    Min,
    /// `b` if `b > a`, else `a`.
    Max,
    /// The magnitude of `a`.
    Abs,
    /// The square root of `a`.
    Sqrt,
    /// Whether `a < b`.
    Less,
    /// Whether `a <= b`.
    LessOrEqual,
    /// Whether `a == b`.
    Equal,
    /// Bitwise for integers. For two booleans, or with a float, whether neither is zero.
    And,
    /// Bitwise for integers. For two booleans, or with a float, whether either is not zero.
    Or,
    /// Bitwise for an integer. For a boolean or a float, whether `a` is zero.
    Not,
    /// As `numpy.minimum`: a NaN if either is one, and in the wider of the two types. Of two zeros
    /// it gives `b`, as NumPy does on x86-64.
    Minimum,
    /// As `numpy.maximum`, with the same rules.
    Maximum,
    /// A float `a` rounded down. Any other is unchanged.
    Floor,
    /// A float `a` rounded up. Any other is unchanged.
    Ceil,
    /// `a ** 2` as in Python, which for a float calls the C library's `pow`. `b` is the driver's
    /// [`Arithmetic::pow_fingerprint`], or the integer 0 if any machine will do.
    PowerTwo,
    /// `a ** 0.5`, in the same way.
    PowerHalf,
}

/// The C library's `pow`. The compiler would turn a constant exponent into exact operations.
fn pow(base: f64, exponent: f64) -> f64 {
    base.powf(black_box(exponent))
}

impl Arithmetic {
    /// A hash of what this machine gives for many powers. Two versions of `pow` differ for about
    /// one argument in a thousand.
    pub fn pow_fingerprint() -> u64 {
        static FINGERPRINT: LazyLock<u64> = LazyLock::new(|| {
            let bases = (0..50_000_u64).map(|n| xxh3_64(&n.to_le_bytes()) as f64 / 1e18);
            let powers = bases.flat_map(|base| [pow(base, 2.0), pow(base, 0.5)]);
            powers.fold(0, |hash, power| xxh3_64_with_seed(&power.to_le_bytes(), hash))
        });
        *FINGERPRINT
    }

    /// Whether this machine could give other bits than the driver that has issued it with `b`.
    pub fn differs_from_driver(self, b: Scalar) -> bool {
        matches!(self, Self::PowerTwo | Self::PowerHalf)
            && ![0, Self::pow_fingerprint()].contains(&b.u64())
    }

    /// The result.
    pub fn apply(self, a: Scalar, b: Scalar) -> Scalar {
        let (x, y) = (a.f64(), b.f64());
        let are_booleans = a.boolean().and(b.boolean()).is_some();
        let integers = a.integer().zip(b.integer());
        let combine = |exact: fn(i128, i128) -> Option<i128>, nearest: f64| {
            if a.is_float() || b.is_float() {
                return Scalar::canonical(nearest);
            }
            let exact = integers.and_then(|(a, b)| exact(a, b));
            exact.map_or_else(|| Scalar::overflowed(nearest), Scalar::from)
        };
        let a_if = |wins: bool| if wins || x.is_nan() { x } else { y };
        let test = |holds: fn(Ordering) -> bool| {
            let outcome = Scalar::from(a.compare(b).is_some_and(holds));
            let is_too_close = x == y && (a.has_overflowed() || b.has_overflowed());
            if is_too_close { Scalar::overflowed(outcome.f64()) } else { outcome }
        };
        match self {
            Self::Copy => a,
            Self::Add | Self::Or | Self::Maximum if are_booleans => (x + y != 0.0).into(),
            Self::Multiply | Self::And | Self::Minimum if are_booleans => (x * y != 0.0).into(),
            Self::Abs if a.boolean().is_some() => a,
            Self::Add => combine(i128::checked_add, x + y),
            Self::Subtract => combine(i128::checked_sub, x - y),
            Self::Multiply => combine(i128::checked_mul, x * y),
            Self::Divide => Scalar::canonical(x / y),
            Self::Min if b.compare(a) == Some(Ordering::Less) => b,
            Self::Max if b.compare(a) == Some(Ordering::Greater) => b,
            Self::Min | Self::Max => a,
            Self::Minimum => combine(|a, b| Some(a.min(b)), a_if(x < y)),
            Self::Maximum => combine(|a, b| Some(a.max(b)), a_if(x > y)),
            Self::Floor if a.is_float() => Scalar::canonical(x.floor()),
            Self::Ceil if a.is_float() => Scalar::canonical(x.ceil()),
            Self::Floor | Self::Ceil => a,
            Self::Abs => match a.integer() {
                Some(integer) => integer.abs().into(),
                None => Scalar { kind: a.kind, ..Scalar::canonical(x.abs()) },
            },
            Self::Sqrt => Scalar::canonical(x.sqrt()),
            Self::PowerTwo if a.is_float() => Scalar::canonical(pow(x, 2.0)),
            Self::PowerTwo => Self::Multiply.apply(a, a),
            Self::PowerHalf => Scalar::canonical(pow(x, 0.5)),
            Self::Less => test(Ordering::is_lt),
            Self::LessOrEqual => test(Ordering::is_le),
            Self::Equal => test(Ordering::is_eq),
            Self::And | Self::Or if a.has_overflowed() || b.has_overflowed() => {
                Scalar::overflowed(f64::NAN)
            }
            Self::And => integers.map_or((x != 0.0 && y != 0.0).into(), |(a, b)| (a & b).into()),
            Self::Or => integers.map_or((x != 0.0 || y != 0.0).into(), |(a, b)| (a | b).into()),
            Self::Not if a.is_float() || a.boolean().is_some() => (!a.is_true()).into(),
            Self::Not => Self::Subtract.apply((-1_i64).into(), a),
        }
    }
}
