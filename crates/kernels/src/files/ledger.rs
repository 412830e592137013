//! What one task has found at each path, and what it has done there.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use stencil_model::files::{FileChange, FileUse, Lineage, Prior, Undoing, Version};
use stencil_model::results::ExportedResults;
use stencil_model::{PartitionId, Task};
use stencil_paths::{Access, Answer, HASHED_BYTES_MAX, Versions};

use super::copy::is_writable;
use super::fence::AttemptCheck;
use super::marker::{Asked, Marker};
use super::overlay::Originals;
use super::rollback::is_folder;
use super::spans::{Count, OpenSpan};
use super::stores;
use super::undo::{self, Undo};

/// What a process's threads share about one job's files.
#[derive(Default)]
pub struct JobFiles {
    versions: Versions,
    /// The logs that have been opened, and are not exempt.
    logs: Mutex<BTreeSet<PathBuf>>,
    /// The folders in which libraries keep caches. They are exempt.
    caches: Mutex<BTreeSet<PathBuf>>,
    has_changes_to_undo: AtomicBool,
    /// The latest attempt for which a rollback has kept the job's kernels.
    kept_for: Mutex<Option<u32>>,
    /// Whether a rollback has given the job other kernels instead.
    is_replaced: AtomicBool,
    undo: Arc<undo::Shared>,
    /// One more than the attempt whose tasks must first undo the changes of earlier ones, or zero.
    unrestored: AtomicU64,
    exported_results: Mutex<ExportedResults>,
    marker: Marker,
}

impl JobFiles {
    pub fn begin_attempt(&self, attempt: u32, undoing: &Undoing) {
        self.undo.undoing.lock().clone_from(undoing);
        if !undoing.folders.is_empty() {
            self.unrestored.store(u64::from(attempt) + 1, Relaxed);
        }
    }

    pub fn protect_from_set_up(&self, results: &ExportedResults) {
        self.exported_results.lock().clone_from(results);
    }

    /// Whether the job's kernels can serve this next attempt, as they then will.
    pub fn survives_rollback(&self, attempt: u32) -> bool {
        let mut kept_for = self.kept_for.lock();
        *kept_for = (!self.has_changes_to_undo.load(Relaxed)).then_some(attempt);
        self.is_replaced.store(kept_for.is_none(), Relaxed);
        kept_for.is_some()
    }

    pub fn is_log(&self, path: &Path) -> bool {
        self.logs.lock().contains(path)
    }
}

/// The job of a thread's latest task, and the means to undo that task.
#[derive(Default)]
pub struct Context {
    job: Arc<JobFiles>,
    /// The one before it, whose hosts may not have ended yet.
    former: Option<Arc<JobFiles>>,
    undo: Option<Undo>,
    check: Option<AttemptCheck>,
    /// Why the task's changes may not be on disk.
    unsynced: Option<String>,
}

impl Context {
    pub fn new(check: Option<AttemptCheck>) -> Self {
        Self { check, ..Self::default() }
    }

    pub fn begin_task(&mut self, job: &Arc<JobFiles>, task: Option<(Lineage, PartitionId)>) {
        // Cloning for every task would have all the cores write to one reference count.
        if !Arc::ptr_eq(&self.job, job) {
            (self.former, self.undo) = (Some(std::mem::replace(&mut self.job, job.clone())), None);
        }
        match (&mut self.undo, task) {
            (Some(undo), Some(task)) if undo.is_unused() => (undo.lineage, undo.partition) = task,
            _ => self.undo = task.map(|it| Undo::new(it, job.undo.clone(), self.check.clone())),
        }
    }

    /// Undoes the changes of earlier attempts, unless a task of this one has seen to that.
    pub fn restore_all(&mut self) -> io::Result<()> {
        let due = self.job.unrestored.load(Relaxed);
        let Some(undo) = self.undo.as_mut().filter(|it| u64::from(it.lineage.attempt) + 1 == due)
        else {
            return Ok(());
        };
        let outcome = undo.restore_all();
        undo.fence.close_own();
        outcome.map(|()| _ = self.job.unrestored.compare_exchange(due, 0, Relaxed, Relaxed))
    }

