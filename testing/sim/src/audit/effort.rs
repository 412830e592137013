//! Decides when a healed cluster has had long enough to finish its jobs.

use crate::{Micros, SECOND};

/// How long it has, unless that is too little for the tasks. It covers quarantines and TCP's timeouts.
const FINISH_MAX: Micros = 1200 * SECOND;
/// A run may last longer only if there has been no more time than this without a task running.
const IDLE_MAX: Micros = FINISH_MAX / 10;

/// The tasks that have ended since some moment.
#[derive(Default)]
pub(super) struct Effort {
    since: Micros,
    tasks: u64,
    /// For how long any was running, and when the last ended.
    busy: Micros,
    busy_until: Micros,
    /// The part of that time which is due to other programs on machines that the job could not avoid.
    slowed: Micros,
}

impl Effort {
    pub fn since(now: Micros) -> Self {
        Self { since: now, busy_until: now, ..Self::default() }
    }

    pub fn note_task(&mut self, began: Micros, now: Micros) {
        self.tasks += 1;
        self.busy += now - began.max(self.busy_until);
        self.busy_until = now;
    }

    /// A job has computed for `time`, and could not have had machines less slow than `slowness`.
    pub fn note_slowness(&mut self, time: Micros, slowness: u64) {
        self.slowed += time - time / slowness;
    }

    /// Healing does not stop the programs that slow machines down. The time that a job cannot help
    /// losing to them is added to [`FINISH_MAX`], but only if it is seldom idle and repeats no work.
    pub fn is_overdue(&self, now: Micros, tasks_in_all: u64) -> bool {
        let elapsed = now - self.since;
        let has_wasted_time = elapsed - self.busy > IDLE_MAX || self.tasks > tasks_in_all;
        elapsed > FINISH_MAX + if has_wasted_time { 0 } else { self.slowed }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One task begins each second.
    fn is_overdue(seconds: u64, task_time: Micros, slowness: u64, tasks_in_all: u64) -> bool {
        let mut effort = Effort::since(0);
        for began in (0..seconds).map(|second| second * SECOND) {
            effort.note_task(began, began + task_time);
            effort.note_slowness(task_time, slowness);
        }
        effort.is_overdue(seconds * SECOND, tasks_in_all)
    }

    #[test]
    fn only_a_slowness_that_cannot_be_avoided_extends_the_time() {
        assert!(!is_overdue(1200, 0, 1, 0));
        assert!(is_overdue(1201, SECOND, 1, 2000), "being busy is no excuse");
        assert!(!is_overdue(2400, SECOND, 2, 3000));
        assert!(is_overdue(2401, SECOND, 2, 3000), "it would be late on a healthy machine too");
        assert!(is_overdue(1201, SECOND * 8 / 10, 4, 2000), "it waited too much");
        assert!(is_overdue(1201, SECOND, 4, 1200), "it repeated tasks");
    }
}
