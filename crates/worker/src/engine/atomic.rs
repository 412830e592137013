//! What [`signals`](super::signals) is built on. `tests/orderings.rs` puts loom's types in its place.

pub use std::sync::atomic::{AtomicU32, AtomicU64, Ordering, fence};
