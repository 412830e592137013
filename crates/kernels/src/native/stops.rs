//! Turns a `STOP`, a call of `exit` or a Fortran run-time error into the failure of one task.
//!
//! All three end in the C library's `exit`. Its replacement jumps back to where Stencil called the
//! user's code, so the process lives on, and the job fails at once (`journal/native-crashes.md`).
//! Unwinding would not do, since C++ declares `exit` never to throw.
#![allow(unsafe_code)]

use std::cell::{Cell, RefCell};
use std::ffi::c_int;

use cee_scape::{JmpBuf, call_with_setjmp, longjmp};
use stencil_forensics::backtrace;
use stencil_model::KernelError;

/// How much of the end of a task's output an error quotes.
const QUOTED_BYTES_MAX: usize = 600;

thread_local! {
    /// Where `exit` jumps to, or null if this thread is not inside [`catch`].
    static LANDING: Cell<JmpBuf> = const { Cell::new(std::ptr::null()) };
    /// The process that this thread was in when it first set `LANDING`. A forked child inherits both.
    static PROCESS: u32 = std::process::id();
    /// The end of what Fortran has printed inside `catch`, which includes the text of a `STOP`.
    static PRINTED: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
    static REASON: Cell<String> = const { Cell::new(String::new()) };
}

/// Calls the user's code, and fails if that tries to end the process.
///
/// # Safety
/// `action` must not unwind, nor own anything with a destructor, since a jump may skip its frames.
pub unsafe fn catch<T>(action: impl FnOnce() -> T) -> Result<T, KernelError> {
    let mut result = None;
    PROCESS.with(|_| {});
    PRINTED.with_borrow_mut(Vec::clear);
    // SAFETY: given no locale, it only returns this thread's.
    let locale = unsafe { libc::uselocale(std::ptr::null_mut()) };
    call_with_setjmp(|landing| {
        LANDING.set(landing);
        result = Some(action());
        0
    });
    LANDING.set(std::ptr::null());
    if result.is_none() {
        // Fortran changes the thread's locale during each read or write, and may have stopped there.
        // SAFETY: the thread had this locale a moment ago.
        unsafe { libc::uselocale(locale) };
    }
    result.ok_or_else(|| REASON.take().into())
}

/// Notes what Fortran's run-time library prints.
pub fn note_output(bytes: &[u8]) {
    if !LANDING.get().is_null() {
        PRINTED.with_borrow_mut(|printed| {
            printed.extend(bytes);
            printed.drain(..printed.len().saturating_sub(QUOTED_BYTES_MAX));
        });
    }
}

/// Replaces `exit`. In a thread or a process that the kernel has started, it does exit.
pub extern "C" fn exit(status: c_int) -> ! {
    fail_task(|| reason(status));
    // SAFETY: this is the call that the user's code made.
    unsafe { libc::exit(status) }
}

/// Makes [`catch`] fail at once, from a function that the user's code has called. It returns only
/// if this thread is not inside `catch`.
pub fn fail_task(reason: impl FnOnce() -> String) {
    if !LANDING.get().is_null() && PROCESS.with(|id| *id == std::process::id()) {
        REASON.set(reason());
        // SAFETY: `catch` is still running, and the frames in between have nothing to drop.
        unsafe { longjmp(LANDING.get(), 1) }
    }
}

fn reason(status: c_int) -> String {
    let frames = backtrace::of_kernel();
    let how = match frames.lines().rfind(|frame| frame.contains("`_gfortran_")) {
        Some(entry) if entry.contains("_stop_") => "it executed a STOP statement".to_owned(),
        Some(entry) if !entry.contains("_exit_") => "it met a Fortran run-time error".to_owned(),
        _ => format!("it called exit({status})"),
    };
    match String::from_utf8_lossy(&PRINTED.take()).trim() {
        "" => format!("{how}{frames}"),
        printed => format!("{how}{frames}\nIts output ends:\n{printed}"),
    }
}
