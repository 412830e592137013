//! Decides when to take a sample, and whether a plan is worth the time that its moves take.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Weak};

use stencil_placement::{Ranks, Rearrangement};
use stencil_protocol::worker::{Loads, Report};
use stencil_protocol::{Position, RankId};

use crate::Situation;
use crate::model::Sample;
use crate::plan::{Kind, Plan, Planner};
use crate::retreat::{Rest, Retreat};
use crate::selection::{Choice, Selection};
use crate::stall::{Stall, Transfers};
use crate::trial::Trial;
use crate::window::{History, Span, Watch, Window};

/// A patch must promise to save this share of each iteration, beyond the wander of the job's pace,
const GAIN_MIN: f64 = 0.02;
/// and this many times its stall, since predictions are hopeful and it may have to be undone.
const PAYBACK: f64 = 2.0;
/// Ranks do uneven work for a checkpoint, so an excess must be larger by this, times the share of
/// the time that was spent saving.
const SAVING_MARGIN: f64 = 0.25;
/// An imbalance is expected to last this many times as long as it has been seen.
const PERSISTENCE: f64 = 2.0;
/// The same for one that a job has had from its start or since its ranks changed, and for what its first patches leave of that.
const PERSISTENCE_FROM_START: [f64; 3] = [32.0, 16.0, 4.0];
/// After the first patch, an imbalance must have lasted this many iterations.
const PROOF_ITERATIONS: f64 = 16.0;
/// In a scattered job it must have lasted this many, since most pass by themselves there.
const PROOF_ITERATIONS_SCATTERED: f64 = 64.0;
/// The number that is needed halves once this many times as many have passed with no patch.
const QUIET_PROOFS: f64 = 8.0;
/// After a sample that led to nothing, a rise of the highest load by this factor justifies another.
const NEW_LOAD: f64 = 1.1;
/// Grants stay short for this many windows under a new placement, unless the highest load is below
/// this multiple of the mean.
const YOUNG_WINDOWS: u64 = 32;
const EVEN_PEAK: f64 = 1.1;
/// A sample that some rank has not answered in this time is dropped.
const SAMPLE_TIMEOUT_MS: f64 = 10e3;
/// A rank that has been emptied can no longer be measured. It is tried again only for an imbalance
/// that has lasted this long.
const EMPTY_RANK_PROOF_MS: f64 = 60e3;
/// A machine that has turned into a straggler is expected to stay one for at least this long.
const STRAGGLER_LASTS_MS: f64 = 10e3;
/// A machine is expected to stay sick or well for at least this long.
const SICKNESS_LASTS_MS: f64 = 30e3;
/// What a pause gains is expected to last at least this long. The first choice finds the machines that
/// are sick for a whole run, so a new start for it gains for longer.
const PAUSE_LASTS_MS: f64 = 60e3;
const RESTART_LASTS_MS: f64 = 120e3;
/// The choice of ranks is reviewed at the first interval under a new placement and in a pause, and
/// slows to the second.
const SELECTION_INTERVAL_MS: [f64; 2] = [2e3, 10e3];
/// It needs this much time under the present placement, and goes by the second once it has that.
const SELECTION_WINDOW_MS: [f64; 2] = [1.5e3, 20e3];
/// Fresh memory makes some machines slow in a job's first seconds, and sickness takes seconds to show.
/// So a restart for either is put off. The job is measured afresh after the first of these times, and
/// judged after the second. Each patch so far adds as much again to both.
const PUT_OFF_MS: [f64; 2] = [1.5e3, 4.5e3];

/// What the balancer wants done.
#[derive(Debug)]
pub enum Advice {
    /// Ask every rank what its partitions cost, and pass the answers to [`Balancer::on_loads`].
    Sample,
    /// Run this, on another thread.
    Plan(Planner),
    /// Make a patch. It stays valid if the driver edits the graph meanwhile.
    Rearrange {
        /// The moves.
        plan: Rearrangement,
        /// Whether to run the job again from its start under the new placement, so that there is no
        /// state to send.
        restarts: bool,
        /// Why, for the job's events.
        reason: String,
    },
}

