//! Copies of the files that tasks change, from which a replay starts (`journal/undoing-files.md`).
//!
//! A path is copied before its first change after each checkpoint. After a rollback, the first task
//! that uses the path puts the earliest such copy back. Copies lie on the file's own file system, so
//! every machine that sees the file sees them too:
//!
//! ```text
//! OUTERMOST_WRITABLE_FOLDER/.stencil-undo-JOB/CHECKPOINT-ATTEMPT/HASH_OF_PARENT/NAME
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File};
use std::io::{self, Read, Write};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stencil_model::Serial;
use stencil_model::files::Lineage;
use xxhash_rust::xxh3::xxh3_128;

/// The stores that this process has seen, with their jobs.
static STORES: Mutex<BTreeSet<(u64, PathBuf)>> = Mutex::new(BTreeSet::new());

/// Deletes a job's copies.
pub fn forget_copies(job: u64) {
    let stores = Vec::from_iter(STORES.lock().extract_if(.., |it| it.0 == job));
    stores.into_iter().for_each(|(_, store)| _ = fs::remove_dir_all(store));
}

/// What was at a path.
#[derive(Serialize, Deserialize)]
enum Original {
    Absent,
    Folder,
    Link(Vec<u8>),
    File { len: u64, mode: u32, modified: SystemTime },
}

/// A copy ends with this, and then with this one's length in two bytes. A file's contents come
/// first, so that a file system can share their blocks.
#[derive(Serialize, Deserialize)]
struct Trailer {
    /// The launch that went on to change the path.
    serial: Serial,
    original: Original,
}

impl Trailer {
    fn read(copy: &File) -> io::Result<Self> {
        let (end, mut len) = (copy.metadata()?.len().saturating_sub(2), [0; 2]);
        copy.read_exact_at(&mut len, end)?;
        let mut bytes = vec![0; u16::from_le_bytes(len).into()];
        let start = end.saturating_sub(bytes.len() as u64);
        copy.read_exact_at(&mut bytes, start)?;
        postcard::from_bytes(&bytes).map_err(io::Error::other)
    }
}

/// Keeps and restores files for one task.
pub struct Undo {
    lineage: Lineage,
    /// The store of each folder that the task has used, if the user can write there at all.
    stores: BTreeMap<PathBuf, Option<PathBuf>>,
    /// For each store, its folders from earlier attempts.
    earlier: BTreeMap<PathBuf, Vec<PathBuf>>,
}

impl Undo {
    pub fn new(lineage: Lineage) -> Self {
        Self { lineage, stores: BTreeMap::new(), earlier: BTreeMap::new() }
    }

    /// Copies what is at `path`, unless this attempt has done so since the checkpoint. Returns
    /// whether it has made a copy.
    pub fn keep(&mut self, path: &Path) -> io::Result<bool> {
        let Some((store, copy)) = self.place_of_copy(path).filter(|it| !it.1.exists()) else {
            return Ok(false);
        };
        let folder = copy.parent().expect("a copy is in its store");
        if !folder.exists() {
            DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
            if !is_trusted(&store) {
                return Err(io::ErrorKind::PermissionDenied.into());
            }
            self.prune(&store);
            STORES.lock().insert((self.lineage.job, store.clone()));
        }
        let mut draft = tempfile::NamedTempFile::new_in(store)?;
        let original = match path.symlink_metadata() {
            Err(_) => Original::Absent,
            Ok(it) if it.is_dir() => Original::Folder,
            Ok(it) if it.is_symlink() => {
                Original::Link(path.read_link()?.into_os_string().into_vec())
            }
            Ok(it) => {
                let len = io::copy(&mut File::open(path)?, draft.as_file_mut())?;
                Original::File { len, mode: it.mode(), modified: it.modified()? }
            }
        };
        let trailer = Trailer { serial: self.lineage.serial, original };
        let trailer = postcard::to_stdvec(&trailer).map_err(io::Error::other)?;
        draft.write_all(&[&trailer[..], &(trailer.len() as u16).to_le_bytes()].concat())?;
        match draft.persist_noclobber(copy) {
            Err(failure) if failure.error.kind() != io::ErrorKind::AlreadyExists => {
                Err(failure.error)
            }
            outcome => Ok(outcome.is_ok()),
        }
    }

    /// Deletes the copy that [`Self::keep`] has made.
    pub fn discard(&mut self, path: &Path) {
        self.place_of_copy(path).inspect(|(_, copy)| _ = fs::remove_file(copy));
    }

    /// Undoes what earlier attempts have done to `path` since the saved checkpoint.
    pub fn restore(&mut self, path: &Path) -> io::Result<()> {
        let Some(store) = path.parent().and_then(|it| self.store_of(it)) else { return Ok(()) };
        path.parent().filter(|it| !it.exists()).map(|it| self.restore(it)).transpose()?;
        if self.due_copies(path)?.is_empty() {
            return Ok(());
        }
        // Many tasks may come to read it at once. Some file systems have no locks.
        let lock = File::create(store.join("lock"))?;
        _ = lock.lock();
        self.restore_while_locked(path)
    }

