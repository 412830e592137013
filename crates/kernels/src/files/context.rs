//! What a task can learn of the other tasks' uses of a path, and what it leaves for them.
//!
//! Two kinds of [`Note`] say that the job has read a path, or keeps a log there. They let a task be
//! refused before it does any harm. Another says that a task has made a name, and so lets a replay
//! or a resume miss that name as the first run did.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use stencil_model::PartitionId;
use stencil_model::files::Lineage;
use stencil_model::results::ExportedResults;
use stencil_paths::Versions;
use stencil_paths::notes::{LOG, Note, OF_SCRIPT, READ};

use super::stores::{self, is_folder, store_of_marks};

/// A task has looked for the path, and has not found it.
pub const MISSED: &str = "missed";
/// The latest task that has written in a folder.
const FILLED: &str = "filled";
/// A task has left the path open as a log.
pub const HELD: &str = "held";
/// A worker asks the leader again before a change if its answer is older, since it may have been
/// paused meanwhile. That keeps a lost task from adding to a log, or from making a folder. The
/// preloaded library keeps the worker's answer about a log for as long again.
pub const ANSWER_AGE_MAX: Duration = Duration::from_millis(100);
const REMEMBERED_MAX: usize = 1 << 16;

/// Waits for the leader to say whether a task's attempt is its job's current one. A yes was true at
/// some moment after the call began, and a no is final. Of an unknown job it says neither.
pub type AttemptCheck = Arc<dyn Fn(Lineage) -> Option<bool> + Send + Sync>;

/// Says whether the script has read a path, in a process that runs both it and its tasks.
pub static IS_READ_BY_SCRIPT: OnceLock<fn(&Path) -> bool> = OnceLock::new();

/// What a process's threads share about one job's files.
#[derive(Default)]
pub struct JobFiles {
    pub versions: Versions,
    /// The logs that have been opened.
    pub logs: Mutex<BTreeSet<PathBuf>>,
    /// The folders in which libraries keep caches. They are exempt.
    pub caches: Mutex<BTreeSet<PathBuf>>,
    pub exported_results: Mutex<ExportedResults>,
    /// Whether a task has written a draft or kept a log open, either of which a rollback may lose.
    pub has_drafts: AtomicBool,
    /// The place before which tasks were committed when this attempt began.
    committed: AtomicU64,
    /// When it began here.
    began: Mutex<Option<Instant>>,
    /// The attempt that the leader has last called current, and when it was asked.
    confirmed: Mutex<Option<(u32, Instant)>>,
    /// The uses that this attempt has noted.
    noted: Mutex<BTreeSet<(&'static str, PathBuf)>>,
    /// By folder, the job's store and the user's store of marks.
    stores: Mutex<BTreeMap<PathBuf, Option<[PathBuf; 2]>>>,
}

impl JobFiles {
    pub fn begin_attempt(&self, committed: u64) {
        self.committed.store(committed, Relaxed);
        *self.began.lock() = Some(Instant::now());
        self.noted.lock().clear();
    }

    pub fn is_log(&self, path: &Path) -> bool {
        self.logs.lock().contains(path)
    }
}

/// A task's place in its job, unless it belongs to a reference run, and its partition.
pub type TaskId = (Option<Lineage>, PartitionId);

/// The job of a thread's latest task, and that task.
#[derive(Clone, Default)]
pub struct Context {
    pub job: Arc<JobFiles>,
    /// There is none while a kernel is loaded or a set-up call is repeated. No rule holds then.
    pub task: Option<TaskId>,
    /// There is none outside a cluster.
    check: Option<AttemptCheck>,
}

impl Context {
    pub fn new(check: Option<AttemptCheck>) -> Self {
        Self { check, ..Self::default() }
    }

    pub fn begin_task(&mut self, job: &Arc<JobFiles>, task: Option<TaskId>) {
        // Cloning for every task would have all the cores write to one reference count.
        if !Arc::ptr_eq(&self.job, job) {
            self.job = job.clone();
        }
        self.task = task;
    }

    pub fn lineage(&self) -> Option<Lineage> {
        self.task?.0
    }

    /// Fails unless the leader has said, within this time, that the task's attempt is the current one.
    pub fn confirm(&self, age_max: Duration) -> io::Result<()> {
        let Some((check, lineage)) = self.check.as_ref().zip(self.lineage()) else { return Ok(()) };
        let (now, last) = (Instant::now(), *self.job.confirmed.lock());
        if last.is_none_or(|(attempt, at)| attempt != lineage.attempt || now - at >= age_max) {
            if check(lineage) != Some(true) {
                return Err(io::Error::other("the task's attempt is over"));
            }
            *self.job.confirmed.lock() = Some((lineage.attempt, now));
        }
        Ok(())
    }

    /// Waits until no task of an earlier attempt still relies on a yes.
    pub fn outwait_earlier_attempts(&self) {
        let age = self.job.began.lock().map_or(Duration::ZERO, |it| it.elapsed());
        std::thread::sleep((2 * ANSWER_AGE_MAX).saturating_sub(age));
    }

    pub fn remembers(&self, kind: &'static str, path: &Path) -> bool {
        self.job.noted.lock().contains(&(kind, path.into()))
    }

    pub fn committed(&self) -> u64 {
        self.job.committed.load(Relaxed)
    }

    /// Whether an earlier run of the task has published its files, so that this one need not.
    pub fn is_committed(&self) -> bool {
        self.lineage().is_some_and(|it| it.serial.block < self.committed())
    }

    pub fn on_draft(&self) {
        self.job.has_drafts.store(true, Relaxed);
    }

    pub fn is_in_cache(&self, path: &Path) -> bool {
        self.job.caches.lock().iter().any(|it| path.starts_with(it))
    }

