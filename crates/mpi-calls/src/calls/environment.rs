//! Starting, ending, and questions about the library.

use super::prelude::*;
use crate::state::Phase;

const TICK_SECONDS: f64 = 1e-6;

pub fn init(mpi: &mut Mpi, _argc: OnlyInC, _argv: OnlyInC) -> Result {
    ensure!(mpi.phase == Phase::New, "MPI has been initialized before");
    mpi.phase = Phase::Running;
    Ok(())
}

pub fn init_thread(
    mpi: &mut Mpi,
    argc: OnlyInC,
    argv: OnlyInC,
    required: i32,
    provided: Out<i32>,
) -> Result {
    mpi.thread_level = required.min(THREAD_FUNNELED);
    provided.set(mpi.thread_level);
    init(mpi, argc, argv)
}

pub fn query_thread(mpi: &mut Mpi, provided: Out<i32>) -> Result {
    provided.set(mpi.thread_level);
    Ok(())
}

pub fn initialized(mpi: &mut Mpi, flag: Out<Flag>) -> Result {
    flag.set((mpi.phase != Phase::New).into());
    Ok(())
}

pub fn finalize(mpi: &mut Mpi) -> Result {
    super::collectives::barrier(mpi, COMM_WORLD)?;
    mpi.phase = Phase::Finalized;
    stencil_mpi_rank::finalize();
    Ok(())
}

pub fn finalized(mpi: &mut Mpi, flag: Out<Flag>) -> Result {
    flag.set((mpi.phase == Phase::Finalized).into());
    Ok(())
}

pub fn abort(_: &mut Mpi, _comm: Comm, errorcode: i32) -> Result {
    stencil_mpi_rank::abort(errorcode)
}

/// A replay must see the same times, so this clock advances by one tick whenever it is read.
pub fn wtime(mpi: &mut Mpi) -> Result<f64> {
    mpi.clock_readings += 1;
    Ok(mpi.clock_readings as f64 * TICK_SECONDS)
}

pub fn wtick(_: &mut Mpi) -> Result<f64> {
    Ok(TICK_SECONDS)
}

/// Ranks move between machines, so each has a name of its own.
pub fn get_processor_name(mpi: &mut Mpi, name: OutText, resultlen: Out<i32>) -> Result {
    resultlen.set(name.set(&format!("rank{}", mpi.world_rank)));
    Ok(())
}

pub fn get_version(_: &mut Mpi, version: Out<i32>, subversion: Out<i32>) -> Result {
    version.set(VERSION);
    subversion.set(SUBVERSION);
    Ok(())
}

pub fn get_library_version(_: &mut Mpi, version: OutText, resultlen: Out<i32>) -> Result {
    resultlen.set(version.set(concat!("Stencil ", env!("CARGO_PKG_VERSION"))));
    Ok(())
}

pub fn error_string(_: &mut Mpi, errorcode: i32, string: OutText, resultlen: Out<i32>) -> Result {
    resultlen.set(match errorcode {
        SUCCESS => string.set("MPI_SUCCESS"),
        _ => string.set(&format!("MPI error {errorcode}")),
    });
    Ok(())
}

/// An error ends the job under either handler, as the standard permits.
pub fn comm_set_errhandler(mpi: &mut Mpi, comm: Comm, errhandler: Errhandler) -> Result {
    ensure!([ERRORS_ARE_FATAL, ERRORS_RETURN].contains(&errhandler), "there is no such handler");
    mpi.comms.get(comm).map(drop)
}
