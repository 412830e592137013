//! Tells the balancer how a job stands, and carries out its advice.

use stencil_balancer::{Advice, Balancer, Situation};
use stencil_protocol::RankId;
use stencil_protocol::client::PlacementStyle;
use stencil_protocol::worker::ToWorker;

use crate::Action;
use crate::leader::coordinator::JobCoordinator;
use crate::leader::turn::Turn;
use crate::state::{AttemptOp, PlannedPatch};

/// Polls the job's balancer once. It may ask for the partitions' costs, for a plan to be made on
/// another thread, or for a patch to be logged. If the leader `is_acknowledging` a paused checkpoint
/// in this turn, that patch stands directly behind the checkpoint.
pub fn review(led: &mut JobCoordinator, is_acknowledging: bool, turn: &mut Turn) {
    // The plan for a pause may change for half of it. Then its new owners begin to read.
    let is_settled = turn.job.is_paused_for_save() && led.checkpoints.is_half_over(turn.now.ms);
    if let Some(plan) = led.balancer.plan_for_pause().filter(|_| is_settled && !is_acknowledging) {
        return led.sources.read_ahead(plan, turn);
    }
    let Turn { job, health, now, out, .. } = turn;
    let (run, iterations) = (&job.run, job.run.committed_mark.iteration.0);
    // More loops may follow the driver's present one, unless it has declared the job's length.
    let loop_end = led.driver.expected_iterations().map(|end| end.0.max(2 * iterations));
    let end = job.spec.iterations.map(|end| end.0).or(loop_end);
    let machine = |rank: RankId| job.allocation.get(rank).map(|it| &it.info.name.machine);
    let sickness =
        |rank| machine(rank).map_or(0.0, |it| led.accountant.sickness(it, health.is_late(it)));
    let situation = Situation {
        time_ms: now.us as f64 / 1e3,
        structure: &run.structure,
        state_bytes: led.ranks.state_bytes(),
        placement: &job.placement,
        placed_at: run.placed_at.0,
        committed: run.committed,
        iterations,
        iterations_left: end.map(|end| end.saturating_sub(iterations)),
        is_steady: led.ranks.is_steady(job, out),
        is_saving: job.checkpoints.pending.is_some(),
        is_paused: job.is_paused_for_save(),
        sickness: &sickness,
        age_ms: job.is_unsaved().then(|| now.wall_ms.saturating_sub(run.placed_ms) as f64),
        round_trip_ms: f64::from(job.round_trip_us) / 1e3,
        is_style_free: job.spec.placement == PlacementStyle::Auto,
    };
    let poll = if is_acknowledging { Balancer::on_end_of_pause } else { Balancer::poll };
    match poll(&mut led.balancer, &situation) {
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