    /// Whether an attempt may have come before the task's.
    pub fn is_replay(&self) -> bool {
        self.undo.as_ref().is_some_and(|it| it.lineage.attempt > 0)
    }

    pub fn take_unsynced(&mut self) -> Option<String> {
        self.unsynced.take()
    }

    pub fn without_undo(&self) -> Self {
        Self { job: self.job.clone(), former: None, undo: None, check: None, unsynced: None }
    }

    /// Lets a change go on, in such a way that it fails if a later attempt has come to the file.
    pub fn allow_change(&mut self, access: Access, path: &Path) -> io::Result<Answer> {
        let Some(undo) = &mut self.undo else { return Ok(Answer::Proceed) };
        // This spares `mkdir -p` a gate on every file system along its way.
        if access == Access::MakeFolder && is_there(path) {
            return Ok(Answer::Deny(libc::EEXIST));
        }
        let Some(gate) = undo.gate(path)? else { return Ok(Answer::Proceed) };
        undo.fence.confirm_if_stale(undo.lineage)?;
        // If it is closed already, the call is better diverted than left to fail.
        gate.check().map(|()| Answer::Through(gate))
    }

    /// Whether this call could destroy a result that the job's export names.
    pub fn endangers_export(&self, access: Access, path: &Path) -> bool {
        let is_removal = matches!(access, Access::Remove | Access::MoveAway);
        let (results, path) = (&self.job.exported_results, path.to_string_lossy());
        (is_removal || matches!(access, Access::Replace | Access::Update))
            && results.lock().is_at_stake(&path, is_removal, stencil_paths::size_of_data)
    }

    /// Copies such a result out of the way, if the exported set-up wrote it too. Says whether it has.
    pub fn set_result_aside(&mut self, path: &Path) -> io::Result<bool> {
        let version = self.job.exported_results.lock().of_set_up(&path.to_string_lossy());
        self.undo.as_mut().filter(|_| version.is_some()).map_or(Ok(false), |it| it.set_aside(path))
    }

    pub fn hold(&mut self, path: &Path) -> io::Result<()> {
        self.undo.iter_mut().try_for_each(|undo| undo.hold(path))
    }

    /// Whether the task's attempt is known to be over.
    pub fn is_lost(&self) -> bool {
        self.undo.as_ref().is_some_and(|it| it.fence.is_lost())
    }

    /// Asks the leader whether the task's attempt is over.
    pub fn ask_if_lost(&mut self) -> bool {
        self.undo.as_mut().is_some_and(|it| it.fence.confirm(it.lineage).is_err())
    }

    /// Keeps the kernels of a lost task from serving a later attempt. Returns false if they do already.
    pub fn retire_kernels(&self) -> bool {
        let kept_for = self.job.kept_for.lock();
        self.job.has_changes_to_undo.store(true, Relaxed);
        kept_for.is_none() || *kept_for == self.undo.as_ref().map(|it| it.lineage.attempt)
    }

    /// Whether only kernels that a rollback has replaced have opened this log.
    pub fn is_log_of_replaced(&self, path: &Path) -> bool {
        let mut jobs = [&self.job].into_iter().chain(&self.former);
        jobs.find(|it| it.is_log(path)).is_some_and(|it| it.is_replaced.load(Relaxed))
    }

    pub fn close_gates(&mut self) {
        self.undo.iter_mut().for_each(|it| it.fence.close_own());
    }

    pub fn versions(&self) -> &Versions {
        &self.job.versions
    }

    pub fn add_cache(&self, folder: &Path) {
        self.job.caches.lock().insert(folder.into());
    }

