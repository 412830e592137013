//! The observer of the calling thread, and what that thread tells its monitor.

use std::cell::RefCell;
use std::io;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;

use parking_lot::Mutex;
use stencil_model::files::Lineage;
use stencil_model::{KernelError, Schema};
use stencil_paths::{Access, Answer, Call, Handler, Notice, Observer};

use super::context::{AttemptCheck, JobFiles, TaskId};
use super::ledger::Noted;
use super::monitor::{Monitor, Occasion};
use super::stores;

struct Shared(Arc<Mutex<Monitor>>);

impl Handler for Shared {
    fn on_start(&mut self) {
        // Waiting for a lock and waiting for a channel each use a thread-local.
        let moment = std::time::Duration::from_micros(1);
        parking_lot::Condvar::new().wait_for(&mut Mutex::new(()).lock(), moment);
        let (_sender, receiver) = std::sync::mpsc::sync_channel::<()>(0);
        _ = receiver.recv_timeout(moment);
    }

    fn on_call(&mut self, call: &Call) -> Answer {
        self.0.lock().on_call(call)
    }

    fn hears_exempt(&mut self, access: Access) -> bool {
        self.0.lock().hears_exempt(access)
    }

    fn on_notice(&mut self, notice: Notice<'_>, pid: u32) -> bool {
        self.0.lock().on_notice(notice, pid)
    }
}

struct Observation {
    observer: Observer,
    monitor: Arc<Mutex<Monitor>>,
    pid: u32,
}

thread_local! {
    static OWN: RefCell<Option<Rc<Observation>>> = const { RefCell::new(None) };
    static CHECK: RefCell<Option<AttemptCheck>> = const { RefCell::new(None) };
}

/// Has this thread's tasks pass `check` before they change files. Call it before the first task.
pub fn check_attempts_with(check: AttemptCheck) {
    CHECK.set(Some(check));
}

/// Whether the leader says that the attempt of this thread's task is current. Outside a cluster it is.
pub fn is_current(lineage: Lineage) -> bool {
    CHECK.with_borrow(Clone::clone).is_none_or(|check| check(lineage) == Some(true))
}

/// Whether an attempt of another job, which has used `store`, is known to be over.
pub fn is_over(other: Lineage, store: &std::path::Path) -> bool {
    // An unknown job is another cluster's, or else one of a log that was given up.
    let answer = CHECK.with_borrow(Clone::clone).map(|check| check(other));
    answer.is_some_and(|it| it.map_or_else(|| stores::is_of_own_cluster(store), |it| !it))
}

/// Frees what muted instances have added to the logs that they keep open.
pub fn empty_private_logs() {
    existing().filter(|_| has_logs()).inspect(|it| it.monitor.lock().empty_private_logs());
}

fn existing() -> Option<Rc<Observation>> {
    // A library's destructors may run after this thread's own.
    OWN.try_with(|own| own.borrow().clone()).ok()?
}

fn start() -> io::Result<Rc<Observation>> {
    let check = CHECK.try_with(|it| it.borrow().clone()).ok().flatten();
    let monitor = Arc::new(Mutex::new(Monitor::new(check)));
    // A host outlives its killed worker by a moment, and would then write to the real files.
    let start = if stores::is_on_node() { Observer::start_required } else { Observer::start };
    let observer = start(Shared(monitor.clone()))?;
    let new = Rc::new(Observation { observer, monitor, pid: std::process::id() });
    _ = OWN.try_with(|own| own.replace(Some(new.clone())));
    Ok(new)
}

fn with_monitor<T: Default>(action: impl FnOnce(&mut Monitor) -> T) -> T {
    existing().map_or_else(T::default, |own| action(&mut own.monitor.lock()))
}

