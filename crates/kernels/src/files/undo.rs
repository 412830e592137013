//! Copies of the files that tasks change, from which a replay starts (`journal/undoing-files.md`).
//!
//! A path is copied before its first change after each checkpoint. After a rollback, the first task
//! that uses the path puts the earliest such copy back. Copies lie on the file's own file system, so
//! every machine that sees the file sees them too:
//!
//! ```text
//! OUTERMOST_WRITABLE_FOLDER/.stencil-undo-JOB/CHECKPOINT-ATTEMPT/HASH_OF_PARENT/NAME
//! ```
//!
//! Whatever is changed here goes through the task's [gate](super::fence), as the task's own calls do.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use stencil_model::files::Lineage;
use stencil_paths::Gate;
use stencil_paths::stores::{is_in_folder, is_trusted, unless};

use super::copy::{Copy, Original, is_writable, unfenceable};
use super::fence::{AttemptCheck, Fence};
use super::stores::{self, generations, name_for};

/// Begins the name of the mark that an attempt leaves in a store as it first restores a file.
const RESTORING: &str = "restoring";

/// Keeps and restores files for one task.
pub struct Undo {
    pub lineage: Lineage,
    pub fence: Fence,
    /// The store of each folder that the task has used, if the user can write there at all.
    stores: BTreeMap<PathBuf, Option<PathBuf>>,
    /// For each store, its folders from earlier attempts.
    earlier: BTreeMap<PathBuf, Vec<PathBuf>>,
}

impl Undo {
    pub fn new(lineage: Lineage, check: Option<AttemptCheck>) -> Self {
        Self {
            lineage,
            fence: Fence::new(check),
            stores: BTreeMap::new(),
            earlier: BTreeMap::new(),
        }
    }

    /// Whether the next task can take it over.
    pub fn is_unused(&self) -> bool {
        self.stores.is_empty()
    }

    /// The gate through which the task must change `path`. There is none if the user can write to no
    /// folder around it.
    pub fn gate(&mut self, path: &Path) -> io::Result<Option<Gate>> {
        let store = path.parent().and_then(|it| self.store_of(it));
        store.map(|it| self.fence.open(&it, self.lineage)).transpose()
    }

    /// Has later attempts wait for this task, which may change `path` without passing a gate.
    pub fn hold(&mut self, path: &Path) -> io::Result<()> {
        let store = path.parent().and_then(|it| self.store_of(it));
        store.map_or(Ok(()), |it| self.fence.hold(&it, self.lineage))
    }

    /// Copies what is at `path`, unless this attempt has done so since the checkpoint. Returns whether
    /// it has made a copy.
    pub fn keep(&mut self, path: &Path) -> io::Result<bool> {
        if !path.parent().is_some_and(is_writable) && path.is_file() && is_writable(path) {
            return Err(unfenceable(path, "lies in a folder that you cannot write"));
        }
        let Some((store, place)) = self.place_of_copy(path).filter(|it| !it.1.exists()) else {
            return Ok(false);
        };
        let gate = self.fence.open(&store, self.lineage)?;
        let folder = place.parent().expect("a copy is in its store");
        if !folder.exists() {
            gate.make_folders(folder, 0o700)?;
            self.prune(&store);
        }
        let is_made = Copy::make(path, self.lineage.serial, &gate.to(&store), &gate.to(&place))?;
        // A task of an ended job may still have the file open, so this job works on a new one.
        let note = stores::note_of_writer(&store, path);
        if is_made && note.is_symlink() && note.parent().is_some_and(is_trusted) {
            Copy::open(place)?.map(|copy| copy.put_back(&gate, true)).transpose()?;
            _ = fs::remove_file(gate.to(&note));
        }
        Ok(is_made)
    }

    /// Notes that a file is about to be renamed. A rollback restores this name before its new one.
    pub fn note_renaming(&mut self, path: &Path) {
        if let Some(((store, place), name)) = self.place_of_copy(path).zip(name_of_renaming(path))
            && let Some((generation, gate)) =
                place.ancestors().nth(2).zip(self.fence.opened(&store))
        {
            _ = std::os::unix::fs::symlink(&place, gate.to(&generation.join(name)));
        }
    }

    /// The names from which earlier attempts have renamed the file at `path`. Each is given once.
    fn take_former_names(&self, path: &Path, gate: &Gate) -> Vec<PathBuf> {
        let Some(name) = name_of_renaming(path) else { return Vec::new() };
        let take = |link: PathBuf| {
            let copy = Copy::open(link.clone()).ok()??;
            fs::remove_file(gate.to(&link)).ok().map(|()| copy.path().to_owned())
        };
        self.earlier.values().flatten().map(|it| it.join(&name)).filter_map(take).collect()
    }

