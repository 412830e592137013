//! Says where a thread is in the user's C, C++ or Fortran code (`journal/native-crashes.md`).
//!
//! A signal handler may call this, on a [large enough stack](crate::faults::reserve_handler_stack).
//! It allocates, but from Stencil's allocator, and not from the heap that the kernel may have damaged.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int, c_void};

use addr2line::Loader;

/// Kernels' libraries are loaded from files in memory, whose paths begin with this.
const LOADED_FROM_MEMORY: &str = "/proc/";
const FRAMES_MAX: usize = 32;

thread_local! {
    /// A sentence that follows this thread's backtrace, while it runs code whose crash has a known cause.
    pub static KNOWN_CAUSE: Cell<Option<&'static str>> = const { Cell::new(None) };
}

#[allow(improper_ctypes, reason = "the unwinder treats `addresses` as an opaque pointer")]
unsafe extern "C" {
    fn _Unwind_Backtrace(visit: Visit, addresses: &mut Vec<usize>) -> c_int;
    fn _Unwind_GetIPInfo(frame: *mut c_void, was_interrupted: &mut c_int) -> usize;
}

/// Returns zero to go on to the frame's caller.
type Visit = extern "C" fn(frame: *mut c_void, addresses: &mut Vec<usize>) -> c_int;

/// What the dynamic linker knows of an address.
pub struct Located {
    /// The address at which its library is loaded.
    pub base: usize,
    path: String,
    symbol: Option<String>,
}

/// `None` if no library holds `address`.
pub fn locate(address: usize) -> Option<Located> {
    // SAFETY: zeros are a valid `Dl_info`, `dladdr` accepts any address, and it gives C strings or null.
    unsafe {
        let text = |at: *const c_char| Some(CStr::from_ptr(at.as_ref()?).to_str().ok()?.to_owned());
        let mut info: libc::Dl_info = std::mem::zeroed();
        libc::dladdr(address as *const c_void, &mut info);
        let (base, symbol) = (info.dli_fbase as usize, text(info.dli_sname));
        Some(Located { base, path: text(info.dli_fname)?, symbol })
    }
}

/// A line for each function that the calling thread is in, from the innermost to its kernel. Each
/// begins with a line break. The text is empty if the thread is in no kernel's library.
pub fn of_kernel() -> String {
    let mut addresses = Vec::new();
    // SAFETY: the unwinder only passes `addresses` on to `visit`.
    unsafe { _Unwind_Backtrace(visit, &mut addresses) };
    let stencil = locate(of_kernel as *const () as usize).map(|own| own.base);
    let located = addresses.into_iter().filter_map(|address| Some((address, locate(address)?)));
    let mut frames: Vec<_> = located.filter(|(_, at)| Some(at.base) != stencil).collect();
    while frames.pop_if(|(_, at)| !at.path.starts_with(LOADED_FROM_MEMORY)).is_some() {}
    let calls = frames.into_iter().flat_map(|(address, at)| calls_at(address, at));
    let cause = KNOWN_CAUSE.get().map(|cause| format!("\n{cause}"));
    calls.map(|call| format!("\n  in {call}")).chain(cause).collect()
}

extern "C" fn visit(frame: *mut c_void, addresses: &mut Vec<usize>) -> c_int {
    let mut was_interrupted = 0;
    // SAFETY: the unwinder has given this frame.
    let address = unsafe { _Unwind_GetIPInfo(frame, &mut was_interrupted) };
    if was_interrupted == 0 {
        // A return address may belong to the line after the call.
        addresses.push(address.saturating_sub(1));
    } else {
        // The frames so far were the signal handler's.
        *addresses = vec![address];
    }
    (addresses.len() >= FRAMES_MAX).into()
}

/// The function at `address`, after any that were inlined there. Without debugging data, only an
/// exported function can be named.
fn calls_at(address: usize, at: Located) -> Vec<String> {
    let mut calls = Vec::new();
    if let Some(Ok(library)) =
        at.path.starts_with(LOADED_FROM_MEMORY).then(|| Loader::new(&at.path))
        && let Ok(mut frames) = library.find_frames((address - at.base) as u64)
    {
        while let Ok(Some(frame)) = frames.next() {
            calls.extend(frame.function.zip(frame.location).and_then(|(function, place)| {
                let file = place.file?.rsplit('/').next()?;
                Some(format!(
                    "{} at {file}:{}",
                    source_name(&function.demangle().ok()?),
                    place.line?
                ))
            }));
        }
    }
    if calls.is_empty() { Vec::from_iter(at.symbol.as_deref().map(source_name)) } else { calls }
}

/// A symbol as a message should name it. This undoes what compilers add: gfortran's
/// `__model_MOD_flux`, and the number in a local `count.1`.
pub fn source_name(symbol: &str) -> String {
    let name = symbol.split('.').next().unwrap_or(symbol);
    match name.strip_prefix("__").and_then(|rest| rest.split_once("_MOD_")) {
        Some((module, name)) => format!("`{name}` of module `{module}`"),
        None => format!("`{name}`"),
    }
}
