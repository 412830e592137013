//! Keeps the driver's uses of files in order with those of its job's tasks.
//!
//! The driver waits where it knows that it must, and where it knows nothing yet: for the first launch
//! of a kernel, for each launch of one that has changed a file, and before it uses a path that is new
//! to it or that tasks use. Elsewhere it runs ahead, and states what it has used. The controllers
//! fail the job if that turns out to have been a race, so no wait is needed for safety.

mod access;
mod known;
mod marks;
mod names;
mod notes;
mod reruns;
mod rule;
mod spared;
mod trail;
mod watch;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use stencil_model::files::{Breach, FileUse, Version};
use stencil_model::{FileNote, Iteration, KernelId, Schema, StatementId, folder_of};
use stencil_paths::notes::{LOG, OF_SCRIPT, READ};
use stencil_protocol::client::{Refusal, TaskUses};

pub use self::access::FileAccess;
use self::access::Stamp;
use self::known::Known;
use self::marks::Stores;
pub use self::spared::Spared;
pub use self::trail::{EarlyUses, TrailUse};
pub use self::watch::FileWatch;
use self::watch::changes_names;
use crate::session::Cause;
use crate::{Error, Job, Launch, Result, Value};

/// While no task has used a file, the driver waits before it uses only this many new paths.
const FRUITLESS_WAITS_MAX: usize = 16;
/// Bounds the sets of paths that only save work.
const REMEMBERED_MAX: usize = 4096;

/// What a job needs from the crates that know about files.
#[derive(Clone, Copy)]
pub struct FileTools {
    /// The version that a task which read this path would report. `None` for a folder.
    pub version: fn(&str) -> Option<Version>,
    /// The pieces to ship so that set-up calls can be repeated with the files that they have used.
    pub keep: fn(&[FileUse], &Schema) -> Vec<Vec<u8>>,
    /// The user's own folder, on the same file system, for marks of the files in this folder.
    pub marks: fn(&Path) -> Option<PathBuf>,
}

impl Default for FileTools {
    fn default() -> Self {
        Self { version: |_| None, keep: |_, _| Vec::new(), marks: |_| None }
    }
}

#[derive(Default)]
pub(super) struct Files {
    watch: Arc<FileWatch>,
    tools: FileTools,
    known: Known,
    /// The place up to which the driver knew of tasks' uses before it made those that are in `watch`.
    known_before_uses: u64,
    stores: Option<Stores>,
    /// What to state before the next block.
    notes: Vec<FileNote>,
    /// What was known when the last barrier was noted.
    ordered_until: u64,
    /// The kernels of the open block that the driver is to wait for.
    awaited: Vec<KernelId>,
    /// The kernels that this driver has launched only while it caught up. They may never have run
    /// in this job, if that was resumed from an export.
    unproven: BTreeSet<String>,
    /// Whether a kernel that can use files has been launched: at all, and since the last wait.
    has_launched: bool,
    may_be_running: bool,
    has_skipped: bool,
    /// The paths that the driver has waited for, each with whether it was to change it.
    waited: BTreeSet<(String, bool)>,
    /// How often each use has been stated since the last wait or restart point.
    repeats: BTreeMap<(String, FileAccess), u32>,
    /// The paths that the script has read before its resumable loop.
    read_in_set_up: BTreeSet<String>,
    /// The files that the script has written last, each as it was when its version was stated, unless
    /// that has been taken back.
    last_written: VecDeque<(String, Option<Stamp>)>,
    /// Whether it may have changed those unobserved since the last launch.
    is_released: bool,
}

impl Files {
    pub(super) fn on_op(&self) {
        self.watch.trail.on_op();
    }

    /// Whether the script is past its start. A driver that has skipped steps may have launched nothing.
    fn has_begun(&self) -> bool {
        self.has_launched || self.has_skipped && self.known.has_uses()
    }

    pub(super) fn on_iteration(&self, iteration: Iteration) {
        self.watch.trail.on_iteration(iteration);
        self.watch
            .end_step()
            .inspect(|it| _ = self.watch.rule.lock().on_breach(Breach::Updates, it));
        let logs = std::mem::take(&mut self.watch.rule.lock().short_logs);
        for log in logs.into_iter().filter(|it| Path::new(it).is_file()) {
            match stencil_paths::notes::check_log(log.as_ref()) {
                Ok(is_final) => {
                    self.watch.rule.lock().short_logs.extend((!is_final).then_some(log))
                }
                Err(why) => _ = self.watch.rule.lock().broken.insert(format!("the script {why}")),
            }
        }
    }

