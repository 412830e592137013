//! The latest surveys of what partitions cost. They outlast patches, graph edits and rollbacks.

use std::collections::BTreeMap;

use stencil_model::PartitionId;
use stencil_protocol::RankId;
use stencil_protocol::worker::{Loads, Stage};

use super::speed;
use crate::{Config, Situation, mean};

/// A rank that loses less than this share of its CPU time is not in an episode of losing it.
const STOLEN_NOTICEABLE: f64 = 0.1;
/// A measured share above this is cut to it, which bounds the slowness that follows from it.
const STOLEN_MAX: f64 = 0.95;

/// The surveys, the newest first, and which ranks are losing CPU time to other programs.
#[derive(Default)]
pub(crate) struct Costs {
    samples: Vec<Sample>,
    episodes: BTreeMap<RankId, Episode>,
}

/// A period in which every survey has found a rank losing CPU time.
struct Episode {
    since_ms: f64,
    /// Whether it has lasted long enough to be balanced for.
    is_lasting: bool,
}

/// The answers to one survey.
pub(crate) struct Sample {
    pub time_ms: f64,
    pub iteration: u64,
    pub partitions: BTreeMap<PartitionId, Observation>,
    pub ranks: BTreeMap<RankId, Machine>,
    /// How many times an average partition sends halos in an iteration.
    pub exchanges: f64,
    /// How many bytes it sends each time.
    pub exchange_bytes: f64,
}

/// One partition's task time in an iteration on the rank that held it, without stolen time.
pub(crate) struct Observation {
    pub rank: RankId,
    pub bytes: u64,
    pub total_ms: f64,
    pub stages_ms: Vec<(Stage, f64)>,
}

/// How well a rank's machine was running.
#[derive(Clone, Copy)]
pub(crate) struct Machine {
    /// How many times longer than on a typical machine a task takes, without stolen time.
    pub slowness: f64,
    /// The share of its tasks' time that went to other programs or virtual machines.
    pub stolen: f64,
}

impl Sample {
    fn new(answers: BTreeMap<RankId, Loads>, now: &Situation, config: &Config) -> Self {
        let exchanges = answers.values().filter(|loads| !loads.partitions.is_empty());
        let exchanges = mean(exchanges.map(|loads| f64::from(loads.exchanges_per_mille) / 1e3));
        let exchange_bytes = mean(answers.values().map(|loads| loads.exchange_bytes as f64));
        let (mut partitions, mut ranks) = (BTreeMap::new(), BTreeMap::new());
        for (rank, loads) in answers {
            let stolen = (f64::from(loads.stolen_per_mille) / 1e3).min(STOLEN_MAX);
            let stolen = if config.subtracts_stolen { stolen } else { 0.0 };
            let own_ms = |ns: u64| ns as f64 * (1.0 - stolen) / 1e6;
            ranks.insert(rank, Machine { slowness: 1.0, stolen });
            for (index, load) in loads.partitions.iter().enumerate() {
                let stages = loads.stages.iter();
                let stages =
                    stages.filter_map(|s| Some((s.stage, own_ms(*s.iteration_ns.get(index)?))));
                let (bytes, total_ms) = (load.state_bytes, own_ms(load.iteration_ns.max(1)));
                let observation =
                    Observation { rank, bytes, total_ms, stages_ms: stages.collect() };
                partitions.insert(load.partition, observation);
            }
        }
        Self {
            time_ms: now.time_ms,
            iteration: now.iterations,
            partitions,
            ranks,
            exchanges,
            exchange_bytes,
        }
    }

    /// The slowness of `rank` without stolen time, or 1 if it was not surveyed.
    pub fn slowness(&self, rank: RankId) -> f64 {
        self.ranks.get(&rank).map_or(1.0, |machine| machine.slowness)
    }

    /// The share of its CPU time that `rank` lost.
    pub fn stolen(&self, rank: RankId) -> f64 {
        self.ranks.get(&rank).map_or(0.0, |machine| machine.stolen)
    }
}

impl Costs {
    /// Adds the answers to a survey.
    pub fn add(&mut self, answers: BTreeMap<RankId, Loads>, now: &Situation, config: &Config) {
        let sample = Sample::new(answers, now, config);
        self.episodes.retain(|&rank, _| now.placement.contains(rank));
        for (&rank, machine) in &sample.ranks {
            if machine.stolen < STOLEN_NOTICEABLE {
                self.episodes.remove(&rank);
                continue;
            }
            let new = Episode { since_ms: now.time_ms, is_lasting: false };
            let episode = self.episodes.entry(rank).or_insert(new);
            if now.is_saving {
                // The job's own checkpoint may be the thief, so this time proves nothing.
                episode.since_ms = now.time_ms;
            }
            episode.is_lasting |= now.time_ms > episode.since_ms + config.stolen_timeout_ms;
        }
        self.samples.insert(0, sample);
        if config.infers_speed {
            speed::infer(&mut self.samples, now, config);
        }
        self.samples.truncate(config.history_surveys);
    }

    /// The surveys that a plan must suit, the newest first. They include the last two.
    pub fn recent(&self, config: &Config) -> &[Sample] {
        let Some(newest) = self.samples.first() else { return &[] };
        let is_recent = |sample: &&Sample| {
            sample.iteration.abs_diff(newest.iteration) <= config.history_iterations
                || newest.time_ms - sample.time_ms <= 2.0 * config.proof_max_ms
        };
        let count = self.samples.iter().take_while(is_recent).count();
        &self.samples[..count.max(2).min(self.samples.len())]
    }

    /// Forgets all but the newest `count` surveys.
    pub fn truncate(&mut self, count: usize) {
        self.samples.truncate(count);
    }

    /// The time from the first of the recent surveys to the last.
    pub fn span_ms(&self, config: &Config) -> f64 {
        let recent = self.recent(config);
        recent.first().zip(recent.last()).map_or(0.0, |(new, old)| new.time_ms - old.time_ms)
    }

    /// The slowness to plan for, as of `sample`. It includes stolen time that is severe or lasting.
    pub fn slowness(&self, sample: &Sample, rank: RankId, config: &Config) -> f64 {
        let stolen = |sample: &Sample| sample.stolen(rank);
        let factor = 1.0 / (1.0 - self.samples.iter().take(2).map(stolen).fold(1.0, f64::min));
        let is_lasting = self.episodes.get(&rank).is_some_and(|episode| episode.is_lasting);
        let counts = is_lasting || factor >= config.stolen_slowness_urgent;
        sample.slowness(rank) * if counts { factor } else { 1.0 }
    }
}
