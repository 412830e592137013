//! `stencil._native`, the native half of the Python package. Users see only the Python half.
#![cfg(feature = "extension")]

mod access_lists;
mod aside;
mod check;
mod cluster;
mod command;
mod convert;
mod export;
mod fence;
mod files;
mod guards;
mod host;
mod job;
mod launch;
mod memory;
mod partition;
mod platform;
mod process;
mod zarr;

use pyo3::prelude::*;

// An installed package runs its controllers and workers in this module. Python and NumPy keep their
// own allocators.
#[global_allocator]
static ALLOCATOR: stencil_cli::Allocator = stencil_cli::Allocator;

#[pymodule]
fn _native(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add("WIRE_VERSION", stencil_kernels::python::WIRE_VERSION)?;
    module.add("LOG_RECORD_MARK", stencil_client::protocol::status::LOG_RECORD_MARK)?;
    module.add("NOTE", stencil_client::protocol::environment::NOTE)?;
    module.add("TILES_MAX", stencil_model::Limit::TILES.most)?;
    module.add_class::<guards::Guards>()?;
    module.add_class::<memory::Memory>()?;
    module.add_class::<host::Host>()?;
    module.add_class::<job::Job>()?;
    module.add_class::<files::Files>()?;
    module.add_class::<launch::Launch>()?;
    module.add_class::<launch::Setup>()?;
    module.add_class::<cluster::Cluster>()?;
    module.add_class::<zarr::ZarrArray>()?;
    module.add_function(wrap_pyfunction!(zarr::zarr_group, module)?)?;
    module.add_function(wrap_pyfunction!(access_lists::admit_account, module)?)?;
    module.add_function(wrap_pyfunction!(access_lists::pass_on_permissions, module)?)?;
    module.add_function(wrap_pyfunction!(export::choose_export, module)?)?;
    module.add_function(wrap_pyfunction!(export::check_export, module)?)?;
    module.add_function(wrap_pyfunction!(partition::partition_graph, module)?)?;
    module.add_function(wrap_pyfunction!(platform::pack_library, module)?)?;
    module.add_function(wrap_pyfunction!(platform::library_facts, module)?)?;
    module.add_function(wrap_pyfunction!(platform::instruction_levels, module)?)?;
    module.add_function(wrap_pyfunction!(platform::checksum, module)?)?;
    module.add_function(wrap_pyfunction!(platform::sample_maths, module)?)?;
    module.add_function(wrap_pyfunction!(platform::sample_time_zone, module)?)?;
    module.add_function(wrap_pyfunction!(platform::libraries_loaded, module)?)?;
    module.add_function(wrap_pyfunction!(platform::is_machines_own, module)?)?;
    module.add_function(wrap_pyfunction!(platform::conceal_variable, module)?)?;
    module.add_function(wrap_pyfunction!(platform::compare_secret, module)?)?;
    module.add_function(wrap_pyfunction!(platform::note_variables, module)?)?;
    module.add_function(wrap_pyfunction!(platform::noted_variables, module)?)?;
    module.add_function(wrap_pyfunction!(platform::report_divergence, module)?)?;
    module.add_function(wrap_pyfunction!(platform::reset_float_modes, module)?)?;
    module.add_function(wrap_pyfunction!(command::private_folder, module)?)?;
    module.add_function(wrap_pyfunction!(command::main, module)?)
}

/// Starts the threads of reference runs, unless an earlier job has: `count`, or for 0 one for each core.
fn start_threads(count: usize) {
    // As much stack as a worker's threads have, since Fortran puts whole arrays there.
    _ = rayon::ThreadPoolBuilder::new().num_threads(count).stack_size(64 << 20).build_global();
}
