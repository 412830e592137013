//! Keeps the tasks of a lost attempt from changing files (`journal/undoing-files.md`).
//!
//! A task makes each change through a [`Gate`] of its own, in the store of the file's file system:
//!
//! ```text
//! OUTERMOST_WRITABLE_FOLDER/.stencil-undo-JOB/gates-ATTEMPT/RANDOM
//! ```
//!
//! It opens the gate, and uses it only if the leader *then* says that its attempt is the current one.
//! So every gate in use was there before the next attempt began. That attempt's tasks close all such
//! gates before they first look at the file system. So do those of a later job, since a job that is
//! cancelled or fails has no next attempt. No name is used twice, so no gate opens again.

use std::collections::BTreeSet;
use std::collections::btree_map::{BTreeMap, Entry};
use std::fs::{self, File, TryLockError};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use stencil_model::files::Lineage;
use stencil_paths::Gate;
use stencil_paths::stores::{entries, if_there};

use super::refusal::refusal;
use super::stores;

/// A replay that has waited so long for a lost task's static program is refused.
const HOLD_TIME_MAX: Duration = Duration::from_secs(60);

/// A task asks again before a change if its answer is older, since it may have been paused meanwhile.
/// Nobody closes the gates of a job that has ended, until a later job comes by.
const ANSWER_AGE_MAX: Duration = Duration::from_millis(100);

/// Waits for the leader to say whether a task's attempt is its job's current one. A yes was true at
/// some moment after the call began, and a no is final. Of an unknown job it says neither.
pub type AttemptCheck = Arc<dyn Fn(Lineage) -> Option<bool> + Send + Sync>;

/// One task's leave to change files.
pub struct Fence {
    /// There is none outside a cluster.
    check: Option<AttemptCheck>,
    /// Its open gates, by store.
    gates: BTreeMap<PathBuf, Gate>,
    /// The files that it has locked.
    holds: BTreeMap<PathBuf, File>,
    /// Names its gates and those files.
    name: Option<String>,
    is_lost: bool,
    /// When it last asked the leader.
    asked: Option<Instant>,
}

impl Fence {
    pub fn new(check: Option<AttemptCheck>) -> Self {
        Self {
            check,
            gates: BTreeMap::new(),
            holds: BTreeMap::new(),
            name: None,
            is_lost: false,
            asked: None,
        }
    }

    /// Whether the leader has said that the attempt is over.
    pub fn is_lost(&self) -> bool {
        self.is_lost
    }

    /// Asks the leader, and fails if the attempt is over.
    pub fn confirm(&mut self, lineage: Lineage) -> io::Result<()> {
        self.asked = Some(Instant::now());
        self.is_lost =
            self.is_lost || self.check.as_ref().is_some_and(|check| check(lineage) != Some(true));
        if self.is_lost { Err(io::Error::other("the task's attempt is over")) } else { Ok(()) }
    }

    /// The same, unless it has only just done so.
    pub fn confirm_if_stale(&mut self, lineage: Lineage) -> io::Result<()> {
        let is_stale = self.asked.is_some_and(|it| it.elapsed() > ANSWER_AGE_MAX);
        if is_stale { self.confirm(lineage) } else { Ok(()) }
    }

    /// The task's gate in `store`, which is opened if need be.
    pub fn open(&mut self, store: &Path, lineage: Lineage) -> io::Result<Gate> {
        if let Some(gate) = self.opened(store) {
            return Ok(gate.clone());
        }
        let link = self.link_in(store, lineage);
        let folder = link.parent().expect("a gate is in its store");
        if !folder.exists() {
            // This only keeps a late task from leaving an empty store behind.
            self.confirm(lineage)?;
        }
        stores::make_folder(store, folder)?;
        let gate = Gate::at(link);
        gate.open()?;
        self.confirm(lineage).inspect_err(|_| _ = gate.close())?;
        self.gates.insert(store.into(), gate.clone());
        Ok(gate)
    }

    fn link_in(&mut self, store: &Path, lineage: Lineage) -> PathBuf {
        let name = self.name.get_or_insert_with(|| RandomState::new().hash_one(()).to_string());
        store.join(format!("gates-{}/{name}", lineage.attempt))
    }

