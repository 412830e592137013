//! Hands ready partitions to cores, and takes them back.

use std::cmp::Reverse;
use std::time::Duration;

use stencil_model::{Halo, PartitionId};

use super::slot::{Slot, State};
use super::view::View;
use super::walk::Walker;
use super::{Board, Local, Notice};
use crate::engine::core::Forecast;
use crate::engine::lock::lock;
use crate::engine::signals::Status;
use crate::engine::splitting::is_brief;
use crate::engine::tape::{Cursor, Work};
use crate::engine::{Core, TaskKind};

/// In which queues a core looks for a task, besides its own.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    /// After a short task, in none. After a long one, as for [`Self::Unattended`].
    Usual,
    /// In those whose own cores are busy or asleep.
    Unattended,
    /// In all.
    Any,
}

impl Board {
    /// Gives an idle core a task, if it finds one. Either way, the core may then have news.
    pub fn start(&self, core: &mut Core, reach: Reach) -> bool {
        let own = core.index();
        let mut guard = self.local(own);
        let Some(local) = &mut *guard else { return false };
        let mut is_turned_away = false;
        while let Some(from) = match is_turned_away {
            true => (self.signals.queued(own) > 0).then_some(own),
            false => self.choose_queue(core, reach),
        } {
            let is_borrowed = from != own && !core.runs_long_tasks();
            let popped = self.with_queue(from, |queue| {
                (from == own || !queue.is_reserved(&local.view.context))
                    .then(|| queue.pop(is_borrowed))
            });
            is_turned_away |= popped.is_none();
            self.refresh(local);
            let Some(id) = popped.flatten() else { continue };
            let (mut walker, slot) = Walker::new(self, local, id);
            let mut slot = lock(slot);
            if let State::Ready(kind) = slot.state {
                assign(core, walker.view, &mut slot, kind);
                drop(slot);
                local.is_in_task = true;
                return true;
            }
            walker.walk(&mut slot, false);
            core.has_news |= walker.has_news;
        }
        false
    }

    /// Walks the woken partitions of every core, which may all be inside long tasks.
    pub fn walk_woken(&self) {
        for core in 0..self.cores() {
            let Some(local) = &mut *self.local(core) else { continue };
            // An idle core's view would otherwise keep old steps and code alive.
            self.refresh(local);
            let pop = || self.with_queue(core, |it| it.is_open.then(|| it.woken.pop()).flatten());
            while let Some(id) = pop() {
                self.refresh(local);
                let (mut walker, slot) = Walker::new(self, local, id);
                walker.walk(&mut lock(slot), false);
            }
        }
    }

    /// Takes back a core that has executed its task, which took `elapsed`. Returns false if the task's
    /// run is over, so that the engine must be told instead.
    pub fn finish(&self, core: &mut Core, elapsed: Duration) -> bool {
        let mut guard = self.local(core.index());
        let Some(local) = guard.as_mut().filter(|it| core.belongs_to(&it.view.context)) else {
            *lock(&self.abandoned) -= 1;
            return false;
        };
        local.tasks_ended += 1;
        local.is_in_task = false;
        let partition = match core.release(elapsed) {
            Ok(partition) => partition,
            Err(fault) => {
                self.notify(Notice::Fault(fault));
                core.has_news = true;
                return true;
            }
        };
        self.refresh(local);
        let (id, cursor, kind) = (partition.slot(), partition.cursor, core.task_kind());
        self.note_kernel(local, cursor, core, elapsed);
        self.keep_files(&local.view, cursor, core);
        // After its edges, the partition stays at the launch for the whole task.
        let launches = if kind == TaskKind::Edges { 0 } else { core.launches().len() };
        if launches > 0 {
            self.keep_terms(&local.view, cursor, core);
        }
        if kind != TaskKind::Edges {
            let here = local.view.context.assignment.rank;
            core.visit_halos_for(here, &partition, |reader: PartitionId, stamp, halo| {
                let data = local.pool.take(&mut halo.data);
                let slot = local.slots.get(&self.slots, reader);
                self.deliver((reader, slot), stamp, Halo { data, ..*halo });
            });
        }

        let (mut walker, slot) = Walker::new(self, local, id);
        let slot = &mut *lock(slot);
        let iteration = walker.view.tape.get(cursor).expect("a task is at a step").iteration;
        core.sent_bytes().into_iter().for_each(|bytes| slot.times.add_exchange(bytes));
        slot.times.add(iteration, core.launches().map(|launch| launch.kernel), kind, elapsed);
        slot.uncounted_busy += elapsed;
        slot.partition = Some(partition);
        if core.kernel().is_some() {
            slot.core = if core.runs_long_tasks() { core.index() } else { slot.home };
        }
        (0..launches).for_each(|_| walker.pass(slot));
        // A partition that has just added to a reduction does not go depth first. The other
        // partitions then add their terms sooner, and later work hides the wait for the total.
        walker.walk(slot, core.launches().any(|launch| launch.reductions.is_empty()));
        core.has_news |= walker.has_news;
        true
    }

