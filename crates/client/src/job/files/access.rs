//! The ways in which a driver uses a file, and how to tell that one has changed.

use std::os::unix::fs::MetadataExt;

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
}

/// What is at a path just before a use.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Found {
    /// Its length, if anything is there.
    pub len: Option<u64>,
    pub changed_ms: u64,
}

impl Found {
    pub fn at(path: &str) -> Self {
        std::fs::symlink_metadata(path).map_or(Self::default(), |it| Self {
            len: Some(it.len()),
            changed_ms: (it.ctime() * 1000 + it.ctime_nsec() / 1_000_000) as u64,
        })
    }
}
