//! Logs how far all of a job's ranks have come, with the values that they made on the way.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use stencil_model::files::{FileChange, FileUse};
use stencil_model::{Scalar, ValueId};
use stencil_protocol::Position;

use super::Ranks;
use super::pace::Pacer;
use crate::leader::{Clock, Output, Proposal, Turn};
use crate::state::{Advance, AttemptOp, Job, Unsaved};

/// At most this many commits are proposed and not yet applied. More would only divide the same
/// progress among smaller writes to the log.
const COMMITS_IN_FLIGHT_MAX: usize = 8;
/// An entry of the log takes no further launch once it has so many uses of files.
const USES_PER_ENTRY: usize = 1 << 14;

/// Proposes one attempt's commits.
#[derive(Default)]
pub struct Committer {
    /// The values that have been reported, and not yet proposed.
    values: BTreeMap<ValueId, Scalar>,
    /// The same for the files that tasks have used.
    files: Vec<FileUse>,
    proposed: Position,
    /// Every value below this is logged or proposed.
    values_proposed: ValueId,
    /// The commits that are not applied yet, and when each was proposed.
    in_flight: VecDeque<(Proposal, u64)>,
    has_advanced: bool,
    pacer: Pacer,
    unsaved: Option<Unsaved>,
}

impl Committer {
    /// Whether this attempt has committed a statement.
    pub fn has_advanced(&self) -> bool {
        self.has_advanced
    }

    /// The time that one block takes, or zero until that is known.
    pub fn block_us(&self) -> u64 {
        self.pacer.block_us().unwrap_or(0)
    }

    /// That, or the time that the latest blocks took, whichever is longer.
    pub fn slowest_block_us(&self) -> u64 {
        self.block_us().max(self.pacer.latest_block_us().unwrap_or(0))
    }

    /// Notes the count of unsaved progress that the next commit is to log.
    pub fn note_unsaved(&mut self, unsaved: Option<Unsaved>) {
        self.unsaved = unsaved;
    }

    pub fn on_values(&mut self, job: &Job, values: Vec<(ValueId, Scalar)>) {
        let awaited = job.run.committed_mark.value..job.run.sequenced.value;
        self.values.extend(values.into_iter().filter(|(id, _)| awaited.contains(id)));
    }

    pub fn on_files(&mut self, uses: Vec<FileUse>) {
        self.files.extend(uses);
    }

    /// Logs the uses of files before this place in the record.
    fn log_files(&mut self, job: &Job, until: u64, out: &mut Output) {
        let mut uses = Vec::from_iter(self.files.extract_if(.., |it| it.serial.block < until));
        let mut spans = BTreeMap::new();
        for (used, (from, to)) in uses.iter().filter_map(|it| Some((it, it.log_lengths()?))) {
            let span = spans.entry((used.serial, used.path.clone())).or_insert((from, to));
            *span = (span.0.min(from), span.1.max(to));
        }
        // Two partitions that did the same stand for any number, as when all add to one log. But
        // only its first and its last task know how long that was before and after the launch.
        let mut seen = BTreeMap::<_, BTreeSet<_>>::new();
        let is_new = |it: &FileUse| {
            let is_plain = matches!(it.change, None | Some(FileChange::Appended { .. }));
            let key = (it.serial, it.path.clone(), it.found, it.change.is_some(), it.set_up);
            let ends = it.log_lengths().map(|(from, to)| {
                let span = spans[&(it.serial, it.path.clone())];
                (from == span.0, to == span.1)
            });
            let partitions = seen.entry((key, ends)).or_default();
            !is_plain || partitions.len() < 2 && partitions.insert(it.partition)
        };
        uses.retain(is_new);
        uses.sort_by_key(|it| it.serial);
        while !uses.is_empty() {
            // The tasks of one launch are judged together.
            let last = uses[uses.len().min(USES_PER_ENTRY) - 1].serial;
            let later = uses.split_off(uses.partition_point(|it| it.serial <= last));
            let until = later.first().map_or(until, |it| it.serial.block);
            out.propose_for_attempt(
                job,
                AttemptOp::Files(until, std::mem::replace(&mut uses, later)),
            );
        }
    }

    /// Times the commits that have been applied since the last call.
    pub fn count_logged(&mut self, now: Clock, out: &Output) {
        while let Some((_, at_us)) = self.in_flight.pop_front_if(|it| out.is_applied(it.0)) {
            self.pacer.on_logged(now.us - at_us);
        }
    }

    /// The end of the finished orders, if some of them are not even proposed to be committed.
    pub fn uncommitted(&self, job: &Job, ranks: &Ranks) -> Option<Position> {
        Some(ranks.finished()).filter(|&until| until > self.proposed.max(job.run.committed))
    }

    /// Commits the finished orders, unless they can wait. `awaited` is the value that the driver waits for.
    pub fn commit(
        &mut self,
        ranks: &mut Ranks,
        awaited: Option<ValueId>,
        expects_patch: bool,
        turn: &mut Turn,
    ) {
        let Turn { job, now, .. } = *turn;
        let position = ranks.finished();
        let is_awaited = awaited.is_some_and(|value| self.values.contains_key(&value));
        if self.in_flight.len() < COMMITS_IN_FLIGHT_MAX
            && (is_awaited || !self.pacer.can_wait(job, now.us, position))
            && let Some(advance) = self.advance_to(ranks, position, expects_patch, turn)
        {
            let commit = AttemptOp::Commit(position, advance);
            self.in_flight.push_back((turn.out.propose_for_attempt(job, commit), now.us));
        }
    }

    /// What commits the orders before `until`, which are finished. The caller must propose it.
    pub fn advance_to(
        &mut self,
        ranks: &mut Ranks,
        until: Position,
        expects_patch: bool,
        turn: &mut Turn,
    ) -> Option<Advance> {
        let Turn { job, now, .. } = *turn;
        let batches = job.run.batches_after(self.proposed.max(job.run.committed));
        let reached = batches.take_while(|batch| batch.until <= until).last()?.mark;
        let first_new = self.values_proposed.max(job.history.values_logged());
        if !(first_new.0..reached.value.0).all(|id| self.values.contains_key(&ValueId(id))) {
            ranks.raise("a block was finished without its values".into());
            return None;
        }
        self.log_files(job, reached.record, turn.out);
        let later = self.values.split_off(&reached.value);
        let values = std::mem::replace(&mut self.values, later).into_iter().collect();
        (self.proposed, self.values_proposed) = (until, reached.value);
        self.has_advanced |= reached.statement > job.history.base.statement;
        let unsaved_ms = self.unsaved.map_or(0, |it| it.since_saved_ms);
        let horizon = self.pacer.advance(job, now.us, reached.blocks, unsaved_ms, expects_patch);
        let block_us = self.pacer.block_us().unwrap_or(job.run.unsaved.block_us);
        let unsaved = self.unsaved.map(|unsaved| Unsaved { block_us, ..unsaved });
        let is_settled = ranks.is_sound() && job.run.patched <= until;
        let state_bytes = (is_settled && job.has_lists()).then(|| ranks.state_bytes());
        Some(Advance { values, horizon, unsaved, state_bytes })
    }
}
