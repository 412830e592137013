//! An export's folder: finding it, and reading and writing its files.
//!
//! Every file of data ends in the CRC-32C of the rest, which is Zarr's `crc32c` codec.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::{fs, io};

use bytes::Bytes;
use serde_json::value::RawValue;
use stencil_protocol::export::{Contents, Description};

use super::arrays::Array;
use super::{ExportError, Result, damaged, unusable};

/// The version of the export format that this release writes. Raise it by hand when an older release
/// would misread an export, and keep reading the earlier ones.
pub const FORMAT: u32 = 1;

/// The description. It is written last.
pub(super) const DESCRIPTION: &str = "stencil.json";
pub(super) const DRAFT: &str = "stencil/draft.json";
pub(super) const DRIVER_STATE: &str = "stencil/driver-state";
pub(super) const DRIVER_SCALARS: &str = "stencil/driver-scalars";
pub(super) const CHECKSUM_BYTES: u64 = 4;

pub(super) fn page_path(folder: &Path, number: u64) -> PathBuf {
    folder.join(format!("stencil/record-{number}"))
}

/// What an export's own folder is called: when its job started, the job, and the checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct FolderName(pub u64, pub u64, pub u64);

impl FolderName {
    fn parse(path: &Path) -> Option<Self> {
        let name = path.file_name()?.to_str()?;
        let mut numbers = name.strip_prefix("export-")?.split('-').map(|part| part.parse().ok());
        let parsed = Self(numbers.next()??, numbers.next()??, numbers.next()??);
        (parsed.to_string() == name).then_some(parsed)
    }
}

impl std::fmt::Display for FolderName {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "export-{}-{}-{}", self.0, self.1, self.2)
    }
}

/// The export to resume from, and its own folder: `folder` itself, or else the newest whole one in
/// it. `name` chooses among several jobs. The presence and length of every file are checked here, and
/// the fields' contents when they are loaded. A damaged export is an error, never a reason to take an
/// older one.
pub fn find(folder: &Path, name: Option<&str>) -> Result<(PathBuf, Contents)> {
    let folder = std::path::absolute(folder).map_err(|why| unusable(folder, why))?;
    let candidates = match folder.join(DESCRIPTION).exists() {
        true => vec![folder.clone()],
        false => exports_in(&folder)?.into_iter().map(|(_, path)| path).collect(),
    };
    let (mut newest, mut names) = (None, BTreeSet::new());
    for path in candidates.into_iter().rev().filter(|path| path.join(DESCRIPTION).exists()) {
        let description = match read_description(&path.join(DESCRIPTION)) {
            Ok(description) => description,
            Err(error) if newest.is_none() || name.is_some() => return Err(error),
            Err(_) => continue,
        };
        if name == Some(&description.job) {
            return read_contents(&path, description).map(|contents| (path, contents));
        }
        names.insert(description.job.clone());
        newest.get_or_insert((path, description));
    }
    if names.len() > 1 {
        return Err(ExportError::SeveralJobs(folder, names.into_iter().collect()));
    }
    let (path, description) = newest.ok_or(ExportError::NoExport(folder))?;
    read_contents(&path, description).map(|contents| (path, contents))
}

/// Reads the small files of an export, and checks that the others are there.
pub(super) fn read_contents(folder: &Path, description: Description) -> Result<Contents> {
    for index in 0..description.fields.len() {
        Array::new(folder, &description, index).check()?;
    }
    let mut record_tail = Bytes::new();
    if let Some(record) = &description.record {
        let page_bytes = u64::from(record.page_bytes);
        for number in record.pages_below(record.whole_pages()) {
            check_length(&page_path(folder, number), page_bytes)?;
        }
        let len = (record.bytes - record.whole_pages() * page_bytes) as usize;
        if len > 0 {
            let path = page_path(folder, record.whole_pages());
            let page = read_checked(&path)?;
            let tail = page.get(..len).ok_or_else(|| damaged(&path, "it is too short"))?;
            record_tail = Bytes::copy_from_slice(tail);
        }
    }
    let driver_state = read_checked(&folder.join(DRIVER_STATE))?.into();
    let driver_scalars = read_checked(&folder.join(DRIVER_SCALARS))?.into();
    Ok(Contents { description, driver_state, driver_scalars, record_tail })
}

