//! Replacements that let an audit's runs seem to change a file which is too large to copy.
//!
//! They have it open only for reading. The task's first run has made the same writes already, so
//! they read back what they think that they wrote.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{c_char, c_int, c_void};
use std::os::fd::BorrowedFd;

use libc::{FILE, off_t};
use rustix::fs::fstat;

/// `cookie_io_functions_t`. Each function's first argument is a descriptor.
#[repr(C)]
struct StreamFunctions {
    read: unsafe extern "C" fn(usize, *mut c_void, usize) -> isize,
    write: extern "C" fn(usize, *const c_void, usize) -> isize,
    seek: unsafe extern "C" fn(usize, &mut off_t, c_int) -> c_int,
    close: unsafe extern "C" fn(usize) -> c_int,
}

unsafe extern "C" {
    fn fopencookie(file: usize, mode: *const c_char, functions: StreamFunctions) -> *mut FILE;
}

thread_local! {
    static HAS_PASSED_THE_END: Cell<bool> = const { Cell::new(false) };
}

/// Whether, since this thread last asked, it has seemed to append. That cannot be read back.
pub fn has_passed_the_end() -> bool {
    HAS_PASSED_THE_END.take()
}

pub fn is_read_only(file: c_int) -> bool {
    // SAFETY: this changes nothing.
    let flags = unsafe { libc::fcntl(file, libc::F_GETFL) };
    flags >= 0 && flags & libc::O_ACCMODE == libc::O_RDONLY
}

/// Moves on as a write of `len` bytes would.
pub fn pass_over(file: c_int, len: usize) -> isize {
    // SAFETY: this takes no address, and the caller has the descriptor open.
    let (offset, status) = unsafe {
        (libc::lseek(file, len as off_t, libc::SEEK_CUR), fstat(BorrowedFd::borrow_raw(file)))
    };
    if status.is_ok_and(|it| offset > it.st_size) {
        HAS_PASSED_THE_END.set(true);
    }
    len as isize
}

pub unsafe extern "C" fn fdopen(file: c_int, mode: *const c_char) -> *mut FILE {
    unsafe extern "C" fn read(file: usize, data: *mut c_void, len: usize) -> isize {
        // SAFETY: the stream gives room for so many bytes.
        unsafe { libc::read(file as c_int, data, len) }
    }
    extern "C" fn write(file: usize, _: *const c_void, len: usize) -> isize {
        pass_over(file as c_int, len)
    }
    unsafe extern "C" fn seek(file: usize, offset: &mut off_t, from: c_int) -> c_int {
        // SAFETY: this takes no address.
        *offset = unsafe { libc::lseek(file as c_int, *offset, from) };
        if *offset < 0 { -1 } else { 0 }
    }
    unsafe extern "C" fn close(file: usize) -> c_int {
        // SAFETY: the stream owns the descriptor.
        unsafe { libc::close(file as c_int) }
    }
    // SAFETY: these are the caller's arguments to the same function.
    unsafe {
        let stream = libc::fdopen(file, mode);
        if stream.is_null() && is_read_only(file) {
            return fopencookie(file as usize, mode, StreamFunctions { read, write, seek, close });
        }
        stream
    }
}

pub unsafe extern "C" fn pwrite(file: c_int, data: *const c_void, len: usize, at: off_t) -> isize {
    // SAFETY: as above.
    if is_read_only(file) { len as isize } else { unsafe { libc::pwrite(file, data, len, at) } }
}

pub unsafe extern "C" fn ftruncate(file: c_int, len: off_t) -> c_int {
    // SAFETY: as above.
    if is_read_only(file) { 0 } else { unsafe { libc::ftruncate(file, len) } }
}

pub unsafe extern "C" fn mmap(
    address: *mut c_void,
    len: usize,
    access: c_int,
    flags: c_int,
    file: c_int,
    offset: off_t,
) -> *mut c_void {
    let private = flags & !libc::MAP_SHARED | libc::MAP_PRIVATE | libc::MAP_NORESERVE;
    let flags = if is_read_only(file) { private } else { flags };
    // SAFETY: as above.
    unsafe { libc::mmap(address, len, access, flags, file, offset) }
}
