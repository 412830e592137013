//! Questions to the dynamic linker, and the files in memory that it is given.
#![allow(unsafe_code)]

use std::ffi::{CStr, c_char, c_int};
use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::PathBuf;

use libloading::os::unix::{Library, RTLD_LAZY, RTLD_LOCAL};
use rustix::fs::{MemfdFlags, memfd_create};

pub fn new_file() -> std::io::Result<File> {
    Ok(memfd_create("stencil-kernels", MemfdFlags::CLOEXEC)?.into())
}

pub fn path(file: &File) -> String {
    // With the id, and not `self`, a debugger finds the file too.
    format!("/proc/{}/fd/{}", std::process::id(), file.as_raw_fd())
}

/// Opens the library called `name` for a moment, and returns its address and its path.
pub fn locate(name: &str, flags: c_int) -> Option<(usize, PathBuf)> {
    /// The start of `struct link_map`.
    #[repr(C)]
    struct LinkMap {
        base: usize,
        path: *const c_char,
    }
    // SAFETY: this loads nothing but the Fortran run-time library. The linker's record of a
    // library is valid until it is closed.
    unsafe {
        let handle = Library::open(Some(name), RTLD_LAZY | RTLD_LOCAL | flags).ok()?.into_raw();
        let _closes = Library::from_raw(handle);
        let mut map: *const LinkMap = std::ptr::null();
        libc::dlinfo(handle, libc::RTLD_DI_LINKMAP, (&raw mut map).cast());
        let LinkMap { base, path } = *map.as_ref()?;
        Some((base, CStr::from_ptr(path).to_str().ok()?.into()))
    }
}

pub fn is_loaded(name: &str) -> bool {
    locate(name, libc::RTLD_NOLOAD).is_some()
}

/// The handle that `dlopen` gives for a loaded library, or for the process if there is no `name`.
pub fn handle(name: Option<&str>) -> Option<usize> {
    // SAFETY: this loads nothing, and closes what it has opened.
    unsafe {
        let handle = Library::open(name, RTLD_LAZY | libc::RTLD_NOLOAD).ok()?.into_raw();
        let _closes = Library::from_raw(handle);
        Some(handle as usize)
    }
}

/// # Safety
/// `handle` must be that of a loaded library.
pub unsafe fn has_symbol(handle: usize, symbol: &CStr) -> bool {
    // SAFETY: the caller vouches for it.
    !unsafe { libc::dlsym(handle as _, symbol.as_ptr()) }.is_null()
}

/// The address of `symbol` in the loaded library called `name`, unless the process has one itself.
pub fn private_symbol(name: &str, symbol: &str) -> Option<usize> {
    // SAFETY: this loads nothing, and only addresses are taken.
    unsafe {
        let address = |it: Library| Some(*it.get::<*const ()>(symbol).ok()? as usize);
        let own = address(Library::open(Some(name), RTLD_LAZY | libc::RTLD_NOLOAD).ok()?);
        own.filter(|_| address(Library::this()).is_none())
    }
}

/// Closes up to `count` handles that others have opened to the library called `name`.
///
/// # Safety
/// No code may use those handles any more.
pub unsafe fn close(name: &str, count: u64) {
    let close_one = |_| {
        // SAFETY: this loads nothing.
        let found = unsafe { Library::open(Some(name), RTLD_LAZY | libc::RTLD_NOLOAD) };
        found.map(Library::into_raw).is_ok_and(|handle| {
            // SAFETY: the first call balances that one, and leaves the library as it was. The second
            // only fails if no handle is open.
            unsafe { libc::dlclose(handle) == 0 && libc::dlclose(handle) == 0 }
        })
    };
    _ = (0..count).all(close_one);
}
