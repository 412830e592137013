//! Changes names in such a way that the file system itself refuses a lost attempt's late calls.
//!
//! The client of a file server follows a path first, and then sends its request, which may arrive at
//! any later time. So no check on the client can stop it. But a request names its folders, and the
//! server refuses it if one has gone. Each change of a name is therefore a rename or a link into or
//! out of the attempt's *stage*, a folder that the next attempt removes before it undoes anything.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;
use stencil_paths::stores::name_for;

use crate::store::{Store, entries, if_there, make_folder, place_of_file, unless};

/// How often a rank looks whether another has finished a change.
pub const POLL: Duration = Duration::from_millis(1);

/// One process's use of its attempt's stage on one file system. Its errors are those that the plain
/// calls would have given.
pub struct Stage<'a> {
    store: &'a Store,
    folder: PathBuf,
    /// No two processes that run at once have the same.
    user: u32,
}

impl<'a> Stage<'a> {
    /// Makes the stage in the store `root`, unless it is there.
    pub fn open(store: &'a Store, root: &Path, user: u32) -> anyhow::Result<Self> {
        let folder = folder(store, root);
        if !folder.is_dir() {
            make_folder(&folder)?;
        }
        // If the gate is still open, then the next attempt will find the folder.
        store.check_gate().map(|()| Self { store, folder, user })
    }

    fn slot(&self) -> PathBuf {
        self.folder.join(format!("slot-{}", self.user))
    }

    /// Removes a file, or a folder that holds nothing but drafts.
    pub fn remove(&self, path: &Path) -> io::Result<()> {
        let is_folder = path.symlink_metadata()?.is_dir();
        if is_folder && fs::read_dir(path)?.any(|it| !it.is_ok_and(|it| is_draft(self.store, &it)))
        {
            return Err(Errno::NOTEMPTY.into());
        }
        fs::rename(path, self.slot())?;
        if is_folder { fs::remove_dir_all(self.slot()) } else { fs::remove_file(self.slot()) }
    }

    pub fn rename(&self, old: &Path, new: &Path, flags: RenameFlags) -> io::Result<()> {
        fs::rename(old, self.slot())?;
        renameat_with(CWD, self.slot(), CWD, new, flags)
            .or_else(|error| fs::rename(self.slot(), old).and(Err(error.into())))
    }

    /// Puts what `make` makes in the place of whatever is at `path`.
    pub fn replace(
        &self,
        path: &Path,
        make: impl FnOnce(&Path) -> io::Result<()>,
    ) -> io::Result<()> {
        unless(ErrorKind::NotFound, fs::remove_file(self.slot()))?;
        make(&self.slot()).and_then(|()| fs::rename(self.slot(), path))
    }

    /// Gives the free name `path` to what `make` makes. That is first a hidden draft in the same
    /// folder, from which it inherits its group, its access list and its stripes.
    pub fn create(
        &self,
        path: &Path,
        make: impl FnOnce(&Path) -> io::Result<()>,
    ) -> io::Result<()> {
        let name = format!("{}{}-{}", draft_prefix(self.store), self.store.attempt, self.user);
        let draft = self.store.gated(&path.with_file_name(name));
        make(&draft)?;
        let status = draft.symlink_metadata()?;
        // Under this name, other ranks do not take it for a hard link of the user's.
        let staged = place_of_file(&self.folder, status.ino());
        fs::rename(draft, &staged)?;
        if status.is_dir() {
            return self.place_folder(&staged, path).inspect_err(|_| _ = fs::remove_dir(&staged));
        }
        let placed = fs::hard_link(&staged, path);
        fs::remove_file(staged).and(placed)
    }

    /// A rename would replace another rank's empty folder, and NFS has no flag to forbid that.
    fn place_folder(&self, staged: &Path, path: &Path) -> io::Result<()> {
        let lock = self.folder.join(format!("lock-{}", name_for(path)));
        while let Err(error) = symlink("-", &lock) {
            if error.kind() != ErrorKind::AlreadyExists || path.symlink_metadata().is_ok() {
                return Err(error);
            }
            std::thread::sleep(POLL);
        }
        // NFS refreshes what it knows of a folder when that is opened.
        _ = path.parent().map(fs::File::open);
        let placed = match path.symlink_metadata() {
            Ok(_) => Err(Errno::EXIST.into()),
            Err(_) => fs::rename(staged, path),
        };
        fs::remove_file(lock).and(placed)
    }
}

/// The attempt's stage in the store `root`, by way of its gate.
pub fn folder(store: &Store, root: &Path) -> PathBuf {
    store.gated(&root.join(format!("stage-{}", store.attempt)))
}

/// Removes the stages of earlier attempts, whose gates must be closed.
pub fn close_earlier(store: &Store) -> io::Result<()> {
    for root in store.roots()? {
        let stages = if_there(entries(&root, "stage"))?.unwrap_or_default();
        for (_, stage) in stages.iter().filter(|it| it.0[0] < store.attempt) {
            while let Err(error) = if_there(fs::remove_dir(stage)) {
                unless(ErrorKind::DirectoryNotEmpty, Err(error))?;
                for entry in if_there(fs::read_dir(stage))?.into_iter().flatten() {
                    // NFS would keep a file that is open in the folder from which it was removed.
                    let inside = entry?.path();
                    let outside = root.join(format!("litter-{}", name_for(&inside)));
                    if_there(fs::rename(inside, &outside))?;
                    _ = fs::remove_file(&outside).or_else(|_| fs::remove_dir_all(&outside));
                }
            }
        }
    }
    Ok(())
}

/// Removes the drafts that earlier attempts have left in a folder.
pub fn remove_drafts(store: &Store, folder: &Path) {
    let inside = fs::read_dir(store.gated(folder)).into_iter().flatten().flatten();
    for draft in inside.filter(|it| is_draft(store, it)).map(|it| it.path()) {
        _ = fs::remove_file(&draft).or_else(|_| fs::remove_dir(&draft));
    }
}

fn draft_prefix(store: &Store) -> String {
    format!(".stencil-new-{:016x}-", store.job)
}

fn is_draft(store: &Store, entry: &fs::DirEntry) -> bool {
    entry.file_name().as_encoded_bytes().starts_with(draft_prefix(store).as_bytes())
}
