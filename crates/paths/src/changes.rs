//! The marks that tasks leave before their job first changes a file.
//!
//! An export cannot name what happens after it. So these marks outlast their job, and show a resume
//! what was there. Each path has one small file of them, on its own file system.

use std::fs::{self, DirBuilder};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use stencil_durable::{Draft, seal, sync_changes, unseal};
use stencil_model::files::Version;

use crate::stores::name_for;

/// A path keeps only the newest.
const KEPT_MAX: usize = 16;

/// How a job has changed a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ChangeKind {
    /// A task has made, replaced or updated the file.
    Write,
    /// A task has added to it.
    Addition,
    /// A task has removed it, or given it another name.
    Removal,
    /// The driver has changed it, or has heard of an update whose task left no mark.
    Stated,
}

/// A job's first change of a path, or its first removal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FirstChange {
    /// The job's incarnation.
    pub job: u64,
    /// The place in its record.
    pub place: u64,
    /// What was done.
    pub kind: ChangeKind,
    /// What was there.
    pub before: Version,
    /// Whether the task had asked for the file first.
    pub has_looked: bool,
    /// Whether it had read it too.
    pub has_read: bool,
    /// Whether the file was older than the task's attempt.
    pub is_older: bool,
}

impl FirstChange {
    /// Whether it is of this job, and no removal.
    pub fn is_first_of(&self, job: u64) -> bool {
        self.job == job && self.kind != ChangeKind::Removal
    }

    fn words(&self) -> [u64; 8] {
        let (shape, len, detail) = match self.before {
            Version::File { len } => (1, len, 0),
            Version::Contents { len, hash } => (2, len, hash),
            Version::Large { len, modified_ns } => (3, len, modified_ns as u128),
            _ => (0, 0, 0),
        };
        let flags = [self.is_older, self.has_read, self.has_looked];
        let flags = flags.into_iter().fold(0, |all, it| all << 1 | u64::from(it));
        let (low, high) = (detail as u64, (detail >> 64) as u64);
        [self.job, self.place, self.kind as u64, flags, shape, len, low, high]
    }

    fn parse(bytes: &[u8]) -> Option<Self> {
        use ChangeKind::*;
        let words: [[u8; 8]; 8] = bytes.as_chunks().0.try_into().ok()?;
        let [job, place, kind, flags, shape, len, low, high] = words.map(u64::from_le_bytes);
        let before = match shape {
            1 => Version::File { len },
            2 => Version::Contents { len, hash: u128::from(high) << 64 | u128::from(low) },
            3 => Version::Large { len, modified_ns: low as i64 },
            _ => Version::Absent,
        };
        let kind = *[Write, Addition, Removal, Stated].get(kind as usize)?;
        let [has_looked, has_read, is_older] = [1, 2, 4].map(|bit| flags & bit != 0);
        Some(Self { job, place, kind, before, has_looked, has_read, is_older })
    }
}

/// The marks of one path.
pub struct FirstChanges {
    file: PathBuf,
    /// The oldest comes first.
    pub all: Vec<FirstChange>,
}

impl FirstChanges {
    /// Reads those of `path` from the user's `store` of marks.
    pub fn load(store: &Path, path: &Path) -> Self {
        let file = store.join("replaced").join(name_for(path)).with_extension("changes");
        let bytes = fs::read(&file).unwrap_or_default();
        let mut rest = &bytes[..];
        let all = std::iter::from_fn(|| FirstChange::parse(unseal(&mut rest)?)).collect();
        Self { file, all }
    }

    /// Whether they have this job's first removal, or else its first other change.
    pub fn has(&self, job: u64, is_removal: bool) -> bool {
        self.all.iter().any(|it| it.job == job && (it.kind == ChangeKind::Removal) == is_removal)
    }

    /// Adds one, durably.
    pub fn save_with(mut self, change: FirstChange) -> io::Result<()> {
        if let Some(folder) = self.file.parent().filter(|it| !it.exists()) {
            DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
            sync_changes(folder.ancestors().take(2))?;
        }
        self.all.push(change);
        let kept = &self.all[self.all.len().saturating_sub(KEPT_MAX)..];
        let sealed = |it: &FirstChange| seal(it.words().map(u64::to_le_bytes).as_flattened());
        let draft = Draft::new(&self.file, 0o600)?;
        draft.file().write_all(&Vec::from_iter(kept.iter().flat_map(sealed)))?;
        draft.replace()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_newest_marks_are_read_as_they_were_written() {
        let (store, path) = (tempfile::tempdir().unwrap(), Path::new("/a/b"));
        let versions = [
            Version::Absent,
            Version::File { len: 1 },
            Version::Contents { len: 2, hash: u128::MAX - 5 },
            Version::Large { len: 3, modified_ns: -4 },
        ];
        let all = Vec::from_iter((0..20).map(|job: u64| FirstChange {
            job,
            place: job + 1,
            kind: if job < 9 { ChangeKind::Addition } else { ChangeKind::Stated },
            before: versions[job as usize % 4],
            has_looked: job & 1 > 0,
            has_read: job & 2 > 0,
            is_older: job & 4 > 0,
        }));
        all.iter().for_each(|it| FirstChanges::load(store.path(), path).save_with(*it).unwrap());
        assert_eq!(FirstChanges::load(store.path(), path).all, all[20 - KEPT_MAX..]);
    }
}
