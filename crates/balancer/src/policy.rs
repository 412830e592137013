//! Decides when to take a sample, and whether a plan is worth the time that its moves take.

use std::collections::BTreeSet;

use stencil_model::Structure;
use stencil_placement::{Placement, Rearrangement};
use stencil_protocol::worker::{Loads, Report};
use stencil_protocol::{Position, RankId};

use crate::plan::Planner;
use crate::sample::Sample;
use crate::speed::Speeds;
use crate::trial::Trial;
use crate::window::{History, Span, Watch, Window};

/// A patch must promise to save at least this share of each iteration.
const GAIN_MIN: f64 = 0.02;
/// While a checkpoint is written, ranks do uneven work for it. An excess must then be this much larger.
const SAVING_MARGIN: f64 = 0.25;
/// A patch must promise to save this many times its stall, since it may have to be undone.
const PAYBACK: f64 = 2.0;
/// An imbalance is expected to last this many times as long as it has been seen.
const PERSISTENCE: f64 = 2.0;
/// The same for one that a job has had from its start, and for what its first patches leave of that.
const PERSISTENCE_FROM_START: [f64; 3] = [64.0, 16.0, 4.0];
/// After its first patch, an imbalance must last for at least this many iterations.
const PROOF_ITERATIONS_MIN: f64 = 16.0;
/// The time that it must last halves once this many times as long has passed with no patch.
const QUIET_PROOFS: f64 = 8.0;
/// After a sample that led to nothing, a rise of the highest load by this factor justifies another.
const NEW_LOAD: f64 = 1.1;
/// A job is scattered only if that adds at most this share to its time, and moving everything takes
/// at most this many iterations. Both grow with each patch, since loads that need many are moving.
const SCATTER_OVERHEAD_MAX: f64 = 0.04;
const SCATTER_ITERATIONS_MAX: f64 = 4.0;
/// Grants stay short for this many windows under a new placement.
const YOUNG_WINDOWS: u32 = 16;
/// A sample that is not complete in this time is dropped.
const SAMPLE_TIMEOUT_MS: f64 = 5e3;
const ASSUMED_BYTES_PER_MS: f64 = 250e3;

/// What the leader knows of a job at one moment.
#[derive(Clone, Copy)]
pub struct Situation<'a> {
    /// The leader's clock.
    pub time_ms: f64,
    /// The job's partitions and links.
    pub structure: &'a Structure,
    /// Where the partitions are, once every logged patch has taken effect.
    pub placement: &'a Placement,
    /// The iteration in which the last move takes effect, or in which the attempt began.
    pub placed_at: u64,
    /// The orders before this are committed.
    pub committed: Position,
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
    /// Whether the job has left it to Stencil to choose between compact and scattered regions.
    pub may_scatter: bool,
}

/// What the balancer wants done.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Advice {
    /// Ask every rank what its partitions cost, and pass the answers to [`Balancer::on_loads`].
    Sample,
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
    watch: Watch,
    speeds: Speeds,
    placed: Placed,
    /// The last patch, until it has taken effect,
    transfer: Option<Transfer>,
    /// and until it has paid for itself.
    trial: Option<Trial>,
    /// How many plans it has advised.
    patches: usize,
    /// The fewest iterations for which an imbalance must have lasted. It doubles with each patch and
    /// halves in quiet times, so a load that moves faster than patches can follow is left alone.
    proof_iterations: f64,
    /// It scatters a job at most once.
    has_scattered: bool,
    /// The rate at which a rank sends or receives partitions, once a patch has shown it.
    bytes_per_ms: Option<f64>,
    round_trip_ms: f64,
}

/// What has been learnt under one placement. It is discarded when partitions move.
#[derive(Default)]
struct Placed {
    iteration: u64,
    history: History,
    windows: u32,
    phase: Phase,
    /// The highest level of span, and the highest load, for which a sample has led to no patch.
    /// The next sample needs a longer span or a higher load, so futile samples become ever rarer.
    declined: Option<(u32, f64)>,
}

#[derive(Default)]
enum Phase {
    #[default]
    Watching,
    Sampling {
        span: Box<Span>,
        since_ms: f64,
        awaited: BTreeSet<RankId>,
        sample: Sample,
    },
    Planning {
        span: Box<Span>,
        planner: Box<Planner>,
    },
}

/// A patch that has been advised, and what the job was doing then.
struct Transfer {
    bytes: f64,
    since_ms: f64,
    since_iteration: u64,
    period_ms: f64,
}

impl Balancer {
    /// Takes a rank's report, at a time when the orders before `committed` are committed.
    pub fn on_report(&mut self, report: &Report, committed: Position) {
        self.watch.on_report(report, committed);
    }

    /// Takes a rank's answer to [`Advice::Sample`].
    pub fn on_loads(&mut self, rank: RankId, loads: &Loads, now: &Situation) {
        if let Phase::Sampling { span, awaited, sample, .. } = &mut self.placed.phase
            && now.placement.contains(rank)
            && awaited.remove(&rank)
        {
            sample.add(rank, loads, &span.recent, now);
        }
    }

