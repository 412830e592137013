//! Divides one window of a job's core-time among its uses.

use stencil_protocol::CoreTime;

/// What one rank did in a window.
#[derive(Clone, Copy, Default)]
pub(super) struct Effort {
    /// Over all its cores.
    pub busy_us: u64,
    /// On the wall clock.
    pub ungranted_us: u64,
}

/// What the leader saw of a window. Times are in core-microseconds.
#[derive(Clone, Copy, Default)]
pub(super) struct Window {
    pub wall_us: u64,
    /// By ranks.
    pub held: u64,
    pub spares: u64,
    /// While no rank owed a report.
    pub unowed: u64,
    pub blocks: u64,
    /// How many of those an earlier attempt had committed.
    pub blocks_again: u64,
    /// Whether they ran again to take a new placement, and not because of a fault.
    pub is_for_patch: bool,
    /// Whether a rank was missing, or being restored.
    pub has_fault: bool,
    /// Whether a checkpoint was being written, or partitions were moving.
    pub is_disturbed: bool,
    /// Whether a checkpoint was being written.
    pub is_saving: bool,
    /// Whether the job was held back until a checkpoint was saved.
    pub is_held: bool,
}

/// How the job uses its time when nothing special happens. Slowdowns are judged against it.
#[derive(Clone, Copy, Default)]
pub(super) struct Baseline {
    /// The sum of the calm windows, each of which counts for less as later ones come.
    time: CoreTime,
    blocks: f64,
    /// Whether it holds only the job's first window.
    is_setup: bool,
    /// How many of them there have been. Until the second, windows with moves count as calm too.
    windows: u32,
    /// How much disturbed windows have been *faster* than this, which only chance explains. It is
    /// set against later slowdowns, or else noise would count against checkpoints and never for them.
    credit: u64,
}

/// How much of the baseline each calm window leaves. It remembers about half a minute of them.
const BASELINE_DECAY: f64 = 0.97;
/// Sharing cores with a checkpoint lengthens tasks. Beyond this factor the job's own work has grown.
const TASK_SLOWDOWN_MAX: f64 = 1.5;

impl Baseline {
    /// What a window with this much task time would have used, had it been calm.
    fn expect(&self, blocks: u64, tasks: u64) -> Option<CoreTime> {
        (self.blocks > 0.0 && self.time.tasks > 0).then(|| {
            let by_tasks = tasks as f64 / self.time.tasks as f64;
            let by_blocks = blocks as f64 / self.blocks;
            let is_like =
                (1.0 / TASK_SLOWDOWN_MAX..=TASK_SLOWDOWN_MAX).contains(&(by_tasks / by_blocks));
            self.time.scaled(if is_like { by_blocks } else { by_tasks })
        })
    }
}

impl Window {
    /// `ranks` gives the cores and the effort of each. A calm window is added to the baseline.
    pub fn split(&self, ranks: &[(u32, Effort)], baseline: &mut Baseline) -> CoreTime {
        let cores = ranks.iter().map(|&(cores, _)| f64::from(cores)).sum::<f64>();
        let busy = ranks.iter().map(|(_, effort)| effort.busy_us as f64).sum::<f64>();
        let per_core = |&(cores, effort): &(u32, Effort)| effort.busy_us / u64::from(cores.max(1));
        let busiest = ranks.iter().map(per_core).max().unwrap_or(0) as f64;
        // The others may be short of grants only because this one holds the watermark back.
        let ungranted = ranks.iter().map(|(_, effort)| effort.ungranted_us).min().unwrap_or(0);

        let mut left = self.held;
        let mut take = |wanted: f64| {
            let taken = left.min(wanted as u64);
            left -= taken;
            taken
        };
        let mut time = CoreTime {
            tasks: take(busy),
            control: take((ungranted as f64 * cores).max(self.unowed as f64)),
            imbalance: take(busiest * cores - busy),
            network: take(f64::MAX),
            ..CoreTime::default()
        };
        self.blame_events(&mut time, baseline);
        let again = time.scaled(self.blocks_again as f64 / self.blocks.max(1) as f64);
        time = time - again + CoreTime { spares: self.spares, ..<_>::default() };
        *(if self.is_for_patch { &mut time.checkpoints_and_moves } else { &mut time.recovery }) +=
            again.total();
        time
    }

