//! Decides when to take a sample, and whether a plan is worth the time that its moves take.

use std::collections::BTreeSet;

use stencil_model::Structure;
use stencil_placement::{Placement, Rearrangement};
use stencil_protocol::worker::{Loads, Report};
use stencil_protocol::{ASSUMED_BYTES_PER_MS, Position, RankId};

use crate::plan::{Plan, Planner};
use crate::trial::Trial;
use crate::window::{History, Span, Watch, Window};

/// A patch must promise to save at least this share of each iteration,
const GAIN_MIN: f64 = 0.02;
/// and this many times its stall, since predictions are hopeful and it may have to be undone.
const PAYBACK: f64 = 2.0;
/// Ranks do uneven work for a checkpoint, so an excess must be larger by this, times the share of
/// the time that was spent saving.
const SAVING_MARGIN: f64 = 0.25;
/// An imbalance is expected to last this many times as long as it has been seen.
const PERSISTENCE: f64 = 2.0;
/// The same for one that a job has had from its start, and for what its first patches leave of that.
const PERSISTENCE_FROM_START: [f64; 3] = [24.0, 16.0, 4.0];
/// After the first patch, an imbalance must have lasted this many iterations.
const PROOF_ITERATIONS: f64 = 16.0;
/// In a scattered job it must have lasted this many, since most pass by themselves there.
const PROOF_ITERATIONS_SCATTERED: f64 = 64.0;
/// The number that is needed halves once this many times as many have passed with no patch.
const QUIET_PROOFS: f64 = 8.0;
/// After a sample that led to nothing, a rise of the highest load by this factor justifies another.
const NEW_LOAD: f64 = 1.1;
/// A job is scattered only if that adds at most this share to its time, and moving everything takes
/// at most this many iterations.
const SCATTER_OVERHEAD_MAX: f64 = 0.035;
const SCATTER_ITERATIONS_MAX: f64 = 8.0;
/// With fewer partitions for each rank than this, a scattered share is too poor a sample.
const SCATTER_PARTITIONS_MIN: usize = 4;
/// Grants stay short for this many windows under a new placement, unless the highest load is below
/// this multiple of the mean.
const YOUNG_WINDOWS: u64 = 32;
const EVEN_PEAK: f64 = 1.1;
/// A sample that is not complete in this time is dropped.
const SAMPLE_TIMEOUT_MS: f64 = 5e3;
/// The rate of a transfer until one has been measured. Unlike a checkpoint, it has the network and
/// the cores to itself.
const TRANSFER_BYTES_PER_MS: f64 = 2.0 * ASSUMED_BYTES_PER_MS as f64;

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
}

/// What has been learnt under one placement. It is discarded when partitions move.
#[derive(Default)]
struct Placed {
    iteration: u64,
    history: History,
    windows: u64,
    /// Whether it has been seen to be even, or is no longer young.
    is_settled: bool,
    inquiry: Option<Inquiry>,
    /// The highest level of span, and the highest load, for which a sample has been taken.
    /// The next sample needs a longer span or a higher load, so futile samples become ever rarer.
    sampled: Option<(u32, f64)>,
}

