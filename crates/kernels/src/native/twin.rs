//! Runs every task again in a second instance, whose memory is put back after each
//! (`journal/checking-every-task.md`).
//!
//! That instance, the *twin*, is thus as good as freshly loaded, at a small part of the cost. If its
//! result differs, an [audit](super::audit) decides, so a twin can never refuse a sound kernel.

use std::collections::BTreeMap;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use stencil_forensics::backtrace::KNOWN_CAUSE;
use stencil_model::{Buffer, Task};

use super::Callable;
use super::audit::{self, Outputs};
use super::instance::{Function, Image, Instance, Voice};
use super::memory::Snapshot;
use super::printing::open_streams;
use super::setup::Progress;

/// A run is slow if it takes this many times as long as the task itself, and [`SLOW_MARGIN`] more.
const SLOW_FACTOR: u32 = 4;
const SLOW_MARGIN: Duration = Duration::from_micros(100);
/// After so many slow runs in a row, a kernel is taken to compute constants on its first call.
const SLOW_RUNS_MAX: u32 = 3;
/// A twin that has kept the changes of so many tasks of one kernel merely follows its original.
const KEPT_MAX: u32 = 16;
/// Its private logs hold the lines of no more runs of a kernel.
const LOGGED_RUNS_MAX: u64 = 32;

/// How the tasks of one instance are checked.
pub enum Check {
    /// It has run no task since it was last set up.
    Unused,
    /// No task has changed its memory, so none can depend on another.
    Unchanged(Snapshot),
    /// One has, and the next needs a twin.
    Changed,
    Twinned(Box<Twin>),
    /// Its memory cannot be put back, so only audits check it.
    Sampled,
}

impl Check {
    /// Call it before the instance makes set-up calls, if it has `missed` any, or runs a task.
    pub fn review(&mut self, missed: bool) {
        match self {
            Self::Unchanged(snapshot) if snapshot.has_changed() => *self = Self::Changed,
            Self::Unchanged(_) if missed => *self = Self::Unused,
            _ => {}
        }
    }

    /// The twin that must repeat `task`, which `original` is about to run.
    pub fn twin(
        &mut self,
        image: &Image,
        original: &Instance,
        task: &Task<'_>,
    ) -> Option<&mut Twin> {
        match self {
            Self::Unused => {
                let snapshot = image.can_be_restored().then(|| original.snapshot(task));
                *self = snapshot.flatten().map_or(Self::Sampled, Self::Unchanged);
            }
            Self::Changed if original.is_large() => *self = Self::Sampled,
            Self::Changed => *self = Twin::load(image).map_or(Self::Sampled, Self::Twinned),
            _ => {}
        }
        if let Self::Twinned(twin) = self { Some(twin) } else { None }
    }
}

#[derive(Default)]
struct History {
    runs: u64,
    slow_runs: u32,
    kept: u32,
}

pub struct Twin {
    /// What each run starts from.
    start: Option<Snapshot>,
    instance: Instance,
    progress: Progress,
    kernels: BTreeMap<Function, History>,
    /// The outputs of the original's task, as they were before it.
    pub before: Outputs,
    writes: Vec<Buffer>,
}

/// What came of a task's run in a twin. After any but the first, the twin is of no more use.
#[derive(PartialEq, Eq)]
pub enum Verdict {
    Agrees,
    Differs,
    CannotBeRestored,
}

impl Twin {
    fn load(image: &Image) -> Option<Box<Self>> {
        let instance = Instance::load(image, Voice::Muted).ok()?;
        let (start, progress, kernels, before, writes) = Default::default();
        Some(Box::new(Self { start, instance, progress, kernels, before, writes }))
    }

    /// Runs the task `done` again, which has taken the original this much `time`.
    pub fn compare(&mut self, kernel: &Callable, done: &Task<'_>, time: Duration) -> Verdict {
        let Self { start, instance, progress, kernels, before, writes } = self;
        audit::copy_windows(done, &before.writes, writes);
        let again = &mut Task { writes, reductions: &mut before.reductions.clone(), ..*done };
        if start.is_none() || kernel.setups.missed_by(progress) != Some(0) {
            *start = None;
            if kernel.setups.catch_up(instance, progress, again).is_ok() {
                *start = instance.snapshot(again);
            }
        }
        let Some(snapshot) = start else { return Verdict::CannotBeRestored };
        let streams = open_streams();
        KNOWN_CAUSE.set(Some(audit::CAUSE_OF_CRASH));
        let (outcome, own_time) = timed(|| kernel.run(instance, again));
        KNOWN_CAUSE.set(None);
        if outcome.is_err() || audit::difference(done, again).is_some() {
            return Verdict::Differs;
        }
        if instance.is_large() {
            return Verdict::CannotBeRestored;
        }
        let History { runs, slow_runs, kept } = kernels.entry(kernel.function).or_default();
        *runs += 1;
        if runs.is_multiple_of(LOGGED_RUNS_MAX) {
            crate::files::thread::empty_private_logs();
        }
        *slow_runs = if own_time > time * SLOW_FACTOR + SLOW_MARGIN { *slow_runs + 1 } else { 0 };
        // A first call may have left a file open, where no variable shows it.
        if *slow_runs < SLOW_RUNS_MAX && streams == open_streams() && snapshot.restore(again) {
            return Verdict::Agrees;
        }
        (*start, *slow_runs, *kept) = (None, 0, *kept + 1);
        *start = (*kept < KEPT_MAX).then(|| instance.snapshot(again)).flatten();
        if start.is_some() { Verdict::Agrees } else { Verdict::CannotBeRestored }
    }
}

/// Also returns the processor time that `action` took, which does not depend on the machine's load.
pub fn timed<T>(action: impl FnOnce() -> T) -> (T, Duration) {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let began = now();
    (action(), now().saturating_sub(began))
}
