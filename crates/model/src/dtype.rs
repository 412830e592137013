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
    /// The size of one item.
    pub fn bytes(self) -> usize {
        match self {
            Self::U8 | Self::Bool => 1,
            Self::I32 | Self::U32 | Self::F32 => 4,
            Self::I64 | Self::U64 | Self::F64 => 8,
        }
    }
}