    /// Notes that the task begins to change a file. If this succeeds, the next attempt is sure to see
    /// the note, and so to replace the file, which the task may have open by then.
    pub fn begin_change(&mut self, path: &Path) -> io::Result<()> {
        let Some((store, place)) = self.place_of_copy(path) else { return Ok(()) };
        let gate = self.fence.open(&store, self.lineage)?;
        // A log has no copy.
        unless(io::ErrorKind::NotFound, Copy::set_time(&gate.to(&place), None))?;
        gate.check()
    }

    /// Notes that the task has done so. A rollback can then tell whether something else has changed
    /// the file since.
    pub fn end_change(&mut self, path: &Path) {
        let time = path.symlink_metadata().and_then(|it| it.modified());
        let time = Some(time.unwrap_or_else(|_| SystemTime::now()));
        self.own_copy(path).inspect(|copy| _ = Copy::set_time(copy, time));
    }

    /// Deletes the copy that [`Self::keep`] has made.
    pub fn discard(&mut self, path: &Path) {
        self.own_copy(path).inspect(|copy| _ = fs::remove_file(copy));
    }

    /// The way to this attempt's copy, if the task has a gate there.
    fn own_copy(&mut self, path: &Path) -> Option<PathBuf> {
        let (store, place) = self.place_of_copy(path)?;
        Some(self.fence.opened(&store)?.to(&place))
    }

    /// Undoes what earlier attempts have done to `path` since the saved checkpoint.
    pub fn restore(&mut self, path: &Path) -> io::Result<()> {
        let Some(store) = path.parent().and_then(|it| self.store_of(it)) else { return Ok(()) };
        path.parent().filter(|it| !it.exists()).map(|it| self.restore(it)).transpose()?;
        if self.due_copies(path)?.is_empty() {
            return Ok(());
        }
        let (gate, attempt) = (self.fence.open(&store, self.lineage)?, self.lineage.attempt);
        let own = |name| gate.to(&store.join(format!("{name}{attempt}")));
        // Many tasks may come to read it at once. Some file systems have no locks. Each attempt has
        // its own, since a paused worker keeps what it holds.
        let lock = File::create(own("lock"))?;
        _ = lock.lock();
        if File::create_new(own(RESTORING)).is_ok() {
            self.restore_missing(&store);
        }
        self.restore_while_locked(path)
    }

    /// Puts back every file that was removed or renamed, before a rollback deletes anything. The
    /// job might otherwise end after a file had lost its new name, and before it had its old one.
    fn restore_missing(&mut self, store: &Path) {
        let generations = self.earlier.get(store).cloned().unwrap_or_default();
        let places = generations.into_iter().flat_map(stores::places_in);
        let copies = places.filter_map(|it| Copy::open(it).ok()?);
        // A folder comes before its contents.
        for path in BTreeSet::from_iter(copies.map(|it| it.path().to_owned())) {
            if is_in_folder(&path) && path.symlink_metadata().is_err() {
                // The task that needs it tries again, and reports a failure.
                _ = self.restore_while_locked(&path);
            }
        }
    }

    /// Copies a file that is not the job's work out of the way of a replay, and says where it is.
    fn set_aside(&mut self, path: &Path, gate: &Gate) -> io::Result<()> {
        let (store, place) = self.place_of_copy(path).expect("it has a copy");
        let kept = store.with_file_name(format!(".stencil-kept-{:016x}", self.lineage.job));
        let place = kept.join(place.strip_prefix(&store).expect("a copy is in its store"));
        stores::make_folder(&kept, place.parent().unwrap_or(&kept))?;
        fs::copy(path, gate.to(&place)).and_then(|_| File::open(&place)?.sync_data())?;
        eprintln!(
            "warning: a task that wrote `{}` must run again, but something else has changed that \
             file since; the changed version is kept as `{}`",
            path.display(),
            place.display()
        );
        Ok(())
    }

    /// The same for each name in a folder.
    pub fn restore_contents(&mut self, folder: &Path) -> io::Result<()> {
        self.changed_in(folder)?.iter().try_for_each(|path| self.restore(path))
    }

