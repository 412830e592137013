//! The ways in which a driver uses a file, and how to tell that one has changed.

use std::os::unix::fs::MetadataExt;
use std::time::{SystemTime, UNIX_EPOCH};

/// File systems keep times to no better than this, so a file that is younger may change unseen.
const TIME_STEP_S: i64 = 2;

/// How the driver's process is about to use a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FileAccess {
    /// It asks whether a file exists or how large it is, or lists a folder.
    Look,
    /// It opens a file to read it.
    Read,
    /// It opens a file in such a way that it may read or change it.
    Update,
    /// It adds to a file, or changes the names in a folder.
    Add,
    /// It makes, empties or replaces a file.
    Replace,
    /// It removes a file or a folder, or gives it another name.
    Remove,
}

/// What any change to a file changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Stamp(Option<(u64, u64, i64, i64)>);

impl Stamp {
    pub fn of(path: &str) -> Self {
        Self(
            std::fs::metadata(path)
                .ok()
                .map(|it| (it.ino(), it.len(), it.ctime(), it.ctime_nsec())),
        )
    }

    /// The length of the file at `path`, if it has changed after so many milliseconds since 1970.
    pub fn len_if_changed_after(path: &str, time_ms: u64) -> Option<u64> {
        let status = std::fs::symlink_metadata(path).ok().filter(|it| it.is_file())?;
        let changed_ms = status.ctime() * 1000 + status.ctime_nsec() / 1_000_000;
        (changed_ms > time_ms as i64).then_some(status.len())
    }

    /// Whether it is of the same file as `earlier`, and longer.
    pub fn has_grown_from(self, earlier: Self) -> bool {
        self.0.zip(earlier.0).is_some_and(|(now, then)| now.0 == then.0 && now.1 > then.1)
    }

    /// Whether a further change could leave it as it is.
    pub fn is_recent(self) -> bool {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs() as i64;
        self.0.is_some_and(|(_, _, seconds, _)| (now - seconds).abs() <= TIME_STEP_S)
    }
}
