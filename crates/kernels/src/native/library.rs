//! Gives each running task an instance of its library to itself, and audits some tasks.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::ThreadId;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use stencil_model::{Accumulator, KernelError, Task};

use super::NativeConfig;
use super::audit::{AuditBudget, AuditSchedule, Times, cpu_time};
use super::bundle::Bundle;
use super::context::Environment;
use super::instance::{Function, Image, Instance, Voice};
use super::setup::{Progress, Setups};
use super::statics::Statics;
use crate::{Role, Signature};

/// Unloading does not free what a library has allocated. After this many such leaks, the copy for
/// audits is reloaded only for a kernel's first, and from the reserve below.
const LEAKS_MAX: u32 = 4;
/// How many more times it may, for tasks that follow the first write to some variable.
const LEAKS_RESERVED: u32 = 4;

const ADVICE: &str = "Static and module variables may hold scratch data, and constants that are the \
    same for every task. Keep anything else in a field or pass it as an argument, and set constants \
    in `stencil_init`, or in a kernel that is launched with numbers alone";

const NOT_A_SETUP_CALL: &str = "it sets its library's variables, but other copies of the library cannot \
    repeat it. That takes a launch with numbers alone, on all partitions and outside `repeat`, and a \
    job may make only so many. Pass what changes from step to step to the kernels that use it";

/// A kernel, and what its tasks have in common.
pub struct Callable {
    function: Function,
    pub signature: Signature,
    environment: Environment,
    setups: Setups,
    is_setup: bool,
    /// In an instance that had not run it before, and in one that had. Only the second kind of
    /// audit finds what the kernel leaves for itself, so one of each is made whatever it costs.
    was_audited: [AtomicBool; 2],
}

impl Callable {
    fn run(&self, instance: &mut Instance, task: &mut Task<'_>) -> Result<(), KernelError> {
        instance.run(self.function, &self.signature, self.environment, task)
    }
}

/// An instance that runs tasks for the job.
struct Pooled {
    statics: Statics,
    instance: Instance,
    progress: Progress,
    schedule: AuditSchedule,
    last_ended: Instant,
    /// The thread that had it last, whose cache holds its scratch arrays.
    thread: ThreadId,
}

/// The instance that runs tasks a second time.
#[derive(Default)]
struct Auditor {
    instance: Option<Instance>,
    progress: Progress,
    leaks: u32,
}

/// A shipped library, as one process runs it for one job.
pub struct Library {
    image: Image,
    budget: AuditBudget,
    /// An instance is added whenever none of these can run a task.
    idle: Mutex<Vec<Pooled>>,
    /// There is one for each thread if the library has thread-local variables, and else one in all.
    auditors: Mutex<HashMap<Option<ThreadId>, Auditor>>,
}

impl Library {
    /// Loads the library in `code`, and compares this machine with the driver's.
    pub fn load(
        code: &[u8],
        budget: AuditBudget,
        environment: Environment,
    ) -> Result<Self, KernelError> {
        let bundle = Bundle::decode(code)?;
        let (idle, auditors) = Default::default();
        let library = Self { image: Image::new(&bundle)?, budget, idle, auditors };
        let first = library.another(environment)?;
        if let Some(drivers) = &bundle.platform {
            library.image.platform().check_against(drivers)?;
        }
        library.idle.lock().push(first);
        Ok(library)
    }

    /// The kernel called `name`.
    pub(crate) fn find(
        &self,
        name: &str,
        NativeConfig { signature, setups, is_setup, .. }: NativeConfig,
        environment: Environment,
        role: Role,
    ) -> Result<Callable, KernelError> {
        let idle = self.idle.lock().pop();
        let pooled = idle.map_or_else(|| self.another(environment), Ok)?;
        let function = pooled.instance.find(name);
        let setups = Setups::find(setups, &pooled.instance, environment, role);
        self.idle.lock().push(pooled);
        let (function, setups, was_audited) = (function?, setups?, Default::default());
        Ok(Callable { function, signature, environment, setups, is_setup, was_audited })
    }

    /// Runs one task.
    pub fn run(&self, kernel: &Callable, task: &mut Task<'_>) -> Result<(), KernelError> {
        let mut pooled = self.take(kernel)?;
        let has_caught_up = kernel.setups.missed_by(&pooled.progress) == Some(0);
        kernel.setups.catch_up(&mut pooled.instance, &mut pooled.progress, task)?;
        let has_no_data = task.stored().next().is_none() && task.halos.is_empty();
        let outcome = match kernel.is_setup {
            true if !has_caught_up || pooled.progress.has_set_variables() => Ok(()),
            true => kernel.run(&mut pooled.instance, task),
            false if has_no_data && task.reductions.is_empty() => {
                let mut statics = pooled.instance.watch();
                kernel.run(&mut pooled.instance, task)?;
                if statics.has_new_writes() { Err(NOT_A_SETUP_CALL.into()) } else { Ok(()) }
            }
            false => self.run_and_audit(kernel, &mut pooled, task),
        };
        self.idle.lock().push(pooled);
        outcome
    }

