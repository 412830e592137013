//! A worker that panics or crashes is restarted, and its job recovers. So only the logs show it.

use std::path::{Path, PathBuf};

use super::Lab;

/// How a node says that a worker died of a signal which no test sends.
const CRASHES: [&str; 7] = [
    "segmentation fault",
    "bus error",
    "illegal instruction",
    "arithmetic exception",
    "aborted",
    "trap",
    "bad system call",
];

impl Lab {
    /// Fails if anything on this host has panicked, or a worker has crashed with no excuse.
    pub fn assert_no_crash(&self, host: &str) {
        for path in self.logs(host) {
            let text = read(&path);
            let panic = text.find("panicked at").map(|at| text[at..].lines().take(3).collect());
            let crash = crashes_in(&text).find(|line| !self.excused.lock().contains(line));
            assert_eq!(panic.or(crash), None, "in {}", path.display());
        }
    }

    /// Takes the blame for the workers' crashes so far. Returns whether there were any.
    pub fn excuse_crashes(&self) -> bool {
        let mut excused = self.excused.lock();
        for path in self.hosts().flat_map(|host| self.logs(host)) {
            excused.extend(crashes_in(&read(&path)));
        }
        !excused.is_empty()
    }

    pub(super) fn console(&self, host: &str) -> PathBuf {
        self.folder.join(format!("{host}.log"))
    }

    fn logs(&self, host: &str) -> Vec<PathBuf> {
        let logs = self.data(host).join("logs").read_dir().into_iter().flatten().flatten();
        logs.map(|file| file.path()).chain([self.console(host)]).collect()
    }
}

fn read(path: &Path) -> String {
    String::from_utf8_lossy(&std::fs::read(path).unwrap_or_default()).into_owned()
}

fn crashes_in(log: &str) -> impl Iterator<Item = String> {
    let ends = log.lines().filter(|line| line.contains("a worker ended"));
    ends.filter(|line| CRASHES.iter().any(|how| line.contains(&format!("\"{how}"))))
        .map(String::from)
}
