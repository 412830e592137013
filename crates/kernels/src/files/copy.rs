//! One copy of what was at a path: a file, a link, a folder or nothing.

use std::ffi::OsString;
use std::fs::{self, File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use stencil_model::Serial;
use stencil_paths::Gate;
use tempfile::NamedTempFile;

#[derive(Serialize, Deserialize)]
pub enum Original {
    Absent,
    Folder { mode: u32 },
    Link(OsString),
    File { len: u64, mode: u32, inode: u64, modified: SystemTime },
}

/// A copy ends with this, and then with this one's length in two bytes. A file's contents come
/// first, so that a file system can share their blocks.
#[derive(Serialize, Deserialize)]
pub struct Trailer {
    pub path: OsString,
    /// The launch that went on to change the path.
    pub serial: Serial,
    pub original: Original,
}

pub struct Copy {
    pub place: PathBuf,
    pub trailer: Trailer,
}

impl Copy {
    /// Copies what is at `path` to a `place` in `store`. Returns false if another task has done so.
    pub fn make(path: &Path, serial: Serial, store: &Path, place: &Path) -> io::Result<bool> {
        let mut draft = NamedTempFile::new_in(store)?;
        let original = match path.symlink_metadata() {
            // A file that a server fails to show is not absent, and a rollback must not remove it.
            Err(error) if is_failure_of_disk(&error) => return Err(error),
            Err(_) => Original::Absent,
            Ok(it) if it.is_dir() => Original::Folder { mode: it.mode() },
            Ok(it) if it.is_symlink() => Original::Link(path.read_link()?.into()),
            Ok(it) => {
                let len = io::copy(&mut File::open(path)?, draft.as_file_mut())?;
                Original::File { len, mode: it.mode(), inode: it.ino(), modified: it.modified()? }
            }
        };
        let trailer = Trailer { path: path.into(), serial, original };
        let bytes = postcard::to_stdvec(&trailer).map_err(io::Error::other)?;
        draft.write_all(&[&bytes[..], &(bytes.len() as u16).to_le_bytes()].concat())?;
        if matches!(trailer.original, Original::File { .. }) {
            draft.as_file().sync_data()?;
        }
        publish(draft, place)
    }

    /// Finds the copy at `place`. A loss of power can empty one that holds no file.
    pub fn open(place: PathBuf) -> io::Result<Option<Self>> {
        let file = match File::open(&place) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let Some(end) = file.metadata()?.len().checked_sub(2) else { return Ok(None) };
        let mut len = [0; 2];
        file.read_exact_at(&mut len, end)?;
        let mut bytes = vec![0; u16::from_le_bytes(len).into()];
        let damaged = || io::Error::other(format!("its copy `{}` is damaged", place.display()));
        let start = end.checked_sub(bytes.len() as u64).ok_or_else(damaged)?;
        file.read_exact_at(&mut bytes, start)?;
        let is_whole = |it: &Trailer| match it.original {
            Original::File { len, .. } => len == start,
            _ => start == 0,
        };
        let trailer = postcard::from_bytes(&bytes).ok().filter(is_whole);
        Ok(Some(Self { trailer: trailer.ok_or_else(damaged)?, place }))
    }

    /// Gives the copy at `place` the time of its file as a task has left it, or none while a task
    /// is changing the file.
    pub fn set_time(place: &Path, time: Option<SystemTime>) -> io::Result<()> {
        File::open(place)?.set_modified(time.unwrap_or(UNIX_EPOCH))
    }

    /// Whether a task or a rollback has begun to change the file of the copy at `place`, and has not
    /// ended. If its process lives, that may have the file open.
    pub fn has_writer(place: &Path) -> bool {
        place.metadata().and_then(|it| it.modified()).ok().is_none_or(|it| it == UNIX_EPOCH)
    }

    pub fn path(&self) -> &Path {
        self.trailer.path.as_ref()
    }

    /// Whether something other than a task has written the file that is at its path now.
    pub fn is_superseded(&self) -> bool {
        let time =
            |at: &Path| at.symlink_metadata().ok().filter(|it| it.is_file())?.modified().ok();
        let times = time(&self.place).zip(time(self.path()));
        times.is_some_and(|(left, now)| left != UNIX_EPOCH && left != now)
    }

    /// If the file `has_writer`, it is replaced by another, so that late writes reach one with no name.
    pub fn put_back(&self, gate: &Gate, has_writer: bool) -> io::Result<()> {
        let (real, original) = (self.path(), &self.trailer.original);
        let (folder, now) = (real.parent().unwrap_or(real), real.symlink_metadata().ok());
        let path = &gate.to(real);
        // The same file is otherwise rewritten in place, so that its other names and its readers
        // follow. Any other may be a hard link to a file that no task has changed.
        let same = now.as_ref().filter(|it| {
            it.is_file() && matches!(*original, Original::File { inode, .. } if inode == it.ino())
        });
        if has_writer && same.is_some_and(|it| it.nlink() > 1) {
            return Err(unfenceable(real, "has other hard links"));
        }
        let is_reused = same.is_some() && !has_writer && is_writable(real);
        if !is_reused && now.is_some_and(|it| !it.is_dir()) {
            fs::remove_file(path)?;
        }
        if !matches!(original, Original::Absent) {
            gate.make_folders(folder, 0o777)?;
        }
        // Only an owner may set permissions, or the time by which a huge file is known.
        match *original {
            Original::Absent => Ok(()),
            Original::Folder { mode } => gate
                .make_folders(real, 0o777)
                .map(|()| _ = fs::set_permissions(path, Permissions::from_mode(mode))),
            Original::Link(ref target) => symlink(target, path),
            Original::File { len, mode, modified, .. } => {
                let fill = |mut file: &File| {
                    io::copy(&mut File::open(&self.place)?.take(len), &mut file)?;
                    _ = file.set_permissions(Permissions::from_mode(mode));
                    _ = file.set_modified(modified);
                    file.sync_data()
                };
                if is_reused || path.is_dir() {
                    return fill(&File::create(path)?);
                }
                let draft = NamedTempFile::with_prefix_in(".stencil-draft-", gate.to(folder))?;
                fill(draft.as_file())?;
                publish(draft, path).map(drop)
            }
        }
    }
}

pub fn is_writable(path: &Path) -> bool {
    rustix::fs::access(path, rustix::fs::Access::WRITE_OK).is_ok()
}

/// The refusal of a file that cannot be replaced by a copy, for the reason `why`.
pub fn unfenceable(path: &Path, why: &str) -> io::Error {
    super::refusal::refusal(format!(
        "it changes `{}` in place, but that file {why}, so a rollback cannot take it from a lost \
         worker that still has it open; use a copy of the file, in a folder that you can write",
        path.display()
    ))
}

fn is_failure_of_disk(error: &io::Error) -> bool {
    let of_paths = [libc::ENOENT, libc::ENOTDIR, libc::EACCES, libc::ENAMETOOLONG, libc::ELOOP];
    error.raw_os_error().is_none_or(|it| !of_paths.contains(&it))
}

/// Returns false if the name is taken.
fn publish(draft: NamedTempFile, path: &Path) -> io::Result<bool> {
    match draft.persist_noclobber(path) {
        Err(failure) if failure.error.kind() == io::ErrorKind::AlreadyExists => Ok(false),
        // Some file systems have neither hard links nor a rename that spares its target.
        Err(failure) => failure.file.persist(path).map(|_| true).map_err(|it| it.error),
        Ok(_) => Ok(true),
    }
}
