//! Compares the files that an earlier driver's tasks have written with what those tasks left.
//!
//! A driver states a change only at its next call, so it may have changed such a file and died.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use stencil_model::files::Version;

use super::access::FileAccess;
use crate::{Job, Result};

type VersionOf = fn(&str) -> Option<Version>;

/// What this driver has done with such a file since it was last compared.
#[derive(Clone, Copy, Debug)]
enum Seen {
    Unused,
    Read,
    /// It has changed it, after it had read this version, if any.
    Changed(Option<Version>),
}

#[derive(Debug, Default)]
pub(super) struct Inherited(Mutex<BTreeMap<String, (Seen, VersionOf, Version)>>);

impl Inherited {
    /// Follows `path`, given what was left there and a way to find its version, or else ceases to.
    pub fn set(&self, path: &str, left: Option<Version>, version: VersionOf) {
        let mut all = self.0.lock();
        match left {
            Some(left) => all.entry(path.into()).or_insert((Seen::Unused, version, left)).2 = left,
            None => _ = all.remove(path),
        }
    }

    /// What was left there, unless this driver has changed it.
    fn unchanged(&self, path: &str) -> Option<Version> {
        self.0.lock().get(path).filter(|it| !matches!(it.0, Seen::Changed(_))).map(|it| it.2)
    }

    pub fn before_use(&self, path: &str, access: FileAccess) {
        if let Some((seen, version, _)) = self.0.lock().get_mut(path) {
            *seen = match (*seen, access) {
                (Seen::Changed(_), _) => *seen,
                (_, FileAccess::Look | FileAccess::Read) => Seen::Read,
                (Seen::Read, _) | (_, FileAccess::Update) => Seen::Changed(version(path)),
                (Seen::Unused, _) => Seen::Changed(None),
            };
        }
    }

    /// What the script has found at `path`, or is about to, unless that is its own work.
    fn take_found(&self, path: &str) -> Option<Version> {
        let mut all = self.0.lock();
        match all.get_mut(path)? {
            (Seen::Changed(found), ..) => found.take(),
            &mut (ref mut seen, version, _) => {
                *seen = Seen::Unused;
                drop(all);
                version(path)
            }
        }
    }
}

impl Job {
    /// The paths that tasks have changed, each with what they left if an earlier driver launched them.
    /// A log has no such version, and counts as gone if another job has begun to add to it since.
    pub fn left_by_earlier_tasks(&mut self) -> Vec<(String, Option<Version>)> {
        self.learn_of_files();
        let end = self.backend.as_ref().map(|it| it.past().end.record);
        let super::Files { known, watch, updates, .. } = &self.files;
        let left = |path: &String| {
            let uses = known.path(path);
            let is_gone = || !uses.is_written && uses.changed < end && updates.is_taken_over(path);
            watch.inherited.unchanged(path).or_else(|| is_gone().then_some(Version::Absent))
        };
        let changed = known.paths().filter(|it| known.path(it).changed.is_some());
        changed.map(|path| (path.clone(), left(path))).collect()
    }

    /// Refuses a driver that repeats an earlier one's look at a file of tasks, and finds another.
    pub(super) fn check_as_left(&mut self, path: &str, access: FileAccess) -> Result<()> {
        let is_catching_up = self.is_catching_up();
        // That driver went on beyond its record. There a script may again remove a file if it exists.
        let is_at_end = self.session().is_some_and(|it| it.issued() == it.past().logged);
        let is_compared = match access {
            FileAccess::Look => is_catching_up && self.files.has_begun(),
            FileAccess::Read | FileAccess::Update => is_catching_up || is_at_end,
            _ => false,
        };
        if let Some(left) = self.files.known.path(path).left.filter(|_| is_compared)
            && self.files.watch.inherited.take_found(path).is_some_and(|it| !it.agrees_with(left))
        {
            return self.refuse(format!(
                "this driver repeats an earlier one's steps, and looks at `{path}`, which has been \
                 changed since a task wrote it. Give each version of a file a name of its own. To go \
                 on with this job, put the file back as the task left it, or do not look at it"
            ));
        }
        Ok(())
    }
}
