//! Chooses the ranks to leave without work (`journal/leaving-sick-machines.md`).
//!
//! A sick machine is late with its halos at every stage, however few partitions it has. So a job that
//! mostly waits is faster without it. The forecast for a set of ranks is the present iteration, plus
//! the work that the others take over, plus a *slope* times the change in the set's *hazard*. The
//! hazard is the Euclidean norm of its machines' sickness. At first all waiting is put down to the
//! hazard. Each outcome then corrects the slope, so machines that were left in vain are used again.

use std::collections::BTreeSet;

use stencil_placement::Footprint;
use stencil_protocol::RankId;

use crate::Situation;
use crate::window::Span;

/// A machine may be left only if its sickness exceeds the median by this much.
const EXCESS_MIN: f64 = 0.05;
/// One that has been left counts as this much sicker, since its return costs a transfer.
const IDLE_EXCESS: f64 = 0.03;
/// The hazard of sound machines. It stands for the waiting that no choice ends.
const HAZARD_MIN: f64 = 0.07;
/// The first guess of the slope counts for as much as an outcome in which the hazard changed by this.
const GUESS_HAZARD: f64 = 0.05;
/// Each outcome leaves the earlier ones this share of their weight.
const OUTCOME_MEMORY: f64 = 0.8;
/// An outcome is judged after this long, or when the job pauses.
const OUTCOME_MS: f64 = 10e3;
/// It is not judged while checkpoints take a share of the time that differs by this much from before.
const SAVING_CHANGE_MAX: f64 = 0.15;
/// A new choice must be forecast to save this share of an iteration.
const GAIN_MIN: f64 = 0.03;
/// The declared state may fill this share of the memory of the ranks that are chosen.
const MEMORY_SHARE_MAX: f64 = 0.9;

/// The ranks that have been left without work, and what has been learnt from that.
#[derive(Default)]
pub(crate) struct Selection {
    pub idle: BTreeSet<RankId>,
    /// Whether some rank with partitions was sick at the last review.
    pub has_sick: bool,
    /// The last choice to be carried out, until its outcome is known.
    pub unjudged: Option<Choice>,
    /// Sums over the outcomes: of the change in hazard squared, and of that change times the one in waiting.
    squares: f64,
    products: f64,
}

/// Another set of ranks to leave without work.
#[derive(Clone)]
pub(crate) struct Choice {
    pub idle: BTreeSet<RankId>,
    pub forecast_ms: f64,
    before: Seen,
}

/// How the job fares on one set of ranks.
#[derive(Clone, Copy, Debug)]
struct Seen {
    hazard: f64,
    /// The part of an iteration that the busiest rank's own work does not explain.
    wait_ms: f64,
    /// The share of the time in which a checkpoint was written beside the work.
    saving: f64,
}

impl Selection {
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
        let bias = |rank| if has_work(rank) { 0.0 } else { IDLE_EXCESS };
        let mut ranks = Vec::from_iter(ranks.map(|rank| ((now.sickness)(rank) + bias(rank), rank)));
        ranks.sort_by(|a, b| b.0.total_cmp(&a.0));
        let typical = ranks.get(ranks.len() / 2)?.0;
        let sick = &ranks[..ranks.partition_point(|it| it.0 >= typical + EXCESS_MIN)];
        self.has_sick = sick.iter().any(|it| has_work(it.1));
        let working = || ranks.iter().filter(|it| has_work(it.1));
        let busy = Totals::default().with(working(), now);
        let (step_ms, hazard) = (window.iteration_ms(), busy.hazard());
        let own_ms = working().map(|it| window.load_ms(it.1) * (1.0 - it.0)).fold(0.0, f64::max);
        let (wait_ms, saving) = ((step_ms - own_ms).max(0.0), window.saving_ms / window.wall_ms);
        let seen = Seen { hazard, wait_ms, saving };
        let slope = self.slope(seen, step_ms, window.wall_ms > OUTCOME_MS || now.is_paused);

        // It must beat the present ranks with their load evened out.
        let even_ms = step_ms * (1.0 - span.gain(window.peak_ms(), window.mean_load_ms()));
        let (mut best, mut best_ms) = (None, even_ms * (1.0 - GAIN_MIN));
        let (mut kept, mut left) = (Totals::default(), ranks.len());
        let state_bytes = Footprint::of(now.structure).bytes as f64;
        // The ranks of one machine are equally sick, and stay together.
        for machine in ranks.chunk_by(|a, b| a.0 == b.0).rev() {
            (kept, left) = (kept.with(machine.iter(), now), left - machine.len());
            let load_ms = window.mean_load_ms() * busy.cores / kept.cores;
            let change_ms = load_ms - window.mean_load_ms() + slope * (kept.hazard() - hazard);
            let forecast_ms = load_ms.max(step_ms + change_ms);
            let fits = left == 0 || state_bytes <= MEMORY_SHARE_MAX * kept.memory_bytes;
            if left <= sick.len() && fits && forecast_ms < best_ms {
                (best, best_ms) = (Some(left), forecast_ms);
            }
        }
        let idle = BTreeSet::from_iter(ranks[..best?].iter().map(|it| it.1));
        tracing::info!(?seen, slope, typical, "balancing: the sick ranks are {sick:.2?}");
        (idle != self.idle).then_some(Choice { idle, forecast_ms: best_ms, before: seen })
    }

    /// The waiting in an iteration for each unit of hazard. It first learns from the last choice, if that `is_due`.
    fn slope(&mut self, seen: Seen, step_ms: f64, is_due: bool) -> f64 {
        let is_fair = |it: &mut Choice| (seen.saving - it.before.saving).abs() < SAVING_CHANGE_MAX;
        if let Some(Choice { forecast_ms, before, .. }) =
            self.unjudged.take_if(|it| is_due && is_fair(it))
        {
            let change = seen.hazard - before.hazard;
            self.squares = OUTCOME_MEMORY * self.squares + change * change;
            self.products =
                OUTCOME_MEMORY * self.products + change * (seen.wait_ms - before.wait_ms);
            tracing::info!(forecast_ms, step_ms, ?seen, "balancing: the outcome");
        }
        let Seen { hazard, wait_ms, .. } = self.unjudged.as_ref().map_or(seen, |it| it.before);
        let guess = GUESS_HAZARD.powi(2);
        ((self.products + guess * wait_ms / hazard) / (self.squares + guess)).max(0.0)
    }
}

/// Sums over some ranks.
#[derive(Clone, Copy, Default)]
struct Totals {
    cores: f64,
    memory_bytes: f64,
    sickness_squared: f64,
}

impl Totals {
    fn with<'a>(mut self, ranks: impl Iterator<Item = &'a (f64, RankId)>, now: &Situation) -> Self {
        for &(sickness, rank) in ranks {
            let capacity = now.placement.capacity(rank);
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
