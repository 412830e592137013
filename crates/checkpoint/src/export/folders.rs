//! An export's folder: finding it, checking it, and removing those that it replaces.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use serde_json::value::RawValue;
use stencil_protocol::export::{Contents, Description};

use super::arrays::Array;
use super::files::*;
use super::{ExportError, Result, damaged, unusable};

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
