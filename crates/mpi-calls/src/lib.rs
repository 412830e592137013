//! The MPI library that a model links to.
//!
//! Each call is one function in [`calls`]. The crate `stencil-mpi-build` reads their signatures,
//! and generates from them the C and Fortran symbols, `mpi.h`, `mpif.h` and the Fortran modules.
//!
//! No result depends on timing. A rank learns of messages only by a blocking read from a named
//! peer, or at a *standstill*, when every rank is blocked. See [`stencil_mpi_rank`].

/// Returns an error with a formatted message, unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(format!($($message)+));
        }
    };
}

pub mod arguments;
pub mod calls;
mod communicator;
pub mod constants;
mod elements;
pub mod entry;
pub mod handles;
#[cfg(mpi_library)]
mod heap;
mod layout;
mod matching;
mod open_file;
mod operator_scope;
mod pending;
mod reduction;
mod section;
mod state;
#[cfg(mpi_library)]
mod system_clocks;
mod trees;
mod wide;

pub use state::Mpi;

/// Every error ends the job, as under `MPI_ERRORS_ARE_FATAL`, so it is only a text for the user.
pub type Result<T = ()> = std::result::Result<T, String>;
