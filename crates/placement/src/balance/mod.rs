//! Evens out measured load.
//!
//! The balancer *watches* how busy members are, which costs no message. When the busiest stands
//! out from the noise, it *measures* the partitions of the members that matter, *searches* for few
//! moves that even them out, and advises those if they save more time than they take. After a patch
//! it measures once more, since a partition's change of cost tells how fast its machines are. Each
//! effort that comes to nothing doubles the rest before the next.
//!
//! It is wary, since real machines are noisy. It sits out their slow *spells* and the job's
//! checkpoints, and counts what longer *borders* cost. Each patch is on *trial*, and is undone if
//! the job runs slower for it. The poorer its *record*, the more a patch must promise.

mod advice;
mod borders;
mod chains;
mod drift;
mod episodes;
mod model;
mod record;
mod rest;
mod search;
mod speeds;
mod spells;
mod survey;
mod trial;
mod watch;

use std::collections::BTreeSet;

pub use advice::{Advice, Cost, Pace};
use drift::Drift;
use episodes::Episodes;
use model::Model;
use record::Record;
use rest::Rest;
use speeds::Speeds;
use spells::Baseline;
use stencil_model::Structure;
use survey::Survey;
use trial::{Trial, Verdict};
use watch::{Reading, Watch};

use crate::{Epoch, MemberId, Placement, Rearrangement};

/// What one member sends or receives of moving partitions: the slower end of what clouds give.
const TRANSFER_BYTES_PER_MS: f64 = 150e3;
/// How long a first patch is expected to pay, if the driver has not said how long it will run.
const RUN_ASSUMED_MS: f64 = 60e3;
/// A later patch is expected to pay for as long as the one before it did, and this much more.
const CREDIT_MS: f64 = 2e3;
/// A checkpoint slows members unevenly, but not by this much.
const PEAK_GROSS: f64 = 1.35;
/// If checkpoints have left no calm for this long, then they are the job's normal state.
const CALM_WAIT_MAX_MS: u64 = 30_000;
const ANSWER_WAIT_MS: u64 = 5_000;

/// Decides when and what to move. It is the leader's own, and may be replaced at any time by a
/// new one, which must happen at a rollback.
#[derive(Default)]
pub struct Balancer {
    watch: Watch,
    lore: Lore,
    stage: Stage,
    epoch: Epoch,
    rest: Rest,
    /// The latest patch, until its effect has been seen.
    trial: Option<Trial>,
    /// Whether that patch undid the one before.
    is_undoing: bool,
    /// When a checkpoint was last in flight.
    saving_at_ms: Option<u64>,
    /// When the first reading since the last calm one was made.
    disturbed_since_ms: Option<u64>,
}

/// What it has learnt about the job and its machines.
#[derive(Default)]
struct Lore {
    speeds: Speeds,
    baseline: Baseline,
    drift: Drift,
    episodes: Episodes,
    record: Record,
    /// Whether the latest survey found a slow spell that may yet pass.
    is_waiting: bool,
}

#[derive(Default)]
enum Stage {
    #[default]
    Watching,
    Measuring(Survey),
    Searching(Reading, Box<Model>),
}

impl Balancer {
    /// Takes a member's total task time so far.
    pub fn on_report(&mut self, now_ms: u64, member: MemberId, busy_us: u64) {
        self.watch.on_report(now_ms, member, busy_us);
    }

    /// Takes a member's answer to [`Advice::Measure`], with the name of its machine.
    pub fn on_loads(&mut self, member: MemberId, machine: &str, costs: Vec<Cost>) {
        if let Stage::Measuring(survey) = &mut self.stage {
            survey.on_loads(member, machine, costs);
        }
    }

    /// What to do now, if anything. While the load is even this costs O(members) every few
    /// seconds. A long search is spread over several calls.
    pub fn poll(
        &mut self,
        now_ms: u64,
        pace: Pace,
        placement: &Placement,
        structure: &Structure,
    ) -> Option<Advice> {
        if pace.saving {
            self.saving_at_ms = Some(now_ms);
        }
        if !pace.settled || placement.epoch() != self.epoch || placement.members.len() < 2 {
            (self.epoch, self.stage) = (placement.epoch(), Stage::Watching);
            self.watch.forget();
            return None;
        }
        match std::mem::take(&mut self.stage) {
            Stage::Watching => {
                let reading = self.watch.read(now_ms, pace.iterations, placement)?;
                if self.is_disturbed(now_ms, &reading) {
                    return None;
                }
                self.lore.episodes.on_window(now_ms, &reading.loads, reading.excess_min());
                self.consider(now_ms, reading, placement, structure)
            }
            Stage::Measuring(survey) if survey.is_complete() => {
                let (reading, model) = survey.model(now_ms, &mut self.lore, placement, structure);
                self.search(now_ms, pace, reading, Box::new(model), placement)
            }
            Stage::Measuring(survey) => {
                if now_ms < survey.asked_at_ms + ANSWER_WAIT_MS {
                    self.stage = Stage::Measuring(survey);
                }
                None
            }
            Stage::Searching(reading, model) => {
                self.search(now_ms, pace, reading, model, placement)
            }
        }
    }

