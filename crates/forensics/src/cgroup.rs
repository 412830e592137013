//! The control groups that limit this process's memory, in either version of Linux's interface.

use std::fs::read_to_string;
use std::path::{Path, PathBuf};

const MOUNT: &str = "/sys/fs/cgroup";

/// The memory that this process may use, in bytes: the machine's, or the tightest limit of its groups.
pub fn memory_limit() -> u64 {
    let system = rustix::system::sysinfo();
    let installed = system.totalram * u64::from(system.mem_unit);
    let limit = tightest_limit(own_files(&["memory.max", "memory.high", "memory.limit_in_bytes"]));
    limit.map_or(installed, |limit| limit.min(installed))
}

/// The files with these names in this process's group and its ancestors, nearest first. Many do
/// not exist, since each version has its own names, and a container may see its group as the root.
pub(crate) fn own_files(names: &[&str]) -> Vec<PathBuf> {
    files(&read_to_string("/proc/self/cgroup").unwrap_or_default(), Path::new(MOUNT), names)
}

fn files(groups: &str, mount: &Path, names: &[&str]) -> Vec<PathBuf> {
    let group = |kind: &str| groups.lines().find_map(|line| Some(line.split_once(kind)?.1));
    let (root, group) = match group(":memory:/") {
        Some(group) => (mount.join("memory"), group),
        None => (mount.to_owned(), group("0::/").unwrap_or_default()),
    };
    let folders = Path::new(group).ancestors().map(|group| root.join(group));
    folders.flat_map(|folder| names.iter().map(move |name| folder.join(name))).collect()
}

fn tightest_limit(files: Vec<PathBuf>) -> Option<u64> {
    files.iter().filter_map(|path| read_to_string(path).ok()?.trim().parse().ok()).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn either_kind_of_control_group_is_found() {
        let found = |groups| files(groups, Path::new(MOUNT), &["file"]);
        let old = ["/sys/fs/cgroup/memory/a/file", "/sys/fs/cgroup/memory/file"];
        assert_eq!(found("5:cpu:/b\n4:memory:/a\n0::/\n"), old.map(Path::new));
        assert_eq!(
            found("0::/a\n"),
            ["/sys/fs/cgroup/a/file", "/sys/fs/cgroup/file"].map(Path::new)
        );
    }

    #[test]
    fn the_tightest_control_group_limit_counts_in_either_version() {
        let mount = tempfile::TempDir::new().unwrap();
        for (file, limit) in [
            ("job/memory.max", "800\n"),
            ("job/step/memory.max", "max\n"),
            ("memory/slurm/memory.limit_in_bytes", "500\n"),
        ] {
            let path = mount.path().join(file);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, limit).unwrap();
        }
        let names = ["memory.max", "memory.limit_in_bytes"];
        let limit = |groups| tightest_limit(files(groups, mount.path(), &names));
        assert_eq!(limit("0::/job/step\n"), Some(800));
        assert_eq!(limit("5:cpu:/job\n4:memory:/slurm/7\n"), Some(500));
        assert_eq!(limit("0::/\n"), None);
    }
}
