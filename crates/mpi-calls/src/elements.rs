//! The predefined datatypes and operators.

use std::borrow::Cow;

use self::Element::{Complex, Located, Opaque, Plain};
use self::Number::{F32, F64, F80, F128, I8, I16, I32, I64, U8, U16, U32, U64};
use crate::wide::{Extended, Quad};

#[derive(Clone, Copy)]
pub(crate) enum Number {
    I8,
    I16,
    I32,
    I64,
    U8,
    U16,
    U32,
    U64,
    F32,
    F64,
    F80,
    F128,
}

/// What an item of a predefined datatype is.
#[derive(Clone, Copy)]
pub(crate) enum Element {
    Plain(Number),
    Complex(Number),
    /// A value and its index, for `MPI_MINLOC` and `MPI_MAXLOC`.
    Located(Number, Number),
    /// So many bytes, which can be sent but have no predefined arithmetic.
    Opaque(usize),
}

#[rustfmt::skip]
pub(crate) const ELEMENTS: &[(&str, Element)] = &[
    ("BYTE", Plain(U8)), ("CHAR", Plain(I8)), ("C_BOOL", Plain(U8)),
    ("SIGNED_CHAR", Plain(I8)), ("UNSIGNED_CHAR", Plain(U8)),
    ("SHORT", Plain(I16)), ("UNSIGNED_SHORT", Plain(U16)),
    ("INT", Plain(I32)), ("UNSIGNED", Plain(U32)),
    ("LONG", Plain(I64)), ("UNSIGNED_LONG", Plain(U64)),
    ("LONG_LONG", Plain(I64)), ("LONG_LONG_INT", Plain(I64)), ("UNSIGNED_LONG_LONG", Plain(U64)),
    ("INT8_T", Plain(I8)), ("INT16_T", Plain(I16)), ("INT32_T", Plain(I32)), ("INT64_T", Plain(I64)),
    ("UINT8_T", Plain(U8)), ("UINT16_T", Plain(U16)),
    ("UINT32_T", Plain(U32)), ("UINT64_T", Plain(U64)),
    ("AINT", Plain(I64)), ("OFFSET", Plain(I64)),
    ("FLOAT", Plain(F32)), ("DOUBLE", Plain(F64)), ("LONG_DOUBLE", Plain(F80)),
    ("C_FLOAT_COMPLEX", Complex(F32)), ("C_DOUBLE_COMPLEX", Complex(F64)),
    ("FLOAT_INT", Located(F32, I32)), ("DOUBLE_INT", Located(F64, I32)),
    ("SHORT_INT", Located(I16, I32)), ("2INT", Located(I32, I32)), ("LONG_INT", Located(I64, I32)),
    ("CHARACTER", Plain(U8)), ("LOGICAL", Plain(I32)), ("INTEGER", Plain(I32)),
    ("INTEGER1", Plain(I8)), ("INTEGER2", Plain(I16)),
    ("INTEGER4", Plain(I32)), ("INTEGER8", Plain(I64)),
    ("REAL", Plain(F32)), ("DOUBLE_PRECISION", Plain(F64)),
    ("REAL4", Plain(F32)), ("REAL8", Plain(F64)), ("REAL16", Plain(F128)),
    ("COMPLEX", Complex(F32)), ("DOUBLE_COMPLEX", Complex(F64)),
    ("COMPLEX8", Complex(F32)), ("COMPLEX16", Complex(F64)),
    ("2INTEGER", Located(I32, I32)), ("2REAL", Located(F32, F32)),
    ("2DOUBLE_PRECISION", Located(F64, F64)),
    ("PACKED", Opaque(1)), ("WCHAR", Plain(I32)), ("COUNT", Plain(I64)),
    ("LOGICAL1", Plain(I8)), ("LOGICAL2", Plain(I16)),
    ("LOGICAL4", Plain(I32)), ("LOGICAL8", Plain(I64)),
    ("COMPLEX32", Complex(F128)), ("LONG_DOUBLE_INT", Located(F80, I32)),
    ("C_COMPLEX", Complex(F32)), ("C_LONG_DOUBLE_COMPLEX", Complex(F80)),
    ("CXX_BOOL", Plain(U8)), ("CXX_COMPLEX", Complex(F32)), ("CXX_FLOAT_COMPLEX", Complex(F32)),
    ("CXX_DOUBLE_COMPLEX", Complex(F64)), ("CXX_LONG_DOUBLE_COMPLEX", Complex(F80)),
];

#[derive(Clone, Copy)]
pub(crate) enum Operator {
    Max,
    Min,
    Sum,
    Product,
    And,
    Or,
    Xor,
    BitAnd,
    BitOr,
    BitXor,
    MaxLocation,
    MinLocation,
}

#[rustfmt::skip]
pub(crate) const OPERATORS: &[(&str, Operator)] = &[
    ("MAX", Operator::Max), ("MIN", Operator::Min),
    ("SUM", Operator::Sum), ("PROD", Operator::Product),
    ("LAND", Operator::And), ("LOR", Operator::Or), ("LXOR", Operator::Xor),
    ("BAND", Operator::BitAnd), ("BOR", Operator::BitOr), ("BXOR", Operator::BitXor),
    ("MAXLOC", Operator::MaxLocation), ("MINLOC", Operator::MinLocation),
];

