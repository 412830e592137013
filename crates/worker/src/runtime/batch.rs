//! The tasks that one core takes from the engine together (`journal/task-rate.md`).
//!
//! Each turn at the engine's lock costs microseconds of cache misses and waiting. So while tasks
//! are short and plentiful, a core takes several in one turn, and hands them back in one.
//! A task may turn out to be long, or never end. Its batch is then broken up, so that it holds up
//! no other task.

use std::net::SocketAddr;
use std::time::Duration;

use crate::{Affinity, Core, Engine};

const TASKS_MAX: usize = 8;
/// The most that a batch of several tasks is expected to take. Their halos wait for its end.
const LENGTH_MAX: Duration = Duration::from_micros(400);

/// One core's tasks. Call [`Self::refill`], execute each task between [`Self::begin`] and
/// [`Self::end`], give each of [`Self::tasks`] to [`Engine::finish`], and repeat.
pub struct Batch {
    /// The first `len` are the batch. Each has a [`Core`] of its own.
    tasks: [BatchedTask; TASKS_MAX],
    len: usize,
    /// How many of those have run.
    ended: usize,
    /// While the next one runs, whether [`Self::break_up_if_stalled`] has found it running.
    running: Option<bool>,
    /// Whether the task after those has been started too. It did not fit, and leads the next batch.
    has_leftover: bool,
    forecast: Option<Duration>,
    /// How many cores the worker has.
    cores: usize,
}

/// A task in a [`Batch`].
#[derive(Default)]
pub struct BatchedTask {
    /// The task itself.
    pub core: Box<Core>,
    /// How long it took, once it has run.
    pub elapsed: Duration,
}

impl Batch {
    /// An empty batch, for one of a worker's `cores`.
    pub fn new(cores: usize) -> Self {
        let (tasks, len, ended, running, has_leftover, forecast) = Default::default();
        Self { tasks, len, ended, running, has_leftover, forecast, cores }
    }

    /// Replaces the batch, which must have been handed back. Returns false if no task is ready.
    ///
    /// A batch grows only while twice as many tasks would be left for every core, so that a wrong
    /// forecast leaves no core idle.
    pub fn refill(&mut self, engine: &mut Engine, affinity: Affinity) -> bool {
        self.ended = 0;
        if std::mem::take(&mut self.has_leftover) {
            self.tasks.swap(0, self.len);
        } else if !engine.start_near(&mut self.tasks[0].core, Some(affinity)) {
            self.len = 0;
            return false;
        }
        (self.len, self.forecast) = (1, self.tasks[0].core.forecast());
        while let Some(so_far) = self.forecast
            && so_far + so_far / self.len as u32 <= LENGTH_MAX
            && engine.ready() > 2 * self.cores * self.len
            && let Some(BatchedTask { core, .. }) = self.tasks.get_mut(self.len)
            && engine.start(core)
        {
            let with_it = core.forecast().map(|length| so_far + length);
            self.has_leftover = with_it.is_none_or(|length| length > LENGTH_MAX);
            if self.has_leftover {
                break;
            }
            (self.len, self.forecast) = (self.len + 1, with_it);
        }
        true
    }

    /// Swaps the next task, if there is one, for a `spare` core. The batch is then free for other
    /// calls while the task runs.
    pub fn begin(&mut self, spare: &mut Box<Core>) -> bool {
        let Some(next) = self.tasks[..self.len].get_mut(self.ended) else { return false };
        std::mem::swap(&mut next.core, spare);
        self.running = Some(false);
        true
    }

    /// Swaps back the task that has run, which took `elapsed`.
    pub fn end(&mut self, core: &mut Box<Core>, elapsed: Duration) {
        assert!(self.running.take().is_some(), "only a task that has begun ends");
        let task = &mut self.tasks[self.ended];
        std::mem::swap(&mut task.core, core);
        (task.elapsed, self.ended) = (elapsed, self.ended + 1);
    }

    /// If a task has been running since the last call, gives all the others back to the engine.
    pub fn break_up_if_stalled(&mut self, engine: &mut Engine) {
        if !self.running.as_mut().is_some_and(|was_found| std::mem::replace(was_found, true)) {
            return;
        }
        for task in &mut self.tasks[..self.ended] {
            engine.finish(&mut task.core, task.elapsed);
        }
        for task in &mut self.tasks[self.ended + 1..self.len + usize::from(self.has_leftover)] {
            engine.put_back(&mut task.core);
        }
        self.tasks.swap(0, self.ended);
        (self.len, self.ended, self.has_leftover) = (1, 0, false);
    }

    /// The tasks, in the order in which they run.
    pub fn tasks(&mut self) -> &mut [BatchedTask] {
        &mut self.tasks[..self.len]
    }

    /// How long the batch should take, if all its tasks have run before.
    pub fn forecast(&self) -> Option<Duration> {
        self.forecast
    }

    /// The other workers that the batch may send halos to.
    pub fn destinations(&self) -> impl Iterator<Item = SocketAddr> {
        self.tasks[..self.len].iter().flat_map(|task| task.core.destinations())
    }
}
