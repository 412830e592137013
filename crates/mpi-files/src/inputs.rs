//! Tells whether a file that ranks have read is still the same.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Result, ensure};
use stencil_model::files::Version;
use stencil_paths::{Access, Versions};

use crate::store::BLOCK_BYTES;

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
