//! Finds the lowest watermark, and logs it.

use std::collections::{BTreeMap, VecDeque};

use stencil_model::{Scalar, ValueId};
use stencil_protocol::Position;
use stencil_protocol::worker::Report;

use super::coordinator::View;
use crate::leader::{JobCoordinator, Proposal, Scene};
use crate::state::{Advance, AttemptOp, Batch, Job};

/// More would only make the log's writes smaller.
const COMMITS_IN_FLIGHT_MAX: usize = 8;

/// Counts for each batch the ranks that have yet to finish it, so a report costs O(log batches)
/// and nobody scans the ranks.
#[derive(Default)]
pub struct Watermark {
    /// By the batch's end: its start, and how many ranks owe it.
    owed: BTreeMap<Position, (Position, usize)>,
    /// Reported, and not yet proposed.
    values: BTreeMap<ValueId, Scalar>,
    proposed: Position,
    /// Every value below this is logged or proposed.
    values_proposed: ValueId,
    /// With when each was proposed.
    in_flight: VecDeque<(Proposal, u64)>,
    pub has_advanced: bool,
}

impl Watermark {
    pub fn expect(&mut self, batch: &Batch, ranks: usize) {
        self.owed.insert(batch.until, (batch.from, ranks));
    }

    /// The start of the first batch that some rank has not finished.
    pub fn lowest(&self) -> Option<Position> {
        self.owed.first_key_value().map(|(_, &(from, _))| from)
    }

    fn count_finished(&mut self, batch: &Batch) {
        if let Some((_, ranks)) = self.owed.get_mut(&batch.until) {
            *ranks -= 1;
            if *ranks == 0 {
                self.owed.remove(&batch.until);
            }
        }
    }
}

impl JobCoordinator {
    pub fn on_report(&mut self, scene: &Scene, report: Report) {
        let (id, run, view) = (report.assignment.rank, &scene.job.run, &mut self.view);
        let (Some(rank), Some(assignment)) =
            (scene.job.allocation.get(id), view.assignments.all.get_mut(&id))
        else {
            return;
        };
        if Some(report.done) > assignment.granted {
            return view.fault_set.raise(format!("{} ran beyond its grants", rank.info.name));
        }
        self.ledger.on_report(&report, rank.info.cores);
        self.balancer.on_report(&report, run.committed);
        let news =
            run.batches_after(assignment.done).take_while(|batch| batch.until <= report.done);
        news.filter(|b| b.concerns(id, rank)).for_each(|b| view.watermark.count_finished(b));
        assignment.done = assignment.done.max(report.done);
        let before = std::mem::replace(&mut assignment.state_bytes, report.state_bytes);
        view.assignments.state_bytes =
            view.assignments.state_bytes.wrapping_sub(before).wrapping_add(assignment.state_bytes);

        let awaited = run.committed_mark.value..run.sequenced.value;
        view.watermark.values.extend(report.values.into_iter().filter(|v| awaited.contains(&v.0)));
    }

    pub fn commit(&mut self, scene: &mut Scene) {
        let View { watermark: mark, pacer, .. } = &mut self.view;
        while let Some((_, at_us)) = mark.in_flight.pop_front_if(|p| scene.out.is_applied(p.0)) {
            pacer.on_logged(scene.now_us - at_us);
        }
        let is_log_busy = mark.in_flight.len() >= COMMITS_IN_FLIGHT_MAX;
        let until = self.finished();
        let uncommitted = Some(until).filter(|&until| until > self.committing(scene.job));
        if self.checkpoints.should_hold(scene, uncommitted) || is_log_busy {
            return;
        }
        let awaited = self.driver.as_ref().and_then(|driver| driver.awaited);
        let awaited = awaited.filter(|value| self.view.watermark.values.contains_key(value));
        if awaited.is_none() && self.view.pacer.can_wait(scene.job, scene.now_us, until) {
            return;
        }
        let Some(Advance { values, horizon }) = self.advance_to(scene, until) else { return };
        let commit = AttemptOp::Commit { position: until, values, horizon };
        let proposal = scene.out.propose_for_attempt(scene.job, commit);
        self.view.watermark.in_flight.push_back((proposal, scene.now_us));
    }

    /// Every rank has finished the orders before this.
    pub fn finished(&self) -> Position {
        self.view.watermark.lowest().unwrap_or(self.view.assignments.dispatched)
    }

    /// The orders before this are committed, or proposed to be.
    fn committing(&self, job: &Job) -> Position {
        self.view.watermark.proposed.max(job.run.committed)
    }

    /// What commits the orders before `until`, which are finished. The caller must propose it.
    pub fn advance_to(&mut self, scene: &Scene, until: Position) -> Option<Advance> {
        let (job, from) = (scene.job, self.committing(scene.job));
        let View { watermark: mark, pacer, fault_set, .. } = &mut self.view;
        let finished = job.run.batches_after(from).take_while(|batch| batch.until <= until);
        let reached = finished.last()?.mark;

        let first_new = mark.values_proposed.max(job.history.values_logged());
        if !(first_new.0..reached.value.0).all(|id| mark.values.contains_key(&ValueId(id))) {
            fault_set.raise("a block was finished without its values".into());
            return None;
        }
        let later = mark.values.split_off(&reached.value);
        let values = std::mem::replace(&mut mark.values, later).into_iter().collect();
        (mark.proposed, mark.values_proposed) = (until, reached.value);
        mark.has_advanced |= reached.statement > job.history.base.statement;
        let expects_patch = job.spec.balance && self.balancer.expects_patch();
        let horizon = pacer.advance(job, scene.now_us, reached.blocks, expects_patch);
        Some(Advance { values, horizon })
    }
}