    /// Short tasks stay at home, where their neighbours' halos are in the cache, and only a core with
    /// nothing to do borrows one. Among long tasks the order matters more, so the most urgent goes first.
    fn choose_queue(&self, core: &Core, reach: Reach) -> Option<usize> {
        let (own, signals) = (core.index(), &self.signals);
        let in_reach = (own..self.cores()).chain(0..own).filter(|&other| {
            signals.queued(other) > 0
                && (other == own
                    || reach == Reach::Any
                    || signals.status(other) != Status::Spinning)
        });
        if core.runs_long_tasks() {
            in_reach.min_by_key(|&other| signals.urgency(other))
        } else if signals.queued(own) > 0 {
            Some(own)
        } else if reach > Reach::Usual {
            in_reach.min_by_key(|&other| Reverse(signals.queued(other)))
        } else {
            None
        }
    }

    /// Notes the time of a task that began at `cursor`, if it ran a kernel.
    fn note_kernel(&self, local: &mut Local, cursor: Cursor, core: &mut Core, elapsed: Duration) {
        let Some(launch) = core.launches().next() else { return };
        let (View { context, tape, .. }, kernel) = (&local.view, launch.kernel);
        let step = tape.get(cursor).expect("a task is at a step");
        local.histories.add(kernel, step.stamp.tick, step.iteration, elapsed);
        if context.schema.auto_tiles().is_some() {
            let waited = if launch.halos.is_empty() { Duration::ZERO } else { core.waited() };
            local.lateness.add(waited, elapsed);
            if !is_brief(elapsed) && !context.slow_kernels.contains(&kernel) {
                self.notify(Notice::Slow(kernel));
                core.has_news = true;
            }
        }
    }

    /// Files what a task has used under its launches, of which the first is at `cursor`.
    fn keep_files(&self, view: &View, cursor: Cursor, core: &mut Core) {
        for used in core.take_files() {
            let offset = view.tape.from(cursor).position(|step| step.serial == used.serial);
            let mut files = lock(&self.files);
            let files = files.entry(Cursor(cursor.0 + offset.unwrap_or(0) as u64)).or_default();
            if !used.is_covered_by(files) {
                files.push(used);
            }
        }
    }

    fn keep_terms(&self, view: &View, cursor: Cursor, core: &Core) {
        for (index, term) in core.reductions().iter().enumerate() {
            let tick = view.tape.get(cursor).expect("a task is at a step").stamp.tick;
            let mut terms = lock(&self.cores[core.index()].terms);
            match terms.iter_mut().find(|it| (it.0, it.1) == (tick, index)) {
                Some((.., sum)) => sum.merge(term),
                None => terms.push((tick, index, term.clone())),
            }
        }
    }
}

fn assign(core: &mut Core, view: &View, slot: &mut Slot, kind: TaskKind) {
    let partition = slot.partition.take().expect("a ready partition is here");
    slot.state = State::Running(partition.cursor);
    let mut forecast = Forecast {
        length: Some(Duration::ZERO),
        slack: view.worker_load.slack(slot.load.iteration_ns),
        core_change_cost: view.worker_load.core_change_cost(slot.load.state_bytes),
        ..Forecast::default()
    };
    let step = view.tape.get(partition.cursor).expect("a ready partition is at a step");
    if let Work::Launch(launch, _) = &step.work {
        forecast.length = slot.times.latest(launch.kernel, kind);
        forecast.launch_length =
            slot.times.latest(launch.kernel, TaskKind::Launch).unwrap_or_default();
    }
    core.assign(&view.context, &view.tape, partition, kind, forecast);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_core_prefers_its_own_partitions_only_where_nothing_waits_for_that() {
        // Each of three queues has one long task, with this urgency, or else none.
        let chosen = |urgencies: [Option<u64>; 3], spinning: Option<usize>, reach: Reach| {
            let board = Board::new(3);
            for (core, urgency) in urgencies.into_iter().enumerate() {
                board.signals.show(core, usize::from(urgency.is_some()), urgency.unwrap_or(0));
                board.signals.set_spinning(core, spinning == Some(core));
            }
            board.choose_queue(&Core::new(1), reach)
        };
        assert_eq!(chosen([Some(5), Some(5), Some(5)], None, Reach::Usual), Some(1));
        assert_eq!(chosen([Some(3), Some(5), Some(5)], None, Reach::Usual), Some(0));
        // A task is left for its own core while that is idle and awake.
        assert_eq!(chosen([Some(3), Some(5), Some(5)], Some(0), Reach::Usual), Some(1));
        assert_eq!(chosen([Some(3), None, None], Some(0), Reach::Unattended), None);
        assert_eq!(chosen([Some(3), None, None], Some(0), Reach::Any), Some(0));
    }
}
