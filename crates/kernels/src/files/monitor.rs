//! Answers the calls of one thread's tasks, and judges each task as it ends.
#![allow(unsafe_code)]

use std::collections::BTreeSet;
use std::mem::take;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use stencil_forensics::tripwire;
use stencil_model::files::Lineage;
use stencil_model::results::is_past_set_up;
use stencil_model::{KernelError, PartitionId, Schema};
use stencil_paths::{Access, Answer, Call, Notice};

use super::copy::is_writable;
use super::fence::AttemptCheck;
use super::kept::KeptFiles;
use super::ledger::{Context, JobFiles, Ledger, Noted};
use super::overlay::{Originals, Overlay};
use super::programs::Programs;
use super::refusal::naming;
use super::repeat::Repeat;
use super::request::FileRequest;
use super::stores;

/// A program whose output has been read may need a moment more to exit.
const EXIT_TIME_MAX: Duration = Duration::from_secs(2);

/// Why a set-up call is made.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Occasion {
    /// The task is the call's own launch.
    Launch,
    /// A copy of a library needs it. That repeats it, if the job has kept its files.
    Copy,
    /// A host repeats what the driver has called.
    Host,
}

/// A set-up call that is in progress.
struct SetUp {
    key: u64,
    occasion: Occasion,
    /// What it uses, unless the job has that already.
    ledger: Option<Ledger>,
    repeat: Option<Repeat>,
    is_muted: bool,
}

#[derive(Default)]
pub struct Monitor {
    context: Context,
    /// The address of the job's schema, while a task borrows that.
    schema: Option<usize>,
    /// Why the thread or its host is not in the driver's working directory, and the remedy.
    why_lost: String,
    /// Whether anything has been heard since the last task was judged.
    has_news: bool,
    ledger: Ledger,
    /// Those of its paths that are exempt. Changes there are undone, but are held to no rules.
    exempt: BTreeSet<PathBuf>,
    set_up: Option<SetUp>,
    /// What the task's finished set-up calls have used.
    noted: Vec<Noted>,
    programs: Programs,
    /// The files that processes have mapped for writing.
    mapped: Vec<(u32, PathBuf)>,
    /// A file that the task must not leave open, and has.
    held: Option<PathBuf>,
    /// Why the task fails, whatever it may say itself.
    refusal: Option<String>,
    /// The private copies of the muted instance that is running.
    muted: Option<Overlay>,
    muted_refusal: Option<String>,
    /// The private copies of a task whose attempt is over. To fail its calls could crash the worker.
    lost: Overlay,
    /// Whether the task has declared changes that the library cannot see, and so cannot fence.
    has_unseen_changes: bool,
    /// What stands for the logs, while a task of a ghost zone runs.
    private_logs: Option<Overlay>,
    originals: Option<Originals>,
    /// During a trial of the task's terms, whether that has tried to change a file.
    trial: Option<bool>,
}

impl Monitor {
    pub fn new(check: Option<AttemptCheck>) -> Self {
        Self { context: Context::new(check), ..Self::default() }
    }

