//! An export's folder: finding it, checking it, and removing those that it replaces.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{fs, io};

use bytes::Bytes;
use serde_json::value::RawValue;
use stencil_protocol::export::{Contents, Description, ExportId};

use super::arrays::Array;
use super::checksums::{CHECKSUMS, Checksums};
use super::files::*;
use super::{ExportError, Result, damaged, unusable};

/// The export to resume from, and its own folder, as [`choose`] picks it. The presence and length of
/// every file are checked here, and the fields' contents when they are loaded.
pub fn find(folder: &Path, name: Option<&str>) -> Result<(PathBuf, Contents)> {
    let path = choose(folder, name)?;
    read_contents(&path, describe(&path)?).map(|contents| (path, contents))
}

/// The export that descends from all the others, among those in `folder` and that folder itself.
/// `name` chooses among several jobs. A damaged export is an error, never a reason to take an older one.
pub fn choose(folder: &Path, name: Option<&str>) -> Result<PathBuf> {
    let folder = std::path::absolute(folder).map_err(|why| unusable(folder, why))?;
    let (mut sound, mut unreadable) = (Vec::new(), Vec::new());
    for (id, path) in exports_in(&folder)? {
        // In this order, one that is being sealed just now is not taken for damaged.
        let was_sealed = exists(&path, GROUP)? && !exists(&path, DRAFT)?;
        if is_sealed(&path)? {
            match describe(&path) {
                Ok(description) => sound.push((description.id.unwrap_or(id), path, description)),
                Err(error) => unreadable.push((id, error)),
            }
        } else if was_sealed {
            unreadable.push((id, damaged(&path.join(DESCRIPTION), "it is missing")));
        }
    }
    if is_sealed(&folder)? {
        if sound.is_empty() && unreadable.is_empty() {
            return Ok(folder);
        }
        // A batch job exports to the folder that it began from, even if that is an export's own.
        let outer = describe(&folder)?.id;
        if !sound.iter().all(|(.., it)| outer.is_some_and(|id| it.descends_from(&id))) {
            return Err(ExportError::Nested(folder));
        }
    }
    let mut jobs: BTreeSet<_> = sound.iter().map(|(.., it)| it.job.clone()).collect();
    if let Some(name) = name.filter(|&name| jobs.contains(name)) {
        sound.retain(|(.., it)| it.job == name);
        jobs.retain(|job| job == name);
    }
    let is_outranked = |id: &ExportId| sound.iter().any(|(.., it)| it.descends_from(id));
    if let Some((_, error)) = unreadable.into_iter().rfind(|(id, _)| !is_outranked(id)) {
        return Err(error);
    } else if jobs.len() > 1 {
        return Err(ExportError::SeveralJobs(folder, jobs.into_iter().collect()));
    }
    let newest: Vec<_> = sound.iter().filter(|(id, ..)| !is_outranked(id)).collect();
    match newest[..] {
        [] => Err(ExportError::NoExport(folder)),
        [(_, path, _)] => Ok(path.clone()),
        _ => {
            let words = |id: ExportId| format!("{} (iteration {})", id.folder_name(), id.iteration);
            Err(ExportError::SeveralRuns(folder, newest.iter().map(|it| words(it.0)).collect()))
        }
    }
}

/// The description of a sealed export. If an earlier version wrote it, its folder gives it an id.
pub(super) fn describe(folder: &Path) -> Result<Description> {
    let mut description = read_description(&folder.join(DESCRIPTION))?;
    let named = id_of(folder).map(|id| ExportId { iteration: description.iteration, ..id });
    description.id = description.id.or(named);
    Ok(description)
}

/// Whether the folder is a whole export. A failure to look is an error, so that a passing fault
/// never hides an export or has it removed.
pub(super) fn is_sealed(folder: &Path) -> Result<bool> {
    exists(folder, DESCRIPTION)
}

fn exists(folder: &Path, file: &str) -> Result<bool> {
    match fs::metadata(folder.join(file)) {
        Ok(_) => Ok(true),
        Err(why) if is_absence(&why) => Ok(false),
        Err(why) => Err(unusable(folder, why)),
    }
}

/// The list of a sealed export's files. Earlier releases wrote none.
pub(super) fn read_checksums(
    folder: &Path,
    description: &Description,
) -> Result<Option<Checksums>> {
    let path = folder.join(DESCRIPTION);
    let has_list =
        exists(folder, CHECKSUMS)? || parts_of(&path, &read(&path)?)?.contains_key("checksums");
    has_list.then(|| Checksums::read(folder, description)).transpose()
}

/// Reads the small files of a sealed export, and checks that all its files are there and are its own.
pub(super) fn read_contents(folder: &Path, description: Description) -> Result<Contents> {
    let (contents, files) = survey(folder, description)?;
    if let Some(checksums) = read_checksums(folder, &contents.description)? {
        files.iter().try_for_each(|path| checksums.admit_file(path))?;
    }
    Ok(contents)
}

