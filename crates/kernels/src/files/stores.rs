//! The folders that hold the [copies for rollbacks](super::undo): where they lie, and when they go.
//!
//! A job may end when none of its workers is left. So a node's data folder has a link to each store
//! that its workers have made.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use stencil_durable::Draft;
use stencil_model::files::Lineage;
use stencil_paths::Gate;
pub use stencil_paths::stores::name_for;
use stencil_paths::stores::{UNDO_PREFIX, entries, if_there, is_trusted, outermost, unless};

use xxhash_rust::xxh3::xxh3_64;

use super::copy::Copy;
use super::spans;

const LINKS: &str = "undo";
/// So much of its start tells a file from a later one with the same inode.
const START_BYTES: u64 = 4096;
const TMPFS: u32 = 0x0102_1994;

static DATA_DIR: OnceLock<PathBuf> = OnceLock::new();
static CLUSTER_MARK: OnceLock<String> = OnceLock::new();

/// Has this process list, in its node's data folder, where it keeps copies of tasks' files.
pub fn list_copies_in(data_dir: &Path) {
    _ = DATA_DIR.set(data_dir.into());
}

/// Has this process mark its stores as those of a cluster.
pub fn mark_copies_as_of(cluster: &str) {
    _ = CLUSTER_MARK.set(format!("cluster-{:016x}", xxh3_64(cluster.as_bytes())));
}

/// Notes that a worker of this one's cluster uses a job's store.
pub fn mark_store(store: &Path) {
    CLUSTER_MARK.get().inspect(|it| _ = symlink("-", store.join(it)));
}

/// Whether a worker of this one's cluster has used `store`, under whichever log.
pub fn is_of_own_cluster(store: &Path) -> bool {
    CLUSTER_MARK.get().is_some_and(|it| store.join(it).is_symlink())
}

/// Whether this process is a node's worker.
pub fn is_on_node() -> bool {
    DATA_DIR.get().is_some()
}

/// Deletes the copies of tasks' files that a node has kept for the jobs that have ended.
pub fn delete_copies(data_dir: &Path, has_ended: impl Fn(u64) -> bool) {
    for (link, store) in listed(data_dir) {
        if job_of(&store).is_some_and(&has_ended) && (delete(&store).is_ok() || !store.exists()) {
            _ = fs::remove_file(link);
        }
    }
}

fn delete(store: &Path) -> io::Result<()> {
    // A disk that is too full for the notes must still be freed.
    attempts(store).into_iter().for_each(|attempt| _ = abandon(store, attempt));
    fs::remove_dir_all(store)
}

/// Closes the gates of an attempt that no replay may follow. It then leaves a note for each file that
/// a task may still have open. Those outlast the store, and have a later job replace the file.
pub fn abandon(store: &Path, attempt: u32) -> io::Result<()> {
    close_gates(&store.join(format!("gates-{attempt}")))?;
    let own = generations(store)?.into_iter().filter(|it| it.attempt == attempt);
    for place in
        own.flat_map(|it| inside(it.folder).flat_map(inside)).filter(|it| Copy::has_writer(it))
    {
        if let Ok(Some(copy)) = Copy::open(place)
            && copy.path().is_file()
        {
            let note = note_of_writer(store, copy.path());
            note.parent().map(|it| make_folder(it, it)).transpose()?;
            unless(io::ErrorKind::AlreadyExists, symlink(copy.path(), note))?;
        }
    }
    Ok(())
}

/// Where [`abandon`] leaves its note for `path`.
pub fn note_of_writer(store: &Path, path: &Path) -> PathBuf {
    let notes = format!(".stencil-writers-{}", rustix::process::geteuid().as_raw());
    store.with_file_name(notes).join(name_for(path))
}

/// The user's other stores in the same folder, with their jobs.
pub fn beside(store: &Path) -> impl Iterator<Item = (u64, PathBuf)> {
    let others = inside(store.with_file_name("")).filter_map(|it| Some((job_of(&it)?, it)));
    others.filter(move |(_, it)| it != store && is_trusted(it))
}

/// The attempts that have gates or copies in `store`.
pub fn attempts(store: &Path) -> BTreeSet<u32> {
    let gates = entries(store, "gates").into_iter().flatten().map(|it| it.0[0] as u32);
    gates.chain(generations(store).into_iter().flatten().map(|it| it.attempt)).collect()
}

/// The notes that one attempt has made after one checkpoint.
pub struct Generation {
    pub checkpoint: u64,
    pub attempt: u32,
    began_ms: u64,
    pub folder: PathBuf,
}

impl Generation {
    /// The name of the one that a task adds to.
    pub fn name(Lineage { checkpoint, attempt, began_ms, .. }: Lineage) -> String {
        format!("{checkpoint}-{attempt}-{began_ms}")
    }

    pub fn is_of(&self, lineage: Lineage) -> bool {
        (self.attempt, self.began_ms) == (lineage.attempt, lineage.began_ms)
    }

    /// The places of its copies and its other notes, without the drafts of those.
    pub fn notes(&self) -> io::Result<Vec<PathBuf>> {
        let mut notes = Vec::new();
        for entry in list(&self.folder)? {
            if entry.is_dir() {
                notes.extend(list(&entry)?);
            } else if entry.extension().is_none() {
                notes.push(entry);
            }
        }
        Ok(notes)
    }
}

/// Whether a note of a generation in `store` is such a list. A copy may have any name.
pub fn is_list_of_spans(store: &Path, note: &Path) -> bool {
    note.ancestors().nth(2) == Some(store)
        && note.file_name().is_some_and(|it| it.to_string_lossy().starts_with(spans::PREFIX))
}

