//! The files that a driver's process uses, as the preloaded library or Python's own hooks show them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ffi::OsString;
use std::ops::{Deref, DerefMut};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, OnceLock, PoisonError, Weak};

use pyo3::exceptions::PyOSError;
use pyo3::prelude::*;
use stencil_client::protocol::client::{Refusal, ResultKind, Results};
use stencil_client::{
    self as client, EarlyUses, FileAccess, FileTools, FileWatch, Interrupt, Spared, Tenure,
    TrailUse,
};
use stencil_model::files::Version;
use stencil_paths::{
    Access, Answer, Call, Gate, Handler, Observer, Reading, Versions, is_exempt, resolve,
    set_paused, unobserved,
};

use crate::aside::Aside;
use crate::convert::{BadInput, blocking, on_signal};
use crate::fence::Fence;

/// So many of the paths that the process has changed last are remembered.
const CHANGES_MAX: usize = 1024;
/// So many are kept from one restart point to the next.
const RECENT_MAX: usize = 1 << 16;
/// A part of every path in an output's workspace.
const WORKSPACE: &str = "/time/.job-";

static VERSIONS: LazyLock<Versions> = LazyLock::new(Versions::default);

pub const TOOLS: FileTools = FileTools {
    version: |path| {
        Some(VERSIONS.of(path.as_ref(), Access::Read)).filter(|&it| it != Version::Folder)
    },
    keep: stencil_kernels::KeptFiles::pieces_for,
    marks: stencil_kernels::store_of_marks,
};

/// One for each process. A forked child makes its own.
#[pyclass(frozen)]
#[derive(Default)]
pub struct Files {
    shared: Shared,
    observer: OnceLock<Observer>,
    /// Hears the programs that a process with no observer starts before it opens its job.
    guard: OnceLock<Observer>,
}

#[derive(Clone, Default)]
struct Shared(Arc<Mutex<Uses>>);

impl Shared {
    fn lock(&self) -> Unobserved<MutexGuard<'_, Uses>> {
        Unobserved::new(self.0.lock().unwrap_or_else(PoisonError::into_inner))
    }

    /// Returns the gate through which to make this use, if any, or else why a replaced driver may not.
    fn pass_fences(
        &self,
        path: &Path,
        is_change: bool,
        interrupt: Option<Interrupt>,
    ) -> client::Result<Result<Option<Gate>, String>> {
        let (fences, mut gate) = (self.lock().fences.clone(), None);
        for fence in fences.iter().filter(|it| it.is_up()) {
            if !is_change {
                fence.before_use(path, interrupt.clone())?;
                continue;
            }
            gate = gate.or(fence.before_change(path, interrupt.clone())?);
            if fence.is_closed() {
                let taken = Refusal::Replaced(fence.name.clone());
                return Ok(Err(format!(
                    "{taken}, so this one may not change `{}`",
                    path.display()
                )));
            }
        }
        Ok(Ok(gate))
    }

    /// An output's workspace is not watched, but records wait there to be shown.
    fn denial_in_workspace(&self, removed: &Path) -> Option<String> {
        if !removed.to_string_lossy().contains(WORKSPACE) {
            return None;
        }
        let mut uses = self.lock();
        let path = resolve(removed);
        let path = path.to_str()?;
        let is_result = uses.protectors().any(|it| it.protects(path))
            || uses.endangers_export(path, FileAccess::Remove);
        is_result.then(|| uses.denial(path, FileAccess::Remove))?
    }

    /// Has `judge` answer a call that the fences let pass.
    fn answer(&self, call: &Call, judge: fn(&mut Uses, &Call) -> Answer) -> Answer {
        let passed = self.pass_fences(&call.path, call.access.is_change(), None);
        let mut uses = self.lock();
        match passed.unwrap_or_else(|error| Err(error.to_string())) {
            Ok(gate) => match judge(&mut uses, call) {
                Answer::Proceed => gate.map_or(Answer::Proceed, Answer::Through),
                denial => denial,
            },
            Err(why) => {
                uses.denied = Some(why);
                Answer::Deny(libc::EACCES)
            }
        }
    }
}

impl Handler for Shared {
    fn on_call(&mut self, call: &Call) -> Answer {
        self.answer(call, Uses::on_call)
    }

    fn spares(&mut self, path: &Path) -> bool {
        self.denial_in_workspace(path).is_some()
    }
}

/// For a process that has no observer, judges the calls that destroy, and then fences all changes.
struct Guard(Shared);

