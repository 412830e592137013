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

    /// A job on few cores, which other programs slow down, may have more than [`FINISH_MAX`] of
    /// work left. It gets that time only while it computes, and for no more tasks than it has in all.
    pub fn is_overdue(&self, now: Micros, tasks_in_all: u64) -> bool {
        let elapsed = now - self.since;
        elapsed > FINISH_MAX && (elapsed - self.busy > IDLE_MAX || self.tasks > tasks_in_all)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One task begins each second.
    fn is_overdue(seconds: u64, task_time: Micros, tasks_in_all: u64) -> bool {
        let mut effort = Effort::since(0);
        (0..seconds).for_each(|s| effort.note_task(s * SECOND, s * SECOND + task_time));
        effort.is_overdue(seconds * SECOND, tasks_in_all)
    }

    #[test]
    fn only_needed_work_extends_the_time() {
        assert!(!is_overdue(1200, 0, 0));
        assert!(!is_overdue(2000, SECOND, 2000));
        assert!(is_overdue(1201, SECOND * 8 / 10, 2000), "it waited too much");
        assert!(is_overdue(1201, SECOND, 1200), "it repeated tasks");
    }
}