/// Evaluates an expression with `$t` as the Rust type of a [`Number`].
macro_rules! with_type {
    ($number:expr, $t:ident => $any:expr) => { with_type!($number, $t => $any, $any) };
    ($number:expr, $t:ident => $integer:expr, $float:expr) => {
        with_type!(@ $number, $t, [I8 i8, I16 i16, I32 i32, I64 i64, U8 u8, U16 u16, U32 u32, U64 u64]
            $integer, [F32 f32, F64 f64, F80 Extended, F128 Quad] $float)
    };
    (@ $number:expr, $t:ident, $([$($name:ident $type:ty),*] $body:expr),*) => {
        match $number { $($($name => { type $t = $type; $body })*)* }
    };
}

/// Reads a `$t` from the start of a slice.
macro_rules! read {
    ($t:ident, $bytes:expr) => {
        $t::from_ne_bytes(*$bytes.first_chunk().expect("a whole number"))
    };
}

/// Replaces each number `$b` on the right by a formula of it and the number `$a` on the left.
macro_rules! each {
    ($t:ident, $left:ident, $right:ident, |$a:ident, $b:ident| $formula:expr) => {
        for (left, right) in $left.as_chunks().0.iter().zip($right.as_chunks_mut().0) {
            let ($a, $b) = ($t::from_ne_bytes(*left), $t::from_ne_bytes(*right));
            *right = $t::to_ne_bytes($formula);
        }
    };
}

impl Number {
    fn size(self) -> usize {
        with_type!(self, T => size_of::<T>())
    }

    fn compare(self, left: &[u8], right: &[u8]) -> Option<std::cmp::Ordering> {
        with_type!(self, T => read!(T, left).partial_cmp(&read!(T, right)))
    }

    fn combine(self, operator: Operator, left: &[u8], right: &mut [u8]) -> Option<()> {
        with_type!(self, T => match operator {
            Operator::Max => each!(T, left, right, |a, b| a.max(b)),
            Operator::Min => each!(T, left, right, |a, b| a.min(b)),
            Operator::Sum => each!(T, left, right, |a, b| a.wrapping_add(b)),
            Operator::Product => each!(T, left, right, |a, b| a.wrapping_mul(b)),
            Operator::And => each!(T, left, right, |a, b| T::from(a != 0 && b != 0)),
            Operator::Or => each!(T, left, right, |a, b| T::from(a != 0 || b != 0)),
            Operator::Xor => each!(T, left, right, |a, b| T::from((a != 0) != (b != 0))),
            Operator::BitAnd => each!(T, left, right, |a, b| a & b),
            Operator::BitOr => each!(T, left, right, |a, b| a | b),
            Operator::BitXor => each!(T, left, right, |a, b| a ^ b),
            _ => return None,
        }, match operator {
            Operator::Max => each!(T, left, right, |a, b| if b > a { b } else { a }),
            Operator::Min => each!(T, left, right, |a, b| if b < a { b } else { a }),
            Operator::Sum => each!(T, left, right, |a, b| a + b),
            Operator::Product => each!(T, left, right, |a, b| a * b),
            _ => return None,
        });
        Some(())
    }
}

impl Element {
    /// The sizes of its one or two parts.
    pub fn sizes(self) -> (usize, Option<usize>) {
        match self {
            Plain(number) => (number.size(), None),
            Complex(part) => (part.size(), Some(part.size())),
            Located(value, index) => (value.size(), Some(index.size())),
            Opaque(size) => (size, None),
        }
    }

    /// Zeroes the six unused bytes of each `long double` among packed items. They hold whatever was
    /// there before, which may differ in a replay.
    pub fn clear_padding(self, items: &mut Cow<'_, [u8]>) {
        let step = match self {
            Plain(F80) | Complex(F80) => F80.size(),
            Located(F80, index) => F80.size() + index.size(),
            _ => return,
        };
        items.to_mut().chunks_exact_mut(step).for_each(|it| it[10..F80.size()].fill(0));
    }

    /// Returns `None` if the operator does not apply to this element.
    pub fn combine(self, operator: Operator, left: &[u8], right: &mut [u8]) -> Option<()> {
        use std::cmp::Ordering::{Equal, Greater, Less};
        let (first, second) = self.sizes();
        let size = first + second.unwrap_or(0);
        let items = left.chunks_exact(size).zip(right.chunks_exact_mut(size));
        match (self, operator) {
            (Plain(number), _) | (Complex(number), Operator::Sum) => {
                number.combine(operator, left, right)?;
            }
            (Complex(part), Operator::Product) => {
                with_type!(part, T => for (left, right) in items {
                    let (a, b) = (read!(T, left), read!(T, left[first..]));
                    let (c, d) = (read!(T, right), read!(T, right[first..]));
                    right.copy_from_slice([a * c - b * d, a * d + b * c].map(T::to_ne_bytes).as_flattened());
                })
            }
            (Located(value, index), Operator::MaxLocation | Operator::MinLocation) => {
                let better = if matches!(operator, Operator::MaxLocation) { Greater } else { Less };
                for (left, right) in items {
                    let order = value.compare(left, right);
                    let is_earlier = index.compare(&left[first..], &right[first..]) == Some(Less);
                    if order == Some(better) || order == Some(Equal) && is_earlier {
                        right.copy_from_slice(left);
                    }
                }
            }
            _ => return None,
        }
        Some(())
    }
}
