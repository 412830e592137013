//! Copies of the files that tasks change, from which a replay starts (`journal/undoing-files.md`).
//!
//! A path is copied before its first change after each checkpoint, and the copy is on disk before
//! that change begins. An addition needs only its [span](super::spans). The first task of an attempt
//! that comes to a store [undoes](super::rollback) all that is noted there. Notes lie on the file's
//! own file system, so every machine that sees the file sees them too:
//!
//! ```text
//! OUTERMOST_WRITABLE_FOLDER/.stencil-undo-JOB/CHECKPOINT-ATTEMPT-TIME/HASH_OF_PARENT/NAME
//! ```
//!
//! Whatever is changed here goes through the task's [gate](super::fence), as the task's own calls do.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use stencil_durable::sync_changes;
use stencil_model::PartitionId;
use stencil_model::files::{Lineage, Prior, Undoing};
use stencil_paths::Gate;
use stencil_paths::stores::{entries, if_there, is_trusted, unless};
use tempfile::NamedTempFile;

use super::copy::{Copy, Original, Trailer, is_writable, unfenceable};
use super::fence::{AttemptCheck, Fence};
use super::refusal::naming;
use super::rollback::{Rollback, copy_aside, place_aside};
use super::spans::{self, OpenSpan, Start};
use super::stores::{self, Generation, generations, name_for};

/// The mark whose time is that of a store's first note.
const BORN: &str = "born";
/// Begins the name of the mark that says before which checkpoint an attempt has deleted the notes.
const PRUNED: &str = "pruned";
const POLL_TIME: Duration = Duration::from_millis(20);

/// What the tasks of one job share, in one process.
#[derive(Default)]
pub struct Shared {
    pub undoing: Mutex<Undoing>,
    /// The folders of notes whose own names are known to be on disk, since the checkpoint at this place.
    synced: Mutex<(u64, BTreeSet<PathBuf>)>,
}

/// What a task has found in a store.
#[derive(Clone, Copy)]
struct Visit {
    view: u64,
    has_found_notes: bool,
    /// If a lost history has deleted notes of this task's step or later ones, the time of its first.
    forgotten_since: Option<(i64, i64)>,
}

/// Keeps and restores files for one task.
pub struct Undo {
    pub lineage: Lineage,
    pub partition: PartitionId,
    pub fence: Fence,
    shared: Arc<Shared>,
    /// The store of each folder that the task has used, if the user can write there at all.
    stores: BTreeMap<PathBuf, Option<PathBuf>>,
    /// The stores that have nothing left to undo.
    visits: BTreeMap<PathBuf, Visit>,
}

impl Undo {
    pub fn new(
        (lineage, partition): (Lineage, PartitionId),
        shared: Arc<Shared>,
        check: Option<AttemptCheck>,
    ) -> Self {
        let (stores, visits) = Default::default();
        Self { lineage, partition, fence: Fence::new(check), shared, stores, visits }
    }

    /// Whether the next task can take it over.
    pub fn is_unused(&self) -> bool {
        self.stores.is_empty() && self.visits.is_empty()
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
        let gate = self.prepare(&store, &place)?;
        let is_made = Copy::make(path, self.lineage.serial, &gate.to(&store), &gate.to(&place))?;
        // A task of an ended job may still have the file open, so this job works on a new one.
        let note = stores::note_of_writer(&store, path);
        if is_made && note.is_symlink() && note.parent().is_some_and(is_trusted) {
            Copy::open(place)?.map(|copy| copy.put_back(&gate, true)).transpose()?;
            _ = fs::remove_file(gate.to(&note));
        }
        Ok(is_made)
    }

    /// Keeps an export's result for the user, before a launch of the resumed set-up writes it again.
    /// Returns whether there is a place for that.
    pub fn set_aside(&mut self, path: &Path) -> io::Result<bool> {
        let Some(store) = path.parent().and_then(|it| self.store_of(it)) else { return Ok(false) };
        let place = place_aside(&store, self.lineage, path);
        if !place.exists() {
            copy_aside(path, 0, &self.fence.open(&store, self.lineage)?, &place)?;
            eprintln!(
                "warning: a launch of the resumed set-up writes `{}` again, but the version that \
                 later steps had left is kept as `{}`",
                path.display(),
                place.display()
            );
        }
        Ok(true)
    }

