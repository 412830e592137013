//! Tells the balancer how a job stands, and carries out its advice.

use std::collections::BTreeSet;

use stencil_balancer::{Advice, Situation, Width};
use stencil_protocol::worker::ToWorker;

use super::{JobCoordinator, Scene};
use crate::state::{AttemptOp, Job, PlannedPatch};

/// A sentence that says on how few machines `job` would run nearly as fast.
pub(super) fn sizing_advice(job: &Job, width: Option<Width>) -> Option<String> {
    let Width { workers: enough, slowdown_percent } = width.filter(|_| job.is_running())?;
    let machines =
        BTreeSet::from_iter(job.allocation.staying().map(|(_, info)| &info.name.machine)).len();
    let workers = job.allocation.staying().count();
    let fewer = (enough as usize * machines).div_ceil(workers.max(1));
    (fewer < machines).then(|| {
        format!(
            "The job's cores are often idle, so it would run nearly as fast on {fewer} of its \
             {machines} machines: with `--workers {enough}`, an iteration should take about \
             {slowdown_percent}% longer."
        )
    })
}

impl JobCoordinator {
    pub fn balance(&mut self, scene: &mut Scene) {
        let (job, run, is_steady) = (scene.job, &scene.job.run, self.is_steady(scene));
        let iterations = run.committed_mark.iteration.0;
        let now = Situation {
            time_ms: scene.now_us as f64 / 1e3,
            structure: &run.structure,
            placement: &job.placement,
            committed: run.committed,
            patched: run.patched,
            iterations,
            iterations_left: job.spec.iterations.map(|all| all.0.saturating_sub(iterations)),
            is_steady,
            is_saving: run.pending.is_some(),
            checkpoint_share: self.checkpoints.schedule.as_ref().map_or(0.0, |s| s.cost_share()),
            state_bytes: self.view.assignments.state_bytes,
        };
        if !job.spec.balance {
            return self.balancer.observe(&now);
        }
        match self.balancer.poll(&now) {
            None => {}
            Some(Advice::Survey(ranks)) => {
                let resources =
                    scene.registry.resources(job.allocation.staying().map(|(_, info)| info));
                self.balancer.set_round_trip(f64::from(resources.round_trip_us) / 1e3);
                for rank in ranks {
                    self.tell_rank(scene, rank, ToWorker::Measure(job.assignment(rank), u32::MAX));
                }
            }
            Some(Advice::Rearrange { plan, reason }) => {
                let base = job.placement.epoch();
                let patch = Box::new(PlannedPatch { base, plan, new_workers: Vec::new(), reason });
                self.rearranging = scene.out.propose_for_attempt(job, AttemptOp::Patch(patch));
            }
        }
    }
}
