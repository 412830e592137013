//! Starting, ending, and questions about the library.

use super::prelude::*;
use crate::state::Phase;

const TICK_SECONDS: f64 = 1e-6;

pub fn init(mpi: &mut Mpi, _words: Words) -> Result {
    ensure!(mpi.phase == Phase::New, "MPI has been initialized before");
    mpi.phase = Phase::Running;
    Ok(())
}

/// A rank cannot start a thread. OpenMP needs none, since its teams are limited to one, so only a
/// program that has OpenMP is given `MPI_THREAD_FUNNELED`.
pub fn init_thread(mpi: &mut Mpi, words: Words, required: i32, provided: Out<i32>) -> Result {
    let most = if crate::entry::has_openmp() { THREAD_FUNNELED } else { THREAD_SINGLE };
    mpi.thread_level = required.min(most);
    provided.set(mpi.thread_level);
    init(mpi, words)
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

/// Counts from the rank's first reading. It follows the date, which is the one clock that machines
/// share, but never goes back. A replay gets the readings of the first run.
pub fn wtime(mpi: &mut Mpi) -> Result<f64> {
    let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64;
    let now = stencil_mpi_rank::repeatable(0, now);
    let (first, latest) = mpi.times.get_or_insert((now, now));
    *latest = now.max(*latest);
    Ok((*latest - *first) as f64 * TICK_SECONDS)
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

/// An error ends the job under any handler, as the standard permits. A program's own is called first.
pub fn comm_set_errhandler(mpi: &mut Mpi, comm: Comm, errhandler: Errhandler) -> Result {
    mpi.handlers.get(errhandler)?;
    mpi.comms.get(comm).map(|it| it.handler.set(errhandler))
}

pub fn comm_get_errhandler(mpi: &mut Mpi, comm: Comm, errhandler: Out<Errhandler>) -> Result {
    mpi.comms.get(comm).map(|it| errhandler.set(it.handler.get()))
}

pub fn comm_create_errhandler(
    mpi: &mut Mpi,
    comm_errhandler_fn: ErrorFunction,
    errhandler: Out<Errhandler>,
) -> Result {
    errhandler.set(mpi.handlers.add(Some(comm_errhandler_fn)));
    Ok(())
}

/// The handler itself stays, since communicators may have it. It takes only a few bytes.
pub fn errhandler_free(mpi: &mut Mpi, errhandler: Out<Errhandler>) -> Result {
    mpi.handlers.get(errhandler.replace(ERRHANDLER_NULL)).map(drop)
}
