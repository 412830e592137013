//! Gives each running task an instance of its library to itself, and audits some tasks.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::ThreadId;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use stencil_model::{Accumulator, KernelError, Task};

use super::audit::{AuditBudget, AuditSchedule, Times};
use super::bundle::Bundle;
use super::instance::{Function, Image, Instance};
use super::redirect::Environment;
use super::statics::Statics;
use crate::Signature;

/// Unloading does not free what a library has allocated. After this many such leaks, the copy for
/// audits is reloaded only for a kernel's first.
const LEAKS_MAX: u32 = 4;

const ADVICE: &str = "Static and module variables may hold scratch data, and constants that are the \
    same for every task. Keep anything else in a field or pass it as an argument, and set constants \
    in `stencil_init` rather than in a kernel of their own";

/// A kernel, and what its tasks have in common.
pub struct Callable {
    function: Function,
    pub signature: Signature,
    environment: Environment,
    was_audited: AtomicBool,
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
    schedule: AuditSchedule,
    last_ended: Instant,
    /// The thread that had it last, whose cache holds its scratch arrays.
    thread: ThreadId,
}

/// The instance that runs tasks a second time.
#[derive(Default)]
struct Auditor {
    instance: Option<Instance>,
    leaks: u32,
}

/// A shipped library, as one process runs it for one job.
pub struct Library {
    image: Image,
    budget: AuditBudget,
    /// There are as many instances as tasks have ever run at once.
    idle: Mutex<Vec<Pooled>>,
    auditor: Mutex<Auditor>,
}

impl Library {
    /// Loads the library in `code`, and compares this machine with the driver's.
    pub fn load(
        code: &[u8],
        budget: AuditBudget,
        environment: Environment,
    ) -> Result<Self, KernelError> {
        let bundle = Bundle::decode(code)?;
        let (idle, auditor) = Default::default();
        let library = Self { image: Image::new(&bundle)?, budget, idle, auditor };
        let first = library.another(environment)?;
        if let Some(drivers) = &bundle.platform {
            library.image.platform().check_against(drivers)?;
        }
        library.idle.lock().push(first);
        Ok(library)
    }

    /// The kernel called `name`.
    pub fn find(
        &self,
        name: &str,
        signature: Signature,
        environment: Environment,
    ) -> Result<Callable, KernelError> {
        let idle = self.idle.lock().pop();
        let pooled = idle.map_or_else(|| self.another(environment), Ok)?;
        let function = pooled.instance.find(name);
        self.idle.lock().push(pooled);
        Ok(Callable { function: function?, signature, environment, was_audited: false.into() })
    }

    /// Runs one task.
    pub fn run(&self, kernel: &Callable, task: &mut Task<'_>) -> Result<(), KernelError> {
        let mut pooled = self.take(kernel)?;
        let Pooled { statics, instance, schedule, last_ended, .. } = &mut pooled;
        let mut looking = Duration::ZERO;
        let has_new_writes = || {
            let (began, found) = (Instant::now(), statics.has_new_writes());
            looking = began.elapsed();
            found
        };
        let was_audited = kernel.was_audited.load(Relaxed);
        let is_audited = schedule.begin(kernel.function, was_audited, has_new_writes);
        let inputs = is_audited.then(|| {
            let began = Instant::now();
            (task.writes.to_vec(), task.reductions.to_vec(), began.elapsed())
        });
        let mut outcome = kernel.run(instance, task);
        let (ended, mut auditing) = (Instant::now(), Duration::ZERO);
        if let (Ok(()), Some((mut writes, mut reductions, copying))) = (&outcome, inputs) {
            let mut again = Task { writes: &mut writes, reductions: &mut reductions, ..*task };
            outcome = self.audit(kernel, schedule, task, &mut again);
            auditing = copying + ended.elapsed();
        }
        let passed = ended - std::mem::replace(last_ended, ended);
        schedule.end(Times { passed, looking, auditing });
        self.idle.lock().push(pooled);
        outcome
    }

    /// An instance that has run only other kernels comes first, so that whatever they left for
    /// this kernel is found wherever the tasks run.
    fn take(&self, kernel: &Callable) -> Result<Pooled, KernelError> {
        let (thread, mut idle) = (std::thread::current().id(), self.idle.lock());
        let merit = |p: &Pooled| (p.schedule.is_untried(kernel.function), p.thread == thread);
        match (0..idle.len()).max_by_key(|&index| merit(&idle[index])) {
            Some(best) => Ok(Pooled { thread, ..idle.swap_remove(best) }),
            None => {
                drop(idle);
                self.another(kernel.environment)
            }
        }
    }

    fn another(&self, environment: Environment) -> Result<Pooled, KernelError> {
        let instance = Instance::load(&self.image, environment)?;
        let schedule = AuditSchedule::new(self.budget, self.image.has_hidden_state());
        Ok(Pooled {
            statics: instance.watch(),
            instance,
            schedule,
            last_ended: Instant::now(),
            thread: std::thread::current().id(),
        })
    }

    /// Runs `again`, which has the inputs that `done` had, and compares the two.
    fn audit(
        &self,
        kernel: &Callable,
        schedule: &mut AuditSchedule,
        done: &Task<'_>,
        again: &mut Task<'_>,
    ) -> Result<(), KernelError> {
        let Auditor { instance, leaks } = &mut *self.auditor.lock();
        let is_first = !kernel.was_audited.swap(true, Relaxed);
        let leaks_now = instance.as_ref().is_some_and(Instance::may_leak);
        let fresh = match instance.take() {
            None => Instance::load(&self.image, kernel.environment)?,
            Some(used) if leaks_now && *leaks >= LEAKS_MAX && !is_first => {
                schedule.on_stale_audit();
                used
            }
            Some(used) => {
                *leaks += u32::from(leaks_now && !is_first);
                used.reload(&self.image, kernel.environment)?
            }
        };
        let symptom = match kernel.run(instance.insert(fresh), again) {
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
