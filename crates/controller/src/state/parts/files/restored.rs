//! What a path that tasks change must hold after a rollback.
//!
//! Workers put it back from notes that lie beside it, and those can be lost. So the first task that
//! uses it in each attempt must find what it held at the checkpoint.

use serde::{Deserialize, Serialize};
use stencil_model::files::{FileChange, FileUse, Version};

/// Why a task may not go on with what it has found.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Unrestored {
    /// The path had this version at the checkpoint.
    Differs(Version),
    /// A log holds some lines twice.
    Repeats,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Restored {
    /// What it held at each checkpoint, and holds now, with the view in which that was seen. Each
    /// has the place from which it was there, in ascending order.
    versions: Vec<(u64, Option<(u64, Version)>)>,
    /// Whether no task has used it since the last rollback.
    is_unchecked: bool,
    /// Whether the job has failed over it. The notes of that attempt then prove nothing to a retry.
    has_differed: bool,
    /// Whether it is a log that a rollback has not cut back.
    pub has_repeats: bool,
}

impl Restored {
    pub fn roll_back(&mut self, saved: u64) {
        self.versions.retain(|it| it.0 <= saved);
        self.is_unchecked = true;
    }

    /// Notes a use. The job may yet go back to any of the `checkpoints`.
    /// `is_alone` says that nothing else may have changed the path while the task ran, and
    /// `is_observed` that the job's drivers have stated all their changes.
    pub fn on_task(
        &mut self,
        used: &FileUse,
        checkpoints: &[u64],
        (is_repeated, is_alone, is_observed): (bool, bool, bool),
    ) -> Result<(), Unrestored> {
        let prior = used.prior.unwrap_or_default();
        // A file that is only renamed counts as read, too.
        let is_read = matches!(used.found, Some(Version::Contents { .. } | Version::Large { .. }))
            && used.change != Some(FileChange::Removed);
        if (self.has_repeats || prior.has_repeats) && is_read {
            return Err(Unrestored::Repeats);
        }
        // The script's compiled code may have changed it since, unstated. That explains another
        // version only if no task has seen it after the checkpoint, and no notes are known to be gone.
        let is_in_doubt =
            is_repeated || self.has_differed || !prior.has_found_notes || prior.may_be_ahead;
        let in_view = |version| prior.view.filter(|_| is_alone).zip(version);
        // What a folder holds changes with the paths inside it, and each of those is checked itself.
        let unlisted = |it| if matches!(it, Version::Names { .. }) { Version::Folder } else { it };
        if let Some((view, found)) = in_view(prior.version.map(unlisted)) {
            let left = self.versions.last().and_then(|it| it.1).filter(|it| it.0 == view);
            match left.map(|it| it.1) {
                Some(left) if left.agrees_with(found) => {}
                Some(left)
                    if self.is_unchecked
                        && (is_in_doubt || (is_observed && used.found.is_some())) =>
                {
                    // Others may add to a log. But the notes of a task that ran before must be there.
                    let is_log = prior.has_repeats
                        || matches!(left, Version::File { .. })
                        || matches!(used.change, Some(FileChange::Appended { .. }));
                    if !is_log
                        || is_read
                        || self.has_differed
                        || (is_repeated && !prior.has_found_notes)
                    {
                        self.has_differed = true;
                        return Err(Unrestored::Differs(left));
                    }
                    self.has_repeats |= is_in_doubt && found.file_len() > left.file_len();
                    self.correct((view, found));
                }
                _ if used.change.is_some() || !self.versions.is_empty() => {
                    self.correct((view, found))
                }
                _ => {}
            }
        }
        // A look at its length says little of what the next task will read.
        let is_glance = used.change.is_none() && matches!(used.found, Some(Version::File { .. }));
        self.is_unchecked &= is_glance || (used.prior.is_none() && used.change.is_none());
        self.has_differed &= self.is_unchecked;
        self.has_repeats |= prior.has_repeats;
        let left = match used.change {
            None => return Ok(()),
            Some(FileChange::Appended { len }) => Some(Version::File { len }),
            Some(_) => {
                self.has_repeats = false;
                used.left
            }
        };
        self.versions.push((used.serial.block + 1, in_view(left)));
        let ends = Vec::from_iter(self.versions.iter().skip(1).map(|it| it.0));
        let mut ends = ends.into_iter();
        self.versions.retain(|&(from, _)| {
            ends.next().is_none_or(|end| checkpoints.iter().any(|it| (from..end).contains(it)))
        });
        Ok(())
    }

    /// Notes what a task has found in place of what the last one left.
    fn correct(&mut self, found: (u64, Version)) {
        let from = self.versions.pop().map_or(0, |it| it.0);
        self.versions.push((from, Some(found)));
    }
}
