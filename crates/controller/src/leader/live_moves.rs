//! Decides which patches are made live, and when each of their waves is switched.

use std::collections::{BTreeMap, BTreeSet};

use stencil_placement::Rearrangement;
use stencil_protocol::live_move::MoveTuning;
use stencil_protocol::worker::WorkerInfo;
use stencil_protocol::{MemberId, Position};

use super::Scene;
use super::grants::Seats;
use crate::state::{AttemptOp, Job, PlannedPatch};

const TUNING: MoveTuning = MoveTuning::DEFAULT;

/// The patch that carries out `plan`. It is live if that would otherwise stop some rank for long.
pub(super) fn planned_patch(
    job: &Job,
    seats: &Seats,
    plan: Rearrangement,
    recruits: Vec<WorkerInfo>,
    reason: String,
) -> PlannedPatch {
    let bytes_min = job.spec.live_move_bytes_min;
    let mut traffic = BTreeMap::<_, u64>::new();
    for step in &plan.moves {
        let Some(from) = job.placement.owner(step.partition) else { continue };
        let bytes = seats.state_bytes_of(from) / job.placement.partitions(from).len() as u64;
        if from != step.to && bytes >= bytes_min / TUNING.small_partitions {
            *traffic.entry((from, "out")).or_default() += bytes;
            *traffic.entry((step.to, "in")).or_default() += bytes;
        }
    }
    let is_live = traffic.values().any(|&bytes| bytes >= bytes_min);
    PlannedPatch { base: job.placement.epoch(), plan, recruits, reason, is_live }
}

/// What the leader has heard of an attempt's current wave. Workers tell a new leader again.
#[derive(Default)]
pub(super) struct WaveProgress {
    wave: Position,
    /// The sources whose shadows are still behind.
    awaited: BTreeSet<MemberId>,
    since_ms: u64,
    is_switched: bool,
}

impl WaveProgress {
    /// Catches up with a command.
    pub fn follow_state(&mut self, scene: &Scene) {
        if let Some(moves) = scene.job.run.live_moves.as_ref().filter(|it| it.wave() != self.wave) {
            let (wave, awaited) = (moves.wave(), moves.sources().clone());
            *self = Self { wave, awaited, since_ms: scene.now_ms, is_switched: false };
        }
    }

    pub fn on_caught_up(&mut self, rank: MemberId, wave: Position) {
        if wave == self.wave {
            self.awaited.remove(&rank);
        }
    }

    /// Switches the wave once every shadow has caught up. One that takes too long is not waited
    /// for, and its partition is then sent whole.
    pub fn review(&mut self, scene: &mut Scene, seats: &Seats) {
        if scene.job.run.live_moves.is_none() || self.is_switched {
            return;
        }
        let is_overdue = |&rank: &MemberId| {
            let bytes = seats.state_bytes_of(rank) / TUNING.sends_one_in as u64;
            scene.now_ms - self.since_ms > TUNING.wave_patience_ms + bytes * 1000 / TUNING.rate_min
        };
        if self.awaited.iter().all(is_overdue) {
            let switch = AttemptOp::SwitchWave { wave: self.wave };
            scene.out.propose_for_attempt(scene.job, switch);
            self.is_switched = true;
        }
    }
}