    pub fn is_in_cache(&self, path: &Path) -> bool {
        self.job.caches.lock().iter().any(|it| path.starts_with(it))
    }

    pub fn add_log(&self, path: &Path) {
        self.job.logs.lock().insert(path.into());
    }

    pub fn has_logs(&self) -> bool {
        !self.job.logs.lock().is_empty()
    }

    pub fn is_log(&self, path: &Path) -> bool {
        self.job.is_log(path)
    }
}

/// A [`FileUse`] whose task is not known yet.
pub struct Noted {
    pub path: PathBuf,
    found: Option<Version>,
    change: Option<FileChange>,
    left: Option<Version>,
    prior: Option<Prior>,
    set_up: Option<u64>,
    is_once: bool,
}

impl Noted {
    pub fn is_change(&self) -> bool {
        self.change.is_some()
    }

    /// If plain code makes the call only once, then all its copies count as the first partition's.
    pub fn of_set_up(self, key: u64, is_once: bool) -> Self {
        Self { set_up: Some(key), is_once, ..self }
    }

    pub fn by(self, task: &Task<'_>) -> FileUse {
        let Self { path, found, change, left, prior, set_up, is_once } = self;
        // Copies that each update what they have read do not add up to one call.
        let is_update = change.is_some() && matches!(found, Some(Version::Contents { .. }));
        FileUse {
            serial: task.lineage.map(|it| it.serial).unwrap_or_default(),
            kernel: task.launch.kernel,
            partition: if is_once && !is_update { PartitionId(0) } else { task.partition },
            path: path.to_string_lossy().into(),
            found,
            change,
            left,
            set_up,
            prior,
        }
    }
}

/// The most that a task has done to a path.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Effect {
    None,
    MadeFolder,
    Appended,
    Updated,
    /// Nothing that was there before can be seen any more.
    Replaced,
}

struct Entry {
    /// What was there before the task changed it.
    original: Version,
    /// Whether nothing was. A link that leads nowhere has no version either.
    was_vacant: bool,
    found: Option<Version>,
    asked: Asked,
    effect: Effect,
    /// Whether this task made the copy by which the path would be put back.
    has_made_copy: bool,
    /// Whether a call would have done more than append, even if it was sure to fail.
    was_to_be_rewritten: bool,
    prior: Option<Prior>,
    /// Whether it has added to what was there, and the note of that until it does something else.
    has_appended: bool,
    span: Option<OpenSpan>,
    count: Option<Count>,
    /// Whether it has set permissions or times.
    is_adjusted: bool,
}

#[derive(Default)]
pub struct Ledger {
    entries: BTreeMap<PathBuf, Entry>,
    /// The folder that the last call has begun to rename.
    moving: Option<PathBuf>,
    /// Whether it may have added to a log uncounted: through a process that it has started, or a
    /// descriptor that it still had open when it was stopped or fenced.
    pub has_uncounted: bool,
}

impl Ledger {
    /// Prepares for a call. The path is first put back, if an earlier attempt has changed it.
    pub fn note(
        &mut self,
        access: Access,
        path: &Path,
        context: &mut Context,
        mut originals: Option<&mut Originals>,
    ) -> io::Result<()> {
        if let Some(undo) = &mut context.undo {
            undo.restore(path)?;
            if matches!(access, Access::List | Access::MoveAway | Access::Remove) {
                undo.restore_contents(path)?;
            }
        }
        let rewrites =
            matches!(access, Access::Update | Access::Replace | Access::MoveAway | Access::Remove);
        let call = access;
        let access = if is_futile(access, path) { Access::Look } else { access };
        originals.iter_mut().for_each(|it| it.note(access, path));
        self.enter(access, path, context)?;
        if let Some(entry) = self.entries.get_mut(path) {
            entry.was_to_be_rewritten |= rewrites;
            entry.asked = entry.asked.after(call);
        }
        match (self.moving.take(), access) {
            (_, Access::MoveAway) if is_folder(path) => self.moving = Some(path.into()),
            (Some(folder), Access::Replace) => self.move_contents(&folder, path, context)?,
            _ => {}
        }
        Ok(())
    }

