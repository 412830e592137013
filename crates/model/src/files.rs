//! What tasks have done with files, as workers report it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{KernelId, PartitionId, Serial};

/// What a path led to at some moment, in as much detail as its user saw.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Version {
    /// Nothing was there.
    Absent,
    /// A folder that was not listed.
    Folder,
    /// A file that was not read.
    File {
        /// Its length in bytes.
        len: u64,
    },
    /// A file that was read.
    Contents {
        /// Its length in bytes.
        len: u64,
        /// The hash of all those bytes.
        hash: u128,
    },
    /// A folder that was listed.
    Names {
        /// The hash of the names in it.
        hash: u128,
    },
    /// A file that was read, and is too large to hash.
    Large {
        /// Its length in bytes.
        len: u64,
        /// When it was last modified, in nanoseconds since 1970.
        modified_ns: i64,
    },
}

impl Version {
    /// Whether both can describe one state of a path. A mere look agrees with any contents of the
    /// same length.
    pub fn agrees_with(self, other: Self) -> bool {
        match (self, other) {
            (Self::File { len }, it) | (it, Self::File { len }) => it.file_len() == Some(len),
            (Self::Folder, Self::Names { .. }) | (Self::Names { .. }, Self::Folder) => true,
            _ => self == other,
        }
    }

    /// Whether it describes a file's contents.
    pub fn was_read(self) -> bool {
        matches!(self, Self::Contents { .. } | Self::Large { .. })
    }

    /// The length in bytes, if it describes a file.
    pub fn file_len(self) -> Option<u64> {
        match self {
            Self::File { len } | Self::Contents { len, .. } | Self::Large { len, .. } => Some(len),
            Self::Absent | Self::Folder | Self::Names { .. } => None,
        }
    }
}

/// How a task changed a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileChange {
    /// It only added to a log, which is a file that is opened to append.
    Appended {
        /// The log's length after the task.
        len: u64,
    },
    /// It made, replaced or updated it.
    Written,
    /// It made it, and removed it again.
    Temporary,
    /// It made a folder there, or tried to.
    MadeFolder,
    /// It removed it, or gave it another name.
    Removed,
}

impl FileChange {
    /// Whether no other task of the same launch may use the path.
    pub fn is_exclusive(self) -> bool {
        matches!(self, Self::Written | Self::Temporary | Self::Removed)
    }
}

/// One task's use of one path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileUse {
    /// The task's launch. The reference run has no serials, and gives the default.
    pub serial: Serial,
    /// Its kernel.
    pub kernel: KernelId,
    /// Its partition.
    pub partition: PartitionId,
    /// An absolute path, with the links among its folders resolved.
    pub path: String,
    /// What the task first found there, unless it changed that unseen.
    pub found: Option<Version>,
    /// What the task did to it.
    pub change: Option<FileChange>,
    /// What the task left there, if it wrote or removed a file.
    pub left: Option<Version>,
    /// The key of the set-up call that used it, if the task's own kernel did not.
    pub set_up: Option<u64>,
    /// What was there before. Only workers of formats 4 and 5 reported it.
    #[serde(default, deserialize_with = "stencil_formats::since::<4, _, _>")]
    pub prior: Option<Prior>,
    /// Whether the task was held to the rule that a name which the job has read never changes.
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    pub is_write_once: bool,
}

/// How a task or a script would break the rule for files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Breach {
    /// It changes or renames a file without writing it whole.
    Updates,
    /// A task removes what it has not made.
    Removes,
    /// It changes a name that the job has read.
    ChangesRead,
    /// It makes or removes a name in a folder that the job has listed.
    ChangesListed,
    /// A task replaces a log, which other processes may have open.
    ReplacesLog,
    /// It reads a log.
    ReadsLog,
}

