//! The types of items that fields can hold.

use serde::{Deserialize, Serialize};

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
}