/// Decides when and what to move, for one job. A new leader starts with a new one.
#[derive(Default)]
pub struct Balancer {
    watch: Watch,
    placed: Placed,
    /// The last patch, until it has been judged.
    trial: Option<Trial>,
    /// The way back from that patch, and from earlier ones whose trials it cut short.
    retreat: Option<Retreat>,
    /// What followed the last retreat.
    rest: Option<Rest>,
    transfers: Transfers,
    selection: Selection,
    /// When the job last paused for a checkpoint, or was first polled; and the time before that pause.
    paused_ms: Option<f64>,
    pause_gap_ms: Option<f64>,
    /// How many plans it has advised.
    patches: usize,
    /// The job's [`membership`], and how many of those plans came before it.
    members: ((usize, Option<RankId>), usize),
    /// The fewest iterations for which an imbalance must have lasted. It doubles with each patch and
    /// halves in quiet times, so a load that moves faster than patches can follow is left alone.
    proof_iterations: f64,
    /// The [`membership`] for which the last patch evened out costs. A new imbalance among the same
    /// ranks suggests that the load moves.
    evened_ranks: Option<(usize, Option<RankId>)>,
    /// It scatters a job at most once, and then leaves its style alone.
    has_scattered: bool,
    /// The share that the last patch to be undone lost. Its links had costs that nothing reports, so
    /// later patches must promise at least half as much.
    harm: f64,
    /// The last planner. One whose plans are no longer wanted still runs to its end, and no sample is
    /// taken until then.
    planner: Weak<()>,
}

/// What has been learnt under one placement. It is discarded when partitions move.
#[derive(Default)]
struct Placed {
    iteration: u64,
    since_ms: f64,
    /// When the choice of ranks was last reviewed, and whether the job was paused.
    reviewed: (f64, bool),
    /// If a restart has been put off for lack of evidence, the two moments of [`PUT_OFF_MS`].
    put_off: Option<[f64; 2]>,
    /// What to do when the pause ends.
    for_pause: Option<Verdict>,
    history: History,
    windows: u64,
    windows_at_pause: u64,
    /// Whether it has been seen to be even, or is no longer young.
    is_settled: bool,
    inquiry: Option<Inquiry>,
    /// By cause, the level of the last span for which a sample was taken, and the highest load of any.
    /// The next sample needs a longer span or a higher load, so futile samples become ever rarer.
    sampled: BTreeMap<Cause, (u32, f64)>,
}

/// Why a sample is taken.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    /// An imbalance has lasted long enough for any plan.
    Proven,
    /// The latest windows are lopsided. That is enough only to relieve a straggler.
    Lopsided,
    /// Other ranks should be left without work, or a pause will make moves cheap.
    Selection,
}

/// A plan that is worth carrying out.
struct Verdict {
    plan: Plan,
    /// The share of each iteration that it should save.
    gain: f64,
    stall: Stall,
    span: Span,
    choice: Option<Choice>,
}

/// A sample that is being taken or planned with.
struct Inquiry {
    /// The imbalance that it is about.
    span: Span,
    cause: Cause,
    choice: Option<Choice>,
    since_ms: f64,
    answers: BTreeMap<RankId, Loads>,
    /// Where the plans will come, once every rank has answered.
    plans: Option<Receiver<Vec<Plan>>>,
}

impl Balancer {
    /// Takes a rank's report, at a time when the orders before `committed` are committed.
    pub fn on_report(&mut self, report: &Report, committed: Position) {
        self.watch.on_report(report, committed);
    }

    /// Takes a rank's answer to [`Advice::Sample`].
    pub fn on_loads(&mut self, rank: RankId, loads: &Loads) {
        if let Some(inquiry) = self.placed.inquiry.as_mut().filter(|it| it.plans.is_none()) {
            inquiry.answers.insert(rank, loads.clone());
        }
    }

