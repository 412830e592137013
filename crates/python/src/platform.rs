//! What kernels depend on in a machine: libraries, the C library's arithmetic and floating-point modes.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::PathBuf;

use pyo3::buffer::PyBuffer;
use pyo3::prelude::*;
use stencil_client::protocol::environment::{self, Variables};
use stencil_kernels::{Bundle, KeptFiles, Platform, float_modes};
use stencil_model::{CodeHash, PartitionId};

use crate::convert::BadInput;
use crate::memory::bytes_of;

/// The code to ship for a library of kernels, whether it asks for environment variables, and whether
/// it opens files.
#[pyfunction]
pub fn pack_library(
    files: Vec<(String, Vec<u8>)>,
    compared: BTreeMap<String, PathBuf>,
    compares_machines: bool,
) -> PyResult<(Vec<u8>, bool, bool)> {
    let bundle = Bundle::new(files, compared, compares_machines);
    let bundle = bundle.map_err(|error| BadInput::new_err(error.message))?;
    Ok((bundle.encode(), bundle.reads_environment(), bundle.opens_files()))
}

/// The piece that lists the files which the first `calls` set-up calls of `library` may have read.
#[pyfunction]
pub fn list_kept_files(
    library: &[u8],
    calls: usize,
    files: Vec<(PathBuf, Option<[u8; 32]>)>,
) -> Vec<u8> {
    let files = files.into_iter().map(|(path, contents)| (path, contents.map(CodeHash)));
    KeptFiles::encode(library, calls, files.collect())
}

/// A hash that can be added to many others in a float.
#[pyfunction]
pub fn checksum(data: PyBuffer<u8>, partition: u32) -> PyResult<f64> {
    Ok(stencil_kernels::checksum::term(bytes_of(&data)?, PartitionId(partition)))
}

#[pyfunction]
pub fn sample_maths(name: &str) -> u64 {
    Platform::sample_maths(name)
}

#[pyfunction]
pub fn is_sent_unasked(name: OsString) -> bool {
    environment::is_sent_unasked(&name)
}

/// [`Variables::piece`].
#[pyfunction]
pub fn list_variables(
    inherited: Vec<(OsString, OsString)>,
    sent: Vec<(OsString, OsString)>,
) -> Option<Vec<u8>> {
    Variables::piece(inherited, &sent)
}

#[pyfunction]
pub fn reset_float_modes() {
    float_modes::reset();
}
