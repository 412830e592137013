//! The `stencil` command, as a library.
//!
//! Every process of a cluster is this one program under a different subcommand. So a program that
//! embeds it can give the workers kernels of its own:
//!
//! ```no_run
//! use stencil_model::{Registry, Task};
//!
//! fn main() -> std::process::ExitCode {
//!     let mut kernels = Registry::default();
//!     kernels.add("nothing", |_: &mut Task<'_>| Ok(()));
//!     stencil_cli::main(std::env::args_os(), kernels).into()
//! }
//! ```

mod address;
mod allocator;
mod commands;
mod context;
mod data_folder;
mod error;
mod folder;
mod host;
mod local;
mod logging;
mod private;
mod program;
mod roles;
mod settings;
mod table;
mod target;
mod timeouts;
mod topology;

use std::ffi::OsString;

pub use allocator::Allocator;
use context::Context;
pub use error::{Error, Exit, Result};
pub use local::{Shape, TemporaryCluster};
pub use private::private_folder;
pub use program::Program;
pub use stencil_checkpoint::export;
pub use stencil_model::Registry;
use target::{ClusterArg, Target};

/// Runs the command line `args`, whose first word is the program's name, and returns the exit code.
/// Workers get `kernels` beside the built-in ones.
pub fn main(args: impl IntoIterator<Item = impl Into<OsString>>, kernels: Registry) -> u8 {
    main_as(Program::current(), args, kernels)
}

/// Like [`main`], for a program that is not its own executable, such as a Python module.
pub fn main_as(
    program: Program,
    args: impl IntoIterator<Item = impl Into<OsString>>,
    mut kernels: Registry,
) -> u8 {
    let line = match settings::parse(args.into_iter().map(Into::into).collect()) {
        Ok(line) => line,
        Err(error) => {
            let _ = error.print();
            return if error.use_stderr() { Exit::BadInput as u8 } else { 0 };
        }
    };
    export::Loader::register(&mut kernels);
    stencil_mpi_job::register(&mut kernels);
    stencil_workloads::register(&mut kernels);
    stencil_programs::register(&mut kernels, Default::default());
    let context = Context { json: line.json, program, kernels };
    match line.command.run(&context) {
        Ok(()) => 0,
        Err(error) => {
            context.report(&error);
            error.exit as u8
        }
    }
}
