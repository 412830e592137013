//! Reading and writing the files of an export.
//!
//! Every file of data ends in the CRC-32C of the rest, which is Zarr's `crc32c` codec.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::{fs, io};

use super::{ExportError, Result, damaged, unusable};

/// The version of the export format that this release writes. Raise it by hand when an older release
/// would misread an export, and keep reading the earlier ones.
pub const FORMAT: u32 = 1;

/// The description. The draft is given this name last of all, which seals the export.
pub(super) const DESCRIPTION: &str = "stencil.json";
pub(super) const DRAFT: &str = "stencil/draft.json";
/// The Zarr group's metadata, which is written just before the seal.
pub(super) const GROUP: &str = "zarr.json";
pub(super) const DRIVER_STATE: &str = "stencil/driver-state";
pub(super) const DRIVER_SCALARS: &str = "stencil/driver-scalars";
pub(super) const CHECKSUM_BYTES: u64 = 4;

/// Takes the next bytes of a file.
type Sink<'a> = &'a mut dyn FnMut(&[u8]) -> Result<()>;

pub(super) fn page_path(folder: &Path, number: u64) -> PathBuf {
    folder.join(format!("stencil/record-{number}"))
}

/// A file's data, if that matches the checksum at its end.
pub(super) fn read_checked(path: &Path) -> Result<Vec<u8>> {
    let mut bytes = read(path)?;
    match bytes.split_last_chunk() {
        Some((data, &sum)) if crc32c::crc32c(data).to_le_bytes() == sum => {
            bytes.truncate(data.len());
            Ok(bytes)
        }
        _ => Err(mismatch(path)),
    }
}

pub(super) fn mismatch(path: &Path) -> ExportError {
    damaged(path, "it does not match its checksum")
}

/// How many bytes of data a file has before its checksum.
pub(super) fn data_length(path: &Path) -> Result<u64> {
    let file = fs::metadata(path).map_err(|why| blame(path, why))?;
    Ok(file.len().saturating_sub(CHECKSUM_BYTES))
}

pub(super) fn check_length(path: &Path, bytes: u64) -> Result<()> {
    match data_length(path)? == bytes {
        true => Ok(()),
        false => Err(damaged(path, "it has the wrong length")),
    }
}

pub(super) fn read(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).map_err(|why| blame(path, why))
}

/// A missing file is damage, unless its whole folder is out of this machine's reach.
pub(super) fn blame(path: &Path, why: io::Error) -> ExportError {
    let is_reachable = path.ancestors().skip(1).take(2).any(|up| up.join(DESCRIPTION).exists());
    match why.kind() {
        io::ErrorKind::NotFound if is_reachable => damaged(path, "it is missing"),
        _ => unusable(path, why),
    }
}

/// Writes data and its checksum. [`sync_folder`] makes the file's name durable.
pub(super) fn write_checked(path: &Path, data: &[u8]) -> Result<()> {
    write_checked_with(path, |write| write(data))
}

/// The same for data that `produce` passes, bit by bit, to the function that it is given.
pub(super) fn write_checked_with(
    path: &Path,
    produce: impl FnOnce(Sink) -> Result<()>,
) -> Result<()> {
    write_whole_with(path, |write| {
        let mut sum = 0;
        produce(&mut |data| {
            sum = crc32c::crc32c_append(sum, data);
            write(data)
        })?;
        write(&sum.to_le_bytes())
    })
}

/// Writes a file that appears whole or not at all, even if another machine writes it too.
pub(super) fn write_whole(path: &Path, parts: &[&[u8]]) -> Result<()> {
    write_whole_with(path, |write| parts.iter().try_for_each(|part| write(part)))
}

fn write_whole_with(path: &Path, produce: impl FnOnce(Sink) -> Result<()>) -> Result<()> {
    let failed = |why| unusable(path, why);
    let draft = super::modes::draft(path).map_err(failed)?;
    produce(&mut |data| draft.file().write_all(data).map_err(failed))?;
    draft.replace_without_syncing_folder().map_err(failed)
}

pub(super) fn sync_folder(path: &Path) -> Result<()> {
    stencil_durable::sync_folder(path).map_err(|why| unusable(path, why))
}
