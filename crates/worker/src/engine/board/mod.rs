//! What the cores of a worker share, so that a task needs no turn at the engine
//! (`journal/engine-without-a-lock.md`).
//!
//! The run [publishes](Board::publish) its tape, and each core keeps a copy. Each partition has a
//! [slot] with a lock of its own, and a home core, in whose [queue] it waits. Cores [walk] partitions
//! along the tape, run their [tasks], and put halos straight into their neighbours' slots. A core
//! needs the engine only when its partition is the last to pass a counted step, or it has a [`Notice`].
//!
//! Locks are taken in this order: the engine's, a core's [`Local`], a slot, and then any one other.

mod queue;
mod slot;
mod stretches;
mod tasks;
mod testing;
mod view;
mod walk;

use std::collections::BTreeMap;
use std::sync::Arc;

use crossbeam_utils::CachePadded;
use parking_lot::{Mutex, MutexGuard, RwLock};
use stencil_model::files::FileUse;
use stencil_model::{Accumulator, Halo, KernelId, PartitionId};
use stencil_protocol::worker::WorkerFault;
use stencil_protocol::{RankId, Tick};

use self::queue::Queue;
pub use self::slot::{Slot, State};
use self::slot::{SlotCache, Slots};
pub use self::tasks::Reach;
use self::view::{OwnLaunches, View};
use super::context::Context;
use super::kernel_history::KernelHistories;
use super::load::WorkerLoad;
use super::lock::{lock, spin};
use super::pool::Pool;
use super::signals::Signals;
use super::splitting::HaloLateness;
use super::tape::{Cursor, Stamp, Tape, Work};

/// What a core leaves for the run to do.
pub enum Notice {
    /// Every partition has added its terms to the reductions of this launch.
    Contributed(Tick),
    /// A partition has stopped at a patch that moves it to this rank, or else removes it.
    Departs(PartitionId, Option<RankId>),
    /// A task of this kernel took too long for it to be fused.
    Slow(KernelId),
    Fault(WorkerFault),
}

/// The partitions that wait for a value or a step, and may now be able to go on.
#[derive(Default)]
pub struct Wakes {
    pub all_parked: bool,
    pub all_idle: bool,
    /// Single partitions with their home cores, in case they are idle.
    pub some_idle: Vec<(usize, PartitionId)>,
}

/// It lasts as long as the engine, and holds one run at a time.
pub struct Board {
    pub signals: Signals,
    pub slots: Slots,
    cores: Vec<PerCore>,
    published: CachePadded<RwLock<Option<View>>>,
    notices: CachePadded<Mutex<Vec<Notice>>>,
    /// The files that tasks have used, by step.
    files: CachePadded<Mutex<BTreeMap<Cursor, Vec<FileUse>>>>,
    /// How many cores are still in tasks of runs that are over.
    abandoned: Mutex<usize>,
}

#[derive(Default)]
struct PerCore {
    /// A core holds this while it takes or returns a task, but not while the task runs.
    local: CachePadded<Mutex<Option<Local>>>,
    queue: CachePadded<Mutex<Queue>>,
    /// The terms that its tasks have added to each open reduction, by launch and index.
    terms: CachePadded<Mutex<Vec<(Tick, usize, Accumulator)>>>,
}

/// One core's own records of the run.
struct Local {
    view: View,
    launches: OwnLaunches,
    slots: SlotCache,
    pool: Pool,
    lateness: HaloLateness,
    /// Those of its tasks since the run last [collected](Board::collect) them, and their number.
    histories: KernelHistories,
    tasks_ended: u64,
    is_in_task: bool,
}

impl Board {
    pub fn new(cores: usize) -> Self {
        Self {
            signals: Signals::new(cores),
            slots: Slots::default(),
            cores: (0..cores).map(|_| PerCore::default()).collect(),
            published: CachePadded::default(),
            notices: CachePadded::default(),
            files: CachePadded::default(),
            abandoned: Mutex::default(),
        }
    }

    pub fn cores(&self) -> usize {
        self.cores.len()
    }

    /// Begins a run on an empty board. The cores' pools share the memory of `pool`.
    pub fn open(&self, context: &Arc<Context>, worker_load: WorkerLoad, pool: &Pool) {
        *self.published.write() = Some(View::new(context.clone(), worker_load));
        for (index, core) in self.cores.iter().enumerate() {
            self.with_queue(index, |queue| queue.is_open = true);
            *lock(&core.local) = Some(Local {
                view: View::new(context.clone(), worker_load),
                launches: OwnLaunches::default(),
                slots: SlotCache::default(),
                pool: pool.sibling(),
                lateness: HaloLateness::default(),
                histories: KernelHistories::default(),
                tasks_ended: 0,
                is_in_task: false,
            });
        }
    }

    /// Lets no more tasks begin.
    pub fn halt(&self) {
        (0..self.cores()).for_each(|core| self.with_queue(core, |queue| queue.is_open = false));
    }

    /// Adds the cores' latest histories to `histories`, and returns how many tasks those cover. If
    /// the run `is_over`, no core touches the board afterwards, and a task that ends is dropped.
    pub fn collect(&self, histories: &mut KernelHistories, is_over: bool) -> u64 {
        let tasks = self.cores.iter().filter_map(|core| {
            let mut guard = lock(&core.local);
            let local = guard.as_mut()?;
            histories.absorb(&mut local.histories);
            let tasks = std::mem::take(&mut local.tasks_ended);
            if guard.take_if(|_| is_over).is_some_and(|local| local.is_in_task) {
                *lock(&self.abandoned) += 1;
            }
            Some(tasks)
        });
        tasks.sum()
    }

