//! The way from a generated C or Fortran symbol to the process's one [`Mpi`].
#![allow(unsafe_code)]

use std::cell::RefCell;
use std::mem::ManuallyDrop;

use stencil_mpi_rank as rank;

use crate::handles::Comm;
use crate::state::Phase;
use crate::{Mpi, Result};

/// The calls that the standard allows before `MPI_Init` and after `MPI_Finalize`, and the clock.
const ALWAYS_ALLOWED: &str = "MPI_Init MPI_Init_thread MPI_Initialized MPI_Finalized MPI_Abort \
    MPI_Get_version MPI_Get_library_version MPI_Error_string MPI_Wtime MPI_Wtick";

thread_local! {
    /// A rank has one thread. This is never dropped, since exit handlers may call `MPI_Finalize`.
    static MPI: ManuallyDrop<RefCell<Mpi>> =
        ManuallyDrop::new(RefCell::new(Mpi::new(rank::rank(), rank::size())));
}

/// Whether the program is linked to a shared library of OpenMP.
pub(crate) fn has_openmp() -> bool {
    // SAFETY: it takes a string.
    unsafe { !libc::dlsym(libc::RTLD_DEFAULT, c"omp_get_thread_limit".as_ptr()).is_null() }
}

/// Runs the call of that name. If it fails, this calls the error handler of `comm`, and ends the job.
pub fn enter<T>(name: &str, comm: Comm, call: impl FnOnce(&mut Mpi) -> Result<T>) -> T {
    let result = MPI.with(|mpi| {
        let inner = crate::operator_scope::current();
        let mpi = inner.as_deref().unwrap_or(mpi);
        let mut mpi = mpi.try_borrow_mut().map_err(|_| "it was called within another MPI call")?;
        ensure!(
            mpi.phase == Phase::Running || ALWAYS_ALLOWED.split(' ').any(|it| it == name),
            "it was called before MPI_Init or after MPI_Finalize"
        );
        call(&mut mpi)
    });
    result.unwrap_or_else(|why| {
        let why = format!("{name}: {why}");
        if let Some(handler) = MPI.with(|mpi| mpi.try_borrow_mut().ok()?.take_handler(comm)) {
            // The handler may end the process, and its error code does not say what is wrong.
            eprintln!("{why}");
            handler.call(comm.into(), crate::constants::ERR_OTHER);
        }
        rank::refuse(&why)
    })
}

/// The C and Fortran symbols. Only the build script of `stencil-mpi-build` compiles them.
#[cfg(mpi_library)]
#[allow(unused_unsafe)]
mod symbols {
    use std::ffi::{c_char, c_int, c_void};
    use std::sync::LazyLock;

    use stencil_mpi_rank::shared::{IMAGE_FD, SEGMENT_FD};

    use crate::{arguments::*, calls, constants::COMM_WORLD as WORLD, handles::*};

    #[used]
    #[unsafe(link_section = ".preinit_array")]
    static START: unsafe extern "C" fn(c_int, *mut *mut c_char, *mut *mut c_char) =
        stencil_mpi_rank::start;

    /// This and the next replace the C library's, for the program and for its shared libraries.
    #[unsafe(no_mangle)]
    unsafe extern "C" fn getenv(name: *const c_char) -> *mut c_char {
        unsafe { stencil_mpi_rank::read_variable(name) }
    }

    #[unsafe(no_mangle)]
    unsafe extern "C" fn secure_getenv(name: *const c_char) -> *mut c_char {
        unsafe { stencil_mpi_rank::read_variable(name) }
    }

    /// Fortran's `execute_command_line` and `system` call this too. With no command, it says that
    /// there is a shell.
    #[cfg(target_arch = "x86_64")]
    #[unsafe(no_mangle)]
    unsafe extern "C" fn system(command: *const c_char) -> c_int {
        let command = (!command.is_null()).then(|| unsafe { std::ffi::CStr::from_ptr(command) });
        command.map_or(1, |it| stencil_mpi_files::shell::run(it, &[SEGMENT_FD, IMAGE_FD]))
    }

    /// Replaces gfortran's own, with which a caller takes back the copy of a section.
    #[unsafe(no_mangle)]
    unsafe extern "C" fn _gfortran_internal_unpack(descriptor: *const u8, copy: *const u8) {
        unsafe { crate::section::copy_back(descriptor, copy) }
    }

    /// `stencil mpif90` has the linker lead the program's own calls of `free` here.
    #[unsafe(no_mangle)]
    unsafe extern "C" fn __wrap_free(block: *mut c_void) {
        type Free = unsafe extern "C" fn(*mut c_void);
        // A program that is linked without that option has no `__real_free`.
        static FREE: LazyLock<Free> = LazyLock::new(|| unsafe {
            std::mem::transmute(libc::dlsym(libc::RTLD_DEFAULT, c"free".as_ptr()))
        });
        crate::section::on_free(block.addr());
        unsafe { FREE(block) }
    }

    include!(env!("STENCIL_MPI_SYMBOLS"));
}