impl Handler for Guard {
    fn on_call(&mut self, call: &Call) -> Answer {
        if call.access.is_change() && !self.0.lock().fences.is_empty() {
            return self.0.answer(call, |_, _| Answer::Proceed);
        }
        let access = match call.access {
            Access::MoveAway | Access::Remove => FileAccess::Remove,
            Access::Replace => FileAccess::Replace,
            _ => return Answer::Proceed,
        };
        let mut uses = self.0.lock();
        let denial = uses.denial(&call.path.to_string_lossy(), access);
        denial.map_or(Answer::Proceed, |why| uses.deny(why))
    }

    fn spares(&mut self, path: &Path) -> bool {
        self.0.spares(path)
    }
}

#[derive(Default)]
struct Uses {
    /// They protect the results of the jobs that the script may be about to open.
    before_job: Vec<Arc<FileWatch>>,
    /// What the tasks of its finished jobs last left in each file, if an earlier run launched them.
    left_by_jobs: BTreeMap<String, Option<Version>>,

    jobs: Vec<Weak<FileWatch>>,
    fences: Vec<Arc<Fence>>,
    /// Those that were lifted last. A call may still be on its way through one of their gates.
    lifted: Vec<Arc<Fence>>,
    /// The results of a job that had finished before this run, until the script has finished it again.
    /// Nothing recorded what the earlier run wrote after that, so any other file may be a result too.
    finished: Option<Results>,
    has_opened_protected_job: bool,
    spared: Spared,
    aside: Aside,
    changes: VecDeque<(String, Change)>,
    /// The paths changed since they were last taken, each with whether it was only added to.
    recent: BTreeMap<String, bool>,
    early: EarlyUses,
    /// The folders whose next listing is no use of the script's, such as that by an import.
    excused: BTreeSet<String>,
    /// Why compiled code or a program was last denied a call.
    denied: Option<String>,
}

/// What the process has done to a path.
#[derive(Clone, Copy, Default)]
struct Change {
    /// Whether it has destroyed a file there.
    is_lost: bool,
    /// Whether it has made or replaced that, and not only added to an older one or updated it.
    is_made: bool,
    /// Whether nothing was there before it first did so, and no job has ended since.
    is_new: bool,
}

impl Uses {
    fn watches(&self) -> impl Iterator<Item = Arc<FileWatch>> {
        self.jobs.iter().filter_map(Weak::upgrade)
    }

    fn has_made(&self, path: &str) -> bool {
        self.changes.iter().rev().any(|(it, change)| change.is_made && it == path)
    }

    /// Whether the script may have written what is at `path` after its job had finished.
    fn may_follow_job(&self, path: &str) -> bool {
        let Some(results) = &self.finished else { return false };
        let is_new =
            |(it, change): &(String, Change)| change.is_made && Path::new(path).starts_with(it);
        // An earlier rerun may have emptied it, and died.
        let is_as_left = |it: &_| match (it, (TOOLS.version)(path)) {
            (&ResultKind::Rewritten(left), Some(now)) => now == left || now.file_len() == Some(0),
            _ => false,
        };
        !(self.changes.iter().any(is_new)
            || self.jobs.iter().filter_map(Weak::upgrade).any(|it| it.is_in_output(path))
            || results.get(path).is_some_and(is_as_left))
    }

    /// Why the script may not make this use, if it may not.
    fn denial(&mut self, path: &str, access: FileAccess) -> Option<String> {
        if matches!(access, FileAccess::Read | FileAccess::Update) && self.is_ahead_of_script(path)
        {
            return Some(format!(
                "the script is being run again, so it may not use `{path}` here: one of its later \
                 jobs, or something else, has changed that since. Give each job's files names of \
                 their own"
            ));
        }
        if !self.is_denied(path, access) {
            if let Some(why) = self.watches().find_map(|it| it.denial(path, access)) {
                return Some(why);
            }
            if self.endangers_export(path, access) {
                return Some(self.deny_for_export(path));
            }
            return self.spared.denial(path.as_ref(), access, self.finished.is_none());
        }
        if self.finished.is_some() {
            self.spared.add(path.as_ref());
        }
        Some(denial(path))
    }

    /// Whether a rerun that is between two jobs would find a later version at `path`.
    fn is_ahead_of_script(&self, path: &str) -> bool {
        let differs = |left: Version| (TOOLS.version)(path).is_some_and(|it| !it.agrees_with(left));
        // An open job's tasks may have written it again.
        let left = self.left_by_jobs.get(path).filter(|_| self.watches().next().is_none());
        left.copied().flatten().is_some_and(differs) && exists(path)
    }