    /// Lets tasks know what the script has read or added to, so that none replaces it.
    fn tell_tasks_of_reads(&self) {
        let untold = std::mem::take(&mut self.watch.rule.lock().untold);
        let place = [self.known.until.saturating_sub(1), u64::MAX, OF_SCRIPT];
        for (kind, path) in untold.iter().filter(|it| it.0 == READ || Path::new(&it.1).is_file()) {
            let note = self.stores.as_ref().and_then(|it| it.prepare(kind, path));
            note.inspect(|it| _ = it.set(&place));
        }
    }

    pub(super) fn on_skipped(&mut self) {
        self.has_skipped = true;
    }

    pub(super) fn on_finished(&self) {
        self.watch.trail.close();
    }
}

impl Job {
    /// Begins to follow the driver's files, and returns the watch to tell of them. Call it as soon as
    /// the job is open, with the paths that the process has changed, each with whether it has
    /// destroyed a file there.
    /// A process that may have changed others unobserved gives the time at which it began.
    /// `trail` is a path that only the drivers of this job use, and all of them.
    pub fn watch_files(
        &mut self,
        tools: FileTools,
        changed: &[(String, bool)],
        unobserved_since_ms: Option<u64>,
        early: &EarlyUses,
        trail: Option<PathBuf>,
    ) -> Result<Arc<FileWatch>> {
        let (past, watch) = (self.backend()?.past(), self.files.watch.clone());
        self.files.tools = tools;
        self.files.known.unobserved_since_ms = unobserved_since_ms;
        watch.protect(past.results.clone());
        if let Some((path, _)) =
            changed.iter().find(|it| it.1 && watch.has_lost_exported(&it.0, tools))
        {
            return self.refuse(format!(
                "the script has removed or replaced `{path}`, which held results from before the \
                 export. Clear results before the first run, and not in the script; `stencil run \
                 --resume-from` protects them. Restore the file if you can, and run the mended \
                 script again"
            ));
        }
        let mut lost =
            changed.iter().find(|it| it.1 && watch.protects(&it.0)).map(|it| it.0.clone());
        if self.is_catching_up() {
            self.backend()?.wait_until(|session| session.has_heard())?;
            if let (None, Some(time_ms)) = (&lost, unobserved_since_ms) {
                lost = self.destroyed_since(time_ms)?;
            }
        } else {
            changed.iter().for_each(|(path, _)| watch.add(path, FileAccess::Replace));
        }
        if let Some(path) = lost {
            return self.refuse(format!(
                "the script has removed or replaced `{path}`, which holds results of this job that a \
                 rerun does not write again. Clear results before the first run, and not in the \
                 script; `stencil run --name` protects them. Restore the file if you can, and run \
                 the mended script again"
            ));
        }
        watch.rule.lock().is_catching_up = self.is_catching_up();
        watch.rule.lock().is_rerun = self.is_catching_up();
        if let Some((folder, job)) = trail.zip(self.incarnation()) {
            let exported =
                past.origin.as_ref().and_then(|it| it.contents.description.jobs().next());
            let links = folder.with_extension("stores");
            let stores = Stores { job: job.0, exported, find: Some(tools.marks), links };
            // A mended script may no longer read those files.
            [READ, LOG].into_iter().for_each(|kind| stores.clear(kind));
            watch.trail.open(stores.clone(), past.logged > StatementId::default());
            self.files.stores = Some(stores);
        }
        watch.rule.lock().unheard_since_ms = early.unheard_since_ms;
        for &(ref path, how, found) in &early.uses {
            if let TrailUse::Of(access) = how {
                watch.rule.lock().denial(path, access, found);
            }
            let is_unheard =
                unobserved_since_ms.is_some() && watch.rule.lock().is_unheard(path, found);
            if is_unheard && how == TrailUse::Of(FileAccess::Read) {
                watch.trail.on_unheard_contents(path, (tools.version)(path));
            }
            watch.follow(path, how, found);
        }
        self.check_rule()?;
        self.learn_of_files();
        self.check_trail().map(|()| watch)
    }

    /// The files that tasks left last, and that are not there.
    pub fn missing_results(&mut self) -> Result<Vec<String>> {
        let find = |job: &mut Self| {
            job.learn_of_files();
            let Files { known, watch, .. } = &job.files;
            Vec::from_iter(known.missing().filter(|path| watch.protects(path)).cloned())
        };
        if !find(self).is_empty() {
            self.backend()?.wait_until(|session| session.is_idle())?;
        }
        Ok(find(self))
    }

