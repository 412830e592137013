//! Chooses the ranks to leave without work (`journal/leaving-sick-machines.md`).
//!
//! A sick machine is late with its halos at every stage, however few partitions it has. So a job that
//! mostly waits is faster without it. An iteration is [the 3-norm](Span::gain) of the busiest rank's
//! load and of a wait. The wait follows the *hazard* of the ranks that have work, which is the Euclidean
//! norm of their sickness: it changes by the ratio of the hazards, to a power that is called the *yield*.
//! Each outcome corrects the yield, so machines that were left in vain are used again.

use std::collections::BTreeSet;

use stencil_placement::Footprint;
use stencil_protocol::RankId;

use crate::Situation;
use crate::stall::ASSUMED_TRANSFER_BYTES_PER_MS;
use crate::window::Span;

/// A machine is sick if its sickness exceeds the median by this much, and may be left at the second.
const EXCESS_MIN: [f64; 2] = [0.05, 0.02];
/// One that has been left counts as this many times as sick, since little is stolen from an idle machine.
const IDLE_FACTOR: f64 = 1.25;
/// Only load shows whether such a machine is well, so one choice takes back a machine, and one more
/// for each so many that have been left.
const RETURNS_DIVISOR: usize = 4;
/// The hazard of sound machines. It stands for the waiting that no choice ends.
const HAZARD_MIN: f64 = 0.07;
/// The highest yield. It is below 1 since sickness passes, and other machines turn sick.
const YIELD_MAX: f64 = 0.6;
/// That guess has the weight of an outcome in which the hazard halved.
const GUESS_WEIGHT: f64 = 0.5;
/// A yield below this cannot be told from none.
const YIELD_NONE: f64 = 0.12;
/// Each review leaves the outcomes this share of their weight, so that none decides a whole run.
const OUTCOME_MEMORY: f64 = 0.95;
/// An outcome is judged after this long, or when the job pauses.
const OUTCOME_MS: f64 = 10e3;
/// It is not judged while checkpoints take a share of the time that differs by this much from before.
const SAVING_CHANGE_MAX: f64 = 0.15;
/// A new choice must be forecast to save this share of an iteration.
const GAIN_MIN: f64 = 0.03;
/// The state may fill this share of the memory of the ranks that are chosen.
const MEMORY_SHARE_MAX: f64 = 0.9;
/// A plan leaves its busiest rank this many times the mean load, and its fullest the second times the
/// mean bytes.
const PEAKS: [f64; 2] = [1.08, 1.3];
/// The work between two saves is taken to last this long.
const SAVE_INTERVAL_MS: f64 = 60e3;

/// The ranks that have been left without work, and what has been learnt from that.
#[derive(Default)]
pub(crate) struct Selection {
    pub idle: BTreeSet<RankId>,
    /// Whether some rank with partitions was sick at the last review.
    has_sick: bool,
    /// The last choice to be carried out, until its outcome is known.
    pub unjudged: Option<Choice>,
    /// Sums over the outcomes: of their weights, and of those times the share of the highest yield that they showed.
    weights: f64,
    yields: f64,
}

/// Another set of ranks to leave without work.
#[derive(Clone, Debug)]
pub(crate) struct Choice {
    pub idle: BTreeSet<RankId>,
    /// The highest load before it, without what was stolen. That part counts as waiting.
    pub own_ms: f64,
    /// The factor by which it should change the wait.
    pub waits: f64,
    before: Seen,
}

/// How the job fares on one set of ranks.
#[derive(Clone, Copy, Debug)]
struct Seen {
    hazard: f64,
    wait_ms: f64,
    /// The share of the time in which a checkpoint was written beside the work.
    saving: f64,
}

impl Selection {
    /// Whether the job has sick machines, with work or without.
    pub fn is_needed(&self) -> bool {
        self.has_sick || !self.idle.is_empty()
    }

    /// Forgets the ranks that have left the job, or that have work after all.
    pub fn follow(&mut self, now: &Situation) {
        self.idle.retain(|&rank| !now.is_steady || now.placement.is_emptied(rank));
    }