    fn protectors(&self) -> impl Iterator<Item = Arc<FileWatch>> {
        self.watches().chain(self.before_job.iter().cloned())
    }

    fn endangers_export(&self, path: &str, access: FileAccess) -> bool {
        self.protectors().any(|it| it.endangers_export(path, access))
            && !self.changes.iter().any(|(it, change)| change.is_new && it == path)
    }

    /// It also warns, since a script that clears a folder often ignores errors.
    fn deny_for_export(&mut self, path: &str) -> String {
        let why = format!(
            "the job is being resumed, so the script may not remove or overwrite `{path}`: that \
             holds results from before the export. Clear results before the first run, and not in \
             the script; open a log with mode \"a\", and write its header only if it is empty; and \
             in a repeated step, change it only `if not job.is_catching_up`. To go on without \
             those results, move them away"
        );
        if self.finished.is_some() {
            self.spared.add(path.as_ref());
        }
        self.deny(why.clone());
        why
    }

    fn is_denied(&self, path: &str, access: FileAccess) -> bool {
        let mut watches = self.protectors();
        let makes = access != FileAccess::Remove;
        matches!(access, FileAccess::Update | FileAccess::Replace | FileAccess::Remove)
            && (watches.any(|it| {
                it.protects(path) && (it.is_settled_by_task(path) && makes || exists(path))
            }) || access != FileAccess::Update && self.may_follow_job(path) && exists(path))
    }

    fn note(&mut self, path: &str, how: TrailUse) {
        self.early.note(path, how);
        self.jobs.retain(|it| it.upgrade().inspect(|watch| watch.note(path, how)).is_some());
        let access = match how {
            TrailUse::Of(access) => access,
            // Before a job opens, the library may only read it.
            TrailUse::Opening if !self.jobs.is_empty() => FileAccess::Update,
            _ => return,
        };
        if access == FileAccess::Replace {
            self.fences.iter().for_each(|it| it.before_rewrite(path.as_ref()));
        }
        if access >= FileAccess::Update {
            self.left_by_jobs.remove(path);
            if self.recent.len() < RECENT_MAX {
                *self.recent.entry(path.into()).or_insert(true) &= access == FileAccess::Add;
            }
            let earlier = self.changes.iter().rposition(|(it, _)| it == path);
            let first = || Change { is_new: !exists(path), ..Change::default() };
            let mut change =
                earlier.and_then(|at| self.changes.remove(at)).map_or_else(first, |it| it.1);
            change.is_lost |= access >= FileAccess::Replace && !change.is_new && exists(path);
            change.is_made = change.is_made || access >= FileAccess::Replace || !exists(path);
            self.changes.push_back((path.into(), change));
            self.changes.drain(..self.changes.len().saturating_sub(CHANGES_MAX));
        }
    }

    fn on_call(&mut self, call: &Call) -> Answer {
        let path = &*call.path.to_string_lossy();
        let access = match call.access {
            Access::List if self.excused.remove(path) => return Answer::Proceed,
            Access::List => FileAccess::Look,
            Access::MoveAway | Access::Remove => FileAccess::Remove,
            _ if call.path.is_dir() && !call.path.is_symlink() => return Answer::Proceed,
            Access::Look | Access::Adjust => FileAccess::Look,
            Access::Read | Access::Run => FileAccess::Read,
            Access::Update => FileAccess::Update,
            Access::Append | Access::MakeFolder => FileAccess::Add,
            Access::Replace => FileAccess::Replace,
        };
        let is_move = call.access == Access::MoveAway && !call.path.is_dir();
        // To move a file is to read it.
        let is_read = is_move && self.is_ahead_of_script(path);
        if let Some(why) = self.denial(path, if is_read { FileAccess::Read } else { access }) {
            return self.deny(why);
        }
        if call.access == Access::Remove && self.watches().all(|it| it.is_in_set_up()) {
            self.aside.before_removal(path);
        }
        if is_move {
            self.spared.denial(&call.path, FileAccess::Read, self.finished.is_none());
            self.note(path, TrailUse::Move);
        }
        self.note(path, TrailUse::Of(access));
        Answer::Proceed
    }

    fn deny(&mut self, why: String) -> Answer {
        // Fortran opens any file to update it, and then tries again only to read.
        if self.denied.replace(why.clone()).is_none() {
            eprintln!("warning: {why}");
        }
        Answer::Deny(libc::EACCES)
    }
}