    fn move_contents(&mut self, from: &Path, to: &Path, context: &mut Context) -> io::Result<()> {
        for entry in from.read_dir()? {
            let name = entry?.file_name();
            let (from, to) = (from.join(&name), to.join(name));
            self.note(Access::MoveAway, &from, context, None)?;
            context.undo.iter_mut().try_for_each(|undo| undo.restore(&to))?;
            self.enter(Access::Replace, &to, context)?;
            if self.moving.take().is_some() {
                self.move_contents(&from, &to, context)?;
            }
        }
        Ok(())
    }

    fn enter(&mut self, access: Access, path: &Path, context: &mut Context) -> io::Result<()> {
        let Context { job, undo, .. } = context;
        let entry = self.entries.entry(path.into()).or_insert_with(|| {
            let original = job.versions.of(path, Access::Look);
            let entry = Entry::new(original, undo.as_mut().and_then(|it| it.prior(path)));
            Entry { was_vacant: entry.was_vacant && !is_there(path), ..entry }
        });
        let found_earlier = entry.found;
        let reads = matches!(access, Access::List | Access::Read | Access::Run | Access::MoveAway);
        let is_vague = matches!(entry.original, Version::File { .. } | Version::Folder);
        if (reads || access == Access::Update) && is_vague && entry.effect < Effect::Updated {
            // What the task has added itself is no part of what it found.
            let len = entry
                .original
                .file_len()
                .filter(|&it| entry.has_appended && it <= HASHED_BYTES_MAX);
            let start = len.and_then(|len| Versions::hash(File::open(path).ok()?.take(len)).ok());
            entry.original = start.unwrap_or_else(|| job.versions.of(path, access));
        }
        if let Some(prior) = entry.prior.as_mut().filter(|_| entry.effect == Effect::None) {
            let is_blind = matches!(access, Access::Replace | Access::MakeFolder);
            prior.version = (!is_blind).then_some(entry.original).or(prior.version);
            prior.view.take_if(|_| has_other_names(path));
        }
        if reads && entry.effect < Effect::Replaced {
            entry.found = Some(entry.original);
        } else if matches!(access, Access::Look | Access::Adjust | Access::Remove)
            && entry.effect == Effect::None
        {
            entry.found.get_or_insert(entry.original);
        }
        let effect = match access {
            Access::Look | Access::List | Access::Read | Access::Run | Access::Adjust => {
                Effect::None
            }
            Access::MakeFolder => Effect::MadeFolder,
            Access::Append => Effect::Appended,
            Access::Update => Effect::Updated,
            Access::Replace | Access::MoveAway | Access::Remove => Effect::Replaced,
        };
        let is_first_change = effect >= Effect::Appended && entry.effect < Effect::Appended;
        if let Some(undo) = undo.as_ref().filter(|_| is_first_change && !entry.has_appended) {
            let seen = (entry.original, found_earlier, entry.asked);
            job.marker.before_change((access, path), seen, undo.lineage, &job.versions);
        }
        let is_new_folder = effect == Effect::MadeFolder && entry.was_vacant;
        let begins_span = effect == Effect::Appended && entry.effect < effect;
        let adjusts = access == Access::Adjust && entry.effect < Effect::Replaced;
        let is_copied = effect >= Effect::Updated || is_new_folder;
        if let Some(undo) = undo.as_mut().filter(|_| is_copied || begins_span || adjusts) {
            job.has_changes_to_undo.store(true, Relaxed);
            if is_copied {
                // A descriptor that is still open has not told its count.
                entry.end_span(path, false);
                entry.has_made_copy |= undo.keep(path)?;
            } else if begins_span {
                entry.span = undo.begin_span(path, entry.has_appended)?;
            } else {
                undo.keep_attributes(path, entry.effect >= Effect::Appended)?;
            }
        }
        entry.has_appended |= begins_span;
        entry.is_adjusted |= access == Access::Adjust;
        if effect >= Effect::Appended && effect > entry.effect {
            undo.iter_mut().try_for_each(|undo| undo.begin_change(path))?;
        }
        entry.effect = entry.effect.max(effect);
        Ok(())
    }