    fn restore_while_locked(&mut self, path: &Path) -> io::Result<()> {
        let Some(gate) = self.gate(path)? else { return Ok(()) };
        for former in self.take_former_names(path, &gate).iter().filter(|it| is_in_folder(it)) {
            self.restore_while_locked(former)?;
        }
        let copies = self.due_copies(path)?;
        let Some((earliest, latest)) = copies.first().zip(copies.last()) else { return Ok(()) };
        if latest.is_superseded() {
            self.set_aside(path, &gate)?;
        }
        let has_writer = copies.iter().any(|it| Copy::has_writer(&it.place));
        Copy::set_time(&gate.to(&latest.place), None)?;
        let is_folder = path.symlink_metadata().is_ok_and(|it| it.is_dir());
        if is_folder && !matches!(earliest.trailer.original, Original::Folder { .. }) {
            self.changed_in(path)?.iter().try_for_each(|it| self.restore_while_locked(it))?;
            // It stays if it holds a log, or anything that no task has put there.
            _ = fs::remove_dir(gate.to(path));
        }
        earliest.put_back(&gate, has_writer)?;
        // The earliest goes last, in case this process dies meanwhile.
        copies.iter().rev().for_each(|it| _ = fs::remove_file(gate.to(&it.place)));
        Ok(())
    }

    /// The copies that were made before launches which are being repeated, the earliest first.
    fn due_copies(&mut self, path: &Path) -> io::Result<Vec<Copy>> {
        let (Some(parent), Some(name)) = (path.parent(), path.file_name()) else {
            return Ok(Vec::new());
        };
        let mut copies = Vec::new();
        for folder in self.earlier_folders(parent)? {
            copies.extend(Copy::open(folder.join(name))?);
        }
        copies.retain(|it| it.trailer.serial.block >= self.lineage.saved);
        copies.sort_by_key(|it| it.trailer.serial);
        Ok(copies)
    }

    /// The paths in `folder` of which earlier attempts have left copies.
    fn changed_in(&mut self, folder: &Path) -> io::Result<BTreeSet<PathBuf>> {
        let listings = self.earlier_folders(folder)?.into_iter().flat_map(fs::read_dir);
        Ok(listings.flatten().flatten().map(|entry| folder.join(entry.file_name())).collect())
    }

