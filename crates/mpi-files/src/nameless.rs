//! Lets the ranks that share a removed file go on sharing it after a restore.
//!
//! Each image holds the file's contents. The first of those ranks to be restored gives them a name in
//! the attempt's stage, where the others find them. Ranks that were not restored, because only one
//! has moved, change to that file before they run on. An epoch later, the name is removed.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::store::{entries, if_there, unless};

pub(crate) const KIND: &str = "stencil_nameless";

/// The name on which all holders of a removed file agree, while no rank runs.
pub fn name_for(file: &File, status: &Metadata) -> io::Result<String> {
    let (system, inode, len) = (rustix::fs::fstatfs(file)?.f_type, status.ino(), status.len());
    Ok(format!("{KIND}-{system}-{inode}-{len}-{}.{}", status.mtime(), status.mtime_nsec()))
}

/// Whether a path is, or was, such a name.
pub fn is_stand_in(path: &Path) -> bool {
    path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(KIND.as_bytes()))
}

/// The names that one rank has made.
#[derive(Default)]
pub(crate) struct StandIns {
    new: Vec<PathBuf>,
    /// Other ranks look for these as the present epoch begins.
    offered: Vec<PathBuf>,
}

impl StandIns {
    /// Makes a file with these contents at `place`, unless another rank has.
    pub fn make(&mut self, place: &Path, contents: &[u8], rank: u32) -> io::Result<()> {
        if !place.exists() {
            let draft = place.with_file_name(format!("draft-{rank}"));
            File::create_new(&draft)?.write_all(contents)?;
            let made = fs::hard_link(&draft, place).map(|()| self.new.push(place.into()));
            fs::remove_file(draft).and(unless(ErrorKind::AlreadyExists, made))?;
        }
        Ok(())
    }

    pub fn on_epoch(&mut self) {
        for place in std::mem::replace(&mut self.offered, std::mem::take(&mut self.new)) {
            // It goes with the stage at the latest.
            _ = fs::remove_file(place);
        }
    }
}

pub(crate) fn list(stage: &Path) -> io::Result<Vec<PathBuf>> {
    Ok(if_there(entries(stage, KIND))?.into_iter().flatten().map(|it| it.1).collect())
}