/// The text of a description's file.
pub(super) fn encode_description(description: &Description) -> String {
    let body = serde_json::to_string(description).expect("a description can be encoded");
    let checksum = crc32c::crc32c(body.as_bytes());
    format!("{{\"format\": {FORMAT}, \"crc32c\": {checksum}, \"description\": {body}}}\n")
}

pub(super) fn read_description(path: &Path) -> Result<Description> {
    let text = read(path)?;
    let parts: std::collections::BTreeMap<&str, &RawValue> =
        serde_json::from_slice(&text).map_err(|why| damaged(path, why))?;
    let part = |name| parts.get(name).map_or("", |raw| raw.get());
    match part("format").parse() {
        Ok(1..=FORMAT) => {}
        Ok(newer @ 1..) => return Err(ExportError::NewerFormat(path.to_owned(), newer)),
        _ => return Err(damaged(path, "it names no format")),
    }
    if part("crc32c").parse() != Ok(crc32c::crc32c(part("description").as_bytes())) {
        return Err(damaged(path, "it does not match its checksum"));
    }
    let description: Description =
        serde_json::from_str(part("description")).map_err(|why| damaged(path, why))?;
    match description.fields.iter().all(Array::is_sound) {
        true => Ok(description),
        false => Err(damaged(path, "it describes an impossible field")),
    }
}

/// A file's data, if that matches the checksum at its end.
pub(super) fn read_checked(path: &Path) -> Result<Vec<u8>> {
    let mut bytes = read(path)?;
    match bytes.split_last_chunk() {
        Some((data, &sum)) if crc32c::crc32c(data).to_le_bytes() == sum => {
            bytes.truncate(data.len());
            Ok(bytes)
        }
        _ => Err(damaged(path, "it does not match its checksum")),
    }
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

fn read(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).map_err(|why| blame(path, why))
}

/// A missing file is damage, unless its whole folder is out of this machine's reach.
fn blame(path: &Path, why: io::Error) -> ExportError {
    let is_reachable = path.ancestors().skip(1).take(2).any(|up| up.join(DESCRIPTION).exists());
    match why.kind() {
        io::ErrorKind::NotFound if is_reachable => damaged(path, "it is missing"),
        _ => unusable(path, why),
    }
}

/// Writes data and its checksum. [`sync_folder`] makes the file's name durable.
pub(super) fn write_checked(path: &Path, data: &[u8]) -> Result<()> {
    write_whole(path, &[data, &crc32c::crc32c(data).to_le_bytes()])
}

/// Writes a file that appears whole or not at all, even if another machine writes it too.
pub(super) fn write_whole(path: &Path, parts: &[&[u8]]) -> Result<()> {
    let temp = path.with_added_extension(format!("{:016x}.tmp", RandomState::new().hash_one(path)));
    let written = fs::File::create(&temp).and_then(|mut file| {
        parts.iter().try_for_each(|part| file.write_all(part))?;
        file.sync_all()?;
        fs::rename(&temp, path)
    });
    written.map_err(|why| {
        let _ = fs::remove_file(&temp);
        unusable(path, why)
    })
}

pub(super) fn sync_folder(path: &Path) -> Result<()> {
    fs::File::open(path).and_then(|folder| folder.sync_all()).map_err(|why| unusable(path, why))
}

/// Removes what the same run of the same job exported earlier. Other runs' exports are the user's.
pub(super) fn remove_superseded(path: &Path) -> Result<()> {
    let (Some(ours), Some(parent)) = (FolderName::parse(path), path.parent()) else {
        return Ok(());
    };
    for (name, older) in exports_in(parent)? {
        if (FolderName(ours.0, ours.1, 0)..ours).contains(&name) {
            // The description goes first, so that what an interruption leaves is no export.
            if fs::remove_file(older.join(DESCRIPTION)).is_ok() {
                sync_folder(&older)?;
            }
            fs::remove_dir_all(&older).map_err(|why| unusable(&older, why))?;
        }
    }
    Ok(())
}

/// The folders in `parent` that are named like exports, the oldest first.
fn exports_in(parent: &Path) -> Result<Vec<(FolderName, PathBuf)>> {
    let entries = fs::read_dir(parent).map_err(|why| unusable(parent, why))?;
    let paths = entries.flatten().map(|entry| entry.path());
    let mut found: Vec<_> =
        paths.filter_map(|path| Some((FolderName::parse(&path)?, path))).collect();
    found.sort();
    Ok(found)
}
