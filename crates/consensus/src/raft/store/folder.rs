//! The `format` file, which is checked before anything in the folder is touched.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use stencil_durable::{Draft, sync_folder};
use stencil_formats::{FORMAT, LAYOUT, UNNUMBERED_LAYOUTS};
use stencil_net::Access;

use crate::OpenError;

pub(super) const LOG_FILE: &str = "log.redb";
/// The log's file is made under this name, and renamed once the folder has its `format` file. So a
/// log that is missing or half made is damage, and never the work of a start that was cut short.
const NEW_LOG_FILE: &str = "log.redb.new";
const HEADING: &str = "stencil controller log, format ";

/// Marks a new folder as ours, or checks that an existing one is.
pub(crate) fn claim(
    dir: &Path,
    access: &Access,
    address: &str,
    create_log: fn(&Path) -> io::Result<()>,
) -> Result<(), OpenError> {
    match fs::read_to_string(dir.join("format")) {
        Ok(text) => check(dir, &text, access, address),
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Err(damaged(dir, error)),
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(io_error(dir, error)),
        Err(_) if dir.join(LOG_FILE).exists() => Err(damaged(dir, "no format file")),
        Err(_) => {
            create(dir, &marker(access, address), create_log).map_err(|error| io_error(dir, error))
        }
    }?;
    if !dir.join(LOG_FILE).exists() && dir.join(NEW_LOG_FILE).exists() {
        fs::rename(dir.join(NEW_LOG_FILE), dir.join(LOG_FILE)).map_err(|e| io_error(dir, e))?;
    }
    Ok(())
}

/// Gives the folder this build's format, so that earlier builds refuse it. Call it once the folder is
/// locked and has been read, and before anything is written.
pub(super) fn upgrade(dir: &Path, access: &Access, address: &str) -> Result<(), OpenError> {
    let current = marker(access, address);
    if fs::read_to_string(dir.join("format")).is_ok_and(|text| text == current) {
        return Ok(());
    }
    replace_file(dir, "format", &[current.as_bytes()]).map_err(|error| io_error(dir, error))
}

/// Every release reads the first three lines, so their form must never change.
fn marker(access: &Access, address: &str) -> String {
    let (cluster, key) = (access.cluster_id(), access.log_key().fingerprint());
    format!("{HEADING}{FORMAT}\n{cluster}\n{address}\n{LAYOUT}\n{key}\n")
}

/// The address of the controller that the folder belongs to.
pub(crate) fn address(dir: &Path) -> Result<String, OpenError> {
    let text = fs::read_to_string(dir.join("format")).unwrap_or_default();
    text.lines().nth(2).map(str::to_owned).ok_or_else(|| OpenError::NoLog(dir.into()))
}

/// Renames a damaged folder, and returns its new path.
pub(crate) fn set_aside(dir: &Path) -> Result<PathBuf, OpenError> {
    let aside = (1..).map(|n| damaged_path(dir, n)).find(|path| !path.exists());
    let aside = aside.expect("some number is free");
    let moved = fs::rename(dir, &aside).and_then(|()| sync_folder(&aside.join("..")));
    moved.map(|()| aside).map_err(|error| io_error(dir, error))
}

pub(crate) fn has_damaged_log(dir: &Path) -> bool {
    damaged_path(dir, 1).exists()
}

fn damaged_path(dir: &Path, number: u32) -> PathBuf {
    dir.with_added_extension(format!("damaged-{number}"))
}

fn create(dir: &Path, text: &str, create_log: fn(&Path) -> io::Result<()>) -> io::Result<()> {
    fs::create_dir_all(dir)?;
    let new_log = dir.join(NEW_LOG_FILE);
    if new_log.exists() {
        fs::remove_file(&new_log)?;
    }
    create_log(&new_log)?;
    sync_folder(dir)?;
    replace_file(dir, "format", &[text.as_bytes()])?;
    sync_folder(&dir.join(".."))
}

