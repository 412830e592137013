//! Does what the model's calls with paths would, in steps that do no harm if they arrive late.
//!
//! Names change by way of the [stage](crate::stage). A file's length and mode change through a
//! descriptor, once the rank is noted as its writer, so a rollback gives the name to a copy.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use rustix::fs::{FileType, Mode, OFlags, RenameFlags, fchmod, fstat, stat};
use rustix::io::Errno;
use stencil_paths::resolve;

use crate::Recorder;
use crate::descriptors::{identity, is_lasting, is_stream, link_to};
use crate::inputs::LINKS_MAX;
use crate::recorder::is_stored;
use crate::stage::Stage;

/// The inner error is for the model. The outer one ends the rank.
type CallResult<T = ()> = Result<io::Result<T>>;

fn refuse<T>(error: impl Into<io::Error>) -> CallResult<T> {
    Ok(Err(error.into()))
}

/// Keeps what is at `path`, and then makes a `change` there.
fn staged(
    path: &Path,
    recorder: &mut Recorder,
    change: impl FnOnce(Stage, &Path) -> io::Result<()>,
) -> CallResult {
    let path = resolve(path);
    match recorder.stage_for(&path)? {
        Some(stage) => Ok(change(stage, &path)),
        None => {
            let access =
                rustix::fs::access(path.parent().unwrap_or(&path), rustix::fs::Access::WRITE_OK);
            refuse(access.err().unwrap_or(Errno::ACCESS))
        }
    }
}

pub fn create(
    path: &Path,
    recorder: &mut Recorder,
    make: impl FnOnce(&Path) -> io::Result<()>,
) -> CallResult {
    match path.symlink_metadata() {
        Ok(_) => refuse(Errno::EXIST),
        Err(error) if error.kind() != ErrorKind::NotFound => refuse(error),
        Err(_) => {
            let made = staged(path, recorder, |stage, path| stage.create(path, make))?;
            ensure!(
                !made.as_ref().is_err_and(|it| it.kind() == ErrorKind::CrossesDevices),
                "no file can be moved between its folder and the job's hidden one, as under a \
                 project quota"
            );
            Ok(made)
        }
    }
}

pub fn remove(path: &Path, is_folder: bool, recorder: &mut Recorder) -> CallResult {
    match path.symlink_metadata().map(|it| it.is_dir()) {
        Err(error) => refuse(error),
        Ok(true) if !is_folder => refuse(Errno::ISDIR),
        Ok(true) if path.file_name().is_none() || ends_with(path, "/.") => refuse(Errno::INVAL),
        Ok(found) if is_folder && (!found || resolve(path).is_symlink()) => refuse(Errno::NOTDIR),
        Ok(_) => staged(path, recorder, |stage, path| stage.remove(path)),
    }
}

pub fn rename(old: &Path, new: &Path, flags: RenameFlags, recorder: &mut Recorder) -> CallResult {
    // The kernel looks for both folders first.
    let folders = [old, new].into_iter().filter_map(|it| Some(it.parent()?.join(".").metadata()));
    if let Some(error) = folders.chain([old.symlink_metadata()]).find_map(Result::err) {
        return refuse(error);
    }
    let is_folder = |it: &Path| resolve(it).symlink_metadata().is_ok_and(|it| it.is_dir());
    ensure!(RenameFlags::NOREPLACE.contains(flags), "an MPI rank cannot exchange two names");
    if is_folder(new) && flags.contains(RenameFlags::NOREPLACE) {
        // This is how `mv` learns that it is to move the file into that folder.
        return refuse(Errno::EXIST);
    }
    ensure!(!is_folder(old) && !is_folder(new), "an MPI rank cannot rename a folder");
    if ends_with(old, "/") || ends_with(new, "/") {
        return refuse(Errno::NOTDIR);
    }
    let new = resolve(new);
    recorder.keep_name(&new)?;
    staged(old, recorder, |stage, old| stage.rename(old, &new, flags))
}

/// Returns nothing if the call can change no file that lasts.
pub fn open(
    path: &Path,
    flags: OFlags,
    mode: Mode,
    recorder: &mut Recorder,
) -> Result<Option<io::Result<OwnedFd>>> {
    if flags.intersects(OFlags::PATH | OFlags::DIRECTORY) {
        return Ok(None);
    }
    let (target, is_writable) =
        (follow_links(path), flags.intersects(OFlags::WRONLY | OFlags::RDWR));
    match stat(path) {
        _ if !is_stored(&target) => return Ok(None),
        Ok(status) if !is_lasting(&status) => {
            let is_pipe = FileType::from_raw_mode(status.st_mode).is_fifo() && !is_stream(&status);
            ensure!(!is_pipe, "it is a named pipe");
        }
        Ok(_) if !flags.contains(OFlags::TRUNC) => {
            recorder.note_way(path)?;
            recorder.note_input(&target, is_writable)?
        }
        _ => {}
    }
    if flags.contains(OFlags::CREATE) {
        let follows = !flags.intersects(OFlags::EXCL | OFlags::NOFOLLOW) && !path.exists();
        open_or_create(
            if follows && path.is_symlink() { &target } else { path },
            flags,
            mode,
            recorder,
        )
        .map(Some)
    } else if is_writable || flags.contains(OFlags::TRUNC) {
        open_existing(path, flags, 0, recorder).map(Some)
    } else {
        Ok(None)
    }
}

