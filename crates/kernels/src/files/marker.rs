//! Chooses which of a job's changes get a [mark](stencil_paths::changes) for its resumes.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use stencil_model::files::{Lineage, Version};
use stencil_paths::changes::{ChangeKind, FirstChange, FirstChanges};
use stencil_paths::{Access, Versions};

use super::stores::store_of_marks;

/// One file is enough to stop a resume, and marks outlast their job. So a process begins the marks
/// of only so many paths, for each kind of change.
const BEGUN_MAX: usize = 256;
const REMEMBERED_MAX: usize = 4096;

/// How a task has asked for a path so far.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Asked {
    Never,
    /// It has tried to set its times or permissions.
    ByTouch,
    Otherwise,
}

impl Asked {
    pub fn after(self, call: Access) -> Self {
        match (self, call) {
            // If `touch` cannot set a file's times it opens the file, which begins with a look.
            (Self::Never, Access::Adjust) | (Self::ByTouch, Access::Look) => Self::ByTouch,
            _ => Self::Otherwise,
        }
    }
}

#[derive(Default)]
pub struct Marker {
    /// The paths that need no more: for a removal, or for any other change.
    settled: Mutex<BTreeSet<(PathBuf, bool)>>,
    /// By the kind of change, and whether it made the file.
    begun: Mutex<BTreeMap<(ChangeKind, bool), usize>>,
}

impl Marker {
    /// Call it before a task's first change of `path`, with what is there, and with what the task has
    /// found there before this call. A job goes on without a mark that cannot be written.
    pub fn before_change(
        &self,
        (access, path): (Access, &Path),
        (original, found, asked): (Version, Option<Version>, Asked),
        lineage: Lineage,
        versions: &Versions,
    ) {
        let kind = match access {
            Access::Append => ChangeKind::Addition,
            Access::MoveAway | Access::Remove => ChangeKind::Removal,
            _ => ChangeKind::Write,
        };
        let key = (path.to_owned(), kind == ChangeKind::Removal);
        let is_new = original == Version::Absent;
        if !is_new && original.file_len().is_none() || self.settled.lock().contains(&key) {
            return;
        }
        let Some(store) = path.parent().and_then(store_of_marks) else { return };
        let marks = FirstChanges::load(&store, path);
        let found = found.filter(|_| asked != Asked::ByTouch);
        let has_read = found.is_some_and(Version::was_read) || access == Access::Update && !is_new;
        // A resume may make new results again, and need not find the old ones that it would remove.
        let matters = match kind {
            ChangeKind::Removal => has_read,
            ChangeKind::Write => !is_new || found.is_some() || access == Access::Update,
            _ => true,
        };
        // Where there are marks, a resumed driver learns from them that its own job has come to the file.
        if !marks.has(lineage.job, key.1)
            && (!marks.all.is_empty() || matters && self.may_begin(kind, is_new))
        {
            let is_known = kind == ChangeKind::Addition || is_new || original.was_read();
            let modified_ms =
                |it: std::fs::Metadata| it.mtime() * 1000 + it.mtime_nsec() / 1_000_000;
            _ = marks.save_with(FirstChange {
                job: lineage.job,
                place: lineage.serial.block,
                kind,
                before: if is_known { original } else { versions.of(path, Access::Read) },
                has_looked: found.is_some(),
                has_read,
                is_older: path.metadata().is_ok_and(|it| modified_ms(it) < lineage.began_ms as i64),
            });
        }
        let mut settled = self.settled.lock();
        if settled.len() >= REMEMBERED_MAX {
            settled.clear();
        }
        settled.insert(key);
    }

    fn may_begin(&self, kind: ChangeKind, is_new: bool) -> bool {
        let mut begun = self.begun.lock();
        let count = begun.entry((kind, is_new)).or_default();
        *count += 1;
        *count <= BEGUN_MAX
    }
}
