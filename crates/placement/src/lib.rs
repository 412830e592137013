//! Which worker holds which partition, and the patches that change it.

mod share;

pub use share::*;
