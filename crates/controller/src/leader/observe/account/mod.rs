//! Keeps the account of where a job's time goes, by phase and by machine (`journal/account.md`).
//!
//! Nothing of it is logged, so a new leader begins with an empty one.

mod blame;
mod machines;
mod phase;
mod sickness;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use machines::Machines;
use phase::{Goal, SAMPLE_LAG_US, Timing, explain_first};
use stencil_protocol::account::{Account, Limit, Phase, PhaseKind, Sample, Steps, Usage};
use stencil_protocol::{Attempt, CoreTime, MachineName, PackId, Position, RankId};

use crate::leader::Clock;
use crate::leader::job::Ranks;
use crate::state::Job;

const SECOND_US: u64 = 1_000_000;
const PHASES_MAX: usize = 256;
/// A phase is described this long after its end, when the samples of its last second have come.
const DESCRIBE_AFTER_US: u64 = 2 * SECOND_US;
/// Machines' finishes are timed for stretches of steps that begin at least this far apart.
const STRETCH_INTERVAL_US: u64 = 100_000;
/// The times of steps are counted in classes that keep this many bits, and so are within 1%.
const STEP_BITS: u32 = 7;

/// Its times are microseconds since the job first ran under this leader.
#[derive(Default)]
pub struct Accountant {
    /// When that was, by the leader's clock and by the wall clock.
    began: Option<(u64, u64)>,
    now_us: u64,
    attempt: Option<Attempt>,
    machines: Machines,
    /// A second that ends before this has samples of a recovery, or of a pause for a save.
    stepping_from_us: u64,
    open: BTreeMap<PhaseKind, Timing>,
    undescribed: VecDeque<Timing>,
    phases: VecDeque<Phase>,
    /// What all the acknowledged saves have stored, and the bytes a microsecond of the fastest.
    saved_bytes: f64,
    save_rate_max: f64,
    /// How far all ranks have come, the iteration there, and since when they have owed more.
    finished: Position,
    iteration: u64,
    owed_since_us: Option<u64>,
    /// How many steps took each time.
    step_times: BTreeMap<u64, u64>,
    /// When the latest stretch began, and in which iteration.
    stretch: (u64, u64),
    /// The sums of [`Timing::times`] over the stretches, and their count of steps.
    stretches: ([u64; 3], u64),
}

impl Accountant {
    pub fn on_sample(&mut self, job: &Job, machine: &MachineName, sample: &Sample) {
        let ranks = job.allocation.ranks_on(machine);
        let held = Vec::from_iter(ranks.map(|(id, _)| job.placement.partitions(id).len() as u64));
        if self.attempt.is_some() && !held.is_empty() {
            // Each of the machine's workers is told all that the machine sent.
            let usage =
                Usage { sent_bytes: sample.usage.sent_bytes / held.len() as u64, ..sample.usage };
            let machine_of = |rank| Some(job.allocation.get(rank)?.info.name.machine.clone());
            let awaited = sample.awaited_us.iter();
            let awaited = awaited.filter_map(|(&rank, &us)| Some((machine_of(rank)?, us)));
            self.machines.add(machine, held.iter().sum(), usage, awaited.collect());
        }
    }

    pub fn on_report(&mut self, rank: RankId, machine: &MachineName, done: Position, now: Clock) {
        let now_us = self.time(now);
        for timing in self.open.values_mut() {
            if matches!(timing.goal, Goal::Done(end) if end <= done) && timing.ranks.insert(rank) {
                timing.on_finished(machine, 0, now_us);
            }
        }
    }

    pub fn on_stored(&mut self, machine: &MachineName, pack: PackId, bytes: u64, now: Clock) {
        let now_us = self.time(now);
        let save = self.open.values_mut().find(|it| it.goal == Goal::Saved(pack.checkpoint));
        save.into_iter().for_each(|save| save.on_finished(machine, bytes, now_us));
    }

    /// The share of the time that a machine is expected to lose under load. It `is_late` if its round
    /// trips are longer than others'.
    pub fn sickness(&self, machine: &MachineName, is_late: bool) -> f64 {
        self.machines.all().get(machine).map_or(0.0, |it| it.sickness.estimate(is_late))
    }

    fn time(&self, now: Clock) -> u64 {
        now.us - self.began.map_or(now.us, |began| began.0)
    }