    /// Learns of a rollback. The last patch stays on trial only if the rollback `is_for_patch`.
    pub fn on_rollback(&mut self, is_for_patch: bool) {
        (self.watch, self.placed) = Default::default();
        self.trial.take_if(|_| !is_for_patch);
        self.transfers.on_rollback();
    }

    /// Whether a patch may follow soon. It would wait behind all that has been granted, so the
    /// leader should grant little meanwhile.
    pub fn expects_patch(&self) -> bool {
        let Placed { is_settled, history, inquiry, .. } = &self.placed;
        !is_settled || history.is_turning_lopsided() || inquiry.is_some()
    }

    /// What to do now, if anything. It costs O(ranks) at most. While a planner runs, it shares the job's
    /// structure, so an edit of the graph then has to copy that.
    pub fn poll(&mut self, now: &Situation) -> Option<Advice> {
        self.transfers.poll(now);
        if self.paused_ms.is_none() {
            // An earlier leader may have left ranks without work.
            self.selection
                .idle
                .extend(now.placement.ranks().filter(|&it| now.placement.is_emptied(it)));
            self.paused_ms = Some(now.time_ms);
        }
        let has_moved = now.placed_at != self.placed.iteration;
        if has_moved || now.iterations <= now.placed_at || !now.is_steady {
            self.placed =
                Placed { iteration: now.placed_at, since_ms: now.time_ms, ..Placed::default() };
            self.watch.interrupt(now.iterations);
            self.selection.follow(now);
            if self.members.0 != membership(now) {
                (self.members, self.proof_iterations) = ((membership(now), self.patches), 0.0);
            }
            return None;
        }
        self.placed.is_settled |= self.placed.windows == 0 && now.iterations > now.placed_at + 4;
        let is_late = |it: &Inquiry| now.time_ms > it.since_ms + SAMPLE_TIMEOUT_MS;
        self.placed.inquiry.take_if(|it| it.plans.is_none() && is_late(it));
        let window = self.watch.poll(now, &self.selection.idle);
        let advice = window.and_then(|window| self.on_window(&window, now));
        let advice = advice.or_else(|| self.hand_to_planner(now)).or_else(|| self.decide(now));
        advice.or_else(|| self.review_selection(now))
    }

    /// The patch to make now, if any, since the job is about to go on after a paused checkpoint. The
    /// new owners can then read the partitions from the stores.
    pub fn on_end_of_pause(&mut self, now: &Situation) -> Option<Advice> {
        self.pause_gap_ms = self.paused_ms.replace(now.time_ms).map(|it| now.time_ms - it);
        // A pause would count as waiting. But a job that pauses all the time has no other windows.
        if self.placed.windows
            > std::mem::replace(&mut self.placed.windows_at_pause, self.placed.windows) + 2
        {
            self.watch.interrupt(now.iterations);
        }
        self.placed.reviewed.1 = false;
        let is_current = now.is_steady && now.placed_at == self.placed.iteration;
        let verdict = self.placed.for_pause.take().filter(|_| is_current)?;
        Some(self.carry_out(verdict, now))
    }

    /// The patch that would be made if the present pause ended now.
    pub fn plan_for_pause(&self) -> Option<&Rearrangement> {
        self.placed.for_pause.as_ref().map(|it| &it.plan.patch)
    }

