//! The `stencil` command, run by a Python interpreter.

use std::ffi::OsString;
use std::path::PathBuf;

use pyo3::prelude::*;
use stencil_cli::{Program, Registry};

use crate::convert::BadInput;

/// How `python` starts another copy of the command.
pub fn program(python: OsString) -> Program {
    Program::new([python, "-P".into(), "-m".into(), "stencil".into()])
}

/// Runs the command line `args`. Copies of the command are started through `python`.
#[pyfunction]
pub fn main(py: Python<'_>, python: OsString, args: Vec<OsString>) -> u8 {
    py.detach(|| stencil_cli::main_as(program(python), args, Registry::default()))
}

/// Makes or accepts a folder that no other account can enter or replace.
#[pyfunction]
pub fn private_folder(path: PathBuf) -> PyResult<()> {
    stencil_cli::private_folder(&path).map(drop).map_err(|why| BadInput::new_err(why.to_string()))
}
