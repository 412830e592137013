//! The files in which tasks carry a job's state, by reading what earlier tasks have written.
//!
//! An export does not hold such a file, but names its version. The first task of a resumed job that
//! reads the file must find that, and not what the exported job went on to write.

use serde::{Deserialize, Serialize};
use stencil_model::files::{FileUse, Version};

/// A checkpoint is cut near the newest of a file's changes, so the ones in the middle can go.
const VERSIONS_MAX: usize = 256;

/// What one path has held since the saved checkpoint.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Carried {
    /// Each with the place from which it was there, in ascending order.
    versions: Vec<(u64, Option<Version>)>,
    /// What the job's export names, until a task or the driver has taken over from that.
    exported: Option<Version>,
}

impl Carried {
    pub fn from_export(version: Version) -> Self {
        Self { versions: vec![(0, Some(version))], exported: Some(version) }
    }

    pub fn is_from_export(&self) -> bool {
        self.exported.is_some()
    }

    /// Notes a task's use, and says whether that is in keeping with the export.
    pub fn on_task(&mut self, used: &FileUse, is_read: bool, saved: u64) -> bool {
        if is_read
            && self.exported.zip(used.found).is_some_and(|(it, found)| !it.agrees_with(found))
        {
            return false;
        }
        if self.versions.is_empty() && matches!(used.found, Some(Version::Contents { .. })) {
            self.versions.push((0, used.found));
        }
        if used.change.is_some() {
            self.on_change(used.serial.block + 1, used.left, saved);
        }
        true
    }

    pub fn on_change(&mut self, from: u64, version: Option<Version>, saved: u64) {
        self.exported = None;
        let index = self.versions.partition_point(|it| it.0 <= from);
        self.versions.insert(index, (from, version));
        let begun = self.versions.partition_point(|it| it.0 <= saved);
        self.versions.drain(..begun.saturating_sub(1));
        if self.versions.len() > VERSIONS_MAX {
            self.versions[1].1 = None;
            self.versions.remove(2);
        }
    }

    /// How an export at `place` names the file at `path`, if its contents there are known.
    pub fn line(&self, path: &str, place: u64) -> Option<String> {
        match self.versions.iter().rfind(|it| it.0 <= place)?.1? {
            Version::Contents { len, hash } => Some(format!("{hash:032x} {len} {path}")),
            _ => None,
        }
    }
}

/// The reverse of [`Carried::line`].
pub(super) fn parse(line: &str) -> Option<(&str, Version)> {
    let mut words = line.splitn(3, ' ');
    let (hash, len) = (u128::from_str_radix(words.next()?, 16).ok()?, words.next()?.parse().ok()?);
    Some((words.next()?, Version::Contents { len, hash }))
}
