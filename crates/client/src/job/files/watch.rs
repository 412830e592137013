//! The way by which any thread tells a job of the files that its driver's process uses.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use stencil_model::files::Version;
use stencil_model::{DriverUse, folder_of};
use stencil_protocol::client::{ResultKind, Results, folders_above};

use super::inherited::Inherited;

/// File systems keep times to no better than this, so a file that is younger may change unseen.
const TIME_STEP_S: i64 = 2;

/// How the driver's process is about to use a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FileAccess {
    /// It asks whether a file exists or how large it is, or lists a folder.
    Look,
    /// It opens a file to read it.
    Read,
    /// It opens a file in such a way that it may read or change it.
    Update,
    /// It adds to a file, or changes the names in a folder.
    Add,
    /// It makes, empties or replaces a file.
    Replace,
    /// It removes a file or a folder, or gives it another name.
    Remove,
}

/// What any change to a file changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Stamp(Option<(u64, u64, i64, i64)>);

impl Stamp {
    pub fn of(path: &str) -> Self {
        Self(
            std::fs::metadata(path)
                .ok()
                .map(|it| (it.ino(), it.len(), it.ctime(), it.ctime_nsec())),
        )
    }

    /// The length of the file at `path`, if it has changed after so many milliseconds since 1970.
    pub fn len_if_changed_after(path: &str, time_ms: u64) -> Option<u64> {
        let status = std::fs::symlink_metadata(path).ok().filter(|it| it.is_file())?;
        let changed_ms = status.ctime() * 1000 + status.ctime_nsec() / 1_000_000;
        (changed_ms > time_ms as i64).then_some(status.len())
    }

    /// Whether it is of the same file as `earlier`, and longer.
    pub fn has_grown_from(self, earlier: Self) -> bool {
        self.0.zip(earlier.0).is_some_and(|(now, then)| now.0 == then.0 && now.1 > then.1)
    }

    /// Whether a further change could leave it as it is.
    pub fn is_recent(self) -> bool {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs() as i64;
        self.0.is_some_and(|(_, _, seconds, _)| (now - seconds).abs() <= TIME_STEP_S)
    }
}

/// The uses that a job has yet to take, and the files that it protects.
#[derive(Debug, Default)]
pub struct FileWatch {
    /// Each update has the file's stamp from before it.
    uses: Mutex<BTreeMap<(String, FileAccess), Stamp>>,
    /// The uses that the job expects to be repeated, and need not be told of.
    lasting: Mutex<BTreeSet<(String, FileAccess)>>,
    /// The files that were replaced after they had been read, each with that version if it is known.
    overwritten: Mutex<BTreeMap<String, Option<Version>>>,
    results: Mutex<Results>,
    outputs: Mutex<Vec<String>>,
    has_compiled_code: AtomicBool,
    has_new_unobserved_code: AtomicBool,
    pub(super) inherited: Inherited,
}

impl FileWatch {
    /// Notes a use of an absolute path. Call it before the use is made.
    pub fn note(&self, path: &str, access: FileAccess) {
        if self.is_in_output(path) {
            return;
        }
        self.inherited.before_use(path, access);
        let stamp = if access == FileAccess::Update { Stamp::of(path) } else { Stamp::default() };
        let folder = changes_names(path, access).then(|| (folder_of(path).into(), FileAccess::Add));
        let (mut uses, lasting) = (self.uses.lock(), self.lasting.lock());
        // The uses lose their order, and this read would seem to be of the earlier contents.
        if access == FileAccess::Read && uses.contains_key(&(path.into(), FileAccess::Replace)) {
            return;
        }
        for used in folder.into_iter().chain([(path.into(), access)]) {
            if !lasting.contains(&used) {
                uses.entry(used).or_insert(stamp);
            }
        }
    }

    /// Notes that a file is about to be replaced in which the process has read this version.
    pub fn note_overwritten(&self, path: &str, found: Option<Version>) {
        if !self.is_in_output(path) {
            self.overwritten.lock().entry(path.into()).or_insert(found);
        }
    }

