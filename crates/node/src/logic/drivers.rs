//! Which drivers run here, and whose fault it is when one ends.

use std::collections::{BTreeMap, VecDeque};

use stencil_protocol::JobId;
use stencil_protocol::node::DriverEnd;

/// The exit codes for "refused" and "outcome unknown", as a driver that finds no leader gives.
const NO_ANSWER: [i32; 2] = [3, 4];
/// Far more than end while a leader dies.
const SUCCESSES_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Drivers {
    /// For each, whether the node has been without a leader since it started.
    saw_outage: BTreeMap<JobId, bool>,
    /// The latest jobs whose drivers have exited with 0, and have not been started again.
    pub successes: VecDeque<JobId>,
}

impl Drivers {
    pub fn list(&self) -> Vec<JobId> {
        self.saw_outage.keys().copied().collect()
    }

    /// Says whether it is not running yet.
    pub fn start(&mut self, job: JobId) -> bool {
        self.successes.retain(|it| *it != job);
        let fresh = !self.saw_outage.contains_key(&job);
        self.saw_outage.entry(job).or_default();
        fresh
    }

    /// Says whether it was running.
    pub fn stop(&mut self, job: JobId) -> bool {
        self.saw_outage.remove(&job).is_some()
    }

    pub fn note_outage(&mut self) {
        self.saw_outage.values_mut().for_each(|saw| *saw = true);
    }

    /// What to report. A driver that gave up on the cluster during an outage must not fail its job.
    pub fn on_ended(&mut self, job: JobId, end: DriverEnd) -> Option<DriverEnd> {
        let saw_outage = self.saw_outage.remove(&job)?;
        if matches!(end, DriverEnd::Exited(0, _)) {
            self.successes.truncate(SUCCESSES_MAX - 1);
            self.successes.push_front(job);
        }
        Some(match end {
            DriverEnd::Exited(code, _) | DriverEnd::Refused(_, code, _)
                if saw_outage && NO_ANSWER.contains(&code) =>
            {
                DriverEnd::Killed
            }
            end => end,
        })
    }
}
