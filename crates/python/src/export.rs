//! Finding and checking exports, for `open_checkpoint`.

use std::path::PathBuf;

use pyo3::prelude::*;
use stencil_cli::Exit;
use stencil_cli::export::{self, ExportError};

use crate::convert::exception;

/// The own folder of the export that a resume from `folder` would take.
#[pyfunction]
pub fn choose_export(py: Python<'_>, folder: PathBuf) -> PyResult<PathBuf> {
    py.detach(|| export::choose(&folder, None)).map_err(bad_input)
}

/// Checks that the export in this very folder has all its files.
#[pyfunction]
pub fn check_export(py: Python<'_>, folder: PathBuf) -> PyResult<()> {
    py.detach(|| export::find(&folder, None)).map(drop).map_err(bad_input)
}

fn bad_input(error: ExportError) -> PyErr {
    exception(Exit::BadInput, error.to_string())
}
