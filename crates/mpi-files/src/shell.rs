//! Runs a shell command for a rank, and traces all its processes (`journal/mpi-shell.md`).
//!
//! They inherit the rank's filter, but not the handler that goes with it. So the rank stops them at
//! each system call, prepares it as a [`GuestCall`], and lets it pass the filter by [`PASS`].
#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::ffi::{CStr, c_char, c_int};

use anyhow::{Context, Result, ensure};
use libc::{SYS_clone, SYS_clone3, SYS_fork, SYS_vfork, pid_t, user_regs_struct};

use crate::guest::GuestCall;
use crate::signals::{BlockedSignals, set_mask};
use crate::system_call::{Call, raw};
use crate::trap::{PASS, fail};
use crate::{KILLS, Recorder};

/// How `waitpid` shows a stop before or after a system call.
const AT_CALL: c_int = libc::SIGTRAP | 0x80;
const FORKS: c_int =
    libc::PTRACE_O_TRACEFORK | libc::PTRACE_O_TRACEVFORK | libc::PTRACE_O_TRACECLONE;
const OPTIONS: c_int =
    libc::PTRACE_O_EXITKILL | libc::PTRACE_O_TRACESYSGOOD | libc::PTRACE_O_TRACEEXEC;

unsafe extern "C" {
    static environ: *const *const c_char;
}

/// Does the work of the C library's `system`, but also waits for what the command leaves running.
/// The command does not get `own_fds`.
pub fn run(command: &CStr, own_fds: &[c_int]) -> c_int {
    // No handler of the model's may run while the recorder is locked, since it would not be watched.
    let blocked = BlockedSignals::default();
    let mut recorder = crate::recorder();
    let outcome = follow(start(command, own_fds, blocked.0), &mut recorder);
    let outcome = outcome.with_context(|| format!("in the command {command:?}"));
    // A kill from outside must cost a rollback, as for the rank itself, and not change the results.
    // SAFETY: it takes no pointer.
    let die = || unsafe { raw(libc::SYS_kill, [libc::getpid() as _, libc::SIGKILL as _]) } as _;
    outcome.unwrap_or_else(|error| fail(error, &recorder)).unwrap_or_else(die)
}

/// Returns the shell's id, or an error's number negated. The shell stops before its first instruction.
fn start(command: &CStr, own_fds: &[c_int], mask: u64) -> pid_t {
    let words = [c"/bin/sh".as_ptr(), c"-c".as_ptr(), command.as_ptr(), std::ptr::null()];
    // SAFETY: a rank has one thread. The child makes only system calls, with valid pointers.
    unsafe {
        let (rank, shell) = (libc::getpid(), raw(SYS_fork, []));
        if shell == 0 {
            libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL as usize);
            // Its signals to its process group must not reach the worker.
            libc::setpgid(0, 0);
            own_fds.iter().for_each(|&fd| _ = libc::close(fd));
            set_mask(mask & !(1 << (libc::SIGTRAP - 1)));
            if libc::getppid() == rank && trace(libc::PTRACE_TRACEME, 0, 0) {
                raw(libc::SYS_execve, [words[0] as _, words.as_ptr() as _, environ as _]);
            }
            raw(libc::SYS_exit, [1]);
        }
        shell as pid_t
    }
}

