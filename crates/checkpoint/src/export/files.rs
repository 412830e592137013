//! Writing and reading an export's files.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::path::{Path, PathBuf};
use std::{fs, io};

use stencil_protocol::node::{Errand, ErrandId};
use stencil_protocol::{JobId, PackId};
use xxhash_rust::xxh3::Xxh3Default;

use super::{ExportError, Marker};
use crate::pack::{CHECKSUM_BYTES, CHUNK_BYTES, Damage, Header, checksum, file_name};
use crate::store::{TEMP_SUFFIX, read_header};
use crate::{Disk, Folder, Store, StoreError};

const MARKER_FILE: &str = "EXPORT";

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
/// it. `name` chooses among several jobs. Packs' headers and lengths are checked here, and their
/// contents when they are imported. A damaged export is an error, never a reason to take an older.
pub fn find(folder: &Path, name: Option<&str>) -> Result<(PathBuf, Marker), ExportError> {
    let folder = std::path::absolute(folder).map_err(|why| unusable(folder, why))?;
    let candidates = match folder.join(MARKER_FILE).exists() {
        true => vec![folder.clone()],
        false => exports_in(&folder)?.into_iter().map(|(_, path)| path).collect(),
    };
    let (mut newest, mut names) = (None, BTreeSet::new());
    for path in candidates.into_iter().rev() {
        let marker = match read_marker(&path) {
            Ok(Some(marker)) => marker,
            Err(error) if newest.is_none() || name.is_some() => return Err(error),
            _ => continue,
        };
        if name == Some(&marker.name) {
            return check_packs(&path, &marker).map(|()| (path, marker));
        }
        names.insert(marker.name.clone());
        newest.get_or_insert((path, marker));
    }
    if names.len() > 1 {
        return Err(ExportError::SeveralJobs(folder, names.into_iter().collect()));
    }
    let (path, marker) = newest.ok_or(ExportError::NoExport(folder))?;
    check_packs(&path, &marker).map(|()| (path, marker))
}

/// Does a node's part in an export or an import.
pub fn run_errand<D: Disk>(
    store: &Store<D>,
    id: &ErrandId,
    errand: &Errand,
) -> Result<(), ExportError> {
    let path = Path::new(&id.folder);
    match *errand {
        Errand::Export(pack) => export_pack(store, pack, path).map_err(|why| unusable(path, why)),
        Errand::Import(pack, job) => {
            import_pack(store, pack, job, path).map_err(|why| blame(path, pack, why))
        }
        Errand::Seal(ref marker) => seal(path, marker),
    }
}

fn export_pack<D: Disk>(store: &Store<D>, pack: PackId, to: &Path) -> Result<(), StoreError> {
    let mut reader = store.read(pack, None)?;
    write_durably(&Folder::new(to), &file_name(pack), |append| {
        while let Some(chunk) = reader.next_chunk()? {
            append(chunk)?;
        }
        Ok(())
    })
}

/// Stores an exported pack as `job`'s. Each new checksum is made from the very hash that matched
/// the old one, so the check still reaches back to the worker that wrote the bytes.
fn import_pack<D: Disk>(
    store: &Store<D>,
    old: PackId,
    job: JobId,
    from: &Path,
) -> Result<(), StoreError> {
    let (disk, new) = (Folder::new(from), PackId { job, ..old });
    let (mut file, header) = read_header(&disk, old)?;
    let mut writer = store.write(new)?;
    writer.append(&Header { id: new, ..header.clone() }.encode())?;
    let (mut chunk, mut found) = (vec![0; CHUNK_BYTES], [0; CHECKSUM_BYTES]);
    for (partition, extent) in header.extents() {
        let (end, mut hasher) = (extent.end - CHECKSUM_BYTES as u64, Xxh3Default::new());
        for offset in (extent.start..end).step_by(CHUNK_BYTES) {
            let piece = &mut chunk[..(end - offset).min(CHUNK_BYTES as u64) as usize];
            disk.read_at(&mut file, offset, piece)?;
            hasher.update(piece);
            writer.append(piece)?;
        }
        disk.read_at(&mut file, end, &mut found)?;
        if found != checksum(old, partition, hasher.digest()) {
            return Err(Damage::Checksum(partition).into());
        }
        writer.append(&checksum(new, partition, hasher.digest()))?;
    }
    store.commit(vec![writer])
}