impl Breach {
    /// What is done to `path`, why that is refused, and the remedy.
    pub fn at(self, path: &str) -> String {
        match self {
            Self::Updates => format!(
                "changes `{path}` in place or renames it, which work that is run again would do \
                 twice. Write each file whole, and give each version of a file a name of its own; \
                 or use `job.output`. In Fortran, open it with status=\"replace\""
            ),
            Self::Removes => format!(
                "removes `{path}`, which a task that is run again would then miss. Let the script \
                 remove it, or give each version of a file a name of its own"
            ),
            Self::ChangesRead => format!(
                "changes `{path}`, which the job has read or looked for, so work that is run again would find \
                 another version. Give each version of a file a name of its own, and remove files \
                 only once the job has ended; or keep the data in a field or a `State`"
            ),
            Self::ChangesListed => format!(
                "makes or removes `{path}` in a folder that the job has listed, so work that is \
                 run again would find other names. Write to another folder, or open files by name"
            ),
            Self::ReplacesLog => format!(
                "replaces `{path}`, which is a log that other processes may still add to. Only add \
                 to it, or give each version of a file a name of its own"
            ),
            Self::ReadsLog => format!(
                "reads `{path}`, which is a log, and work that is run again repeats its lines \
                 there. Read it once the job has ended, or give each step's file a name of its own"
            ),
        }
    }
}

/// How a path stood before a task, which shows whether a rollback has put it back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prior {
    /// So many of the path's first bytes name the folder in which the job keeps its notes of it.
    pub store_at: u32,
    /// Equal for tasks that must see the same file, as those on two machines' own disks need not.
    /// There is none for a file that can also be changed under another name.
    pub view: Option<u64>,
    /// What was there, unless the task replaced it unseen.
    pub version: Option<Version>,
    /// Whether an earlier attempt's notes were found in that folder.
    pub has_found_notes: bool,
    /// Whether later steps, whose notes are gone, may have changed it.
    pub may_be_ahead: bool,
    /// Whether it is a log that a rollback could not cut back.
    pub has_repeats: bool,
}

/// What an attempt must know of its predecessors' changes to files.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Undoing {
    /// The folders in which a job of format 4 or 5 kept copies of files.
    pub folders: BTreeSet<String>,
    /// Unused, but a part of those formats.
    held: Vec<String>,
    /// The tasks before this place have published their files.
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    pub committed: u64,
}

impl FileUse {
    /// Whether it adds nothing to `uses`, since two partitions have made the same read there.
    pub fn is_covered_by(&self, uses: &[Self]) -> bool {
        let facts = |it: &Self| (it.serial, it.found, it.change, it.set_up);
        let is_alike = |it: &&Self| facts(it) == facts(self) && it.path == self.path;
        self.change.is_none() && uses.iter().filter(is_alike).nth(1).is_some()
    }

    /// The length of a log before and after the task, if that only added to it.
    pub fn log_lengths(&self) -> Option<(u64, u64)> {
        let Some(FileChange::Appended { len }) = self.change else { return None };
        Some((self.prior.and_then(|it| it.version?.file_len()).unwrap_or(0), len))
    }

    /// Whether the outcome depends on which comes first, this change or `other`'s use of the path.
    fn disturbs(&self, other: &Self) -> bool {
        match self.change {
            Some(FileChange::Appended { .. }) => other.found.is_some(),
            change => change.is_some_and(FileChange::is_exclusive),
        }
    }
}

/// Two tasks of one launch whose uses of files depend on which of them runs first.
#[derive(Clone, Copy, Debug)]
pub struct Conflict<'a> {
    /// A change.
    pub writer: &'a FileUse,
    /// Another partition's use of the same path, or its listing of the folder.
    pub other: &'a FileUse,
}

impl std::fmt::Display for Conflict<'_> {
    /// Gives the reason for which the kernel is refused, and the remedy.
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { writer, other } = self;
        let (path, first, second) = (&writer.path, writer.partition, other.partition);
        let (deed, remedy) = match other.change {
            _ if other.path != writer.path => ("lists its folder", "write to another folder"),
            Some(change) if change.is_exclusive() => {
                ("does so too", "put the partition in the file's name, or use `job.output`")
            }
            _ => ("uses it", "put the partition in the file's name, or write it in another launch"),
        };
        write!(
            out,
            "partition {first} writes `{path}`, and partition {second} {deed}, but the tasks of a \
             launch run in no fixed order; {remedy}"
        )
    }
}

