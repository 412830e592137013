//! The files that a driver's process uses, as the preloaded library or Python's own hooks show them.

use std::collections::{BTreeSet, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, OnceLock, PoisonError, Weak};

use pyo3::prelude::*;
use stencil_client::{self as client, FileAccess, FileTools, FileWatch};
use stencil_model::files::Version;
use stencil_paths::{Access, Answer, Call, Observer, Versions, is_exempt, resolve, set_paused};

use crate::convert::{BadInput, blocking};

/// So many of the paths that the process has changed last are remembered.
const CHANGES_MAX: usize = 1024;

static VERSIONS: LazyLock<Versions> = LazyLock::new(Versions::default);

pub const TOOLS: FileTools = FileTools {
    version: |path| {
        Some(VERSIONS.of(path.as_ref(), Access::Read)).filter(|&it| it != Version::Folder)
    },
    keep: stencil_kernels::KeptFiles::pieces_for,
};

/// One for each process. A forked child makes its own.
#[pyclass(frozen)]
#[derive(Default)]
pub struct Files {
    shared: Shared,
    observer: OnceLock<Observer>,
}

#[derive(Clone, Default)]
struct Shared(Arc<Mutex<Uses>>);

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Uses> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[derive(Default)]
struct Uses {
    /// Protects the results of the job that the script has yet to open.
    before_job: Arc<FileWatch>,
    jobs: Vec<Weak<FileWatch>>,
    /// Each has whether a file there was destroyed.
    changes: VecDeque<(String, bool)>,
    /// The folders whose next listing is no use of the script's, such as that by an import.
    excused: BTreeSet<String>,
    has_explained: bool,
}

impl Uses {
    fn is_denied(&self, path: &str, access: FileAccess) -> bool {
        let mut watches =
            self.jobs.iter().filter_map(Weak::upgrade).chain([self.before_job.clone()]);
        matches!(access, FileAccess::Update | FileAccess::Replace | FileAccess::Remove)
            && watches.any(|watch| watch.protects(path))
            && exists(path)
    }

    fn note(&mut self, path: &str, access: FileAccess) {
        self.jobs.retain(|it| it.upgrade().inspect(|watch| watch.note(path, access)).is_some());
        if access >= FileAccess::Update {
            let earlier = self.changes.iter().rposition(|(it, _)| it == path);
            let was_lost = earlier.and_then(|at| self.changes.remove(at)).is_some_and(|it| it.1);
            let is_lost = was_lost || access >= FileAccess::Replace && exists(path);
            self.changes.push_back((path.into(), is_lost));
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
            Access::Look => FileAccess::Look,
            Access::Read | Access::Run => FileAccess::Read,
            Access::Update => FileAccess::Update,
            Access::Append | Access::MakeFolder => FileAccess::Add,
            Access::Replace => FileAccess::Replace,
        };
        if !self.is_denied(path, access) {
            self.note(path, access);
            return Answer::Proceed;
        }
        // Fortran opens any file to update it, and then tries again only to read.
        if !self.has_explained {
            self.has_explained = true;
            eprintln!("warning: {}", denial(path));
        }
        Answer::Deny(libc::EACCES)
    }
}

fn exists(path: &str) -> bool {
    Path::new(path).symlink_metadata().is_ok()
}

fn denial(path: &str) -> String {
    format!(
        "the script is being run again, so it may not remove or overwrite `{path}`: that holds \
         results of its job which a rerun does not write again. Clear results before the first run, \
         and not in the script; open a log with mode \"a\"; and inside the job, change such a file \
         only `if not job.is_catching_up`"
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

/// Runs `action`, whose uses of files are Stencil's own.
pub fn unobserved<T>(action: impl FnOnce() -> T) -> T {
    let was_paused = set_paused(true);
    let outcome = action();
    set_paused(was_paused);
    outcome
}

impl Files {
    /// Tells a job that has just been opened of all later uses. It then protects its own results.
    pub fn add_job(&self, watch: &Arc<FileWatch>, was_protected: bool) {
        let mut uses = self.shared.lock();
        uses.jobs.push(Arc::downgrade(watch));
        if was_protected {
            uses.before_job = Arc::default();
        }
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
        let start = || Observer::start(move |call: &Call| shared.lock().on_call(call));
        let observer = crate::convert::deaf_to_interrupt(start)?;
        Ok(observer.observe_process() && self.observer.set(observer).is_ok())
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

    /// Bytes that differ for any other version of the file at `path`.
    #[staticmethod]
    fn version(py: Python<'_>, path: PathBuf) -> Vec<u8> {
        format!("{:?}", py.detach(|| VERSIONS.of(&path, Access::Read))).into()
    }

    /// Protects the results of a job until it is opened.
    fn protect(&self, cluster: PathBuf, name: &str, is_repeated: bool) -> PyResult<()> {
        let ask = || {
            let cluster = client::Cluster::connect(cluster)?;
            cluster.with_interrupt(crate::convert::on_signal()).results(name, is_repeated)
        };
        let results = blocking(ask)?;
        self.shared.lock().before_job.protect(results);
        Ok(())
    }

    /// Why the script may not make this use, if it may not.
    fn denial(&self, path: &str, access: &str) -> PyResult<Option<String>> {
        let access = self::access(access)?;
        Ok(unobserved(|| self.shared.lock().is_denied(path, access)).then(|| denial(path)))
    }

    /// Notes a use that is about to be made, and that the library will not show.
    fn note(&self, path: &str, access: &str) -> PyResult<()> {
        self::access(access).map(|access| unobserved(|| self.shared.lock().note(path, access)))
    }

    /// Tells the open jobs that the script has code which only the library could have observed.
    fn note_unheard_code(&self) {
        if !self.is_observed() {
            let uses = self.shared.lock();
            uses.jobs.iter().filter_map(Weak::upgrade).for_each(|it| it.note_unobserved_code());
        }
    }

    fn excuse_listing(&self, folder: String) {
        self.shared.lock().excused.insert(folder);
    }

    /// The paths that the process has changed last, each with whether it has destroyed a file there.
    fn changes(&self) -> Vec<(String, bool)> {
        self.shared.lock().changes.clone().into()
    }

    /// Keeps the next job from being refused for what was destroyed before now.
    fn forget_losses(&self) {
        self.shared.lock().changes.iter_mut().for_each(|(_, is_lost)| *is_lost = false);
    }
}
