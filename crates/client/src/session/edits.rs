//! Matches the blocks of a script that may have been edited with those of an export's record.
//!
//! None of those blocks is run, so only two things can go wrong. The script may take a value for
//! another, if it has both changed its reductions and moved the cuts between them. And it may repeat
//! or lose a launch, if the export lies inside an iteration. Every other difference is only reported.

use stencil_model::{Body, Fingerprint, Iteration};
use stencil_protocol::export::{Description, PICKLING};
use stencil_protocol::record::{CUT_TO_DISCARD, Entry, Kind};

/// How the notice begins that blocks have other fingerprints than an export's.
pub(crate) const OTHER_LAUNCHES: &str = "its launches or their arguments differ";

/// Why a driver asks whether its record ends a block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Cause {
    /// It is about to add an op.
    NextOp,
    /// It would end the block for a reason that the script does not show.
    Unasked,
    /// The script uses a file.
    File,
    /// The script waits, reads a value, or issues a statement of another kind.
    #[default]
    Asked,
    /// The script ends an iteration, fetches, begins its resumable loop or finishes. The record
    /// must do the same next.
    Landmark,
}

/// What becomes of the record's next block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RecordedCut {
    /// The open block stands for it.
    Here,
    /// The script has no such cut, so it has been joined to the following block.
    PassedOver,
}

/// How the script has differed from the export's record so far.
#[derive(Debug, Default)]
pub(super) struct Edits {
    /// Whether another release wrote the export, so that equal scripts have other fingerprints.
    is_of_other_release: bool,
    /// How many more launches than the recorded ones have written a field in this iteration.
    extra_writers: i64,
    /// Whether the open block begins or ends where the script alone would not have it.
    is_recut: bool,
    /// Whether nothing shows that the last block ended where the recorded one did.
    is_unplaced: bool,
    /// Whether a wait of the script's would show that.
    can_be_placed: bool,
    /// Whether the script has waited inside the open block.
    has_passed_wait: bool,
    /// Whether the record's next block was cut only to wait for files.
    pub is_awaited: bool,
    first: Option<Iteration>,
}

impl Edits {
    pub fn new(export: &Description) -> Self {
        let is_other = |hash: &String| hash.contains(':') && !hash.starts_with(PICKLING);
        let is_of_other_release =
            export.author.is_none() || export.kernels.values().flatten().any(is_other);
        Self { is_of_other_release, ..Self::default() }
    }

    /// Decides on `entry`, which ends no iteration and is not the same as the open block.
    pub fn cut(
        &self,
        cause: Cause,
        entry: &Entry,
        body: &Body,
        fingerprint: impl Fn() -> Fingerprint,
    ) -> Option<RecordedCut> {
        let (made, recorded) = (body.registers as usize, entry.scalars().len());
        let writers = i64::from(body.writers()) + self.extra_writers.max(0);
        let is_long_enough = entry.writers().is_some_and(|it| writers >= it.into());
        let is_due = match cause {
            Cause::Asked => made > 0 || is_long_enough || entry.writers().is_none(),
            Cause::Unasked | Cause::File => is_long_enough,
            Cause::Landmark => made > 0 && is_long_enough,
            Cause::NextOp => false,
        };
        let fits = !body.ops.is_empty() && made == recorded;
        if fits && (is_due || made > 0 && entry.fingerprint().code == fingerprint().code) {
            return Some(RecordedCut::Here);
        }
        let is_missed = cause == Cause::Landmark || made > recorded;
        (is_missed && (recorded == 0 || self.is_awaited || self.is_of_other_release))
            .then_some(RecordedCut::PassedOver)
    }

    /// Notes whether `cause` has ended the open block.
    pub fn on_cause(&mut self, cause: Cause, body: &Body, is_cut: bool) {
        let is_scripts = matches!(cause, Cause::Asked | Cause::File);
        if is_cut {
            (self.is_unplaced, self.can_be_placed) = (!is_scripts, !self.has_passed_wait);
        } else if is_scripts && body.registers == 0 {
            self.is_recut = false;
            self.has_passed_wait |= cause == Cause::Asked && body.writers() > 0;
            self.is_unplaced &= !(self.can_be_placed && body.writers() == 0);
        }
    }

    /// Notes that the script has read a value of a block that goes on.
    pub fn on_early_read(&mut self) {
        self.is_recut = true;
    }

    /// Notes a block that only the script has or, with a negative count, only the record.
    pub fn on_unmatched(&mut self, writers: i64, iteration: Iteration) {
        self.extra_writers += writers;
        self.first.get_or_insert(iteration);
        if writers != 0 {
            (self.is_unplaced, self.can_be_placed) = (true, false);
        }
    }

    /// Takes the block that stands for `entry`, or says why it cannot have that entry's values.
    pub fn on_block(
        &mut self,
        entry: &Entry,
        body: &Body,
        ours: Fingerprint,
        cause: Cause,
        iteration: Iteration,
    ) -> Result<(), &'static str> {
        let theirs = entry.fingerprint();
        let (is_same, has_values) = (ours.data == theirs.data, body.registers > 0);
        let is_alike = is_same || ours.code == theirs.code || self.is_of_other_release;
        if self.is_recut && has_values && !is_alike {
            return Err(
                "it has other launches than the exported script, and reads their values at \
                        other places; make only one of those changes at a time",
            );
        }
        (self.is_recut, self.has_passed_wait) = (has_values && cause == Cause::NextOp, false);
        if !is_same {
            self.first.get_or_insert(iteration);
        }
        let extra = |theirs| self.extra_writers + i64::from(body.writers()) - i64::from(theirs);
        self.extra_writers = entry.writers().map_or(0, extra);
        self.can_be_placed &= theirs.code != CUT_TO_DISCARD;
        self.is_unplaced |= !self.can_be_placed;
        self.is_unplaced &= entry.kind == Kind::Block && !is_same;
        Ok(())
    }

    /// Notes that the driver has skipped to a restart point.
    pub fn on_skipped(&mut self) {
        (self.extra_writers, self.is_recut, self.is_unplaced) = (0, false, false);
    }

    /// Where the export's record ends, gives the notice of how the script's launches have differed,
    /// or says why the script may be at another place.
    pub fn finish(&self) -> Result<Option<String>, &'static str> {
        if self.extra_writers != 0 {
            Err(
                "the export lies inside that iteration, where the script waits after another number \
                 of launches",
            )
        } else if self.is_unplaced {
            Err(
                "the export lies inside that iteration, where only one of the scripts waits, and the \
                 launches before that place differ",
            )
        } else {
            Ok(self.first.map(|it| format!("{OTHER_LAUNCHES}, first in iteration {it}")))
        }
    }
}
