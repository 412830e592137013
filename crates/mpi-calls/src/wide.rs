//! Arithmetic on the two floating-point types of 16 bytes, which Rust lacks.
#![allow(unsafe_code)]

use std::cmp::Ordering;
use std::ops::{Add, Mul, Sub};

/// C's `long double`, with its padding.
pub(crate) type Extended = Wide<80>;
/// Fortran's `real(16)`.
pub(crate) type Quad = Wide<128>;

/// A number of so many bits: a sign, 15 of exponent, and the rest.
#[derive(Clone, Copy)]
pub(crate) struct Wide<const BITS: u32>(u128);

impl<const BITS: u32> Wide<BITS> {
    const SIGN: u128 = 1 << (BITS - 1);
    /// The shorter type stores its leading one.
    const INFINITY: u128 = 0x7fff << (BITS - 16) | if BITS == 80 { 1 << 63 } else { 0 };

    pub fn from_ne_bytes(bytes: [u8; 16]) -> Self {
        Self(u128::from_ne_bytes(bytes))
    }

    pub fn to_ne_bytes(self) -> [u8; 16] {
        self.0.to_ne_bytes()
    }

    /// An integer that sorts as it does, unless it is a NaN.
    fn order(self) -> Option<i128> {
        let size = Some(self.0 & (Self::SIGN - 1)).filter(|&it| it <= Self::INFINITY)? as i128;
        Some(if self.0 & Self::SIGN == 0 { size } else { -size })
    }
}

impl<const BITS: u32> PartialEq for Wide<BITS> {
    fn eq(&self, other: &Self) -> bool {
        self.partial_cmp(other) == Some(Ordering::Equal)
    }
}

impl<const BITS: u32> PartialOrd for Wide<BITS> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.order()?.cmp(&other.order()?))
    }
}

/// Implements an operator by an x87 instruction, and by a function of the compiler's library.
macro_rules! operator {
    ($trait:ident, $method:ident, $instruction:literal, $function:ident) => {
        impl<const BITS: u32> $trait for Wide<BITS> {
            type Output = Self;

            #[cfg(not(target_arch = "x86_64"))]
            fn $method(self, _: Self) -> Self {
                unreachable!("ranks start only on x86-64")
            }

            #[cfg(target_arch = "x86_64")]
            fn $method(mut self, other: Self) -> Self {
                unsafe extern "C" {
                    fn $function();
                }
                // SAFETY: both addresses hold 16 bytes, and the function takes two such numbers.
                unsafe {
                    match BITS {
                        80 => std::arch::asm!(
                            "fld tbyte ptr [r12]", "fld tbyte ptr [r13]", $instruction,
                            "fstp tbyte ptr [r12]",
                            in("r12") &raw mut self.0, in("r13") &raw const other.0,
                            clobber_abi("C"),
                        ),
                        _ => std::arch::asm!(
                            "movups xmm0, [r12]", "movups xmm1, [r13]", "call {}",
                            "movups [r12], xmm0", sym $function,
                            in("r12") &raw mut self.0, in("r13") &raw const other.0,
                            clobber_abi("C"),
                        ),
                    }
                }
                self
            }
        }
    };
}

operator!(Add, add, "faddp st(1), st", __addtf3);
operator!(Sub, sub, "fchs; faddp st(1), st", __subtf3);
operator!(Mul, mul, "fmulp st(1), st", __multf3);