/// Refuses a log that is of a format which this build cannot read. It changes nothing, and leaves
/// any other fault for the opening to find.
pub fn check_format(dir: &Path) -> Result<(), OpenError> {
    owners(dir, &fs::read_to_string(dir.join("format")).unwrap_or_default()).map(drop)
}

/// The cluster and the address in a `format` file, unless that is unreadable.
fn owners<'a>(dir: &Path, text: &'a str) -> Result<Option<(&'a str, &'a str)>, OpenError> {
    // A file that was cut short must not pass for one of another format or cluster.
    let is_whole = text.ends_with('\n') && text.lines().count() >= 3;
    let mut lines = text.lines().filter(|_| is_whole);
    let found = lines.next().and_then(|line| line.strip_prefix(HEADING)?.parse::<u32>().ok());
    let owners = lines.next().zip(lines.next());
    let layout = lines.next().and_then(|line| line.parse::<u32>().ok());
    match found {
        Some(found) if found > FORMAT && !UNNUMBERED_LAYOUTS.contains(&found) => {
            Err(OpenError::OtherFormat { dir: dir.into(), found, known: FORMAT })
        }
        Some(FORMAT) if layout.is_some_and(|it| it != LAYOUT) => {
            Err(OpenError::OtherLayout(dir.into()))
        }
        _ => Ok(found.and(owners)),
    }
}

fn check(dir: &Path, text: &str, access: &Access, address: &str) -> Result<(), OpenError> {
    // Under another key, a sound log would pass for a damaged one.
    let has_other_key = text.lines().nth(4).is_some_and(|it| it != access.log_key().fingerprint());
    match owners(dir, text)? {
        Some((owner, _)) if owner != access.cluster_id() || has_other_key => {
            Err(OpenError::OtherCluster(dir.into()))
        }
        Some((_, owner)) if owner != address => {
            Err(OpenError::OtherAddress { dir: dir.into(), address: owner.into() })
        }
        Some(_) => Ok(()),
        None => Err(damaged(dir, "the format file is unreadable")),
    }
}

/// Replaces a file durably and atomically.
pub(crate) fn replace_file(dir: &Path, name: &str, parts: &[&[u8]]) -> io::Result<()> {
    replace_file_sparing(dir, name, parts, false)
}

/// The same. If it `spares_log`, it calls the disk full before a large file takes the last of it.
pub(super) fn replace_file_sparing(
    dir: &Path,
    name: &str,
    parts: &[&[u8]],
    spares_log: bool,
) -> io::Result<()> {
    // The log's syncs queue behind ours, so never leave much for one sync to do.
    const SYNC_BYTES: usize = 4 << 20;
    let draft = Draft::of_only_writer(&dir.join(name))?;
    let mut left: usize = parts.iter().map(|part| part.len()).sum();
    for chunk in parts.iter().flat_map(|part| part.chunks(SYNC_BYTES)) {
        if spares_log && left > SYNC_BYTES && !has_room(dir, left as u64) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        draft.file().write_all(chunk)?;
        left -= chunk.len();
        if chunk.len() == SYNC_BYTES {
            draft.file().sync_data()?;
        }
    }
    draft.replace()
}

/// Whether so many bytes would leave 64 MiB free, or a sixteenth of a small disk.
fn has_room(dir: &Path, bytes: u64) -> bool {
    rustix::fs::statvfs(dir).ok().filter(|disk| disk.f_blocks > 0).is_none_or(|disk| {
        let size = |blocks: u64| blocks.saturating_mul(disk.f_frsize);
        size(disk.f_bavail) >= bytes + (size(disk.f_blocks) / 16).min(64 << 20)
    })
}

pub(super) fn damaged(dir: &Path, reason: impl ToString) -> OpenError {
    OpenError::Damaged { dir: dir.into(), reason: reason.to_string() }
}

pub(crate) fn io_error(dir: &Path, source: io::Error) -> OpenError {
    OpenError::Io { dir: dir.into(), source }
}
