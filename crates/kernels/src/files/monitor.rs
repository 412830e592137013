//! Answers the calls of one thread's tasks, and judges each task as it ends.
#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::mem::take;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use stencil_model::files::Breach;
use stencil_model::results::is_past_set_up;
use stencil_model::{KernelError, Schema};
use stencil_paths::{Access, Answer, Call, Notice};

use super::additions::{self, Additions};
use super::context::{ANSWER_AGE_MAX, AttemptCheck, Context, HELD, JobFiles, TaskId};
use super::kept::KeptFiles;
use super::ledger::{Ledger, Noted, Refusal};
use super::overlay::{Originals, Overlay};
use super::programs::Programs;
use super::repeat::Repeat;
use super::request::FileRequest;
use super::stores::has_other_names;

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
    additions: Additions,
    /// The exempt files that it has opened, each with whether it began by reading that.
    exempt: BTreeMap<PathBuf, bool>,
    /// The results of the job's export that it writes again, as the exported job's set-up did.
    superseded: Vec<PathBuf>,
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
    /// The private copies of a task that is refused. To fail its calls could crash the worker.
    refused: Overlay,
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
        task: Option<TaskId>,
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
        locked.context.begin_task(job, task);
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

    pub fn hears_exempt(&self, access: Access) -> bool {
        let matters = access.is_change() || access == Access::Read || self.muted.is_some();
        self.schema.is_some() && self.set_up.is_none() && matters
    }

    pub fn on_call(&mut self, &Call { access, ref path, is_exempt, .. }: &Call) -> Answer {
        self.has_news = true;
        let is_special = || path.metadata().is_ok_and(|it| !it.is_file() && !it.is_dir());
        if self.context.is_in_cache(path) || is_special() {
            return Answer::Proceed;
        }
        if access == Access::Append {
            self.context.job.logs.lock().insert(path.clone());
        }
        if self.refusal.is_none() {
            (!is_exempt).then(|| additions::undo(path, &self.context));
            match self.answer(access, path, is_exempt) {
                Ok(Answer::Proceed) if access == Access::Append && !is_exempt => {
                    self.additions.begin(path, &self.context);
                    return Answer::Proceed;
                }
                Ok(answer) => return answer,
                Err(Refusal(why)) => self.refuse(why),
            }
        }
        // A static program would change the real files.
        if access == Access::Run {
            return Answer::Deny(libc::EACCES);
        }
        let draft = self.ledger.drafts.place_of(path).filter(|it| !has_other_names(it));
        let draft = draft.map(Answer::Redirect);
        let answer = draft.or_else(|| self.refused.answer(access, path, None).ok());
        answer.unwrap_or(Answer::Deny(libc::EACCES))
    }

    fn answer(&mut self, access: Access, path: &Path, is_exempt: bool) -> Result<Answer, Refusal> {
        if let Some(logs) = self.private_logs.as_mut().filter(|_| self.muted.is_none()) {
            let is_log = access == Access::Append && !self.ledger.has_rewritten(path);
            if is_log || logs.private(path).is_some() {
                return Ok(logs.answer(access, path, None)?);
            }
        }
        if self.muted.is_none() && self.set_up.as_ref().is_none_or(|it| it.repeat.is_none()) {
            self.spare_export(access, path)?;
        }
        let Some(SetUp { occasion, ledger, repeat, is_muted, .. }) = &mut self.set_up else {
            return self.answer_task(access, path, is_exempt);
        };
        let mut answer = Answer::Proceed;
        if let Some(ledger) = ledger.as_mut().filter(|_| !*is_muted) {
            answer = ledger.note(access, path, &context_for(*occasion, &self.context))?;
        }
        let Some(repeat) = repeat else { return Ok(answer) };
        Ok(repeat.answer(access, path, *is_muted, &self.context.job.versions)?)
    }

    fn answer_task(
        &mut self,
        access: Access,
        path: &Path,
        is_exempt: bool,
    ) -> Result<Answer, Refusal> {
        let is_change = || access.is_change() && !(access == Access::MakeFolder && path.exists());
        let is_forbidden = self.trial.is_some() && is_change();
        self.trial = self.trial.map(|has_tried| has_tried || is_forbidden);
        if let Some(overlay) = &mut self.muted {
            return Ok(overlay.answer(access, path, self.originals.as_ref())?);
        } else if is_forbidden {
            return Ok(Answer::Deny(libc::EROFS));
        } else if is_exempt {
            return self.answer_exempt(access, path);
        }
        let is_hidden = self.ledger.meet(path, &self.context)?;
        if let Some(originals) = &mut self.originals {
            if is_hidden { originals.hide(path) } else { originals.note(access, path) }
        }
        self.ledger.note(access, path, &self.context)
    }

    /// A library may keep its own files there, but a replay would repeat an update of one.
    fn answer_exempt(&mut self, access: Access, path: &Path) -> Result<Answer, Refusal> {
        let has_data = || path.metadata().is_ok_and(|it| it.is_file() && it.len() > 0);
        let is_read =
            *self.exempt.entry(path.into()).or_insert_with(|| access == Access::Read && has_data());
        let rewrites = matches!(access, Access::Update | Access::Replace | Access::Append);
        match is_read && rewrites && self.context.task.is_some() {
            true => Err(Refusal::of(Breach::ChangesRead, path)),
            false => Ok(Answer::Proceed),
        }
    }

    /// Keeps the tasks of a resumed set-up from destroying the results that its export names.
    fn spare_export(&mut self, access: Access, path: &Path) -> Result<(), Refusal> {
        let is_removal = matches!(access, Access::Remove | Access::MoveAway);
        if !(is_removal || access == Access::Replace) || self.schema().is_none_or(is_past_set_up) {
            return Ok(());
        }
        let (results, name) = (self.context.job.exported_results.lock(), path.to_string_lossy());
        if !results.is_at_stake(&name, is_removal, stencil_paths::size_of_data) {
            Ok(())
        } else if results.of_set_up(&name).is_some() {
            self.superseded.push(path.into());
            Ok(())
        } else {
            Err(Refusal(format!(
                "the job is being resumed, so its set-up may not remove or overwrite `{name}`: that \
                 holds results from before the export. Write it only if it does not exist, or move \
                 it away, and resume again"
            )))
        }
    }

    pub fn on_notice(&mut self, notice: Notice<'_>, pid: u32) -> bool {
        self.has_news = true;
        match notice {
            Notice::Starting(program) => self.programs.expect(program),
            Notice::NotStarted(program) | Notice::Started(program) => self.programs.hear(program),
            Notice::Child(child) => self.programs.add(child),
            Notice::Message(bytes) => {
                return postcard::from_bytes(bytes).is_ok_and(|it| self.on_request(it, pid));
            }
            Notice::Lost(path) => self.on_lost(path),
            Notice::Adding(path) => return self.may_add(path),
            _ if self.muted.is_some() => {}
            Notice::Mapped(path) => self.mapped.push((pid, path.into())),
            Notice::Held(path) => self.on_held(path, false),
            Notice::HeldLog(path) => self.on_held(path, true),
        }
        true
    }

    /// Whether what is about to be written to an open log is to reach it.
    fn may_add(&mut self, path: &Path) -> bool {
        if self.schema.is_none() || !self.context.job.is_log(path) || self.is_exempt(path) {
            return true;
        }
        if self.context.is_committed() && self.context.has_been_log(path) {
            return false;
        }
        let confirmed = self.context.confirm(ANSWER_AGE_MAX);
        let begun = confirmed.map(|()| self.additions.begin(path, &self.context));
        begun.map_err(|it| self.refuse(Refusal::from(it).0)).is_ok()
    }

    /// The ledger in which calls are noted now, if any is.
    fn ledgers(&mut self) -> impl Iterator<Item = &mut Ledger> {
        self.set_up.as_mut().map_or(Some(&mut self.ledger), |it| it.ledger.as_mut()).into_iter()
    }

    fn on_request(&mut self, request: FileRequest, pid: u32) -> bool {
        match request {
            FileRequest::Uses { paths, is_read_only } => {
                self.programs.allow_static();
                self.originals.iter_mut().for_each(Originals::give_up);
                for path in paths.iter().map(Path::new) {
                    let path = path.canonicalize().unwrap_or_else(|_| stencil_paths::resolve(path));
                    self.declare(path, is_read_only, pid);
                }
            }
            FileRequest::Exempt(folder) => {
                let inside = stencil_paths::resolve(&Path::new(&folder).join("any"));
                inside
                    .parent()
                    .into_iter()
                    .for_each(|it| _ = self.context.job.caches.lock().insert(it.into()));
            }
            FileRequest::Clear(folder) => {
                let folder = stencil_paths::resolve(folder.as_ref());
                let is_watched = !(self.is_exempt(&folder) || self.context.is_in_cache(&folder));
                if is_watched && self.set_up.is_none() && self.trial.is_none() {
                    let cleared = self.spare_export(Access::Remove, &folder);
                    let cleared = cleared.and_then(|()| self.ledger.clear(&folder, &self.context));
                    cleared.unwrap_or_else(|it| self.refuse(it.0));
                }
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
        let context = self.context.clone();
        let is_own = self.ledgers().any(|it| it.is_in_own_folder(&path));
        if !(is_read_only || is_own) {
            return self.refuse(format!(
                "it gives `stencil.uses` `{}` to write, but a static program cannot be given a \
                 draft; add read_only=True, and redirect its output, or have it write in a \
                 `tempfile.TemporaryDirectory()` and copy the file from there",
                path.display()
            ));
        }
        let published = self.ledgers().try_for_each(|it| it.publish_below(&path, &context));
        published.unwrap_or_else(|it| self.refuse(it.0));
        let access = if path.is_dir() { Access::List } else { Access::Read };
        self.on_call(&Call { access, path: path.clone(), pid, is_exempt: false });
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
        let (ledger, repeat) = match &mut self.set_up {
            Some(it) => (it.ledger.as_mut(), it.repeat.as_ref()),
            None => (Some(&mut self.ledger), None),
        };
        let drafted = ledger.as_ref().and_then(|it| it.drafts.path_of(path));
        let changed = drafted.or_else(|| repeat.and_then(|it| it.changed(path)));
        let is_rewritten = ledger.as_ref().is_some_and(|it| it.has_rewritten(path));
        let is_known = ledger.as_ref().is_some_and(|it| it.has_used(path));
        let is_known_log = self.context.job.is_log(path) && !self.is_exempt(path);
        if is_log && !is_rewritten && changed.is_none() {
            let is_heard = is_known_log && self.trial.is_none();
            if is_known_log {
                self.context.note_use(HELD, path);
                // Its process may remember a header that a rollback cuts off.
                self.context.on_draft();
            }
            self.ledgers().filter(|_| is_heard).for_each(|it| it.note_addition(path));
        } else if is_known || changed.is_some() || is_known_log {
            self.held.get_or_insert(changed.unwrap_or_else(|| path.into()));
        }
    }

    /// A library may keep its own files open.
    fn is_exempt(&self, path: &Path) -> bool {
        stencil_paths::is_exempt(path, &std::env::current_dir().unwrap_or_default())
    }

    /// Publishes a ledger's files unless the task is refused, and returns what it has used.
    fn close(&mut self, mut ledger: Ledger, context: &Context) -> Vec<Noted> {
        for (pid, place) in take(&mut self.mapped) {
            let path = ledger.drafts.path_of(&place);
            if (path.is_some() || ledger.has_rewritten(&place)) && is_mapped(pid, &place) {
                self.held.get_or_insert(path.unwrap_or(place));
            }
        }
        take(&mut self.superseded).iter().for_each(|it| ledger.withdraw(it));
        if self.refusal.is_some() || self.held.is_some() {
            return Vec::new();
        }
        ledger.finish(context).map_err(|it| self.refuse(it.0)).unwrap_or_default()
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
        let SetUp { key, occasion, ledger, repeat, is_muted } = self.set_up.take()?;
        let context = context_for(occasion, &self.context);
        let noted = ledger.map(|it| self.close(it, &context)).into_iter().flatten();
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
        super::overlay::empty_orphans(|it| self.context.job.is_log(it));
    }

    pub fn has_logs(&self) -> bool {
        !self.context.job.logs.lock().is_empty()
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

    /// Judges the task, which has had this `outcome`, and returns what it has used.
    fn finish<T>(
        &mut self,
        outcome: Result<T, KernelError>,
    ) -> Result<(T, Vec<Noted>), KernelError> {
        let of_programs = take(&mut self.programs).finish();
        let (ledger, mut noted) = (take(&mut self.ledger), take(&mut self.noted));
        noted.extend(self.close(ledger, &self.context.clone()));
        self.additions.finish(&self.context);
        // A set-up call may choose a cache, and use it at once.
        noted.retain(|it| !self.context.is_in_cache(&it.path));
        (self.refused, self.exempt) = Default::default();
        (self.set_up, self.originals, self.muted_refusal, self.trial) = Default::default();
        let leftover = self.held.take().as_deref().map(left_open).or(of_programs);
        let result = self.refusal.take().map_or(outcome, |why| Err(why.into()))?;
        leftover.map_or(Ok((result, noted)), |why| Err(why.into()))
    }
}

/// Only a launch is sure to be made again after a rollback, so only that is a task with drafts.
fn context_for(occasion: Occasion, context: &Context) -> Context {
    let mut own = context.clone();
    own.task.take_if(|_| occasion != Occasion::Launch);
    own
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
