//! The files that an instance has read on its kernels' first calls, and may have made constants of.
//!
//! If one changes, a new instance would make other constants. So each kernel's next task is audited,
//! while an instance with the old ones still exists. A kernel that reads the file again passes.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use stencil_model::{Serial, Task};

use super::instance::Function;
use crate::files;

/// A file's inode, length and time of change.
type Status = Option<(u64, u64, i64, i64)>;

#[derive(Default)]
pub struct FirstReads {
    files: BTreeMap<PathBuf, Status>,
    /// The launch at which they were last looked at.
    launch: Option<Serial>,
    /// The kernels that have not been audited since one changed.
    unaudited: BTreeSet<Function>,
}

impl FirstReads {
    /// Call it at the end of a kernel's first task.
    pub fn note(&mut self) {
        for path in files::thread::unchanged_paths() {
            self.files.entry(path).or_insert_with_key(|path| status(path));
        }
    }

    /// Call it at the end of any other. A file that is read again is no source of constants.
    pub fn forget_those_read_again(&mut self) {
        if !self.files.is_empty() {
            files::thread::unchanged_paths().iter().for_each(|path| _ = self.files.remove(path));
        }
    }

    /// Whether this `task` of `kernel` must be audited. `all` are the kernels that the instance has run.
    pub fn asks_for_audit(
        &mut self,
        kernel: Function,
        task: &Task<'_>,
        all: impl Iterator<Item = Function>,
    ) -> bool {
        let launch = task.lineage.map(|it| it.serial);
        if launch.is_none() || std::mem::replace(&mut self.launch, launch) != launch {
            let mut has_changed = false;
            for (path, known) in &mut self.files {
                has_changed |= std::mem::replace(known, status(path)) != *known;
            }
            if has_changed {
                self.unaudited.extend(all);
            }
        }
        self.unaudited.remove(&kernel)
    }
}

fn status(path: &Path) -> Status {
    let found = path.metadata().ok().filter(|it| it.is_file())?;
    Some((found.ino(), found.len(), found.ctime(), found.ctime_nsec()))
}
