//! A client that keeps asking for the cluster's status.

use std::collections::{BTreeMap, BTreeSet};

use stencil_checker::{Client, Fact, JobFact};
use stencil_client::protocol::status::{JobState, JobStatus, Role};
use stencil_client::protocol::{JobId, MachineName};

use super::Recorder;

/// Every job that a leader has listed. The cluster itself forgets all but the latest.
pub(super) struct Observer<'a> {
    recorder: &'a Recorder,
    client: Client,
    nodes: Option<BTreeSet<MachineName>>,
    jobs: BTreeMap<String, BTreeMap<JobId, JobStatus>>,
}

impl<'a> Observer<'a> {
    pub fn new(recorder: &'a Recorder) -> Self {
        Self { recorder, client: recorder.new_client(), nodes: None, jobs: BTreeMap::new() }
    }

    /// Returns whether a leader answered. Others' answers are allowed to be stale.
    pub fn look(&mut self) -> bool {
        let status = self.recorder.briefly().status().ok();
        let Some(status) = status.filter(|status| status.leader.is_some()) else { return false };
        let nodes = status.processes.into_iter().filter(|process| process.role == Role::Node);
        let nodes: BTreeSet<_> = nodes.map(|node| node.machine).collect();
        if self.nodes.replace(nodes.clone()).as_ref() != Some(&nodes) {
            self.recorder.note(Fact::Connected(nodes));
        }
        for job in status.jobs {
            let before = self.jobs.entry(job.name.clone()).or_default().insert(job.id, job.clone());
            if before.as_ref().map(workers_of) != Some(workers_of(&job)) {
                self.recorder.about(&job.name, workers_of(&job));
            }
            let is_same =
                |old: &JobStatus| (old.iteration, &old.state) == (job.iteration, &job.state);
            match &before {
                Some(before) if is_same(before) => continue,
                Some(JobStatus { state: state @ JobState::Ended(_), .. }) => {
                    let what = format!("`{}` was {state:?}, and then {job:?}", job.name);
                    self.recorder.note(Fact::Surprise(what));
                }
                _ => {}
            }
            let (client, iterations) = (self.client, job.iteration);
            self.recorder.about(&job.name, JobFact::Progress { client, iterations });
            if let JobState::Ended(outcome) = job.state {
                self.recorder.about(&job.name, JobFact::Ended(outcome));
            }
        }
        true
    }

    /// The jobs that have had this name, as last seen.
    pub fn jobs_named(&self, name: &str) -> impl Iterator<Item = &JobStatus> {
        self.jobs.get(name).into_iter().flat_map(BTreeMap::values)
    }
}

fn workers_of(job: &JobStatus) -> JobFact {
    JobFact::Workers(job.attempt.0, job.workers.iter().map(|(name, _)| name.clone()).collect())
}
