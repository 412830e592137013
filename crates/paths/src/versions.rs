//! Finds the [`Version`] of a path.

use std::collections::HashMap;
use std::fs::{self, Metadata};
use std::io::{self, BufRead, BufReader, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use stencil_model::files::Version;
use xxhash_rust::xxh3::Xxh3Default;

use crate::exemptions::is_exempt_name;
use crate::reading::Reading;
use crate::wire::Access;

/// A larger file is known by its length and its time.
pub const HASHED_BYTES_MAX: u64 = 256 << 20;
const REMEMBERED_MAX: usize = 1 << 16;

/// A file's device, inode and length, and the time of its last change.
type Stamp = (u64, u64, u64, i64, i64);

enum Known {
    /// The stamp was first seen then. A write in the same tick of the clock would not change it.
    Since(Instant),
    Settled(Version),
}

/// Remembers hashes, so that a file is read again only if it may have changed.
#[derive(Default)]
pub struct Versions(Mutex<HashMap<Stamp, Known>>);

impl Versions {
    /// What is at `path` now, in as much detail as `access` shows. A user's link to a folder counts
    /// as a file that holds its target.
    pub fn of(&self, path: &Path, access: Access) -> Version {
        let Ok(status) = fs::metadata(path) else { return Version::Absent };
        if let Some(target) = status.is_dir().then(|| target_of_users_link(path)).flatten() {
            return Self::hash(target.as_os_str().as_bytes()).unwrap_or(Version::Folder);
        }
        match access {
            Access::List if status.is_dir() => names(path).unwrap_or(Version::Folder),
            _ if status.is_dir() => Version::Folder,
            Access::Read | Access::Run | Access::Update | Access::MoveAway if status.is_file() => {
                self.contents(path).unwrap_or(Version::File { len: status.len() })
            }
            _ => Version::File { len: status.len() },
        }
    }

    /// The version of a file that holds what `contents` gives.
    pub fn hash(contents: impl Read) -> io::Result<Version> {
        let mut contents = BufReader::with_capacity(128 << 10, contents);
        let (mut hasher, mut len) = (Xxh3Default::new(), 0);
        while let part @ [_, ..] = contents.fill_buf()? {
            let read = part.len();
            hasher.update(part);
            contents.consume(read);
            len += read as u64;
        }
        Ok(Version::Contents { len, hash: hasher.digest128() })
    }

    fn contents(&self, path: &Path) -> io::Result<Version> {
        // NFS refreshes a file's attributes when it is opened.
        let file = Reading::open(path)?;
        let status = file.metadata()?;
        let len = status.len();
        if len > HASHED_BYTES_MAX {
            let modified_ns = status.mtime().wrapping_mul(1_000_000_000) + status.mtime_nsec();
            return Ok(Version::Large { len, modified_ns });
        }
        let stamp = (status.dev(), status.ino(), len, status.ctime(), status.ctime_nsec());
        let mut known = self.0.lock();
        if known.len() >= REMEMBERED_MAX {
            known.clear();
        }
        let is_settled = match known.entry(stamp).or_insert(Known::Since(Instant::now())) {
            Known::Settled(version) => return Ok(*version),
            Known::Since(first_seen) => first_seen.elapsed() > clock_tick(&status),
        };
        drop(known);
        let version = Self::hash(file)?;
        if is_settled {
            self.0.lock().insert(stamp, Known::Settled(version));
        }
        Ok(version)
    }
}

/// A link that the user cannot replace belongs to the machine, and may differ on the next one.
fn target_of_users_link(path: &Path) -> Option<PathBuf> {
    let (target, folder) = (path.read_link().ok()?, path.parent()?);
    rustix::fs::access(folder, rustix::fs::Access::WRITE_OK).ok().map(|()| target)
}

/// The longest that the clock of a file's file system may stand still.
fn clock_tick(status: &Metadata) -> Duration {
    Duration::from_millis(if status.ctime_nsec() == 0 { 2000 } else { 20 })
}

/// The length of the file or link at `path`, or one for a folder that is not empty.
pub fn size_of_data(path: &str) -> Option<u64> {
    let status = fs::symlink_metadata(path).ok()?;
    if status.is_dir() { fs::read_dir(path).ok()?.next().map(|_| 1) } else { Some(status.len()) }
}

fn names(folder: &Path) -> io::Result<Version> {
    let names = fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name()));
    let mut names = names.collect::<io::Result<Vec<_>>>()?;
    names.retain(|name| !is_exempt_name(name));
    names.sort_unstable();
    let mut hasher = Xxh3Default::new();
    for name in names {
        hasher.update(name.as_bytes());
        hasher.update(b"/");
    }
    Ok(Version::Names { hash: hasher.digest128() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_rewrite_is_seen_although_length_and_modification_time_stay() {
        let (folder, versions) = (tempfile::tempdir().unwrap(), Versions::default());
        let path = folder.path().join("input");
        assert_eq!(versions.of(&path, Access::Read), Version::Absent);
        for byte in 0..100_u8 {
            fs::write(&path, [byte]).unwrap();
            fs::File::open(&path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
            assert_eq!(versions.of(&path, Access::Read), Versions::hash(&[byte][..]).unwrap());
            if byte % 25 == 0 {
                std::thread::sleep(Duration::from_millis(30));
                assert!(versions.of(&path, Access::Read).agrees_with(Version::File { len: 1 }));
            }
        }
    }
}
