//! Decides when to measure, and whether a placement is worth its moves.

mod trial;
mod trigger;
mod width;

use std::collections::{BTreeMap, BTreeSet};

use stencil_model::Structure;
use stencil_placement::{Move, Placement, Rearrangement};
use stencil_protocol::worker::{Loads, Report};
use stencil_protocol::{Position, RankId};

use self::trial::{Pace, Trial, Verdict};
use self::trigger::Trigger;
pub use self::width::Width;
use crate::Config;
use crate::measure::{Costs, Watch, Window};
use crate::search::{Candidate, Problem, Search, Start};

/// What the leader knows of a job at one moment.
#[derive(Clone, Copy)]
pub struct Situation<'a> {
    /// The leader's clock.
    pub time_ms: f64,
    /// The job's partitions and links.
    pub structure: &'a Structure,
    /// Where the partitions are, once every logged patch has taken effect.
    pub placement: &'a Placement,
    /// The orders before this are committed.
    pub committed: Position,
    /// The end of the last patch among the orders.
    pub patched: Position,
    /// How many iterations are committed.
    pub iterations: u64,
    /// How many more the driver expects, if it has said.
    pub iterations_left: Option<u64>,
    /// Whether every rank is present, and no change of placement is on its way to the log.
    pub is_steady: bool,
    /// Whether a checkpoint is being written.
    pub is_saving: bool,
    /// The size of all its partitions.
    pub state_bytes: u64,
    /// The share of its time that checkpoints would take if every rank held the same bytes.
    pub checkpoint_share: f64,
}

/// What the balancer wants done.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Advice {
    /// Ask these ranks what their partitions cost, and pass the answers to [`Balancer::on_loads`].
    Survey(Vec<RankId>),
    /// Make a patch. It stays valid if the driver edits the graph meanwhile.
    Rearrange {
        /// The moves.
        plan: Rearrangement,
        /// Why, for the job's events.
        reason: String,
    },
}

/// Decides when and what to move, for one job. A new leader starts with a new one.
#[derive(Default)]
pub struct Balancer {
    config: Config,
    watch: Watch,
    costs: Costs,
    trigger: Trigger,
    phase: Phase,
    /// The latest window.
    window: Option<Window>,
    /// The job's speed in the last few windows, and over a longer time without checkpoints.
    pace: Pace,
    calm_pace: Pace,
    width: Option<Width>,
    /// When the first window opened, and whether that was at the start of the job.
    origin: Option<(f64, bool)>,
    /// Whether the job had committed iterations when the balancer first saw it, or has rolled back.
    has_past: Option<bool>,
    trial: Option<Trial>,
    /// Whether the last verdict was [`Verdict::Outdated`].
    was_outdated: bool,
    /// After a reversal, nothing is moved before this time.
    barred_until_ms: f64,
    /// The rate at which a rank transfers partitions, once a patch has shown it.
    bytes_per_ms: Option<f64>,
    round_trip_ms: f64,
    /// For how long a placement that fits the latest surveys would go on fitting, given their drift.
    fit_lasts_ms: f64,
}

#[derive(Default)]
enum Phase {
    #[default]
    Watching,
    Surveying {
        since_ms: f64,
        awaited: BTreeSet<RankId>,
        answers: BTreeMap<RankId, Loads>,
    },
    Searching(Box<Search>),
    /// A patch is on its way. `until` is where it ends, once it is in the log.
    Moving {
        since_ms: f64,
        since_iteration: u64,
        bytes: u64,
        until: Option<Position>,
    },
}

impl Balancer {
    /// A balancer that knows nothing of its job yet.
    pub fn new(config: Config) -> Self {
        Self { config, ..Self::default() }
    }

    /// Takes a rank's report, at a time when the orders before `committed` are committed.
    pub fn on_report(&mut self, report: &Report, committed: Position) {
        self.watch.on_report(report, committed);
    }

    /// Takes a rank's answer to [`Advice::Survey`].
    pub fn on_loads(&mut self, rank: RankId, loads: Loads) {
        if let Phase::Surveying { awaited, answers, .. } = &mut self.phase
            && awaited.remove(&rank)
        {
            answers.insert(rank, loads);
        }
    }

