//! Describes the cluster and its jobs. It only reads the leader's components.

use stencil_checkpoint::pages::missing_pages;
use stencil_model::Topology;
use stencil_protocol::CorrelatedLoss;
use stencil_protocol::status::{ClusterStatus, CopyStatus, JobStatus, Process, Role, ScriptState};
use stencil_protocol::status_snapshot::{Known, Map, StatusSnapshot};

use super::why::own_reason;
use crate::State;
use crate::leader::View;
use crate::leader::{JobCoordinator, Leader};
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
        Exclusion::Leaving => (machine.clone(), "drained, since its node is stopping".into()),
        Exclusion::Quarantined(Quarantine { reason, .. }) => {
            (machine.clone(), format!("quarantined: {reason}"))
        }
    });
    let controller = Process { leader: false, ..process.clone() };
    ClusterStatus { controller, leader, jobs, excluded: excluded.collect(), ..Default::default() }
}

impl Leader {
    pub fn status(&self, state: &State) -> ClusterStatus {
        let mut status = bare_status(state, &self.process, Some(self.process.address.clone()));
        status.controller.leader = true;
        status.jobs.iter_mut().for_each(|job| self.complete(state, job));
        let Self { registry, inventory, jobs, now, .. } = self;
        let view = View { state, registry, inventory, jobs, now: *now };
        status.drains =
            state.drained().map(|it| (it.clone(), self.drains.state_of(view, it))).collect();
        status.copies = self.copy_status(state);
        for (machine, node) in self.registry.connected_nodes() {
            let process = Process {
                role: Role::Node,
                machine: machine.clone(),
                pid: node.hello.pid,
                account: node.hello.account,
                data_dir: node.hello.data_dir.clone(),
                address: node.hello.store.to_string(),
                domain: node.hello.domain.clone(),
                ..Process::default()
            };
            status.processes.push(process.clone());
            status.processes.extend(node.hello.workers.iter().filter_map(|listed| {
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

    pub fn status_snapshot(
        &self,
        state: &State,
        job: &Job,
        known: Option<Known>,
    ) -> Option<StatusSnapshot> {
        let mut status = job.status();
        self.complete(state, &mut status);
        let JobCoordinator { load_cache, ledger, ranks, accountant, is_inherited, .. } =
            self.jobs.get(job.id)?;
        let known = known.filter(|known| known.job == job.id);
        let map = (job.attempt, job.placement.epoch(), job.run.structure.partitions().len() as u64);
        let term = self.out.term();
        Some(StatusSnapshot {
            known: Known {
                job: job.id,
                term,
                map,
                loads: load_cache.count(),
                events: job.events.next(),
            },
            time_ms: self.now.wall_ms,
            status,
            is_exporting: job.exports.request.is_some()
                || job
                    .exports
                    .periodic
                    .iter()
                    .any(|it| job.exports.is_last_older_than(it.1, self.now.wall_ms))
                || self.exports.is_busy_with(job.id),
            older_checkpoints: older_checkpoints(job),
            recent: ledger.recent(),
            account: known.and_then(|_| accountant.describe(ledger.total(), !is_inherited)),
            kernels: load_cache.kernels(),
            memory: load_cache.memory(job, ranks),
            map: (job.run.placed && known.is_none_or(|known| known.map != map))
                .then(|| map_of(job)),
            loads: load_cache.since(known.filter(|k| k.term == term).map_or(0, |k| k.loads)),
            events: job.events.since(known.map_or(0, |known| known.events)),
        })
    }

    fn copy_status(&self, state: &State) -> CopyStatus {
        let mut status = self.inventory.copy_status(|id| state.owner(id));
        status.failed_jobs = state.shelf.iter().map(|job| job.spec.name.clone()).collect();
        let refuge = |job: &Job| {
            let (_, best) = job.checkpoints.best_refuge(&self.inventory)?;
            Some((job.spec.name.clone(), best.contents.description.iteration))
        };
        status.older_checkpoints =
            state.live.values().chain(&state.shelf).filter_map(refuge).collect();
        let stored_pages = |job: &Job| {
            if job.exports.is_importing { 0 } else { job.history.record.stored_pages() }
        };
        let is_incomplete = |job: &Job| {
            self.inventory.lacks_saved(&job.checkpoints.manifest)
                || job.checkpoints.lost_pages.is_some()
                || missing_pages(&job.checkpoints.manifest, stored_pages(job), &self.inventory)
                    .is_some()
        };
        if state.live.values().chain(&state.shelf).any(is_incomplete) {
            status.copies_min = Some(0);
        }
        status
    }

    fn complete(&self, state: &State, status: &mut JobStatus) {
        if status.script == Some(ScriptState::Running)
            && !state.job(status.id).is_some_and(|job| job.can_repeat_script())
            && !self.registry.connected_nodes().any(|(_, node)| node.drivers.contains(&status.id))
        {
            status.script = Some(ScriptState::Missing);
        }
        let (Some(job), Some(coordinator)) = (state.job(status.id), self.jobs.get(status.id))
        else {
            return;
        };
        status.iterations = status.iterations.or(coordinator.driver.expected_iterations());
        let waits = job.outcome().is_none() && (!job.is_running() || job.allocation.stop.is_some());
        status.reason = waits.then(|| own_reason(job, coordinator, &self.out)).flatten();
        status.traffic = coordinator.traffic(job, &self.out);
        if let Some(policy) =
            coordinator.cap.why_held(job).or_else(|| coordinator.checkpoints.policy(job))
        {
            status.checkpoint_policy = policy;
        }
    }
}

fn map_of(job: &Job) -> Map {
    let structure = &job.run.structure;
    let last = structure.partitions().last();
    let grid = structure.topologies().find_map(|id| match structure.schema().topology(id) {
        Topology::Grid(grid) if last.is_some_and(|&last| grid.contains(last)) => Some(&grid.tiles),
        _ => None,
    });
    let ranks = job.allocation.iter().filter(|&(id, _)| job.placement.contains(id));
    let shares = ranks.map(|(id, rank)| {
        (rank.info.name.clone(), job.placement.partitions(id).iter().copied().collect())
    });
    Map { grid: grid.cloned().unwrap_or_default(), shares: shares.collect() }
}

fn older_checkpoints(job: &Job) -> Vec<(CorrelatedLoss, u64)> {
    let iterations = job.checkpoints.refuges().map(|it| it.1.contents.description.iteration);
    let refuges = job.checkpoints.manifest.refuges().zip(iterations);
    refuges.flat_map(|((_, losses), at)| losses.iter().map(move |it| (it.clone(), at))).collect()
}
