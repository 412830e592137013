//! Keeps a driver that has been replaced from changing files (`journal/fencing-drivers.md`).
//!
//! Before its first change on a file system, a driver opens a [`Gate`] there, and has a quorum confirm
//! that it still has its job. A later driver closes the gates that it finds. So each further change
//! costs only a look at the gate, and one that is made through the gate cannot be late.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use stencil_client::{Error, Interrupt, Result, Tenure};
use stencil_paths::Gate;

/// A script must be able to save its results when its cluster is gone for good.
const LEADER_WAIT_MAX: Duration = Duration::from_secs(10);
/// Bounds the sets of paths that are remembered.
const PATHS_MAX: usize = 4096;

/// Stands for the processes whose ids this one can look up.
static HOST: LazyLock<String> = LazyLock::new(|| {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    format!("{}-{}", boot.trim(), fs::metadata("/proc/self/ns/pid").map_or(0, |it| it.ino()))
});

/// One driver's gates. No lock is held while it waits for the controllers.
pub struct Fence {
    pub name: String,
    tenure: Arc<dyn Tenure>,
    /// How the names of the gates of the job's drivers begin, and the name of this one's.
    prefix: String,
    own: String,
    process: u32,
    has_predecessor: bool,
    is_observed: bool,
    is_closed: AtomicBool,
    /// Whether it stays up after the driver has left its job.
    pub is_kept: AtomicBool,
    seen: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    /// Where the gates are for each folder's files.
    stores: BTreeMap<PathBuf, Option<PathBuf>>,
    opened: BTreeSet<PathBuf>,
    /// The stores in which the gates of earlier drivers have been closed.
    cleared: BTreeSet<PathBuf>,
    /// The time of the oldest such gate whose driver may be alive, and so may have files open.
    shared_since_s: Option<i64>,
    unshared: BTreeSet<PathBuf>,
    /// The paths that the script may have open for writing.
    changed: BTreeSet<PathBuf>,
}

impl Fence {
    pub fn new(
        name: String,
        tenure: Arc<dyn Tenure>,
        (incarnation, number): (u64, u64),
        is_observed: bool,
    ) -> Arc<Self> {
        let (prefix, process) = (format!("{incarnation}_"), std::process::id());
        let fence = Arc::new(Self {
            name,
            tenure,
            own: format!("{prefix}{number}_{}_{process}", *HOST),
            prefix,
            process,
            has_predecessor: number > 1,
            is_observed,
            is_closed: AtomicBool::new(false),
            is_kept: AtomicBool::new(false),
            seen: Mutex::default(),
        });
        let weak = Arc::downgrade(&fence);
        fence.tenure.on_loss(Box::new(move || weak.upgrade().iter().for_each(|it| it.close())));
        fence
    }

    fn seen(&self) -> MutexGuard<'_, Seen> {
        self.seen.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// A job lets go of its tenure when its driver leaves it.
    pub fn is_up(&self) -> bool {
        self.is_kept.load(Relaxed) || Arc::strong_count(&self.tenure) > 1
    }