    /// Learns from `span`, and returns a better choice if there is one. Costs O(ranks × log ranks).
    pub fn review(&mut self, span: &Span, now: &Situation) -> Option<Choice> {
        let (window, placement) = (&span.recent, now.placement);
        let has_work = |rank| !placement.partitions(rank).is_empty();
        self.follow(now);
        let ranks = placement.ranks().filter(|rank| has_work(*rank) || self.idle.contains(rank));
        let bias = |rank| if has_work(rank) { 1.0 } else { IDLE_FACTOR };
        let mut ranks = Vec::from_iter(ranks.map(|rank| ((now.sickness)(rank) * bias(rank), rank)));
        let key = |it: &(f64, RankId)| (it.0.to_bits(), placement.capacity(it.1).machine);
        ranks.sort_by_key(key);
        let typical = ranks.get(ranks.len().checked_sub(1)? / 2)?.0;
        let working = || ranks.iter().filter(|it| has_work(it.1));
        self.has_sick = working().any(|it| it.0 >= typical + EXCESS_MIN[0]);
        let busy = Totals::default().with(working(), now);
        let own_ms = working().map(|it| window.load_ms(it.1) * (1.0 - it.0)).fold(0.0, f64::max);
        let (wait_ms, saving) = (span.wait_ms(own_ms), window.saving_ms / window.wall_ms);
        let before = Seen { hazard: busy.hazard(), wait_ms, saving };
        let power = self.learn(before, window.wall_ms > OUTCOME_MS || now.is_paused);

        // A save sends two copies over all links, but each owner must send one over its own.
        let state_bytes = Footprint::of(now.structure).bytes.max(now.state_bytes) as f64;
        let sent = |owners: f64| state_bytes * (2.0 / ranks.len() as f64).max(PEAKS[1] / owners);
        let waits = |kept: Totals| (kept.hazard() / before.hazard).powf(power);
        let cost = |kept: Totals| {
            let load_ms = PEAKS[0] * window.mean_load_ms() * busy.cores / kept.cores;
            let gain = span.gain_with(own_ms, load_ms, waits(kept));
            (1.0 - gain) * (SAVE_INTERVAL_MS + sent(kept.ranks) / ASSUMED_TRANSFER_BYTES_PER_MS)
        };
        // The ranks of one machine are equally sick, and stay together.
        let mut idle = ranks.iter().filter(|it| !has_work(it.1));
        let returning_max = idle.nth(self.idle.len() / RETURNS_DIVISOR).map(key);
        let usable = ranks.iter().filter(|it| has_work(it.1) || Some(key(it)) <= returning_max);
        let usable = Vec::from_iter(usable.copied());
        // It must beat the present ranks with their load evened out.
        let (mut best, mut least) = (None, cost(busy) * (1.0 - GAIN_MIN));
        let mut kept = Totals::default();
        for machine in usable.chunk_by(|a, b| a.0 == b.0) {
            kept = kept.with(machine.iter(), now);
            let fits = state_bytes <= MEMORY_SHARE_MAX * kept.memory_bytes;
            let may_leave = |next: &(f64, _)| fits && next.0 >= typical + EXCESS_MIN[1];
            if usable.get(kept.ranks as usize).is_none_or(may_leave) && cost(kept) < least {
                (best, least) = (Some(kept), cost(kept));
            }
        }
        let mut idle = BTreeSet::from_iter(ranks.iter().map(|it| it.1));
        usable[..best?.ranks as usize].iter().for_each(|it| _ = idle.remove(&it.1));
        tracing::info!(power, "balancing: the sickest are {:.2?}", ranks.rchunks(16).next());
        (idle != self.idle).then_some(Choice { idle, own_ms, waits: waits(best?), before })
    }

    /// The yield. It first learns from the last choice, if that `is_due`. A hazard that has not moved as
    /// it was meant to shows only that the machines' luck has changed, and teaches nothing.
    fn learn(&mut self, seen: Seen, is_due: bool) -> f64 {
        (self.weights, self.yields) = (OUTCOME_MEMORY * self.weights, OUTCOME_MEMORY * self.yields);
        let is_fair = |it: &Choice| (seen.saving - it.before.saving).abs() < SAVING_CHANGE_MAX;
        if let Some(Choice { before, waits, .. }) =
            self.unjudged.take_if(|it| is_due && is_fair(it))
        {
            let change = (seen.hazard / before.hazard).ln();
            let weight = if change * waits.ln() < 0.0 { 0.0 } else { change * change };
            let effect = change * (seen.wait_ms / before.wait_ms).ln();
            self.weights += weight;
            self.yields += effect.max(0.0).min(weight);
            tracing::info!(?before, ?seen, waits, "balancing: the outcome");
        }
        let power = YIELD_MAX * (GUESS_WEIGHT + self.yields) / (GUESS_WEIGHT + self.weights);
        if power < YIELD_NONE { 0.0 } else { power }
    }
}

/// Sums over some ranks.
#[derive(Clone, Copy, Default)]
struct Totals {
    ranks: f64,
    cores: f64,
    memory_bytes: f64,
    sickness_squared: f64,
}

impl Totals {
    fn with<'a>(mut self, ranks: impl Iterator<Item = &'a (f64, RankId)>, now: &Situation) -> Self {
        for &(sickness, rank) in ranks {
            let capacity = now.placement.capacity(rank);
            self.ranks += 1.0;
            self.cores += capacity.weight() as f64;
            // Zero stands for no limit.
            self.memory_bytes += capacity.memory_bytes.wrapping_sub(1) as f64;
            self.sickness_squared += sickness * sickness;
        }
        self
    }

    fn hazard(self) -> f64 {
        self.sickness_squared.sqrt().hypot(HAZARD_MIN)
    }
}
