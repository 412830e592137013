//! Gives each running task an instance of its library to itself, and audits some tasks.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Once;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::ThreadId;

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use stencil_model::{KernelError, Task};
use thread_local::ThreadLocal;

use super::audit::{self, Auditors, Outputs};
use super::bundle::Bundle;
use super::context::Environment;
use super::first_reads::FirstReads;
use super::instance::{Function, Image, Instance, Voice};
use super::setup::{Progress, Setups};
use super::statics::Statics;
use super::trial::Trials;
use super::twin::{self, Check, Verdict};
use super::{Callable, NativeConfig};
use crate::{Role, files};

const NOT_A_SETUP_CALL: &str = "it sets its library's variables, but other copies of the library cannot \
    repeat it. That takes a launch with numbers alone, on all partitions and outside `repeat`, and a \
    job may make only so many. Pass what changes from step to step to the kernels that use it, and \
    make its work arrays local";

thread_local! {
    static THREAD: ThreadId = std::thread::current().id();
}

/// An instance that runs tasks for the job. It is boxed, since every task takes it and puts it back.
struct Pooled {
    statics: Statics,
    check: Check,
    instance: Instance,
    progress: Progress,
    first_reads: FirstReads,
    /// Whether it is known that the instance may differ from a fresh one.
    is_dirty: bool,
    /// How many tasks of each kernel it has begun.
    tasks: BTreeMap<Function, u64>,
    /// The thread that had it last, whose cache holds its scratch arrays.
    thread: ThreadId,
    /// Whether it is for tasks that [are muted](Task::is_muted).
    is_muted: bool,
}

impl Pooled {
    fn new(image: &Image, instance: Instance, is_muted: bool) -> Box<Self> {
        Box::new(Self {
            statics: instance.watch(),
            // A muted task repeats one that is checked where it runs for the job.
            check: if is_muted { Check::Sampled } else { Check::Unused },
            // What its constructors or `stencil_init` have allocated can change without a variable changing.
            is_dirty: image.has_hidden_state() || instance.has_allocated(),
            instance,
            progress: Progress::default(),
            first_reads: FirstReads::default(),
            tasks: BTreeMap::new(),
            thread: THREAD.with(Clone::clone),
            is_muted,
        })
    }

    /// Whether it may differ from a fresh instance. This reads its variables, until one has changed.
    fn may_have_state(&mut self) -> bool {
        self.is_dirty = self.is_dirty || self.statics.has_changed();
        self.is_dirty
    }
}

type Kept = CachePadded<Mutex<Option<Box<Pooled>>>>;

/// A shipped library, as one process runs it for one job.
pub struct Library {
    pub image: Image,
    role: Role,
    /// Whether it has thread-local variables, so that only the thread that loaded an instance can run it.
    pub is_bound_to_threads: bool,
    /// The instance that each thread used last, for ordinary and for muted tasks. Other threads seldom
    /// touch it, so a core's usual task shares no lock or cache line with another core.
    kept: [ThreadLocal<Kept>; 2],
    /// The other instances. One is added whenever none of these can run a task.
    #[allow(clippy::vec_box)]
    idle: Mutex<Vec<Box<Pooled>>>,
    auditors: Auditors,
    trials: Trials,
}

impl Library {
    /// Loads the library in `code`, and compares this machine with the driver's.
    pub(crate) fn load(
        code: &[u8],
        environment: Environment,
        role: Role,
    ) -> Result<Self, KernelError> {
        let mut bundle = Bundle::decode(code)?.for_this_machine();
        // A first load shows where the files are that were too large to ship. A second copies them too.
        loop {
            let image = Image::new(&bundle, environment, role == Role::Serial)?;
            let (kept, idle, auditors, trials) = Default::default();
            let is_bound_to_threads = image.has_thread_locals();
            let library = Self { image, role, is_bound_to_threads, kept, idle, auditors, trials };
            let first = library.another(false)?;
            if let Some(drivers) = bundle.platform.take() {
                library.image.platform().check_against(&drivers)?;
            }
            if !Image::complete(&mut bundle)? {
                library.idle.lock().push(first);
                return Ok(library);
            }
        }
    }

    /// The kernel called `name`.
    pub(crate) fn find(
        &self,
        name: &str,
        NativeConfig { signature, setups, is_setup, .. }: NativeConfig,
        environment: Environment,
    ) -> Result<Callable, KernelError> {
        self.release_kept();
        let idle = self.idle.lock().pop();
        let pooled = idle.map_or_else(|| self.another(false), Ok)?;
        let function = pooled.instance.find(name);
        let setups = Setups::find(setups, is_setup, &pooled.instance, environment, self.role);
        self.idle.lock().push(pooled);
        let (function, setups) = (function?, setups?);
        let (audited, first_task) = (0.into(), Once::new());
        Ok(Callable { function, signature, environment, setups, is_setup, audited, first_task })
    }