/// A sample that is being taken or planned with.
struct Inquiry {
    /// The imbalance that it is about.
    span: Span,
    since_ms: f64,
    awaited: BTreeSet<RankId>,
    planner: Planner,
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
        if let Some(Inquiry { span, awaited, planner, .. }) = &mut self.placed.inquiry
            && now.placement.contains(rank)
            && awaited.remove(&rank)
        {
            planner.add(rank, loads, &span.recent, now);
        }
    }

    /// Takes the least round trip between two typical machines of the job, after [`Advice::Sample`].
    pub fn set_round_trip(&mut self, round_trip_ms: f64) {
        let Some(inquiry) = &mut self.placed.inquiry else { return };
        inquiry.planner.sample.round_trip_ms = round_trip_ms;
    }

    /// Learns of a rollback, after which only what is known of the machines still holds.
    pub fn on_rollback(&mut self) {
        (self.watch, self.placed, self.transfer, self.trial) = Default::default();
    }

    /// Whether a patch may follow soon. It would wait behind all that has been granted, so the
    /// leader should grant little meanwhile.
    pub fn expects_patch(&self) -> bool {
        !self.placed.is_settled || self.placed.inquiry.is_some()
    }

    /// What to do now, if anything. It costs O(ranks) for each window, and a fixed effort while a
    /// plan is being made.
    pub fn poll(&mut self, now: &Situation) -> Option<Advice> {
        let has_moved = now.placed_at != self.placed.iteration;
        if has_moved || now.iterations <= now.placed_at || !now.is_steady {
            self.placed = Placed { iteration: now.placed_at, ..Placed::default() };
            self.watch.interrupt(now.iterations);
            return None;
        }
        if let Some(transfer) = self.transfer.take() {
            self.measure_rate(&transfer, now);
        }
        self.placed.is_settled |= self.placed.windows == 0 && now.iterations > now.placed_at + 4;
        let advice = self.watch.poll(now).and_then(|window| self.on_window(&window, now));
        advice.or_else(|| self.advance_plan(now))
    }

    fn on_window(&mut self, window: &Window, now: &Situation) -> Option<Advice> {
        let is_even = window.relative_load(window.busiest()) < EVEN_PEAK;
        self.placed.windows += 1;
        self.placed.is_settled = is_even || self.placed.windows > YOUNG_WINDOWS;
        if let Some((plan, reason)) = self.trial.as_mut().and_then(|it| it.on_window(window)) {
            self.proof_iterations *= 4.0;
            return Some(Advice::Rearrange { plan, reason });
        }
        self.trial.take_if(|trial| trial.is_over());
        // The longest span is the least noisy.
        let mut spans = self.placed.history.add(window).into_iter().rev();
        let span = spans.find(|span| self.is_worth_a_sample(span, now))?;
        let (level, load_ms) = self.placed.sampled.unwrap_or_default();
        self.placed.sampled = Some((level.max(span.whole.level), load_ms.max(span.peak_ms())));
        let (awaited, planner) = (now.placement.ranks().collect(), Planner::default());
        self.placed.inquiry = Some(Inquiry { span, since_ms: now.time_ms, awaited, planner });
        Some(Advice::Sample)
    }

    /// Whether the best imaginable patch for the imbalance of `span` would be made.
    fn is_worth_a_sample(&mut self, span: &Span, now: &Situation) -> bool {
        let (window, load_ms) = (&span.recent, span.peak_ms());
        if span.is_everything && span.whole.iterations > QUIET_PROOFS * self.proof_iterations {
            self.proof_iterations /= 2.0;
        }
        let scattered = if now.placement.is_scattered() { PROOF_ITERATIONS_SCATTERED } else { 0.0 };
        let margin = GAIN_MIN + span.noise + SAVING_MARGIN * window.saving_ms / window.wall_ms;
        let is_proven = span.whole.iterations >= self.proof_iterations.max(scattered);
        let is_free = self.trial.as_ref().is_none_or(|trial| trial.is_outdated(load_ms))
            && self.placed.inquiry.is_none();
        let is_new = self.placed.sampled.is_none_or(|(level, sampled_ms)| {
            span.whole.level > level || load_ms > NEW_LOAD * sampled_ms
        });
        // At best the busiest rank sheds exactly its excess, and every rank then has the mean load.
        let held = now.placement.partitions(span.busiest).len() as f64;
        let held_bytes = now.state_bytes as f64 * held / now.structure.partitions().len() as f64;
        let stall_ms = self.stall_ms(held_bytes * span.excess / (1.0 + span.excess), window);
        // A rank with fewer partitions than cores takes longer than its load for each core suggests.
        let sparsity = (now.placement.capacity(span.busiest).weight() as f64 / held).max(1.0);
        let gain = span.gain(sparsity * load_ms, sparsity * window.mean_load_ms());
        span.excess > margin
            && is_proven
            && is_free
            && is_new
            && self.pays(gain, stall_ms, span, now)
    }

    fn advance_plan(&mut self, now: &Situation) -> Option<Advice> {
        let is_late = |since_ms| now.time_ms > since_ms + SAMPLE_TIMEOUT_MS;
        self.placed.inquiry.take_if(|it| !it.awaited.is_empty() && is_late(it.since_ms));
        let inquiry = self.placed.inquiry.as_mut().filter(|it| it.awaited.is_empty())?;
        let plan = inquiry.planner.advance()?;
        self.placed.inquiry.take().and_then(|inquiry| self.decide(inquiry.span, plan, now))
    }

    /// Advises a patch if one pays: scattering if that is cheap, and otherwise the planner's moves.
    fn decide(&mut self, span: Span, plan: Plan, now: &Situation) -> Option<Advice> {
        let (window, ranks) = (&span.recent, now.placement.ranks().len());
        let refined = (span.gain(plan.before_ms, plan.after_ms), plan.transfer_bytes as f64);
        let even_gain = span.gain(plan.before_ms, plan.scattered_ms) - plan.scattering_overhead;
        let scattered = (even_gain, now.state_bytes as f64 / ranks as f64);
        let scatters = now.may_scatter
            && !self.has_scattered
            && now.structure.partitions().len() >= SCATTER_PARTITIONS_MIN * ranks
            && scattered.0 > refined.0 / 2.0
            && plan.scattering_overhead < SCATTER_OVERHEAD_MAX
            && self.stall_ms(scattered.1, window) < SCATTER_ITERATIONS_MAX * window.period_ms();
        let (gain, bytes) = if scatters { scattered } else { refined };
        let (stall_ms, period_ms) = (self.stall_ms(bytes, window), window.period_ms());
        if !self.pays(gain, stall_ms, &span, now) {
            return None;
        }
        // A scattering is held to the planner's result too, so that a poor one blocks nothing.
        let Plan { moves, after_ms: expected_ms, .. } = plan;
        let refinement = Rearrangement { moves, measured: true, ..Rearrangement::default() };
        let plan = if scatters { now.placement.scatter(now.structure) } else { refinement };
        let reason = format!(
            "balancing: the busiest worker had {:.0}% more to do than the mean; {} moves{} should \
             save {:.1}% of each iteration, for a stall of {stall_ms:.0} ms",
            span.excess * 100.0,
            plan.moves.len(),
            if scatters { " to scatter the partitions" } else { "" },
            gain * 100.0,
        );
        self.patches += 1;
        self.has_scattered |= scatters;
        self.proof_iterations = (2.0 * self.proof_iterations).max(PROOF_ITERATIONS);
        let (since_ms, since_iteration) = (now.time_ms, now.iterations);
        self.transfer = Some(Transfer { bytes, since_ms, since_iteration, period_ms });
        self.trial = Some(Trial::new(span, expected_ms, now.placement.reversal(&plan), stall_ms));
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
        bytes / self.bytes_per_ms.unwrap_or(TRANSFER_BYTES_PER_MS) + window.iteration_ms() / 2.0
    }

    /// Learns the rate of transfer from a patch that has just taken effect.
    fn measure_rate(&mut self, transfer: &Transfer, now: &Situation) {
        let iterations = now.iterations.saturating_sub(transfer.since_iteration);
        let working_ms = iterations as f64 * transfer.period_ms;
        let stall_ms = now.time_ms - transfer.since_ms - working_ms;
        // A short transfer is lost in the noise of the iterations around it.
        if transfer.bytes / TRANSFER_BYTES_PER_MS > working_ms / 2.0 {
            self.bytes_per_ms = Some(transfer.bytes / stall_ms.max(working_ms / 8.0));
            self.trial.iter_mut().for_each(|trial| trial.stall_ms = trial.stall_ms.max(stall_ms));
        }
    }
}
