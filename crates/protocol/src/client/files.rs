//! What a driver is told of the files that its job's tasks have used.
//!
//! Places are offsets in the job's [record](crate::record). A task's is that of its block.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stencil_model::files::{FileChange, FileUse, Version};

/// What is new since the driver last heard. It comes before the commit of those tasks is announced.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileNews {
    /// The driver now knows of every use before this place.
    pub until: u64,
    /// Every kernel that has used a file, by name.
    pub kernels: BTreeMap<String, KernelFiles>,
    /// The paths that tasks have used since.
    pub paths: Vec<(String, TaskUses)>,
    /// If the job has forgotten paths since, what tasks may have done with any path below each of
    /// these folders. `paths` then holds all that are remembered.
    pub forgotten: Option<BTreeMap<String, TaskUses>>,
    /// When a task's use of a file was last logged, in milliseconds since 1970.
    pub logged_ms: u64,
    /// Every file that a set-up call has used.
    pub set_ups: Vec<FileUse>,
}

/// What one kernel has been seen to do with files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KernelFiles {
    /// Whether it has depended on what it found at some path.
    pub reads: bool,
    /// Whether it has changed a file in any way.
    pub changes: bool,
    /// Whether it has done so other than by adding to a log.
    pub writes: bool,
}

impl KernelFiles {
    /// What one use shows.
    pub fn of(used: &FileUse) -> Self {
        let writes = matches!(used.change, Some(FileChange::Written | FileChange::Removed));
        let changes = writes || matches!(used.change, Some(FileChange::Appended { .. }));
        let reads = match used.found {
            None | Some(Version::Folder) => false,
            Some(Version::Absent) => used.change.is_none(),
            Some(_) => true,
        };
        Self { reads, changes, writes }
    }

    /// Adds what `other` has been seen to do.
    pub fn add(&mut self, other: Self) {
        self.reads |= other.reads;
        self.changes |= other.changes;
        self.writes |= other.writes;
    }
}

/// What tasks have done with one path. A folder is read by a listing, and changed with its names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskUses {
    /// Whether one has depended on what it found there.
    pub is_read: bool,
    /// Whether one has changed it other than by adding to it.
    pub is_written: bool,
    /// The place of the last change of any kind.
    pub changed: Option<u64>,
    /// The place just after a driver last stated a change to it, or zero.
    pub changed_by_driver: u64,
    /// What the next task must find there, if that is known.
    pub version: Option<Version>,
    /// What the last change left there, if that was a task's.
    pub left: Option<Version>,
    /// Whether one has added to it.
    pub is_log: bool,
}

/// The files that a driver which is run again would not make again, and so may not destroy.
pub type Results = BTreeMap<String, ResultKind>;

/// What has made one of a job's [`Results`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ResultKind {
    /// A task.
    OfTask,
    /// The driver, in a step that its successor skips.
    OfSkippedStep,
    /// It is a folder, and all that it holds counts.
    Tree,
    /// It is a folder, and any path below it may be a result that the job has forgotten.
    Forgotten,
    /// It lies below such a folder, but is known to be no result.
    Exempt,
    /// It is no result, and the driver of a job that has ended left this version there.
    Rewritten(Version),
    /// The job that was exported.
    Exported(stencil_model::results::Maker),
}

/// The folders that an absolute path lies below, from the root down.
pub fn folders_above(path: &str) -> impl Iterator<Item = &str> {
    path.match_indices('/').map(|(end, _)| &path[..end.max(1)])
}