    pub(super) fn take_overwritten(&self, path: &str) -> Option<Option<Version>> {
        self.overwritten.lock().remove(path)
    }

    pub(super) fn make_lasting(&self, path: String, access: FileAccess) {
        self.lasting.lock().insert((path, access));
    }

    /// Whether any of the accesses that are stated in this way is lasting.
    pub(super) fn is_lasting(&self, path: &str, how: DriverUse) -> bool {
        let accesses: &[_] = match how {
            DriverUse::Read => &[FileAccess::Look, FileAccess::Read],
            DriverUse::Added(_) => &[FileAccess::Add],
            DriverUse::Written(_) => &[FileAccess::Replace, FileAccess::Remove],
        };
        accesses.iter().any(|&access| self.lasting.lock().contains(&(path.into(), access)))
    }

    /// Notes each lasting use once more, as an ordinary one.
    pub(super) fn end_lasting(&self) {
        let (mut uses, mut lasting) = (self.uses.lock(), self.lasting.lock());
        uses.extend(std::mem::take(&mut *lasting).into_iter().map(|it| (it, Stamp::default())));
    }

    /// Notes that the process has code which uses files without letting the job wait or save first.
    /// Unless that is observed, this watch is not told of its uses either.
    pub fn note_compiled_code(&self, is_observed: bool) {
        self.has_compiled_code.store(true, Ordering::Relaxed);
        self.has_new_unobserved_code.store(!is_observed, Ordering::Relaxed);
    }

    pub(super) fn has_compiled_code(&self) -> bool {
        self.has_compiled_code.load(Ordering::Relaxed)
    }

    pub(super) fn take_unobserved_code(&self) -> bool {
        self.has_new_unobserved_code.swap(false, Ordering::Relaxed)
    }

    /// Protects these in place of any others.
    pub fn protect(&self, results: Results) {
        *self.results.lock() = results;
    }

    /// Whether to remove or empty what is at `path` would destroy a result of the job.
    pub fn protects(&self, path: &str) -> bool {
        let results = self.results.lock();
        if results.is_empty() || self.is_in_output(path) {
            return false;
        }
        let is_below = |kind| folders_above(path).any(|it| results.get(it) == Some(&kind));
        let is_result = |it: &_| !matches!(it, ResultKind::Exempt | ResultKind::Rewritten(_));
        let inside = format!("{path}/");
        let later = results.range::<str, _>((Bound::Included(&*inside), Bound::Unbounded));
        let below = later.take_while(|it| it.0.starts_with(&inside)).map(|it| it.1);
        results.get(path).into_iter().chain(below).any(is_result)
            || is_below(ResultKind::Tree)
            || is_below(ResultKind::Forgotten) && !results.contains_key(path)
    }

    pub(super) fn on_skipped(&self) {
        self.results.lock().retain(|_, kind| *kind != ResultKind::OfSkippedStep);
    }

    /// From now on, the folder is Stencil's own business.
    pub(super) fn add_output(&self, folder: String) {
        self.outputs.lock().push(folder);
    }

    /// Whether `path` lies in the folder of an output that this driver writes.
    pub fn is_in_output(&self, path: &str) -> bool {
        self.outputs.lock().iter().any(|folder| std::path::Path::new(path).starts_with(folder))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.uses.lock().is_empty() && !self.has_new_unobserved_code.load(Ordering::Relaxed)
    }

    pub(super) fn take(&self) -> BTreeMap<(String, FileAccess), Stamp> {
        std::mem::take(&mut self.uses.lock())
    }
}

/// Whether that use, which has yet to be made, may change the names in the path's folder.
pub(super) fn changes_names(path: &str, access: FileAccess) -> bool {
    access >= FileAccess::Update
        && std::fs::symlink_metadata(path).is_ok() == (access == FileAccess::Remove)
}