fn seal(path: &Path, bytes: &[u8]) -> Result<(), ExportError> {
    let marker = Marker::decode(bytes).map_err(|why| unusable(path, why))?;
    // This also finds out a folder that the machines do not really share.
    for pack in marker.manifest.saved_packs() {
        let missing = |why| unusable(&path.join(file_name(pack)), why);
        read_header(&Folder::new(path), pack).map_err(missing)?;
    }
    write_durably(&Folder::new(path), MARKER_FILE, |append| Ok(append(bytes)?))
        .map_err(|why| unusable(path, why))?;
    if let Err(error) = remove_superseded(path) {
        tracing::warn!(%error, "cannot remove an earlier export");
    }
    Ok(())
}

/// Removes what the same run of the same job exported earlier. Other runs' exports are the user's.
fn remove_superseded(path: &Path) -> Result<(), ExportError> {
    let (Some(ours), Some(parent)) = (FolderName::parse(path), path.parent()) else {
        return Ok(());
    };
    for (name, older) in exports_in(parent)? {
        if (FolderName(ours.0, ours.1, 0)..ours).contains(&name) {
            // The marker goes first, so that what is left by an interruption is no export.
            let folder = Folder::new(&older);
            let _ = folder.remove(MARKER_FILE).and_then(|()| folder.sync_folder());
            fs::remove_dir_all(&older).map_err(|why| unusable(&older, why))?;
        }
    }
    Ok(())
}

/// Writes a file that appears whole or not at all, even if another machine writes it too.
fn write_durably(
    disk: &Folder,
    name: &str,
    fill: impl FnOnce(&mut dyn FnMut(&[u8]) -> io::Result<()>) -> Result<(), StoreError>,
) -> Result<(), StoreError> {
    let temp = format!("{name}.{:016x}{TEMP_SUFFIX}", RandomState::new().hash_one(name));
    let mut file = disk.create(&temp)?;
    let written = fill(&mut |bytes| disk.append(&mut file, bytes)).and_then(|()| {
        disk.sync(&mut file)?;
        disk.rename(&temp, name)?;
        Ok(disk.sync_folder()?)
    });
    written.inspect_err(|_| drop(disk.remove(&temp)))
}

/// The folders in `parent` that are named like exports, the oldest first.
fn exports_in(parent: &Path) -> Result<Vec<(FolderName, PathBuf)>, ExportError> {
    let names = Folder::new(parent).list().map_err(|why| unusable(parent, why))?;
    let paths = names.into_iter().map(|name| parent.join(name));
    let mut found: Vec<_> =
        paths.filter_map(|path| Some((FolderName::parse(&path)?, path))).collect();
    found.sort();
    Ok(found)
}

fn read_marker(path: &Path) -> Result<Option<Marker>, ExportError> {
    match fs::read(path.join(MARKER_FILE)) {
        Ok(bytes) => match Marker::decode(&bytes) {
            Ok(marker) => Ok(Some(marker)),
            Err(why) => Err(ExportError::Damaged(path.to_owned(), why.into())),
        },
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(unusable(path, error)),
    }
}

fn check_packs(path: &Path, marker: &Marker) -> Result<(), ExportError> {
    marker.manifest.saved_packs().try_for_each(|pack| match read_header(&Folder::new(path), pack) {
        Ok(_) => Ok(()),
        Err(StoreError::Io(error)) if error.kind() == io::ErrorKind::NotFound => {
            Err(ExportError::Damaged(path.join(file_name(pack)), "it is missing".into()))
        }
        Err(why) => Err(blame(path, pack, why)),
    })
}

fn blame(path: &Path, pack: PackId, why: StoreError) -> ExportError {
    let path = path.join(file_name(pack));
    match why {
        StoreError::Corrupt(damage) => ExportError::Damaged(path, damage.to_string()),
        why => unusable(&path, why),
    }
}

fn unusable(path: &Path, why: impl std::fmt::Display) -> ExportError {
    ExportError::Unusable(path.to_owned(), why.to_string())
}
