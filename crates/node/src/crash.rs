//! Telling why a worker died, and whether its tasks are to blame.

use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use libc::{c_int, c_void, siginfo_t};
use stencil_forensics::{backtrace, faults, oom, tripwire};

use crate::scoreboard::{BOARD, Scoreboard};

/// Makes a thread that faults, aborts or calls `exit` mark its task on the way out.
pub(crate) fn mark_task_on_death(board: Scoreboard) {
    if BOARD.set(board).is_ok() {
        faults::install(on_fault, on_dying);
    }
}

extern "C" fn on_dying() {
    faults::begin_report();
    // The task is marked first, since reading a damaged stack can end the process.
    if let Some(board) = BOARD.get().filter(|board| board.mark_own_task()) {
        board.add_backtrace(&backtrace::of_kernel());
    }
}

#[allow(unsafe_code)]
extern "C" fn on_fault(signal: c_int, info: &siginfo_t, _: *mut c_void) {
    if let Some(wanted) = tripwire::tripped(info) {
        // A thread with no task of its own was started by a kernel, and nobody knows by which.
        BOARD
            .get()
            .filter(|board| !board.mark_own_task())
            .into_iter()
            .for_each(Scoreboard::blame_all);
        return tripwire::send_anyway(wanted);
    }
    if faults::is_stack_overflow(info) {
        let cause = "That is a stack overflow. Raise `ulimit -s` where the nodes are started, or allocate large arrays.";
        backtrace::KNOWN_CAUSE.set(Some(cause));
    }
    on_dying();
    // SAFETY: both calls are async-signal-safe. With the handler reset, this ends the process.
    unsafe {
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
}

/// How a process ended.
pub(crate) struct Death {
    /// In words.
    pub how: String,
    /// Whether its own code may be the cause. A kill from outside says nothing against a kernel,
    /// and must not add up to a failed job however often it comes.
    pub self_inflicted: bool,
    /// Whether there are signs that it, or a kernel's process, was killed for its memory.
    pub lacked_memory: bool,
}

/// Watches one process's life for kills by the system's out-of-memory handler.
pub(crate) struct DeathWatch {
    /// A count from when the process had certainly not been killed.
    oom_kills_before: Option<u64>,
    /// The count at its last sign of life, which it may have given just before it was killed.
    oom_kills_latest: Option<u64>,
}

impl DeathWatch {
    pub fn new() -> Self {
        let kills = oom::kills();
        Self { oom_kills_before: kills, oom_kills_latest: kills }
    }

    /// Notes a sign of life, so that another's kill long before its own is not held against it.
    pub fn on_alive(&mut self) {
        self.oom_kills_before = std::mem::replace(&mut self.oom_kills_latest, oom::kills());
    }

    /// `is_marked` says whether one of its tasks took the blame. `memory` is any sign that a
    /// watchdog outside the operating system, such as `earlyoom`, had reason to kill it.
    pub fn examine(&self, status: ExitStatus, is_marked: bool, memory: Option<String>) -> Death {
        let ran_out = oom::kills() > self.oom_kills_before;
        let is_kill = matches!(status.signal(), Some(libc::SIGKILL | libc::SIGTERM));
        let memory = memory.filter(|_| is_kill && !is_marked);
        // A worker aborts when its allocator fails, or its Python process is killed for memory.
        let lacked_memory = memory.is_some()
            || (ran_out && matches!(status.signal(), Some(libc::SIGKILL | libc::SIGABRT)));
        let (how, self_inflicted) = match (status.signal(), status.signal().and_then(faults::name))
        {
            (_, Some(fault)) => (fault.to_owned(), true),
            (Some(signal), _) if is_marked => (format!("it sent itself signal {signal}"), true),
            (Some(libc::SIGKILL), _) if ran_out => {
                ("killed, probably for lack of memory".to_owned(), true)
            }
            (Some(signal), _) => match memory {
                Some(sign) => (format!("killed, probably for lack of memory: {sign}"), true),
                None => (format!("killed by signal {signal}"), false),
            },
            (None, _) => (format!("exit code {}", status.code().unwrap_or_default()), true),
        };
        Death { how, self_inflicted, lacked_memory }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn blames(death_watch: &DeathWatch, signal: c_int) -> bool {
        death_watch.examine(ExitStatus::from_raw(signal), false, None).self_inflicted
    }

    fn counted(kills: Option<u64>) -> DeathWatch {
        DeathWatch { oom_kills_before: kills, oom_kills_latest: kills }
    }

    #[test]
    fn a_kill_is_blamed_on_tasks_only_if_memory_ran_out() {
        assert!(!blames(&counted(Some(u64::MAX)), libc::SIGKILL));
        assert!(blames(&counted(None), libc::SIGKILL));
        assert!(!blames(&DeathWatch::new(), libc::SIGTERM));
        assert!(blames(&DeathWatch::new(), libc::SIGSEGV));
    }

    #[test]
    fn memory_that_ran_out_two_answers_ago_was_not_this_workers() {
        let mut death_watch = counted(None);
        death_watch.on_alive();
        assert!(blames(&death_watch, libc::SIGKILL));
        death_watch.on_alive();
        assert!(!blames(&death_watch, libc::SIGKILL));
    }
}
