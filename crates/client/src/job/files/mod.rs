//! Keeps the driver's uses of files in order with those of its job's tasks.
//!
//! The driver waits where it knows that it must, and where it knows nothing yet: for the first launch
//! of a kernel, for each launch of one that has changed a file, and before it uses a path that is new
//! to it or that tasks use. Elsewhere it runs ahead, and states what it has used. The controllers
//! fail the job if that turns out to have been a race, so no wait is needed for safety.

mod access;
mod descent;
mod exported;
mod exported_results;
#[cfg(any(test, fuzzing))]
#[path = "tests/fuzzing.rs"]
pub mod fuzzing;
mod held;
mod inherited;
mod known;
mod marks;
mod names;
mod notes;
mod reruns;
mod spared;
mod trail;
mod updates;
mod watch;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use stencil_model::files::{FileUse, Version};
use stencil_model::{FileNote, Iteration, KernelId, Schema, StatementId, folder_of};
use stencil_protocol::Attempt;
use stencil_protocol::client::{InputFiles, KernelFiles, Refusal, TaskUses};

pub use self::access::FileAccess;
use self::descent::Descent;
use self::known::Known;
use self::marks::Stores;
pub use self::spared::Spared;
pub use self::trail::{EarlyUses, TrailUse};
use self::updates::Updates;
pub use self::watch::FileWatch;
use self::watch::changes_names;
use crate::session::{Cause, Session};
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
    /// Closes the files that the script can no longer reach.
    pub collect_garbage: fn(),
}

impl Default for FileTools {
    fn default() -> Self {
        Self { version: |_| None, keep: |_, _| Vec::new(), marks: |_| None, collect_garbage: || () }
    }
}

#[derive(Default)]
pub(super) struct Files {
    watch: Arc<FileWatch>,
    tools: FileTools,
    known: Known,
    /// What the driver knew before it made the uses that are in `watch`.
    before_uses: Knowledge,
    /// What to state before the next block.
    notes: Vec<FileNote>,
    /// What was known when the last barrier was noted.
    ordered_until: u64,
    /// The kernels of the open block that the driver is to wait for.
    awaited: Vec<KernelId>,
    /// The kernels that this driver has launched only while it caught up. They may never have run
    /// in this job, if that was resumed from an export.
    unproven: BTreeSet<String>,
    /// What the kernels of the open block are known to do.
    in_block: KernelFiles,
    /// No later statement is known to read files, to write any, or to change one in any way.
    readers: StatementId,
    writers: StatementId,
    changers: StatementId,
    /// The files that the job has last been told are open in the script.
    held: Option<Vec<String>>,
    /// Whether a kernel that can use files has been launched: at all, and since the last wait.
    has_launched: bool,
    may_be_running: bool,
    has_skipped: bool,
    /// The place up to which tasks' uses were known when this driver loaded the job's export.
    loaded_at: u64,
    updates: Updates,
    /// The paths that the driver has waited for, each with whether it was to change it.
    waited: BTreeSet<(String, bool)>,
    /// How often each use has been stated since the last wait or restart point.
    repeats: BTreeMap<(String, FileAccess), u32>,
    /// The paths that the script has read before its resumable loop.
    read_in_set_up: BTreeSet<String>,
    /// The files of earlier drivers and their tasks that this driver has replaced or removed.
    rewritten: BTreeSet<String>,
    /// The files that the script has written last.
    last_written: VecDeque<String>,
    /// What tasks have written since the driver last looked at its own open files.
    newly_written: BTreeSet<String>,
    /// The attempt in which it last looked at those of its programs.
    programs_checked_in: Option<Attempt>,
    /// Whether the script has been free to change its inputs since the last launch.
    is_released: bool,
    /// Whether it has changed an input by other means than those that the driver is told of first.
    changes_unannounced: bool,
}

impl Files {
    pub(super) fn on_op(&self) {
        self.watch.trail.on_op();
    }

    /// Whether the script is past its start. A driver that has skipped steps may have launched nothing.
    fn has_begun(&self) -> bool {
        self.has_launched || self.has_skipped && self.known.has_uses()
    }

    fn on_task_uses(&mut self, path: &str, uses: TaskUses) {
        self.updates.on_uses(path, uses, &self.watch);
        if uses.is_read && uses.changed.is_none() {
            self.watch.exported.on_read_by_task(path);
            self.watch.trail.on_input(path, self.watch.exported.names(path));
        }
    }

    pub(super) fn on_iteration(&self, iteration: Iteration) {
        self.watch.trail.on_iteration(iteration);
    }

    pub(super) fn on_loaded(&mut self) {
        self.loaded_at = self.known.until;
    }

    pub(super) fn on_skipped(&mut self) {
        self.has_skipped = true;
    }

    pub(super) fn on_finished(&self) {
        self.watch.trail.close();
    }
}

#[derive(Clone, Copy, Default)]
struct Knowledge {
    until: u64,
    attempt: Option<Attempt>,
}

