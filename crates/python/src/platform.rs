//! What kernels depend on in a machine: libraries, the C library's arithmetic and floating-point modes.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::thread;

use bytes::Bytes;
use pyo3::buffer::PyBuffer;
use pyo3::prelude::*;
use stencil_client::protocol::environment::{self, Environment, Variables};
use stencil_client::protocol::node::DriverRefusal;
use stencil_client::protocol::record::DIVERGED;
use stencil_kernels::{Bundle, Platform, float_modes};
use stencil_model::PartitionId;
use stencil_model::secrets::{self, Key};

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

/// What the library in `code` needs of the processor and the C library.
#[pyfunction]
pub fn library_facts(code: &[u8]) -> BTreeMap<String, String> {
    let facts = Bundle::facts_of(code).into_iter();
    facts.map(|(name, value)| (format!("{name}, for a library"), value)).collect()
}

#[pyfunction]
pub fn instruction_levels() -> Vec<&'static str> {
    stencil_kernels::instruction_levels()
}

/// A hash that can be added to many others in a float.
#[pyfunction]
pub fn checksum(data: PyBuffer<u8>, partition: u32) -> PyResult<f64> {
    Ok(stencil_kernels::checksum::term(bytes_of(&data)?, PartitionId(partition)))
}

#[pyfunction]
pub fn sample_time_zone() -> u64 {
    Platform::sample_time_zone()
}

/// [`Platform::sample_maths`] of each name. Each takes about 2 ms, so a few threads share them.
#[pyfunction]
pub fn sample_maths(names: Vec<String>) -> Vec<u64> {
    let sample = |part: &[String]| Vec::from_iter(part.iter().map(|it| Platform::sample_maths(it)));
    let threads = thread::available_parallelism().map_or(1, |count| count.get().min(4));
    let mut parts = names.chunks(names.len().div_ceil(threads).max(1));
    let own = parts.next().unwrap_or_default();
    thread::scope(|scope| {
        let start = |part| (part, thread::Builder::new().spawn_scoped(scope, move || sample(part)));
        let others = Vec::from_iter(parts.map(start)).into_iter().flat_map(|(part, started)| {
            started.ok().and_then(|thread| thread.join().ok()).unwrap_or_else(|| sample(part))
        });
        sample(own).into_iter().chain(others).collect()
    })
}

#[pyfunction]
pub fn libraries_loaded() -> u64 {
    Platform::libraries_loaded()
}

#[pyfunction]
pub fn is_machines_own(name: &[u8]) -> bool {
    environment::is_machines_own(name)
}

#[pyfunction]
pub fn conceal_variable(name: &[u8], value: &[u8], key: Key) -> Vec<u8> {
    secrets::conceal(name, value, &key)
}

/// How this machine differs from the driver's, unless its `own` value is the secret that was logged.
#[pyfunction]
pub fn compare_secret(name: &[u8], logged: &[u8], own: Option<&[u8]>) -> Option<String> {
    secrets::reveal(name, logged, own).is_none().then(|| secrets::difference(name))
}

/// The note in which a job keeps the variables of its first driver.
#[pyfunction]
pub fn note_variables(inherited: Environment, key: Key, is_submitted: bool) -> Vec<u8> {
    Variables::new(&inherited, key, is_submitted).piece()
}

/// The key and the values in that note, if it is among these.
#[pyfunction]
pub fn noted_variables(notes: Vec<Vec<u8>>) -> Option<(Vec<u8>, Environment)> {
    let notes = Vec::from_iter(notes.into_iter().map(Bytes::from));
    Variables::kept_in(notes.iter()).map(|it| (it.key.to_vec(), it.values))
}

/// Tells the node of a submitted driver that another machine may suit it. Returns the message to raise.
#[pyfunction]
pub fn report_divergence(how: &str) -> String {
    stencil_client::report_refusal(DriverRefusal::Diverged);
    format!("{DIVERGED}: {how}")
}

#[pyfunction]
pub fn reset_float_modes() {
    float_modes::reset();
}
