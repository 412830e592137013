//! Holds OpenMP and BLAS to one thread, unless a kernel may count on the team that it asks for.
//!
//! Every core is busy with its own task, and the rounding of a sum depends on how many threads
//! share it.
#![allow(unsafe_code)]

use std::ffi::c_int;

use libloading::os::unix::Library;

const THREAD_SETTERS: [&str; 3] =
    ["omp_set_num_threads", "openblas_set_num_threads", "MKL_Set_Num_Threads"];

/// `stencil.build` defines this symbol if the sources call `omp_get_thread_num` only by its Fortran
/// name, which ends in an underscore. GCC calls it by the other for each loop that it shares out.
pub const MARK: &str = "stencil_marks_thread_numbers";

type Setter = unsafe extern "C" fn(c_int);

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
}

impl Threads {
    /// The result must not outlive `library`.
    pub fn of(library: &Library, allows_teams: bool) -> Self {
        fn find<T: Copy>(library: &Library, name: &str) -> Option<T> {
            // SAFETY: each name is asked for with the type that its library documents.
            unsafe { library.get(name) }.ok().map(|function| *function)
        }
        let get = find(library, "omp_get_max_active_levels").filter(|_| !allows_teams);
        Self {
            setters: THREAD_SETTERS.iter().filter_map(|name| find(library, name)).collect(),
            levels: get.zip(find(library, "omp_set_max_active_levels")),
        }
    }

    /// Runs user code on one thread, but for the teams that it may ask for.
    pub fn hold<T>(&self, action: impl FnOnce() -> T) -> T {
        // SAFETY: these only read and change settings.
        let levels = unsafe {
            self.setters.iter().for_each(|set_threads| set_threads(1));
            self.levels.map(|(get, set)| (get(), set)).inspect(|(_, set)| set(0))
        };
        let result = action();
        if let Some((before, set)) = levels {
            // SAFETY: as above. In the reference run, the thread is the driver's.
            unsafe { set(before) };
        }
        result
    }
}

/// The address of the replacement for the function called `name`, if it has one.
pub fn address_of(name: &str, allows_teams: bool) -> Option<usize> {
    extern "C" fn ignore() {}
    // Fortran's names end in an underscore.
    let is_ignored = match name.strip_suffix('_').unwrap_or(name) {
        "omp_set_num_threads" | "omp_set_nested" | "omp_set_max_active_levels" => !allows_teams,
        "openblas_set_num_threads" | "MKL_Set_Num_Threads" | "mkl_set_num_threads" => true,
        _ => false,
    };
    is_ignored.then_some(ignore as *const () as usize)
}
