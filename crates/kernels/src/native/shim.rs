//! Loads a copy of `shim.c`, which gives one instance its own `signgam` and its own [`Plugins`].
#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::error::Error;
use std::ffi::{CStr, c_char, c_int};
use std::fs::File;
use std::io::Write;

use libloading::os::unix::{Library, RTLD_LOCAL, RTLD_NOW};
use stencil_forensics::backtrace;

use super::linker;
use super::plugins::Plugins;

const CODE: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/libstencil_shim.so"));
const NAMES: &str = "dlopen dlsym dladdr signgam lgamma lgammaf lgammal gamma gammaf gammal";

/// The arguments of `dlsym`.
#[repr(C)]
struct Lookup {
    handle: usize,
    name: *const c_char,
}

/// The arguments of `dlopen`.
#[repr(C)]
struct Request {
    name: *const c_char,
    flags: c_int,
}

#[repr(C)]
struct Loader {
    plugins: *const Plugins,
    substitute: unsafe extern "C" fn(&Plugins, Request, usize) -> Request,
    redirect: unsafe extern "C" fn(&Plugins, Lookup) -> Lookup,
    original: unsafe extern "C" fn(&Plugins, *const c_char) -> *const c_char,
}

/// It must outlive the files that are linked to it.
pub struct Shim {
    library: Library,
    _file: File,
    plugins: Option<Box<Plugins>>,
}

impl Shim {
    /// Whether a file that imports the symbol `name` needs one.
    pub fn is_needed_for(name: &str) -> bool {
        matches!(name, "dlopen" | "dlsym" | "signgam")
    }

    pub fn load() -> Result<Self, Box<dyn Error>> {
        let mut file = linker::new_file()?;
        file.write_all(CODE)?;
        // SAFETY: it has no constructors.
        let library = unsafe { Library::open(Some(linker::path(&file)), RTLD_NOW | RTLD_LOCAL) }?;
        Ok(Self { library, _file: file, plugins: None })
    }

    /// The address of each replacement, by the name of what it replaces.
    pub fn addresses(&self) -> BTreeMap<&'static str, usize> {
        NAMES.split(' ').map(|name| (name, self.symbol(&format!("own_{name}")) as usize)).collect()
    }

    /// Has its `dlopen` use `plugins`. Call this before any code that is linked to it runs.
    pub fn serve(&mut self, plugins: Plugins) {
        let plugins = &raw const **self.plugins.insert(Box::new(plugins));
        // SAFETY: the variable has this type, and the box lasts as long as the library.
        unsafe {
            self.symbol("loader").cast::<Loader>().write(Loader {
                plugins,
                substitute,
                redirect,
                original,
            })
        };
    }

    pub fn plugins(&self) -> Option<&Plugins> {
        self.plugins.as_deref()
    }

    fn symbol(&self, name: &str) -> *mut () {
        // SAFETY: only the address is taken.
        *unsafe { self.library.get(name) }.expect("`shim.c` defines it")
    }
}

unsafe extern "C" fn substitute(plugins: &Plugins, request: Request, caller: usize) -> Request {
    // SAFETY: `dlopen` takes a C string, or null.
    let name = unsafe { text(request.name) };
    let caller = backtrace::locate(caller).map(|it| it.base);
    match name.and_then(|name| plugins.substitute(name, request.flags, caller)) {
        // Other instances must never bind to a copy's symbols.
        Some(name) => Request { name, flags: request.flags & !libc::RTLD_GLOBAL },
        None => request,
    }
}

unsafe extern "C" fn redirect(plugins: &Plugins, lookup: Lookup) -> Lookup {
    // SAFETY: `dlsym` takes a C string, and a handle that is open.
    let other = unsafe { text(lookup.name).and_then(|name| plugins.redirect(lookup.handle, name)) };
    other.map_or(lookup, |(handle, name)| Lookup { handle, name })
}

unsafe extern "C" fn original(plugins: &Plugins, path: *const c_char) -> *const c_char {
    // SAFETY: `dladdr` gives a C string.
    unsafe { text(path) }.and_then(|it| plugins.original(it)).unwrap_or(path)
}

/// # Safety
/// It must be a C string that outlives the result, or null.
unsafe fn text<'a>(string: *const c_char) -> Option<&'a str> {
    // SAFETY: the caller vouches for it.
    (!string.is_null()).then(|| unsafe { CStr::from_ptr(string) })?.to_str().ok()
}
