//! Replacements for the functions with which C, C++ and Fortran print.
//!
//! A muted instance, such as that of an [audit](super::audit), prints nothing. And what Fortran
//! prints is noted, so that the error for a [`STOP`](super::stops) can quote it.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int};
use std::sync::LazyLock;

use super::calls::items;
use super::stops;

/// The address of a C stream that discards what it is given.
static NOWHERE: LazyLock<usize> = LazyLock::new(open_nowhere);

/// The address of a `std::ostream` that writes to [`NOWHERE`], as `std::cout` does to `stdout`.
static NOWHERE_IN_CPP: LazyLock<Option<usize>> = LazyLock::new(|| {
    let buffer = "_ZN9__gnu_cxx18stdio_sync_filebufIcSt11char_traitsIcEEC1EP8_IO_FILE";
    cpp_stream("_ZNSoC1EPSt15basic_streambufIcSt11char_traitsIcEE", buffer, *NOWHERE)
});

/// The same for `std::wcout`. A C stream is either narrow or wide, so this has its own.
static NOWHERE_IN_WIDE_CPP: LazyLock<Option<usize>> = LazyLock::new(|| {
    let stream = "_ZNSt13basic_ostreamIwSt11char_traitsIwEEC1EPSt15basic_streambufIwS1_E";
    let buffer = "_ZN9__gnu_cxx18stdio_sync_filebufIwSt11char_traitsIwEEC1EP8_IO_FILE";
    cpp_stream(stream, buffer, open_nowhere())
});

fn open_nowhere() -> usize {
    // SAFETY: both are C strings.
    unsafe { libc::fopen(c"/dev/null".as_ptr(), c"we".as_ptr()) as usize }
}

/// Makes a stream on the C stream `file`, given the names of its constructor and of its buffer's.
fn cpp_stream(stream: &str, buffer: &str, file: usize) -> Option<usize> {
    // SAFETY: the kernel is about to load this library anyway. Each constructor takes one pointer,
    // and gets more room than its class needs. Neither the objects nor the library are ever freed.
    unsafe {
        let library = Box::leak(Box::new(libloading::Library::new("libstdc++.so.6").ok()?));
        let construct = |name: &str, argument: usize| {
            let object = Box::into_raw(Box::new([0_u128; 64])) as usize;
            library.get::<unsafe extern "C" fn(usize, usize)>(name).ok()?(object, argument);
            Some(object)
        };
        construct(stream, construct(buffer, Some(file).filter(|&it| it != 0)?)?)
    }
}

thread_local! {
    static OPEN_STREAMS: Cell<i64> = const { Cell::new(0) };
}

/// How many more C streams this thread's muted instances have opened than closed.
pub fn open_streams() -> i64 {
    OPEN_STREAMS.get()
}

/// The address of the replacement for the symbol called `name`, if it has one.
pub fn address_of<const IS_MUTED: bool>(name: &str) -> Option<usize> {
    let address = match name {
        "write" => write::<IS_MUTED> as *const (),
        "writev" => writev::<IS_MUTED> as _,
        _ if !IS_MUTED => return None,
        "printf" | "vprintf" | "__printf_chk" | "__vprintf_chk" | "puts" | "putchar" => print as _,
        "wprintf" | "vwprintf" | "__wprintf_chk" | "__vwprintf_chk" | "putwchar" => print as _,
        "putchar_unlocked" | "perror" | "warn" | "warnx" | "vwarn" | "vwarnx" => print as _,
        "_ZSt5wcout" | "_ZSt5wcerr" | "_ZSt5wclog" => return *NOWHERE_IN_WIDE_CPP,
        "open" | "open64" => open as _,
        "fopen" | "fopen64" => fopen as _,
        "fclose" => fclose as _,
        "stdout" | "stderr" if *NOWHERE != 0 => std::ptr::from_ref(&*NOWHERE).cast(),
        "_ZSt4cout" | "_ZSt4cerr" | "_ZSt4clog" => return *NOWHERE_IN_CPP,
        _ => return None,
    };
    Some(address as usize)
}

/// # Safety
/// `path` is null, or a C string.
unsafe fn silenced(path: *const c_char) -> *const c_char {
    let outputs = [c"/dev/stdout", c"/dev/stderr", c"/dev/fd/1", c"/dev/fd/2"];
    // SAFETY: as above.
    let is_output = !path.is_null() && outputs.contains(&unsafe { CStr::from_ptr(path) });
    if is_output { c"/dev/null".as_ptr() } else { path }
}

unsafe extern "C" fn open(path: *const c_char, flags: c_int, mode: c_int) -> c_int {
    // SAFETY: these are the caller's arguments. The mode is used only if it was given.
    unsafe { libc::open(silenced(path), flags, mode) }
}

unsafe extern "C" fn fopen(path: *const c_char, mode: *const c_char) -> *mut libc::FILE {
    // SAFETY: these are the caller's arguments.
    let stream = unsafe { libc::fopen(silenced(path), mode) };
    OPEN_STREAMS.set(open_streams() + i64::from(!stream.is_null()));
    stream
}

unsafe extern "C" fn fclose(stream: *mut libc::FILE) -> c_int {
    OPEN_STREAMS.set(open_streams() - 1);
    // SAFETY: this is the caller's argument.
    unsafe { libc::fclose(stream) }
}

extern "C" fn print() -> c_int {
    1
}

/// Fortran's run-time library prints with this and with [`writev`].
unsafe extern "C" fn write<const IS_MUTED: bool>(
    file: c_int,
    data: *mut libc::c_void,
    len: usize,
) -> isize {
    // SAFETY: the caller's bytes are the one part.
    unsafe { writev::<IS_MUTED>(file, &libc::iovec { iov_base: data, iov_len: len }, 1) }
}

unsafe extern "C" fn writev<const IS_MUTED: bool>(
    file: c_int,
    parts: *const libc::iovec,
    count: c_int,
) -> isize {
    if matches!(file, libc::STDOUT_FILENO | libc::STDERR_FILENO) {
        // SAFETY: the caller gives so many parts, and each is so many bytes.
        let bytes =
            |part: &libc::iovec| unsafe { items(part.iov_base.cast(), part.iov_len as i64) };
        // SAFETY: as above.
        let text: Vec<u8> =
            unsafe { items(parts, count.into()) }.iter().flat_map(bytes).copied().collect();
        stops::note_output(&text);
        if IS_MUTED {
            return text.len() as isize;
        }
    }
    // SAFETY: these are the caller's arguments to the same function.
    unsafe { libc::writev(file, parts, count) }
}