    /// Takes the least round trip between two typical machines of the job. Call it at each survey.
    pub fn set_round_trip(&mut self, round_trip_ms: f64) {
        self.round_trip_ms = round_trip_ms;
    }

    /// Learns of a rollback. Costs are kept, and any imbalance that follows
    /// must last for a while before it is acted on.
    pub fn on_recovery(&mut self) {
        let Self { config, costs, bytes_per_ms, barred_until_ms, .. } = std::mem::take(self);
        *self = Self {
            config,
            costs,
            bytes_per_ms,
            barred_until_ms,
            has_past: Some(true),
            ..Self::default()
        };
    }

    /// A smaller allocation on which the job would run nearly as fast, if there is one.
    pub fn width(&self) -> Option<Width> {
        self.width
    }

    /// Follows the job's speed without ever advising anything, for a job that forbids balancing.
    pub fn observe(&mut self, now: &Situation) {
        self.next_window(now);
    }

    /// What to do now, if anything. While the job runs well, this costs O(ranks) in each window.
    pub fn poll(&mut self, now: &Situation) -> Option<Advice> {
        let advice = self.next_window(now).and_then(|window| self.on_window(&window, now));
        if advice.is_some() || !now.is_steady {
            return advice;
        }
        match std::mem::take(&mut self.phase) {
            Phase::Surveying { awaited, answers, .. } if awaited.is_empty() => {
                self.costs.add(answers, now, &self.config);
                self.phase = self.begin_search(now).map_or(Phase::Watching, Phase::Searching);
            }
            Phase::Surveying { since_ms, .. }
                if now.time_ms > since_ms + self.config.survey_timeout_ms => {}
            Phase::Searching(mut search) => match search.advance(now.structure, &self.config) {
                Some(candidates) => return self.choose(candidates, search.present_ms(), now),
                None => self.phase = Phase::Searching(search),
            },
            Phase::Moving { since_ms, since_iteration, bytes, until } => {
                let until = until.unwrap_or(now.patched);
                if now.committed < until {
                    self.phase =
                        Phase::Moving { since_ms, since_iteration, bytes, until: Some(until) };
                } else {
                    self.on_moved(now.time_ms - since_ms, since_iteration, bytes, now);
                }
            }
            phase => self.phase = phase,
        }
        None
    }

    fn next_window(&mut self, now: &Situation) -> Option<Window> {
        /// The weight that earlier windows keep in the two paces, at each new one.
        const MEMORIES: [f64; 2] = [0.6, 0.98];
        let has_past = *self.has_past.get_or_insert(now.iterations > 0);
        if !now.is_steady || matches!(self.phase, Phase::Moving { .. }) {
            self.watch.interrupt(now.iterations);
            return None;
        }
        let window = self.watch.poll(now, &self.config)?;
        self.origin.get_or_insert((window.opened_ms, !has_past));
        self.pace.add(&window, MEMORIES[0]);
        if !window.has_saved {
            self.calm_pace.add(&window, MEMORIES[1]);
            self.width = width::estimate(&self.calm_pace, now, &self.config);
        }
        Some(self.window.insert(window).clone())
    }

    fn on_window(&mut self, window: &Window, now: &Situation) -> Option<Advice> {
        if let Some(trial) = &mut self.trial {
            let verdict = trial.judge(window, &self.config)?;
            self.trial = None;
            self.was_outdated = matches!(verdict, Verdict::Outdated { .. });
            match verdict {
                Verdict::Outdated { pause_ms } => {
                    self.trigger.pause(pause_ms, window, &self.config);
                    self.trigger.begin_burst();
                }
                Verdict::Keep { pause_ms } => self.trigger.pause(pause_ms, window, &self.config),
                Verdict::Misjudged => self.barred_until_ms = 0.0,
                Verdict::Reverse { pause_ms, moves, trial, before_ms, after_ms } => {
                    self.barred_until_ms = now.time_ms + pause_ms;
                    let reason = format!(
                        "balancing: reversing the last {} moves, since an iteration took \
                         {before_ms:.1} ms before them and {after_ms:.1} ms after",
                        moves.len()
                    );
                    return self.patch(&moves, 0, trial, reason, now);
                }
            }
        }
        let is_barred = now.time_ms < self.barred_until_ms || window.loads_ms.len() < 2;
        if is_barred || !matches!(self.phase, Phase::Watching) {
            self.trigger.follow_trends(window, &self.config);
            return None;
        }
        self.trigger.on_window(window, now, &self.config);
        let awaited = self.trigger.survey(window, now, &self.config)?;
        let advice = Advice::Survey(awaited.iter().copied().collect());
        self.phase = Phase::Surveying { since_ms: now.time_ms, awaited, answers: BTreeMap::new() };
        Some(advice)
    }

