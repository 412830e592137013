//! The files that a job's tasks read, whether those are inputs or were written by earlier tasks.
//!
//! An export names the version of such a file, but puts none back. The first task of a resumed job that
//! reads the file must find that, and not what the exported job went on to write.

use serde::{Deserialize, Serialize};
use stencil_model::files::{FileChange, FileUse, Version};
use stencil_protocol::export::INPUT;

/// A checkpoint is cut near the newest of a file's changes, so the ones in the middle can go.
const VERSIONS_MAX: usize = 256;
/// Stands for the contents of a path at which there was nothing.
const ABSENT: &str = "absent";
/// Agrees with no file. It stands for contents that a resumed script should have made, and has not.
const UNMADE: Version = Version::Contents { len: u64::MAX, hash: 0 };

/// What one path has held up to its first change, and since the saved checkpoint.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Carried {
    /// Each with the place from which it was there, in ascending order. The first has the place zero.
    versions: Vec<(u64, Option<Version>)>,
    /// What the job's export names, until a task or the driver has taken over from that.
    exported: Option<Version>,
    /// Whether the exported job's tasks had only read it.
    #[serde(default, deserialize_with = "stencil_formats::since::<2, _, _>")]
    is_input: bool,
}

impl Carried {
    /// That of a log to which the exported job's tasks had only added.
    pub fn of_exported_log(len: u64) -> Self {
        Self { exported: Some(Version::File { len }), ..Self::default() }
    }

    pub fn exported_log_len(&self) -> Option<u64> {
        if let Some(Version::File { len }) = self.exported { Some(len) } else { None }
    }

    /// The place from which the last change before `place` holds, and what it left.
    pub fn change_before(&self, place: u64) -> Option<(u64, Option<Version>)> {
        self.versions.iter().rfind(|it| (1..=place).contains(&it.0)).copied()
    }

    /// Whether its first change held from `place` on, or from earlier.
    pub fn was_changed_by(&self, place: u64) -> bool {
        self.change_before(place).is_some()
    }

    /// Whether it began before format 6, which kept only the versions since the saved checkpoint.
    pub fn may_lack_first_change(&self) -> bool {
        self.versions.first().is_some_and(|it| it.0 > 0)
    }

    pub fn is_from_export(&self) -> bool {
        self.exported.is_some()
    }

    /// Whether a driver's change counts although no task of this job has used the path. A set-up may
    /// write an input anew, but what it writes to a file of tasks is only what the exported job began with.
    pub fn follows_driver(&self, is_in_loop: bool, is_write: bool) -> bool {
        match self.exported {
            Some(_) => is_write && (is_in_loop || self.is_input),
            None => !self.versions.is_empty(),
        }
    }

    pub fn on_driver(&mut self, place: u64, left: Option<Version>, saved: u64) {
        self.on_change(self.versions.last().map_or(place, |it| it.0.max(place)), left, saved);
    }

    /// Notes a driver's change that keeps the old bytes, which had the version `base`. A resume from
    /// `place` makes it again, so an export there names the version before it.
    pub fn on_change_in_place(
        &mut self,
        place: u64,
        (base, left): (Option<Version>, Option<Version>),
        saved: u64,
    ) {
        if self.exported.is_none_or(|it| base.is_some_and(|base| it.agrees_with(base))) {
            self.on_driver(place + 1, left, saved);
        } else {
            self.on_driver(place + 1, Some(UNMADE), saved);
            self.exported = Some(UNMADE);
        }
    }

    /// Has exports name no version of it.
    pub fn release_input(&mut self) {
        self.versions.iter_mut().for_each(|it| it.1 = None);
    }

