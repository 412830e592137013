//! The signals that a thread brings on itself, and what a handler needs to report them.
#![allow(unsafe_code)]

use std::sync::atomic::{AtomicI32, Ordering::SeqCst};

use libc::{c_int, c_void, siginfo_t};

/// Each signal, and what messages call it.
pub const FAULTS: [(c_int, &str); 7] = [
    (libc::SIGSEGV, "segmentation fault"),
    (libc::SIGBUS, "bus error"),
    (libc::SIGILL, "illegal instruction"),
    (libc::SIGFPE, "arithmetic exception"),
    (libc::SIGABRT, "aborted"),
    (libc::SIGTRAP, "trap"),
    (libc::SIGSYS, "bad system call"),
];
/// Reading debugging data takes far more stack than the system's default for signal handlers.
const HANDLER_STACK_BYTES: usize = 1 << 20;
/// A report that takes longer than this has probably deadlocked on what the crash left behind.
const REPORT_SECONDS_MAX: u32 = 10;

/// The size of the stack on which a worker runs kernels. It follows `ulimit -s`, as a program's own does,
/// and is generous in any case, since Fortran puts whole arrays there. Only what is touched takes memory.
pub fn stack_bytes() -> usize {
    let limit = rustix::process::getrlimit(rustix::process::Resource::Stack).current;
    stack_bytes_under(limit)
}

fn stack_bytes_under(limit: Option<u64>) -> usize {
    // SAFETY: it only reads figures of the system's.
    let [pages, page_bytes] =
        [libc::_SC_PHYS_PAGES, libc::_SC_PAGESIZE].map(|it| unsafe { libc::sysconf(it) as u64 });
    // A program's own stack grows on demand, but Linux refuses to map one that is larger than memory.
    let most = pages.saturating_mul(page_bytes) / 2;
    limit.unwrap_or(1 << 30).min(most).max(64 << 20) as usize
}

/// Whether a fault of the calling thread, which has such a stack, lies at that stack's end.
pub fn is_stack_overflow(info: &siginfo_t) -> bool {
    // SAFETY: every fault has an address. The C library keeps a thread's record at the top of its stack.
    let depth = unsafe { (libc::pthread_self() as usize).wrapping_sub(info.si_addr().addr()) };
    info.si_signo == libc::SIGSEGV && depth.abs_diff(stack_bytes()) < 1 << 20
}

/// What messages call `signal`, if it is one of the [`FAULTS`].
pub fn name(signal: c_int) -> Option<&'static str> {
    FAULTS.iter().find(|(fault, _)| *fault == signal).map(|(_, name)| *name)
}

/// Installs handlers for the [`FAULTS`] and for `exit`. Returns the actions that they replace.
pub fn install(
    on_fault: extern "C" fn(c_int, &siginfo_t, *mut c_void),
    on_exit: extern "C" fn(),
) -> [(c_int, libc::sigaction); FAULTS.len()] {
    // SAFETY: zeros are a valid `sigaction`, and both handlers have the types that C expects.
    unsafe {
        libc::atexit(on_exit);
        FAULTS.map(|(signal, _)| {
            let [mut new, mut old]: [libc::sigaction; 2] = std::mem::zeroed();
            new.sa_sigaction = on_fault as usize;
            new.sa_flags = libc::SA_ONSTACK | libc::SA_SIGINFO;
            libc::sigaction(signal, &new, &mut old);
            (signal, old)
        })
    }
}

/// Gives the calling thread a stack for the handlers, so that they also run after a stack overflow.
/// The stack is never freed, and takes no memory until it is used.
pub fn reserve_handler_stack() {
    let stack = Vec::<u8>::with_capacity(HANDLER_STACK_BYTES).leak().as_mut_ptr();
    let stack = libc::stack_t { ss_sp: stack.cast(), ss_flags: 0, ss_size: HANDLER_STACK_BYTES };
    // SAFETY: nothing else will ever use that memory.
    unsafe { libc::sigaltstack(&stack, std::ptr::null_mut()) };
}

/// Makes the calling thread the one that reports the process's death. If another thread already is,
/// this never returns, so that a second crash cannot end the process in the middle of the report.
pub fn begin_report() {
    static REPORTER: AtomicI32 = AtomicI32::new(0);
    let thread = rustix::thread::gettid().as_raw_pid();
    while REPORTER.compare_exchange(0, thread, SeqCst, SeqCst).is_err_and(|first| first != thread) {
        std::thread::sleep(std::time::Duration::MAX);
    }
    // SAFETY: it takes no pointers. The alarm ends the process.
    unsafe { libc::alarm(REPORT_SECONDS_MAX) };
}

#[cfg(test)]
mod tests {
    use super::stack_bytes_under;

    #[test]
    fn a_thread_starts_under_a_limit_that_is_larger_than_memory() {
        let thread = std::thread::Builder::new().stack_size(stack_bytes_under(Some(1 << 50)));
        thread.spawn(|| ()).unwrap().join().unwrap();
        assert_eq!(stack_bytes_under(Some(128 << 20)), 128 << 20);
    }
}
