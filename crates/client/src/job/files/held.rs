//! Refuses a script that keeps a file open while tasks write it.
//!
//! A rollback may put such a file back as a new one, which the script's descriptor or mapping would
//! not reach (`journal/undoing-files.md`). The refusal needs no rollback, so a first trial shows it.

use std::collections::BTreeSet;
use std::fs;

use crate::{Job, Result};

impl Job {
    /// Fails the job if this process holds a file that tasks have written since the last call.
    pub(in crate::job) fn check_held_files(&mut self) -> Result<()> {
        let written = std::mem::take(&mut self.files.newly_written);
        if written.is_empty() || held_among(&written).is_none() {
            return Ok(());
        }
        (self.files.tools.collect_garbage)();
        let Some(path) = held_among(&written) else { return Ok(()) };
        let why = format!(
            "the script has `{path}` open or mapped while a task writes it. A rollback may put that \
             file back as a new one, and the script would go on using the old one. Close it, or \
             delete its mapping, before the launch, and open it again afterwards"
        );
        self.fail(why.clone());
        self.refuse(why)
    }
}

/// One of `paths` that this process has open or mapped, even if that file has since lost its name.
fn held_among(paths: &BTreeSet<String>) -> Option<&String> {
    let maps = fs::read("/proc/self/maps").unwrap_or_default();
    let maps = String::from_utf8_lossy(&maps);
    let mapped = maps.lines().filter_map(|line| Some(line[line.find('/')?..].to_owned()));
    open_paths().chain(mapped).find_map(|it| paths.get(it.trim_end_matches(" (deleted)")))
}

/// What each of this process's descriptors leads to.
pub(super) fn open_paths() -> impl Iterator<Item = String> {
    let descriptors = fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    descriptors.filter_map(|it| Some(it.path().read_link().ok()?.to_string_lossy().into()))
}