    /// The same for each name in a folder.
    pub fn restore_contents(&mut self, folder: &Path) -> io::Result<()> {
        self.changed_in(folder).iter().try_for_each(|path| self.restore(path))
    }

    fn restore_while_locked(&mut self, path: &Path) -> io::Result<()> {
        let copies = self.due_copies(path)?;
        let Some((earliest, Trailer { original, .. })) = copies.first() else { return Ok(()) };
        let is_folder = path.symlink_metadata().is_ok_and(|it| it.is_dir());
        if is_folder && !matches!(original, Original::Folder) {
            self.changed_in(path).iter().try_for_each(|it| self.restore_while_locked(it))?;
            // It stays if it holds a log, or anything that no task has put there.
            _ = fs::remove_dir(path);
        }
        put_back(original, earliest, path)?;
        // The earliest goes last, in case this process dies meanwhile.
        copies.iter().rev().for_each(|(copy, _)| _ = fs::remove_file(copy));
        Ok(())
    }

    /// The copies that were made before launches which are being repeated, the earliest first.
    fn due_copies(&mut self, path: &Path) -> io::Result<Vec<(PathBuf, Trailer)>> {
        let (Some(parent), Some(name)) = (path.parent(), path.file_name()) else {
            return Ok(Vec::new());
        };
        let mut copies = Vec::new();
        for copy in self.earlier_folders(parent).into_iter().map(|it| it.join(name)) {
            match File::open(&copy) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                file => copies.push((copy, Trailer::read(&file?)?)),
            }
        }
        copies.retain(|(_, it)| it.serial.block >= self.lineage.saved);
        copies.sort_by_key(|(_, it)| it.serial);
        Ok(copies)
    }

    /// The paths in `folder` of which earlier attempts have left copies.
    fn changed_in(&mut self, folder: &Path) -> BTreeSet<PathBuf> {
        let listings = self.earlier_folders(folder).into_iter().flat_map(fs::read_dir);
        listings.flatten().flatten().map(|entry| folder.join(entry.file_name())).collect()
    }

    /// Where earlier attempts would have kept copies of what is in `folder`.
    fn earlier_folders(&mut self, folder: &Path) -> Vec<PathBuf> {
        let Some(store) = self.store_of(folder) else { return Vec::new() };
        let Lineage { job, attempt, .. } = self.lineage;
        let earlier = self.earlier.entry(store).or_insert_with_key(|store| {
            STORES.lock().insert((job, store.clone()));
            generations(store).filter(|it| it.attempt < attempt).map(|it| it.folder).collect()
        });
        earlier.iter().map(|it| it.join(name_for(folder))).collect()
    }

    /// The store, and the path in it at which this task would keep a copy.
    fn place_of_copy(&mut self, path: &Path) -> Option<(PathBuf, PathBuf)> {
        let (parent, Lineage { checkpoint, attempt, .. }) = (path.parent()?, self.lineage);
        let store = self.store_of(parent)?;
        let folder = store.join(format!("{checkpoint}-{attempt}")).join(name_for(parent));
        Some((store, folder.join(path.file_name()?)))
    }

    fn store_of(&mut self, folder: &Path) -> Option<PathBuf> {
        let job = self.lineage.job;
        self.stores.entry(folder.into()).or_insert_with(|| find_store(folder, job)).clone()
    }

    /// Deletes this attempt's copies from before the saved checkpoint. Those of an earlier attempt
    /// may be due still, since it may have gone further with fewer checkpoints.
    fn prune(&self, store: &Path) {
        let Lineage { attempt, saved, .. } = self.lineage;
        let obsolete =
            generations(store).filter(|it| it.attempt == attempt && it.checkpoint < saved);
        obsolete.for_each(|it| _ = fs::remove_dir_all(it.folder));
    }
}

/// The copies that one attempt has made after one checkpoint.
struct Generation {
    checkpoint: u64,
    attempt: u32,
    folder: PathBuf,
}

fn generations(store: &Path) -> impl Iterator<Item = Generation> {
    store.read_dir().into_iter().flatten().flatten().filter_map(|entry| {
        let name = entry.file_name();
        let (checkpoint, attempt) = name.to_str()?.split_once('-')?;
        let (checkpoint, attempt) = (checkpoint.parse().ok()?, attempt.parse().ok()?);
        Some(Generation { checkpoint, attempt, folder: entry.path() })
    })
}

fn name_for(folder: &Path) -> String {
    format!("{:032x}", xxh3_128(folder.as_os_str().as_bytes()))
}