    /// Whether the driver is known to have been replaced.
    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Relaxed) || self.tenure.is_lost()
    }

    /// Whether it is, or whether somebody has removed one of its gates.
    pub fn may_be_closed(&self) -> bool {
        self.is_closed() || self.seen().opened.iter().any(|it| self.gate(it).check().is_err())
    }

    fn gate(&self, store: &Path) -> Gate {
        Gate::at(store.join(&self.own))
    }

    fn store_for(&self, path: &Path) -> Option<PathBuf> {
        let (folder, mut seen) = (path.parent()?, self.seen());
        if seen.stores.len() >= PATHS_MAX {
            seen.stores.clear();
        }
        let find = || Some(stencil_kernels::store_of_marks(folder)?.join("drivers"));
        seen.stores.entry(folder.into()).or_insert_with(find).clone()
    }

    /// Notes that the script may hold `path` open from now on.
    pub fn note_change(&self, path: &Path) {
        let changed = &mut self.seen().changed;
        if changed.len() >= PATHS_MAX {
            *changed = descriptors().map(|it| it.1).filter(|it| changed.contains(it)).collect();
        }
        changed.insert(path.into());
    }

    /// Cuts earlier drivers off from the file system of `path`.
    pub fn before_use(&self, path: &Path, interrupt: Option<Interrupt>) -> Result<()> {
        let store = self.has_predecessor.then(|| self.store_for(path)).flatten();
        let Some(store) = store.filter(|it| !self.seen().cleared.contains(it)) else {
            return Ok(());
        };
        let others = self.other_gates(&store);
        if others.is_empty() || self.confirm(interrupt)? == Some(true) {
            self.clear(store, others);
        } else {
            self.clear(store, others.into_iter().filter(|it| !self.is_later(it)).collect());
        }
        Ok(())
    }

    /// Returns the gate through which to change `path`, if there can be one. The change must not
    /// be made if the fence [is closed](Self::is_closed) afterwards.
    pub fn before_change(&self, path: &Path, interrupt: Option<Interrupt>) -> Result<Option<Gate>> {
        self.note_change(path);
        let Some(store) = self.store_for(path).filter(|_| !self.is_closed()) else {
            return self.confirm(interrupt).map(|_| None);
        };
        let gate = self.gate(&store);
        if self.seen().opened.contains(&store) && gate.check().is_ok() {
            return Ok(Some(gate));
        }
        // Only the controllers can tell a successor from a user who has deleted the store.
        let was_open = self.seen().opened.remove(&store);
        let made = DirBuilder::new().recursive(true).mode(0o700).create(&store);
        let (is_open, others) = (made.and_then(|()| gate.open()).is_ok(), self.other_gates(&store));
        match self.confirm(interrupt) {
            Ok(Some(true)) => {}
            // With no leader, the gates are all that there is to go by.
            Ok(None) if !was_open && !others.iter().any(|it| self.is_later(it)) => {}
            outcome => {
                _ = gate.close();
                return outcome.map(|_| self.close()).map(|()| None);
            }
        }
        self.seen().opened.extend(is_open.then(|| store.clone()));
        self.clear(store, others);
        Ok(is_open.then_some(gate))
    }

    /// Opens the gate for `path` while a leader is at hand, unless that would make a new store.
    pub fn open_early(&self, path: &Path, interrupt: Option<Interrupt>) -> Result<()> {
        match self.store_for(path).is_some_and(|it| it.is_dir()) {
            true => self.before_change(path, interrupt).map(drop),
            false => Ok(()),
        }
    }

    /// Whether the job is still this driver's. `None` if no leader has answered in time.
    fn confirm(&self, interrupt: Option<Interrupt>) -> Result<Option<bool>> {
        let deadline = Instant::now() + LEADER_WAIT_MAX;
        let gives_up =
            move || interrupt.as_ref().is_some_and(|it| it()) || Instant::now() > deadline;
        let answer = if self.is_closed() {
            Ok(false)
        } else {
            self.tenure.confirm(Some(Arc::new(gives_up)))
        };
        match answer {
            Err(Error::Interrupted) if Instant::now() > deadline => return Ok(None),
            Ok(false) => self.close(),
            _ => {}
        }
        answer.map(Some)
    }

    /// Whether that gate is a successor's.
    fn is_later(&self, link: &Path) -> bool {
        let number = |name: &str| name.split('_').nth(1)?.parse::<u64>().ok();
        link.file_name().and_then(|it| number(it.to_str()?)) > number(&self.own)
    }

    /// Those of the job's other drivers that may be alive. It deletes any job's dead ones.
    fn other_gates(&self, store: &Path) -> Vec<PathBuf> {
        let mut others = Vec::new();
        for entry in fs::read_dir(store).into_iter().flatten().flatten() {
            let name = entry.file_name().to_string_lossy().into_owned();
            let here = name.rsplit_once('_').filter(|it| it.0.ends_with(&*HOST));
            if here.is_some_and(|(_, process)| !Path::new("/proc").join(process).exists()) {
                _ = fs::remove_file(entry.path());
            } else if name.starts_with(&self.prefix) && name != self.own {
                others.push(entry.path());
            }
        }
        others
    }

    fn clear(&self, store: PathBuf, others: Vec<PathBuf>) {
        let mut seen = self.seen();
        for link in others {
            let opened_s = link.symlink_metadata().map(|it| it.ctime());
            seen.shared_since_s = seen.shared_since_s.into_iter().chain(opened_s).min();
            _ = Gate::at(link).close();
        }
        seen.cleared.insert(store);
    }

    /// Call it before `path` is rewritten. A paused predecessor may have that file open, so a copy
    /// takes its place, which no old descriptor reaches.
    pub fn before_rewrite(&self, path: &Path) {
        let Some(since_s) = self.seen().shared_since_s else { return };
        let is_first = self.seen().unshared.insert(path.into());
        let is_recent =
            |it: &fs::Metadata| it.is_file() && it.nlink() == 1 && it.ctime() >= since_s;
        if let Some(status) = path.symlink_metadata().ok().filter(|it| is_first && is_recent(it))
            && descriptors().all(|(_, open)| open != path)
        {
            let draft = path.with_file_name(format!(".stencil-draft-{}", self.own));
            if replace_by_copy(path, &draft, &status).is_err() {
                _ = fs::remove_file(draft);
            }
        }
    }

    /// Also cuts off the files that the script has open for writing. A process that is not observed
    /// may be a notebook, which goes on to other work, so there its writes fail instead of vanishing.
    fn close(&self) {
        if self.is_closed.swap(true, Relaxed) {
            return;
        }
        let Ok(null) = File::options().read(true).write(self.is_observed).open("/dev/null") else {
            return;
        };
        let changed = self.seen().changed.clone();
        let streams = Vec::from_iter(descriptors().filter(|it| it.0 < 3).map(|it| it.1));
        for (number, path) in descriptors() {
            let link = fs::symlink_metadata(format!("/proc/self/fd/{number}"));
            let can_write = link.is_ok_and(|it| it.permissions().mode() & libc::S_IWUSR != 0);
            if can_write && path.is_file() && !streams.contains(&path) && changed.contains(&path) {
                // SAFETY: the descriptor stays open, and its owner still closes it.
                #[allow(unsafe_code)]
                unsafe {
                    libc::dup3(null.as_raw_fd(), number, libc::O_CLOEXEC)
                };
            }
        }
    }
}

impl Drop for Fence {
    fn drop(&mut self) {
        // A forked child must leave them to its parent.
        if self.process == std::process::id() {
            self.seen().opened.iter().for_each(|store| _ = self.gate(store).close());
        }
    }
}

fn descriptors() -> impl Iterator<Item = (i32, PathBuf)> {
    let links = fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    links.filter_map(|it| {
        Some((it.file_name().to_str()?.parse().ok()?, it.path().read_link().ok()?))
    })
}

fn replace_by_copy(path: &Path, draft: &Path, status: &fs::Metadata) -> io::Result<()> {
    fs::copy(path, draft)?;
    let copy = File::open(draft)?;
    fchown(&copy, Some(status.uid()), Some(status.gid()))?;
    copy.set_modified(status.modified()?)?;
    copy.sync_all()?;
    fs::rename(draft, path)
}