    fn stores_of(&self, path: &Path) -> Option<[PathBuf; 2]> {
        let (job, folder, mut all) = (self.lineage()?.job, path.parent()?, self.job.stores.lock());
        if all.len() >= REMEMBERED_MAX {
            all.clear();
        }
        let find = || Some([stores::find(folder, job)?, store_of_marks(folder)?]);
        all.entry(folder.into()).or_insert_with(find).clone()
    }

    /// The job's store for `path`. There is none if the user can write to no folder around that.
    pub fn store_of(&self, path: &Path) -> Option<PathBuf> {
        self.stores_of(path).map(|[store, _]| store)
    }

    /// The task's block, launch and attempt.
    fn place(&self) -> [u64; 3] {
        let Lineage { serial, attempt, .. } = self.lineage().unwrap_or_default();
        [serial.block, serial.launch, attempt.into()]
    }

    /// The place in a note, unless its task has been undone and may never run again.
    fn holding(&self, note: &Note) -> Option<[u64; 3]> {
        let committed = self.committed();
        note.get().filter(|it| it[0] < committed || [self.place()[2], OF_SCRIPT].contains(&it[2]))
    }

    /// Returns whether it is news.
    pub fn remember(&self, kind: &'static str, path: &Path) -> bool {
        let mut noted = self.job.noted.lock();
        if noted.len() >= REMEMBERED_MAX {
            noted.clear();
        }
        noted.insert((kind, path.into()))
    }

    /// Notes a use of this kind for the tasks that follow.
    pub fn note_use(&self, kind: &'static str, path: &Path) {
        let is_new = self.remember(kind, path);
        if let Some(store) = self.store_of(path).filter(|_| is_new) {
            let note = Note::new(&store, kind, path);
            if self.holding(&note).is_none() {
                // Without it the controllers still refuse a wrong answer, so a full disk is no error.
                _ = stores::make_folder(&store, &store).and_then(|()| note.set(&self.place()));
            }
        }
    }

    /// Whether the script or an earlier launch has made such a use.
    pub fn was_used(&self, kind: &'static str, path: &Path) -> bool {
        let Some(([store, marks], lineage)) = self.stores_of(path).zip(self.lineage()) else {
            let by_script = kind == READ && IS_READ_BY_SCRIPT.get().is_some_and(|it| it(path));
            return by_script || self.remembers(kind, path);
        };
        let notes = [store, marks.join(lineage.job.to_string())];
        let mut places = notes.iter().filter_map(|it| self.holding(&Note::new(it, kind, path)));
        places.any(|it| it[..2] < self.place()[..2])
    }

    /// Whether a task of any attempt has left it as a log.
    pub fn has_been_log(&self, path: &Path) -> bool {
        self.store_of(path).is_some_and(|it| Note::new(&it, LOG, path).get::<3>().is_some())
    }

    pub fn is_after_rollback(&self) -> bool {
        self.place()[2] > 0
    }

    /// Whether the task's first run has added to this log for good, and has closed it.
    pub fn has_added(&self, path: &Path) -> bool {
        let is_held = |store: PathBuf| Note::new(&store, HELD, path).get::<3>().is_some();
        self.is_committed() && self.has_been_log(path) && !self.store_of(path).is_some_and(is_held)
    }

    /// Notes that the task has written in `folder`, which the script may then move away.
    pub fn note_filling(&self, folder: &Path) {
        if let Some(store) = self.store_of(folder).filter(|_| !self.is_committed()) {
            let note = Note::new(&store, FILLED, folder);
            // Without it a replay fails, but gives no wrong answer.
            _ = stores::make_folder(&store, &store).and_then(|()| note.set(&self.place()));
        }
    }

    /// Whether this is a replay, and the first run of this task or a later one wrote in `folder`.
    pub fn was_filled(&self, folder: &Path) -> bool {
        let last = || Note::new(&self.store_of(folder)?, FILLED, folder).get::<3>();
        self.is_committed() && last().is_some_and(|it| self.place()[..2] <= it[..2])
    }

    /// The note that a task has made `path`. It outlasts the job, since that job's exports do.
    fn making(&self, path: &Path) -> Option<Note> {
        self.stores_of(path).map(|[_, marks]| Note::new(&marks, "made", path))
    }

    /// Call it before the task makes a name that a replay would look for.
    pub fn before_making(&self, path: &Path) -> io::Result<()> {
        let Some((note, (Some(Lineage { job, .. }), partition))) = self.making(path).zip(self.task)
        else {
            return Ok(());
        };
        let first_job = self.job.exported_results.lock().first_job.unwrap_or(job);
        let [block, launch, attempt] = self.place();
        note.save(&[first_job, job, block, launch, attempt, partition.0.into()])
    }

    /// Takes that back for a name that the task has removed again.
    pub fn forget_making(&self, path: &Path) {
        self.making(path).inspect(|it| it.remove());
    }

    /// Whether an earlier run of this task, or of a later one, has made `path`.
    pub fn is_made_later(&self, path: &Path) -> bool {
        let Some(([first_job, job, block, launch, attempt, by], (Some(lineage), partition))) =
            self.making(path).and_then(|it| it.get()).zip(self.task)
        else {
            return false;
        };
        if job == lineage.job {
            // Another partition may have made a folder that this one has used already.
            let is_shared = by != u64::from(partition.0) && is_folder(path);
            // After a retry, what was not committed may be issued again at a later place.
            let is_undone = attempt != self.place()[2] && block >= self.committed();
            return (is_undone || [block, launch][..] >= self.place()[..2]) && !is_shared;
        }
        // The exported job, or another resume of it, has made the file after the export.
        let results = self.job.exported_results.lock();
        results.first_job == Some(first_job)
            && !is_folder(path)
            && !results.names(&path.to_string_lossy())
    }
}