fn exists(path: &str) -> bool {
    Path::new(path).symlink_metadata().is_ok()
}

fn denial(path: &str) -> String {
    if !exists(path) {
        return format!(
            "the script is being run again, so it may not make `{path}`: a task has since removed \
             or renamed that, and will not do so again. Give each version of a file a name of its \
             own and let tasks leave it, or make it inside the job, only `if not job.is_catching_up`"
        );
    }
    format!(
        "the script is being run again, so it may not remove or overwrite `{path}`: that holds \
         results of its job which a rerun does not write again. Clear results before the first run, \
         and not in the script; open a log with mode \"a\"; and inside the job, give each version \
         of a file a name of its own, or change it only `if not job.is_catching_up`"
    )
}

pub fn access(name: &str) -> PyResult<FileAccess> {
    Ok(match name {
        "look" | "list" => FileAccess::Look,
        "read" => FileAccess::Read,
        "update" => FileAccess::Update,
        "add" => FileAccess::Add,
        "replace" => FileAccess::Replace,
        "remove" => FileAccess::Remove,
        _ => return Err(BadInput::new_err(format!("files cannot be used as `{name}`"))),
    })
}

/// A guard during whose life this thread's uses of files are Stencil's own, and are not reported.
///
/// The observer takes the locks of [`Files`] and of every job. A thread that reported a use while it
/// held one would wait for ever, so those locks are only handed out in this.
pub struct Unobserved<G> {
    guard: G,
    was_paused: bool,
}

impl<G> Unobserved<G> {
    pub fn new(guard: G) -> Self {
        Self { guard, was_paused: set_paused(true) }
    }
}

impl<G> Drop for Unobserved<G> {
    fn drop(&mut self) {
        set_paused(self.was_paused);
    }
}

impl<G: Deref> Deref for Unobserved<G> {
    type Target = G::Target;

    fn deref(&self) -> &G::Target {
        &self.guard
    }
}

impl<G: DerefMut> DerefMut for Unobserved<G> {
    fn deref_mut(&mut self) -> &mut G::Target {
        &mut self.guard
    }
}

impl Files {
    /// Tells a job that has just been opened of all later uses. It then protects its own results.
    pub fn add_job(&self, watch: &Arc<FileWatch>, was_protected: bool) {
        let mut uses = self.shared.lock();
        uses.jobs.push(Arc::downgrade(watch));
        // The reference run's tasks are in this process.
        static LATEST: Mutex<Weak<FileWatch>> = Mutex::new(Weak::new());
        _ = LATEST.lock().map(|mut it| *it = Arc::downgrade(watch));
        _ = stencil_kernels::IS_READ_BY_SCRIPT.set(|path| {
            let watch = LATEST.lock().ok().and_then(|it| it.upgrade());
            watch.is_some_and(|it| it.has_read(&path.to_string_lossy()))
        });
        if was_protected {
            (uses.before_job, uses.has_opened_protected_job) = (Vec::new(), true);
        }
    }

    /// Notes what the tasks of a job that the script leaves have left in their files.
    pub fn add_left(&self, left: Vec<(String, Option<Version>)>) {
        self.shared.lock().left_by_jobs.extend(left);
    }

    /// Fences the driver with this incarnation and number, and cuts its predecessors off from the
    /// working directory and these `paths`.
    pub fn add_fence(
        &self,
        name: String,
        tenure: Arc<dyn Tenure>,
        place: (u64, u64),
        paths: Vec<String>,
    ) -> PyResult<()> {
        let fence = unobserved(|| Fence::new(name, tenure, place, self.is_observed()));
        self.changes().iter().for_each(|(path, _)| fence.note_change(path.as_ref()));
        self.shared.lock().fences.push(fence.clone());
        let here = std::env::current_dir().unwrap_or_default().join("any");
        blocking(|| unobserved(|| fence.open_early(&here, Some(on_signal()))))?;
        let mut paths = paths.into_iter().map(PathBuf::from);
        blocking(|| {
            unobserved(|| paths.try_for_each(|it| fence.before_use(&it, Some(on_signal()))))
        })
    }

    /// What the process has done since its last job ended.
    pub fn earlier_uses(&self) -> EarlyUses {
        self.shared.lock().early.clone()
    }
}

#[pymethods]
impl Files {
    #[new]
    fn new() -> Self {
        Self::default()
    }