pub fn generations(store: &Path) -> io::Result<Vec<Generation>> {
    let parse = |folder: PathBuf| {
        let mut numbers = folder.file_name()?.to_str()?.split('-').map(|it| it.parse().ok());
        let (checkpoint, attempt) = (numbers.next()??, numbers.next()?? as u32);
        Some(Generation {
            checkpoint,
            attempt,
            began_ms: numbers.next().unwrap_or(Some(0))?,
            folder,
        })
    };
    Ok(list(store)?.into_iter().filter_map(parse).collect())
}

/// What a folder holds. Only one that is absent counts as empty.
pub fn list(folder: &Path) -> io::Result<Vec<PathBuf>> {
    if_there(folder.read_dir())?.into_iter().flatten().map(|it| Ok(it?.path())).collect()
}

/// Notes that a log will hold some lines twice. The note follows the file if that is renamed.
pub fn note_repeats(store: &Path, gate: &Gate, log: &Path) -> io::Result<()> {
    let draft = Draft::new(&gate.to(&note_of_repeats(store, log)?), 0o600)?;
    draft.file().write_all(&start_of(log)?)?;
    draft.replace()
}

/// Whether [`note_repeats`] has been called for the file that is at `path` now.
pub fn has_repeats(store: &Path, path: &Path) -> bool {
    let noted = note_of_repeats(store, path).and_then(fs::read);
    noted.is_ok_and(|noted| start_of(path).is_ok_and(|it| it.starts_with(&noted)))
}

fn note_of_repeats(store: &Path, log: &Path) -> io::Result<PathBuf> {
    Ok(store.join(format!("repeats-{}", log.metadata()?.ino())))
}

fn start_of(file: &Path) -> io::Result<Vec<u8>> {
    let mut start = Vec::new();
    File::open(file)?.take(START_BYTES).read_to_end(&mut start).map(|_| start)
}

/// Zero, unless `folder` is on a disk of this machine's own, so that others have other files there.
pub fn view_of(folder: &Path) -> u64 {
    // ext4, XFS, Btrfs, ZFS, tmpfs and overlayfs.
    const LOCAL: [u32; 6] = [0xef53, 0x5846_5342, 0x9123_683e, 0x2fc1_2fc1, TMPFS, 0x794c_7630];
    let is_local = rustix::fs::statfs(folder).is_ok_and(|it| LOCAL.contains(&(it.f_type as u32)));
    if is_local { xxh3_64(rustix::system::uname().nodename().to_bytes()) } else { 0 }
}

pub fn is_in_memory(path: &Path) -> bool {
    rustix::fs::statfs(path).is_ok_and(|it| it.f_type as u32 == TMPFS)
}

fn inside(folder: PathBuf) -> impl Iterator<Item = PathBuf> {
    folder.read_dir().into_iter().flatten().flatten().map(|it| it.path())
}

/// Closes the gates of one attempt. Their folder goes last, so nobody takes them for closed too soon.
/// It stays while it holds a [lock](super::fence::Fence::hold).
pub fn close_gates(folder: &Path) -> io::Result<()> {
    for link in if_there(folder.read_dir())?.into_iter().flatten() {
        let link = link?;
        if link.path().extension().is_none() {
            Gate::at(link.path()).close()?;
        }
    }
    _ = fs::remove_dir(folder);
    Ok(())
}

/// Begins to delete this node's copies for a job, if it has any.
pub fn forget_copies(job: u64) {
    if let Some(data_dir) = DATA_DIR.get()
        && listed(data_dir).any(|(_, store)| job_of(&store) == Some(job))
    {
        _ = std::thread::Builder::new().spawn(move || delete_copies(data_dir, |it| it == job));
    }
}

/// Each link of a node, and its store.
fn listed(data_dir: &Path) -> impl Iterator<Item = (PathBuf, PathBuf)> {
    let links = data_dir.join(LINKS).read_dir().into_iter().flatten().flatten();
    links.filter_map(|link| Some((link.path(), link.path().read_link().ok()?)))
}

fn job_of(store: &Path) -> Option<u64> {
    u64::from_str_radix(store.file_name()?.to_str()?.strip_prefix(UNDO_PREFIX)?, 16).ok()
}

/// The store for the files in `folder`. It lies as far out as it can, so that the script's own
/// listings do not show it.
pub fn find(folder: &Path, job: u64) -> Option<PathBuf> {
    outermost(folder, &name_of(job))
}

pub fn name_of(job: u64) -> String {
    format!("{UNDO_PREFIX}{job:016x}")
}

/// The store for the marks that the drivers of all this user's jobs leave before their changes.
pub fn store_of_marks(folder: &Path) -> Option<PathBuf> {
    outermost(folder, &format!(".stencil-marks-{}", rustix::process::geteuid().as_raw()))
}

/// Makes `store`, and a `folder` in it, for this user alone.
pub fn make_folder(store: &Path, folder: &Path) -> io::Result<()> {
    if let Some(links) = job_of(store).and(DATA_DIR.get()).map(|it| it.join(LINKS)) {
        // A full disk must not stop the job.
        _ = fs::create_dir(&links);
        _ = symlink(store, links.join(name_for(store)));
    }
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    if !is_trusted(store) {
        return Err(io::ErrorKind::PermissionDenied.into());
    } else if job_of(store).is_some() {
        mark_store(store);
    }
    Ok(())
}
