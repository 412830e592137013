//! Holds OpenMP and BLAS to one thread.
//!
//! Every core is busy with its own task, and the rounding of a sum depends on how many threads
//! share it. Code that numbers its threads may divide its work by hand, and so do only a part of
//! it with fewer than it has asked for. Such code is refused when it asks for a team.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{c_int, c_uint, c_void};

use libloading::os::unix::Library;

use super::stops;

const THREAD_SETTERS: [&str; 3] =
    ["omp_set_num_threads", "openblas_set_num_threads", "MKL_Set_Num_Threads"];

/// `stencil.build` defines this symbol if the sources call `omp_get_thread_num` only by its Fortran
/// name, which ends in an underscore. GCC calls it by the other for each loop that it shares out.
pub const MARK: &str = "stencil_marks_thread_numbers";

type Setter = unsafe extern "C" fn(c_int);
type Region = unsafe extern "C-unwind" fn(*mut c_void);
/// GCC's `GOMP_parallel`, which takes a region, its data, a number of threads and flags.
type Parallel = unsafe extern "C-unwind" fn(Region, *mut c_void, c_int, c_uint);

thread_local! {
    /// That of the run-time library of the instance that this thread is running.
    static PARALLEL: Cell<Option<Parallel>> = const { Cell::new(None) };
}

/// Whether a file's own code may ask for its thread's number, and so divide its work by hand.
pub fn numbers_threads(imports: &[String], is_marked: bool) -> bool {
    let asks = |name: &String| match name.strip_prefix("omp_get_thread_num") {
        Some(suffix) => !(is_marked && suffix.is_empty()),
        None => name.starts_with("omp_get_ancestor_thread_num"),
    };
    imports.iter().any(asks)
}

/// The functions of the run-time libraries that one instance links to.
pub struct Threads {
    setters: Vec<Setter>,
    /// These read and set how many regions, one within another, may have teams.
    levels: Option<(unsafe extern "C" fn() -> c_int, Setter)>,
    parallel: Option<Parallel>,
}

impl Threads {
    /// The result must not outlive `library`.
    pub fn of(library: &Library) -> Self {
        fn find<T: Copy>(library: &Library, name: &str) -> Option<T> {
            // SAFETY: each name is asked for with the type that its library documents.
            unsafe { library.get(name) }.ok().map(|function| *function)
        }
        let get = find(library, "omp_get_max_active_levels");
        Self {
            setters: THREAD_SETTERS.iter().filter_map(|name| find(library, name)).collect(),
            levels: get.zip(find(library, "omp_set_max_active_levels")),
            parallel: find(library, "GOMP_parallel"),
        }
    }

    /// Runs user code on one thread.
    pub fn hold<T>(&self, action: impl FnOnce() -> T) -> T {
        // SAFETY: these only read and change settings.
        let levels = unsafe {
            self.setters.iter().for_each(|set_threads| set_threads(1));
            self.levels.map(|(get, set)| (get(), set)).inspect(|(_, set)| set(0))
        };
        PARALLEL.set(self.parallel);
        let result = action();
        PARALLEL.set(None);
        if let Some((before, set)) = levels {
            // SAFETY: as above. In the reference run, the thread is the driver's.
            unsafe { set(before) };
        }
        result
    }
}

/// The address of the replacement for the function called `name`, if it has one.
pub fn address_of(name: &str, numbers_threads: bool) -> Option<usize> {
    extern "C" fn ignore() {}
    let function = match name {
        "GOMP_parallel" if numbers_threads => parallel as *const (),
        "__kmpc_push_num_threads" if numbers_threads => ask_in_clause as _,
        "omp_set_num_threads" if numbers_threads => ask as _,
        "omp_set_num_threads_" if numbers_threads => ask_in_fortran::<i32> as _,
        "omp_set_num_threads_8_" if numbers_threads => ask_in_fortran::<i64> as _,
        // Fortran's names end in an underscore.
        _ => match name.strip_suffix('_').unwrap_or(name) {
            "omp_set_num_threads" | "omp_set_nested" | "omp_set_max_active_levels" => ignore as _,
            "openblas_set_num_threads" | "MKL_Set_Num_Threads" | "mkl_set_num_threads" => {
                ignore as _
            }
            _ => return None,
        },
    };
    Some(function as usize)
}

/// Takes a request for so many threads, from code that numbers them.
extern "C" fn ask(threads: c_int) {
    if threads > 1 {
        stops::fail_task(|| {
            format!(
                "it asks OpenMP for {threads} threads. A team adds up its sums in no fixed order, \
                 and this library may divide its work by `omp_get_thread_num`, so one thread \
                 cannot stand in for them. Remove `num_threads` and `omp_set_num_threads`, since \
                 every core runs tasks of its own"
            )
        });
    }
}

extern "C" fn ask_in_fortran<T: Copy + TryInto<c_int>>(threads: &T) {
    ask((*threads).try_into().unwrap_or(c_int::MAX));
}

/// The compilers of LLVM and Intel pass on a `num_threads` clause like this.
extern "C" fn ask_in_clause(_place: *const c_void, _thread: c_int, threads: c_int) {
    ask(threads);
}

unsafe extern "C-unwind" fn parallel(
    region: Region,
    data: *mut c_void,
    threads: c_int,
    flags: c_uint,
) {
    ask(threads);
    // SAFETY: these are the caller's arguments to the same function.
    unsafe {
        match PARALLEL.get() {
            Some(parallel) => parallel(region, data, 1, flags),
            // This is a constructor, or a thread that the kernel has started.
            None => region(data),
        }
    }
}