    /// Whether a core is still in a task of a run that [is over](Self::collect).
    pub fn has_abandoned_tasks(&self) -> bool {
        *lock(&self.abandoned) > 0
    }

    /// Frees all that belongs to a run that [is over](Self::collect).
    pub fn clear(&self) {
        for (index, core) in self.cores.iter().enumerate() {
            self.with_queue(index, |queue| *queue = Queue::default());
            lock(&core.terms).clear();
        }
        self.slots.clear();
        *self.published.write() = None;
        lock(&self.notices).clear();
        lock(&self.files).clear();
    }

    /// Shows the cores the run as it is now, and then wakes the partitions that this may concern.
    pub fn publish(
        &self,
        (context, tape): (&Arc<Context>, &Tape),
        (worker_load, removals): (WorkerLoad, u64),
        wakes: &mut Wakes,
    ) {
        let mut guard =
            spin(|| self.published.try_write()).unwrap_or_else(|| self.published.write());
        let view = guard.as_mut().expect("a run opens the board");
        view.tape.follow(tape, Work::clone);
        (view.context, view.worker_load, view.removals) = (context.clone(), worker_load, removals);
        let version = self.signals.next_version();
        view.version = version;
        drop(guard);

        let Wakes { all_parked, all_idle, some_idle } = wakes;
        some_idle.sort_unstable();
        let mut by_core = some_idle.chunk_by(|a, b| a.0 == b.0).peekable();
        for core in 0..self.cores() {
            let some = by_core.next_if(|some| some[0].0 == core).unwrap_or_default();
            if some.is_empty() && !*all_parked && !*all_idle {
                continue;
            }
            self.with_queue(core, |Queue { woken, parked, idle, woken_for, .. }| {
                *woken_for = version;
                if *all_parked {
                    woken.append(parked);
                }
                if *all_idle && !idle.is_empty() {
                    woken.extend(idle.drain());
                }
                woken.extend(some.iter().map(|&(_, id)| id).filter(|id| idle.remove(id)));
            });
        }
        (*all_parked, *all_idle) = (false, false);
        some_idle.clear();
    }

    /// Gives a halo to a partition, which need not be here yet.
    pub fn deliver(&self, (to, slot): (PartitionId, &Mutex<Slot>), stamp: Stamp, halo: Halo) {
        let mut slot = lock(slot);
        let count = slot.inbox.put(stamp, halo);
        if let State::Receiving(awaited, links) = slot.state
            && awaited.tick == stamp.tick
            && (count >= links || awaited != stamp)
        {
            self.wake(to, &mut slot);
        }
    }

    /// Queues a partition to be walked. The step at its cursor must have been published.
    pub fn wake(&self, id: PartitionId, slot: &mut Slot) {
        slot.state = State::Woken;
        self.with_queue(slot.core, |queue| queue.woken.push(id));
    }

    pub fn take_notice(&self) -> Option<Notice> {
        let mut notices = lock(&self.notices);
        (!notices.is_empty()).then(|| notices.remove(0))
    }

    /// Gives `add` every core's terms for the launch at `tick`, each with its reduction's index.
    pub fn take_terms(&self, tick: Tick, mut add: impl FnMut(usize, &Accumulator)) {
        for core in &self.cores {
            let mut terms = lock(&core.terms);
            terms.extract_if(.., |it| it.0 == tick).for_each(|(_, index, term)| add(index, &term));
        }
    }

    /// The files that the tasks of the step at `cursor` have used.
    pub fn take_files(&self, cursor: Cursor) -> Vec<FileUse> {
        lock(&self.files).remove(&cursor).unwrap_or_default()
    }

    /// Calls `look` while no core takes or returns a task. It is told whether a partition is in a
    /// queue or a notice is waiting.
    pub fn while_still<T>(&self, look: impl FnOnce(bool) -> T) -> T {
        let _locals = Vec::from_iter(self.cores.iter().map(|core| lock(&core.local)));
        let has_notices = !lock(&self.notices).is_empty();
        look(has_notices || self.signals.queued_in_all() > 0)
    }

    fn notify(&self, notice: Notice) {
        if let Notice::Fault(_) = notice {
            self.halt();
        }
        lock(&self.notices).push(notice);
    }

    fn with_queue<T>(&self, core: usize, change: impl FnOnce(&mut Queue) -> T) -> T {
        let mut queue = lock(&self.cores[core].queue);
        let result = change(&mut queue);
        self.signals.show(core, queue.len(), queue.urgency());
        result
    }

    fn local(&self, core: usize) -> MutexGuard<'_, Option<Local>> {
        lock(&self.cores[core].local)
    }

    /// Brings a core's view up to date. Call it after taking a partition from a queue, since whoever
    /// put it there may have seen more of the tape.
    fn refresh(&self, local: &mut Local) {
        if local.view.version == self.signals.version() {
            return;
        }
        let guard = spin(|| self.published.try_read()).unwrap_or_else(|| self.published.read());
        let published = guard.as_ref().expect("a run opens the board");
        if published.removals != local.view.removals {
            local.slots.clear();
        }
        local.view.follow(published, &mut local.launches);
    }
}
