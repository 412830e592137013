//! Fails a task that uses a relative path on a machine that lacks the driver's working directory.
//!
//! Merely not finding the file would not do, since models often fall back on a default. The
//! replacements here are those with which C and Fortran open a file, or ask whether it exists.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int, c_uint};
use std::path::Path;

use stencil_model::KernelError;

thread_local! {
    /// The driver's working directory, if this thread could not enter it.
    pub(super) static MISSING_FOLDER: Cell<Option<&'static Path>> = const { Cell::new(None) };
    static FAILURE: Cell<Option<String>> = const { Cell::new(None) };
}

/// Fails if this thread has used a path in the missing folder since it last asked.
pub fn check() -> Result<(), KernelError> {
    FAILURE.take().map_or(Ok(()), |why| Err(why.into()))
}

/// The address of the replacement for the function called `name`, if it has one.
pub fn address_of(name: &str) -> Option<usize> {
    let function = match name {
        "open" | "open64" => open as *const (),
        "fopen" | "fopen64" => fopen as _,
        "access" => access as _,
        "stat" | "stat64" => stat as _,
        _ => return None,
    };
    Some(function as usize)
}

/// Returns `path`, which must be null or a C string.
unsafe fn noted(path: *const c_char) -> *const c_char {
    if let Some(folder) = MISSING_FOLDER.get().filter(|_| !path.is_null())
        // SAFETY: the caller gives a C string.
        && let name = unsafe { CStr::from_ptr(path) }.to_string_lossy()
        && !name.starts_with('/')
    {
        FAILURE.set(Some(format!(
            "it uses the relative path `{name}`, but its machine lacks the driver's working \
             directory, {}; run the script from a folder that every machine has, or give a full path",
            folder.display()
        )));
    }
    path
}

unsafe extern "C" fn open(path: *const c_char, flags: c_int, mode: c_uint) -> c_int {
    // SAFETY: these are the caller's arguments to the same function.
    unsafe { libc::open(noted(path), flags, mode) }
}

unsafe extern "C" fn fopen(path: *const c_char, mode: *const c_char) -> *mut libc::FILE {
    // SAFETY: as above.
    unsafe { libc::fopen(noted(path), mode) }
}

unsafe extern "C" fn access(path: *const c_char, mode: c_int) -> c_int {
    // SAFETY: as above.
    unsafe { libc::access(noted(path), mode) }
}

unsafe extern "C" fn stat(path: *const c_char, status: *mut libc::stat) -> c_int {
    // SAFETY: as above.
    unsafe { libc::stat(noted(path), status) }
}
