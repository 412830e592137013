//! Has the kernel turn some of this process's system calls into a signal, whose handler makes them.
//!
//! Replacing functions of the C library would not do, since `fwrite` and its like reach the kernel
//! without passing through any that can be replaced.
#![allow(unsafe_code)]

use std::io::{self, Write};
use std::ops::Range;
use std::os::fd::RawFd;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result};
use libc::{BPF_ABS, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_JSET, BPF_LD, BPF_RET, c_int, c_void};

use crate::calls::{self, Effect};
use crate::signals::SIGSYS_BIT;
use crate::system_call::{Call, unwatched};

/// The filter allows a call with this as its last argument. It is a random number, which only the
/// tracer of a [shell command](crate::shell) puts there.
pub const PASS: u64 = 0xd1c6_4e0b_97a3_5f28;

/// The signals that the last change of the mask blocked. Older versions of `raise` block all.
static JUST_BLOCKED: AtomicU64 = AtomicU64::new(0);

pub fn install(own_fds: Range<RawFd>) -> Result<()> {
    crate::SEES_STATUS_CALLS.fetch_or(!crate::identities::are_all_real(), Ordering::Relaxed);
    let mut code = filter(own_fds, crate::SEES_STATUS_CALLS.load(Ordering::Relaxed));
    let program = libc::sock_fprog { len: code.len() as u16, filter: code.as_mut_ptr() };
    // Older kernels would otherwise turn off some of the processor's speculation.
    let (operation, flags) = (libc::SECCOMP_SET_MODE_FILTER, libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW);
    // SAFETY: zeros are a valid `sigaction`, and the kernel copies what the pointers lead to.
    let is_installed = unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = on_signal as *const () as usize;
        // The handler's own calls raise the signal again.
        action.sa_flags = libc::SA_SIGINFO | libc::SA_NODEFER;
        (&raw mut action.sa_mask).cast::<u64>().write(!SIGSYS_BIT);
        libc::sigaction(libc::SIGSYS, &action, std::ptr::null_mut()) == 0
            && libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1_usize, 0_usize, 0_usize, 0_usize) == 0
            && libc::syscall(libc::SYS_seccomp, operation, flags, &program) == 0
    };
    let outcome = if is_installed { Ok(()) } else { Err(io::Error::last_os_error()) };
    outcome.context("watching a rank's files needs a kernel that allows seccomp filters")
}

fn filter(own_fds: Range<RawFd>, sees_status_calls: bool) -> Vec<libc::sock_filter> {
    let make = |code: u32, k, jt, jf| libc::sock_filter { code: code as u16, jt, jf, k };
    let load = |offset: usize| make(BPF_LD | BPF_ABS, offset as u32, 0, 0);
    let skip = |test, value, if_true, if_false| make(BPF_JMP | test, value, if_true, if_false);
    let [allow, trap] =
        [libc::SECCOMP_RET_ALLOW, libc::SECCOMP_RET_TRAP].map(|it| make(BPF_RET, it, 0, 0));
    // These are places in `seccomp_data`.
    let (number, address, argument) = (0, 8, |index: usize| 16 + 8 * index);
    let (first, end) = (own_fds.start as u32, own_fds.end as u32);
    let allow_own = |index| {
        [load(argument(index)), skip(BPF_JGE, first, 0, 2), skip(BPF_JGE, end, 1, 0), allow]
    };
    let after_syscall = unwatched as *const () as usize + 2;
    let mut code = vec![load(number)];
    for (number, _, effect) in calls::WATCHED {
        let mut tests = Vec::new();
        match effect {
            Effect::Write(fd, _) => tests.extend(allow_own(*fd)),
            Effect::Status(..) | Effect::Look(_) if !sees_status_calls => continue,
            Effect::Close(fd) => {
                let (is_above, is_beyond) = (skip(BPF_JGE, first, 0, 1), skip(BPF_JGE, end, 0, 1));
                tests.extend([load(argument(*fd)), is_above, is_beyond, allow]);
            }
            Effect::Map => {
                tests.extend([
                    load(argument(3)),
                    skip(BPF_JSET, libc::MAP_SHARED as u32, 1, 0),
                    allow,
                ]);
                tests.extend(allow_own(4));
            }
            _ => {}
        }
        for (place, value) in [(address, after_syscall as u64), (argument(5), PASS)] {
            tests.extend([load(place), skip(BPF_JEQ, value as u32, 0, 3)]);
            tests.extend([load(place + 4), skip(BPF_JEQ, (value >> 32) as u32, 0, 1), allow]);
        }
        tests.push(trap);
        code.push(skip(BPF_JEQ, *number as u32, 0, tests.len() as u8));
        code.extend(tests);
    }
    code.push(allow);
    code
}

