//! The types of items that fields can hold.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

/// The bits of the NaN that stands for all others. It is NumPy's `nan`.
pub(crate) const NAN_F64: u64 = 0x7ff8_0000_0000_0000;
const NAN_F32: u32 = 0x7fc0_0000;

/// The type of an array's items, all little-endian.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Dtype {
    U8,
    I32,
    U32,
    I64,
    U64,
    F32,
    F64,
    /// A byte that is 0 or 1.
    Bool,
}

impl Dtype {
    /// Every type, in the order of its discriminant and of `stencil_dtype`, which has no booleans.
    pub const ALL: [Self; 8] =
        [Self::U8, Self::I32, Self::U32, Self::I64, Self::U64, Self::F32, Self::F64, Self::Bool];

    /// What NumPy and Zarr call it.
    pub fn name(self) -> &'static str {
        ["uint8", "int32", "uint32", "int64", "uint64", "float32", "float64", "bool"][self as usize]
    }

    /// The size of one item.
    pub fn bytes(self) -> usize {
        match self {
            Self::U8 | Self::Bool => 1,
            Self::I32 | Self::U32 | Self::F32 => 4,
            Self::I64 | Self::U64 | Self::F64 => 8,
        }
    }

    /// `items` as they are shown or compared: with every NaN made the same NaN.
    ///
    /// Where two NaNs meet in a sum or a product, the sign and payload of the result depend on the
    /// order of the operands. Compilers and NumPy vary that with an item's place in its tile.
    pub fn canonical(self, items: &[u8]) -> Cow<'_, [u8]> {
        match self {
            Self::F32 => {
                replace(items, |it| f32::from_le_bytes(it).is_nan(), NAN_F32.to_le_bytes())
            }
            Self::F64 => {
                replace(items, |it| f64::from_le_bytes(it).is_nan(), NAN_F64.to_le_bytes())
            }
            _ => items.into(),
        }
    }
}

/// Replaces the items for which `is_nan` holds. It copies them only if that changes any.
fn replace<const N: usize>(
    items: &[u8],
    is_nan: impl Fn([u8; N]) -> bool,
    nan: [u8; N],
) -> Cow<'_, [u8]> {
    let mut items = Cow::from(items);
    // With no early exit, this loop is vectorised.
    if items.as_chunks().0.iter().fold(false, |any, &it| any | (is_nan(it) & (it != nan))) {
        let all = items.to_mut().as_chunks_mut().0.iter_mut();
        all.filter(|it| is_nan(**it)).for_each(|it| *it = nan);
    }
    items
}
