//! Keeps a resume from taking for the past what the exported job's tasks did after the export.
//!
//! An export cannot name a file that tasks first use after it, so they leave
//! [marks](stencil_paths::changes). What the resumed job first finds is compared with those.

use std::collections::BTreeSet;

use stencil_model::files::Version;
use stencil_model::folder_of;
use stencil_paths::changes::{ChangeKind, FirstChange, FirstChanges};
use stencil_protocol::client::TaskUses;

use super::REMEMBERED_MAX;
use super::descent::Descent;
use super::watch::FileWatch;
use crate::{Job, Result};

/// The driver begins the marks of only so many files.
const MARKED_MAX: usize = 256;
const REMEDY: &str = "which the exported job's tasks went on to change after the export. Put it back \
     as it was at the export, or remove it if it did not exist then, and resume again; or resume \
     with a script that uses a file of another name";

/// How the job has come to a path.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Meeting {
    /// Tasks have found this, and then changed it.
    Update(Version),
    /// They have found this, and left it.
    Find(Version),
    /// They have added to it, and read it.
    Log,
    ReadByDriver,
    ChangeByDriver,
}

#[derive(Default)]
pub(super) struct Updates {
    descent: Option<Descent>,
    met: BTreeSet<(String, Meeting)>,
    marked: usize,
    /// A file that tasks have found as the exported job went on to leave it.
    ahead: Option<String>,
}

impl Updates {
    pub fn new(descent: Descent) -> Self {
        Self { descent: Some(descent), ..Self::default() }
    }

    pub fn on_uses(&mut self, path: &str, uses: TaskUses, watch: &FileWatch) {
        let meeting = match (uses.updated_from, uses.changed, uses.version) {
            // The controllers compare it with the export's version.
            _ if watch.exported.names(path) => return,
            (Some(found), ..) => Meeting::Update(found),
            _ if !uses.is_read || uses.changed_by_driver > 0 => return,
            (_, None, Some(found)) => Meeting::Find(found),
            (_, Some(_), _) if !uses.is_written => Meeting::Log,
            _ => return,
        };
        if self.is_ahead(path, meeting, uses, watch) == Some(true) {
            self.ahead = Some(path.into());
        }
    }

    /// Notes that what the job finds at `path` from now on is its own work.
    pub fn on_change_by_driver(&mut self, path: &str) -> Option<()> {
        let (marks, job) = self.meet(path, Meeting::ChangeByDriver)?;
        (!marks.all.is_empty() && !marks.has(job, false)).then_some(())?;
        marks.save_with(stated(job, 0, Version::Absent)).ok()
    }

    /// The marks of `path` and the job's number, unless they have been compared for this already.
    fn meet(&mut self, path: &str, meeting: Meeting) -> Option<(FirstChanges, u64)> {
        let is_update = matches!(meeting, Meeting::Update(_));
        let stores = &self.descent.as_ref().filter(|it| it.is_resumed() || is_update)?.stores;
        if self.met.len() >= REMEMBERED_MAX {
            self.met.clear();
        }
        self.met.insert((path.into(), meeting)).then_some(())?;
        Some((marks_of(stores.find, path)?, stores.job))
    }

    fn is_ahead(
        &mut self,
        path: &str,
        meeting: Meeting,
        uses: TaskUses,
        watch: &FileWatch,
    ) -> Option<bool> {
        let (marks, job) = self.meet(path, meeting)?;
        let (later, left) = (self.later(&marks), watch.exported_versions.left_at(path));
        let own = marks.all.iter().find(|it| it.job == job).copied();
        match meeting {
            Meeting::Update(found) => {
                // The task may have made the file unasked, or belong to another account.
                if own.is_none() && self.marked < MARKED_MAX {
                    self.marked += 1;
                    _ = marks.save_with(stated(job, uses.changed?, found));
                }
                let expected = match left {
                    Some(left) => left.filter(|it| it.was_read()),
                    None => later.first().filter(|it| it.place > 0).map(|it| it.before),
                };
                Some(
                    found.was_read()
                        && !expected?.agrees_with(found)
                        && own.is_none_or(|it| it.kind != ChangeKind::Stated || it.place > 0),
                )
            }
            // A file that a task has opened to write the same bytes again counts as read.
            Meeting::Find(found) if own.is_none() => {
                Some(is_misleading(&later, left.is_some(), || Some(found)))
            }
            Meeting::Log => Some(left.is_none() && has_repeats(&later, own?)),
            _ => None,
        }
    }