extern "C" fn on_signal(_: c_int, details: &libc::siginfo_t, context: *mut c_void) {
    const FROM_FILTER: c_int = 1;
    use libc::{REG_R8, REG_R9, REG_R10, REG_RAX, REG_RDI, REG_RDX, REG_RSI};
    if details.si_code != FROM_FILTER {
        return;
    }
    // SAFETY: the kernel passes the state of a thread that was about to make this very call.
    unsafe {
        let (context, errno) =
            (&mut *context.cast::<libc::ucontext_t>(), *libc::__errno_location());
        let registers = &mut context.uc_mcontext.gregs;
        let arguments = [REG_RDI, REG_RSI, REG_RDX, REG_R10, REG_R8, REG_R9];
        let call = Call {
            number: registers[REG_RAX as usize],
            arguments: arguments.map(|it| registers[it as usize] as usize),
        };
        let result = match (call.number, crate::RECORDER.try_lock()) {
            (libc::SYS_rt_sigprocmask, _) => {
                set_mask(call, &mut *(&raw mut context.uc_sigmask).cast())
            }
            _ if let Some(signal) = call.signal() => {
                send_signal(call, signal, *(&raw const context.uc_sigmask).cast())
            }
            (libc::SYS_rt_sigaction, _) => set_action(call),
            (_, Ok(mut recorder)) => {
                calls::make(call, recorder.as_mut()).unwrap_or_else(|error| fail(error, &recorder))
            }
            (_, Err(_)) => call.make(),
        };
        (registers[REG_RAX as usize], *libc::__errno_location()) = (result as i64, errno);
    }
}

/// Ends the rank, whose locked `recorder` has met this error.
pub fn fail(error: anyhow::Error, recorder: &Option<crate::Recorder>) -> ! {
    // A closed gate makes any step fail, and is the better explanation.
    let error = recorder.as_ref().and_then(|it| it.store().check_gate().err()).unwrap_or(error);
    _ = io::stderr().write_all(format!("stencil: {error:#}\n").as_bytes());
    // SAFETY: it takes no pointer.
    unsafe { libc::_exit(1) }
}

/// Changes the mask that holds once the handler returns. Blocking `SIGSYS` would kill the process.
unsafe fn set_mask(call: Call, mask: &mut u64) -> isize {
    let ([how, new, old, ..], before) = (call.arguments, *mask);
    // SAFETY: each of the call's pointers is null or leads to a set of signals.
    unsafe {
        *mask = !SIGSYS_BIT
            & match (how as c_int, new as *const u64) {
                (_, new) if new.is_null() => before,
                (libc::SIG_BLOCK, new) => before | *new,
                (libc::SIG_UNBLOCK, new) => before & !*new,
                (libc::SIG_SETMASK, new) => *new,
                _ => return call.make(),
            };
        if let Some(old) = (old as *mut u64).as_mut() {
            *old = before;
        }
    }
    JUST_BLOCKED.store(*mask & !before, Ordering::Relaxed);
    0
}

/// A handler may raise its signal again, which then came from outside, and is blocked meanwhile.
unsafe fn send_signal(mut call: Call, signal: c_int, mask: u64) -> isize {
    // Under other libraries a rank has a process group of its own. Here that holds its worker.
    if call.number == libc::SYS_kill && call.arguments[0] as c_int == 0 {
        call.arguments[0] = std::process::id() as usize;
    }
    if call.arguments[0] as u32 == std::process::id()
        && crate::KILLS.contains(&signal)
        && (mask & !JUST_BLOCKED.load(Ordering::Relaxed)) >> (signal - 1) & 1 == 0
    {
        crate::ON_OWN_KILL.get().inspect(|tell| tell(signal));
    }
    // SAFETY: it takes no pointer.
    unsafe { call.make() }
}

/// Sets a handler, but lets none block `SIGSYS` or replace this module's.
unsafe fn set_action(mut call: Call) -> isize {
    // SAFETY: the pointer is null or leads to the kernel's `sigaction`, which ends with the mask.
    unsafe {
        let mut action = (call.arguments[1] as *const [u64; 4]).as_ref().copied();
        action.take_if(|_| call.arguments[0] as c_int == libc::SIGSYS);
        action.iter_mut().for_each(|it| it[3] &= !SIGSYS_BIT);
        call.arguments[1] = action.as_ref().map_or(0, |it| it.as_ptr() as usize);
        call.make()
    }
}