    /// Takes the least round trip between two typical machines of the job.
    pub fn set_round_trip(&mut self, round_trip_ms: f64) {
        self.round_trip_ms = round_trip_ms;
    }

    /// Learns of a rollback, after which only what is known of the machines still holds.
    pub fn on_rollback(&mut self) {
        (self.watch, self.placed, self.transfer, self.trial) = Default::default();
    }

    /// Whether a patch may follow soon. It would wait behind all that has been granted, so the
    /// leader should grant little meanwhile.
    pub fn expects_patch(&self) -> bool {
        let is_watching = matches!(self.placed.phase, Phase::Watching);
        self.placed.windows < YOUNG_WINDOWS || !is_watching
    }

    /// What to do now, if anything. It costs O(ranks) for each window, and a fixed effort while a
    /// plan is being made.
    pub fn poll(&mut self, now: &Situation) -> Option<Advice> {
        if !now.is_steady
            || now.iterations <= now.placed_at
            || now.placed_at != self.placed.iteration
        {
            self.placed = Placed { iteration: now.placed_at, ..Placed::default() };
            self.watch.interrupt(now.iterations);
            return None;
        }
        if let Some(transfer) = self.transfer.take() {
            self.measure_rate(&transfer, now);
        }
        if let Some(window) = self.watch.poll(now) {
            self.placed.windows = self.placed.windows.saturating_add(1);
            let reversal = self.trial.as_mut().and_then(|trial| trial.on_window(&window));
            if let Some((plan, reason)) = reversal {
                crate::dump(|| format!("U {reason}")); // EXPERIMENT
                self.proof_iterations *= 4.0;
                return Some(Advice::Rearrange { plan, reason });
            }
            self.trial.take_if(|trial| trial.is_over());
            // The longest span is the least noisy.
            let spans = self.placed.history.add(&window).into_iter().rev();
            if let Some(advice) = spans.into_iter().find_map(|span| self.on_span(span, now)) {
                return Some(advice);
            }
        }
        self.placed.phase = match std::mem::take(&mut self.placed.phase) {
            Phase::Sampling { span, awaited, sample, .. } if awaited.is_empty() => {
                Phase::Planning {
                    span,
                    planner: Box::new(Planner::new(sample, self.round_trip_ms)),
                }
            }
            Phase::Sampling { since_ms, .. } if now.time_ms > since_ms + SAMPLE_TIMEOUT_MS => {
                Phase::Watching
            }
            phase => phase,
        };
        if let Phase::Planning { planner, .. } = &mut self.placed.phase
            && planner.advance(&mut self.speeds, now)
            && let Phase::Planning { span, planner } = std::mem::take(&mut self.placed.phase)
        {
            return self.decide(*span, &planner, now);
        }
        None
    }

    fn on_span(&mut self, span: Span, now: &Situation) -> Option<Advice> {
        let load_ms = span.peak_ms();
        if span.is_everything && span.whole.iterations > QUIET_PROOFS * self.proof_iterations {
            self.proof_iterations /= 2.0;
        }
        let is_resting = span.whole.iterations < self.proof_iterations;
        let is_resting =
            is_resting | self.trial.as_mut().is_some_and(|trial| !trial.is_outdated(load_ms));
        let is_declined = self.placed.declined.is_some_and(|(level, declined_ms)| {
            span.whole.level <= level && load_ms < declined_ms * NEW_LOAD
        });
        let margin = span.noise + if span.whole.has_saved { SAVING_MARGIN } else { 0.0 };
        // At best the busiest rank sheds exactly its excess, and every rank then has the mean load.
        let held = now.placement.partitions(span.busiest).len() as f64;
        let held_bytes = now.state_bytes as f64 * held / now.structure.partitions().len() as f64;
        let stall_ms = self.stall_ms(held_bytes * span.excess / (1.0 + span.excess), &span.recent);
        let gain = gain(&span.recent, load_ms, span.recent.mean_load_ms());
        if self.patches as f64 >= crate::knob("patches", 1e9) {
            return None;
        } // EXPERIMENT
        let is_watching = matches!(self.placed.phase, Phase::Watching);
        let is_promising = span.excess > GAIN_MIN + margin && self.pays(gain, stall_ms, &span, now);
        if !is_watching || is_resting || is_declined || !is_promising {
            return None;
        }
        let (level, declined_ms) = self.placed.declined.unwrap_or_default();
        self.placed.declined = Some((level.max(span.whole.level), declined_ms.max(load_ms)));
        let (awaited, sample) = (now.placement.ranks().collect(), Sample::new(now));
        let (span, since_ms) = (Box::new(span), now.time_ms);
        self.placed.phase = Phase::Sampling { span, since_ms, awaited, sample };
        Some(Advice::Sample)
    }

