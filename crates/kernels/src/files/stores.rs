//! The folders that hold the [copies for rollbacks](super::undo): where they lie, and when they go.
//!
//! A job may end when none of its workers is left. So a node's data folder has a link to each store
//! that its workers have made.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use stencil_paths::Gate;
pub use stencil_paths::stores::name_for;
use stencil_paths::stores::{entries, if_there, is_trusted, outermost, unless};

use super::copy::Copy;

const PREFIX: &str = ".stencil-undo-";
const LINKS: &str = "undo";

static DATA_DIR: OnceLock<PathBuf> = OnceLock::new();

/// Has this process list, in its node's data folder, where it keeps copies of tasks' files.
pub fn list_copies_in(data_dir: &Path) {
    _ = DATA_DIR.set(data_dir.into());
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
    let own = generations(store).filter(|it| it.attempt == attempt);
    for place in own.flat_map(|it| places_in(it.folder)).filter(|it| Copy::has_writer(it)) {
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
    gates.chain(generations(store).map(|it| it.attempt)).collect()
}

/// The copies that one attempt has made after one checkpoint.
pub struct Generation {
    pub checkpoint: u64,
    pub attempt: u32,
    pub folder: PathBuf,
}

pub fn generations(store: &Path) -> impl Iterator<Item = Generation> {
    store.read_dir().into_iter().flatten().flatten().filter_map(|entry| {
        let name = entry.file_name();
        let (checkpoint, attempt) = name.to_str()?.split_once('-')?;
        let (checkpoint, attempt) = (checkpoint.parse().ok()?, attempt.parse().ok()?);
        Some(Generation { checkpoint, attempt, folder: entry.path() })
    })
}

/// The places of the copies in a generation's folder.
pub fn places_in(generation: PathBuf) -> impl Iterator<Item = PathBuf> {
    inside(generation).flat_map(inside)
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
    u64::from_str_radix(store.file_name()?.to_str()?.strip_prefix(PREFIX)?, 16).ok()
}

/// The store for the files in `folder`. It lies as far out as it can, so that the script's own
/// listings do not show it.
pub fn find(folder: &Path, job: u64) -> Option<PathBuf> {
    outermost(folder, &format!("{PREFIX}{job:016x}"))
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
    if is_trusted(store) { Ok(()) } else { Err(io::ErrorKind::PermissionDenied.into()) }
}