/// Traces the shell and its descendants until all have ended, and returns the shell's status. It
/// returns nothing if one was killed from outside.
fn follow(shell: pid_t, recorder: &mut Option<Recorder>) -> Result<Option<c_int>> {
    ensure!(shell > 0, std::io::Error::from_raw_os_error(-shell));
    let has_started = wait(shell).is_some_and(|it| !libc::WIFEXITED(it.1));
    ensure!(has_started, "a rank needs `/bin/sh` and the right to use `ptrace`");
    trace(libc::PTRACE_SETOPTIONS, shell, (OPTIONS | FORKS) as usize);
    trace(libc::PTRACE_SYSCALL, shell, 0);
    // By process, the call that it is in, and its registers before that.
    let mut calls = BTreeMap::<pid_t, (GuestCall, user_regs_struct)>::new();
    let (mut outcome, mut has_signalled, mut next) = (None, false, -1);
    while let Some((pid, status)) = wait(std::mem::replace(&mut next, -1)) {
        let (registers, mut signal) = (registers_of(pid), 0);
        let is_killed = libc::WIFSIGNALED(status) && KILLS.contains(&libc::WTERMSIG(status));
        match (libc::WSTOPSIG(status), status >> 16) {
            _ if is_killed && !has_signalled => return Ok(None),
            _ if !libc::WIFSTOPPED(status) => {
                calls.remove(&pid);
                outcome = outcome.or((pid == shell).then_some(status));
            }
            (AT_CALL, _) if let Some((call, before)) = calls.remove(&pid) => {
                put_back(pid, before, call.finish())
            }
            (AT_CALL, _) => {
                let call = enter(pid, registers, recorder)?;
                has_signalled |= call.sent_kill().is_some();
                // A new process must not be seen before the event that names it.
                if [SYS_clone, SYS_clone3, SYS_fork, SYS_vfork].contains(&call.call.number) {
                    next = pid;
                }
                calls.insert(pid, (call, registers));
            }
            (_, libc::PTRACE_EVENT_EXEC) => {}
            (_, 1..) => {
                let mut child = 0_u64;
                trace(libc::PTRACE_GETEVENTMSG, pid, &raw mut child as _);
                let stopped = wait(child as pid_t).filter(|it| libc::WIFSTOPPED(it.1));
                let Some((child, _)) = stopped else { return Ok(None) };
                // It has a copy of its parent's registers, and so of the pass.
                put_back(child, calls[&pid].1, None);
                trace(libc::PTRACE_SYSCALL, child, 0);
            }
            (number, _) => signal = number,
        }
        trace(libc::PTRACE_SYSCALL, pid, signal as usize);
    }
    Ok(outcome)
}

/// Prepares the call before which a process has stopped, and changes its registers to suit.
fn enter(
    pid: pid_t,
    mut it: user_regs_struct,
    recorder: &mut Option<Recorder>,
) -> Result<GuestCall> {
    let arguments = [it.rdi, it.rsi, it.rdx, it.r10, it.r8, it.r9].map(|word| word as usize);
    let mut guest = GuestCall::new(pid, Call { number: it.orig_rax as _, arguments }, it.rsp);
    // An error does not count if the process has been killed meanwhile.
    if guest
        .prepare(recorder)
        .or_else(|error| (registers_of(pid).rip == 0).then_some(false).ok_or(error))?
    {
        [it.rdi, it.rsi, it.rdx, it.r10, it.r8, _] = guest.call.arguments.map(|word| word as u64);
        (it.orig_rax, it.r9) = (guest.call.number as u64, PASS);
        trace(libc::PTRACE_SETREGS, pid, &raw const it as _);
    }
    Ok(guest)
}

/// Gives a process the arguments that it had before a call, since it may count on finding them again.
/// One that has become another program has no pass any more.
fn put_back(pid: pid_t, before: user_regs_struct, result: Option<isize>) {
    if let user_regs_struct { r9: PASS, rax, rsp, fs_base, .. } = registers_of(pid) {
        let rax = result.map_or(rax, |it| it as u64);
        let registers = user_regs_struct { rax, rsp, fs_base, ..before };
        trace(libc::PTRACE_SETREGS, pid, &raw const registers as _);
    }
}

/// They are all zero if the process has been killed.
fn registers_of(pid: pid_t) -> user_regs_struct {
    // SAFETY: all its fields are numbers.
    let mut registers = unsafe { std::mem::zeroed() };
    trace(libc::PTRACE_GETREGS, pid, &raw mut registers as _);
    registers
}

/// The next process that has stopped or ended, and its status. It gives `None` if none is left.
fn wait(pid: pid_t) -> Option<(pid_t, c_int)> {
    let mut status = 0;
    // SAFETY: the call only writes `status`.
    Some((unsafe { libc::waitpid(pid, &mut status, libc::__WALL) }, status)).filter(|it| it.0 > 0)
}

/// Returns whether it succeeded. It fails for a process that has been killed, which [`wait`] reports.
fn trace(request: libc::c_uint, pid: pid_t, data: usize) -> bool {
    // SAFETY: each caller's `data` is what its request takes.
    unsafe { raw(libc::SYS_ptrace, [request as _, pid as _, 0, data]) == 0 }
}