/// It lies as far out as it can, so that the script's own listings do not show it.
fn find_store(folder: &Path, job: u64) -> Option<PathBuf> {
    let existing = folder.ancestors().filter_map(|it| Some((it, it.metadata().ok()?.dev())));
    let device = existing.clone().next()?.1;
    let alike = Vec::from_iter(existing.take_while(|it| it.1 == device).map(|it| it.0));
    let candidates = alike.iter().rev().filter(|it| it.parent().is_some() || alike.len() == 1);
    candidates
        .filter(|it| rustix::fs::access(**it, rustix::fs::Access::WRITE_OK).is_ok())
        .map(|it| it.join(format!(".stencil-undo-{job:016x}")))
        .find(|store| is_trusted(store))
}

/// Whether nobody else can have put copies there, as they could in a shared folder such as `/tmp`.
fn is_trusted(store: &Path) -> bool {
    let is_own = |it: fs::Metadata| it.is_dir() && it.uid() == rustix::process::geteuid().as_raw();
    store.symlink_metadata().ok().is_none_or(is_own)
}

fn put_back(original: &Original, copy: &Path, path: &Path) -> io::Result<()> {
    // A file is rewritten in place if it can be, so that its other names and its readers follow.
    let is_reused = matches!(original, Original::File { .. })
        && !path.is_symlink()
        && rustix::fs::access(path, rustix::fs::Access::WRITE_OK).is_ok();
    if !is_reused && path.symlink_metadata().is_ok_and(|it| !it.is_dir()) {
        fs::remove_file(path)?;
    }
    if !matches!(original, Original::Absent) {
        path.parent().map(fs::create_dir_all).transpose()?;
    }
    match *original {
        Original::Absent => Ok(()),
        Original::Folder => fs::create_dir_all(path),
        Original::Link(ref target) => {
            std::os::unix::fs::symlink(std::ffi::OsStr::from_bytes(target), path)
        }
        Original::File { len, mode, modified } => {
            let mut options = File::options();
            let mut file = options.write(true).create(true).truncate(true).mode(mode).open(path)?;
            io::copy(&mut File::open(copy)?.take(len), &mut file)?;
            // Only its owner may set the time, by which a huge file is known.
            _ = file.set_modified(modified);
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Job(tempfile::TempDir, u64);

    impl Job {
        fn new() -> Self {
            let folder = tempfile::tempdir().unwrap();
            let identity = xxh3_128(folder.path().as_os_str().as_bytes()) as u64;
            Self(folder, identity)
        }

        fn task(&self, attempt: u32, (saved, checkpoint): (u64, u64), block: u64) -> Undo {
            let serial = Serial { block, launch: 0 };
            Undo::new(Lineage { job: self.1, attempt, serial, saved, checkpoint })
        }

        /// Runs tasks that add their blocks' numbers to one file, and returns its text.
        fn run(&self, attempt: u32, checkpoints: (u64, u64), blocks: &[u64]) -> String {
            let path = self.0.path().join("sum");
            for &block in blocks {
                let mut undo = self.task(attempt, checkpoints, block);
                undo.restore(&path).unwrap();
                undo.keep(&path).unwrap();
                let before = fs::read_to_string(&path).unwrap_or_default();
                fs::write(&path, format!("{before}{block}")).unwrap();
            }
            fs::read_to_string(path).unwrap()
        }
    }

    impl Drop for Job {
        fn drop(&mut self) {
            forget_copies(self.1);
            assert!(!find_store(self.0.path(), self.1).unwrap().exists());
        }
    }

    #[test]
    fn a_replay_starts_from_the_saved_checkpoint_wherever_the_others_were() {
        let job = Job::new();
        assert_eq!(job.run(1, (0, 0), &[1, 2]), "12");
        assert_eq!(job.run(1, (0, 3), &[3, 4]), "1234");
        // The checkpoint at 3 was never saved.
        assert_eq!(job.run(2, (0, 0), &[1]), "1");
        assert_eq!(job.run(2, (0, 2), &[2, 3]), "123");
        assert_eq!(job.run(3, (2, 2), &[2, 3, 4]), "1234");
        assert_eq!(job.run(3, (5, 5), &[7]), "12347");
        // The next attempt saves a checkpoint before it comes to the file.
        assert_eq!(job.run(4, (6, 6), &[7, 8]), "123478");
    }

    #[test]
    fn a_new_folder_goes_unless_it_holds_someone_elses_file() {
        let job = Job::new();
        let [own, shared] = ["own", "shared"].map(|name| job.0.path().join(name));
        for folder in [&own, &shared] {
            let mut undo = job.task(1, (0, 0), 1);
            undo.keep(folder).and_then(|_| fs::create_dir(folder)).unwrap();
            undo.keep(&folder.join("a")).and_then(|_| fs::write(folder.join("a"), "")).unwrap();
        }
        fs::write(shared.join("b"), "").unwrap();
        job.task(2, (0, 0), 0).restore_contents(job.0.path()).unwrap();
        assert!(!own.exists() && !shared.join("a").exists() && shared.join("b").exists());
    }
}