    fn run_and_audit(
        &self,
        kernel: &Callable,
        Pooled { statics, instance, schedule, last_ended, .. }: &mut Pooled,
        task: &mut Task<'_>,
    ) -> Result<(), KernelError> {
        let mut looking = Duration::ZERO;
        let has_new_writes = || {
            let (began, found) = (cpu_time(), statics.has_new_writes());
            looking = cpu_time() - began;
            found
        };
        let was_audited = &kernel.was_audited[usize::from(schedule.has_run(kernel.function))];
        let is_audited = schedule.begin(kernel.function, was_audited.load(Relaxed), has_new_writes);
        let inputs = is_audited.then(|| {
            let began = cpu_time();
            (task.writes.to_vec(), task.reductions.to_vec(), cpu_time() - began, Instant::now())
        });
        let mut outcome = kernel.run(instance, task);
        let (ended, mut auditing) = (Instant::now(), Duration::ZERO);
        if let (Ok(()), Some((mut writes, mut reductions, copying, started))) = (&outcome, inputs) {
            let began = cpu_time();
            let mut again = Task { writes: &mut writes, reductions: &mut reductions, ..*task };
            outcome =
                self.audit(kernel, !was_audited.swap(true, Relaxed), schedule, task, &mut again);
            // A kernel that waits for files is taken to wait as long the second time.
            auditing = copying + (cpu_time() - began).max(ended - started);
        }
        let passed = ended - std::mem::replace(last_ended, ended);
        schedule.end(Times { passed, looking, auditing });
        outcome
    }

    /// An instance that has run only other kernels comes first, so that whatever they left for
    /// this kernel is found wherever the tasks run.
    fn take(&self, kernel: &Callable) -> Result<Pooled, KernelError> {
        let (thread, mut idle) = (std::thread::current().id(), self.idle.lock());
        let is_bound = self.image.has_thread_locals();
        let merit = |(index, p): (usize, &Pooled)| {
            let missed =
                kernel.setups.missed_by(&p.progress).filter(|_| !is_bound || p.thread == thread)?;
            Some((
                Reverse(missed),
                p.schedule.is_untried(kernel.function),
                p.thread == thread,
                index,
            ))
        };
        match idle.iter().enumerate().filter_map(merit).max() {
            Some((.., best)) => Ok(Pooled { thread, ..idle.swap_remove(best) }),
            None => {
                drop(idle);
                self.another(kernel.environment)
            }
        }
    }

    fn another(&self, environment: Environment) -> Result<Pooled, KernelError> {
        let instance = Instance::load(&self.image, environment, Voice::Heard)?;
        // What its constructors or `stencil_init` have allocated can change without a variable changing.
        let has_hidden_state = self.image.has_hidden_state() || instance.has_allocated();
        let schedule = AuditSchedule::new(self.budget, has_hidden_state);
        Ok(Pooled {
            statics: instance.watch(),
            instance,
            progress: Progress::default(),
            schedule,
            last_ended: Instant::now(),
            thread: std::thread::current().id(),
        })
    }

    /// Runs `again`, which has the inputs that `done` had, and compares the two.
    fn audit(
        &self,
        kernel: &Callable,
        is_first: bool,
        schedule: &mut AuditSchedule,
        done: &Task<'_>,
        again: &mut Task<'_>,
    ) -> Result<(), KernelError> {
        let thread = self.image.has_thread_locals().then(|| std::thread::current().id());
        let mut auditors = self.auditors.lock();
        let Auditor { instance, progress, leaks } = auditors.entry(thread).or_default();
        let may_be_stale = !is_first && kernel.setups.missed_by(progress).is_some();
        // A stale copy may have made the same new write, and would then agree.
        let reserve = if schedule.follows_new_write(kernel.function) { LEAKS_RESERVED } else { 0 };
        let leaks_max = LEAKS_MAX + reserve;
        let leaks_now = instance.as_ref().is_some_and(Instance::may_leak);
        let fresh = match instance.take() {
            None => Instance::load(&self.image, kernel.environment, Voice::Muted)?,
            Some(used) if leaks_now && *leaks >= leaks_max && may_be_stale => {
                schedule.on_stale_audit();
                used
            }
            Some(used) => {
                *leaks += u32::from(leaks_now && !is_first);
                *progress = Progress::default();
                used.reload(&self.image, kernel.environment)?
            }
        };
        let fresh = instance.insert(fresh);
        let caught_up = kernel.setups.catch_up(fresh, progress, again);
        let symptom = match caught_up.and_then(|()| kernel.run(fresh, again)) {
            Err(why) => format!("failed ({why})"),
            Ok(()) => match difference(done, again) {
                Some(what) => format!("gave another {what}"),
                None => return Ok(()),
            },
        };
        Err(format!(
            "it depends on state that earlier tasks left in its library: in a fresh copy of the \
             library, the same task {symptom}. {ADVICE}"
        )
        .into())
    }
}

/// What differs between the results of two runs of one task. Margins and land do not count.
fn difference(one: &Task<'_>, other: &Task<'_>) -> Option<String> {
    let written = one.launch.writes.iter().zip(one.writes.iter().zip(&*other.writes));
    for (&field, (a, b)) in written {
        if a != b && one.contents(field, a) != one.contents(field, b) {
            return Some(format!("`{}`", one.schema.field(field).name));
        }
    }
    let totals = [one, other].map(|task| task.reductions.iter().map(Accumulator::finish));
    let [a, b] = totals;
    a.ne(b).then(|| "reduced value".to_owned())
}
