//! Divides one stretch of a job's core-time among its uses.

use stencil_protocol::CoreTime;

/// What one member did in a stretch.
#[derive(Clone, Copy, Default)]
pub(super) struct Effort {
    /// Over all its cores.
    pub busy_us: u64,
    /// On the wall clock.
    pub ungranted_us: u64,
}

/// What the leader saw of a stretch. Times are in core-microseconds.
#[derive(Clone, Copy, Default)]
pub(super) struct Stretch {
    pub wall_us: u64,
    /// By members.
    pub held: u64,
    pub spares: u64,
    /// While no member owed a report.
    pub unowed: u64,
    pub blocks: u64,
    /// How many of those an earlier attempt had committed.
    pub blocks_again: u64,
    /// Whether a member was missing, or being restored.
    pub is_troubled: bool,
    /// Whether partitions were moving, or passing a checkpoint.
    pub is_disturbed: bool,
    /// Whether a checkpoint was being written. With frequent ones, that is always so.
    pub is_saving: bool,
}

/// The latest stretch in which nothing special happened. Slowdowns are judged against it.
#[derive(Clone, Copy)]
pub(super) struct Calm {
    busy_per_block: f64,
    network_per_busy: f64,
    is_saving: bool,
}

impl Stretch {
    /// `members` gives the cores and the effort of each.
    pub fn split(&self, members: &[(u32, Effort)], calm: Option<Calm>) -> CoreTime {
        let cores = members.iter().map(|&(cores, _)| f64::from(cores)).sum::<f64>();
        let busy = members.iter().map(|(_, effort)| effort.busy_us as f64).sum::<f64>();
        let per_core = |&(cores, effort): &(u32, Effort)| effort.busy_us / u64::from(cores.max(1));
        let busiest = members.iter().map(per_core).max().unwrap_or(0) as f64;
        // The others may be short of grants only because this one holds the watermark back.
        let ungranted = members.iter().map(|(_, effort)| effort.ungranted_us).min().unwrap_or(0);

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
        self.blame_events(&mut time, calm);
        let again = time.scaled(self.blocks_again as f64 / self.blocks.max(1) as f64);
        time - again + CoreTime { recovery: again.total(), spares: self.spares, ..<_>::default() }
    }

    /// What later stretches may be judged against: this one if it is fit for it, or else `earlier`.
    pub fn as_calm(&self, time: CoreTime, earlier: Option<Calm>) -> Option<Calm> {
        let is_no_worse = !self.is_saving || earlier.is_none_or(|calm| calm.is_saving);
        let is_calm = !self.is_troubled && !self.is_disturbed && self.blocks_again == 0;
        if !(is_calm && is_no_worse && self.blocks > 0 && time.tasks > 0) {
            return earlier;
        }
        Some(Calm {
            is_saving: self.is_saving,
            busy_per_block: time.tasks as f64 / self.blocks as f64,
            network_per_busy: time.network as f64 / time.tasks as f64,
        })
    }

    fn blame_events(&self, time: &mut CoreTime, calm: Option<Calm>) {
        let usual = calm.map(|calm| (calm.network_per_busy * time.tasks as f64) as u64);
        let is_slowed = self.is_disturbed || (self.is_saving && calm.is_some_and(|c| !c.is_saving));
        if self.is_troubled {
            time.recovery = time.network.saturating_sub(usual.unwrap_or(0));
            time.network -= time.recovery;
        } else if let (true, Some(calm), Some(usual)) = (is_slowed, calm, usual) {
            let idle = time.network.saturating_sub(usual);
            // Copying on write lengthens tasks. A greater change is more likely the job's own.
            let expected = (calm.busy_per_block * self.blocks as f64) as u64;
            let longer = time.tasks.saturating_sub(expected).min(time.tasks / 10);
            (time.network, time.tasks) = (time.network - idle, time.tasks - longer);
            time.checkpoints_and_moves = idle + longer;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two members of two cores for a millisecond, one of which has less to do.
    fn members(ungranted_us: [u64; 2]) -> [(u32, Effort); 2] {
        [0, 1].map(|i| (2, Effort { busy_us: [1400, 1000][i], ungranted_us: ungranted_us[i] }))
    }

    fn plain() -> Stretch {
        Stretch { held: 4000, spares: 500, blocks: 10, ..Stretch::default() }
    }

    #[test]
    fn a_member_that_waits_for_a_busier_one_does_not_blame_the_controller() {
        let time = plain().split(&members([100, 300]), None);
        assert_eq!(time.parts().map(|part| part.1), [2400, 0, 500, 400, 400, 0, 800]);
    }

    #[test]
    fn only_the_slowdown_counts_against_a_checkpoint_or_a_failure() {
        let calm = plain().as_calm(plain().split(&members([0, 0]), None), None);
        let slow = Stretch { held: 5000, ..plain() };
        let time = Stretch { is_disturbed: true, ..slow }.split(&members([0, 0]), calm);
        assert_eq!((time.checkpoints_and_moves, time.network), (1000, 1200));
        let time = Stretch { is_troubled: true, ..slow }.split(&members([0, 0]), calm);
        assert_eq!((time.recovery, time.network), (1000, 1200));
    }

    #[test]
    fn a_replay_is_not_useful_and_nothing_is_counted_twice() {
        let time = Stretch { blocks_again: 5, ..plain() }.split(&members([0, 0]), None);
        assert_eq!((time.tasks, time.recovery, time.total()), (1200, 2000, 4500));
        let lying = [(1, Effort { busy_us: u64::MAX, ungranted_us: u64::MAX }); 3];
        assert_eq!(plain().split(&lying, None).total(), 4500);
    }
}