    /// Takes a sample if other ranks should have the work, or if a pause may even it out.
    fn review_selection(&mut self, now: &Situation) -> Option<Advice> {
        let (reviewed_ms, was_paused) = self.placed.reviewed;
        let [least_ms, most_ms] = SELECTION_INTERVAL_MS;
        let quiet_ms = if now.is_paused { 0.0 } else { (reviewed_ms - self.placed.since_ms) / 4.0 };
        let put_off_ms = self.placed.put_off.map(|it| it[1]).filter(|&it| it > reviewed_ms);
        let due_ms = put_off_ms.unwrap_or(reviewed_ms + quiet_ms.clamp(least_ms, most_ms));
        let is_due = now.time_ms >= due_ms || now.is_paused != was_paused;
        if !is_due || !self.is_idle() {
            return None;
        }
        let span = self.placed.history.latest(SELECTION_WINDOW_MS[1])?;
        self.placed.reviewed = (now.time_ms, now.is_paused);
        let span = Some(span).filter(|it| it.recent.wall_ms > SELECTION_WINDOW_MS[0])?;
        let choice = self.selection.review(&span, now);
        self.placed
            .for_pause
            .take_if(|it| !now.is_paused || it.choice.is_some() && choice.is_none());
        let is_cheap = now.is_paused || put_off_ms.is_some();
        (choice.is_some() || is_cheap && span.excess > EVEN_PEAK - 1.0)
            .then(|| self.inquire(span, Cause::Selection, choice, now))
    }

    fn is_idle(&self) -> bool {
        self.placed.inquiry.is_none() && self.planner.strong_count() == 0
    }

    fn inquire(
        &mut self,
        span: Span,
        cause: Cause,
        choice: Option<Choice>,
        now: &Situation,
    ) -> Advice {
        let (since_ms, answers) = (now.time_ms, BTreeMap::new());
        self.placed.inquiry = Some(Inquiry { span, cause, choice, since_ms, answers, plans: None });
        Advice::Sample
    }

    fn on_window(&mut self, window: &Window, now: &Situation) -> Option<Advice> {
        let is_even = window.peak_ms() < EVEN_PEAK * window.mean_load_ms();
        self.placed.windows += 1;
        self.placed.is_settled = is_even || self.placed.windows > YOUNG_WINDOWS;
        self.transfers.on_window(window);
        if self.placed.put_off.is_some_and(|it| now.time_ms - window.wall_ms < it[0]) {
            self.placed.history = History::default();
            return None;
        }
        let spans = self.placed.history.add(window);
        let lopsided = self.placed.history.add_lopsided(window);
        if let Some(everything) = spans.last().filter(|span| span.is_everything && !now.is_paused) {
            if everything.whole.iterations > QUIET_PROOFS * self.proof_iterations {
                self.proof_iterations /= 2.0;
            }
            let retreat = self.retreat_if_harmed(everything, now);
            if let Some(undoing) = retreat.or_else(|| self.judge(everything, now)) {
                return Some(undoing);
            }
        }
        if self.placed.put_off.is_some_and(|it| self.placed.reviewed.0 < it[1]) {
            return None;
        }
        // The longest span is the least noisy.
        let proven = spans.into_iter().rev().filter(|span| self.is_proven(span, now));
        let spans = proven.map(|span| (span, Cause::Proven));
        let mut spans = spans.chain(lopsided.map(|span| (span, Cause::Lopsided)));
        let (span, cause) = spans
            .find(|(span, cause)| self.is_idle() && self.is_worth_a_sample(span, *cause, now))?;
        let (level, highest_ms) = self.placed.sampled.entry(cause).or_default();
        (*level, *highest_ms) = (span.whole.level, highest_ms.max(span.peak_ms()));
        Some(self.inquire(span, cause, None, now))
    }

    /// Takes the latest patches back, if their receivers have held the job up ever since.
    fn retreat_if_harmed(&mut self, span: &Span, now: &Situation) -> Option<Advice> {
        let (trial, harm) = (self.trial.as_ref()?, self.retreat.as_ref()?.harm(span, now)?);
        let stall = self.transfers.stall(trial.plan.transfer_bytes, &span.recent, now);
        // A cost that the moves have caused lasts as long as they do.
        if !self.pays(harm, stall, f64::MAX, span, now) {
            return None;
        }
        let (plan, rest) = self.retreat.take()?.carry_out(harm, self.rest.is_none(), now);
        (self.trial, self.rest, self.evened_ranks) = (None, Some(rest), None);
        let reason = format!(
            "balancing: undoing the last {} moves, after which slower tasks lost {:.0}%",
            plan.moves.len(),
            harm * 100.0
        );
        Some(Advice::Rearrange { plan, restarts: stall.restarts, reason })
    }

