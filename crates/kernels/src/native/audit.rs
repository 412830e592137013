//! Audits: running a task again, in a freshly loaded copy of its library.
//!
//! If the runs differ, the kernel depends on what earlier tasks left in static variables. A
//! kernel's 1st, 2nd, 4th, 8th... task in an instance is audited, and so is any whose
//! [twin](super::twin) disagrees.

use std::collections::HashMap;
use std::thread::ThreadId;

use parking_lot::Mutex;
use stencil_forensics::backtrace::KNOWN_CAUSE;
use stencil_model::{Accumulator, Buffer, KernelError, Task};

use super::Callable;
use super::guard::Loan;
use super::instance::{Image, Instance, Voice};
use super::setup::Progress;
use crate::files;

/// Unloading may not free all that a library has allocated. After this many such leaks, the copy for
/// audits is reloaded only for a kernel's first two tasks. It still has another history than the
/// instance that it is compared with, since it runs only the audited tasks.
const LEAKS_MAX: u32 = 8;
/// A refusal names at most this many variables.
const NAMES_MAX: usize = 12;

const ADVICE: &str = "Static and module variables may hold scratch data, and constants that are the \
    same for every task. Keep anything else in a field or pass it as an argument, and set constants \
    in `stencil_init`, or in a kernel that is launched with numbers alone. `stencil run \
    --check` looks for more such mistakes";

pub const CAUSE_OF_CRASH: &str = "The task had just succeeded, and crashed when it was run again in a fresh \
    copy of its library. If it uses variables that another kernel sets or allocates, do that in \
    `stencil_init`, or in a launch with numbers alone";

/// What a task's outputs held before it ran.
#[derive(Clone, Default)]
pub struct Outputs {
    pub writes: Vec<Buffer>,
    pub reductions: Vec<Accumulator>,
}

impl Outputs {
    pub fn copy_from(&mut self, task: &Task<'_>) {
        copy_windows(task, task.writes, &mut self.writes);
        task.reductions.clone_into(&mut self.reductions);
    }
}

/// Copies as much of these outputs as `task` sees. Of a tile that runs in bands, that is one band.
pub fn copy_windows(task: &Task<'_>, outputs: &[Buffer], copies: &mut Vec<Buffer>) {
    copies.resize_with(outputs.len(), Buffer::default);
    for ((&field, output), copy) in task.launch.writes.iter().zip(outputs).zip(copies) {
        let window = task.window(field, output.len());
        copy.resize(output.len());
        copy[window.clone()].copy_from_slice(&output[window]);
    }
}

/// The instances of one library that run tasks again. There is one for each thread if the
/// library has thread-local variables, and otherwise one in all.
#[derive(Default)]
pub struct Auditors(Mutex<HashMap<Option<ThreadId>, Auditor>>);

#[derive(Default)]
struct Auditor {
    instance: Option<Instance>,
    progress: Progress,
    leaks: u32,
}

impl Auditors {
    /// Runs the task `done` again, and says how it differed, if it did. It
    /// began with the outputs `before`.
    ///
    /// It is run twice. The second run sees what the same tile leaves behind, and so finds state
    /// that only like tiles pass on, such as those at one edge, whatever ran before `done`.
    pub fn compare(
        &self,
        image: &Image,
        kernel: &Callable,
        must_reload: bool,
        done: &Task<'_>,
        before: Outputs,
    ) -> Result<Option<String>, KernelError> {
        let thread = image.has_thread_locals().then(|| std::thread::current().id());
        let mut auditors = self.0.lock();
        let Auditor { instance, progress, leaks } = auditors.entry(thread).or_default();
        let is_optional = !must_reload && kernel.setups.missed_by(progress).is_some();
        let may_skip_reload = is_optional && instance.as_ref().is_some_and(Instance::may_leak);
        let fresh = match instance.take() {
            None => Instance::load(image, Voice::Muted)?,
            Some(used) if may_skip_reload && *leaks >= LEAKS_MAX => used,
            Some(used) => {
                *leaks += u32::from(may_skip_reload);
                *progress = Progress::default();
                used.reload(image)?
            }
        };
        let fresh = instance.insert(fresh);
        let mut inputs = std::iter::repeat_n(before, 2);
        KNOWN_CAUSE.set(Some(CAUSE_OF_CRASH));
        let symptom = inputs.find_map(|Outputs { mut writes, mut reductions }| {
            let again = &mut Task { writes: &mut writes, reductions: &mut reductions, ..*done };
            let caught_up = kernel.setups.catch_up(fresh, progress, again);
            match caught_up.and_then(|()| Loan::suspended(|| kernel.run(fresh, again))) {
                Err(why) => Some(format!("failed ({why})")),
                Ok(()) => difference(done, again).map(|what| format!("gave another {what}")),
            }
        });
        KNOWN_CAUSE.set(None);
        let inputs = files::thread::check_muted_set_up();
        if symptom.is_some() {
            // It may have stopped while it held a lock.
            (*instance, *progress) = Default::default();
            inputs?;
        }
        Ok(symptom)
    }
}

/// The error for a task whose audit showed `symptom`, in an instance whose variables have `changed`.
pub fn refusal(symptom: &str, changed: &[String]) -> KernelError {
    let names = changed[..changed.len().min(NAMES_MAX)].join(", ");
    let suspects = match changed.len() {
        0 => String::new(),
        1..=NAMES_MAX => format!(" Tasks have changed {names}."),
        all => format!(" Tasks have changed {names} and {} more variables.", all - NAMES_MAX),
    };
    format!(
        "it depends on state that earlier tasks left in its library: in another copy of the \
         library, the same task {symptom}.{suspects} {ADVICE}"
    )
    .into()
}

/// What differs between the results of two runs of one task. Margins and land do not count.
pub fn difference(one: &Task<'_>, other: &Task<'_>) -> Option<String> {
    let written = one.launch.writes.iter().zip(one.writes.iter().zip(&*other.writes));
    for (&field, (a, b)) in written {
        let [own, others] = [a, b].map(|it| &it[one.window(field, it.len())]);
        if own != others && one.contents(field, a) != one.contents(field, b) {
            return Some(format!("`{}`", one.schema.field(field).name));
        }
    }
    let totals = [one, other].map(|task| task.reductions.iter().map(Accumulator::finish));
    let [a, b] = totals;
    a.ne(b).then(|| "reduced value".to_owned())
}
