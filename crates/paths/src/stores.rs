//! Where Stencil keeps the hidden folders from which it undoes changes to files.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_128;

/// Begins the name of a job's store of copies for rollbacks.
pub const UNDO_PREFIX: &str = ".stencil-undo-";

/// The place for a store called `name`: the outermost folder around `folder`, on the same file
/// system, to which the user can write. A store that exists already keeps its place, whatever has
/// become of those permissions.
pub fn outermost(folder: &Path, name: &str) -> Option<PathBuf> {
    let existing = folder.ancestors().filter_map(|it| Some((it, it.metadata().ok()?.dev())));
    let device = existing.clone().next()?.1;
    let alike = Vec::from_iter(existing.take_while(|it| it.1 == device).map(|it| it.0));
    if let Some(store) =
        alike.iter().map(|it| it.join(name)).find(|it| it.exists() && is_trusted(it))
    {
        return Some(store);
    }
    let candidates = alike.iter().rev().filter(|it| it.parent().is_some() || alike.len() == 1);
    candidates
        .filter(|it| rustix::fs::access(**it, rustix::fs::Access::WRITE_OK).is_ok())
        .map(|it| it.join(name))
        .find(|store| is_trusted(store))
}

/// A short name that stands for a folder's whole path.
pub fn name_for(folder: &Path) -> String {
    format!("{:032x}", xxh3_128(folder.as_os_str().as_bytes()))
}

/// Whether nobody else can have put copies there, as they could in a shared folder such as `/tmp`.
pub fn is_trusted(store: &Path) -> bool {
    let is_own = |it: fs::Metadata| it.is_dir() && it.uid() == rustix::process::geteuid().as_raw();
    store.symlink_metadata().ok().is_none_or(is_own)
}

/// Whether a resolved path's folder exists, and has not become a link to another.
pub fn is_in_folder(path: &Path) -> bool {
    path.parent().is_some_and(|folder| folder.canonicalize().is_ok_and(|it| it == folder))
}

/// The entries `KIND-NUMBER-…` of a folder, in order: the numbers in each name, with 0 for any that
/// it lacks, and its whole path.
pub fn entries(folder: &Path, kind: &str) -> io::Result<Vec<([u64; 3], PathBuf)>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder)? {
        let name = entry?.file_name();
        let mut words = name.to_str().unwrap_or_default().split('-');
        if words.next() == Some(kind) {
            let numbers =
                [(); 3].map(|()| words.next().and_then(|it| it.parse().ok()).unwrap_or(0));
            found.push((numbers, folder.join(name)));
        }
    }
    found.sort_unstable();
    Ok(found)
}

/// Counts one kind of error as a success.
pub fn unless(kind: ErrorKind, result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == kind { Ok(()) } else { Err(error) })
}

/// Tells a path that leads nowhere from other failures.
pub fn if_there<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(None),
        Err(it) if it.raw_os_error() == Some(rustix::io::Errno::LOOP.raw_os_error()) => Ok(None),
        other => other.map(Some),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_store_keeps_its_place_when_a_folder_further_out_becomes_writable() {
        let folder = tempfile::tempdir().unwrap();
        let store = folder.path().join("own/.stencil-store");
        std::fs::create_dir_all(&store).unwrap();
        assert_eq!(super::outermost(&folder.path().join("own/out"), ".stencil-store"), Some(store));
    }
}
