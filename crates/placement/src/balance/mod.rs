//! Evens out measured load.
//!
//! The balancer *watches* how busy members are, which costs no message. When the busiest stands
//! out from the noise, it *measures* the partitions of the members that matter, *searches* for few
//! moves that even them out, and advises those if they save more time than they take. After a patch
//! it measures once more, since a partition's change of cost tells how fast its machines are. Each
//! effort that comes to nothing doubles the rest before the next.

mod chains;
mod model;
mod search;
mod speeds;
mod survey;
mod watch;

use std::collections::BTreeSet;

use model::Model;
use speeds::Speeds;
use stencil_model::{PartitionId, Structure};
use survey::Survey;
use watch::{Reading, Watch};

use crate::{Epoch, MemberId, Placement, Rearrangement};

/// The smallest share of the run time that is worth a patch.
const GAIN_MIN: f64 = 0.01;
/// What one member sends or receives of moving partitions: the slower end of what clouds give.
const TRANSFER_BYTES_PER_MS: f64 = 150e3;
/// How long a first patch is expected to pay, if the driver has not said how long it will run.
const RUN_ASSUMED_MS: f64 = 60e3;
/// A later patch is expected to pay for as long as the one before it did, and this much more.
const CREDIT_MS: f64 = 2e3;
const REST_FIRST_MS: u64 = 500;
const REST_MAX_MS: u64 = 600_000;
const ANSWER_WAIT_MS: u64 = 5_000;

/// What one partition costs on the member that holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cost {
    /// The partition.
    pub partition: PartitionId,
    /// Its task time in a recent iteration.
    pub iteration_ns: u64,
    /// The size of its fields.
    pub state_bytes: u64,
}

/// How far a job has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pace {
    /// How many iterations are committed.
    pub iterations: u64,
    /// How many more the driver expects, if it has said.
    pub iterations_left: Option<u64>,
    /// Whether every patch so far is committed, and none is on its way to the log.
    pub settled: bool,
}

/// What the balancer wants done.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Advice {
    /// Ask these members what all their partitions cost.
    Measure(Vec<MemberId>),
    /// Make a patch.
    Rearrange {
        /// The epoch that it was planned for. At any other, drop it.
        base: Epoch,
        /// The moves.
        plan: Rearrangement,
        /// Why, for the job's events.
        reason: String,
    },
}

/// Decides when and what to move. It is the leader's own, and may be replaced at any time by a
/// new one, which must happen at a rollback.
#[derive(Default)]
pub struct Balancer {
    watch: Watch,
    speeds: Speeds,
    stage: Stage,
    epoch: Epoch,
    /// The latest patch, until its effect has been seen.
    trial: Option<Trial>,
    patched_at_ms: Option<u64>,
    rest: Rest,
}

#[derive(Default)]
enum Stage {
    #[default]
    Watching,
    Measuring(Survey),
    Searching(Reading, Box<Model>),
}

/// What a patch should bring about.
struct Trial {
    members: BTreeSet<MemberId>,
    /// A peak above this means that it did not work.
    peak_max: f64,
}

/// A pause after efforts that came to nothing.
#[derive(Default)]
struct Rest {
    length_ms: u64,
    until_ms: u64,
    /// The peak that could not be mended. A much higher one ends the pause.
    peak: f64,
}

impl Rest {
    fn extend(&mut self, now_ms: u64, peak: f64) {
        let length_ms = (self.length_ms * 2).clamp(REST_FIRST_MS, REST_MAX_MS);
        let peak = if now_ms < self.until_ms { peak.max(self.peak) } else { peak };
        *self = Self { length_ms, until_ms: now_ms + length_ms, peak };
    }

    fn is_over(&self, now_ms: u64, peak: f64) -> bool {
        now_ms >= self.until_ms || peak > self.peak + 0.05 + (self.peak - 1.0) / 2.0
    }
}

impl Balancer {
    /// Takes a member's total task time so far.
    pub fn on_report(&mut self, now_ms: u64, member: MemberId, busy_us: u64) {
        self.watch.on_report(now_ms, member, busy_us);
    }