fn open_or_create(
    path: &Path,
    flags: OFlags,
    mode: Mode,
    recorder: &mut Recorder,
) -> CallResult<OwnedFd> {
    if ends_with(path, "/") {
        return refuse(Errno::ISDIR);
    }
    // Whoever makes a file can open it whatever its mode, so that may have to be set afterwards.
    let (owners, mut strict_mode) = (Mode::RUSR | Mode::WUSR, None);
    let created = create(path, recorder, |draft| {
        let file = rustix::fs::open(draft, OFlags::CREATE | OFlags::EXCL, mode)?;
        strict_mode =
            Some(Mode::from_raw_mode(fstat(&file)?.st_mode)).filter(|it| !it.contains(owners));
        Ok(strict_mode.map_or(Ok(()), |it| fchmod(&file, it | owners))?)
    });
    match created? {
        Ok(()) => {
            let opened = open_existing(path, flags - OFlags::TRUNC, 0, recorder)?;
            Ok(opened.and_then(|fd| {
                Ok(strict_mode.map_or(Ok(()), |it| fchmod(&fd, it)).map(|()| fd)?)
            }))
        }
        Err(error) if error.kind() != ErrorKind::AlreadyExists || flags.contains(OFlags::EXCL) => {
            refuse(error)
        }
        Err(_) => open_existing(path, flags, 0, recorder),
    }
}

/// If the flags say so, this cuts the file to `len` bytes.
fn open_existing(
    path: &Path,
    flags: OFlags,
    len: u64,
    recorder: &mut Recorder,
) -> CallResult<OwnedFd> {
    let harmless = flags - (OFlags::CREATE | OFlags::EXCL | OFlags::TRUNC);
    let fd = match rustix::fs::open(path, harmless, Mode::empty()) {
        Ok(fd) => fd,
        Err(error) => return refuse(error),
    };
    // If the gate is still open, then this is no later attempt's file.
    recorder.store().check_gate()?;
    let (status, handle) = (fstat(&fd)?, link_to(fd.as_raw_fd()));
    if !flags.contains(OFlags::TRUNC) || !FileType::from_raw_mode(status.st_mode).is_file() {
        return Ok(Ok(fd));
    }
    if is_lasting(&status) {
        recorder.keep_bytes(|| handle.clone(), identity(&status), len..u64::MAX)?;
    }
    Ok(File::options()
        .write(true)
        .open(handle)
        .and_then(|it| Ok(rustix::fs::ftruncate(it, len)?))
        .map(|()| fd))
}

pub fn truncate(path: &Path, len: u64, recorder: &mut Recorder) -> CallResult {
    Ok(open_existing(path, OFlags::WRONLY | OFlags::NONBLOCK | OFlags::TRUNC, len, recorder)?
        .map(drop))
}

pub fn set_mode(path: &Path, mode: Mode, recorder: &mut Recorder) -> CallResult {
    let fd = match open_existing(path, OFlags::PATH, 0, recorder)? {
        Ok(fd) => fd,
        Err(error) => return refuse(error),
    };
    let (status, handle) = (fstat(&fd)?, link_to(fd.as_raw_fd()));
    if recorder.keep_name(&follow_links(path))?.is_some() && is_lasting(&status) {
        recorder.keep_bytes(|| handle.clone(), identity(&status), 0..0)?;
    }
    Ok(rustix::fs::chmod(recorder.store().gated(&handle), mode).map_err(Into::into))
}

/// The methods of a path overlook such endings.
fn ends_with(path: &Path, ending: &str) -> bool {
    path.as_os_str().as_encoded_bytes().ends_with(ending.as_bytes())
}

/// Where a path leads, even if nothing is there yet.
fn follow_links(path: &Path) -> PathBuf {
    links_from(path).last().unwrap_or_default()
}

/// The resolved `path`, and each to which it leads.
pub fn links_from(path: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let next = |it: &PathBuf| Some(resolve(&it.with_file_name(it.read_link().ok()?)));
    std::iter::successors(Some(resolve(path)), next).take(LINKS_MAX + 1)
}
