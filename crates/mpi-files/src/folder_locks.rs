//! Keeps ranks from adding names to a folder while another removes it.
//!
//! A lock is a name in the attempt's [stage](crate::stage), so it ends with the attempt. While it is
//! shared, it is a folder with an entry for each holder. One that is held alone is a link to nothing.
//! A file server makes each change between the two in one step.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::time::Duration;

use stencil_paths::stores::name_for;

use crate::store::unless;

/// How often a rank looks whether another has finished a change.
pub const POLL: Duration = Duration::from_millis(1);

/// One process's use of the locks in a stage.
pub struct FolderLocks<'a> {
    stage: &'a Path,
    /// No two processes that run at once have the same. So a lock that names it is its own, or was
    /// left by a process that is dead.
    user: String,
}

/// A lock is held until this is dropped.
pub struct Held(PathBuf);

impl Drop for Held {
    fn drop(&mut self) {
        // It has gone already if the attempt is over, or if this process held it twice.
        _ = fs::remove_file(&self.0);
    }
}

impl<'a> FolderLocks<'a> {
    pub fn new(stage: &'a Path, user: u32) -> Self {
        Self { stage, user: format!("user-{user}") }
    }

    /// Keeps the folder that holds `path` from being removed.
    pub fn around(&self, path: &Path) -> io::Result<Held> {
        let lock = self.lock_of(path.parent().unwrap_or(path));
        let entry = lock.join(&self.user);
        while let Err(error) = unless(ErrorKind::AlreadyExists, symlink("-", &entry)) {
            unless(ErrorKind::NotFound, Err(error))?;
            if let Err(error) = fs::create_dir(&lock) {
                unless(ErrorKind::AlreadyExists, Err(error))?;
                self.drop_stale(&lock);
                std::thread::sleep(POLL);
            }
        }
        Ok(Held(entry))
    }

    /// Keeps names from being added to `folder`. Returns nothing if another rank holds its lock.
    pub fn try_exclusive(&self, folder: &Path) -> io::Result<Option<Held>> {
        let lock = self.lock_of(folder);
        self.drop_stale(&lock);
        _ = fs::remove_dir(&lock);
        match symlink(&self.user, &lock) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(None),
            made => made.map(|()| Some(Held(lock))),
        }
    }

    /// A rollback that is run again may find the locks of its first run.
    fn drop_stale(&self, lock: &Path) {
        let is_own = lock.read_link().is_ok_and(|it| it == Path::new(&self.user));
        _ = fs::remove_file(if is_own { lock.into() } else { lock.join(&self.user) });
    }

    fn lock_of(&self, folder: &Path) -> PathBuf {
        self.stage.join(format!("folder-{}", name_for(folder)))
    }
}