    /// Like [`Self::keep`], for permissions and times alone. `is_written` says that the task has set the time.
    pub fn keep_attributes(&mut self, path: &Path, is_written: bool) -> io::Result<()> {
        let place = self.place_of(path, format!("attributes-{}", name_for(path)));
        let Some((store, place)) = place.filter(|it| !it.1.exists()) else { return Ok(()) };
        let (gate, status) = (self.prepare(&store, &place)?, path.symlink_metadata()?);
        let modified = status.modified().ok().filter(|_| !is_written);
        let original = Original::Attributes { mode: status.mode(), len: status.len(), modified };
        let trailer = Trailer { path: path.into(), serial: self.lineage.serial, original };
        Copy::finish(NamedTempFile::new_in(gate.to(&store))?, &trailer, &gate.to(&place)).map(drop)
    }

    /// Notes that the task is about to add to a file, or else that it `has_begun` unseen. If this
    /// succeeds, the next attempt is sure to see the note.
    pub fn begin_span(&mut self, path: &Path, has_begun: bool) -> io::Result<Option<OpenSpan>> {
        let name = format!("{}{}-{}", spans::PREFIX, name_for(path), self.partition.0);
        let Some((store, list)) = self.place_of(path, name) else { return Ok(None) };
        let gate = self.prepare(&store, &list)?;
        let start = match if_there(path.metadata()) {
            _ if has_begun => Start::Unseen,
            // The task's own call is about to fail.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => return Ok(None),
            status => status?.map_or(Start::Absent, |it| Start::At(it.len())),
        };
        let task = (self.lineage.serial, self.partition);
        let span = OpenSpan::begin((&list, &gate.to(&list)), path, task, start)?;
        gate.check().map(|()| Some(span))
    }