    /// Has the preloaded library show every use, and says whether the process has that library.
    fn observe(&self) -> PyResult<bool> {
        let shared = self.shared.clone();
        let start = || Observer::start(shared);
        let observer = crate::convert::deaf_to_interrupt(start)?;
        Ok(observer.observe_process() && self.observer.set(observer).is_ok())
    }

    /// The variables with which a program is kept from destroying the results that are protected.
    fn guard_programs(&self) -> PyResult<BTreeMap<OsString, OsString>> {
        let judge = Guard(self.shared.clone());
        let observer = crate::convert::deaf_to_interrupt(|| Observer::start(judge))?;
        let address = format!("{}:", self.guard.get_or_init(|| observer).address());
        let mut program = std::process::Command::new("");
        stencil_paths::preload(&mut program)?;
        let variables = program.env("STENCIL_PATHS", address).get_envs();
        Ok(variables.filter_map(|(name, value)| Some((name.into(), value?.into()))).collect())
    }

    /// Has the libraries that are loaded by now answer to that guard too, or else none any longer.
    fn guard_compiled_code(&self, is_wanted: bool) -> PyResult<()> {
        Ok(self.guard.get().map_or(Ok(()), |it| it.observe_loaded_code(is_wanted))?)
    }

    #[getter]
    fn is_observed(&self) -> bool {
        self.observer.get().is_some()
    }

    /// Has this process report to no driver that has started it.
    #[staticmethod]
    fn stop_reporting() {
        stencil_paths::stop_reporting();
    }

    /// Hides or shows this thread's uses, and returns whether they were hidden.
    #[staticmethod]
    fn pause(is_paused: bool) -> bool {
        set_paused(is_paused)
    }

    /// The name by which jobs know `path`, unless it is none of their files.
    #[staticmethod]
    fn resolve(path: PathBuf, follows_link: bool) -> Option<String> {
        let here = std::env::current_dir().unwrap_or_default();
        let path = here.join(path);
        let target = || follows_link.then(|| path.canonicalize().ok()).flatten();
        let path = unobserved(|| target().unwrap_or_else(|| resolve(&path)));
        (path.is_absolute() && !is_exempt(&path, &here)).then(|| path.to_string_lossy().into())
    }

    /// Where a run of the check writes the output with this resolved path, if not there.
    #[staticmethod]
    fn private_place(path: PathBuf) -> PyResult<Option<PathBuf>> {
        Ok(unobserved(|| stencil_paths::private_place(&path))?)
    }

    /// Bytes that differ for any other version of the file at `path`.
    #[staticmethod]
    fn version(py: Python<'_>, path: PathBuf) -> Vec<u8> {
        format!("{:?}", py.detach(|| VERSIONS.of(&path, Access::Read))).into()
    }

    /// Protects the results of a job until it is opened.
    fn protect(&self, cluster: PathBuf, name: &str, is_repeated: bool) -> PyResult<()> {
        let results = blocking(|| {
            let cluster = client::Cluster::connect(cluster)?;
            cluster.with_interrupt(crate::convert::on_signal()).results(name, is_repeated)
        })?;
        let mut uses = self.shared.lock();
        uses.finished = is_repeated.then(|| results.clone());
        uses.before_job.push_mut(Arc::default()).protect(results);
        Ok(())
    }

    /// Why the script may not make this use, if it may not.
    fn denial(&self, path: &str, access: &str) -> PyResult<Option<String>> {
        let access = self::access(access)?;
        Ok(self.shared.lock().denial(path, access))
    }

    /// The same for the removal of a path that is none of the job's files, as far as tasks go.
    fn denial_of_unwatched_removal(&self, path: PathBuf) -> Option<String> {
        let path = unobserved(|| std::path::absolute(path).map(|it| resolve(&it))).ok()?;
        self.shared.denial_in_workspace(&path)
    }

    /// Call it before each use. Says why a driver that has been replaced may not make it.
    fn pass_fences(&self, path: PathBuf, is_change: bool) -> PyResult<Option<String>> {
        let pass = || self.shared.pass_fences(&path, is_change, Some(on_signal()));
        Ok(blocking(|| unobserved(pass))?.err())
    }

    fn after_naming(&self, path: &str, is_made: bool, has_failed: bool) -> bool {
        let uses = self.shared.lock();
        uses.watches().filter(|it| it.after_naming(path, is_made, has_failed)).count() > 0
    }

