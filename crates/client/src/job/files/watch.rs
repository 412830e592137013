//! The way by which any thread tells a job of the files that its driver's process uses.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use stencil_model::results::{ExportedResults, is_dated};
use stencil_model::{DriverUse, folder_of};
use stencil_protocol::client::{ResultKind, Results, folders_above};

use super::access::{FileAccess, Found, Stamp};
use super::rule::Rule;
use super::trail::{Trail, TrailUse};

/// The uses that a job has yet to take, and the files that it protects.
#[derive(Debug, Default)]
pub struct FileWatch {
    /// Each update has the file's stamp from before it.
    uses: Mutex<BTreeMap<(String, FileAccess), Stamp>>,
    /// The uses that the job expects to be repeated, and need not be told of.
    lasting: Mutex<BTreeSet<(String, FileAccess)>>,
    results: Mutex<Results>,
    outputs: Mutex<BTreeMap<String, ()>>,
    has_unobserved_code: AtomicBool,
    has_new_unobserved_code: AtomicBool,
    exported_results: Mutex<ExportedResults>,
    pub(super) rule: Mutex<Rule>,
    pub(super) trail: Trail,
}

impl FileWatch {
    /// Notes a use of an absolute path for the ledger.
    pub(super) fn add(&self, path: &str, access: FileAccess) {
        if self.is_in_output(path) {
            return;
        }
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

    /// Notes a use of an absolute path. Call it before the use is made.
    pub fn note(&self, path: &str, how: TrailUse) {
        if self.is_in_output(path) {
            return;
        }
        if !self.is_of_output(path) {
            self.follow(path, how, Found::at(path));
        }
        match how {
            TrailUse::Of(access) => self.add(path, access),
            TrailUse::Opening => self.add(path, FileAccess::Update),
            _ => {}
        }
    }

    /// Notes a use for the rule and for reruns.
    pub(super) fn follow(&self, path: &str, how: TrailUse, found: Found) {
        self.trail.before_use(path, how, found);
        let mut rule = self.rule.lock();
        match how {
            TrailUse::Of(access) => rule.note(path, access, found),
            TrailUse::Opening => rule.on_opened(path, found),
            TrailUse::Creation => rule.on_creation(path),
            TrailUse::Move => rule.before_move(path, found),
            TrailUse::Question if self.trail.moment() > 0 && !Path::new(path).exists() => {
                rule.on_question(path)
            }
            TrailUse::Listing if self.trail.moment() > 0 => rule.on_question(path),
            _ => {}
        }
    }

    /// Why the rule for files forbids this use, if it does. The job then goes no further.
    pub fn denial(&self, path: &str, access: FileAccess) -> Option<String> {
        let is_own = access == FileAccess::Look || self.is_of_output(path);
        (!is_own).then(|| self.rule.lock().denial(path, access, Found::at(path)))?
    }

    /// Whether the script has read, missed or listed `path`, which no task may then change.
    pub fn has_read(&self, path: &str) -> bool {
        let rule = self.rule.lock();
        rule.has_read(path) || rule.has_asked(path)
    }

    /// Call it before a program starts whose uses are not shown.
    pub(super) fn expect_unheard_drafts(&self) {
        // Files are stamped by a clock that stands still for up to 20 ms.
        let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        self.rule.lock().unheard_since_ms.get_or_insert(now - 20);
    }

    /// Ends a step. Returns a file that the script has opened again to update it, and still has open.
    pub(super) fn end_step(&self) -> Option<String> {
        let updated = self.rule.lock().end_step();
        if self.has_unobserved_code.load(Ordering::Relaxed) {
            self.expect_unheard_drafts();
        }
        updated.first().inspect(|_| stencil_paths::Reading::close_unneeded())?;
        let links = std::fs::read_dir("/proc/self/fd").ok()?.flatten().map(|it| it.path());
        let can_write =
            |it: &PathBuf| it.symlink_metadata().is_ok_and(|it| !it.permissions().readonly());
        let open = BTreeSet::from_iter(links.filter(can_write).flat_map(std::fs::read_link));
        updated.into_iter().find(|it| open.contains(Path::new(it)))
    }

    /// Notes that the script has made a folder or removed a name, or has failed to since that was
    /// done already. Returns whether an earlier driver did so at this moment.
    pub fn after_naming(&self, path: &str, is_made: bool, has_failed: bool) -> bool {
        !self.is_in_output(path) && self.trail.after_naming(path, is_made, has_failed)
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

    /// Notes that the process has code which uses files, and of whose uses this watch is not told.
    pub fn note_unobserved_code(&self) {
        self.has_unobserved_code.store(true, Ordering::Relaxed);
        self.has_new_unobserved_code.store(true, Ordering::Relaxed);
        self.expect_unheard_drafts();
    }

    pub(super) fn take_unobserved_code(&self) -> bool {
        self.has_new_unobserved_code.swap(false, Ordering::Relaxed)
    }

    /// Whether the driver has yet to end an iteration.
    pub fn is_in_set_up(&self) -> bool {
        self.trail.is_in_first_iteration()
    }

    /// Protects these in place of any others.
    pub fn protect(&self, results: Results) {
        let exported = results.iter().filter_map(|(path, kind)| match *kind {
            ResultKind::Exported(maker) => Some((path.clone(), maker)),
            _ => None,
        });
        *self.exported_results.lock() = exported.collect();
        *self.results.lock() = results;
    }

    pub(super) fn release_results(&self) {
        self.results.lock().clear();
        self.rule.lock().is_catching_up = false;
    }

    pub(super) fn release_exported_results(&self) {
        *self.exported_results.lock() = ExportedResults::default();
    }

    /// Whether this use could destroy a result from before the job's export.
    pub fn endangers_export(&self, path: &str, access: FileAccess) -> bool {
        let is_removal = access == FileAccess::Remove;
        (is_removal || matches!(access, FileAccess::Update | FileAccess::Replace))
            && self.exported_results.lock().is_at_stake(
                path,
                is_removal,
                stencil_paths::size_of_data,
            )
            && !self.is_of_output(path)
    }

    /// Whether a file that has been destroyed at `path` was such a result.
    pub(super) fn has_lost_exported(&self, path: &str, tools: super::FileTools) -> bool {
        self.exported_results.lock().is_lost(path, tools.version)
    }

    /// Whether to remove or empty what is at `path` would destroy a result of the job.
    pub fn protects(&self, path: &str) -> bool {
        let results = self.results.lock();
        if results.is_empty() || self.is_of_output(path) {
            return false;
        }
        let is_below = |kind| folders_above(path).any(|it| results.get(it) == Some(&kind));
        let is_result = |it: &_| {
            !matches!(it, ResultKind::Exempt | ResultKind::Rewritten(_) | ResultKind::Exported(_))
        };
        let inside = format!("{path}/");
        let later = results.range::<str, _>((Bound::Included(&*inside), Bound::Unbounded));
        let below = later.take_while(|it| it.0.starts_with(&inside)).map(|it| it.1);
        results.get(path).into_iter().chain(below).any(is_result)
            || is_below(ResultKind::Tree)
            || is_dated(&results, path, &ResultKind::Tree)
            || is_below(ResultKind::Forgotten) && !results.contains_key(path)
    }

    /// Whether it is a result of a task that `path` exists, or that it does not.
    pub fn is_settled_by_task(&self, path: &str) -> bool {
        self.results.lock().get(path) == Some(&ResultKind::OfTask)
    }

    pub(super) fn on_skipped(&self) {
        self.results.lock().retain(|_, kind| *kind != ResultKind::OfSkippedStep);
    }

    /// From now on, the folder is Stencil's own business.
    pub(super) fn add_output(&self, folder: String) {
        self.outputs.lock().insert(folder, ());
    }

    /// Whether `path` lies in the folder of an output that this driver writes.
    pub fn is_in_output(&self, path: &str) -> bool {
        self.outputs.lock().keys().any(|folder| Path::new(path).starts_with(folder))
    }

    /// The same, or else whether it is a file of one that is split by dates.
    fn is_of_output(&self, path: &str) -> bool {
        self.is_in_output(path) || is_dated(&self.outputs.lock(), path, &())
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