    /// Where earlier attempts would have kept copies of what is in `folder`. Their gates are closed
    /// first, so that they can add no more.
    fn earlier_folders(&mut self, folder: &Path) -> io::Result<Vec<PathBuf>> {
        let Some(store) = self.store_of(folder) else { return Ok(Vec::new()) };
        if !self.earlier.contains_key(&store) {
            self.fence.close_other_jobs(&store, self.lineage)?;
            self.fence.close_others(&store, self.lineage)?;
            let others = generations(&store).filter(|it| it.attempt != self.lineage.attempt);
            self.earlier.insert(store.clone(), others.map(|it| it.folder).collect());
        }
        Ok(self.earlier[&store].iter().map(|it| it.join(name_for(folder))).collect())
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
        self.stores.entry(folder.into()).or_insert_with(|| stores::find(folder, job)).clone()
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

/// The name, in a generation, of the link to the copy that was made as this file was renamed.
fn name_of_renaming(path: &Path) -> Option<String> {
    Some(format!("renamed{}", path.symlink_metadata().ok().filter(|it| it.is_file())?.ino()))
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::ffi::OsStrExt;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use stencil_model::Serial;
    use xxhash_rust::xxh3::xxh3_128;

    use super::*;

    /// A folder, the job's identity, and its current attempt, which is that of its newest task.
    struct Job(tempfile::TempDir, u64, Arc<AtomicU32>);

    impl Job {
        fn new() -> Self {
            let folder = tempfile::tempdir().unwrap();
            let identity = xxh3_128(folder.path().as_os_str().as_bytes()) as u64;
            Self(folder, identity, Arc::default())
        }

        fn task(&self, attempt: u32, (saved, checkpoint): (u64, u64), block: u64) -> Undo {
            let serial = Serial { block, launch: 0 };
            let current = self.2.clone();
            current.store(attempt, Relaxed);
            let job = self.1;
            let check = Arc::new(move |it: Lineage| {
                (it.job == job).then(|| it.attempt == current.load(Relaxed))
            });
            Undo::new(Lineage { job: self.1, attempt, serial, saved, checkpoint }, Some(check))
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
            fs::remove_dir_all(stores::find(self.0.path(), self.1).unwrap()).unwrap();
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
    fn a_task_may_begin_no_change_once_a_later_attempt_has_changed_or_restored_a_file() {
        for has_changed in [false, true] {
            let job = Job::new();
            let [sum, other] = ["sum", "other"].map(|name| job.0.path().join(name));
            assert_eq!(job.run(1, (0, 0), &[1]), "1");
            let mut paused = job.task(1, (0, 0), 2);
            paused.keep(&sum).unwrap();
            let mut next = job.task(2, (0, 0), 1);
            if has_changed { next.keep(&other).map(drop) } else { next.restore(&sum) }.unwrap();
            for path in [&sum, &other] {
                assert!(paused.keep(path).and_then(|_| paused.begin_change(path)).is_err());
                assert!(paused.fence.is_lost());
            }
            assert_eq!(job.run(2, (0, 0), &[1, 2]), "12");
        }
    }

    #[test]
    fn a_call_that_was_allowed_fails_once_the_replay_has_looked_at_any_file() {
        let job = Job::new();
        let path = job.0.path().join("out");
        let mut paused = job.task(1, (0, 0), 1);
        let gated = paused.gate(&path).unwrap().unwrap().to(&path);
        fs::write(&gated, "in time").unwrap();
        let mut late = job.task(1, (0, 0), 1);
        job.task(2, (0, 0), 1).restore(&job.0.path().join("other")).unwrap();
        assert!(late.gate(&path).is_err());
        assert!(fs::write(&gated, "late").is_err() && paused.begin_change(&path).is_err());
        assert_eq!(fs::read_to_string(path).unwrap(), "in time");
    }

    #[test]
    fn a_lost_task_puts_nothing_back_and_its_lock_holds_up_nobody() {
        let job = Job::new();
        let path = job.0.path().join("sum");
        job.run(1, (0, 0), &[1]);
        let mut paused = job.task(2, (0, 0), 1);
        let gate = paused.gate(&path).unwrap().unwrap();
        let due = paused.due_copies(&path).unwrap();
        paused.restore(&path).unwrap();
        let lock = File::open(stores::find(job.0.path(), job.1).unwrap().join("lock2")).unwrap();
        lock.lock().unwrap();
        let mut late = job.task(2, (0, 0), 1);
        assert_eq!(job.run(3, (0, 0), &[1, 2]), "12");
        assert_eq!(job.run(4, (0, 0), &[1, 2]), "12");
        assert!(due[0].put_back(&gate, false).is_err() && late.restore(&path).is_err());
        assert_eq!(job.run(4, (0, 0), &[3]), "123");
    }

    #[test]
    fn a_file_that_a_lost_task_has_open_is_replaced_unless_it_has_another_name() {
        let job = Job::new();
        let [path, link] = ["sum", "link"].map(|name| job.0.path().join(name));
        fs::write(&path, "0").and_then(|()| fs::hard_link(&path, &link)).unwrap();
        let mut paused = job.task(1, (0, 0), 1);
        paused.keep(&path).and_then(|_| paused.begin_change(&path)).unwrap();
        let mut file = File::options().write(true).open(&path).unwrap();
        let refusal = job.task(2, (0, 0), 1).restore(&path).unwrap_err();
        assert!(refusal.to_string().contains("has other hard links"));
        fs::remove_file(link).unwrap();
        assert_eq!(job.run(3, (0, 0), &[1]), "01");
        file.write_all(b"late").unwrap();
        assert_eq!(fs::read_to_string(path).unwrap(), "01");
    }

    #[test]
    fn a_replay_waits_for_a_lost_task_whose_program_passes_no_gate() {
        let job = Job::new();
        let path = job.0.path().join("sum");
        let mut paused = job.task(1, (0, 0), 1);
        paused.keep(&path).and_then(|_| paused.hold(&path)).unwrap();
        let gate = paused.gate(&path).unwrap().unwrap();
        std::thread::scope(|scope| {
            let replay = scope.spawn(|| job.run(2, (0, 0), &[1]));
            while gate.check().is_ok() && !replay.is_finished() {
                std::thread::sleep(std::time::Duration::from_millis(200));
            }
            fs::write(&path, "late").unwrap();
            drop(paused);
        });
        assert_eq!(fs::read_to_string(path).unwrap(), "1");
    }

    #[test]
    fn an_attempt_with_a_lower_number_takes_over_after_a_second_recovery() {
        let job = Job::new();
        assert_eq!(job.run(3 << 20, (0, 0), &[1, 2]), "12");
        assert_eq!(job.run(2 << 20, (0, 0), &[1, 2, 3]), "123");
    }

    #[test]
    fn a_renamed_file_has_its_old_name_before_it_loses_its_new_one() {
        let job = Job::new();
        let [old, new] = ["out", "out.1"].map(|name| job.0.path().join(name));
        fs::write(&old, "first").unwrap();
        let mut undo = job.task(1, (0, 0), 1);
        assert!(undo.keep(&old).unwrap() && undo.keep(&new).unwrap());
        undo.note_renaming(&old);
        fs::rename(&old, &new).and_then(|()| fs::write(&old, "second")).unwrap();
        job.task(2, (0, 0), 0).restore(&new).unwrap();
        assert!(!new.exists() && fs::read_to_string(old).unwrap() == "first");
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