    /// Ends the last patch's trial if `span` is long enough, and undoes the patch if that pays.
    fn judge(&mut self, span: &Span, now: &Situation) -> Option<Advice> {
        let trial = self.trial.take_if(|trial| trial.is_due(span))?;
        if trial.gain(span) < GAIN_MIN {
            // The prediction was wrong, so the next one needs more evidence than this verdict had.
            self.proof_iterations = 2.0 * self.proof_iterations.max(span.whole.iterations);
        } else {
            // Patches can follow this load.
            self.proof_iterations /= 2.0;
        }
        let (harm, Plan { reversal, transfer_bytes, .. }) = (trial.harm(span), trial.plan);
        let stall = self.transfers.stall(transfer_bytes, &span.recent, now);
        self.harm =
            Some(harm).filter(|_| self.pays(harm, stall, self.lasts_ms(span), span, now))?;
        let (moves, percent) = (reversal.moves.len(), harm * 100.0);
        let reason =
            format!("balancing: undoing the last {moves} moves, which lost {percent:.1}% or more");
        Some(Advice::Rearrange { plan: reversal, restarts: stall.restarts, reason })
    }

    /// Whether `span` is long enough to act on, whatever the cause of its imbalance.
    fn is_proven(&self, span: &Span, now: &Situation) -> bool {
        let scattered = if now.placement.is_scattered() { PROOF_ITERATIONS_SCATTERED } else { 0.0 };
        span.whole.iterations >= self.proof_iterations.max(scattered) || self.is_guess(now)
    }

    /// A job that began scattered is sampled once in any case, to see what that costs.
    fn is_guess(&self, now: &Situation) -> bool {
        let is_unsampled = self.patches == 0 && self.placed.sampled.is_empty();
        now.placement.is_scattered() && now.is_style_free && is_unsampled
    }

    /// Whether `span` shows an imbalance, about which there is something new to learn.
    fn is_worth_a_sample(&self, span: &Span, cause: Cause, now: &Situation) -> bool {
        let (window, load_ms) = (&span.recent, span.peak_ms());
        let margin = GAIN_MIN + span.noise + SAVING_MARGIN * window.saving_ms / window.wall_ms;
        let is_free = self.trial.as_ref().is_none_or(|trial| trial.is_outdated(load_ms))
            && self.rest.as_ref().is_none_or(|rest| !rest.covers(span, now));
        let is_new = self.placed.sampled.get(&cause).is_none_or(|&(level, highest_ms)| {
            span.whole.level > level || load_ms > NEW_LOAD * highest_ms
        });
        self.is_guess(now) || span.excess > margin && is_free && is_new
    }

    /// Asks for plans, once every rank has answered.
    fn hand_to_planner(&mut self, now: &Situation) -> Option<Advice> {
        let Inquiry { span, cause, choice, answers, plans, .. } = self.placed.inquiry.as_mut()?;
        if !now.placement.ranks().all(|rank| answers.contains_key(&rank)) {
            return None;
        }
        let uses_emptied = span.whole.wall_ms > EMPTY_RANK_PROOF_MS;
        let is_unused = |it: &RankId| {
            self.selection.idle.contains(it) || !uses_emptied && now.placement.is_emptied(*it)
        };
        let mut unused = vec![BTreeSet::from_iter(now.placement.ranks().filter(is_unused))];
        unused.extend(choice.as_ref().map(|it| &(&unused[0] - &self.selection.idle) | &it.idle));
        let is_named = |it: &RankId| {
            !now.placement.partitions(*it).is_empty() || unused.iter().any(|set| !set.contains(it))
        };
        let ranks = now.placement.ranks().filter(is_named);
        let ranks = Ranks::from_iter(ranks.map(|rank| (rank, now.placement.capacity(rank))));
        let sickness = ranks.keys().copied().map(now.sickness).collect();
        let (is_for_selection, round_trip_ms) = (*cause == Cause::Selection, now.round_trip_ms);
        let (answers, window) = (std::mem::take(answers), span.recent.clone());
        let (results, receiver) = mpsc::channel();
        *plans = Some(receiver);
        let alive = Arc::new(());
        self.planner = Arc::downgrade(&alive);
        Some(Advice::Plan(Planner {
            structure: now.structure.clone(),
            sample: Sample { ranks, answers, sickness, window, round_trip_ms },
            unused,
            is_scattered: now.placement.is_scattered(),
            may_change_style: now.is_style_free && !self.has_scattered,
            is_sudden: self.placed.history.has_turned_lopsided(self.placed.windows),
            is_patched: self.evened_ranks == Some(membership(now)),
            may_start_again: (is_for_selection || self.patches == 0) && now.age_ms.is_some(),
            is_for_selection,
            results,
            _alive: alive,
        }))
    }

