//! Keeps what is run again after its job from changing the same results twice.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use super::access::FileAccess;

/// The results that a script or a command meant to clear away, and was not allowed to. It takes them
/// to be fresh after the job, but its earlier run may have changed them there already.
#[derive(Debug, Default)]
pub struct Spared {
    paths: BTreeSet<PathBuf>,
    /// The files in those that it has used, each with whether it began by reading the old contents.
    is_inherited: BTreeMap<PathBuf, bool>,
}

impl Spared {
    /// Notes a path that it was not allowed to clear, and says whether that is the first.
    pub fn add(&mut self, path: &Path) -> bool {
        self.paths.insert(path.into()) && self.paths.len() == 1
    }

    /// Notes a use that is about to be made, or says why it may not be. To move a file away is to
    /// read it. Until the job has ended, its driver protects the results.
    pub fn denial(
        &mut self,
        path: &Path,
        access: FileAccess,
        is_after_job: bool,
    ) -> Option<String> {
        if !path.ancestors().any(|it| self.paths.contains(it)) {
            return None;
        }
        let (known, exists) = (self.is_inherited.get(path), path.symlink_metadata().is_ok());
        let is_inherited = match access {
            FileAccess::Read => *known.unwrap_or(&exists),
            FileAccess::Update if is_after_job => *known.unwrap_or(&exists),
            FileAccess::Replace if is_after_job => *known.unwrap_or(&false),
            _ => return None,
        };
        if is_inherited && access != FileAccess::Read {
            return Some(format!(
                "this run repeats one that was killed, so it may not change `{}`: the earlier run \
                 may have made that change already. Write to another file",
                path.display()
            ));
        }
        self.is_inherited.insert(path.into(), is_inherited);
        None
    }
}
