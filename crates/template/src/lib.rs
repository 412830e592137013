//! Templates: blocks compiled once and replayed many times.
//!
//! A [`Template`] is free of placement: it is the list of steps that *every* partition walks. The
//! [`Cache`] notices which blocks recur, and [`CurrentHalos`] validates a template's preconditions
//! before each run. All three are deterministic, so every controller reaches the same answers.

mod cache;
mod compile;
mod validate;

pub use cache::{Cache, Lookup, TemplateId};
pub use compile::{Halos, Step, Template};
pub use validate::{CurrentHalos, Fixup};
