//! Catches a kernel that sends its own process a fatal signal (`journal/supervision.md`).
//!
//! Nobody can tell afterwards who sent a SIGKILL. So a seccomp filter turns that one system call
//! into a SIGSYS on the calling thread, whose handler marks its task and then sends the signal.
//! A process with no handler dies of the SIGSYS, which tells its parent as much.

use std::io;

use libc::{c_int, sock_filter, sock_fprog};

const FATAL: [c_int; 5] = [libc::SIGKILL, libc::SIGTERM, libc::SIGINT, libc::SIGHUP, libc::SIGQUIT];
/// The `si_code` of a SIGSYS that a filter raised.
const SYS_SECCOMP: c_int = 1;

/// Installs the filter for the calling thread, and for the threads and processes that it starts.
pub fn arm() -> io::Result<()> {
    install(filter())
}

#[allow(unsafe_code)]
fn install(mut filter: Vec<sock_filter>) -> io::Result<()> {
    let program = sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    // Without the flag, older kernels slow a filtered thread down with guards against speculation.
    let (mode, flags) = (libc::SECCOMP_SET_MODE_FILTER, libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW);
    // SAFETY: the call only reads the program, which outlives it.
    let install =
        || unsafe { libc::syscall(libc::SYS_seccomp, mode, flags, &raw const program) } == 0;
    if !install() {
        if io::Error::last_os_error().kind() == io::ErrorKind::PermissionDenied {
            rustix::thread::set_no_new_privs(true)?;
        }
        if !install() {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

/// If the filter raised this SIGSYS, the signal that the thread was about to send.
pub fn tripped(info: &libc::siginfo_t) -> Option<c_int> {
    let is_ours = info.si_signo == libc::SIGSYS && info.si_code == SYS_SECCOMP;
    Some(info.si_errno).filter(|signal| is_ours && FATAL.contains(signal))
}

/// Sends this process a signal by a call that the filter lets through. It is safe in a signal
/// handler.
#[allow(unsafe_code)]
pub fn send_anyway(signal: c_int) {
    // SAFETY: both calls are async-signal-safe, and the value is never read as a pointer.
    unsafe {
        libc::sigqueue(libc::getpid(), signal, libc::sigval { sival_ptr: std::ptr::null_mut() })
    };
}

/// The filter's program. For calls that send no signal it reads only the call's number, which lets
/// Linux allow them without running it.
fn filter() -> Vec<sock_filter> {
    let (process, thread) = (std::process::id(), rustix::thread::gettid().as_raw_pid() as u32);
    // Each call, its first argument, and which of its arguments is the signal.
    let calls = [
        (libc::SYS_kill, process, 1),
        (libc::SYS_tkill, thread, 1),
        (libc::SYS_tgkill, process, 2),
    ];
    let rules = calls.into_iter().flat_map(|(call, target, index)| {
        FATAL.map(|signal| {
            [
                [load(0), require(call as u32, 5)].as_slice(),
                &[argument(0), require(target, 3)],
                &[argument(index), require(signal as u32, 1)],
                &[answer(libc::SECCOMP_RET_TRAP | signal as u32)],
            ]
            .concat()
        })
    });
    rules.flatten().chain([answer(libc::SECCOMP_RET_ALLOW)]).collect()
}

fn op(code: u32, k: u32, jf: u8) -> sock_filter {
    sock_filter { code: code as u16, jt: 0, jf, k }
}

fn load(offset: u32) -> sock_filter {
    op(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, offset, 0)
}

fn argument(index: u32) -> sock_filter {
    load(16 + 8 * index + if cfg!(target_endian = "big") { 4 } else { 0 })
}

fn require(value: u32, or_skip: u8) -> sock_filter {
    op(libc::BPF_JMP | libc::BPF_JEQ | libc::BPF_K, value, or_skip)
}

fn answer(verdict: u32) -> sock_filter {
    op(libc::BPF_RET | libc::BPF_K, verdict, 0)
}