/// The first conflict among `uses`, which may belong to several launches.
pub fn conflict(uses: &[FileUse]) -> Option<Conflict<'_>> {
    let (mut by_path, mut listings) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
    for it in uses {
        by_path.entry((it.serial, &*it.path)).or_default().push(it);
        if let Some(Version::Names { .. }) = it.found {
            listings.entry((it.serial, &*it.path)).or_default().push(it);
        }
    }
    // Thousands of tasks may add to one log, and only those that look at it need be compared.
    for group in by_path.values_mut() {
        group.sort_by_key(|it| it.found.is_none());
    }
    uses.iter().filter(|it| it.change.is_some()).find_map(|writer| {
        let same = by_path[&(writer.serial, &*writer.path)].iter();
        let folder = writer.path.rsplit_once('/').map_or("", |(folder, _)| folder);
        let is_written = writer.change.is_some_and(FileChange::is_exclusive);
        let listers = listings.get(&(writer.serial, folder)).filter(|_| is_written);
        let mut disturbed =
            same.take_while(|it| writer.disturbs(it)).chain(listers.into_iter().flatten());
        let other = disturbed.find(|it| it.partition != writer.partition)?;
        Some(Conflict { writer, other })
    })
}

/// Which permissions a user's new files lack, and who that user is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Umask {
    /// The umask itself.
    pub bits: u32,
    /// The account's number.
    pub user: u32,
    /// Those of its groups.
    pub groups: Vec<u32>,
}

/// Where a task stands among its job's attempts and launches. The rule for files needs this, since
/// the task may be run again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lineage {
    /// Tells its job from every other, in any cluster.
    pub job: u64,
    /// Grows with each rollback.
    pub attempt: u32,
    /// Which run of a launch it belongs to.
    pub serial: Serial,
}

#[cfg(test)]
mod tests {
    use super::FileChange::*;
    use super::*;

    const READ: Option<Version> = Some(Version::Contents { len: 1, hash: 2 });
    const LOGGED: Option<FileChange> = Some(Appended { len: 1 });

    fn used(id: u32, path: &str, found: Option<Version>, change: Option<FileChange>) -> FileUse {
        let (serial, kernel, partition) = (Serial::default(), KernelId(0), PartitionId(id));
        FileUse {
            serial,
            kernel,
            partition,
            path: path.into(),
            found,
            change,
            left: None,
            set_up: None,
            prior: None,
            is_write_once: true,
        }
    }

    #[test]
    fn uses_conflict_only_if_their_order_matters() {
        let cases = [
            ((None, Some(Written)), (None, Some(Written)), true),
            ((None, Some(Temporary)), (None, Some(Temporary)), true),
            ((READ, None), (None, Some(Written)), true),
            ((None, LOGGED), (None, Some(Written)), true),
            ((None, LOGGED), (READ, None), true),
            ((None, LOGGED), (None, LOGGED), false),
            ((None, Some(MadeFolder)), (Some(Version::Folder), None), false),
            ((READ, None), (READ, None), false),
        ];
        for (one, other, is_conflict) in cases {
            let mut uses = [used(0, "/a/b", one.0, one.1), used(1, "/a/b", other.0, other.1)];
            assert_eq!(conflict(&uses).is_some(), is_conflict, "{uses:?}");
            uses[1].serial.launch += 1;
            assert!(conflict(&uses).is_none());
        }
    }

    #[test]
    fn a_listing_conflicts_with_another_partitions_file_in_that_folder() {
        let listed = |id, path| used(id, path, Some(Version::Names { hash: 0 }), None);
        let written = used(0, "/a/b", None, Some(Written));
        assert!(conflict(&[written.clone(), listed(1, "/a")]).is_some());
        assert!(conflict(&[written, listed(0, "/a"), listed(1, "/c")]).is_none());
    }
}