    /// A result that has been destroyed since that time, and not by a task.
    fn destroyed_since(&mut self, time_ms: u64) -> Result<Option<String>> {
        let find = |job: &mut Self| {
            job.learn_of_files();
            let Files { known, watch, .. } = &job.files;
            known.destroyed_since(time_ms).find(|path| watch.protects(path)).cloned()
        };
        if find(self).is_none() {
            return Ok(None);
        }
        self.backend()?.wait_until(|session| session.is_idle())?;
        Ok(find(self))
    }

    /// Like [`Job::launch`], for a kernel that can use files. Call [`Job::wait_for_writers`] next.
    /// `is_first` says that this driver has not launched the kernel's code before.
    pub fn launch_with_files(&mut self, launch: &Launch, is_first: bool) -> Result<Vec<Value>> {
        self.state_uses()?;
        self.learn_of_files();
        let kernel = launch.kernel.id_in(self.owner)?;
        self.follow_record(Cause::NextOp)?;
        let is_repeated = self.is_repeating();
        let (files, name) = (&mut self.files, &self.structure.schema().kernel(kernel).name);
        if is_first && is_repeated {
            files.unproven.insert(name.clone());
        }
        let changes = files.known.kernel(name).changes;
        let is_awaited = !is_repeated && files.unproven.remove(name) || is_first || changes;
        if is_awaited {
            self.end_lasting_uses()?;
        }
        if is_awaited && self.files.known.has_uses() {
            self.cut_if_free(Cause::Unasked)?;
            self.note(FileNote::Barrier);
        }
        if std::mem::take(&mut self.files.is_released) || is_awaited {
            self.take_back_versions();
        }
        self.files.tell_tasks_of_reads();
        let values = self.launch(launch)?;
        let files = &mut self.files;
        (files.has_launched, files.may_be_running) = (true, true);
        files.awaited.extend(is_awaited.then_some(kernel));
        Ok(values)
    }

    fn is_repeating(&self) -> bool {
        self.on_cluster.is_some() && self.session().is_some_and(|it| it.has_entries_ahead())
    }

    /// Waits for the launches that may write files, unless a loop is open. The reference run runs
    /// every launch here. If the job has failed, the next call says so.
    pub fn wait_for_writers(&mut self) -> Result<()> {
        let outcome = if self.block.is_in_loop() {
            Ok(())
        } else if !self.files.awaited.is_empty() {
            self.wait_for_tasks(Cause::Unasked)
        } else if self.id().is_none() {
            self.cut_if_free(Cause::Unasked)
        } else {
            Ok(())
        };
        if let Err(Error::Failed(_)) = outcome { Ok(()) } else { outcome }
    }

    /// Call it on the driver's thread before the script uses an absolute path, and before the watch
    /// is told of that. It waits if tasks may use the path too.
    pub fn before_file_use(&mut self, path: &str, access: FileAccess) -> Result<()> {
        let is_free = self.backend().is_ok() && !self.block.is_in_loop();
        if !is_free || self.files.watch.is_in_output(path) {
            return Ok(());
        }
        let (changes, renames) = (access >= FileAccess::Add, changes_names(path, access));
        self.learn_of_files();
        let (files, key) = (&self.files, (path.to_owned(), changes));
        let TaskUses { is_read, changed, .. } = files.known.path(path);
        let is_read = is_read || renames && files.known.path(folder_of(path)).is_read;
        let is_changed = changed.is_some();
        let is_new = !files.waited.contains(&key)
            && (files.known.has_uses() || files.waited.len() < FRUITLESS_WAITS_MAX);
        if files.may_be_running && (is_new || is_changed || is_read && access >= FileAccess::Update)
        {
            self.wait_for_tasks(Cause::File)?;
            self.files.waited.insert(key);
            if self.files.waited.len() > REMEMBERED_MAX || self.on_cluster.is_some() {
                self.files.waited.clear();
            }
        } else {
            self.follow_record(Cause::File)?;
        }
        self.review_exported_results();
        if self.on_cluster.is_some() {
            self.state_uses()?;
            self.check_not_outdated(path, access)?;
        }
        self.check_trail()
    }

