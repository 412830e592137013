//! Which drivers run here, and whose fault it is when one ends.

use std::collections::BTreeMap;

use stencil_protocol::JobId;
use stencil_protocol::node::DriverEnd;

/// The exit codes for "refused" and "outcome unknown", as a driver that finds no leader gives.
const NO_ANSWER: [i32; 2] = [3, 4];

#[derive(Default)]
pub(super) struct Drivers {
    /// For each, whether the node has been without a leader since it started.
    saw_outage: BTreeMap<JobId, bool>,
}

impl Drivers {
    pub fn list(&self) -> Vec<JobId> {
        self.saw_outage.keys().copied().collect()
    }

    /// Says whether it is not running yet.
    pub fn start(&mut self, job: JobId) -> bool {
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
