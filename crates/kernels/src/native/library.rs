//! Opens shipped libraries, and finds kernels in them.
#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::collections::btree_map::Entry as Slot;
use std::error::Error;
use std::ffi::{c_int, c_void};
use std::fs::File;
use std::io::Write;
use std::os::fd::AsRawFd;

use libloading::os::unix::{Library, RTLD_LOCAL, RTLD_NOW};
use parking_lot::Mutex;
use rustix::fs::{MemfdFlags, memfd_create};
use stencil_model::{CodeHash, KernelError};

use super::calls::{Entry, INTERFACE_VERSION};

type Version = unsafe extern "C" fn() -> c_int;

/// Libraries stay open for good: a task that outlives its job may still be inside one, and the
/// dynamic linker tells them apart by path, so a file's number must not be used again.
static OPEN: Mutex<BTreeMap<CodeHash, (Library, File)>> = Mutex::new(BTreeMap::new());

/// The function called `name` in the library `code`, whose hash is `hash`.
pub fn find(hash: CodeHash, code: &[u8], name: &str) -> Result<Entry, KernelError> {
    let mut libraries = OPEN.lock();
    let (library, _) = match libraries.entry(hash) {
        Slot::Occupied(slot) => slot.into_mut(),
        Slot::Vacant(slot) => slot.insert(open(code).map_err(|error| {
            let why = error.source().map_or(error.to_string(), ToString::to_string);
            format!("its library cannot be loaded on this machine: {why}")
        })?),
    };
    // SAFETY: `stencil.h` gives this symbol this type in every version of the interface.
    let version = *unsafe { library.get::<Version>("stencil_interface_version") }.map_err(
        |_| "its library has no interface version; include stencil.h, or link the Fortran module",
    )?;
    // SAFETY: as above.
    let built_for = unsafe { version() };
    if built_for != INTERFACE_VERSION {
        return Err(format!(
            "its library was built for interface version {built_for}, and this worker has version \
             {INTERFACE_VERSION}; rebuild it with this release's stencil.h"
        )
        .into());
    }
    // SAFETY: the user named this symbol as a kernel, and the interface gives kernels this type.
    let entry = unsafe { library.get::<Entry>(name) }.ok().map(|symbol| *symbol);
    // A lookup also searches dependencies, and the C library has a `step` and an `advance`.
    let is_own = |entry: &Entry| home(*entry as *const c_void) == home(version as *const c_void);
    entry.filter(is_own).ok_or_else(|| {
        format!(
            "its library has no symbol `{name}`; check the spelling, and use bind(C) in Fortran \
             or extern \"C\" in C++"
        )
        .into()
    })
}

fn open(code: &[u8]) -> Result<(Library, File), Box<dyn Error>> {
    print_by_line();
    let mut file = File::from(memfd_create("stencil-kernels", MemfdFlags::CLOEXEC)?);
    file.write_all(code)?;
    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    // SAFETY: running the user's code, initialisers included, is the purpose.
    let open = || unsafe { Library::open(Some(path.as_str()), RTLD_NOW | RTLD_LOCAL) };
    Ok((keeping_float_modes(open)?, file))
}

/// A library that was linked with `-ffast-math` makes the thread that opens it flush tiny numbers to
/// zero. That thread would then answer differently from the others, in every later job.
fn keeping_float_modes<T>(action: impl FnOnce() -> T) -> T {
    /// Room for `fenv_t`, which takes 32 bytes on x86-64 and less elsewhere.
    type Environment = [u64; 16];
    unsafe extern "C" {
        fn fegetenv(to: &mut Environment) -> c_int;
        fn fesetenv(from: &Environment) -> c_int;
    }
    let mut before = Environment::default();
    // SAFETY: there is room, and it is aligned.
    unsafe { fegetenv(&mut before) };
    let result = action();
    // SAFETY: these are the modes that Rust's own code ran under.
    unsafe { fesetenv(&before) };
    result
}

/// C holds back what it prints to a pipe, and a worker's output is one.
fn print_by_line() {
    unsafe extern "C" {
        static stdout: *mut libc::FILE;
    }
    // SAFETY: the C library's own stream, which keeps its own buffer.
    unsafe { libc::setvbuf(stdout, std::ptr::null_mut(), libc::_IOLBF, 0) };
}

/// Where the library that holds `address` is loaded.
fn home(address: *const c_void) -> *mut c_void {
    // SAFETY: zeros are a valid `Dl_info`, and `dladdr` accepts any address.
    unsafe {
        let mut info: libc::Dl_info = std::mem::zeroed();
        libc::dladdr(address, &mut info);
        info.dli_fbase
    }
}
