//! Waiting for a lab to reach some state.

use std::time::{Duration, Instant};

use stencil_client::Status;
use stencil_client::protocol::status::{JobState, JobStatus, Role};

use super::Lab;

/// Only a hang takes this long, however loaded the host.
pub(super) const TIMEOUT: Duration = Duration::from_secs(180);

/// Waits until `find` finds something.
#[track_caller]
pub fn eventually<T>(what: &str, mut find: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(found) = find() {
            return found;
        }
        assert!(start.elapsed() < TIMEOUT, "gave up waiting until {what}");
        std::thread::sleep((start.elapsed() / 10).min(Duration::from_millis(100)));
    }
}

impl Lab {
    /// Waits until a leader's status shows something.
    #[track_caller]
    pub fn await_status<T>(&self, what: &str, mut find: impl FnMut(Status) -> Option<T>) -> T {
        let status = || self.cluster.status().ok().filter(|status| status.leader.is_some());
        eventually(what, || find(status()?))
    }

    /// Waits until a job's status is as wanted.
    #[track_caller]
    pub fn await_job(
        &self,
        name: &str,
        what: &str,
        wanted: impl Fn(&JobStatus) -> bool,
    ) -> JobStatus {
        self.await_status(&format!("{name} {what}"), |status| {
            let job = status.jobs.into_iter().rfind(|job| job.name == name)?;
            assert!(wanted(&job) || !is_over(&job), "it ended before it {what}: {job:?}");
            wanted(&job).then_some(job)
        })
    }

    /// The leader's host.
    pub fn leader(&self) -> String {
        self.await_status("a controller leads", |status| {
            let leader = status.processes.into_iter().find(|p| p.leader)?;
            Some(leader.machine.0.replace('m', "c"))
        })
    }

    /// Waits until every controller votes and every worker is connected.
    pub fn await_whole(&self) {
        let workers = (self.shape.machines * self.shape.workers) as usize;
        self.await_status("the cluster is whole", |status| {
            let connected = status.processes.iter().filter(|p| p.role == Role::Worker).count();
            (connected == workers && status.silent.is_empty() && status.waiting.is_empty())
                .then_some(())
        });
    }
}

pub(super) fn is_over(job: &JobStatus) -> bool {
    matches!(job.state, JobState::Ended(_))
}
