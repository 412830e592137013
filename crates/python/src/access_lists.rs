//! Sharing an output's workspace with the nodes' account.

use std::io;
use std::path::PathBuf;

use pyo3::prelude::*;
use stencil_paths::access_lists;

/// Gives one more account these permissions, of 0o7.
#[pyfunction]
pub fn admit_account(path: PathBuf, account: u32, permissions: u32) -> io::Result<()> {
    access_lists::admit(&path, account, permissions, 0)
}

/// Gives the permissions of a folder to all that any account makes in it.
#[pyfunction]
pub fn pass_on_permissions(folder: PathBuf) -> io::Result<()> {
    access_lists::pass_on(&folder)
}
