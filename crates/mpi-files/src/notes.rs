//! Reads what ranks have noted in some periods.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Result;
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};
use stencil_model::files::Version;

use crate::store::{self, Original, entries, read_note};

/// What is known of a file that a period has kept.
#[derive(Default)]
pub struct History {
    /// A hard link to it.
    pub place: PathBuf,
    /// The user's copy, which takes its place because it is damaged.
    pub substitute: Option<PathBuf>,
    /// The earliest copy of each block that was overwritten.
    pub blocks: BTreeMap<u64, PathBuf>,
    /// The earliest note of its [checksum](crate::sums).
    pub sum: Option<PathBuf>,
    pub is_changed: bool,
    /// The period's folder in which a rank last began to write to it.
    pub last_written: PathBuf,
    /// Whether it cannot be mended in place, as when a process that was writing to it may be alive.
    pub needs_copy: bool,
}

/// Histories by store and inode.
pub type Histories = BTreeMap<(PathBuf, u64), History>;

/// The earliest note of each thing in some periods.
#[derive(Default)]
pub struct Notes {
    /// Each with its store.
    pub names: BTreeMap<PathBuf, (PathBuf, Original)>,
    pub inputs: BTreeMap<PathBuf, Version>,
    /// The [turns](crate::inputs::turns) on the ways to inputs.
    pub turns: BTreeMap<PathBuf, Version>,
    pub files: Histories,
    /// The outputs that a resume does without.
    pub archived: Vec<PathBuf>,
}

impl Notes {
    pub fn add_period(&mut self, folder: &Path) -> Result<()> {
        for (kind, seen) in [("input", &mut self.inputs), ("turn", &mut self.turns)] {
            for (_, place) in entries(folder, kind)? {
                // An earlier period's output is no input.
                if let Some((path, version)) = read_note(&place)?
                    && !self.names.contains_key(&path)
                {
                    seen.entry(path).or_insert(version);
                }
            }
        }
        for part in store::parts(folder)? {
            let root = part.parent().unwrap_or(&part);
            for (_, place) in entries(&part, "name")? {
                if let Some((path, original)) = read_note(&place)? {
                    self.names.entry(path).or_insert((root.into(), original));
                }
            }
            for ([inode, ..], place) in entries(&part, "file")? {
                self.history(&part, inode).place = place;
            }
            self.add_writes(&part)?;
        }
        Ok(())
    }

    /// Adds what one part of a period says of the contents of files.
    pub fn add_writes(&mut self, part: &Path) -> Result<()> {
        let this_machine = store::this_machine()?;
        for ([inode, index, _], place) in entries(part, "block")? {
            self.history(part, inode).blocks.entry(index).or_insert(place);
        }
        for ([inode, ..], place) in entries(part, "sum")? {
            self.history(part, inode).sum.get_or_insert(place);
        }
        for ([inode, machine, pid], _) in entries(part, "writer")? {
            let is_gone = |pid| test_kill_process(pid) == Err(Errno::SRCH);
            let pid = pid.try_into().ok().and_then(Pid::from_raw);
            let has_ended = machine == this_machine && pid.is_some_and(is_gone);
            let history = self.history(part, inode);
            (history.is_changed, history.last_written) = (true, part.into());
            history.needs_copy |= !has_ended;
        }
        Ok(())
    }

    fn history(&mut self, part: &Path, inode: u64) -> &mut History {
        self.files.entry((part.parent().unwrap_or(part).into(), inode)).or_default()
    }
}