    /// Calls `action` with a descriptor that reads `path`. The process keeps its locks on that file.
    #[staticmethod]
    fn with_descriptor<'py>(
        path: PathBuf,
        action: &Bound<'py, PyAny>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let numbered = |it: std::io::Error| {
            PyOSError::new_err((it.raw_os_error(), it.to_string(), path.clone()))
        };
        let file = Reading::open(&path).map_err(numbered)?;
        action.call1((file.as_raw_fd(),))
    }

    #[staticmethod]
    fn close_unneeded_descriptors() {
        unobserved(Reading::close_unneeded);
    }

    fn set_removed_aside(&self, is_wanted: bool) {
        self.shared.lock().aside.is_wanted = is_wanted;
    }

    fn set_aside(&self) -> BTreeMap<String, PathBuf> {
        self.shared.lock().aside.links.clone()
    }

    fn drop_set_aside(&self) {
        self.shared.lock().aside.clear();
    }

    /// Whether this process may have been replaced as the driver of the job `name`.
    fn may_be_replaced(&self, name: &str) -> bool {
        self.shared.lock().fences.iter().any(|it| it.name == name && it.may_be_closed())
    }

    /// Keeps the fence of the job `name` up after the driver has left that.
    fn keep_fence(&self, name: &str) {
        for fence in self.shared.lock().fences.iter().filter(|it| it.name == name) {
            fence.is_kept.store(true, Ordering::Relaxed);
        }
    }

    /// Lets the process change files, whoever has the job `name`.
    fn lift_fence(&self, name: &str) {
        let mut uses = self.shared.lock();
        uses.lifted = uses.fences.extract_if(.., |it| it.name == name).collect();
    }

    /// Call it as the process ends. It removes the gates of a driver that has not been replaced.
    fn remove_gates(&self) {
        let mut uses = self.shared.lock();
        uses.fences.retain(|it| it.may_be_closed());
        uses.lifted.clear();
    }

    /// Notes a use that is about to be made, and that the library will not show.
    fn note(&self, path: &str, kind: &str) -> PyResult<()> {
        let how = match kind {
            "question" => TrailUse::Question,
            "listing" => TrailUse::Listing,
            "touch" => TrailUse::Touch,
            "opening" => TrailUse::Opening,
            "creation" => TrailUse::Creation,
            "move" => TrailUse::Move,
            _ => TrailUse::Of(access(kind)?),
        };
        self.shared.lock().note(path, how);
        Ok(())
    }

    /// Tells the open jobs that the script has code which only the library could have observed.
    fn note_unheard_code(&self) {
        let uses = self.shared.lock();
        uses.watches().filter(|_| !self.is_observed()).for_each(|it| it.note_unobserved_code());
    }

    /// Why compiled code or a program was last denied a call. All that it heard was an error number.
    fn last_denial(&self) -> Option<String> {
        self.shared.lock().denied.clone()
    }

    fn excuse_listing(&self, folder: String) {
        self.shared.lock().excused.insert(folder);
    }

    /// The paths that the process has changed last, each with whether it has destroyed a file there.
    fn changes(&self) -> Vec<(String, bool)> {
        self.shared.lock().changes.iter().map(|(path, it)| (path.clone(), it.is_lost)).collect()
    }

    /// The paths changed since the last call, each with whether it has only been added to; and
    /// whether those are all.
    fn take_recent_changes(&self) -> (BTreeMap<String, bool>, bool) {
        let recent = std::mem::take(&mut self.shared.lock().recent);
        let is_whole = recent.len() < RECENT_MAX;
        (recent, is_whole)
    }

    /// Whether the process has made or replaced one of its `changes`.
    fn has_made(&self, path: &str) -> bool {
        self.shared.lock().has_made(path)
    }

    /// Call it before a job opens. Only a script that can be run again answers for its earlier uses.
    fn review_early_uses(&self, is_script: bool, unheard_since_ms: Option<u64>) {
        let mut uses = self.shared.lock();
        let early = std::mem::take(&mut uses.early);
        uses.early = if is_script { early } else { EarlyUses::default() };
        uses.early.unheard_since_ms = unheard_since_ms.filter(|_| is_script);
    }

    /// Keeps the next job from being refused for what was destroyed or read before now.
    fn forget_losses(&self) {
        let mut uses = self.shared.lock();
        uses.changes.iter_mut().for_each(|(_, it)| (it.is_lost, it.is_new) = (false, false));
        uses.early = EarlyUses::default();
        if uses.has_opened_protected_job {
            uses.finished = None;
        }
    }
}
