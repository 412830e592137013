//! Where a job's drivers keep their notes of files, for tasks and for later drivers.
//!
//! A note lies on the file system of its file, so every machine that sees one sees the other.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::{Path, PathBuf};

use stencil_durable::sync_changes;
use stencil_paths::notes::Note;
use stencil_paths::stores::name_for;

#[derive(Clone, Debug, Default)]
pub(super) struct Stores {
    pub job: u64,
    /// The job from whose export it was resumed.
    pub exported: Option<u64>,
    /// Gives the user's folder for the notes of the files in a folder.
    pub find: Option<fn(&Path) -> Option<PathBuf>>,
    /// A folder that links to each store, so that it can be deleted.
    pub links: PathBuf,
}

impl Stores {
    /// That which outlasts the user's jobs.
    pub fn of_user(&self, path: &str) -> Option<PathBuf> {
        self.find?(stencil_model::folder_of(path).as_ref())
    }

    /// That in which `job` keeps its notes of `path`.
    pub fn of(&self, job: u64, path: &str) -> Option<PathBuf> {
        Some(self.of_user(path)?.join(job.to_string()))
    }

    pub fn make(&self, store: &Path) -> io::Result<()> {
        _ = fs::create_dir_all(&self.links);
        _ = symlink(store, self.links.join(name_for(store)));
        if store.exists() {
            return Ok(());
        }
        DirBuilder::new().recursive(true).mode(0o700).create(store)?;
        sync_changes(store.ancestors().take(2))
    }

    pub fn get<const N: usize>(&self, kind: &str, path: &str) -> Option<[u64; N]> {
        // An earlier driver may have had another folder of links.
        let store = self.of(self.job, path)?;
        Note::new(&store, kind, path.as_ref()).get().inspect(|_| _ = self.make(&store))
    }

    /// A note that is about to be written.
    pub fn prepare(&self, kind: &str, path: &str) -> Option<Note> {
        let store = self.of(self.job, path)?;
        self.make(&store).ok().map(|()| Note::new(&store, kind, path.as_ref()))
    }

    /// It is on disk before the change that it tells of can be. A full disk does not stop the script.
    pub fn save(&self, kind: &str, path: &str, numbers: &[u64]) {
        self.prepare(kind, path).inspect(|it| _ = it.save(numbers));
    }

    /// Deletes the notes of this kind that earlier drivers have left.
    pub fn clear(&self, kind: &str) {
        for link in self.links.read_dir().into_iter().flatten().flatten() {
            _ = fs::remove_dir_all(link.path().join(kind));
        }
    }
}
