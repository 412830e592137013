//! Finds and signals the lab's own processes, without asking the cluster.

use rustix::process::{Pid, Signal, kill_process};
pub use stencil_forensics::family::members as family;

/// Whether this is one of a process's arguments.
pub fn has_argument(pid: u32, word: &str) -> bool {
    let line = std::fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default();
    line.split('\0').any(|argument| argument == word)
}

/// Signals those that are still there.
pub fn signal(pids: &[u32], signal: Signal) {
    for pid in pids.iter().filter_map(|&pid| Pid::from_raw(pid as i32)) {
        let _ = kill_process(pid, signal);
    }
}

/// Whether it may still hold files and ports. Its first thread can be dead before the rest.
pub fn is_alive(pid: u32) -> bool {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status"));
    status.is_ok_and(|status| !(status.contains("State:\tZ") && status.contains("Threads:\t1\n")))
}
