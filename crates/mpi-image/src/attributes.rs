//! What the kernel keeps for a process, other than its memory and its files.

use std::mem::zeroed;
use std::ptr::{null, null_mut};
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use libc::{c_int, syscall};

use crate::{checked, machine};

const TIMERS: [c_int; 3] = [libc::ITIMER_REAL, libc::ITIMER_VIRTUAL, libc::ITIMER_PROF];
/// Those that models raise for themselves.
const LIMITS: [c_int; 2] = [libc::RLIMIT_STACK as _, libc::RLIMIT_NOFILE as _];
/// The size of the kernel's set of signals.
const SET_BYTES: usize = 8;

/// Refuses a machine on which no image can be restored.
pub fn check_support() -> Result<()> {
    ensure!(machine::IS_SUPPORTED, "MPI ranks can be saved only on x86-64 processors");
    let mut size = 0_u32;
    // SAFETY: it writes one such number.
    let result = unsafe {
        libc::prctl(
            libc::PR_SET_MM,
            libc::PR_SET_MM_MAP_SIZE as usize,
            &raw mut size,
            0_usize,
            0_usize,
        )
    };
    checked(result).map(drop).context("saving ranks needs a kernel with CONFIG_CHECKPOINT_RESTORE")
}

/// Refuses a process in which anything could run besides the caller.
pub fn check_is_alone() -> Result<()> {
    let threads = fs::read_dir("/proc/self/task")?.count();
    ensure!(threads == 1, "it has {threads} threads, and an image can hold only one");
    let flags = libc::WEXITED | libc::WNOHANG | libc::WNOWAIT | libc::__WALL;
    // SAFETY: zeros are a valid `siginfo_t`, and no child is reaped.
    let has_child = unsafe { libc::waitid(libc::P_ALL, 0, &mut zeroed(), flags) } == 0;
    ensure!(!has_child, "it has a child process, which an image cannot hold");
    let timers = fs::read("/proc/self/timers").unwrap_or_default();
    ensure!(timers.is_empty(), "it has a timer from `timer_create`, which an image cannot hold");
    Ok(())
}

/// Tells the kernel to begin or cease writing to the C library's area for restartable sequences.
pub fn register_rseq(is_wanted: bool) -> io::Result<()> {
    const SIGNATURE: u32 = 0x5305_3053;
    // SAFETY: glibc gives the two symbols these types, and the area lives as long as the thread.
    unsafe {
        let find = |name: &std::ffi::CStr| libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr());
        let offset = find(c"__rseq_offset").cast::<isize>().as_ref();
        let size = find(c"__rseq_size").cast::<u32>().as_ref();
        let Some((&offset, &size @ 1..)) = offset.zip(size) else { return Ok(()) };
        let (area, flags) = (machine::thread_pointer().wrapping_add_signed(offset), !is_wanted);
        checked(syscall(libc::SYS_rseq, area, size.max(32), c_int::from(flags), SIGNATURE))
            .map(drop)
    }
}

pub struct Attributes {
    /// The kernel's `sigaction` for each signal from 1 on.
    actions: [[usize; 4]; 64],
    pending: u64,
    signal_stack: libc::stack_t,
    timers: [libc::itimerval; TIMERS.len()],
    limits: [libc::rlimit; LIMITS.len()],
    umask: libc::mode_t,
}

impl Attributes {
    pub fn note() -> io::Result<Self> {
        // SAFETY: zeros are valid for every field, and each call fills one of the type that it expects.
        unsafe {
            let mut it: Self = zeroed();
            for (signal, action) in (1..).zip(&mut it.actions) {
                checked(syscall(libc::SYS_rt_sigaction, signal, null::<u8>(), action, SET_BYTES))?;
            }
            checked(syscall(libc::SYS_rt_sigpending, &mut it.pending, SET_BYTES))?;
            checked(libc::sigaltstack(null(), &mut it.signal_stack))?;
            for (which, timer) in TIMERS.into_iter().zip(&mut it.timers) {
                checked(syscall(libc::SYS_getitimer, which, timer))?;
            }
            for (which, limit) in LIMITS.into_iter().zip(&mut it.limits) {
                checked(libc::getrlimit(which as _, limit))?;
            }
            it.umask = libc::umask(0);
            libc::umask(it.umask);
            Ok(it)
        }
    }

    pub fn put_back(&self) -> io::Result<()> {
        register_rseq(true)?;
        // SAFETY: the kernel gave these values, and the memory to which they point has been restored.
        unsafe {
            // These two still point into the process that was replaced. One thread needs neither.
            syscall(libc::SYS_set_tid_address, null::<u8>());
            syscall(libc::SYS_set_robust_list, null::<u8>(), 3 * size_of::<usize>());
            for (signal, action) in (1..).zip(&self.actions) {
                if ![libc::SIGKILL, libc::SIGSTOP].contains(&signal) {
                    checked(syscall(
                        libc::SYS_rt_sigaction,
                        signal,
                        action,
                        null::<u8>(),
                        SET_BYTES,
                    ))?;
                }
                if self.pending >> (signal - 1) & 1 == 1 {
                    libc::kill(libc::getpid(), signal);
                }
            }
            checked(libc::sigaltstack(&self.signal_stack, null_mut()))?;
            for (which, timer) in TIMERS.into_iter().zip(&self.timers) {
                checked(syscall(libc::SYS_setitimer, which, timer, null::<u8>()))?;
            }
            for (which, saved) in LIMITS.into_iter().zip(self.limits) {
                let mut limit = saved;
                checked(libc::getrlimit(which as _, &mut limit))?;
                limit.rlim_cur = saved.rlim_cur.min(limit.rlim_max);
                checked(libc::setrlimit(which as _, &limit))?;
            }
            libc::umask(self.umask);
        }
        Ok(())
    }
}