    fn blame_events(&self, time: &mut CoreTime, baseline: &mut Baseline) {
        let expected = baseline.expect(self.blocks, time.tasks);
        if self.has_fault {
            time.recovery = time.network.saturating_sub(expected.map_or(0, |usual| usual.network));
            time.network -= time.recovery;
        } else if self.is_saving || (self.is_disturbed && baseline.windows > 1) {
            let Some(mut usual) = expected else { return };
            if !self.is_held {
                // Only a hold makes workers lack grants because of a checkpoint.
                usual.control = time.control;
            }
            let excess = *time - usual;
            baseline.credit = baseline.credit.saturating_add((usual - *time).total());
            let forgiven = baseline.credit.min(excess.total());
            // Chance evens out within seconds. More credit than this comes from a change in the job.
            baseline.credit = (baseline.credit - forgiven).min(time.total());
            let blamed = excess.scaled(1.0 - forgiven as f64 / excess.total().max(1) as f64);
            *time = CoreTime { checkpoints_and_moves: blamed.total(), ..*time - blamed };
        } else if self.blocks > 0 && self.blocks_again == 0 {
            // The first window, in which the job set itself up, is replaced by the next. A job whose
            // partitions move from its start until its first checkpoint has only such windows.
            let is_first = baseline.blocks == 0.0;
            let decay = if std::mem::replace(&mut baseline.is_setup, is_first) {
                0.0
            } else {
                BASELINE_DECAY
            };
            baseline.time = baseline.time.scaled(decay) + *time;
            baseline.blocks = baseline.blocks * decay + self.blocks as f64;
            baseline.windows = baseline.windows.saturating_add((!self.is_disturbed).into());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two ranks of two cores for a millisecond, one of which has less to do.
    fn ranks(ungranted_us: [u64; 2]) -> [(u32, Effort); 2] {
        [0, 1].map(|i| (2, Effort { busy_us: [1400, 1000][i], ungranted_us: ungranted_us[i] }))
    }

    fn plain() -> Window {
        Window { held: 4000, spares: 500, blocks: 10, ..Window::default() }
    }

    #[test]
    fn a_rank_that_waits_for_a_busier_one_does_not_blame_the_controller() {
        let time = plain().split(&ranks([100, 300]), &mut Baseline::default());
        assert_eq!(time.parts().map(|part| part.1), [2400, 0, 500, 400, 400, 0, 800]);
    }

    #[test]
    fn only_the_slowdown_counts_against_a_checkpoint_or_a_failure() {
        let calm = &mut Baseline::default();
        plain().split(&ranks([0, 0]), calm);
        let slow = Window { held: 5000, ..plain() };
        let time =
            Window { is_disturbed: true, is_saving: true, ..slow }.split(&ranks([0, 0]), calm);
        assert_eq!((time.checkpoints_and_moves, time.network), (1000, 1200));
        let time = Window { has_fault: true, ..slow }.split(&ranks([0, 0]), calm);
        assert_eq!((time.recovery, time.network), (1000, 1200));
    }

    #[test]
    fn a_checkpoint_is_blamed_for_longer_tasks_uneven_workers_and_holds() {
        let calm = &mut Baseline::default();
        plain().split(&ranks([0, 0]), calm);
        let slowed = [2100, 1000].map(|busy_us| (2, Effort { busy_us, ungranted_us: 500 }));
        let slow = Window { held: 8000, is_disturbed: true, is_saving: true, ..plain() };
        let time = Window { is_held: true, ..slow }.split(&slowed, calm);
        assert_eq!(time.parts().map(|part| part.1), [2400, 0, 500, 0, 400, 4000, 1200]);
        let time = slow.split(&slowed, calm);
        assert_eq!((time.control, time.checkpoints_and_moves), (2000, 2000));
    }

    #[test]
    fn moves_stand_in_for_calm_until_the_job_has_had_some() {
        let calm = &mut Baseline::default();
        let moving = Window { is_disturbed: true, ..plain() };
        assert_eq!(moving.split(&ranks([0, 0]), calm).checkpoints_and_moves, 0);
        let saving = Window { held: 5000, is_saving: true, ..moving };
        assert_eq!(saving.split(&ranks([0, 0]), calm).checkpoints_and_moves, 1000);
        (0..2).for_each(|_| _ = plain().split(&ranks([0, 0]), calm));
        let slowed = Window { held: 5000, ..moving }.split(&ranks([0, 0]), calm);
        assert!(slowed.checkpoints_and_moves.abs_diff(1000) < 10, "{slowed:?}");
    }

    #[test]
    fn noise_does_not_count_against_a_checkpoint() {
        let calm = &mut Baseline::default();
        plain().split(&ranks([0, 0]), calm);
        for held in [3000, 5000, 3500, 4500] {
            let time = Window { held, is_disturbed: true, is_saving: true, ..plain() }
                .split(&ranks([0, 0]), calm);
            assert_eq!((time.checkpoints_and_moves, time.total()), (0, held + 500));
        }
    }

    #[test]
    fn a_replay_is_not_useful_and_nothing_is_counted_twice() {
        let time =
            Window { blocks_again: 5, ..plain() }.split(&ranks([0, 0]), &mut Baseline::default());
        assert_eq!((time.tasks, time.recovery, time.total()), (1200, 2000, 4500));
        let lying = [(1, Effort { busy_us: u64::MAX, ungranted_us: u64::MAX }); 3];
        assert_eq!(plain().split(&lying, &mut Baseline::default()).total(), 4500);
    }
}