    /// Whether another job has begun to change `path` after this one did.
    pub fn is_taken_over(&self, path: &str) -> bool {
        let Some(Descent { stores, .. }) = &self.descent else { return false };
        let marks = marks_of(stores.find, path).filter(|it| it.has(stores.job, false));
        marks.is_some_and(|it| it.all.last().is_some_and(|it| it.job != stores.job))
    }

    fn later(&self, marks: &FirstChanges) -> Vec<FirstChange> {
        self.descent.as_ref().map(|it| it.later(&marks.all)).unwrap_or_default()
    }
}

fn marks_of(find: super::marks::FindStore, path: &str) -> Option<FirstChanges> {
    Some(FirstChanges::load(&find(folder_of(path).as_ref())?, path.as_ref()))
}

/// The mark of a change that the driver knows of. Its own have the place zero.
fn stated(job: u64, place: u64, before: Version) -> FirstChange {
    let (has_looked, has_read, is_older) = (false, before.was_read(), false);
    FirstChange { job, place, kind: ChangeKind::Stated, before, has_looked, has_read, is_older }
}

/// Whether what is `found` at a path that the job has not changed is the work of `later` changes.
fn is_misleading(
    later: &[FirstChange],
    is_result: bool,
    found: impl Fn() -> Option<Version>,
) -> bool {
    let Some((first, found)) = later.first().and_then(|it| Some((it, found()?))) else {
        return false;
    };
    if found == Version::Absent {
        // A file that was made after the export is rightly absent.
        let is_taken = |it: &FirstChange| it.kind == ChangeKind::Removal && it.has_read;
        return later.iter().any(|it| is_taken(it) && (is_result || it.is_older));
    }
    let is_telling = match first.kind {
        ChangeKind::Stated => false,
        // One that is read in place of being made is a cache.
        ChangeKind::Write if first.before == Version::Absent => {
            first.has_looked && !found.was_read()
        }
        ChangeKind::Write => true,
        ChangeKind::Addition | ChangeKind::Removal => true,
    };
    is_telling && !is_result && found.file_len().is_some() && !first.before.agrees_with(found)
}

/// Whether a log held the lines of `later` steps when the job made its `own` first addition.
fn has_repeats(later: &[FirstChange], own: FirstChange) -> bool {
    let len = |it: &FirstChange| {
        (it.kind == ChangeKind::Addition).then(|| it.before.file_len().unwrap_or(0))
    };
    later.first().and_then(len).zip(len(&own)).is_some_and(|(then, now)| then < now)
}

impl Job {
    /// Fails a resumed job whose tasks have used what the exported job's changed after the export.
    pub(super) fn check_updates(&mut self) -> Result<()> {
        let Some(path) = self.files.updates.ahead.take() else { return Ok(()) };
        self.fail_over_files(format!("tasks have updated or looked at `{path}`, {REMEDY}"))
    }

    /// The same for a file that the script is about to read.
    pub(super) fn check_not_changed_later(&mut self, path: &str) -> Result<()> {
        let super::Files { updates, known, watch, tools, .. } = &mut self.files;
        let Some((marks, job)) = updates.meet(path, Meeting::ReadByDriver) else { return Ok(()) };
        let (later, uses) = (updates.later(&marks), known.path(path));
        let is_result = watch.exported_versions.left_at(path).is_some();
        let is_ahead = match marks.all.iter().find(|it| it.job == job) {
            _ if uses.changed_by_driver > 0 || uses.is_written => false,
            Some(own) => !is_result && has_repeats(&later, *own),
            None => {
                uses.changed.is_none() && is_misleading(&later, is_result, || (tools.version)(path))
            }
        };
        if !is_ahead {
            return Ok(());
        }
        self.fail_over_files(format!("the resumed script reads `{path}`, {REMEDY}"))
    }

    /// Fails a job whose export was made after a resume had repeated an update.
    pub(super) fn check_ancestors(&mut self) -> Result<()> {
        let super::Files { updates, watch, tools, .. } = &self.files;
        let Some((descent, origin)) = updates.descent.as_ref().zip(self.origin()) else {
            return Ok(());
        };
        let is_spoilt = |path: &&str| {
            watch.exported_versions.left_at(path).is_some()
                && marks_of(tools.marks, path)
                    .is_some_and(|it| descent.has_repeated_update(&it.all))
        };
        let spoilt = origin.contents.description.paths_read_by_tasks().find(is_spoilt);
        let Some(path) = spoilt.map(str::to_owned) else { return Ok(()) };
        self.fail_over_files(format!(
            "the export holds some updates of `{path}` twice: an earlier resume found that file as \
             later steps had left it. Put it back as it was at an earlier export, and resume from that"
        ))
    }

    pub(super) fn fail_over_files(&mut self, why: String) -> Result<()> {
        self.fail(why.clone());
        self.refuse(why)
    }
}