    /// Once the plans have come, advises the first that saves enough, or keeps one for a pause.
    fn decide(&mut self, now: &Situation) -> Option<Advice> {
        let plans = self.placed.inquiry.as_ref()?.plans.as_ref()?.try_recv().ok()?;
        let inquiry = self.placed.inquiry.take()?;
        self.placed.for_pause = None;
        let verdict = plans.into_iter().find_map(|it| self.appraise(it, &inquiry, now))?;
        let is_doubtful = verdict.plan.has_stragglers || self.selection.is_needed();
        if verdict.stall.restarts && (is_doubtful || self.placed.put_off.is_some()) {
            let put_off = PUT_OFF_MS.map(|it| now.time_ms + it * (1 + self.patches) as f64);
            if now.time_ms < self.placed.put_off.get_or_insert(put_off)[1] {
                return None;
            }
        }
        if now.is_paused {
            self.placed.for_pause = Some(verdict);
            return None;
        }
        Some(self.carry_out(verdict, now))
    }

    fn carry_out(&mut self, verdict: Verdict, now: &Situation) -> Advice {
        let Verdict { mut plan, gain, stall, span, choice } = verdict;
        let cause = match &choice {
            Some(it) => format!("{} workers on sick machines are to have no work", it.idle.len()),
            None => format!(
                "the busiest worker had {:.0}% more to do than the mean",
                span.excess * 100.0
            ),
        };
        let reason = format!(
            "balancing: {cause}; {} moves{} should save {:.1}% of each iteration, for a stall of {:.0} ms",
            plan.patch.moves.len(),
            plan.kind.purpose(),
            gain * 100.0,
            stall.ms,
        );
        self.patches += 1;
        self.transfers.on_patch(stall.bytes, now);
        let patch = std::mem::take(&mut plan.patch);
        if let Some(choice) = choice {
            (self.trial, self.retreat, self.evened_ranks) = (None, None, None);
            self.selection.idle.extend(&choice.idle);
            self.selection.unjudged = Some(choice);
        } else {
            self.evened_ranks = (plan.kind != Kind::Relieve).then(|| membership(now));
            self.has_scattered |= plan.kind == Kind::Scatter;
            self.proof_iterations = (2.0 * self.proof_iterations).max(PROOF_ITERATIONS);
            self.retreat.take_if(|_| self.trial.is_none());
            let retreat =
                self.retreat.get_or_insert_with(|| Retreat::new(span.recent.clone(), now));
            retreat.on_patch(&patch, &plan.reversal);
            self.trial = Some(Trial { plan, before: span, stall_ms: stall.ms });
        }
        Advice::Rearrange { plan: patch, restarts: stall.restarts, reason }
    }