    /// Makes the folder for a note at `place`, durably, and returns the gate that leads there.
    fn prepare(&mut self, store: &Path, place: &Path) -> io::Result<Gate> {
        let gate = self.fence.open(store, self.lineage)?;
        let folder = place.parent().expect("a note is in its store");
        if !folder.exists() {
            mark(&gate, &store.join(BORN))?;
            gate.make_folders(folder, 0o700)?;
            // What is left only takes room.
            _ = self.prune(store, &gate);
        } else if self.shared.synced.lock().1.contains(folder) {
            return Ok(gate);
        }
        sync_changes(folder.ancestors().take_while(|it| it.starts_with(store)))?;
        let mut synced = self.shared.synced.lock();
        if synced.0 != self.lineage.saved {
            *synced = (self.lineage.saved, BTreeSet::new());
        }
        synced.1.insert(folder.into());
        Ok(gate)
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

    /// Undoes what earlier attempts have done since the saved checkpoint, wherever the log knows of it.
    pub fn restore_all(&mut self) -> io::Result<()> {
        let folders = self.shared.undoing.lock().folders.clone();
        let name = stores::name_of(self.lineage.job);
        // One on another machine's own disk is not seen from here.
        let stores = folders.iter().map(|it| Path::new(it).join(&name));
        stores
            .filter(|it| it.exists() && is_trusted(it))
            .try_for_each(|store| self.visit(&store).map_err(|error| naming(&store, error)))
    }

    /// The same for the store of `path`. A task that was lost may have told nobody of that.
    pub fn restore(&mut self, path: &Path) -> io::Result<()> {
        path.parent().map_or(Ok(()), |it| self.restore_contents(it))
    }

    /// The same for the store of what a folder holds.
    pub fn restore_contents(&mut self, folder: &Path) -> io::Result<()> {
        self.store_of(folder).map_or(Ok(()), |store| self.visit(&store))
    }

    fn visit(&mut self, store: &Path) -> io::Result<()> {
        if self.visits.contains_key(store) {
            return Ok(());
        }
        // The gates of earlier attempts are closed first, so that those can note no more.
        self.fence.close_other_jobs(store, self.lineage)?;
        self.fence.close_others(store, self.lineage)?;
        let mut earlier = generations(store)?;
        let is_empty = earlier.is_empty();
        earlier.retain(|it| !it.is_of(self.lineage));
        let done = store.join(self.own_name("undone"));
        if !earlier.is_empty() {
            self.undo_once(store, &earlier, &done)?;
        }
        let pruned = if is_empty { Vec::new() } else { entries(store, PRUNED)? };
        let is_ahead = pruned.iter().any(|it| it.0[0] > self.lineage.serial.block);
        let born = is_ahead.then(|| store.join(BORN).symlink_metadata()).transpose()?;
        let visit = Visit {
            view: store.parent().map_or(0, stores::view_of),
            has_found_notes: !is_empty && done.is_symlink(),
            forgotten_since: born.map(|it| (it.mtime(), it.mtime_nsec())),
        };
        self.visits.insert(store.into(), visit);
        Ok(())
    }

    /// Has one task of the attempt undo these generations, while the others wait for its mark, `done`.
    /// That needs no lock, which some file systems lack: if the task's worker dies, the attempt ends.
    fn undo_once(&mut self, store: &Path, earlier: &[Generation], done: &Path) -> io::Result<()> {
        let claim = store.join(self.own_name("undoing"));
        while !done.is_symlink() {
            let gate = self.fence.open(store, self.lineage)?;
            match symlink("mark", gate.to(&claim)) {
                Ok(()) => {
                    let held = self.shared.undoing.lock().held.clone();
                    let plan = Rollback::plan((store, &gate), earlier, self.lineage, &held);
                    let outcome = plan.and_then(|it| it.run()).and_then(|()| mark(&gate, done));
                    return outcome.inspect_err(|_| _ = fs::remove_file(gate.to(&claim)));
                }
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                    std::thread::sleep(POLL_TIME);
                    self.fence.confirm(self.lineage)?;
                    // NFS refreshes what it knows of a folder when that is opened.
                    fs::File::open(store)?;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn own_name(&self, kind: &str) -> String {
        format!("{kind}-{}-{}", self.lineage.attempt, self.lineage.began_ms)
    }

    /// What the store shows of a path that has been [restored](Self::restore), but for its version.
    pub fn prior(&mut self, path: &Path) -> Option<Prior> {
        let store = self.store_of(path.parent()?)?;
        let Visit { view, has_found_notes, forgotten_since } = *self.visits.get(&store)?;
        // A removal shows only in the time of a folder.
        let changed = || match path.metadata() {
            Ok(status) => status.is_file().then_some(status),
            Err(_) => path.ancestors().find_map(|it| it.metadata().ok()),
        };
        Some(Prior {
            store_at: store.parent()?.to_string_lossy().len() as u32,
            view: Some(view),
            version: None,
            has_found_notes,
            may_be_ahead: forgotten_since.is_some_and(|since| {
                changed().is_some_and(|it| (it.ctime(), it.ctime_nsec()) >= since)
            }),
            has_repeats: has_found_notes && stores::has_repeats(&store, path),
        })
    }

    /// The store of `path`, and the place in it at which this task would keep a copy.
    fn place_of_copy(&mut self, path: &Path) -> Option<(PathBuf, PathBuf)> {
        self.place_of(path, Path::new(&name_for(path.parent()?)).join(path.file_name()?))
    }

    /// The same for any note, with this name in its generation.
    fn place_of(&mut self, path: &Path, name: impl AsRef<Path>) -> Option<(PathBuf, PathBuf)> {
        let store = self.store_of(path.parent()?)?;
        let place = store.join(Generation::name(self.lineage)).join(name);
        Some((store, place))
    }

    fn store_of(&mut self, folder: &Path) -> Option<PathBuf> {
        let job = self.lineage.job;
        self.stores.entry(folder.into()).or_insert_with(|| stores::find(folder, job)).clone()
    }

    /// Deletes the notes that no rollback needs, and first leaves a mark for a log that goes further
    /// back. Spans stay for one more round, since a slow partition's may lie among later ones.
    fn prune(&self, store: &Path, gate: &Gate) -> io::Result<()> {
        let Lineage { attempt, began_ms, oldest, .. } = self.lineage;
        let (mut obsolete, mut marks) = (generations(store)?, entries(store, PRUNED)?);
        obsolete.retain(|it| it.checkpoint < oldest);
        marks.retain(|it| it.0[1..] == [attempt.into(), began_ms]);
        let before = marks.last().map_or(0, |it| it.0[0]);
        if obsolete.is_empty() || before >= oldest {
            return Ok(());
        }
        let own = store.join(self.own_name(&format!("{PRUNED}-{oldest}")));
        mark(gate, &own).and_then(|()| sync_changes([&*own]))?;
        let mut gone = Vec::from_iter(marks.into_iter().map(|it| it.1));
        for Generation { checkpoint, folder, .. } in obsolete {
            gone.extend(if checkpoint < before { vec![folder] } else { stores::list(&folder)? });
        }
        for gated in
            gone.iter().filter(|it| !stores::is_list_of_spans(store, it)).map(|it| gate.to(it))
        {
            _ = fs::remove_file(&gated).or_else(|_| fs::remove_dir_all(&gated));
        }
        Ok(())
    }
}

/// Leaves a name that says something by being there.
fn mark(gate: &Gate, place: &Path) -> io::Result<()> {
    unless(io::ErrorKind::AlreadyExists, symlink("mark", gate.to(place)))
}

#[cfg(test)]
mod tests {
    use std::fs::File;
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
            let lineage =
                Lineage { job, attempt, began_ms: 1, serial, oldest: saved, saved, checkpoint };
            Undo::new((lineage, PartitionId(0)), Arc::default(), Some(check))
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
    fn a_lost_task_puts_nothing_back_and_its_claim_holds_up_nobody() {
        let job = Job::new();
        let path = job.0.path().join("sum");
        job.run(1, (0, 0), &[1]);
        let mut paused = job.task(2, (0, 0), 1);
        let gate = paused.gate(&path).unwrap().unwrap();
        let store = stores::find(job.0.path(), job.1).unwrap();
        let earlier = generations(&store).unwrap();
        let plan = Rollback::plan((&store, &gate), &earlier, paused.lineage, &[]).unwrap();
        mark(&gate, &store.join(paused.own_name("undoing"))).unwrap();
        let mut late = job.task(2, (0, 0), 1);
        assert_eq!(job.run(3, (0, 0), &[1, 2]), "12");
        assert_eq!(job.run(4, (0, 0), &[1, 2]), "12");
        assert!(plan.run().is_err() && late.restore(&path).is_err());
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
        fs::rename(&old, &new).and_then(|()| fs::write(&old, "second")).unwrap();
        job.task(2, (0, 0), 0).restore(&new).unwrap();
        assert!(!new.exists() && fs::read_to_string(old).unwrap() == "first");
    }

    #[test]
    fn the_copies_of_a_cluster_of_format_3_are_put_back() {
        let job = Job::new();
        let store = stores::find(job.0.path(), job.1).unwrap();
        let folder = store.join("0-1").join(name_for(job.0.path()));
        fs::create_dir_all(&folder).unwrap();
        // A file of 3 bytes with its mode, inode and time; and a path at which nothing was.
        let originals = [("sum", "old", &[3, 3, 0xa4, 0x83, 2, 9, 7, 0][..]), ("new", "", &[0])];
        for (name, contents, original) in originals {
            let path = job.0.path().join(name);
            fs::write(&path, "later").unwrap();
            let trailer =
                [&postcard::to_stdvec(path.as_os_str()).unwrap(), &[1, 0][..], original].concat();
            let copy = [contents.as_bytes(), &trailer, &(trailer.len() as u16).to_le_bytes()];
            fs::write(folder.join(name), copy.concat()).unwrap();
            Copy::set_time(&folder.join(name), None).unwrap();
        }
        assert_eq!(job.run(2, (0, 0), &[1]), "old1");
        assert!(!job.0.path().join("new").exists());
    }

    #[test]
    fn a_log_that_goes_back_beyond_the_copies_is_told_which_files_may_be_ahead() {
        let job = Job::new();
        let path = job.0.path().join("sum");
        job.run(1, (0, 0), &[1]);
        job.run(1, (5, 5), &[5]);
        let may_be_ahead = |attempt, saved| {
            let mut undo = job.task(attempt, (saved, saved), saved);
            undo.restore(&path).unwrap();
            undo.prior(&path).unwrap().may_be_ahead
        };
        assert!(!may_be_ahead(2, 5) && may_be_ahead(3, 0));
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
