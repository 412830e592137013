//! Counts the kills for lack of memory that could have hit one of this process's children.

use std::fs::read_to_string;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

/// The file that counts the kills. The control group's is preferred, because the machine's also
/// counts those of unrelated programs.
static COUNTER: LazyLock<PathBuf> = LazyLock::new(|| {
    let counters = crate::cgroup::own_files(&["memory.events", "memory.oom_control"]);
    let own = counters.into_iter().find(|file| read(file).is_some());
    own.unwrap_or_else(|| "/proc/vmstat".into())
});

/// How many processes have been killed for lack of memory, if Linux says.
pub fn kills() -> Option<u64> {
    read(&COUNTER)
}

/// The machine's memory in bytes: how much is available, and how much there is.
pub fn available_and_total() -> Option<(u64, u64)> {
    let info = <procfs::Meminfo as procfs::Current>::current().ok()?;
    Some((info.mem_available?, info.mem_total))
}

fn read(file: &Path) -> Option<u64> {
    let counters = read_to_string(file).ok()?;
    counters.lines().find_map(|line| line.strip_prefix("oom_kill ")?.parse().ok())
}
