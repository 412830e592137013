//! What a driver has been told of the files that its job's tasks use.

use std::collections::BTreeMap;
use std::path::Path;

use stencil_model::files::{FileUse, Version};
use stencil_protocol::client::{FileNews, KernelFiles, TaskUses, folders_above};

use super::access::Found;

#[derive(Default)]
pub(super) struct Known {
    /// Every use before this place in the record is here.
    pub until: u64,
    /// When the driver's process began, if it may have changed files unobserved.
    pub unobserved_since_ms: Option<u64>,
    kernels: BTreeMap<String, KernelFiles>,
    paths: BTreeMap<String, TaskUses>,
    /// What tasks may have done with any other path below these folders.
    forgotten: BTreeMap<String, TaskUses>,
    set_ups: Vec<FileUse>,
    logged_ms: u64,
    has_new_set_ups: bool,
}

impl Known {
    pub fn add(&mut self, news: FileNews) {
        if let Some(forgotten) = news.forgotten {
            (self.forgotten, self.paths) = (forgotten, BTreeMap::new());
        }
        self.paths.extend(news.paths);
        self.logged_ms = news.logged_ms;
        self.has_new_set_ups |= news.set_ups.len() != self.set_ups.len();
        (self.until, self.kernels, self.set_ups) = (news.until, news.kernels, news.set_ups);
    }

    pub fn kernel(&self, name: &str) -> KernelFiles {
        self.kernels.get(name).copied().unwrap_or_default()
    }

    /// Whether any task has used a file.
    pub fn has_uses(&self) -> bool {
        self.kernels.values().any(|it| it.reads || it.changes)
    }

    /// Whether any task has changed a file other than by adding to it.
    pub fn has_writers(&self) -> bool {
        self.kernels.values().any(|it| it.writes)
    }

    pub fn paths(&self) -> impl Iterator<Item = &String> {
        self.paths.keys()
    }

    pub fn path(&self, path: &str) -> TaskUses {
        let merge = |one: TaskUses, other: &TaskUses| TaskUses {
            is_read: one.is_read || other.is_read,
            is_written: one.is_written || other.is_written,
            changed: one.changed.max(other.changed),
            changed_by_driver: one.changed_by_driver.max(other.changed_by_driver),
            ..TaskUses::default()
        };
        let above = folders_above(path).filter_map(|folder| self.forgotten.get(folder));
        self.paths.get(path).copied().unwrap_or_else(|| above.fold(TaskUses::default(), merge))
    }

    /// The files of the tasks that something else has replaced or emptied since `time_ms`.
    /// Only an idle job can be sure.
    pub fn destroyed_since(&self, time_ms: u64) -> impl Iterator<Item = &String> {
        let is_destroyed = move |(path, uses): &(&String, &TaskUses)| {
            let is_new = |it: Found| {
                it.changed_ms > time_ms.max(self.logged_ms)
                    && (uses.is_written || it.len == Some(0))
            };
            uses.changed.is_some() && Path::new(path).is_file() && is_new(Found::at(path))
        };
        self.paths.iter().filter(is_destroyed).map(|(path, _)| path)
    }

    /// The files that tasks left last, and that are not there. Only an idle job can be sure.
    pub fn missing(&self) -> impl Iterator<Item = &String> {
        let is_missing = |(path, uses): &(&String, &TaskUses)| {
            uses.changed > Some(uses.changed_by_driver)
                && uses.left.is_some_and(|it| it != Version::Absent)
                && std::fs::symlink_metadata(path).is_err()
        };
        self.paths.iter().filter(is_missing).map(|(path, _)| path)
    }

    /// What all set-up calls have used, if that has grown since the last call.
    pub fn take_set_ups(&mut self) -> Option<&[FileUse]> {
        std::mem::take(&mut self.has_new_set_ups).then_some(&self.set_ups)
    }
}
