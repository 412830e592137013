//! Lends the tasks' [copies](super::copy) to drivers, which keep them for their reruns.

use std::fs::Metadata;
use std::io::{self, Write};
use std::path::Path;

use stencil_model::Serial;
use stencil_model::files::Version;
use stencil_paths::Gate;
use tempfile::NamedTempFile;

use super::copy::{Copy, Original, Trailer};

/// Copies what is at `path` to `place`, durably, or else what `earlier` was read there.
pub fn copy(path: &str, earlier: Option<(&Metadata, &[u8])>, place: &Path) -> io::Result<()> {
    let (folder, serial) = (place.parent().unwrap_or(place), Serial::default());
    let Some((status, contents)) = earlier else {
        return Copy::make(path.as_ref(), serial, folder, place).map(drop);
    };
    let mut draft = NamedTempFile::new_in(folder)?;
    draft.write_all(contents)?;
    let original = Original::file(contents.len() as u64, status)?;
    Copy::finish(draft, &Trailer { path: path.into(), serial, original }, place).map(drop)
}

/// The path and the version of the copy at `place`.
pub fn copied(place: &Path) -> io::Result<(String, Version)> {
    let copy = open(place)?;
    let is_file = matches!(copy.trailer.original, Original::File { .. });
    let version = copy.contents.filter(|_| is_file).unwrap_or(Version::Absent);
    Ok((copy.path().to_string_lossy().into(), version))
}

/// Puts the copy at `place` back, as a new file if the one that is there `has_writer`.
pub fn put_back(place: &Path, has_writer: bool) -> io::Result<()> {
    let copy = open(place)?;
    copy.verify()?;
    copy.put_back(&Gate::at("/".into()), has_writer)
}

fn open(place: &Path) -> io::Result<Copy> {
    Ok(Copy::open(place.into())?.ok_or(io::ErrorKind::NotFound)?)
}
