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
    /// The hazard, and the waiting in an iteration, when it was made.
    before: (f64, f64),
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
        let mut ranks = Vec::from_iter(ranks.map(|rank| ((now.sickness)(rank), rank)));
        ranks.sort_by(|a, b| b.0.total_cmp(&a.0));
        let (typical, mut own_ms) = (ranks.get(ranks.len() / 2)?.0, 0.0_f64);
        for (sickness, rank) in &mut ranks {
            let load_ms = if has_work(*rank) { window.load_ms(*rank) } else { 0.0 };
            *sickness = (*sickness - typical).max(0.0);
            own_ms = own_ms.max(load_ms * (1.0 - *sickness));
            *sickness += if has_work(*rank) { 0.0 } else { IDLE_EXCESS };
        }
        ranks.sort_by(|a, b| b.0.total_cmp(&a.0));
        let sick = Vec::from_iter(ranks.iter().take_while(|it| it.0 >= EXCESS_MIN));
        self.has_sick = sick.iter().any(|it| has_work(it.1));
        let busy = Totals::default().with(ranks.iter().filter(|it| has_work(it.1)), now);
        let (step_ms, hazard) = (window.iteration_ms(), busy.hazard());
        let wait_ms = (step_ms - own_ms).max(0.0);
        if let Some(choice) =
            self.unjudged.take_if(|_| window.wall_ms > OUTCOME_MS || now.is_paused)
        {
            let change = hazard - choice.before.0;
            self.squares = OUTCOME_MEMORY * self.squares + change * change;
            self.products = OUTCOME_MEMORY * self.products + change * (wait_ms - choice.before.1);
            tracing::info!(choice.forecast_ms, step_ms, hazard, "balancing: the outcome");
        }
        let guess = GUESS_HAZARD.powi(2);
        let slope = ((self.products + guess * wait_ms / hazard) / (self.squares + guess)).max(0.0);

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
        tracing::info!(
            step_ms,
            wait_ms,
            hazard,
            slope,
            typical,
            best_ms,
            "balancing: sick ranks {sick:.2?}"
        );
        (idle != self.idle).then_some(Choice {
            idle,
            forecast_ms: best_ms,
            before: (hazard, wait_ms),
        })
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