    /// The verdict on `plan`, if it is worth making.
    fn appraise(&self, plan: Plan, inquiry: &Inquiry, now: &Situation) -> Option<Verdict> {
        let (&Inquiry { ref span, cause, .. }, window) = (inquiry, &inquiry.span.recent);
        let choice = inquiry.choice.clone().filter(|_| plan.follows_choice);
        // While loads waver, some rank will still be slow at each moment, unless scattering ends that.
        let noise = if plan.kind == Kind::Scatter { 0.0 } else { span.noise };
        let gain = match &choice {
            Some(it) => span.gain_with(it.own_ms, plan.after_ms, it.waits),
            None => {
                let before_ms =
                    if plan.shortens_waits { window.iteration_ms() } else { plan.before_ms };
                span.gain(before_ms, before_ms * plan.after_ms / plan.before_ms * (1.0 + noise))
            }
        };
        let bytes = if now.is_paused { plan.received_bytes } else { plan.transfer_bytes };
        let stall = match (plan.kind, self.transfers.stall(bytes, window, now)) {
            // A job with little state moves that instead, to leave its sick machines.
            (Kind::Afresh, stall) if cause == Cause::Selection && stall.is_brief() => return None,
            (Kind::Afresh, _) => Stall::of_restart(window, now)?,
            (_, stall) => stall,
        };
        let lasts_ms = match cause {
            Cause::Proven => self.lasts_ms(span),
            Cause::Lopsided if plan.kind == Kind::Relieve => {
                self.lasts_ms(span).max(STRAGGLER_LASTS_MS)
            }
            Cause::Lopsided => return None,
            Cause::Selection if stall.restarts && self.selection.idle.is_empty() => {
                RESTART_LASTS_MS
            }
            Cause::Selection if choice.is_none() && !now.is_paused && !stall.restarts => {
                return None;
            }
            Cause::Selection => PAUSE_LASTS_MS.max(now.time_ms - self.placed.since_ms),
        };
        let pays = self.pays(gain, stall, lasts_ms, span, now);
        if cause == Cause::Selection {
            let loads_ms = [window.iteration_ms(), window.peak_ms(), plan.after_ms];
            tracing::info!(?loads_ms, gain, stall.ms, pays, ?choice, "balancing: a plan");
        }
        pays.then(|| Verdict { plan, gain, stall, span: span.clone(), choice })
    }

    /// For how long the imbalance of `span` is expected to last.
    fn lasts_ms(&self, span: &Span) -> f64 {
        let from_start = PERSISTENCE_FROM_START
            .get(self.patches - self.members.1)
            .filter(|_| span.is_everything);
        from_start.unwrap_or(&PERSISTENCE) * span.whole.wall_ms
    }

    /// Whether a patch saves enough, against an imbalance that lasts this long or to the job's end.
    fn pays(&self, gain: f64, stall: Stall, lasts_ms: f64, span: &Span, now: &Situation) -> bool {
        let left_ms = now.iterations_left.map(|left| left as f64 * span.recent.period_ms());
        // Sickness passes, and the next pause would make the same moves for less.
        let sickness_ms = SICKNESS_LASTS_MS.max(now.time_ms - self.placed.since_ms);
        let sickness_ms = self.selection.is_needed().then_some(sickness_ms);
        let pause_ms = self
            .pause_gap_ms
            .zip(self.paused_ms)
            .map(|(gap_ms, at_ms)| gap_ms.max(now.time_ms - at_ms) / 2.0);
        let limits = [sickness_ms, pause_ms]
            .into_iter()
            .flatten()
            .filter(|_| !now.is_paused && !stall.restarts);
        let saved_ms = gain * limits.chain(left_ms).fold(lasts_ms, f64::min);
        // A plan for a pause rests on a long window, in which the wander has averaged out.
        let wander = if now.is_paused { 0.0 } else { self.placed.history.wander };
        gain > GAIN_MIN.max(self.harm / 2.0) + wander && saved_ms > PAYBACK * stall.ms
    }
}

/// The number of a job's ranks, and the newest. Ids are never reused, so any change of ranks alters it.
fn membership(now: &Situation) -> (usize, Option<RankId>) {
    (now.placement.ranks().len(), now.placement.ranks().max())
}
