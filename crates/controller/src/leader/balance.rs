//! Carries out the balancer's advice.

use stencil_placement::{Advice, Pace};
use stencil_protocol::worker::ToWorker;

use super::{Conductor, Scene};
use crate::state::{AttemptOp, PlannedPatch};

impl Conductor {
    pub fn balance(&mut self, scene: &mut Scene) {
        let (job, run) = (scene.job, &scene.job.run);
        if !job.spec.balance || !run.placed {
            return;
        }
        let iterations = run.committed_mark.iteration.0;
        let pace = Pace {
            iterations,
            iterations_left: job.spec.iterations.map(|all| all.0.saturating_sub(iterations)),
            settled: self.is_steady(scene) && run.patched <= run.committed,
            saving: run.pending.is_some(),
        };
        match self.view.balancer.poll(scene.now_ms, pace, &job.placement, &run.structure) {
            None => {}
            Some(Advice::Measure(members)) => {
                for member in members {
                    self.tell_member(scene, member, ToWorker::Measure(job.seat(member), u32::MAX));
                }
            }
            Some(Advice::Rearrange { base, plan, reason }) => {
                let patch = Box::new(PlannedPatch { base, plan, recruits: Vec::new(), reason });
                self.rearranging = scene.out.propose_for_attempt(job, AttemptOp::Patch(patch));
            }
        }
    }
}
