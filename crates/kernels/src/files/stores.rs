//! The folders that hold the [copies for rollbacks](super::undo): where they lie, and when they go.
//!
//! A job may end when none of its workers is left. So a node's data folder has a link to each store
//! that its workers have made.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use stencil_paths::Gate;
pub use stencil_paths::stores::name_for;
use stencil_paths::stores::{entries, if_there, is_trusted, outermost};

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
    entries(store, "gates")?.iter().try_for_each(|(_, folder)| close_gates(folder))?;
    fs::remove_dir_all(store)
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