    /// Keeps later attempts out of `store` until this task or its worker has ended. That serves a task
    /// which starts a static program, whose calls pass no gate.
    pub fn hold(&mut self, store: &Path, lineage: Lineage) -> io::Result<()> {
        let gate = self.open(store, lineage)?;
        let lock = self.link_in(store, lineage).with_extension("lock");
        if let Entry::Vacant(entry) = self.holds.entry(lock) {
            let file = File::create(gate.to(entry.key()))?;
            entry.insert(file).lock().map_err(|error| {
                refusal(format!(
                    "it gives `stencil.uses` a file to write, but `{}` allows no locks ({error}), \
                     so a replay could not wait for its program; link that dynamically, or \
                     redirect its output",
                    store.display()
                ))
            })?;
        }
        gate.check()
    }

    pub fn opened(&self, store: &Path) -> Option<&Gate> {
        self.gates.get(store)
    }

    /// Closes the gates of all other attempts. Their numbers prove nothing, since a recovery from an
    /// older log can give a lower one. But if this attempt is current after the listing, they are over.
    pub fn close_others(&mut self, store: &Path, lineage: Lineage) -> io::Result<()> {
        let mut others = if_there(entries(store, "gates"))?.unwrap_or_default();
        others.retain(|([attempt, ..], _)| *attempt != u64::from(lineage.attempt));
        if !others.is_empty() {
            self.confirm(lineage)?;
        }
        for (_, folder) in others {
            stores::close_gates(&folder)?;
            for entry in if_there(folder.read_dir())?.into_iter().flatten() {
                let lock = Some(entry?.path()).filter(|it| it.extension().is_some());
                lock.iter().try_for_each(|it| await_release(it))?;
            }
        }
        Ok(())
    }

    /// Fences the attempts that are over, of the other jobs that have stores beside this one. A worker
    /// does that once in each attempt, since the folder around them may be large.
    pub fn close_other_jobs(&self, store: &Path, lineage: Lineage) -> io::Result<()> {
        static DONE: Mutex<BTreeSet<((u64, u32), PathBuf)>> = Mutex::new(BTreeSet::new());
        let key = ((lineage.job, lineage.attempt), store.to_owned());
        let Some(check) = self.check.as_ref().filter(|_| !DONE.lock().contains(&key)) else {
            return Ok(());
        };
        for (job, other) in stores::beside(store) {
            let is_over =
                |&attempt: &u32| is_over(check, Lineage { job, attempt, ..lineage }, &other);
            let mut ended = stores::attempts(&other).into_iter().filter(is_over);
            ended.try_for_each(|it| stores::abandon(&other, it))?;
        }
        let mut done = DONE.lock();
        done.retain(|it| it.0 == key.0);
        done.insert(key);
        Ok(())
    }

    /// Closes the gates of a task that has ended.
    pub fn close_own(&mut self) {
        std::mem::take(&mut self.gates).values().for_each(|gate| _ = gate.close());
        std::mem::take(&mut self.holds).keys().for_each(|lock| _ = fs::remove_file(lock));
        self.name = None;
    }
}

/// Whether an attempt of another job, which has used `store`, is known to be over.
pub fn is_over(check: &AttemptCheck, other: Lineage, store: &Path) -> bool {
    // An unknown job is another cluster's, or else one of a log that was given up.
    check(other).map_or_else(|| stores::is_of_own_cluster(store), |is_current| !is_current)
}

fn await_release(lock: &Path) -> io::Result<()> {
    let Some(file) = if_there(File::open(lock))? else { return Ok(()) };
    let deadline = Instant::now() + HOLD_TIME_MAX;
    loop {
        match file.try_lock_shared() {
            Ok(()) => return if_there(fs::remove_file(lock)).map(drop),
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                std::thread::sleep(Duration::from_millis(10));
            }
            Err(_) => {
                return Err(refusal(format!(
                    "a task of a lost attempt still locks `{}`, so its static program may yet write \
                     the files given to `stencil.uses`; end that task's worker, and use `stencil \
                     retry`. A program that is linked dynamically never causes this",
                    lock.display()
                )));
            }
        }
    }
}

impl Drop for Fence {
    fn drop(&mut self) {
        self.close_own();
    }
}
