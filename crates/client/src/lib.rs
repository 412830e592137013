//! The Rust API for Stencil's drivers and operators.
//!
//! A driver is an ordinary program that calls a [`Job`]. The same code runs in this process
//! ([`Job::reference`]) or on a cluster ([`Cluster::open`]), and gives the same bits. On a cluster
//! the calls return at once, so the driver runs ahead of the workers until it reads something.
//!
//! ```
//! use std::sync::Arc;
//! use stencil_client::model::{Dtype, Grid, PartitionId, Reduce, Registry, Task};
//! use stencil_client::{Job, Launch};
//!
//! let mut kernels = Registry::default();
//! kernels.add("diffuse", |task: &mut Task<'_>| {
//!     // A tile has a margin at each end, which holds the neighbour's edge.
//!     let (rate, old) = (task.params[0].f64(), task.writes[0].as_slice::<f64>().to_vec());
//!     for (new, near) in task.writes[0].as_mut_slice::<f64>()[1..].iter_mut().zip(old.windows(3)) {
//!         *new += rate * (near[0] - 2.0 * near[1] + near[2]);
//!         task.reductions[0].add(*new);
//!     }
//!     Ok(())
//! });
//!
//! // Or: Cluster::connect("my-cluster")?.open(job_spec("heat"))?, if the cluster's program gives
//! // these kernels to `stencil_cli::main`. The plain `stencil` command does not have them.
//! let mut job = Job::reference(Arc::new(kernels));
//! let rod = job.grid(Grid::new(&[4]))?;
//! let heat = job.tiled("heat", Dtype::F64, rod, &[8])?;
//! let diffuse = job.builtin("diffuse")?;
//! job.upload(heat, [(PartitionId(1), [0.0, 100.0].map(f64::to_le_bytes).concat())])?;
//!
//! let step = Launch::new(diffuse).writes(heat).halos(heat, rod).param(0.25).reduce(Reduce::Max);
//! loop {
//!     let hottest = job.launch(&step)?[0];
//!     job.end_iteration()?;
//!     if job.read(hottest)?.f64() < 30.0 {
//!         break;
//!     }
//! }
//! assert_eq!(job.iteration().0, 4);
//! job.finish()?;
//! # Ok::<(), stencil_client::Error>(())
//! ```
//!
//! A driver that dies can be run again under the same job name, and carries on. For that, the calls
//! that it makes must depend only on its arguments and on what it reads and fetches. It
//! repeats those calls from the start, unless it saves its state: see [`Job::resume_loop`].

mod backend;
pub mod bar;
mod cluster;
mod error;
mod handle;
mod job;
mod launch;
mod monitor;
mod reference;
mod session;

pub use backend::{Backend, Interrupt, Tenure, TilingBasis};
pub use cluster::{Cluster, Events, Key, Status, job_spec, report_refusal};
pub use error::{Error, Exit, Misuse, Result};
pub use handle::{FieldRef, KernelRef, Scope, SubsetRef, TopologyRef, Value, Variable};
pub use job::{
    Bookmark, DriverState, EarlyUses, FileAccess, FileTools, FileWatch, History, Job, Sea, Spared,
    TrailUse,
};
pub use launch::{Captured, Launch, Param};
pub use monitor::{Monitor, Progress};
pub use reference::ReferenceBackend;
pub use session::{End, RUN_AHEAD_BYTES_MAX, Session};
pub use stencil_model as model;
pub use stencil_protocol as protocol;
pub use stencil_protocol::TileCellsMax;
pub use stencil_protocol::words;

/// The most that one statement may carry, since each must fit in one entry of the controllers' log.
pub const STATEMENT_BYTES_MAX: usize = 40 << 20;
/// The most shipped code and data that a job can hold. It leaves room in a controller's frame.
const CODE_BYTES_MAX: usize = 896 << 20;
