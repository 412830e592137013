//! Judges a patch by the time that iterations really take after it.

use std::collections::BTreeSet;

use super::Reading;
use crate::{Epoch, MemberId, Move, Placement, Rearrangement};

/// A patch has let us down if it brought less than this much of the gain that it promised.
const PROMISE_KEPT: f64 = 0.25;
/// It has done harm if iterations take this many times as long as before,
const HARM_MIN: f64 = 1.04;
/// in every reading for this long. The first ones may still show its new links warming up.
const HARM_PROOF_MS: f64 = 1e3;
/// Undoing a patch that promised much risks much, so each share of gain adds this to the proof.
const HARM_PROOF_PER_GAIN_MS: f64 = 20e3;

pub(super) struct Trial {
    /// Those that gave or took something.
    pub members: BTreeSet<MemberId>,
    /// The moves that undo it, in `epoch`.
    pub back: Rearrangement,
    pub epoch: Epoch,
    /// A peak above this means that it did not even out the load.
    pub peak_max: f64,
    pub iteration_before_ms: f64,
    gain: f64,
    first_read_ms: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Verdict {
    Helped,
    LetDown,
    Harmed,
}

impl Trial {
    /// For `plan`, which is about to be applied to `placement`.
    pub fn new(reading: &Reading, gain: f64, plan: &Rearrangement, placement: &Placement) -> Self {
        let reverse = |step: &Move| Some(Move { to: placement.owner(step.partition)?, ..*step });
        let moves: Vec<_> = plan.moves.iter().filter_map(reverse).collect();
        Self {
            members: plan.moves.iter().chain(&moves).map(|step| step.to).collect(),
            back: Rearrangement { moves, measured: true, ..Rearrangement::default() },
            epoch: placement.epoch().next(),
            peak_max: reading.peak * (1.0 - gain * PROMISE_KEPT),
            iteration_before_ms: reading.iteration_ms,
            gain,
            first_read_ms: None,
        }
    }

    /// The verdict, unless it takes more readings.
    pub fn judge(&mut self, now_ms: u64, reading: &Reading) -> Option<Verdict> {
        let ratio = reading.iteration_ms / self.iteration_before_ms;
        let watched_ms = now_ms - *self.first_read_ms.get_or_insert(now_ms);
        if ratio <= 1.0 - self.gain * PROMISE_KEPT {
            Some(Verdict::Helped)
        } else if ratio < HARM_MIN {
            Some(Verdict::LetDown)
        } else {
            (watched_ms as f64 >= HARM_PROOF_MS + HARM_PROOF_PER_GAIN_MS * self.gain)
                .then_some(Verdict::Harmed)
        }
    }
}