impl Job {
    /// Begins to follow the driver's files, and returns the watch to tell of them. Call it as soon as
    /// the job is open, with the paths that the process has changed, each with whether it has
    /// destroyed a file there. It may then write earlier contents to its inputs as it catches up.
    /// A process that may have changed others unobserved gives the time at which it began.
    /// `trail` is a folder that only the drivers of this job use, and all of them.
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
        if let Some(origin) = &past.origin {
            watch.exported.follow(origin.contents.description.paths_read_by_tasks(), tools.version);
            watch.exported_versions.follow(&origin.contents.description, tools.version);
        }
        let mut lost =
            changed.iter().find(|it| it.1 && watch.protects(&it.0)).map(|it| it.0.clone());
        if self.is_catching_up() {
            self.backend()?.wait_until(|session| session.has_heard())?;
            changed.iter().filter(|it| !it.1).for_each(|it| self.state_addition_to_exported(&it.0));
            if let (None, Some(time_ms)) = (&lost, unobserved_since_ms) {
                lost = self.destroyed_since(time_ms)?;
            }
        } else {
            changed.iter().for_each(|(path, _)| watch.note(path, FileAccess::Replace));
        }
        if let Some(path) = lost {
            return self.refuse(format!(
                "the script has removed or replaced `{path}`, which holds results of this job that a \
                 rerun does not write again. Clear results before the first run, and not in the \
                 script; `stencil run --name` protects them. Restore the file if you can, and run \
                 the mended script again"
            ));
        }
        if past.input_files == InputFiles::Changing {
            self.session().iter_mut().for_each(|it| it.require_saved(past.logged));
            self.backend()?.wait_until(Session::await_save)?;
        }
        self.learn_of_files();
        if let Some((folder, job)) = trail.zip(self.incarnation()) {
            let links = folder.with_extension("stores");
            let exported =
                past.origin.iter().flat_map(|it| it.contents.description.jobs()).collect();
            let stores = Stores { job: job.0, exported, find: tools.marks, links };
            let is_rerun = past.logged > StatementId::default();
            let origin = past.origin.as_ref().map(|it| &it.contents.description);
            self.files.updates = Updates::new(Descent::new(stores.clone(), origin));
            self.check_ancestors()?;
            changed.iter().for_each(|it| _ = self.files.updates.on_change_by_driver(&it.0));
            watch.trail.open(folder, stores, is_rerun, unobserved_since_ms);
            watch.trail.add_early_uses(early);
            for path in Vec::from_iter(self.files.known.paths().cloned()) {
                self.files.on_task_uses(&path, self.files.known.path(&path));
            }
        }
        for path in early.inherited(unobserved_since_ms) {
            self.check_not_outdated(path, FileAccess::Read)?;
            self.check_not_changed_later(path)?;
        }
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
        if self.files.is_released {
            self.files.watch.note_unobserved_changes();
        }
        self.state_uses()?;
        self.learn_of_files();
        let kernel = launch.kernel.id_in(self.owner)?;
        self.follow_record(Cause::NextOp)?;
        let is_repeated = self.is_repeating();
        let (files, name) = (&mut self.files, &self.structure.schema().kernel(kernel).name);
        if is_first && is_repeated {
            files.unproven.insert(name.clone());
        }
        let does = files.known.kernel(name);
        let is_awaited = !is_repeated && files.unproven.remove(name) || is_first || does.changes;
        if is_awaited {
            self.end_lasting_uses()?;
            self.note_held_files();
        }
        if is_awaited && self.files.known.has_uses() {
            self.cut_if_free(Cause::Unasked)?;
            self.note(FileNote::Barrier);
        }
        if std::mem::take(&mut self.files.is_released) {
            self.follow_record(Cause::NextOp)?;
            self.state_changed_inputs()?;
        }
        self.session().iter_mut().for_each(|it| it.announce_reader());
        let values = self.launch(launch)?;
        let files = &mut self.files;
        (files.has_launched, files.may_be_running) = (true, true);
        files.in_block.add(does);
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
            // Compiled code may change those files next, and a rollback would undo that.
            self.wait_for_tasks(Cause::Unasked)
                .and_then(|()| self.save(false, self.files.watch.has_compiled_code()))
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
        let uses = |files: &Files| {
            let is_listed = renames && files.known.path(folder_of(path)).is_read;
            let TaskUses { is_read, is_written, changed, .. } = files.known.path(path);
            (is_read || is_listed, is_written, changed.is_some())
        };
        self.learn_of_files();
        let (files, key) = (&self.files, (path.to_owned(), changes));
        let (is_read, _, is_changed) = uses(files);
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
        self.check_as_left(path, access)?;
        if self.on_cluster.is_some() {
            self.state_uses()?;
            self.check_not_outdated(path, access)?;
        }
        if access == FileAccess::Read {
            self.check_not_changed_later(path)?;
        }
        self.check_trail()?;
        // A rollback would have tasks read the path again, or put it back and write it again.
        let (is_read, is_written, is_changed) = uses(&self.files);
        self.save(is_read && changes, is_written)?;
        // It would also cut a log back, or take the tasks' files out of a folder.
        if is_changed && access != FileAccess::Add {
            self.save_changes()?;
        }
        self.check_no_repeats(path, access)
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
            self.save(self.files.changes_unannounced, false)?;
            self.save_changes()?;
        } else if !is_observed && self.files.may_be_running {
            self.cut_if_free(Cause::File)?;
            self.note(FileNote::Unobserved { known: self.files.known.until, is_lasting: false });
        }
        self.release_inputs();
        self.review_exported_results();
        if !is_observed && !self.is_repeating() {
            self.files.watch.exported.before_unobserved_program();
        }
        Ok(())
    }

    /// Call it before the script first loads compiled code that can open files. That may change what
    /// tasks have written so far, and a rollback would undo the change.
    pub fn before_compiled_code(&mut self) -> Result<()> {
        self.learn_of_files();
        let is_due = self.backend().is_ok() && self.files.known.has_writers();
        self.save(false, is_due)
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

    /// Whether a task is known to have depended on a file.
    pub fn has_readers(&mut self) -> bool {
        self.learn_of_files();
        self.files.readers > StatementId::default() || self.files.in_block.reads
    }

    /// Whether a task is known to have changed what is at this absolute path.
    pub fn is_changed_by_tasks(&mut self, path: &str) -> bool {
        self.learn_of_files();
        self.files.known.path(path).changed.is_some()
    }

    /// Like [`Job::wait`], after which the script may change input files by any means. So it also
    /// waits for a checkpoint, if a kernel that has read a file has run since the last.
    pub fn wait_for_files(&mut self) -> Result<()> {
        self.outside_loops("wait")?;
        self.wait_for_tasks(Cause::Asked)?;
        self.save(true, false)?;
        if self.files.watch.has_compiled_code() || self.holds_a_log() {
            self.save_changes()?;
        }
        self.release_inputs();
        Ok(())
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
        self.check_held_files()?;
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
                self.note_issued(KernelFiles { reads: true, ..KernelFiles::default() });
            }
        }
        Ok(())
    }

    pub(super) fn learn_of_files(&mut self) {
        for news in self.backend.as_mut().map(|it| it.take_file_news()).unwrap_or_default() {
            let end = self.backend.as_ref().map_or(0, |it| it.past().end.record);
            for (path, uses) in &news.paths {
                if uses.is_written && uses.changed >= Some(end.max(self.files.known.until)) {
                    self.files.newly_written.insert(path.clone());
                }
                self.files.on_task_uses(path, *uses);
                let left = uses.left.filter(|_| uses.changed < Some(end));
                self.files.watch.inherited.set(path, left, self.files.tools.version);
            }
            let new = self.files.known.add(news, !self.files.has_launched);
            self.files.in_block.add(if self.block.is_empty() { Default::default() } else { new });
            self.note_issued(new);
            if new.changes {
                self.files.watch.trail.on_writer();
            }
        }
        if self.files.watch.is_empty() {
            let attempt = self.session().and_then(|it| it.steady_attempt());
            self.files.before_uses = Knowledge { until: self.files.known.until, attempt };
        }
    }

    pub(super) fn on_block_issued(&mut self) {
        let does = std::mem::take(&mut self.files.in_block);
        self.note_issued(does);
    }

    /// Notes that the statements so far may do this with files.
    fn note_issued(&mut self, does: KernelFiles) {
        if does.reads || does.changes {
            let issued = self.session().map(|it| it.issued()).unwrap_or_default();
            let files = &mut self.files;
            files.readers = if does.reads { issued } else { files.readers };
            files.writers = if does.writes { issued } else { files.writers };
            files.changers = if does.changes { issued } else { files.changers };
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

    /// Waits until no launch that has read files, or that has written any, can be run again.
    fn save(&mut self, readers: bool, writers: bool) -> Result<()> {
        let ends = [(readers, self.files.readers), (writers, self.files.writers)];
        let Some((_, end)) = ends.into_iter().filter(|it| it.0).max() else { return Ok(()) };
        self.save_until(end)
    }

    /// Waits until no rollback can undo what tasks are known to have done to files, logs included.
    pub fn save_changes(&mut self) -> Result<()> {
        self.learn_of_files();
        if self.backend().is_ok() { self.save_until(self.files.changers) } else { Ok(()) }
    }

    fn save_until(&mut self, end: StatementId) -> Result<()> {
        // What an earlier driver issued is saved already, or waits for this one to catch up.
        if self.is_catching_up() && self.backend()?.past().input_files != InputFiles::Unchanged {
            return Ok(());
        }
        self.session().iter_mut().for_each(|it| it.require_saved(end));
        self.backend()?.wait_until(Session::await_save)
    }

    /// Leaves the job as it is, for a driver that has been mended.
    pub fn refuse<T>(&mut self, why: String) -> Result<T> {
        self.detach();
        Err(Refusal::Invalid(why).into())
    }
}
