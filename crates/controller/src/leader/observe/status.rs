//! Describes the cluster.

use stencil_protocol::MachineName;
use stencil_protocol::status::{ClusterStatus, DrainState, JobStatus, Process, Role, ScriptState};

use crate::State;
use crate::leader::Leader;
use crate::state::{Exclusion, Job, Quarantine};

/// What any controller knows.
pub(crate) fn bare_status(
    state: &State,
    process: &Process,
    leader: Option<String>,
) -> ClusterStatus {
    let mut jobs: Vec<_> = state.jobs().map(Job::status).collect();
    jobs.sort_by_key(|job| job.id);
    let excluded = state.excluded.iter().map(|(machine, exclusion)| match exclusion {
        Exclusion::Drained => (machine.clone(), "drained".into()),
        Exclusion::Quarantined(Quarantine { reason, .. }) => {
            (machine.clone(), format!("quarantined: {reason}"))
        }
    });
    let controller = Process { leader: false, ..process.clone() };
    ClusterStatus {
        controller,
        leader,
        processes: Vec::new(),
        jobs,
        excluded: excluded.collect(),
        drains: Vec::new(),
        waiting: None,
        witnesses: Vec::new(),
        cpu_ms: 0,
    }
}

impl Leader {
    pub fn status(&self, state: &State) -> ClusterStatus {
        let mut status = bare_status(state, &self.process, Some(self.process.address.clone()));
        status.controller.leader = true;
        status.jobs.iter_mut().for_each(|job| self.complete(state, job));
        let drained = state.excluded.keys().filter(|machine| state.is_drained(machine));
        status.drains = drained.map(|it| (it.clone(), self.drain_state(state, it))).collect();
        for (machine, node) in self.registry.nodes.iter().filter(|(_, node)| node.conn.is_some()) {
            let process = Process {
                role: Role::Node,
                machine: machine.clone(),
                pid: node.pid,
                data_dir: node.data_dir.clone(),
                leader: false,
                address: node.store.to_string(),
                index: None,
                cores: None,
                job: None,
            };
            status.processes.push(process.clone());
            status.processes.extend(node.workers.iter().filter_map(|listed| {
                let name =
                    stencil_protocol::WorkerName { machine: machine.clone(), index: listed.index };
                let worker = self.registry.usable(&name)?;
                Some(Process {
                    role: Role::Worker,
                    pid: listed.pid,
                    address: worker.address.to_string(),
                    index: Some(listed.index),
                    cores: Some(worker.cores),
                    job: state.holder(&name).map(|job| job.spec.name.clone()),
                    ..process.clone()
                })
            }));
        }
        status
    }

    fn drain_state(&self, state: &State, machine: &MachineName) -> DrainState {
        let jobs = || state.live.values();
        let is_needed = self.inventory.relies_on(machine, |id| state.owner(id))
            || jobs().any(|job| job.manifest.is_writing_to(machine));
        if self.inherited && self.now_ms() < self.timeouts.failure_ms() {
            DrainState::Unknown
        } else if self.registry.node_conn(machine).is_none() {
            DrainState::Absent
        } else if jobs().any(|job| job.allocation.has_ranks_on(machine)) {
            DrainState::Working
        } else if !is_needed {
            DrainState::Safe
        } else if self.inventory.can_evacuate() {
            DrainState::Copying
        } else {
            DrainState::NoRoom
        }
    }

    pub fn complete(&self, state: &State, status: &mut JobStatus) {
        let mut nodes = self.registry.nodes.values().filter(|node| node.conn.is_some());
        if status.script == Some(ScriptState::Running)
            && !nodes.any(|node| node.drivers.contains(&status.id))
        {
            status.script = Some(ScriptState::Missing);
        }
        let (Some(job), Some(coordinator)) = (state.job(status.id), self.jobs.get(&status.id))
        else {
            return;
        };
        status.iterations = status.iterations.or(coordinator.expected_iterations);
        status.traffic = coordinator.traffic(job, &self.out);
        if let Some(schedule) =
            coordinator.checkpoints.schedule().filter(|_| job.why_not_saved().is_none())
        {
            status.checkpoint_policy = schedule.policy().reason;
        }
        if let Some(hold) = coordinator.checkpoints.why_held(job) {
            status.checkpoint_policy = hold;
        }
    }
}