    /// Call it whenever the job has had news. `has_advanced` says whether the attempt has committed a
    /// statement.
    pub fn update(&mut self, job: &Job, ranks: &Ranks, has_advanced: bool, now: Clock) {
        let (run, attempt, finished) = (&job.run, ranks.attempt(), ranks.finished());
        let before = std::mem::replace(&mut self.attempt, attempt);
        if attempt.or(before).is_none() {
            return;
        }
        self.began.get_or_insert((now.us, now.wall_ms));
        self.now_us = self.time(now);
        let is_owed = ranks.watermark().is_some();
        let is_open = |kind| self.open.contains_key(&kind);
        if is_open(PhaseKind::Recovery) || (is_open(PhaseKind::Save) && !is_owed) {
            self.stepping_from_us = self.now_us + SECOND_US + SAMPLE_LAG_US;
        }
        // The last second of a job ends with it.
        let second = self.now_us / SECOND_US + u64::from(attempt.is_none());
        let is_saving = is_open(PhaseKind::Save);
        self.machines.advance_to(second, self.now_us >= self.stepping_from_us, is_saving);
        if attempt != before {
            (self.finished, self.owed_since_us) = (run.committed, None);
            self.iteration = run.committed_mark.iteration.0;
        }
        self.time_steps(job, finished, is_owed);

        let pending = job.checkpoints.pending.as_ref().map(|it| Goal::Saved(it.id));
        let saved = job.checkpoints.saved.as_ref().map(|it| Goal::Saved(it.id));
        let is_reached = |goal| match goal {
            Goal::Done(until) => attempt == before && until <= finished,
            Goal::Saved(_) => Some(goal) == saved,
        };
        let is_cut =
            |goal| attempt != before || matches!(goal, Goal::Saved(_) if Some(goal) != pending);
        let over = self.open.extract_if(.., |_, it| is_reached(it.goal) || is_cut(it.goal));
        for (_, timing) in Vec::from_iter(over) {
            self.end(is_reached(timing.goal), timing);
        }
        let now_us = self.now_us;
        let is_due =
            |it: &mut Timing| now_us >= it.phase.began_us + it.phase.ended_us + DESCRIBE_AFTER_US;
        while let Some(timing) = self.undescribed.pop_front_if(is_due) {
            self.phases.push_back(timing.describe(&self.machines));
            self.phases.drain(..self.phases.len().saturating_sub(PHASES_MAX));
        }

        let is_rollback = attempt.is_some() && before.is_some() && attempt != before;
        let rollback = if run.is_for_patch { PhaseKind::Move } else { PhaseKind::Recovery };
        let is_stretch_due = is_owed && now_us >= self.stretch.0 + STRETCH_INTERVAL_US;
        if is_stretch_due && has_advanced && !self.open.contains_key(&PhaseKind::Steps) {
            self.stretch = (now_us, self.iteration);
            self.begin(PhaseKind::Steps, Some(Goal::Done(run.next)));
        }
        self.begin(rollback, is_rollback.then_some(Goal::Done(Position(1))));
        self.begin(PhaseKind::Save, pending.filter(|_| attempt.is_some()));
        // The first patch only hands out the shares.
        let is_moving = has_advanced && run.patched > finished;
        self.begin(PhaseKind::Move, is_moving.then_some(Goal::Done(run.patched)));
    }

    /// Does nothing if one of this kind is under way.
    fn begin(&mut self, kind: PhaseKind, goal: Option<Goal>) {
        if let Some(goal) = goal {
            self.open.entry(kind).or_insert_with(|| Timing::new(kind, goal, self.now_us));
        }
    }

    fn end(&mut self, is_complete: bool, mut timing: Timing) {
        let Phase { kind, began_us, .. } = timing.phase;
        (timing.phase.ended_us, timing.phase.is_complete) = (self.now_us - began_us, is_complete);
        let steps = self.iteration.saturating_sub(self.stretch.1);
        if kind != PhaseKind::Steps {
            self.saved_bytes += if is_complete { timing.phase.bytes as f64 } else { 0.0 };
            self.save_rate_max = self.save_rate_max.max(timing.rate());
            self.undescribed.push_back(timing);
        } else if is_complete && steps > 0 {
            self.stretches.0.iter_mut().zip(timing.times()).for_each(|(sum, us)| *sum += us);
            self.stretches.1 += steps;
        }
    }

    /// Counts the iterations that the last rank has just finished.
    fn time_steps(&mut self, job: &Job, finished: Position, is_owed: bool) {
        let done = job.run.batches_after(self.finished).take_while(|it| it.until <= finished);
        if let Some(batch) = done.last() {
            let steps = batch.mark.iteration.0.saturating_sub(self.iteration);
            (self.finished, self.iteration) = (finished, batch.mark.iteration.0);
            if let Some(since_us) = self.owed_since_us.take_if(|_| steps > 0) {
                let us = (self.now_us - since_us) / steps;
                let dropped = (us | 1).ilog2().saturating_sub(STEP_BITS);
                *self.step_times.entry(us >> dropped << dropped).or_default() += steps;
            }
        }
        self.owed_since_us = self.owed_since_us.or(Some(self.now_us)).filter(|_| is_owed);
    }

    /// `None` unless the job has run under this leader. `time` is its ledger's total.
    pub fn describe(&self, time: CoreTime, is_whole: bool) -> Option<Account> {
        let (took_us, count) = (self.now_us, self.step_times.values().sum::<u64>());
        let step_us = |percent: u64| {
            let mut counted = 0;
            let slower = self.step_times.iter().find(|(_, steps)| {
                counted += **steps;
                counted * 100 >= count * percent
            });
            slower.map_or(0, |it| *it.0)
        };
        let open = self.open.values().filter(|it| it.phase.kind != PhaseKind::Steps);
        let latest = self.undescribed.iter().chain(open).map(|it| it.describe(&self.machines));
        let tasks_us = (took_us as f64 * time.tasks as f64 / time.total().max(1) as f64) as u64;
        Some(Account {
            began_ms: self.began?.1,
            took_us,
            is_whole,
            limit: Limit { tasks_us, saves_us: (self.saved_bytes / self.save_rate_max) as u64 },
            steps: Steps { count, typical_us: step_us(50), slowest_us: step_us(99) },
            phases: [self.steps()].into_iter().chain(self.phases.clone()).chain(latest).collect(),
            machines: self.machines.describe(),
        })
    }

    /// Machines that exchange halos finish together, so the last ones are those that hold up the rest.
    fn steps(&self) -> Phase {
        let [half_us, most_us, last_us] = self.stretches.0.map(|us| us / self.stretches.1.max(1));
        let all = self.machines.all().iter();
        let mut parts =
            Vec::from_iter(all.map(|(name, it)| (name, it.stepping, [it.partitions, 0])));
        parts.sort_by_key(|part| Reverse(part.1.caused_us));
        let (ended_us, last) = (last_us, explain_first(&parts));
        let mut phase = Phase { half_us, most_us, last_us, ended_us, last, ..Phase::default() };
        parts.iter().for_each(|part| phase.usage += part.1);
        Phase { is_complete: true, ..phase }
    }
}
