//! Swaps a worker that keeps losing CPU time for a spare (`journal/live-moves.md`).
//!
//! Giving such a worker less to do helps little, since its neighbours wait whenever it is held up.
//! Only stolen time counts. It is measured directly, so a worker with costly tasks is never blamed.

use std::collections::{BTreeMap, BTreeSet};

use stencil_protocol::live_move::MoveTuning;
use stencil_protocol::worker::{Report, WorkerInfo};
use stencil_protocol::{MachineName, MemberId};

use super::Scene;
use super::grants::Seats;
use super::live_moves::planned_patch;
use crate::state::{Job, PlannedPatch};

const TUNING: MoveTuning = MoveTuning::DEFAULT;

/// Which of a job's workers lose more CPU time than the others, and for how long they have.
#[derive(Default)]
pub(super) struct SpareSwap {
    opened_ms: u64,
    /// The sum and the count of each rank's percentages in the open window.
    window: BTreeMap<MemberId, (u64, u64)>,
    episodes: BTreeMap<MemberId, Episode>,
    /// When each of these was swapped out. An idle machine cannot show that it has recovered.
    swapped_ms: BTreeMap<MachineName, u64>,
}

struct Episode {
    lasted_ms: u64,
    percent: u64,
}

impl SpareSwap {
    pub fn on_report(&mut self, report: &Report) {
        let (sum, count) = self.window.entry(report.seat.member).or_default();
        (*sum, *count) = (*sum + u64::from(report.stolen_percent), *count + 1);
    }

    /// The patch that replaces a worker, if one is due. Costs O(workers) in each window.
    pub fn review(
        &mut self,
        scene: &Scene,
        seats: &Seats,
        is_steady: bool,
    ) -> Option<PlannedPatch> {
        let job = scene.job;
        if scene.now_ms < self.opened_ms + TUNING.swap_window_ms {
            return None;
        }
        self.opened_ms = scene.now_ms;
        let window = std::mem::take(&mut self.window);
        // A checkpoint or a move takes CPU time too, so such a window proves nothing either way.
        if !is_steady || job.run.pending.is_some() || !job.spec.balance {
            return None;
        }
        self.follow_episodes(window);
        self.swapped_ms.retain(|_, then| scene.now_ms < *then + TUNING.swap_memory_ms);
        // An episode is expected to last as long again, which must be longer than the swap takes.
        let is_due = |(rank, episode): &(&MemberId, &Episode)| {
            let copy_ms = seats.state_bytes_of(**rank) * 1000 / TUNING.rate_typical;
            let proof_ms = TUNING.swap_proof_ms.max(copy_ms);
            episode.lasted_ms >= proof_ms && time_left_ms(job, scene.out.wall_ms) >= 2 * proof_ms
        };
        let (&rank, worst) = self.episodes.iter().filter(is_due).max_by_key(|it| it.1.percent)?;
        let slow = &job.crew.get(rank)?.info;
        let spare = self.spare_for(scene, slow, seats.state_bytes_of(rank))?;
        let reason = format!(
            "{} loses {}% of its CPU time to other programs, so the spare {} replaces it",
            slow.name, worst.percent, spare.name
        );
        let (recruits, held) = (vec![spare.clone()], |rank| seats.state_bytes_of(rank));
        let planner = job.placement.planner(&job.run.structure, &held);
        let plan = planner.drain(&BTreeSet::from([rank]), &job.crew.capacities(&recruits)).ok()?;
        self.swapped_ms.insert(slow.name.machine.clone(), scene.now_ms);
        Some(planned_patch(job, seats, plan, recruits, reason))
    }

    fn follow_episodes(&mut self, window: BTreeMap<MemberId, (u64, u64)>) {
        let means = window.into_iter().map(|(rank, (sum, count))| (rank, sum / count));
        let mut means = Vec::from_iter(means);
        means.sort_unstable_by_key(|&(_, percent)| percent);
        // If nobody reported, iterations are longer than a window.
        let Some(&(_, typical)) = means.get(means.len().saturating_sub(1) / 2) else { return };
        means.retain(|&(_, percent)| percent >= typical + TUNING.swap_excess_percent);
        let episodes = means.into_iter().map(|(rank, percent)| {
            let before_ms = self.episodes.get(&rank).map_or(0, |episode| episode.lasted_ms);
            (rank, Episode { lasted_ms: before_ms + TUNING.swap_window_ms, percent })
        });
        self.episodes = episodes.collect();
    }

    fn spare_for<'a>(
        &self,
        scene: &'a Scene,
        slow: &WorkerInfo,
        state_bytes: u64,
    ) -> Option<&'a WorkerInfo> {
        let mut spares = scene.job.crew.spares().filter_map(|name| scene.roster.usable(name));
        spares.find(|spare| {
            let machine = &spare.name.machine;
            *machine != slow.name.machine
                && spare.cores >= slow.cores
                && spare.memory_bytes >= slow.memory_bytes.min(3 * state_bytes)
                && !self.swapped_ms.contains_key(machine)
                && !scene.state.excluded.contains_key(machine)
                && !scene.job.unlike.contains_key(machine)
        })
    }
}

/// At its pace so far; or for ever, if its driver has not said how long it is.
fn time_left_ms(job: &Job, wall_ms: u64) -> u64 {
    let (done, taken_ms) = (job.committed.iteration.0, wall_ms.saturating_sub(job.started_ms));
    let left = job.spec.iterations.map_or(u64::MAX, |all| all.0.saturating_sub(done));
    left.saturating_mul(taken_ms) / done.max(1)
}