    /// Call it before the script starts a program, which may use any file.
    pub fn before_program(&mut self, is_observed: bool) -> Result<()> {
        if self.backend().is_err() {
            return Ok(());
        }
        self.learn_of_files();
        if !is_observed && self.files.has_begun() {
            let is_repeated = self.files.watch.trail.before_unobserved_program();
            self.check_observed("starts a program", is_repeated)?;
        }
        if self.files.known.has_uses() && !self.block.is_in_loop() {
            // With no task left to run, a job that lacks machines must not hold the script up.
            if self.files.may_be_running || !self.files.has_launched || self.is_catching_up() {
                self.wait_for_tasks(Cause::File)?;
            }
        } else if !is_observed && self.files.may_be_running {
            self.cut_if_free(Cause::File)?;
            self.note(FileNote::Unobserved { known: self.files.known.until, is_lasting: false });
        }
        self.review_exported_results();
        if !is_observed {
            self.files.is_released = true;
            self.files.watch.expect_unheard_drafts();
        }
        Ok(())
    }

    /// Notes that this driver is about to write an output in the folder at this absolute path.
    pub fn note_output(&mut self, folder: String) {
        self.files.watch.add_output(folder.clone());
        self.files.notes.push(FileNote::Output(folder));
    }

    /// Notes that the next restart point holds the file at this absolute path.
    pub fn note_restorable(&mut self, path: String) -> Result<()> {
        self.end_lasting_uses().map(|()| self.note(FileNote::Restorable(path)))
    }

    /// The paths that earlier drivers' tasks have used, and those that hold the job's results.
    pub fn known_paths(&mut self) -> Vec<String> {
        self.learn_of_files();
        let past = self.backend.as_ref().map(|it| it.past()).unwrap_or_default();
        past.results.keys().chain(self.files.known.paths()).cloned().collect()
    }

    /// Whether a task is known to have read or listed what is at this absolute path.
    pub fn is_read_by_tasks(&mut self, path: &str) -> bool {
        self.learn_of_files();
        self.files.known.path(path).is_read
    }

    /// Whether a task is known to have changed what is at this absolute path.
    pub fn is_changed_by_tasks(&mut self, path: &str) -> bool {
        self.learn_of_files();
        self.files.known.path(path).changed.is_some()
    }

    /// Like [`Job::wait`], after which the script may use the files that tasks have written.
    pub fn wait_for_files(&mut self) -> Result<()> {
        self.outside_loops("wait")?;
        self.files.is_released = true;
        self.wait_for_tasks(Cause::Asked)
    }

    pub(super) fn wait_for_tasks(&mut self, cause: Cause) -> Result<()> {
        self.state_uses()?;
        self.cut_if_free(cause)?;
        self.issue_file_notes()?;
        self.backend()?.wait()?;
        if self.files.known.has_uses() {
            // The tasks of an earlier driver may still be using them.
            self.backend()?.wait_until(|session| session.is_idle())?;
        }
        self.files.awaited.clear();
        self.on_tasks_done()
    }

    /// Notes that every task so far has run.
    pub(super) fn on_tasks_done(&mut self) -> Result<()> {
        self.end_lasting_uses()?;
        self.learn_of_files();
        self.review_exported_results();
        let files = &mut self.files;
        files.may_be_running = false;
        if std::mem::replace(&mut files.ordered_until, files.known.until) < files.known.until {
            self.note(FileNote::Barrier);
        }
        if !self.is_catching_up()
            && let Some(uses) = self.files.known.take_set_ups()
        {
            for piece in (self.files.tools.keep)(uses, self.structure.schema()) {
                self.ship(piece)?;
            }
        }
        Ok(())
    }

    pub(super) fn learn_of_files(&mut self) {
        for news in self.backend.as_mut().map(|it| it.take_file_news()).unwrap_or_default() {
            news.paths
                .iter()
                .for_each(|(path, uses)| self.files.watch.rule.lock().on_task_uses(path, *uses));
            self.files.known.add(news);
        }
        if self.files.watch.is_empty() {
            self.files.known_before_uses = self.files.known.until;
        }
    }

    /// Lets the script change the files that it has now caught up with.
    pub(super) fn review_results(&mut self, has_skipped: bool) {
        self.review_exported_results();
        if !self.is_catching_up() {
            self.files.watch.release_results();
        } else if has_skipped {
            self.files.watch.on_skipped();
        }
    }

    /// The same for the results that its export names.
    pub(super) fn review_exported_results(&self) {
        if self.origin().is_some() && !self.is_behind_export() {
            self.files.watch.release_exported_results();
        }
    }

    /// Leaves the job as it is, for a driver that has been mended.
    pub fn refuse<T>(&mut self, why: String) -> Result<T> {
        self.detach();
        Err(Refusal::Invalid(why).into())
    }
}
