//! Stencil's promises, as checks on a recorded history.
//!
//! A test records in a [`History`] what clients sent and got back, the faults that it injected, and
//! what it saw for itself on disks and in kernels. [`check`] then holds that against each promise.
//! The simulator and the fault tests on real processes share it, and it shares no logic with the
//! system.
//!
//! ```
//! use stencil_checker::{Fact, History, JobFact, Promise, check};
//! use stencil_model::Iteration;
//!
//! let mut history = History::default();
//! history.record(0, Fact::Fault("kill the leader".into()));
//! for (at_us, iterations) in [(1, 7), (2, 6)] {
//!     let iterations = Iteration(iterations);
//!     history.about(at_us, "ring", JobFact::Progress { client: 0, iterations });
//! }
//! assert!(check(&history).violations.iter().any(|v| v.promise == Promise::Order));
//! ```

mod history;
mod promises;
#[cfg(test)]
mod tests;
mod verdict;

pub use history::*;
pub use promises::check;
pub use verdict::{Promise, Verdict, Violation};