    fn begin_search(&mut self, now: &Situation) -> Option<Box<Search>> {
        let (window, config) = (self.window.as_ref()?, &self.config);
        let samples = Some(self.costs.recent(config)).filter(|_| self.trigger.has_enough())?;
        let newest = samples.first()?;
        // The dearer moves are, the longer the costs must have been seen to hold still. A large
        // patch moves about half of a rank's bytes.
        let stall_ms = self.transfer_ms(now.state_bytes / (2 * window.loads_ms.len() as u64));
        let proof_ms = (config.proof_per_stall * stall_ms).min(config.proof_max_ms);
        let missing_ms = proof_ms - config.window_ms - self.costs.span_ms(config);
        if missing_ms > 0.0 {
            self.trigger.prolong(now.time_ms + missing_ms);
            return None;
        }
        let others = window.loads_ms.iter().filter(|(rank, _)| !newest.ranks.contains_key(rank));
        let floor_ms = crate::quantile(others.map(|(_, &load_ms)| load_ms), 0.5);
        let pose = |costs: &Costs| {
            Problem::new(costs, now, floor_ms.unwrap_or(0.0), self.round_trip_ms, config)
        };
        let mut problem = pose(&self.costs)?;

        // Costs that changed once and have held since then make the surveys before that obsolete.
        let has_held = |&age: &usize| {
            newest.iteration.saturating_sub(samples[age].iteration) >= 2 * config.lag_iterations
                && problem.drift(age) < config.drift_tolerated / 2.0
        };
        if let Some(age) = (1..samples.len()).rfind(has_held).filter(|age| age + 1 < samples.len())
        {
            self.costs.truncate(age + 1);
            problem = pose(&self.costs)?;
        }
        let drift = problem.drift(self.costs.recent(config).len() - 1);
        self.fit_lasts_ms =
            config.drift_tolerated / drift * self.costs.span_ms(config).max(1.0) - self.lag_ms();

        let starts = [
            (Start::Present, true),
            (Start::Compact, config.tries_compact && floor_ms.is_none()),
            (Start::Scattered, config.tries_scattered && floor_ms.is_none() && drift > 0.0),
        ];
        let starts = starts.into_iter().filter_map(|(start, is_tried)| is_tried.then_some(start));
        let priced = starts.map(|start| (start, self.transfer_ms(1) / self.horizon_ms(start, now)));
        Some(Box::new(Search::new(problem, priced.collect())))
    }

    /// The time from a survey to the patch that follows from it.
    fn lag_ms(&self) -> f64 {
        self.config.lag_iterations as f64 * self.pace.iteration_ms()
    }

    /// How long a placement that was found from `start` is expected to pay. An imbalance that the
    /// job began with lasts to its end, and any other for as long again as it has lasted so far.
    fn horizon_ms(&self, start: Start, now: &Situation) -> f64 {
        let (origin_ms, is_job_start) = self.origin.unwrap_or((now.time_ms, false));
        let since_ms = match start {
            Start::Present | Start::Compact => self.trigger.busiest_since_ms(),
            Start::Scattered => self.trigger.uneven_since_ms(),
        };
        let since_ms = since_ms.unwrap_or(origin_ms);
        let age_ms = now.time_ms - since_ms;
        let left_ms = now.iterations_left.map(|left| left as f64 * self.pace.iteration_ms());
        let horizon_ms = match is_job_start && since_ms <= origin_ms {
            true => left_ms.unwrap_or(self.config.run_assumed_ms.max(age_ms)),
            false => left_ms.map_or(age_ms, |left_ms| left_ms.min(age_ms)),
        };
        let fit_lasts_ms = if start == Start::Scattered { f64::MAX } else { self.fit_lasts_ms };
        horizon_ms.min(fit_lasts_ms).max(1.0)
    }

