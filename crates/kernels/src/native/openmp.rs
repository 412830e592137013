//! Holds OpenMP and BLAS to one thread, whatever a kernel asks for.
//!
//! Every core is busy with its own task, and the rounding of a sum depends on how many threads
//! share it.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{c_int, c_uint, c_void};

use libloading::os::unix::Library;
use stencil_model::KernelError;

const THREAD_SETTERS: [&str; 3] =
    ["omp_set_num_threads", "openblas_set_num_threads", "MKL_Set_Num_Threads"];

/// These end the constructs in which the run-time library itself shares out the work.
const ENDS: [&str; 4] =
    ["GOMP_loop_end", "GOMP_loop_end_nowait", "GOMP_sections_end", "GOMP_sections_end_nowait"];

const DIVIDED_BY_HAND: &str = "it asks OpenMP for several threads and divides its work by \
    `omp_get_thread_num`, but a kernel has only one, so some of that work would not be done; ask \
    `omp_get_num_threads` how many there are, or remove `num_threads` and `omp_set_num_threads`";

type Outcome = Result<(), KernelError>;
type Setter = unsafe extern "C" fn(c_int);
type End = unsafe extern "C" fn();
type Region = unsafe extern "C-unwind" fn(*mut c_void);
type Parallel = unsafe extern "C-unwind" fn(Region, *mut c_void, c_uint, c_uint);

/// The functions of GCC's library that are replaced, and still needed.
#[derive(Clone, Copy, Default)]
struct Real {
    parallel: Option<Parallel>,
    ends: [Option<End>; 4],
}

/// What the running task has asked of OpenMP.
#[derive(Clone, Copy, Default)]
struct Asked {
    /// For several threads, in the regions that do not say.
    several: bool,
    /// In the present region, for its thread's number; and for its team's size or for work.
    number: bool,
    size: bool,
    has_divided_by_hand: bool,
}

thread_local! {
    static REAL: Cell<Real> = Cell::default();
    static ASKED: Cell<Asked> = Cell::default();
}

/// The functions of the run-time libraries that one instance links to.
pub struct Threads {
    setters: Vec<Setter>,
    /// These read and set how many regions, one within another, may have teams.
    levels: Option<(unsafe extern "C" fn() -> c_int, Setter)>,
    real: Real,
}

impl Threads {
    /// The result must not outlive `library`.
    pub fn of(library: &Library) -> Self {
        fn find<T: Copy>(library: &Library, name: &str) -> Option<T> {
            // SAFETY: each name is asked for with the type that its library documents.
            unsafe { library.get(name) }.ok().map(|function| *function)
        }
        Self {
            setters: THREAD_SETTERS.iter().filter_map(|name| find(library, name)).collect(),
            levels: find(library, "omp_get_max_active_levels")
                .zip(find(library, "omp_set_max_active_levels")),
            real: Real {
                parallel: find(library, "GOMP_parallel"),
                ends: ENDS.map(|name| find(library, name)),
            },
        }
    }

    /// Runs user code on one thread, and fails it if it has counted on more.
    pub fn hold(&self, action: impl FnOnce() -> Outcome) -> Outcome {
        // SAFETY: these only read and change settings.
        let levels = unsafe {
            self.setters.iter().for_each(|set_threads| set_threads(1));
            self.levels.map(|(get, set)| (get(), set)).inspect(|(_, set)| set(0))
        };
        REAL.set(self.real);
        ASKED.take();
        let result = action();
        REAL.take();
        if let Some((before, set)) = levels {
            // SAFETY: as above. In the reference run, the thread is the driver's.
            unsafe { set(before) };
        }
        result?;
        if ASKED.take().has_divided_by_hand { Err(DIVIDED_BY_HAND.into()) } else { Ok(()) }
    }
}

/// The address of the replacement for the function called `name`, if it has one.
pub fn address_of(name: &str) -> Option<usize> {
    // Fortran's names end in an underscore.
    let function = match name.strip_suffix('_').unwrap_or(name) {
        "GOMP_parallel" => parallel as *const (),
        "omp_get_thread_num" => thread_number as _,
        "omp_get_num_threads" => team_size as _,
        "omp_get_max_threads" => threads_max as _,
        "omp_set_num_threads" if name.ends_with('_') => ask_from_fortran as _,
        "omp_set_num_threads" => ask as _,
        "omp_set_nested" | "omp_set_max_active_levels" => ignore as _,
        "openblas_set_num_threads" | "MKL_Set_Num_Threads" | "mkl_set_num_threads" => ignore as _,
        _ => [end::<0>, end::<1>, end::<2>, end::<3>][ENDS.iter().position(|&it| it == name)?] as _,
    };
    Some(function as usize)
}

fn note(change: impl FnOnce(&mut Asked)) {
    let mut asked = ASKED.get();
    change(&mut asked);
    ASKED.set(asked);
}

unsafe extern "C-unwind" fn parallel(body: Region, data: *mut c_void, size: c_uint, flags: c_uint) {
    let outer = ASKED.get();
    note(|asked| (asked.number, asked.size) = (false, false));
    // SAFETY: these are the arguments that the compiler has made for the real function.
    unsafe {
        match REAL.get().parallel {
            Some(real) => real(body, data, 1, flags),
            None => body(data),
        }
    }
    let wants_several = size > 1 || (size == 0 && outer.several);
    note(|asked| {
        asked.has_divided_by_hand |= wants_several && asked.number && !asked.size;
        (asked.number, asked.size) = (outer.number, outer.size);
    });
}

extern "C" fn end<const AT: usize>() {
    note(|asked| asked.size = true);
    // SAFETY: the compiler has asked for this call.
    REAL.get().ends[AT].inspect(|real| unsafe { real() });
}

extern "C" fn thread_number() -> c_int {
    note(|asked| asked.number = true);
    0
}

extern "C" fn team_size() -> c_int {
    note(|asked| asked.size = true);
    1
}

extern "C" fn threads_max() -> c_int {
    note(|asked| asked.several = false);
    1
}

extern "C" fn ask(threads: c_int) {
    note(|asked| asked.several = threads > 1);
}

extern "C" fn ask_from_fortran(threads: &c_int) {
    ask(*threads);
}

extern "C" fn ignore() {}
