//! Copies into an export the files that tasks both write and read, as they were at its checkpoint.
//!
//! A resume needs those versions, and the job may go on to change them. Nothing puts them back but
//! the user, who may have changed them on purpose.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use stencil_durable::{Draft, sync_folder};
use stencil_model::files::Version;
use stencil_model::results::Maker;
use stencil_paths::Versions;
use stencil_paths::stores::{UNDO_PREFIX, name_for, outermost};
use stencil_protocol::export::Description;

use super::modes::make_folders;
use super::{Result, unusable};

const FOLDER: &str = "stencil/files";
const BYTES_MAX: u64 = 256 << 20;
/// Each file counts for at least so much, since it must be synced.
const FILE_BYTES_MIN: u64 = 256 << 10;

/// Copies those that this machine can find, the smallest first.
pub(super) fn copy(export: &Path, description: &Description) -> Result<()> {
    let Some([job, _]) = description.author else { return Ok(()) };
    let read = BTreeSet::from_iter(description.paths_read_by_tasks());
    let mut wanted = Vec::from_iter(description.results().filter_map(|it| match it.maker {
        Maker::Tasks { version: Some(version @ Version::Contents { len, .. }), .. } => {
            read.contains(it.path).then_some((len, version, Path::new(it.path)))
        }
        _ => None,
    }));
    wanted.sort_unstable();
    let (mut room, mut folders) = (BYTES_MAX, BTreeSet::new());
    for (len, version, path) in wanted {
        let Some(left) = room.checked_sub(len.max(FILE_BYTES_MIN)) else { break };
        let Some(place) = place_in(export, path) else { continue };
        let Some(contents) = find(path, job, version) else {
            tracing::warn!(path = %path.display(), "cannot find a task's file for an export");
            continue;
        };
        write(&place, path, &contents).map_err(|why| unusable(&place, why))?;
        let around = place.ancestors().skip(1).take_while(|it| *it != export);
        folders.extend(around.map(Path::to_owned));
        room = left;
    }
    folders.iter().try_for_each(|it| sync_folder(it).map_err(|why| unusable(it, why)))
}

fn place_in(export: &Path, path: &Path) -> Option<PathBuf> {
    let inside = path.strip_prefix("/").ok()?;
    let is_plain = inside.components().all(|it| matches!(it, Component::Normal(_)));
    is_plain.then(|| export.join(FOLDER).join(inside))
}

/// A task copies a file for rollbacks before it changes it, so the file must be tried first.
fn find(path: &Path, job: u64, version: Version) -> Option<Vec<u8>> {
    let start_of = |file: &Path| {
        let (mut bytes, len) = (Vec::new(), version.file_len()?);
        File::open(file.is_file().then_some(file)?).ok()?.take(len).read_to_end(&mut bytes).ok()?;
        (Versions::hash(&bytes[..]).ok()? == version).then_some(bytes)
    };
    start_of(path).or_else(|| {
        let (folder, name) = (path.parent()?, path.file_name()?);
        let store = outermost(folder, &format!("{UNDO_PREFIX}{job:016x}"))?;
        let mut generations = fs::read_dir(store).ok()?.flatten();
        generations.find_map(|it| start_of(&it.path().join(name_for(folder)).join(name)))
    })
}

/// The copy is no more open to others than the file at `path`.
fn write(place: &Path, path: &Path, contents: &[u8]) -> io::Result<()> {
    let folder = place.parent().unwrap_or(place);
    make_folders(folder, None)?;
    let allowed = path.metadata().map_or(0o600, |it| it.mode() | 0o600);
    let draft = Draft::new(place, 0o666 & allowed & folder.metadata()?.mode())?;
    io::Write::write_all(&mut draft.file(), contents)?;
    draft.replace_without_syncing_folder()
}
