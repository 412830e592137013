//! Reads CPU time. One controller's is told from the rest of the process's by its threads' names.

use std::fs;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// The kernel counts in hundredths of a second.
const CLOCK_TICK: Duration = Duration::from_millis(10);

pub(super) fn controller_thread(index: usize) -> String {
    format!("control{index}")
}

/// Zero where there is no `/proc`.
pub(super) fn of_controller(index: usize) -> Duration {
    let name = format!("({}", controller_thread(index));
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let stats = threads.filter_map(|thread| fs::read_to_string(thread.path().join("stat")).ok());
    let ticks = stats.filter(|stat| stat.contains(&name)).map(|stat| {
        let user_and_system = stat.split(' ').skip(13).take(2);
        user_and_system.filter_map(|ticks| ticks.parse::<u32>().ok()).sum::<u32>()
    });
    CLOCK_TICK * ticks.sum()
}

/// This thread's CPU time so far.
pub(super) fn thread_us() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000
}
