//! Telling why a worker died, and whether its tasks are to blame.

use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::sync::OnceLock;

use libc::c_int;

use crate::Scoreboard;

/// The signals that a thread brings on itself.
const FAULTS: [(c_int, &str); 7] = [
    (libc::SIGSEGV, "segmentation fault"),
    (libc::SIGBUS, "bus error"),
    (libc::SIGILL, "illegal instruction"),
    (libc::SIGFPE, "arithmetic exception"),
    (libc::SIGABRT, "aborted"),
    (libc::SIGTRAP, "trap"),
    (libc::SIGSYS, "bad system call"),
];

static BOARD: OnceLock<Scoreboard> = OnceLock::new();

/// Makes a thread that faults, aborts or calls `exit` mark its task on the way out.
#[allow(unsafe_code)]
pub(crate) fn confess_on_death(board: Scoreboard) {
    if BOARD.set(board).is_err() {
        return;
    }
    // SAFETY: all zeroes is a valid `sigaction`, and both handlers touch only atomics and make
    // only async-signal-safe calls.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = on_fault as extern "C" fn(c_int) as usize;
        action.sa_flags = libc::SA_ONSTACK | libc::SA_RESETHAND;
        for (signal, _) in FAULTS {
            libc::sigaction(signal, &action, std::ptr::null_mut());
        }
        libc::atexit(confess);
    }
}

extern "C" fn confess() {
    if let Some(board) = BOARD.get() {
        board.confess();
    }
}

#[allow(unsafe_code)]
extern "C" fn on_fault(signal: c_int) {
    confess();
    // SAFETY: `raise` is async-signal-safe. The handler has been reset, so this ends the process.
    unsafe { libc::raise(signal) };
}

/// How a process ended.
pub(crate) struct Death {
    /// In words.
    pub how: String,
    /// Whether its own code may be the cause. A kill from outside says nothing against a kernel,
    /// and must not add up to a failed job however often it comes.
    pub self_inflicted: bool,
}

/// Watches one process's life for kills by the system's out-of-memory handler.
pub(crate) struct Coroner {
    oom_kills_before: Option<u64>,
}

impl Coroner {
    pub fn new() -> Self {
        Self { oom_kills_before: oom_kills() }
    }

    pub fn examine(&self, status: ExitStatus) -> Death {
        let fault = FAULTS.iter().find(|(signal, _)| Some(*signal) == status.signal());
        let (how, self_inflicted) = match (status.signal(), fault) {
            (_, Some((_, words))) => ((*words).to_owned(), true),
            (Some(libc::SIGKILL), _) if oom_kills() > self.oom_kills_before => {
                ("killed, probably for lack of memory".to_owned(), true)
            }
            (Some(signal), _) => (format!("killed by signal {signal}"), false),
            (None, _) => (format!("exit code {}", status.code().unwrap_or_default()), true),
        };
        Death { how, self_inflicted }
    }
}

/// The machine's count, which includes kills for a control group's limit.
fn oom_kills() -> Option<u64> {
    let counters = std::fs::read_to_string("/proc/vmstat").ok()?;
    counters.lines().find_map(|line| line.strip_prefix("oom_kill ")?.parse().ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_kill_is_blamed_on_tasks_only_if_memory_ran_out() {
        let killed = ExitStatus::from_raw(libc::SIGKILL);
        assert!(!Coroner { oom_kills_before: Some(u64::MAX) }.examine(killed).self_inflicted);
        assert!(Coroner { oom_kills_before: None }.examine(killed).self_inflicted);
        assert!(!Coroner::new().examine(ExitStatus::from_raw(libc::SIGTERM)).self_inflicted);
        assert!(Coroner::new().examine(ExitStatus::from_raw(libc::SIGSEGV)).self_inflicted);
    }
}
