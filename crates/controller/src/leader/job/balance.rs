//! Tells the balancer how a job stands, and carries out its advice.

use stencil_balancer::{Advice, Situation};
use stencil_protocol::RankId;
use stencil_protocol::client::PlacementStyle;
use stencil_protocol::worker::{Loads, ToWorker};

use crate::leader::{JobCoordinator, Scene};
use crate::state::{AttemptOp, PlannedPatch};

impl JobCoordinator {
    pub fn balance(&mut self, scene: &mut Scene) {
        let job = scene.job;
        if !job.spec.balance {
            return;
        }
        match self.balancer.poll(&self.situation(scene)) {
            None => {}
            Some(Advice::Sample) => {
                let workers = job.allocation.staying().map(|(_, info)| info);
                let round_trip_us = scene.registry.resources(workers).round_trip_us;
                self.balancer.set_round_trip(f64::from(round_trip_us) / 1e3);
                for rank in job.placement.ranks() {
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

    /// Takes a rank's account of what its partitions cost.
    pub fn on_loads(&mut self, scene: &Scene, rank: RankId, loads: &Loads) {
        self.load_cache.on_loads(rank, loads, scene.now_ms);
        self.balancer.on_loads(rank, loads, &self.situation(scene));
    }

    fn situation<'a>(&self, scene: &Scene<'a>) -> Situation<'a> {
        let (job, run) = (scene.job, &scene.job.run);
        let iterations = run.committed_mark.iteration.0;
        Situation {
            time_ms: scene.now_us as f64 / 1e3,
            structure: &run.structure,
            placement: &job.placement,
            placed_at: run.placed_at.0,
            committed: run.committed,
            iterations,
            iterations_left: job.spec.iterations.map(|all| all.0.saturating_sub(iterations)),
            is_steady: self.is_steady(scene),
            may_scatter: job.spec.placement == PlacementStyle::Auto
                && !job.placement.is_scattered(),
            is_saving: run.pending.is_some(),
            state_bytes: self.view.assignments.state_bytes,
        }
    }
}
