//! The folders that list a job's [drafts](super::drafts) and hold its notes: where they lie, and
//! when they go. MPI jobs keep their copies of files in such folders too.
//!
//! A job may end when none of its workers is left. So a node's data folder has a link to each store
//! that its workers have made.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

pub use stencil_paths::stores::name_for;
use stencil_paths::stores::{UNDO_PREFIX, entries, if_there, is_trusted, outermost};
use stencil_paths::umask;
use xxhash_rust::xxh3::xxh3_64;

const LINKS: &str = "undo";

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
    entries(store, "drafts")?.iter().try_for_each(|it| delete_drafts(&it.1))?;
    fs::remove_dir_all(store)
}

/// Deletes the drafts that one attempt has listed, and then the list.
pub fn delete_drafts(list: &Path) -> io::Result<()> {
    for entry in if_there(list.read_dir())?.into_iter().flatten() {
        let entry = entry?.path();
        let draft = entry.read_link().ok().filter(|it| it.file_name() == entry.file_name());
        draft.iter().chain([&entry]).try_for_each(|it| remove(it))?;
    }
    _ = fs::remove_dir(list);
    Ok(())
}

/// Removes a file or a whole folder, if it is there.
pub fn remove(path: &Path) -> io::Result<()> {
    if_there(if is_folder(path) { fs::remove_dir_all(path) } else { fs::remove_file(path) })
        .map(drop)
}

/// Like [`hand_over`], and for all that a folder holds too.
pub fn hand_over_all(path: &Path) -> io::Result<()> {
    let inside = is_folder(path).then(|| path.read_dir()).into_iter().flatten().flatten();
    inside.flatten().try_for_each(|it| hand_over_all(&it.path())).and_then(|()| hand_over(path))
}

/// Lets the job's user into a file or a folder, and puts that on disk.
pub fn hand_over(path: &Path) -> io::Result<()> {
    umask::hand_over(path, umask::adopted().as_ref());
    sync(path)
}

/// Only a worker's tasks can be committed, so only they need it.
pub fn sync(path: &Path) -> io::Result<()> {
    if is_on_node() { stencil_durable::sync_if_stored(path) } else { Ok(()) }
}

pub fn is_there(path: &Path) -> bool {
    path.symlink_metadata().is_ok()
}

pub fn has_other_names(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|it| it.is_file() && it.nlink() > 1)
}

pub fn is_folder(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|it| it.is_dir())
}

pub fn is_writable(path: &Path) -> bool {
    rustix::fs::access(path, rustix::fs::Access::WRITE_OK).is_ok()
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
    outermost(folder, &format!("{UNDO_PREFIX}{job:016x}"))
}

/// The store for the marks that the drivers of all this user's jobs leave before their changes.
pub fn store_of_marks(folder: &Path) -> Option<PathBuf> {
    outermost(folder, &format!(".stencil-marks-{}", rustix::process::geteuid().as_raw()))
}

/// Makes `store`, and a `folder` in it, for this user alone.
pub fn make_folder(store: &Path, folder: &Path) -> io::Result<()> {
    if let Some(links) = DATA_DIR.get().map(|it| it.join(LINKS)) {
        // A full disk must not stop the job.
        _ = fs::create_dir(&links);
        _ = symlink(store, links.join(name_for(store)));
    }
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    is_trusted(store).then_some(()).ok_or(io::ErrorKind::PermissionDenied.into())
}
