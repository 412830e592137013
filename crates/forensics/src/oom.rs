//! Counts the kills for lack of memory that could have hit one of this process's children.

use std::fs::read_to_string;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

/// The control group's own count if there is one, since the machine's rises with any job's kill.
static COUNTER: LazyLock<PathBuf> = LazyLock::new(|| {
    let groups = read_to_string("/proc/self/cgroup").unwrap_or_default();
    let own = counters(&groups).find(|file| read(file).is_some());
    own.unwrap_or_else(|| "/proc/vmstat".into())
});

/// How many there have been, if Linux says.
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

/// Where the count may be, the nearest first. A container may see its own group as the root.
fn counters(groups: &str) -> impl Iterator<Item = PathBuf> {
    let group = |kind: &str| groups.lines().find_map(|line| Some(line.split_once(kind)?.1));
    let (root, group, file) = match group(":memory:/") {
        Some(group) => ("/sys/fs/cgroup/memory", group, "memory.oom_control"),
        None => ("/sys/fs/cgroup", group("0::/").unwrap_or_default(), "memory.events"),
    };
    Path::new(group).ancestors().map(move |group| Path::new(root).join(group).join(file))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn either_kind_of_control_group_is_found() {
        let found = |groups| counters(groups).collect::<Vec<_>>();
        let old = [
            "/sys/fs/cgroup/memory/a/memory.oom_control",
            "/sys/fs/cgroup/memory/memory.oom_control",
        ];
        assert_eq!(found("5:cpu:/b\n4:memory:/a\n0::/\n"), old.map(Path::new));
        let new = ["/sys/fs/cgroup/a/memory.events", "/sys/fs/cgroup/memory.events"];
        assert_eq!(found("0::/a\n"), new.map(Path::new));
    }
}
