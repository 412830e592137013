//! Replacements that keep the second run of an audited task from printing, or changing a file again.
#![allow(unsafe_code)]

use std::ffi::{CStr, OsStr, c_char, c_int, c_uint, c_void};
use std::fs::File;
use std::io::Seek;
use std::os::fd::IntoRawFd;
use std::os::unix::ffi::OsStrExt;
use std::sync::OnceLock;

use rustix::fs::{MemfdFlags, memfd_create};

/// A larger file is not copied, and is opened as it is.
const COPIED_BYTES_MAX: u64 = 16 << 20;

/// The address of the replacement for the symbol called `name`, if it has one.
pub fn address_of(name: &str) -> Option<usize> {
    static NOWHERE: OnceLock<usize> = OnceLock::new();
    let address = match name {
        "printf" | "vprintf" | "__printf_chk" | "__vprintf_chk" | "puts" | "putchar" => {
            print as *const ()
        }
        // Fortran's run-time library prints with this.
        "write" => write as _,
        "open" | "open64" => open as _,
        "fopen" | "fopen64" => fopen as _,
        "stdout" | "stderr" => {
            // SAFETY: both are C strings.
            let open = || unsafe { libc::fopen(c"/dev/null".as_ptr(), c"we".as_ptr()) } as usize;
            let stream = Some(NOWHERE.get_or_init(open)).filter(|stream| **stream != 0)?;
            std::ptr::from_ref(stream).cast()
        }
        _ => return None,
    };
    Some(address as usize)
}

extern "C" fn print() -> c_int {
    1
}

unsafe extern "C" fn write(file: c_int, data: *const c_void, bytes: usize) -> isize {
    match file {
        libc::STDOUT_FILENO | libc::STDERR_FILENO => bytes as isize,
        // SAFETY: these are the caller's arguments to the same function.
        _ => unsafe { libc::write(file, data, bytes) },
    }
}

/// A file in memory to stand for the one at `path`, if that exists. The first run of the task has
/// already written it.
unsafe fn private_copy(path: *const c_char, is_emptied: bool) -> Option<c_int> {
    // SAFETY: the caller gives a C string.
    let path = OsStr::from_bytes(unsafe { CStr::from_ptr(path) }.to_bytes());
    let found = std::fs::metadata(path).ok();
    found.filter(|it| it.is_file() && (is_emptied || it.len() <= COPIED_BYTES_MAX))?;
    let mut copy = File::from(memfd_create("stencil-audit", MemfdFlags::CLOEXEC).ok()?);
    if !is_emptied {
        std::io::copy(&mut File::open(path).ok()?, &mut copy).ok()?;
        copy.rewind().ok()?;
    }
    Some(copy.into_raw_fd())
}

/// Fortran's run-time library opens files with this.
unsafe extern "C" fn open(path: *const c_char, flags: c_int, mode: c_uint) -> c_int {
    let is_emptied = flags & (libc::O_TRUNC | libc::O_EXCL) != 0
        || flags & (libc::O_APPEND | libc::O_ACCMODE) == libc::O_APPEND | libc::O_WRONLY;
    let writes = flags & libc::O_ACCMODE != libc::O_RDONLY;
    // SAFETY: these are the caller's arguments to the same function.
    unsafe {
        let copy = writes.then(|| private_copy(path, is_emptied)).flatten();
        copy.unwrap_or_else(|| libc::open(path, flags, mode))
    }
}

unsafe extern "C" fn fopen(path: *const c_char, mode: *const c_char) -> *mut libc::FILE {
    // SAFETY: `fopen` takes two C strings.
    unsafe {
        let letters = CStr::from_ptr(mode).to_bytes();
        let copy = match (letters.first(), letters.contains(&b'+')) {
            (Some(b'r'), false) => None,
            (Some(b'w'), _) | (_, false) => private_copy(path, true),
            (_, true) => private_copy(path, false),
        };
        copy.map_or_else(|| libc::fopen(path, mode), |copy| libc::fdopen(copy, mode))
    }
}
