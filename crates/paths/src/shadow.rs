//! Keeps the runs of `stencil run --check` from changing the user's files.
//!
//! A change to a path that the check has not made itself goes to a private copy, and so does every
//! later use. What is known lies in the check's folder, since each of its processes has observers.

use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::{fs, io};

use rustix::io::Errno;

use crate::stores::name_for;
use crate::wire::{Access, Answer, Call};

/// The check's own folder, if this process is one of its runs.
static FOLDER: LazyLock<Option<PathBuf>> =
    LazyLock::new(|| std::env::var_os("STENCIL_CHECK_FOLDER").map(PathBuf::from));

pub(crate) fn is_in_check() -> bool {
    FOLDER.is_some()
}

/// Has `handler` answer a call, which in a check may be about a private copy instead.
pub(crate) fn answer(call: &Call, handler: impl FnOnce(&Call) -> Answer) -> Answer {
    match FOLDER.as_ref().map_or(Ok(None), |folder| private(folder, call.access, &call.path)) {
        Ok(None) => handler(call),
        Ok(Some(path)) => match handler(&Call { path: path.clone(), ..*call }) {
            Answer::Proceed => Answer::Redirect(path),
            Answer::Through(gate) => Answer::Redirect(gate.to(&path)),
            answer => answer,
        },
        Err(error) => Answer::Deny(error.raw_os_error().unwrap_or(Errno::IO.raw_os_error())),
    }
}

/// In a check, gives a resolved path an empty private place, for an output. Stencil's own calls
/// are not all observed.
pub fn private_place(path: &Path) -> io::Result<Option<PathBuf>> {
    let Some(folder) = FOLDER.as_ref().filter(|it| !path.starts_with(it)) else { return Ok(None) };
    let copy = copy_of(folder, path);
    copy.parent().map(fs::create_dir_all).transpose()?;
    _ = symlink(path, mark_of(folder, "covered", path));
    Ok(Some(copy))
}

fn mark_of(folder: &Path, kind: &str, path: &Path) -> PathBuf {
    folder.join(kind).join(name_for(path))
}

fn copy_of(folder: &Path, path: &Path) -> PathBuf {
    folder.join("copies").join(path.strip_prefix("/").unwrap_or(path))
}

fn private(folder: &Path, access: Access, path: &Path) -> io::Result<Option<PathBuf>> {
    let mark = |kind, path: &Path| mark_of(folder, kind, path);
    let (add_mark, copy) = (|kind| symlink(path, mark(kind, path)), copy_of(folder, path));
    if path.starts_with(folder) || mark("made", path).is_symlink() {
        return Ok(None);
    } else if path.ancestors().any(|it| mark("covered", it).is_symlink()) {
        return Ok(Some(copy));
    } else if !access.is_change() {
        return Ok(None);
    }
    let Ok(kind) = path.symlink_metadata().map(|it| it.file_type()) else {
        if !matches!(access, Access::Remove | Access::MoveAway) {
            _ = add_mark("made");
        }
        return Ok(None);
    };
    if !(kind.is_file() || kind.is_symlink() || matches!(access, Access::Remove | Access::MoveAway))
        || access == Access::MakeFolder
    {
        return Ok(None);
    }
    copy.parent().map(fs::create_dir_all).transpose()?;
    match access {
        Access::MoveAway if !kind.is_file() => return Err(Errno::ROFS.into()),
        _ if kind.is_dir() => fs::create_dir_all(&copy)?,
        Access::Replace | Access::Remove => fs::write(&copy, "")?,
        _ => drop(fs::copy(path, &copy)?),
    }
    _ = add_mark("covered");
    Ok(Some(copy))
}
