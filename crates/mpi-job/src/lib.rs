//! Runs an MPI program as a job (`docs/mpi.md`, `journal/mpi-ranks.md`).
//!
//! Each rank is a process, which is the [resident](stencil_model::resident) of one partition. The
//! [`drive`]r launches one kernel four times in each iteration. The first three give every partition a
//! process, new or from an image. In the last, each worker's relay lets its ranks run, and carries
//! their messages until all the job's ranks have stopped. So an iteration ends at a consistent cut.

mod driver;
mod exports;
mod failure;
#[cfg(any(test, fuzzing))]
#[path = "tests/fuzzing.rs"]
pub mod fuzzing;
mod host;
mod kernel;
mod output;
mod pace;
mod packets;
mod process;
mod reference;
mod relay;
mod spawn;

use std::ffi::OsString;

use serde::{Deserialize, Serialize};
pub use stencil_mpi_image::THREAD_COUNTS;

pub use self::driver::drive;
pub use self::failure::exit_code;
pub use self::kernel::register;
pub use self::reference::run_reference;

/// A rank maps a ring for every two ranks, and those must fit among its reserved addresses.
pub const RANKS_MAX: u32 = 16_384;

/// What to run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Program {
    /// How many ranks it has.
    pub ranks: u32,
    /// The executable's full path, and its arguments.
    pub command: Vec<OsString>,
    /// The ranks' working directory.
    pub folder: OsString,
    /// What the ranks' environment has beyond their workers'.
    pub variables: Vec<(OsString, OsString)>,
    /// Whether workers repeat what ranks print, for `stencil logs`. A driver that the cluster runs
    /// puts it there itself.
    pub is_logged: bool,
}

/// Whether these bytes of an executable hold Stencil's MPI library. Any other program would run
/// once for each rank, with nothing to undo what it wrote.
pub fn is_linked(executable: &[u8]) -> bool {
    let mark = stencil_mpi_rank::shared::VARIABLE.as_bytes();
    executable.windows(mark.len()).any(|bytes| bytes == mark)
}