    /// Notes that the task has added to a log which was open already, in case it did not say so first.
    pub fn note_addition(&mut self, path: &Path, context: &mut Context) -> io::Result<()> {
        if self.entries.get(path).is_some_and(|it| it.effect >= Effect::Appended) {
            return Ok(());
        }
        context.undo.iter_mut().try_for_each(|undo| undo.restore(path))?;
        let entry = self.entries.entry(path.into()).or_insert(Entry::new(Version::Absent, None));
        let prior = context.undo.as_mut().and_then(|it| it.prior(path));
        (entry.has_appended, entry.prior) = (true, prior.map(|it| Prior { view: None, ..it }));
        self.enter(Access::Append, path, context)
    }

    pub fn count_added(&mut self, path: &Path, len: u64, is_exact: bool) {
        if let Some(entry) = self.entries.get_mut(path) {
            let count = entry.count.get_or_insert(Count { len: 0, is_exact });
            *count =
                Count { len: count.len.saturating_add(len), is_exact: count.is_exact && is_exact };
        }
    }

    pub fn has_changes(&self) -> bool {
        self.entries.values().any(|it| it.effect >= Effect::Appended)
    }

    pub fn unchanged_paths(&self) -> Vec<PathBuf> {
        self.entries
            .iter()
            .filter(|it| it.1.effect == Effect::None)
            .map(|it| it.0.clone())
            .collect()
    }

    pub fn has_used(&self, path: &Path) -> bool {
        self.entries.contains_key(path)
    }

    /// Whether the task has read what was at the path before it.
    pub fn has_read(&self, path: &Path) -> bool {
        self.entries.get(path).is_some_and(|it| it.found.is_some_and(Version::was_read))
    }

    /// Whether the task has done more to the path than append.
    pub fn has_rewritten(&self, path: &Path) -> bool {
        self.entries.get(path).is_some_and(|it| it.effect >= Effect::Updated)
    }

    /// A path that the task has rewritten, or tried to, and whose name `message` mentions.
    pub fn rewritten_in(&self, message: &str) -> Option<&Path> {
        let is_named = |path: &Path| {
            path.file_name().is_some_and(|name| message.contains(&*name.to_string_lossy()))
        };
        let found = self.entries.iter().find(|(path, it)| it.was_to_be_rewritten && is_named(path));
        found.map(|(path, _)| &**path)
    }

    /// Puts the task's changes on disk, so that whatever covers the task covers them too.
    fn sync(&self) -> Result<(), String> {
        let mut changed = BTreeSet::new();
        for (path, entry) in &self.entries {
            let is_new = entry.was_vacant && entry.effect > Effect::None;
            if is_new && !is_there(path) {
                continue;
            }
            let has_other_name = is_new || entry.effect == Effect::Replaced;
            if has_other_name || entry.effect >= Effect::Appended {
                stencil_paths::umask::hand_over(path, stencil_paths::umask::adopted().as_ref());
            }
            if has_other_name || entry.effect >= Effect::Appended || entry.is_adjusted {
                changed.extend(path.ancestors().take(1 + usize::from(has_other_name)));
            }
        }
        changed.into_iter().rev().try_for_each(|path| {
            stencil_durable::sync_if_stored(path).map_err(|error| {
                format!(
                    "its changes to `{}` cannot be put on disk ({error}); mend that disk or free \
                     some space on it, and use `stencil retry`",
                    path.display()
                )
            })
        })
    }

