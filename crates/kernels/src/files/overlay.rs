//! Private copies of files, for code that runs again and must not change the real ones.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::{fs, io};

use stencil_paths::{Access, Answer, HASHED_BYTES_MAX};
use tempfile::TempDir;

/// Private copies are put on a disk with this much room, beyond the size of the first, if any has it.
const ROOM_BYTES: u64 = 256 << 20;
const ROOM_FILES: u64 = 1024;
const PREFIX: &str = ".stencil-copies-";

/// A temporary folder that stands for some paths, and for all that lies under them.
#[derive(Default)]
pub struct Overlay {
    root: Option<TempDir>,
    covered: BTreeSet<PathBuf>,
}

impl Overlay {
    /// What stands for `path`, if anything does.
    pub fn private(&self, path: &Path) -> Option<PathBuf> {
        path.ancestors().find(|it| self.covered.contains(*it))?;
        Some(self.root.as_ref()?.path().join(path.strip_prefix("/").ok()?))
    }

    /// The path for which `private` stands.
    pub fn real(&self, private: &Path) -> Option<PathBuf> {
        Some(Path::new("/").join(private.strip_prefix(self.root.as_ref()?).ok()?))
    }

    /// Makes `path` private, with nothing there yet.
    pub fn cover(&mut self, path: &Path) -> io::Result<PathBuf> {
        if self.root.is_none() {
            self.root = Some(folder_with_room(path)?);
        }
        self.covered.insert(path.into());
        let private = self.private(path).ok_or(io::ErrorKind::InvalidInput)?;
        private.parent().map(fs::create_dir_all).transpose()?;
        Ok(private)
    }

    /// Sends a change to a private copy, and all later calls on that path too. The paths among
    /// `originals` are found as they are there.
    pub fn answer(
        &mut self,
        access: Access,
        path: &Path,
        originals: Option<&Originals>,
    ) -> io::Result<Answer> {
        if self.private(path).is_none() {
            if let Some((outermost, source)) = originals.and_then(|it| it.outermost(path)) {
                copy_tree(&source, &self.cover(outermost)?)?;
            } else if access == Access::Adjust && path.is_dir() {
                // A folder is not worth a copy of all that it holds.
                let stand_in = self.cover(Path::new("/.stencil-folder"))?;
                return fs::create_dir_all(&stand_in).map(|()| Answer::Redirect(stand_in));
            } else if access == Access::Append || (access == Access::Replace && path.is_file()) {
                fs::write(self.cover(path)?, "")?;
            } else if access.is_change() && !(access == Access::MakeFolder && path.exists()) {
                copy_tree(path, &self.cover(path)?)?;
            }
        }
        Ok(self.private(path).map_or(Answer::Proceed, Answer::Redirect))
    }
}

/// A private folder for copies of `path` and others: under `TMPDIR`, in memory, or else beside it.
fn folder_with_room(path: &Path) -> io::Result<TempDir> {
    let wanted = ROOM_BYTES + path.metadata().map_or(0, |it| it.len());
    let room = |folder: &Path| {
        let disk = rustix::fs::statvfs(folder).ok();
        // Some file systems do not count their files.
        let disk = disk.filter(|it| it.f_files == 0 || it.f_favail >= ROOM_FILES);
        disk.map_or(0, |it| wanted.min(it.f_bavail.saturating_mul(it.f_frsize)))
    };
    let temporary = std::env::temp_dir();
    let mut parents = vec![&*temporary];
    if room(&temporary) < wanted {
        parents.push(Path::new("/dev/shm"));
        parents.extend(path.ancestors().skip(1).find(|it| it.is_dir()));
        parents.sort_by_cached_key(|it| Reverse(room(it)));
    }
    let make = |parent: &Path| private_folder(&parent.canonicalize()?);
    parents.iter().find_map(|it| make(it).ok()).map_or_else(|| make(&temporary), Ok)
}

/// A temporary folder in `parent` that no other account can enter. Its name makes it exempt.
pub fn private_folder(parent: &Path) -> io::Result<TempDir> {
    let private = fs::Permissions::from_mode(0o700);
    tempfile::Builder::new().prefix(PREFIX).permissions(private).tempdir_in(parent)
}

/// Frees the room of the private logs that this process has kept open beyond their overlays.
pub fn empty_orphans(is_log: impl Fn(&Path) -> bool) {
    let real = |descriptor: &Path| {
        let target = descriptor.read_link().ok()?;
        let (_, inside) = target.to_str()?.strip_suffix(" (deleted)")?.split_once(PREFIX)?;
        Some(PathBuf::from(&inside[inside.find('/')?..]))
    };
    let descriptors = fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    for log in descriptors.map(|it| it.path()).filter(|it| real(it).is_some_and(|it| is_log(&it))) {
        // Another thread may have closed the descriptor, and opened something else.
        if let Ok(file) = fs::File::options().write(true).custom_flags(libc::O_NONBLOCK).open(log)
            && real(format!("/proc/self/fd/{}", file.as_raw_fd()).as_ref())
                .is_some_and(|it| is_log(&it))
        {
            _ = file.set_len(0);
        }
    }
}

/// Copies what is at `from`, if anything, but for the files that `to` has already.
pub fn copy_tree(from: &Path, to: &Path) -> io::Result<()> {
    let Ok(status) = from.symlink_metadata() else { return Ok(()) };
    if status.is_dir() {
        fs::create_dir_all(to)?;
        let copy = |it: fs::DirEntry| copy_tree(&it.path(), &to.join(it.file_name()));
        from.read_dir()?.try_for_each(|entry| copy(entry?))
    } else if to.symlink_metadata().is_ok() || !from.is_file() {
        Ok(())
    } else {
        fs::copy(from, to).map(drop)
    }
}

/// The files that a task changes, as they were before it, so that it can be audited.
#[derive(Default)]
pub struct Originals {
    copies: Overlay,
    listed: BTreeSet<PathBuf>,
    has_given_up: bool,
}

impl Originals {
    pub fn note(&mut self, access: Access, path: &Path) {
        if access == Access::List {
            self.listed.insert(path.into());
        }
        let status = path.metadata().ok();
        let is_kept = match access {
            // A header is often written only if the log is new.
            Access::Append | Access::MakeFolder => status.is_none(),
            _ => access.is_change(),
        };
        if is_kept && !self.has_given_up && self.copies.private(path).is_none() {
            self.has_given_up = status.is_some_and(|it| it.is_dir() || it.len() > HASHED_BYTES_MAX)
                || self.copies.cover(path).and_then(|copy| copy_tree(path, &copy)).is_err();
        }
    }

    /// Notes that the task finds nothing at `path`, although later work has left something there.
    pub fn hide(&mut self, path: &Path) {
        self.has_given_up |= self.copies.cover(path).is_err();
    }

    pub fn give_up(&mut self) {
        self.has_given_up = true;
    }

    /// Whether another run can find all as the task did. A listing shows only the real files.
    pub fn are_complete(&self) -> bool {
        let mut folders = self.copies.covered.iter().filter_map(|it| it.parent());
        !self.has_given_up && !folders.any(|it| self.listed.contains(it))
    }

    /// The outermost path that holds `path` and has been kept, and its copy.
    fn outermost<'a>(&self, path: &'a Path) -> Option<(&'a Path, PathBuf)> {
        let outermost = path.ancestors().filter(|it| self.copies.covered.contains(*it)).last()?;
        Some((outermost, self.copies.private(outermost)?))
    }
}