    /// Advises a patch if one pays: scattering if that is cheap, and otherwise the planner's moves.
    fn decide(&mut self, span: Span, planner: &Planner, now: &Situation) -> Option<Advice> {
        let (refinement, window) = (planner.plan(), &span.recent);
        let mut gain = gain(window, refinement.before_ms, refinement.after_ms);
        let mut bytes = refinement.transfer_bytes as f64;
        crate::dump(|| {
            format!(
                "P {:.0} it {} level {} excess {:.2} noise {:.2} moves {} before {:.1} after {:.1} gain {gain:.3} bytes {bytes:.0} rtt {:.2} rate {:?} scatter {:.3}",
                now.time_ms,
                now.iterations,
                span.whole.level,
                span.excess,
                span.noise,
                refinement.moves.len(),
                refinement.before_ms,
                refinement.after_ms,
                self.round_trip_ms,
                self.bytes_per_ms,
                planner.scattering_overhead()
            )
        }); // EXPERIMENT
        let (overhead, leeway) = (planner.scattering_overhead(), 1.0 + self.patches as f64);
        let scattered_gain =
            self::gain(window, refinement.before_ms, refinement.scattered_ms) - overhead;
        let rank_bytes = now.state_bytes as f64 / now.placement.ranks().len() as f64;
        let scatters = now.may_scatter
            && !self.has_scattered
            && overhead < SCATTER_OVERHEAD_MAX * leeway
            && scattered_gain > gain / 2.0
            && self.stall_ms(rank_bytes, window)
                < SCATTER_ITERATIONS_MAX * leeway * window.period_ms();
        if scatters {
            (gain, bytes) = (scattered_gain, rank_bytes);
        }
        let stall_ms = self.stall_ms(bytes, window);
        if !self.pays(gain, stall_ms, &span, now) {
            return None;
        }
        let plan = if scatters {
            now.placement.scatter(now.structure)
        } else {
            planner.calibrate(&mut self.speeds);
            Rearrangement { moves: refinement.moves, measured: true, ..Rearrangement::default() }
        };
        let reason = format!(
            "balancing: the busiest worker had {:.0}% more to do than the mean; {} moves{} should \
             save {:.1}% of each iteration, for a stall of {stall_ms:.0} ms",
            span.excess * 100.0,
            plan.moves.len(),
            if scatters { " to scatter the partitions" } else { "" },
            gain * 100.0,
        );
        self.patches += 1;
        self.proof_iterations = (2.0 * self.proof_iterations).max(PROOF_ITERATIONS_MIN);
        self.has_scattered |= scatters;
        let (since_ms, since_iteration, period_ms) =
            (now.time_ms, now.iterations, window.period_ms());
        self.transfer = Some(Transfer { bytes, since_ms, since_iteration, period_ms });
        let (load_ms, reversal) = (span.peak_ms(), now.placement.reversal(&plan));
        self.trial = Some(Trial::new(span.whole, load_ms, reversal, stall_ms));
        Some(Advice::Rearrange { plan, reason })
    }

    /// Whether a patch saves enough, in the time for which the imbalance of `span` should last.
    fn pays(&self, gain: f64, stall_ms: f64, span: &Span, now: &Situation) -> bool {
        let from_start = PERSISTENCE_FROM_START.get(self.patches).filter(|_| span.is_everything);
        let lasts_ms = from_start.unwrap_or(&PERSISTENCE) * span.whole.wall_ms;
        let left_ms = now.iterations_left.map(|left| left as f64 * span.recent.period_ms());
        gain > GAIN_MIN && gain * lasts_ms.min(left_ms.unwrap_or(lasts_ms)) > PAYBACK * stall_ms
    }

    /// How long the job stands still for a patch in which one rank sends or receives `bytes`.
    fn stall_ms(&self, bytes: f64, window: &Window) -> f64 {
        bytes / self.bytes_per_ms.unwrap_or(ASSUMED_BYTES_PER_MS) + window.iteration_ms() / 2.0
    }

    /// Learns the rate of transfer from a patch that has just taken effect.
    fn measure_rate(&mut self, transfer: &Transfer, now: &Situation) {
        let iterations = now.iterations.saturating_sub(transfer.since_iteration);
        let working_ms = iterations as f64 * transfer.period_ms;
        let (bytes, stall_ms) = (transfer.bytes, now.time_ms - transfer.since_ms - working_ms);
        crate::dump(|| {
            format!(
                "M {:.0} placed_at {} bytes {bytes} stall {stall_ms:.0} working {working_ms:.0}",
                now.time_ms, now.placed_at
            )
        }); // EXPERIMENT
        // A short transfer is lost in the noise of the iterations around it.
        if bytes / ASSUMED_BYTES_PER_MS > working_ms / 2.0 {
            self.bytes_per_ms = Some(bytes / stall_ms.max(working_ms / 8.0));
        }
    }
}

/// The share of the job's time that is saved if the busiest rank's time falls as given.
///
/// Computing and waiting for halos overlap in part, so an iteration is modelled as the 3-norm of
/// the two. A job that mostly waits therefore gains little from balance.
fn gain(window: &Window, before_ms: f64, after_ms: f64) -> f64 {
    let iteration_ms = window.iteration_ms();
    let busy = (before_ms / iteration_ms).min(1.0).powi(3);
    let left = (1.0 - busy + busy * (after_ms / before_ms).powi(3)).cbrt();
    (1.0 - left) * (iteration_ms / window.period_ms()).min(1.0)
}
