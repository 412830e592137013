//! Tells the balancer how a job stands, and carries out its advice.

use stencil_balancer::{Advice, Balancer, Situation};
use stencil_protocol::client::PlacementStyle;
use stencil_protocol::worker::ToWorker;

use super::Ranks;
use crate::leader::{Clock, Output, Registry};
use crate::state::{AttemptOp, Job, PlannedPatch};

pub fn review(
    balancer: &mut Balancer,
    job: &Job,
    ranks: &mut Ranks,
    registry: &Registry,
    now: Clock,
    out: &mut Output,
) {
    if !job.spec.balance {
        return;
    }
    match balancer.poll(&situation(job, ranks, now, out)) {
        None => {}
        Some(Advice::Sample) => {
            let workers = job.allocation.staying().map(|(_, info)| info);
            let round_trip_us = registry.resources(workers).round_trip_us;
            balancer.set_round_trip(f64::from(round_trip_us) / 1e3);
            for rank in job.placement.ranks() {
                ranks.tell(rank, ToWorker::Measure(job.assignment(rank), u32::MAX), out);
            }
        }
        Some(Advice::Rearrange { plan, reason }) => {
            let base = job.placement.epoch();
            let patch = Box::new(PlannedPatch { base, plan, new_workers: Vec::new(), reason });
            ranks.await_change(out.propose_for_attempt(job, AttemptOp::Patch(patch)));
        }
    }
}

pub fn situation<'a>(job: &'a Job, ranks: &Ranks, now: Clock, out: &Output) -> Situation<'a> {
    let run = &job.run;
    let iterations = run.committed_mark.iteration.0;
    Situation {
        time_ms: now.us as f64 / 1e3,
        structure: &run.structure,
        placement: &job.placement,
        placed_at: run.placed_at.0,
        committed: run.committed,
        iterations,
        iterations_left: job.spec.iterations.map(|all| all.0.saturating_sub(iterations)),
        is_steady: ranks.is_steady(job, out),
        may_scatter: job.spec.placement == PlacementStyle::Auto && !job.placement.is_scattered(),
        is_saving: run.pending.is_some(),
        state_bytes: ranks.state_bytes(),
    }
}
