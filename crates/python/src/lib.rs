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

// An installed package runs its controllers and workers in this module. Python and NumPy keep their
// own allocators.
#[global_allocator]
static ALLOCATOR: stencil_cli::Allocator = stencil_cli::Allocator;

#[pyo3::pymodule]
mod _native {
    use pyo3::prelude::*;

    #[pymodule_export]
    use super::{
        access_lists::{admit_account, pass_on_permissions},
        cluster::Cluster,
        command::{main, private_folder},
        export::{check_export, choose_export},
        files::Files,
        guards::Guards,
        host::Host,
        job::Job,
        launch::{Launch, Setup},
        memory::Memory,
        partition::partition_graph,
        platform::{
            checksum, compare_secret, conceal_variable, instruction_levels, is_machines_own,
            libraries_loaded, library_facts, note_variables, noted_variables, pack_library,
            report_divergence, reset_float_modes, sample_maths, sample_time_zone,
        },
        zarr::{ZarrArray, zarr_group},
    };

    #[pymodule_init]
    fn add_constants(module: &Bound<'_, PyModule>) -> PyResult<()> {
        module.add("WIRE_VERSION", stencil_kernels::python::WIRE_VERSION)?;
        module.add("LOG_RECORD_MARK", stencil_client::protocol::status::LOG_RECORD_MARK)?;
        module.add("NOTE", stencil_client::protocol::environment::NOTE)?;
        module.add("TILES_MAX", stencil_model::Limit::TILES.most)
    }
}

/// Starts the threads of reference runs, unless an earlier job has: `count`, or for 0 one for each core.
fn start_threads(count: usize) {
    // As much stack as a worker's threads have, since Fortran puts whole arrays there.
    _ = rayon::ThreadPoolBuilder::new().num_threads(count).stack_size(64 << 20).build_global();
}