    /// Takes a member's answer to [`Advice::Measure`].
    pub fn on_loads(&mut self, member: MemberId, costs: Vec<Cost>) {
        if let Stage::Measuring(survey) = &mut self.stage {
            survey.on_loads(member, costs);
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
        if !pace.settled || placement.epoch() != self.epoch || placement.members.len() < 2 {
            (self.epoch, self.stage) = (placement.epoch(), Stage::Watching);
            self.watch.forget();
            return None;
        }
        match std::mem::take(&mut self.stage) {
            Stage::Watching => {
                let reading = self.watch.read(now_ms, pace.iterations, placement)?;
                self.measure(now_ms, reading, placement, structure)
            }
            Stage::Measuring(survey) if survey.is_complete() => {
                let (reading, model) = survey.model(now_ms, &mut self.speeds, placement, structure);
                self.search(now_ms, pace, reading, Box::new(model))
            }
            Stage::Measuring(survey) => {
                if now_ms < survey.asked_at_ms + ANSWER_WAIT_MS {
                    self.stage = Stage::Measuring(survey);
                }
                None
            }
            Stage::Searching(reading, model) => self.search(now_ms, pace, reading, model),
        }
    }

    fn measure(
        &mut self,
        now_ms: u64,
        reading: Reading,
        placement: &Placement,
        structure: &Structure,
    ) -> Option<Advice> {
        let mut members = match self.trial.take() {
            Some(trial) => {
                if reading.peak > trial.peak_max {
                    self.rest.extend(now_ms, reading.peak);
                } else {
                    self.rest = Rest::default();
                }
                trial.members
            }
            None if reading.is_uneven() && self.rest.is_over(now_ms, reading.peak) => {
                BTreeSet::new()
            }
            None => return None,
        };
        members.extend(survey::choose(&reading, placement, structure));
        members.retain(|&member| placement.contains(member));
        self.stage = Stage::Measuring(Survey::new(now_ms, reading, &members));
        Some(Advice::Measure(members.into_iter().collect()))
    }

    fn search(
        &mut self,
        now_ms: u64,
        pace: Pace,
        reading: Reading,
        mut model: Box<Model>,
    ) -> Option<Advice> {
        let left_ms = pace.iterations_left.map(|left| left as f64 * reading.iteration_ms);
        let pays_ms = match self.patched_at_ms {
            None => left_ms.unwrap_or(RUN_ASSUMED_MS),
            Some(at) => left_ms.unwrap_or(f64::MAX).min((now_ms - at) as f64 + CREDIT_MS),
        };
        if !model.search(model.iteration_before_ns / (TRANSFER_BYTES_PER_MS * pays_ms.max(1.0))) {
            self.stage = Stage::Searching(reading, model);
            return None;
        }
        let gain = 1.0 - model.iteration_ns() / model.iteration_before_ns;
        let stall_ms = model.transfer_bytes() as f64 / TRANSFER_BYTES_PER_MS + reading.iteration_ms;
        let worthwhile = gain > GAIN_MIN + 2.0 * reading.noise && gain * pays_ms > stall_ms;
        if !worthwhile || !self.rest.is_over(now_ms, reading.peak) {
            self.rest.extend(now_ms, reading.peak);
            return None;
        }
        let (plan, members) = model.plan();
        let reason = format!(
            "balancing: the busiest worker had {:.0}% more to do than the mean{}; {} moves should \
             save {:.1}% of each iteration, for a stall of {stall_ms:.0} ms",
            (reading.peak - 1.0) * 100.0,
            self.speeds.remark(),
            plan.moves.len(),
            gain * 100.0,
        );
        self.trial = Some(Trial { members, peak_max: reading.peak * (1.0 - gain / 4.0) });
        self.patched_at_ms = Some(now_ms);
        self.watch.forget();
        Some(Advice::Rearrange { base: self.epoch, plan, reason })
    }
}

/// The value that this share of `values` lie below.
fn quantile(mut values: Vec<f64>, share: f64) -> Option<f64> {
    let index = (values.len().checked_sub(1)? as f64 * share) as usize;
    Some(*values.select_nth_unstable_by(index, f64::total_cmp).1)
}
