//! Tells the balancer how a job stands, and carries out its advice.

use stencil_balancer::{Advice, Situation};
use stencil_protocol::client::PlacementStyle;
use stencil_protocol::worker::ToWorker;

use crate::Action;
use crate::leader::coordinator::JobCoordinator;
use crate::leader::{Clock, Output};
use crate::state::{AttemptOp, Job, PlannedPatch};

/// Polls the job's balancer once. It may ask for the partitions' costs, for a plan to be made on
/// another thread, or for a patch to be logged.
pub fn review(led: &mut JobCoordinator, job: &Job, now: Clock, out: &mut Output) {
    let (run, iterations) = (&job.run, job.run.committed_mark.iteration.0);
    // More loops may follow the driver's present one, unless it has declared the job's length.
    let loop_end = led.driver.expected_iterations().map(|end| end.0.max(2 * iterations));
    let end = job.spec.iterations.map(|end| end.0).or(loop_end);
    let situation = Situation {
        time_ms: now.us as f64 / 1e3,
        structure: &run.structure,
        placement: &job.placement,
        placed_at: run.placed_at.0,
        committed: run.committed,
        iterations,
        iterations_left: end.map(|end| end.saturating_sub(iterations)),
        is_steady: led.ranks.is_steady(job, out),
        is_saving: job.checkpoints.pending.is_some(),
        age_ms: job.is_unsaved().then(|| now.wall_ms.saturating_sub(run.placed_ms) as f64),
        round_trip_ms: f64::from(job.round_trip_us) / 1e3,
        is_style_free: job.spec.placement == PlacementStyle::Auto,
    };
    match led.balancer.poll(&situation) {
        None => {}
        Some(Advice::Sample) => {
            for rank in job.placement.ranks() {
                led.ranks.tell(rank, ToWorker::Measure(job.assignment(rank), u32::MAX), out);
            }
        }
        Some(Advice::Plan(planner)) => out.push(Action::Plan(planner)),
        Some(Advice::Rearrange { plan, restarts, reason }) => {
            // Lists may have grown since the plan was made, above all if it undoes an earlier one.
            let reported = |rank| led.ranks.state_bytes_of(rank);
            if job.placement.planner(&run.structure, &reported).check_memory(&plan).is_err() {
                return;
            }
            let base = job.placement.epoch();
            let patch = Box::new(PlannedPatch { base, plan, new_workers: Vec::new(), reason });
            let op = if restarts { AttemptOp::StartAgain(patch) } else { AttemptOp::Patch(patch) };
            led.ranks.await_change(out.propose_for_attempt(job, op));
        }
    }
}