    /// Whether a checkpoint may be what made this reading uneven.
    fn is_disturbed(&mut self, now_ms: u64, reading: &Reading) -> bool {
        if self.saving_at_ms.is_none_or(|at_ms| at_ms < reading.since_ms) {
            self.disturbed_since_ms = None;
            return false;
        }
        let since_ms = *self.disturbed_since_ms.get_or_insert(now_ms);
        let is_urgent = reading.peak > PEAK_GROSS && !self.lore.is_waiting && self.trial.is_none();
        !is_urgent && now_ms < since_ms + CALM_WAIT_MAX_MS
    }

    fn may_act(&self, now_ms: u64, reading: &Reading) -> bool {
        self.lore.record.allows(now_ms, self.lore.episodes.oldest_ms(now_ms))
            && self.rest.is_over(now_ms, reading.peak)
    }

    fn consider(
        &mut self,
        now_ms: u64,
        reading: Reading,
        placement: &Placement,
        structure: &Structure,
    ) -> Option<Advice> {
        let Some(trial) = &mut self.trial else {
            let is_due = reading.is_uneven() && self.may_act(now_ms, &reading);
            return is_due
                .then(|| self.measure(now_ms, reading, BTreeSet::new(), placement, structure));
        };
        let verdict = trial.judge(now_ms, &reading)?;
        let trial = self.trial.take()?;
        if std::mem::take(&mut self.is_undoing) {
            if verdict != Verdict::Helped {
                self.lore.record.pardon();
            }
            return None;
        }
        self.lore.record.on_verdict(now_ms, verdict);
        if verdict == Verdict::Harmed && trial.epoch == self.epoch {
            return Some(self.undo(now_ms, &reading, trial, placement));
        }
        if reading.peak > trial.peak_max {
            self.rest.extend(now_ms, reading.peak, self.lore.is_waiting);
        } else {
            self.rest = Rest::default();
        }
        Some(self.measure(now_ms, reading, trial.members, placement, structure))
    }

    fn undo(
        &mut self,
        now_ms: u64,
        reading: &Reading,
        trial: Trial,
        placement: &Placement,
    ) -> Advice {
        let (before_ms, after_ms) = (trial.iteration_before_ms, reading.iteration_ms);
        let reason = format!(
            "balancing: undoing the last {} moves, since an iteration took {before_ms:.1} ms \
             before them and {after_ms:.1} ms after",
            trial.back.moves.len(),
        );
        self.lore.record.bar(now_ms);
        self.is_undoing = true;
        self.patch(now_ms, reading, (trial.back, 1.0 - before_ms / after_ms), reason, placement)
    }

    fn patch(
        &mut self,
        now_ms: u64,
        reading: &Reading,
        (plan, gain): (Rearrangement, f64),
        reason: String,
        placement: &Placement,
    ) -> Advice {
        self.trial = Some(Trial::new(reading, gain, &plan, placement));
        self.lore.speeds.has_recovery = false;
        self.lore.record.on_patch(now_ms, &plan, placement);
        self.watch.forget();
        Advice::Rearrange { base: self.epoch, plan, reason }
    }

    fn measure(
        &mut self,
        now_ms: u64,
        reading: Reading,
        mut members: BTreeSet<MemberId>,
        placement: &Placement,
        structure: &Structure,
    ) -> Advice {
        members.extend(survey::choose(&reading, placement, structure));
        members.retain(|&member| placement.contains(member));
        self.stage = Stage::Measuring(Survey::new(now_ms, reading, &members));
        Advice::Measure(members.into_iter().collect())
    }

    fn search(
        &mut self,
        now_ms: u64,
        pace: Pace,
        reading: Reading,
        mut model: Box<Model>,
        placement: &Placement,
    ) -> Option<Advice> {
        let left_ms = pace.iterations_left.map(|left| left as f64 * reading.iteration_ms);
        let pays_ms = match self.lore.record.patched_at_ms {
            None => left_ms.unwrap_or(RUN_ASSUMED_MS),
            Some(at) => left_ms.unwrap_or(f64::MAX).min((now_ms - at) as f64 + CREDIT_MS),
        };
        if !model.search(model.iteration_before_ns / (TRANSFER_BYTES_PER_MS * pays_ms.max(1.0))) {
            self.stage = Stage::Searching(reading, model);
            return None;
        }
        let gain = model.gain();
        let stall_ms = model.transfer_bytes() as f64 / TRANSFER_BYTES_PER_MS + reading.iteration_ms;
        let worthwhile =
            gain > self.lore.record.gain_min(now_ms, &reading) && gain * pays_ms > stall_ms;
        if !worthwhile || !self.may_act(now_ms, &reading) {
            self.rest.extend(now_ms, reading.peak, self.lore.is_waiting);
            return None;
        }
        let plan = model.plan();
        let reason = format!(
            "balancing: the busiest worker had {:.0}% more to do than the mean{}; {} moves should \
             save {:.1}% of each iteration, for a stall of {stall_ms:.0} ms",
            (reading.peak - 1.0) * 100.0,
            self.lore.speeds.remark(),
            plan.moves.len(),
            gain * 100.0,
        );
        Some(self.patch(now_ms, &reading, (plan, gain), reason, placement))
    }
}

/// The value that this share of `values` lie below.
fn quantile(mut values: Vec<f64>, share: f64) -> Option<f64> {
    let index = (values.len().checked_sub(1)? as f64 * share) as usize;
    Some(*values.select_nth_unstable_by(index, f64::total_cmp).1)
}