    /// How long the job stands still while one rank sends or receives this many bytes.
    fn transfer_ms(&self, bytes: u64) -> f64 {
        bytes as f64 / self.bytes_per_ms.unwrap_or(self.config.transfer_bytes_per_ms)
    }

    /// Advises the candidate that saves the most time, if any saves enough.
    fn choose(
        &mut self,
        found: Vec<Candidate>,
        present_ms: f64,
        now: &Situation,
    ) -> Option<Advice> {
        let (window, config) = (self.window.as_ref()?, &self.config);
        let while_saving = if window.has_saved { config.gain_min_while_saving } else { 0.0 };
        let gain_min = config.gain_min + while_saving;
        let iteration_ms = self.pace.iteration_ms();
        let judged = found.into_iter().filter_map(|candidate| {
            // The clock bounds the gain, in case the model is wrong about what the job waits for.
            let predicted = (present_ms - candidate.iteration_ms) / present_ms.max(iteration_ms);
            let gain = predicted.min(1.0 - candidate.load_ms / iteration_ms);
            // A drift wears the gain away, so on average half of it is left.
            let fades = candidate.start != Start::Scattered && self.fit_lasts_ms.is_finite();
            let gain = if fades { gain / 2.0 } else { gain };
            let stall_ms = self.transfer_ms(candidate.transfer_bytes) + iteration_ms;
            let saved_ms = gain * self.horizon_ms(candidate.start, now);
            let pays = gain > gain_min && saved_ms > config.payback_factor * stall_ms;
            pays.then_some((saved_ms - stall_ms, gain, stall_ms, candidate))
        });
        let Some((_, gain, stall_ms, best)) = judged.max_by(|a, b| a.0.total_cmp(&b.0)) else {
            if self.fit_lasts_ms.is_finite() {
                // What looks like a drift may be one change that is not over yet.
                self.trigger.look_again(now.time_ms + 2.0 * self.lag_ms());
            }
            return None;
        };
        let manner = match best.start {
            Start::Present => "",
            Start::Compact => " to compact regions",
            Start::Scattered => " to scatter the partitions",
        };
        let reason = format!(
            "balancing: the busiest worker had {:.0}% more to do than the mean; {} moves{manner} \
             should save {:.1}% of each iteration, for a stall of {stall_ms:.0} ms",
            (window.peak() - 1.0) * 100.0,
            best.moves.len(),
            gain * 100.0,
        );
        let trial = Trial::new(&best.moves, gain, stall_ms, self.pace, !self.was_outdated);
        self.patch(&best.moves, best.transfer_bytes, trial, reason, now)
    }

    /// Advises `moves`, unless someone else has moved one of their partitions or removed a rank.
    fn patch(
        &mut self,
        moves: &[(RankId, Move)],
        bytes: u64,
        trial: Trial,
        reason: String,
        now: &Situation,
    ) -> Option<Advice> {
        let is_current = |&(from, step): &(RankId, Move)| {
            now.placement.owner(step.partition).is_none_or(|owner| owner == from)
                && now.placement.contains(step.to)
        };
        if !moves.iter().all(is_current) {
            return None;
        }
        self.trial = Some(trial);
        let (since_ms, since_iteration) = (now.time_ms, now.iterations);
        self.phase = Phase::Moving { since_ms, since_iteration, bytes, until: None };
        let moves = moves.iter().map(|&(_, step)| step).collect();
        let plan = Rearrangement { moves, measured: true, ..Rearrangement::default() };
        Some(Advice::Rearrange { plan, reason })
    }

    /// Learns the transfer rate from a patch that took `elapsed_ms` from advice to commit.
    fn on_moved(&mut self, elapsed_ms: f64, since_iteration: u64, bytes: u64, now: &Situation) {
        let iterations = now.iterations.saturating_sub(since_iteration) as f64;
        let working_ms = iterations * self.pace.iteration_ms();
        // A short transfer is lost in the noise of the iterations around it.
        if self.transfer_ms(bytes) > working_ms / 4.0 {
            self.bytes_per_ms =
                Some(bytes as f64 / (elapsed_ms - working_ms).max(working_ms / 8.0));
        }
        (self.pace, self.calm_pace, self.width) = Default::default();
        self.trigger.on_patch(now.iterations);
    }
}