    /// Runs `action` as a task, during which this thread's own calls are not observed. Then judges
    /// it, and returns what it has used.
    pub fn run_task<T>(
        monitor: &Mutex<Self>,
        job: &Arc<JobFiles>,
        schema: &Schema,
        lineage: Option<(Lineage, PartitionId)>,
        action: impl FnOnce() -> Result<T, KernelError>,
    ) -> Result<(T, Vec<Noted>), KernelError> {
        struct Scope<'a> {
            monitor: &'a Mutex<Monitor>,
            locked: Option<MutexGuard<'a, Monitor>>,
            was_paused: bool,
        }
        impl Drop for Scope<'_> {
            fn drop(&mut self) {
                self.locked.get_or_insert_with(|| self.monitor.lock()).schema = None;
                stencil_paths::set_paused(self.was_paused);
            }
        }
        let mut scope =
            Scope { monitor, locked: None, was_paused: stencil_paths::set_paused(true) };
        let locked = scope.locked.insert(monitor.lock());
        locked.context.begin_task(job, lineage);
        locked.context.restore_all().map_err(|refusal| refusal.to_string())?;
        locked.schema = Some(std::ptr::from_ref(schema).expose_provenance());
        let outcome = MutexGuard::unlocked(locked, action);
        if !take(&mut locked.has_news) {
            return Ok((outcome?, Vec::new()));
        }
        let deadline = Instant::now() + EXIT_TIME_MAX;
        while locked.programs.any_is_running() && Instant::now() < deadline {
            MutexGuard::unlocked(locked, || std::thread::sleep(Duration::from_millis(1)));
        }
        locked.finish(outcome)
    }

    /// A read matters only if there may be something to put back first, or a private copy.
    pub fn hears_exempt(&self, access: Access) -> bool {
        let may_differ = self.context.is_replay() || self.muted.is_some() || self.context.is_lost();
        self.schema.is_some() && self.set_up.is_none() && (access.is_change() || may_differ)
    }

    pub fn on_call(&mut self, &Call { access, ref path, is_exempt, .. }: &Call) -> Answer {
        self.has_news = true;
        let is_special = || path.metadata().is_ok_and(|it| !it.is_file() && !it.is_dir());
        if self.context.is_in_cache(path) || is_special() {
            return Answer::Proceed;
        }
        if is_exempt {
            // No note can be kept for such a file, and it is no reason to refuse the task.
            if path.parent().is_some_and(|it| it.exists() && !is_writable(it)) {
                return Answer::Proceed;
            }
            self.exempt.insert(path.clone());
        }
        if access == Access::Append {
            self.context.add_log(path);
        }
        self.answer_unless_lost(access, path).unwrap_or_else(|error| {
            let number = error.raw_os_error().unwrap_or(libc::EIO);
            self.refuse(naming(path, error).to_string());
            Answer::Deny(number)
        })
    }

    /// Prepares for an addition to a log that is open already, or notes one that `is_made`. Returns
    /// whether the task is lost, so that its lines must be dropped.
    fn on_addition(&mut self, path: &Path, is_made: bool) -> bool {
        // Between tasks, only a host that is ending writes.
        if self.schema.is_none() || self.trial.is_some() || !self.context.is_log(path) {
            // A file that this task has made is its own, even if that name was a log before.
            let is_own = self.ledgers().any(|it| it.has_rewritten(path));
            return if is_own {
                self.is_late_write(path)
            } else {
                self.context.is_log_of_replaced(path)
            };
        }
        let mut plain = self.context.without_undo();
        let (ledger, context) = match &mut self.set_up {
            Some(it) if it.occasion != Occasion::Launch => (it.ledger.as_mut(), &mut plain),
            Some(it) => (it.ledger.as_mut(), &mut self.context),
            None => (Some(&mut self.ledger), &mut self.context),
        };
        let noted = ledger.map_or(Ok(()), |ledger| match is_made {
            true => ledger.note_addition(path, context),
            false => ledger.note(Access::Append, path, context, None),
        });
        if let Err(error) = noted.and_then(|()| context.allow_change(Access::Append, path))
            && !self.context.ask_if_lost()
        {
            self.refuse(naming(path, error).to_string());
        }
        self.context.is_lost() && self.context.retire_kernels()
    }

    /// Whether the task is lost, and so may write no more to this file of its own.
    fn is_late_write(&mut self, path: &Path) -> bool {
        self.context.allow_change(Access::Update, path).is_err() && self.context.ask_if_lost()
    }

    fn answer_unless_lost(&mut self, access: Access, path: &Path) -> std::io::Result<Answer> {
        if !self.context.is_lost() {
            let answer = self.answer_through_gate(access, path);
            if answer.is_ok() || !self.context.ask_if_lost() {
                return answer;
            }
            tracing::info!(path = %path.display(), "fenced a task whose attempt is over");
        }
        if self.has_unseen_changes && access == Access::Run {
            return Ok(Answer::Deny(libc::ECANCELED));
        }
        if access.is_change() {
            self.context.retire_kernels();
        }
        self.lost.answer(access, path, None)
    }

    fn answer_through_gate(&mut self, access: Access, path: &Path) -> std::io::Result<Answer> {
        let answer = self.answer(access, path)?;
        if answer != Answer::Proceed || !access.is_change() {
            return Ok(answer);
        }
        // What a task makes of a later step's contents is not what it made in the exported job.
        if self.context.endangers_export(access, path)
            && !self.schema().is_none_or(is_past_set_up)
            && (access == Access::Replace && self.ledger.has_read(path)
                || !self.context.set_result_aside(path)?)
        {
            self.refuse(format!(
                "the job is being resumed, so its set-up may not remove or overwrite `{}`: that \
                 holds results from before the export. Write it only if it does not exist, or move \
                 it away, and resume again",
                path.display()
            ));
            return Ok(Answer::Deny(libc::EACCES));
        }
        if self.has_unseen_changes {
            self.context.hold(path)?;
        }
        self.context.allow_change(access, path)
    }

    fn answer(&mut self, access: Access, path: &Path) -> std::io::Result<Answer> {
        if let Some(logs) = self.private_logs.as_mut().filter(|_| self.muted.is_none()) {
            let is_log = access == Access::Append && !self.ledger.has_rewritten(path);
            if is_log || logs.private(path).is_some() {
                return logs.answer(access, path, None);
            }
        }
        let Some(SetUp { occasion, ledger, repeat, is_muted, .. }) = &mut self.set_up else {
            let is_change =
                || access.is_change() && !(access == Access::MakeFolder && path.exists());
            let is_forbidden = self.trial.is_some() && is_change();
            self.trial = self.trial.map(|has_tried| has_tried || is_forbidden);
            if let Some(overlay) = &mut self.muted {
                return overlay.answer(access, path, self.originals.as_ref());
            }
            if is_forbidden {
                return Ok(Answer::Deny(libc::EROFS));
            }
            self.ledger.note(access, path, &mut self.context, self.originals.as_mut())?;
            return Ok(Answer::Proceed);
        };
        if let Some(ledger) = ledger.as_mut().filter(|_| !*is_muted) {
            // Only a launch is sure to be made again after a rollback, so only that may be undone.
            let mut plain = self.context.without_undo();
            let context =
                if *occasion == Occasion::Launch { &mut self.context } else { &mut plain };
            ledger.note(access, path, context, None)?;
        }
        let Some(repeat) = repeat else { return Ok(Answer::Proceed) };
        repeat.answer(access, path, *is_muted, self.context.versions())
    }

    pub fn on_notice(&mut self, notice: Notice<'_>, pid: u32) -> bool {
        self.has_news = true;
        if let Notice::Starting(_) | Notice::Child(_) = notice {
            self.ledgers().for_each(|it| it.has_uncounted = true);
        }
        match notice {
            Notice::Starting(program) => self.programs.expect(program),
            Notice::NotStarted(program) | Notice::Started(program) => self.programs.hear(program),
            Notice::Child(child) => self.programs.add(child),
            Notice::Message(bytes) => {
                return postcard::from_bytes(bytes).is_ok_and(|it| self.on_request(it, pid));
            }
            Notice::Lost(path) => self.on_lost(path),
            Notice::Adding(path) => return self.muted.is_none() && self.on_addition(path, false),
            _ if self.muted.is_some() => {}
            Notice::Added { path, len, is_exact } => {
                self.ledgers().for_each(|it| it.count_added(path, len, is_exact));
            }
            Notice::Mapped(path) => self.mapped.push((pid, path.into())),
            Notice::Held(path) => self.on_held(path, false),
            Notice::HeldLog(path) => self.on_held(path, true),
        }
        true
    }

    /// The ledger in which calls are noted now, if any is.
    fn ledgers(&mut self) -> impl Iterator<Item = &mut Ledger> {
        self.set_up.as_mut().map_or(Some(&mut self.ledger), |it| it.ledger.as_mut()).into_iter()
    }

    fn on_request(&mut self, request: FileRequest, pid: u32) -> bool {
        match request {
            FileRequest::Uses { paths, is_read_only } => {
                self.programs.allow_static();
                self.has_unseen_changes |= !is_read_only;
                self.originals.iter_mut().for_each(Originals::give_up);
                for path in paths.iter().map(Path::new) {
                    let path = path.canonicalize().unwrap_or_else(|_| stencil_paths::resolve(path));
                    self.declare(path, is_read_only, pid);
                }
            }
            FileRequest::Exempt(folder) => {
                let inside = stencil_paths::resolve(&Path::new(&folder).join("any"));
                inside.parent().inspect(|it| self.context.add_cache(it));
            }
            FileRequest::LackFolder(why) => self.lack_folder(why),
            FileRequest::BeginSetUp(key) => self.begin_set_up(key, Occasion::Host),
            FileRequest::EndSetUp => {
                self.end_set_up(true).into_iter().for_each(|it| self.refuse(it))
            }
            FileRequest::SetTrial(is_trial) => return self.set_trial(is_trial),
        }
        true
    }

    /// Notes the calls that a program may be about to make unseen.
    fn declare(&mut self, path: PathBuf, is_read_only: bool, pid: u32) {
        if path.is_dir() && !is_read_only {
            return self.refuse(format!(
                "it gives `stencil.uses` the folder `{}`; name each file that may be written, or \
                 add read_only=True",
                path.display()
            ));
        }
        let reading = if path.is_dir() { Access::List } else { Access::Read };
        for access in [reading].into_iter().chain((!is_read_only).then_some(Access::Update)) {
            self.on_call(&Call { access, path: path.clone(), pid, is_exempt: false });
        }
        if !path.is_symlink() {
            let entries = path.read_dir().into_iter().flatten().flatten();
            entries.for_each(|entry| self.declare(entry.path(), true, pid));
        }
    }

    /// Merely not finding the file would not do, since models often fall back on a default.
    fn on_lost(&mut self, path: &Path) {
        // Python itself looks for source, to quote it in warnings.
        let name = path.to_string_lossy();
        if !(name == "." || name.starts_with('<') || name.ends_with(".py")) {
            self.refuse(format!("it uses the relative path `{name}`, but {}", self.why_lost));
        }
    }

    fn on_held(&mut self, path: &Path, is_log: bool) {
        if is_log && self.lost.real(path).is_some() && !self.context.retire_kernels() {
            // The next attempt shares this kernel, whose lines would all go to the private file.
            eprintln!(
                "a task that was rolled back has kept a log open, so its worker starts again"
            );
            tripwire::send_anyway(libc::SIGKILL);
        }
        let (ledger, repeat) = match &mut self.set_up {
            Some(it) => (it.ledger.as_mut(), it.repeat.as_ref()),
            None => (Some(&mut self.ledger), None),
        };
        let privately_changed = repeat.and_then(|it| it.changed(path));
        let is_rewritten = ledger.as_ref().is_some_and(|it| it.has_rewritten(path));
        let is_known = ledger.as_ref().is_some_and(|it| it.has_used(path));
        if is_log && !is_rewritten && privately_changed.is_none() {
            self.on_addition(path, true);
        } else if self.exempt.contains(path) {
            // A library may keep its own files open.
        } else if is_known || privately_changed.is_some() || self.context.is_log(path) {
            self.held.get_or_insert(privately_changed.unwrap_or_else(|| path.into()));
        }
    }

    fn refuse(&mut self, why: String) {
        self.refusal.get_or_insert(why);
    }

    pub fn lack_folder(&mut self, why: String) {
        self.why_lost = why;
    }

    fn schema(&self) -> Option<&Schema> {
        // SAFETY: `run_task` borrows it for as long as it is set, and unsets it under the lock.
        self.schema.map(|at| unsafe { &*std::ptr::with_exposed_provenance(at) })
    }

    pub fn begin_set_up(&mut self, key: u64, occasion: Occasion) {
        let kept = self.schema().filter(|_| occasion != Occasion::Launch);
        let kept = kept.and_then(|schema| KeptFiles::find(schema, key));
        let ledger = kept.is_none().then(Ledger::default);
        let repeat =
            kept.or((occasion == Occasion::Host).then(KeptFiles::default)).map(Repeat::new);
        self.set_up = Some(SetUp { key, occasion, ledger, repeat, is_muted: false });
    }

    /// Returns why the call's effects cannot be trusted, if they cannot.
    pub fn end_set_up(&mut self, is_once: bool) -> Option<String> {
        let SetUp { key, ledger, repeat, is_muted, .. } = self.set_up.take()?;
        self.stamp_mapped();
        let noted = ledger.into_iter().flat_map(|it| it.finish(&mut self.context));
        let noted = noted.filter(|it| repeat.is_none() || !it.is_change());
        self.noted.extend(noted.map(|it| it.of_set_up(key, is_once)));
        let refusal = repeat?.into_refusal()?;
        // An audit's results show whether the change matters.
        if is_muted { self.muted_refusal.replace(refusal).and(None) } else { Some(refusal) }
    }

    pub fn set_muted(&mut self, is_muted: bool) {
        self.muted = is_muted.then(Overlay::default);
        if let Some(set_up) = self.set_up.as_mut().filter(|_| is_muted) {
            set_up.is_muted = true;
            set_up.repeat.get_or_insert_with(|| Repeat::new(KeptFiles::default()));
        }
    }

    pub fn set_logs_private(&mut self, are_private: bool) {
        self.private_logs = are_private.then(Overlay::default);
    }

    pub fn has_changes(&mut self) -> bool {
        self.ledgers().any(|it| it.has_changes())
    }

    pub fn unchanged_paths(&self) -> Vec<PathBuf> {
        self.ledger.unchanged_paths()
    }

    pub fn empty_private_logs(&self) {
        super::overlay::empty_orphans(|it| self.context.is_log(it));
    }

    pub fn has_logs(&self) -> bool {
        self.context.has_logs()
    }

    /// Begins or ends a trial. Returns whether the task has changed a file, or the trial tried to.
    pub fn set_trial(&mut self, is_trial: bool) -> bool {
        let ended = std::mem::replace(&mut self.trial, is_trial.then_some(false));
        ended == Some(true) || self.ledger.has_changes()
    }

    pub fn take_muted_refusal(&mut self) -> Option<String> {
        self.muted_refusal.take()
    }

    pub fn keep_originals(&mut self) {
        (self.originals, self.has_news) = (Some(Originals::default()), true);
    }

    pub fn has_lost_originals(&self) -> bool {
        self.originals.as_ref().is_some_and(|it| !it.are_complete())
    }

    /// In tmpfs, a store through a mapping may move none of the times by which hashes are remembered.
    fn stamp_mapped(&self) {
        for path in self.mapped.iter().map(|it| &it.1).filter(|it| stores::is_in_memory(it)) {
            // It changes only the time of the last change, and any account may do it.
            _ = std::os::unix::fs::chown(path, None, None);
        }
    }

    /// Judges the task, which has had this `outcome`, and returns what it has used.
    fn finish<T>(
        &mut self,
        mut outcome: Result<T, KernelError>,
    ) -> Result<(T, Vec<Noted>), KernelError> {
        // A race can make a task fail, and the job then ends before its launch's uses are compared.
        if let Err(error) = &mut outcome
            && let Some(path) = self.ledger.rewritten_in(&error.message)
        {
            error.message += &format!(
                "\nThe task was changing `{}`. If other partitions use that file too, put the \
                 partition in the file's name",
                path.display()
            );
        }
        self.stamp_mapped();
        for (pid, path) in take(&mut self.mapped) {
            if self.ledger.has_rewritten(&path)
                && !self.exempt.contains(&path)
                && is_mapped(pid, &path)
            {
                self.held.get_or_insert(path);
            }
        }
        self.ledger.has_uncounted |= outcome.is_err();
        let of_programs = take(&mut self.programs).finish();
        let mut noted = take(&mut self.noted);
        noted.extend(take(&mut self.ledger).finish(&mut self.context));
        self.context.take_unsynced().into_iter().for_each(|why| self.refuse(why));
        self.context.close_gates();
        (self.lost, self.has_unseen_changes) = Default::default();
        // A set-up call may choose a cache, and use it at once.
        noted.retain(|it| !self.context.is_in_cache(&it.path));
        let exempt = take(&mut self.exempt);
        noted.retain(|it| !it.path.ancestors().any(|it| exempt.contains(it)));
        (self.set_up, self.originals, self.muted_refusal, self.trial) = Default::default();
        let leftover = self.held.take().as_deref().map(left_open).or(of_programs);
        let result = self.refusal.take().map_or(outcome, |why| Err(why.into()))?;
        leftover.map_or(Ok((result, noted)), |why| Err(why.into()))
    }
}

fn left_open(path: &Path) -> String {
    format!(
        "it leaves `{}` open for writing, but the next task may run in another process, and a lost \
         process loses what it has buffered; close the file in each task, open it only to read, or \
         use `job.output`. A log may stay open: a file that Python or C opens with mode \"a\", or \
         Fortran text with position=\"append\", and that the task does not also empty",
        path.display()
    )
}

/// Whether the process still has a mapping through which it can change the file.
fn is_mapped(pid: u32, path: &Path) -> bool {
    let maps = std::fs::read_to_string(format!("/proc/{pid}/maps")).unwrap_or_default();
    let ending = format!(" {}", path.display());
    maps.lines().any(|line| line.ends_with(&ending) && line.contains("w-s "))
}
