//! What one task has found at each path, and what it has done there.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use stencil_model::files::{FileChange, FileUse, Lineage, Version};
use stencil_model::{PartitionId, Task};
use stencil_paths::{Access, Answer, Versions};

use super::copy::is_writable;
use super::fence::AttemptCheck;
use super::overlay::Originals;
use super::undo::Undo;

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
}

impl JobFiles {
    /// Whether the job's kernels can serve this next attempt, as they then will.
    pub fn survives_rollback(&self, attempt: u32) -> bool {
        let mut kept_for = self.kept_for.lock();
        *kept_for = (!self.has_changes_to_undo.load(Relaxed)).then_some(attempt);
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
    undo: Option<Undo>,
    check: Option<AttemptCheck>,
}

impl Context {
    pub fn new(check: Option<AttemptCheck>) -> Self {
        Self { check, ..Self::default() }
    }

    pub fn begin_task(&mut self, job: &Arc<JobFiles>, lineage: Option<Lineage>) {
        // Cloning for every task would have all the cores write to one reference count.
        if !Arc::ptr_eq(&self.job, job) {
            self.job = job.clone();
        }
        match (&mut self.undo, lineage) {
            (Some(undo), Some(lineage)) if undo.is_unused() => undo.lineage = lineage,
            _ => self.undo = lineage.map(|it| Undo::new(it, self.check.clone())),
        }
    }

    pub fn without_undo(&self) -> Self {
        Self { job: self.job.clone(), undo: None, check: None }
    }

    /// Lets a change go on, in such a way that it fails if a later attempt has come to the file.
    pub fn allow_change(&mut self, access: Access, path: &Path) -> io::Result<Answer> {
        let Some(undo) = &mut self.undo else { return Ok(Answer::Proceed) };
        // This spares `mkdir -p` a gate on every file system along its way.
        if access == Access::MakeFolder && is_there(path) {
            return Ok(Answer::Deny(libc::EEXIST));
        }
        let Some(gate) = undo.gate(path)? else { return Ok(Answer::Proceed) };
        // If it is closed already, the call is better diverted than left to fail.
        gate.check().map(|()| Answer::Through(gate))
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
        let Self { path, found, change, left, set_up, is_once } = self;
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
    found: Option<Version>,
    effect: Effect,
    /// Whether this task made the copy by which the path would be put back.
    has_made_copy: bool,
    /// Whether a call would have done more than append, even if it was sure to fail.
    was_to_be_rewritten: bool,
}

#[derive(Default)]
pub struct Ledger {
    entries: BTreeMap<PathBuf, Entry>,
    /// The folder that the last call has begun to rename.
    moving: Option<PathBuf>,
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
        let access = if is_futile(access, path) { Access::Look } else { access };
        originals.iter_mut().for_each(|it| it.note(access, path));
        self.enter(access, path, context)?;
        self.entries.get_mut(path).into_iter().for_each(|it| it.was_to_be_rewritten |= rewrites);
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
            Entry {
                original,
                found: None,
                effect: Effect::None,
                has_made_copy: false,
                was_to_be_rewritten: false,
            }
        });
        let reads = matches!(access, Access::List | Access::Read | Access::Run | Access::MoveAway);
        let is_vague = matches!(entry.original, Version::File { .. } | Version::Folder);
        if (reads || access == Access::Update) && is_vague && entry.effect < Effect::Updated {
            entry.original = job.versions.of(path, access);
        }
        if reads && entry.effect < Effect::Replaced {
            entry.found = Some(entry.original);
        } else if matches!(access, Access::Look | Access::Remove) && entry.effect == Effect::None {
            entry.found.get_or_insert(entry.original);
        }
        let effect = match access {
            Access::Look | Access::List | Access::Read | Access::Run => Effect::None,
            Access::MakeFolder => Effect::MadeFolder,
            Access::Append => Effect::Appended,
            Access::Update => Effect::Updated,
            Access::Replace | Access::MoveAway | Access::Remove => Effect::Replaced,
        };
        let is_new_folder = effect == Effect::MadeFolder && entry.original == Version::Absent;
        if let Some(undo) = undo.as_mut().filter(|_| effect >= Effect::Updated || is_new_folder) {
            job.has_changes_to_undo.store(true, Relaxed);
            entry.has_made_copy |= undo.keep(path)?;
            if access == Access::MoveAway {
                undo.note_renaming(path);
            }
        }
        if effect >= Effect::Appended && effect > entry.effect {
            undo.iter_mut().try_for_each(|undo| undo.begin_change(path))?;
        }
        entry.effect = entry.effect.max(effect);
        Ok(())
    }

    /// Notes that the task has added to a log which was open already.
    pub fn note_addition(&mut self, path: &Path) {
        let (original, effect) = (Version::Absent, Effect::Appended);
        let new = Entry {
            original,
            found: None,
            effect,
            has_made_copy: false,
            was_to_be_rewritten: false,
        };
        let entry = self.entries.entry(path.into()).or_insert(new);
        entry.effect = entry.effect.max(effect);
    }

    pub fn has_changes(&self) -> bool {
        self.entries.values().any(|it| it.effect >= Effect::Appended)
    }

    pub fn has_used(&self, path: &Path) -> bool {
        self.entries.contains_key(path)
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

    /// Compares each path with what was there before.
    pub fn finish(self, context: &mut Context) -> Vec<Noted> {
        let mut all: Vec<Noted> = Vec::new();
        for (path, entry) in self.entries {
            let (found, change) = entry.outcome(&path, &context.job.versions);
            // A copy of an unchanged file could only undo what someone else does to it.
            if entry.has_made_copy && matches!(change, None | Some(FileChange::Temporary)) {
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
                all.push(Noted { path, found, change, left, set_up: None, is_once: false });
            }
        }
        all
    }
}

impl Entry {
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
            Effect::Updated if versions.of(path, Access::Read) == self.original => {
                (self.found, None)
            }
            _ if is_there(path) => (self.found, Some(FileChange::Written)),
            _ if self.original == Version::Absent => (None, Some(FileChange::Temporary)),
            _ => (self.found, Some(FileChange::Removed)),
        }
    }
}

/// Whether the call is sure to fail, and so shows only that nothing is there.
fn is_futile(access: Access, path: &Path) -> bool {
    match access {
        Access::MoveAway | Access::Remove => !is_there(path),
        Access::Replace => !is_there(path) && !path.parent().is_some_and(is_writable),
        _ => false,
    }
}

fn is_there(path: &Path) -> bool {
    path.symlink_metadata().is_ok()
}

fn is_folder(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|it| it.is_dir())
}