    /// Notes a task's use. If that is not in keeping with the export, says what tasks had done.
    pub fn on_task(
        &mut self,
        used: &FileUse,
        is_read: bool,
        saved: u64,
    ) -> Result<(), &'static str> {
        // A job may go on without its earlier logs.
        let is_new_log = self.exported_log_len() > used.found.and_then(Version::file_len);
        if is_read
            && !is_new_log
            && self.exported.zip(used.found).is_some_and(|(it, found)| !it.agrees_with(found))
        {
            return Err(if self.is_input { "read" } else { "written" });
        }
        let is_known = matches!(used.found, Some(Version::Contents { .. } | Version::Large { .. }));
        let is_missed = used.found == Some(Version::Absent);
        if self.versions.is_empty() && (is_known || is_missed) {
            self.versions.push((0, used.found));
        }
        if used.change.is_some() {
            let from = used.serial.block + 1;
            let left = match used.change {
                // The tasks that share a log are reported in no order.
                Some(FileChange::Appended { len }) => {
                    let by_others = self.change_before(from).filter(|it| it.0 == from);
                    let len = by_others.and_then(|it| it.1?.file_len()).unwrap_or(0).max(len);
                    used.left.or(Some(Version::File { len }))
                }
                Some(FileChange::MadeFolder) => Some(Version::Folder),
                _ => used.left,
            };
            self.on_change(from, left, saved);
        }
        Ok(())
    }

    fn on_change(&mut self, from: u64, version: Option<Version>, saved: u64) {
        self.exported = None;
        if self.versions.is_empty() {
            self.versions.push((0, None));
        }
        let index = self.versions.partition_point(|it| it.0 <= from);
        let is_same = matches!(version, Some(Version::Contents { .. }))
            && self.versions[..index].last().is_some_and(|it| it.0 > 0 && it.1 == version);
        if !is_same {
            self.versions.insert(index, (from, version));
        }
        let begun = self.versions.partition_point(|it| it.0 <= saved);
        let current = begun.saturating_sub(1);
        let kept = current.min(self.versions.partition_point(|it| it.0 == 0) + 1);
        self.versions.drain(kept..current);
        if self.versions.len() > VERSIONS_MAX {
            self.versions[kept + 1].1 = None;
            self.versions.remove(kept + 2);
        }
    }

    /// How an export at `place` names the file at `path`, if its contents there are known.
    pub fn line(&self, path: &str, place: u64, is_written: bool) -> Option<String> {
        let kind = if is_written || self.is_from_export() && !self.is_input { "" } else { INPUT };
        match self.versions.iter().rfind(|it| it.0 <= place)?.1? {
            Version::Contents { len, hash } => Some(format!("{kind}{hash:032x} {len} {path}")),
            Version::Large { len, modified_ns } => {
                Some(format!("{kind}@{modified_ns} {len} {path}"))
            }
            Version::Absent => Some(format!("{kind}{ABSENT} 0 {path}")),
            _ => None,
        }
    }

    /// The reverse of [`Self::line`].
    pub fn parse(line: &str) -> Option<(&str, Self)> {
        let mut words = line.strip_prefix(INPUT).unwrap_or(line).splitn(3, ' ');
        let (contents, len) = (words.next()?, words.next()?.parse().ok()?);
        let exported = Some(match contents.strip_prefix('@') {
            Some(time) => Version::Large { len, modified_ns: time.parse().ok()? },
            None if contents == ABSENT => Version::Absent,
            None => Version::Contents { len, hash: u128::from_str_radix(contents, 16).ok()? },
        });
        let is_input = line.starts_with(INPUT);
        Some((words.next()?, Self { versions: vec![(0, exported)], exported, is_input }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_history_of_an_earlier_format_may_lack_its_first_change() {
        let mut earlier = Carried { versions: vec![(50, None)], ..Carried::default() };
        let mut new = Carried::default();
        for place in 60..70 {
            [&mut earlier, &mut new].into_iter().for_each(|it| it.on_change(place, None, place));
        }
        assert!(earlier.may_lack_first_change() && !new.may_lack_first_change());
        assert!(new.was_changed_by(60) && !new.was_changed_by(59));
    }
}