    /// Compares each path with what was there before.
    pub fn finish(self, context: &mut Context) -> Vec<Noted> {
        if stores::is_on_node()
            && let Err(why) = self.sync()
        {
            context.unsynced = Some(why);
        }
        let mut all: Vec<Noted> = Vec::new();
        for (path, mut entry) in self.entries {
            entry.end_span(&path, !self.has_uncounted && !context.is_lost());
            let (found, change) = entry.outcome(&path, &context.job.versions);
            // A copy of an unchanged file could only undo what someone else does to it.
            let is_as_it_was = matches!(change, None | Some(FileChange::Temporary));
            if entry.has_made_copy && is_as_it_was && !entry.has_appended {
                context.undo.iter_mut().for_each(|undo| undo.discard(&path));
            } else if entry.effect >= Effect::Appended {
                context.undo.iter_mut().for_each(|undo| undo.end_change(&path));
            }
            let temporary = all.last().filter(|it| it.change == Some(FileChange::Temporary));
            let is_inside_temporary = temporary.is_some_and(|it| path.starts_with(&it.path));
            if (found.is_some() || change.is_some()) && !is_inside_temporary {
                let is_output = matches!(change, Some(FileChange::Written | FileChange::Removed));
                let left = (is_output && context.undo.is_some())
                    .then(|| context.job.versions.of(&path, Access::Read));
                let prior = entry.prior.map(|it| Prior {
                    view: it.view.filter(|_| change.is_none() || !has_other_names(&path)),
                    may_be_ahead: it.may_be_ahead && it.version.is_some(),
                    ..it
                });
                all.push(Noted { path, found, change, left, prior, set_up: None, is_once: false });
            }
        }
        all
    }
}

impl Entry {
    fn new(original: Version, prior: Option<Prior>) -> Self {
        Self {
            original,
            was_vacant: original == Version::Absent,
            found: None,
            asked: Asked::Never,
            effect: Effect::None,
            has_made_copy: false,
            was_to_be_rewritten: false,
            prior,
            has_appended: false,
            span: None,
            count: None,
            is_adjusted: false,
        }
    }

    fn end_span(&mut self, path: &Path, has_heard_all: bool) {
        let Count { len, is_exact } = self.count.unwrap_or_default();
        if let Some(span) = self.span.take() {
            span.end(path, Count { len, is_exact: is_exact && has_heard_all });
        }
    }

    fn outcome(&self, path: &Path, versions: &Versions) -> (Option<Version>, Option<FileChange>) {
        // Whether a shared folder or log exists yet, and how long that is, depends on other tasks.
        let if_read = self
            .found
            .filter(|it| !matches!(it, Version::Absent | Version::Folder | Version::File { .. }));
        match self.effect {
            Effect::None => (self.found, None),
            Effect::MadeFolder => (if_read, Some(FileChange::MadeFolder)),
            Effect::Appended => {
                let len = versions.of(path, Access::Look).file_len();
                (if_read, len.map(|len| FileChange::Appended { len }))
            }
            Effect::Updated
                if !self.has_appended && versions.of(path, Access::Read) == self.original =>
            {
                (self.found, None)
            }
            _ if is_there(path) => (self.found, Some(FileChange::Written)),
            _ if self.was_vacant => (None, Some(FileChange::Temporary)),
            _ => (self.found, Some(FileChange::Removed)),
        }
    }
}

/// Whether the call is sure to fail, and so shows only that nothing is there.
fn is_futile(access: Access, path: &Path) -> bool {
    match access {
        Access::MoveAway | Access::Remove | Access::Adjust => !is_there(path),
        Access::Replace => !is_there(path) && !path.parent().is_some_and(is_writable),
        _ => false,
    }
}

fn is_there(path: &Path) -> bool {
    path.symlink_metadata().is_ok()
}

fn has_other_names(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|it| it.is_symlink() || (it.is_file() && it.nlink() > 1))
}
