//! Tells whether a file that ranks have read is still the same.

use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use stencil_model::files::Version;
use stencil_paths::{Access, Versions};

use crate::store::BLOCK_BYTES;

/// Linux follows no more in one path.
pub const LINKS_MAX: usize = 40;

/// Fortran opens inputs and outputs alike for writing, and hashing a long output before each append
/// would cost as much as copying it. So such a file is known by its length and its time.
pub fn version(versions: &Versions, path: &Path, is_writable: bool) -> Version {
    let is_long = |it: &Version| is_writable && it.file_len() > Some(BLOCK_BYTES);
    length_and_time(path).ok().filter(is_long).unwrap_or_else(|| versions.of(path, Access::Read))
}

pub fn check(path: &Path, before: Version) -> Result<()> {
    let is_same = match before {
        Version::Large { .. } => length_and_time(path).is_ok_and(|it| it == before),
        // Over a network, a rank may not have seen all that the others had added.
        Version::File { len } => length_and_time(path).is_ok_and(|it| it.file_len() >= Some(len)),
        _ => Versions::default().of(path, Access::Read) == before,
    };
    refuse_unless(is_same, path)
}

/// Where the way along an absolute path takes a turn: at each link that the user could replace, and
/// at a name that leads nowhere. Other links belong to the machine, and may differ on the next.
pub fn turns(path: &Path) -> Vec<(PathBuf, Version)> {
    let (mut turns, mut reached, mut links) = (Vec::new(), PathBuf::new(), 0);
    let mut ahead = Vec::from_iter(path.iter().rev().map(PathBuf::from));
    while let Some(name) = ahead.pop().filter(|_| links < LINKS_MAX) {
        if name == Path::new("..") {
            reached.pop();
            continue;
        }
        let next = PathBuf::from_iter(&reached.join(name));
        match next.read_link() {
            Ok(target) => {
                if rustix::fs::access(&reached, rustix::fs::Access::WRITE_OK).is_ok() {
                    turns.push((next, version_of_link(&target)));
                }
                ahead.extend(target.iter().rev().map(PathBuf::from));
                links += 1;
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                turns.push((next, Version::Absent));
                break;
            }
            // The targets of links in there need not be paths.
            Err(_) if next == Path::new("/proc") => break,
            Err(_) => reached = next,
        }
    }
    turns
}

/// The version of what has this name, which may be a link or a folder.
pub fn version_of_name(path: &Path) -> Version {
    let of_link = path.read_link().map(|it| version_of_link(&it));
    of_link.unwrap_or_else(|_| match path.is_dir() {
        true => Version::Folder,
        false => version(&Versions::default(), path, true),
    })
}

pub fn version_of_link(target: &Path) -> Version {
    Versions::hash(target.as_os_str().as_bytes()).expect("a slice can be read")
}

/// Fails if one of the [`turns`] has changed.
pub fn check_turn(path: &Path, before: Version) -> Result<()> {
    refuse_unless(version_of_name(path) == before, path)
}

fn refuse_unless(is_same: bool, path: &Path) -> Result<()> {
    ensure!(
        is_same,
        "`{}` has changed since the ranks opened it, so they cannot go on from their checkpoint",
        path.display()
    );
    Ok(())
}

fn length_and_time(path: &Path) -> io::Result<Version> {
    let status = File::open(path)?.metadata()?;
    let modified_ns = status.mtime().wrapping_mul(1_000_000_000) + status.mtime_nsec();
    Ok(Version::Large { len: status.len(), modified_ns })
}