/// Runs a task or loads a kernel, and judges what that has done with files.
pub(super) fn observe<T>(
    job: &Arc<JobFiles>,
    schema: &Schema,
    task: Option<TaskId>,
    action: impl FnOnce() -> Result<T, KernelError>,
) -> Result<(T, Vec<Noted>), KernelError> {
    // A driver may have forked, which the observer's thread does not survive. A worker never does.
    let own = existing()
        .filter(|it| task.is_some_and(|it| it.0.is_some()) || it.pid == std::process::id());
    let own = own.map_or_else(start, Ok);
    let own = own.map_err(|error| format!("its use of files cannot be observed: {error}"))?;
    Monitor::run_task(&own.monitor, job, schema, task, action)
}

/// Where a host reports that this thread starts.
pub fn address() -> Option<String> {
    existing().map(|own| own.observer.address().to_owned())
}

/// Runs the native code of the instance `owner`. If that is muted, it changes only private copies.
pub fn run_native<T>(owner: u64, is_muted: bool, action: impl FnOnce() -> T) -> T {
    let own = existing().or_else(|| is_muted.then(start)?.ok());
    let Some(own) = own else { return action() };
    if !is_muted {
        return own.observer.observe_thread(owner, action);
    }
    own.monitor.lock().set_muted(true);
    let result = own.observer.observe_thread(owner, action);
    own.monitor.lock().set_muted(false);
    result
}

/// Runs a task. If it [is muted](stencil_model::Task::is_muted), each log that it opens is a
/// private file. That may stay open, so whatever has run it may then run only muted tasks.
pub fn with_logs<T>(is_muted: bool, action: impl FnOnce() -> T) -> T {
    struct Private;
    impl Drop for Private {
        fn drop(&mut self) {
            with_monitor(|monitor| monitor.set_logs_private(false));
        }
    }
    let _private = is_muted.then(|| {
        with_monitor(|monitor| monitor.set_logs_private(true));
        Private
    });
    action()
}

/// Whether the job of this thread's task has opened a log, in any thread or host of this process.
pub fn has_logs() -> bool {
    with_monitor(|monitor| monitor.has_logs())
}

/// Whether this thread's task, or the set-up call that it is making, has changed a file.
pub fn has_changes() -> bool {
    with_monitor(Monitor::has_changes)
}

/// The paths that this thread's task has used so far, and has not changed.
pub fn unchanged_paths() -> Vec<PathBuf> {
    with_monitor(|monitor| monitor.unchanged_paths())
}

/// Makes the set-up call with this `key`. `action` returns whether plain code would make it once
/// for all partitions, and not once in each.
pub fn set_up(
    key: u64,
    occasion: Occasion,
    action: impl FnOnce() -> Result<bool, KernelError>,
) -> Result<bool, KernelError> {
    with_monitor(|monitor| monitor.begin_set_up(key, occasion));
    let outcome = action();
    let is_once = matches!(outcome, Ok(true)) || occasion != Occasion::Launch;
    with_monitor(|monitor| monitor.end_set_up(is_once)).map_or(outcome, |why| Err(why.into()))
}

/// Runs a task so that muted instances will find its files as they were before it. Also returns
/// whether that has succeeded.
pub fn keeping_originals<T>(action: impl FnOnce() -> T) -> (T, bool) {
    with_monitor(Monitor::keep_originals);
    (action(), !with_monitor(|monitor| monitor.has_lost_originals()))
}

/// See [`Monitor::set_trial`].
pub fn set_trial(is_trial: bool) -> bool {
    with_monitor(|monitor| monitor.set_trial(is_trial))
}

/// Fails if a muted instance's set-up has read a file that has changed, and was not kept.
pub fn check_muted_set_up() -> Result<(), KernelError> {
    with_monitor(Monitor::take_muted_refusal).map_or(Ok(()), |why| Err(why.into()))
}

/// Notes that this machine lacks the driver's working directory.
pub fn lack_folder(folder: &Path) {
    let why = format!(
        "its machine lacks the driver's working directory, {}; run the script from a folder that \
         every machine has, or give a full path",
        folder.display()
    );
    with_monitor(|monitor| monitor.lack_folder(why));
}