/// Reads the small files of an export, checks that the others are there, and lists them all.
pub(super) fn survey(folder: &Path, description: Description) -> Result<(Contents, Vec<PathBuf>)> {
    let mut files = vec![folder.join(DRIVER_STATE), folder.join(DRIVER_SCALARS)];
    for index in 0..description.fields.len() {
        files.extend(Array::new(folder, &description, index).check()?);
    }
    let mut record_tail = Bytes::new();
    if let Some(record) = &description.record {
        let page_bytes = u64::from(record.page_bytes);
        for number in record.pages_below(record.whole_pages()) {
            check_length(&page_path(folder, number), page_bytes)?;
            files.push(page_path(folder, number));
        }
        let len = (record.bytes - record.whole_pages() * page_bytes) as usize;
        if len > 0 {
            let path = page_path(folder, record.whole_pages());
            let page = read_checked(&path)?;
            let tail = page.get(..len).ok_or_else(|| damaged(&path, "it is too short"))?;
            record_tail = Bytes::copy_from_slice(tail);
            files.push(path);
        }
    }
    let driver_state = read_checked(&folder.join(DRIVER_STATE))?.into();
    let driver_scalars = read_checked(&folder.join(DRIVER_SCALARS))?.into();
    Ok((Contents { description, driver_state, driver_scalars, record_tail }, files))
}

/// The text of a description's file.
pub(super) fn encode_description(description: &Description) -> String {
    let body = serde_json::to_string(description).expect("a description can be encoded");
    let checksum = crc32c::crc32c(body.as_bytes());
    let head = format!("\"format\": {FORMAT}, \"checksums\": \"{CHECKSUMS}\"");
    format!("{{{head}, \"crc32c\": {checksum}, \"description\": {body}}}\n")
}

fn parts_of<'a>(path: &Path, text: &'a [u8]) -> Result<BTreeMap<&'a str, &'a RawValue>> {
    serde_json::from_slice(text).map_err(|why| damaged(path, why))
}

pub(super) fn read_description(path: &Path) -> Result<Description> {
    let text = read(path)?;
    let parts = parts_of(path, &text)?;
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

/// The folders beside this one in which the same run exported earlier. Other runs' are the user's.
pub(super) fn earlier_folders(folder: &Path, description: &Description) -> Result<Vec<PathBuf>> {
    let (Some(ours), Some(parent)) = (id_of(folder), folder.parent()) else {
        return Ok(Vec::new());
    };
    let is_earlier = |id: &ExportId| {
        id.run == ours.run && id.precedes(&ours) && !description.has_parted_from(id)
    };
    let earlier = exports_in(parent)?.into_iter().filter(|(id, _)| is_earlier(id));
    Ok(earlier.map(|(_, path)| path).collect())
}

/// Reads from the export in `folder`. If that fails, and the same checkpoint has been exported again
/// beside it, which removes it, this reads from that one.
pub(super) fn read_from<T>(folder: &Path, mut read: impl FnMut(&Path) -> Result<T>) -> Result<T> {
    let mut folder = folder.to_owned();
    loop {
        match read(&folder) {
            Err(error) => folder = replacement(&folder).ok_or(error)?,
            done => return done,
        }
    }
}

fn replacement(folder: &Path) -> Option<PathBuf> {
    let (ours, beside) = (id_of(folder)?, exports_in(folder.parent()?).ok()?);
    let mut repeats = beside.into_iter().filter(|(id, _)| id.repeats(&ours)).map(|(_, path)| path);
    repeats.rfind(|path| is_sealed(path).unwrap_or(false))
}

/// Removes an export, whole or not.
pub(super) fn remove(folder: &Path) -> Result<()> {
    // These go first, so that what an interruption leaves is no export, and never becomes one.
    remove_file(&folder.join(DRAFT))?;
    if remove_file(&folder.join(DESCRIPTION))? {
        sync_folder(folder)?;
    }
    fs::remove_dir_all(folder).map_err(|why| unusable(folder, why))
}

/// Removes an export unless it is sealed, even if another machine is sealing it just now.
pub(super) fn remove_unfinished(folder: &Path) -> Result<()> {
    // It cannot be sealed once its draft is gone. Listing it then makes a network file system look
    // again, where it might otherwise remember that there was no description.
    remove_file(&folder.join(DRAFT))?;
    if entries(folder)?.contains(&folder.join(DESCRIPTION)) {
        return Ok(());
    }
    // With this and no draft, it would pass for an export that has lost its description.
    remove_file(&folder.join(GROUP))?;
    fs::remove_dir_all(folder).map_err(|why| unusable(folder, why))
}

/// Returns whether it was there.
fn remove_file(path: &Path) -> Result<bool> {
    match fs::remove_file(path) {
        Ok(()) => Ok(true),
        Err(why) if is_absence(&why) => Ok(false),
        Err(why) => Err(unusable(path, why)),
    }
}

fn is_absence(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory)
}

fn id_of(folder: &Path) -> Option<ExportId> {
    ExportId::from_folder_name(folder.file_name()?.to_str()?)
}

/// The folders in `parent` that are named like exports, each before any that may replace it.
fn exports_in(parent: &Path) -> Result<Vec<(ExportId, PathBuf)>> {
    let paths = entries(parent)?.into_iter();
    let mut found: Vec<_> = paths.filter_map(|path| Some((id_of(&path)?, path))).collect();
    found.sort();
    Ok(found)
}

fn entries(folder: &Path) -> Result<Vec<PathBuf>> {
    let listed = fs::read_dir(folder).and_then(|all| all.map(|it| Ok(it?.path())).collect());
    listed.map_err(|why| unusable(folder, why))
}
