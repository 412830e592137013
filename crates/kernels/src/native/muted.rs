//! Replacements that keep the second run of an audited task from printing, or adding to a log.
#![allow(unsafe_code)]

use std::ffi::{CStr, c_char, c_int, c_void};
use std::sync::OnceLock;

/// The address of the replacement for the symbol called `name`, if it has one.
pub fn address_of(name: &str) -> Option<usize> {
    static NOWHERE: OnceLock<usize> = OnceLock::new();
    let address = match name {
        "printf" | "vprintf" | "__printf_chk" | "__vprintf_chk" | "puts" | "putchar" => {
            print as *const ()
        }
        // Fortran's run-time library prints with this.
        "write" => write as _,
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

unsafe extern "C" fn fopen(path: *const c_char, mode: *const c_char) -> *mut libc::FILE {
    // SAFETY: `fopen` takes two C strings.
    unsafe {
        let letters = CStr::from_ptr(mode).to_bytes();
        let only_appends = letters.starts_with(b"a") && !letters.contains(&b'+');
        libc::fopen(if only_appends { c"/dev/null".as_ptr() } else { path }, mode)
    }
}
