//! The ring and ocean benchmarks. They use the public client API alone, like any user's job.
//!
//! `docs/benchmarks.md` defines them and their measures.
//!
//! ```
//! use stencil_workloads::{Bench, Ring, Size};
//!
//! let report = Bench::new(Ring::new(Size { x: 3, y: 2 }), 5).reference()?;
//! assert!(report.digest.starts_with("481739a10bfe08e4"));
//! # Ok::<(), stencil_client::Error>(())
//! ```

mod bench;
mod deep;
mod lost_time;
mod mix;
mod ocean;
mod pace;
mod report;
mod ring;
mod save_goal;
mod size;
mod timeline;

pub use bench::{Bench, Workload};
pub use lost_time::LostTime;
pub use ocean::{Ocean, Steering, Tiles};
pub use pace::{Burn, Pace};
pub use report::Report;
pub use ring::Ring;
pub use size::Size;
use stencil_client::model::Registry;

/// Adds the benchmarks' kernels, which a cluster's workers need in order to run them.
pub fn register(registry: &mut Registry) {
    ring::register(registry);
    ocean::register(registry);
}

/// The benchmarks' kernels alone.
pub fn kernels() -> Registry {
    let mut registry = Registry::default();
    register(&mut registry);
    registry
}
