//! The MPI calls. Each `pub fn` in these modules is one: `comm_rank` is `MPI_Comm_rank`.
//!
//! After the state come the standard's parameters, under the standard's names, since Fortran can
//! pass them by keyword. Their types are those of [`arguments`](crate::arguments) and
//! [`handles`](crate::handles). Parameters that often go together are one tuple, which is declared in `prelude` with their names.
//! A comment says only what Stencil adds to the standard's definition.
#![allow(missing_docs)]

pub mod collectives;
pub mod communicators;
pub mod datatypes;
pub mod environment;
pub mod files;
pub mod messages;
mod prelude;
pub mod reductions;
pub mod requests;
pub mod topologies;