    /// Runs one task.
    pub fn run(&self, kernel: &Callable, task: &mut Task<'_>) -> Result<(), KernelError> {
        let mut pooled = self.take(kernel, task.is_muted)?;
        let has_caught_up = kernel.setups.missed_by(&pooled.progress) == Some(0);
        pooled.check.review(!has_caught_up);
        kernel.setups.catch_up(&mut pooled.instance, &mut pooled.progress, task)?;
        let has_no_data = task.stored().next().is_none() && task.halos.is_empty();
        // `stencil run --check` compares every task, and so needs no audits.
        let is_checked = matches!(self.role, Role::Serial | Role::Isolated);
        let outcome = match kernel.is_setup {
            true if has_caught_up && pooled.progress.has_set_variables() => Ok(()),
            true => {
                if has_caught_up {
                    kernel.run(&mut pooled.instance, task)?;
                }
                kernel.setups.note_launch(&pooled.instance, task);
                Ok(())
            }
            false if has_no_data && task.reductions.is_empty() => {
                let before = pooled.instance.hash_memory(task);
                kernel.run(&mut pooled.instance, task)?;
                let has_changed = pooled.instance.hash_memory(task) != before;
                if has_changed { Err(NOT_A_SETUP_CALL.into()) } else { Ok(()) }
            }
            false if is_checked => kernel.run(&mut pooled.instance, task),
            false => self.run_and_audit(kernel, &mut pooled, task),
        };
        // An instance that has failed is dropped, since it may have stopped while it held a lock.
        outcome?;
        if pooled.tasks.get(&kernel.function) == Some(&1) {
            pooled.first_reads.note();
        } else {
            pooled.first_reads.forget_those_read_again();
        }
        if self.role == Role::Isolated && pooled.may_have_state() {
            let fresh = pooled.instance.reload(&self.image)?;
            pooled = Pooled::new(&self.image, fresh, false);
        }
        *self.kept[usize::from(task.is_muted)].get_or_default().lock() = Some(pooled);
        if is_checked { Ok(()) } else { self.trials.check(&self.image, kernel, task) }
    }

    /// The variables that have changed in the instances that are not running a task.
    pub fn changed_variables(&self) -> Vec<String> {
        self.release_kept();
        self.idle.lock().iter().flat_map(|pooled| pooled.statics.changed_variables()).collect()
    }

    /// Unloads its idle instances if they may have files open, so that their destructors close those.
    pub fn close_files(&self) {
        if self.image.opens_files() {
            self.release_kept();
            let idle = std::mem::take(&mut *self.idle.lock());
            drop(idle);
        }
    }

    fn run_and_audit(
        &self,
        kernel: &Callable,
        pooled: &mut Pooled,
        task: &mut Task<'_>,
    ) -> Result<(), KernelError> {
        let nth = *pooled.tasks.entry(kernel.function).and_modify(|count| *count += 1).or_insert(1);
        let is_sample = nth.is_power_of_two()
            && pooled.may_have_state()
            && kernel.audited.fetch_max(nth, Relaxed) < nth;
        let kernels = pooled.tasks.keys().copied();
        let is_audited =
            pooled.first_reads.asks_for_audit(kernel.function, task, kernels) || is_sample;
        let Pooled { check, instance, .. } = pooled;
        let mut twin = check.twin(&self.image, instance, task);
        if !is_audited && twin.is_none() {
            return kernel.run(instance, task);
        }
        let mut before = Outputs::default();
        twin.as_mut().map_or(&mut before, |twin| &mut twin.before).copy_from(task);
        let ((outcome, time), can_repeat) =
            files::thread::keeping_originals(|| twin::timed(|| kernel.run(instance, task)));
        if outcome.is_err() || !can_repeat {
            return outcome;
        }
        let mut is_suspect = false;
        if let Some(twin) = twin {
            let verdict = twin.compare(kernel, task, time);
            is_suspect = verdict == Verdict::Differs;
            if is_audited || is_suspect {
                before = std::mem::take(&mut twin.before);
            }
            if verdict != Verdict::Agrees {
                *check = Check::Sampled;
            }
        }
        if !is_audited && !is_suspect {
            return Ok(());
        }
        match self.auditors.compare(&self.image, kernel, is_suspect || nth <= 2, task, before)? {
            Some(symptom) => Err(audit::refusal(&symptom, &pooled.statics.changed_variables())),
            None => Ok(()),
        }
    }

    fn release_kept(&self) {
        let kept = Vec::from_iter(self.kept.iter().flatten().filter_map(|kept| kept.lock().take()));
        self.idle.lock().extend(kept);
    }

    /// Takes the thread's own instance if that has run the kernel before. Otherwise an instance that
    /// has run only other kernels comes first, so that an audit finds whatever they left for this one.
    fn take(&self, kernel: &Callable, is_muted: bool) -> Result<Box<Pooled>, KernelError> {
        kernel.first_task.call_once(|| self.release_kept());
        let (thread, mut own) = (
            THREAD.with(Clone::clone),
            self.kept[usize::from(is_muted)].get_or_default().lock().take(),
        );
        if let Some(own) = own.take_if(|own| {
            own.thread == thread
                && own.tasks.contains_key(&kernel.function)
                && kernel.setups.missed_by(&own.progress) == Some(0)
        }) {
            return Ok(own);
        }
        let mut idle = self.idle.lock();
        idle.extend(own);
        let is_bound = self.is_bound_to_threads;
        let merit = |(index, p): (usize, &Pooled)| {
            let missed = kernel
                .setups
                .missed_by(&p.progress)
                .filter(|_| p.is_muted == is_muted && (!is_bound || p.thread == thread))?;
            let is_untried = !p.tasks.is_empty() && !p.tasks.contains_key(&kernel.function);
            Some((Reverse(missed), is_untried, p.thread == thread, index))
        };
        match idle.iter().map(Box::as_ref).enumerate().filter_map(merit).max() {
            Some((.., best)) => {
                idle[best].thread = thread;
                Ok(idle.swap_remove(best))
            }
            None => {
                drop(idle);
                self.another(is_muted)
            }
        }
    }

    fn another(&self, is_muted: bool) -> Result<Box<Pooled>, KernelError> {
        let voice = if is_muted { Voice::Quiet } else { Voice::Heard };
        Ok(Pooled::new(&self.image, Instance::load(&self.image, voice)?, is_muted))
    }
}
