//! One copy of what was at a path: a file, a link, a folder or nothing.

use std::ffi::OsString;
use std::fs::{self, File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use stencil_durable::{seal, sync_if_stored, unseal};
use stencil_model::Serial;
use stencil_model::files::Version;
use stencil_paths::{Gate, Versions};
use tempfile::NamedTempFile;

use super::refusal::refusal;

/// Set in the length of a sealed trailer. The copies of clusters of format 3 have plain ones.
pub const IS_SEALED: u16 = 1 << 15;

#[derive(Serialize, Deserialize)]
pub enum Original {
    Absent,
    Folder {
        mode: u32,
    },
    Link(OsString),
    File {
        len: u64,
        mode: u32,
        inode: u64,
        modified: SystemTime,
    },
    /// Only those of a file or a folder. It has no time if the task had written to it already.
    Attributes {
        mode: u32,
        len: u64,
        modified: Option<SystemTime>,
    },
}

/// A copy ends with this and the hash of its contents, sealed, and then with their length in two
/// bytes. A file's contents come first, so that a file system can share their blocks.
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
    contents: Option<Version>,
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
        Self::finish(draft, &Trailer { path: path.into(), serial, original }, place)
    }

    /// Ends a `draft` that holds the contents, if any, and gives it its `place`, durably.
    pub fn finish(mut draft: NamedTempFile, trailer: &Trailer, place: &Path) -> io::Result<bool> {
        let contents = Versions::hash(draft.reopen()?)?;
        let bytes = seal(&postcard::to_stdvec(&(trailer, contents)).map_err(io::Error::other)?);
        draft.write_all(&[&bytes[..], &(bytes.len() as u16 | IS_SEALED).to_le_bytes()].concat())?;
        draft.as_file().sync_data()?;
        let is_made = publish(draft, place)?;
        place.parent().map_or(Ok(()), sync_if_stored).map(|()| is_made)
    }

    /// Finds the copy at `place`.
    pub fn open(place: PathBuf) -> io::Result<Option<Self>> {
        let file = match File::open(&place) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let end = file.metadata()?.len().checked_sub(2).ok_or_else(|| damaged(&place))?;
        let mut len = [0; 2];
        file.read_exact_at(&mut len, end)?;
        let len = u16::from_le_bytes(len);
        let mut bytes = vec![0; (len & !IS_SEALED).into()];
        let start = end.checked_sub(bytes.len() as u64).ok_or_else(|| damaged(&place))?;
        file.read_exact_at(&mut bytes, start)?;
        let read = if len & IS_SEALED == 0 {
            postcard::from_bytes(&bytes).ok().map(|trailer| (trailer, None))
        } else {
            let read = unseal(&mut &bytes[..]).and_then(|it| postcard::from_bytes(it).ok());
            read.map(|(trailer, contents)| (trailer, Some(contents)))
        };
        let is_whole = |(it, _): &(Trailer, _)| match it.original {
            Original::File { len, .. } => len == start,
            _ => start == 0,
        };
        let (trailer, contents) = read.filter(is_whole).ok_or_else(|| damaged(&place))?;
        Ok(Some(Self { place, trailer, contents }))
    }

    /// Fails unless its contents are those that were copied.
    pub fn verify(&self) -> io::Result<()> {
        let Some(contents) = self.contents else { return Ok(()) };
        let kept = File::open(&self.place)?.take(contents.file_len().unwrap_or(0));
        if Versions::hash(kept)? == contents { Ok(()) } else { Err(damaged(&self.place)) }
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
            Original::Absent | Original::Attributes { .. } => Ok(()),
            Original::Folder { .. } => gate.make_folders(real, 0o700),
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
                let draft = draft_beside(path)?;
                fill(draft.as_file())?;
                publish(draft, path).map(drop)
            }
        }
    }
}

/// A file that is to take the place of `path`. Its name makes it exempt.
pub fn draft_beside(path: &Path) -> io::Result<NamedTempFile> {
    NamedTempFile::with_prefix_in(".stencil-draft-", path.parent().unwrap_or(path))
}

/// The refusal of a rollback that needs the note at `place`.
pub fn damaged(place: &Path) -> io::Error {
    refusal(format!(
        "a rollback needs `{}` to put a task's file back, but that is damaged; put the file back as \
         it was at the checkpoint, delete that copy, and use `stencil retry`, or start the job again",
        place.display()
    ))
}

pub fn is_writable(path: &Path) -> bool {
    rustix::fs::access(path, rustix::fs::Access::WRITE_OK).is_ok()
}

/// The refusal of a file that cannot be replaced by a copy, for the reason `why`.
pub fn unfenceable(path: &Path, why: &str) -> io::Error {
    refusal(format!(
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
