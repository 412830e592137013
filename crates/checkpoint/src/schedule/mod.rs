//! Decides when a job checkpoints, and how fast.

mod cost;
mod failures;

use serde::{Deserialize, Serialize};
use stencil_model::Iteration;
use stencil_protocol::ASSUMED_BYTES_PER_MS;
use stencil_protocol::client::JobSpec;

use self::cost::CostMeter;
use self::failures::Failures;

/// The least that a checkpoint is taken to cost: this, and this much of one core for each GiB.
const COST_FIXED_MS: f64 = 50.0;
const COST_CORE_MS_PER_GIB: f64 = 4_000.0;
/// The first checkpoint is expected to take this long, besides the time for its bytes.
const SAVE_FIXED_MS: u64 = 1_000;
/// Until it is measured, a checkpoint is taken to cost this share of the time that its bytes take.
const COST_GUESS_SHARE: f64 = 0.25;
/// A save that took over this many times what its bytes should have was waiting for something else.
const SLOWNESS_MAX: u64 = 8;
/// Beside a running job, a machine sends its state this fast, unless that would take too long.
const DEADLINE_BYTES_PER_MS: u64 = 32 << 10;
/// Work done during a save stays unsaved, and a slower save costs no less. So one is spread over at
/// most this many times what it takes at full speed, which leaves the rest of each link to halos.
const DEADLINE_OVER_FULL_SPEED: u64 = 2;
/// A failure during a save undoes it. So a save is spread over at most this share of the mean time
/// between failures, which is then the share of the job's time that its slowness can cost.
const DEADLINE_MTBF_SHARE: f64 = 0.1;
/// Unless the user sets a limit on lost work, the schedule aims for this one, as far as that costs
/// no more than this share of the job's time. The share leaves room for error below 5%.
const DEFAULT_LIMIT_MS: u64 = 60_000;
const DEFAULT_LIMIT_COST_SHARE: f64 = 0.03;
/// Failures come in waves. So the first checkpoint after a rollback comes as soon as it costs no more
/// than this share of the time since, but not in the first few seconds.
const WARY_COST_SHARE: f64 = 0.1;
const WARY_INTERVAL_MIN_MS: u64 = 10_000;
/// The share of the job's time that may be spent on saving earlier than a cap needs.
const MARGIN_COST_SHARE: f64 = 0.01;
/// A save takes this many times as long beside a running job as while the job is held back.
const OVERLAP_SLOWDOWN: f64 = 1.3;
/// No job pauses for a save as short as this, since only `COST_FIXED_MS` would make that seem faster.
const PAUSE_MIN_MS: u64 = 100;
/// The user is warned of a limit that costs more than this share of the job's time.
const WARNING_COST_SHARE: f64 = 0.05;
const INTERVAL_MIN_MS: u64 = 100;
const TIMEOUT_MIN_MS: u64 = 30_000;
const RETRY_MS: u64 = 500;
/// After this many failed checkpoints in a row, nothing waits for the next.
const MISSES_MAX: u32 = 2;
/// A large history brings a checkpoint at most this often.
const EARLY_GAP_MS: u64 = 2000;

/// The size and progress of a job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    /// How many machines it runs on.
    pub machines: u32,
    /// How many cores.
    pub cores: u32,
    /// The size of all its fields.
    pub state_bytes: u64,
    /// The most that one machine has of that. A save lasts as long as the fullest machine needs.
    pub machine_bytes_max: u64,
    /// How many iterations are committed.
    pub iterations: Iteration,
    /// How long its workers take to reach an order that is sequenced now.
    pub lag_ms: u64,
    /// Whether its cap on lost work holds it back.
    pub is_held: bool,
    /// Whether this attempt has work beyond the saved checkpoint, and has yet to commit any of it.
    pub is_restoring: bool,
}

/// The reasons to begin a checkpoint before its interval is over.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    /// No connected machine has some part of the saved checkpoint.
    pub is_saved_lost: bool,
    /// The job's driver is gone, and the job will release its workers once its work is saved.
    pub is_suspending: bool,
    /// An export needs a checkpoint here.
    pub is_exporting: bool,
    /// The driver may change the files that kernels have read, once their work is saved.
    pub is_for_files: bool,
    /// The size of the statements that the controllers must keep until the next checkpoint.
    pub history_bytes: u64,
    /// The cap on lost work holds the job back.
    pub is_held: bool,
    /// How much more progress that cap allows, if there is one.
    pub cap_room_ms: Option<u64>,
}

impl Demand {
    /// A history this large is worth a checkpoint before one is due.
    pub const HISTORY_BYTES_EARLY: u64 = 256 << 20;

    /// Whether something waits for the checkpoint.
    pub fn is_awaited(self) -> bool {
        self.is_saved_lost
            || self.is_suspending
            || self.is_exporting
            || self.is_for_files
            || self.is_held
            || self.history_bytes > Self::HISTORY_BYTES_EARLY
    }
}

/// How often a job checkpoints, and why.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// From the start of one checkpoint to the start of the next.
    pub interval_ms: u64,
    /// When to give up a checkpoint that is not yet saved.
    pub timeout_ms: u64,
    /// The choice and its reason, for the user.
    pub reason: String,
}

/// The most progress that a job may commit beyond its saved checkpoint, if its user set a limit.
/// A job that asks for a longer interval than its limit has given that up.
pub fn binding_cap_ms(spec: &JobSpec) -> Option<u64> {
    let cap_ms = spec.work_lost_max_ms?;
    spec.checkpoint_every_ms.is_none_or(|every_ms| every_ms < cap_ms).then_some(cap_ms)
}

/// Times one job's checkpoints: at the user's interval, or else at Young and Daly's, shortened so
/// that each is saved before the one before it is as old as the most work that may be lost.
///
/// Work done during a save is unsaved until the next one ends, so a job that runs beside its saves
/// must fit two of them in its cap. Whenever that would be slower, the job runs for the whole cap
/// instead, and is then held back for the whole save.
///
/// The schedule only plans for the cap; the controller enforces it (`journal/lost-work-cap.md`).
/// The interval goes by the clock, so that the last work of an idle job is saved too.
#[derive(Clone, Debug)]
pub struct Schedule {
    fixed_ms: Option<u64>,
    cap_ms: Option<u64>,
    load: Load,
    /// When the interval began, which may be before the clock's zero.
    interval_began_ms: i128,
    pending: Option<Pending>,
    /// When the latest checkpoint began, whatever became of it.
    latest_began_ms: u64,
    /// For the latest checkpoints: how long each took beside the running job, or would have, and
    /// what the fullest machine held.
    recent: [Option<(u64, u64)>; 3],
    /// The same for the latest that went at full speed or beat that one, less the wait for its order.
    full_speed: Option<(u64, u64)>,
    /// How many checkpoints in a row have failed, and when the next may begin.
    misses: u32,
    retry_at_ms: u64,
    failures: Failures,
    /// How many rollbacks have come since a checkpoint was last saved.
    rollbacks_unsaved: u32,
    now_ms: u64,
    meter: CostMeter,
}

/// The checkpoint that is being written.
#[derive(Clone, Copy, Debug)]
struct Pending {
    began_ms: u64,
    /// Whether the job was meant to pause for it.
    is_pausing: bool,
    /// Whether it is known to go at full speed.
    is_hurried: bool,
    /// How long the job has been held back since it began.
    held_ms: u64,
}

impl Schedule {
    /// A schedule for a job whose saved checkpoint, or else whose start, is `age_ms` old.
    pub fn new(spec: &JobSpec, now_ms: u64, age_ms: u64) -> Self {
        Self {
            fixed_ms: spec.checkpoint_every_ms,
            cap_ms: binding_cap_ms(spec),
            load: Load::default(),
            interval_began_ms: i128::from(now_ms) - i128::from(age_ms),
            pending: None,
            latest_began_ms: 0,
            recent: [None; 3],
            full_speed: None,
            misses: 0,
            retry_at_ms: 0,
            failures: Failures::new(now_ms),
            rollbacks_unsaved: 0,
            now_ms,
            meter: CostMeter::default(),
        }
    }

    /// Takes over an attempt from another leader. `has_missed` says whether its latest checkpoint failed.
    pub fn inherit(&mut self, has_pending: bool, has_missed: bool) {
        self.misses = has_missed.into();
        self.pending = has_pending.then(|| self.new_pending(self.now_ms));
    }

    /// Learns of rollbacks from before this schedule was made, by their ages, oldest first.
    pub fn recall_rollbacks(&mut self, ages_ms: impl Iterator<Item = u64>) {
        ages_ms.for_each(|ms| self.failures.recall(i128::from(self.now_ms) - i128::from(ms)));
    }

    /// Learns how long the saved checkpoint took, from before this schedule was made.
    pub fn recall_save(&mut self, duration_ms: u64) {
        // The state's size then is not known, so it is taken not to have grown. The time may
        // include a long kernel, or a jump of the clock.
        self.recent[0] = Some((duration_ms.min(DEFAULT_LIMIT_MS), u64::MAX));
        self.full_speed = self.recent[0];
    }

    /// Takes in the job's size and speed. Call it regularly.
    pub fn observe(&mut self, now_ms: u64, mut load: Load) {
        if self.rollbacks_unsaved > 0 {
            // Workers that are still restoring their state have not reported its size.
            load.state_bytes = load.state_bytes.max(self.load.state_bytes);
            load.machine_bytes_max = load.machine_bytes_max.max(self.load.machine_bytes_max);
            // A restore uses up at most half of the interval, or the save would have no work in it.
            if load.is_restoring {
                let earliest_ms = i128::from(now_ms) - i128::from(self.wait_ms() / 2);
                self.interval_began_ms = self.interval_began_ms.max(earliest_ms);
            }
        }
        if let Some(pending) = self.pending.as_mut().filter(|_| load.is_held) {
            pending.held_ms += now_ms.saturating_sub(self.now_ms);
        }
        (self.now_ms, self.load) = (now_ms, load);
        match load.is_held {
            true => self.meter.skip(),
            false => self.meter.observe(now_ms, load.iterations, self.pending.is_some()),
        }
    }

    /// How many checkpoints in a row have failed.
    pub fn misses(&self) -> u32 {
        self.misses
    }

    /// Whether so many checkpoints in a row have failed that nothing should wait for the next.
    pub fn is_failing(&self) -> bool {
        self.misses >= MISSES_MAX
    }

    /// Whether a checkpoint should begin, for any reason.
    pub fn should_begin(&self, now_ms: u64, demand: Demand) -> bool {
        self.is_due(now_ms)
            || (demand.is_held && (!self.is_failing() || now_ms >= self.retry_at_ms))
            || demand.is_exporting
            || (demand.is_suspending && !self.is_failing())
            || ((demand.is_saved_lost || demand.is_for_files) && now_ms >= self.retry_at_ms)
            || (demand.history_bytes > Demand::HISTORY_BYTES_EARLY
                && now_ms >= self.latest_began_ms + EARLY_GAP_MS)
    }

    /// Whether the interval is over.
    pub fn is_due(&self, now_ms: u64) -> bool {
        self.pending.is_none()
            && now_ms >= self.retry_at_ms
            && i128::from(now_ms) - self.interval_began_ms >= i128::from(self.wait_ms())
    }

    /// Notes that a checkpoint begins, and returns how many milliseconds its writing may take.
    pub fn begin(&mut self, now_ms: u64) -> u32 {
        self.begin_for(now_ms, Demand::default())
    }

    /// The same for a checkpoint that may be in demand. Something then waits for it, so it hurries.
    pub fn begin_for(&mut self, now_ms: u64, demand: Demand) -> u32 {
        // The first save shows how fast the others can go. Until the first after a rollback ends,
        // another failure would repeat the whole replay.
        let is_first = self.fixed_ms.is_none() && self.full_speed.is_none();
        let is_hurried = is_first || self.rollbacks_unsaved > 0 || demand.is_awaited();
        self.pending = Some(Pending { is_hurried, ..self.new_pending(now_ms) });
        self.latest_began_ms = now_ms;
        // One that begins late must hurry too.
        let room_ms = demand.cap_room_ms.map_or(u64::MAX, |ms| ms - ms / 6);
        if is_hurried { 0 } else { self.deadline_ms().min(room_ms).try_into().unwrap_or(u32::MAX) }
    }

    /// Notes that some worker has yet to reach the pending checkpoint's order. A kernel may run
    /// for hours, so that wait uses up at most half of the timeout, and the rest of it is forgotten.
    pub fn on_unreached(&mut self, now_ms: u64) {
        let earliest_ms = now_ms.saturating_sub(self.timeout_ms() / 2);
        self.pending.iter_mut().for_each(|it| it.began_ms = it.began_ms.max(earliest_ms));
    }

    /// Whether the pending checkpoint has taken so long that it should be abandoned.
    pub fn is_overdue(&self, now_ms: u64) -> bool {
        self.pending.is_some_and(|it| now_ms.saturating_sub(it.began_ms) > self.timeout_ms())
    }

    /// Notes that the log has a new saved checkpoint.
    pub fn on_saved(&mut self, now_ms: u64) {
        (self.misses, self.rollbacks_unsaved) = (0, 0);
        let Some(Pending { began_ms, is_pausing, is_hurried, held_ms }) = self.pending.take()
        else {
            return;
        };
        let (duration_ms, bytes) = (now_ms.saturating_sub(began_ms), self.load.machine_bytes_max);
        self.recent.rotate_right(1);
        if is_pausing {
            self.recent[0] = Some(((duration_ms as f64 * OVERLAP_SLOWDOWN) as u64, bytes));
            self.meter.restart();
        } else {
            self.recent[0] = Some((duration_ms, bytes));
            self.meter.sample(duration_ms);
        }
        if is_hurried || self.full_speed.is_some_and(|it| duration_ms < self.forecast_ms(it)) {
            self.full_speed =
                self.recent[0].map(|(ms, _)| (ms.saturating_sub(self.load.lag_ms), bytes));
        }
        // Time for which the job was held back is no part of the interval.
        let held_ms = if is_pausing { duration_ms } else { held_ms.min(duration_ms) };
        self.interval_began_ms = (began_ms + held_ms).into();
    }

    /// Notes that the pending checkpoint could not be saved. Each retry waits longer.
    pub fn on_failed(&mut self, now_ms: u64) {
        let rest_ms = (RETRY_MS << self.misses.min(10)).min(self.interval_ms().max(RETRY_MS));
        (self.pending, self.retry_at_ms) = (None, now_ms + rest_ms);
        self.misses += 1;
        self.meter.restart();
    }

    /// Notes that no worker will reach the pending checkpoint's order. Another may begin at once.
    pub fn on_withdrawn(&mut self) {
        self.pending = None;
        self.meter.restart();
    }

    /// Notes a rollback, which ends any pending checkpoint. Nothing is unsaved now, so the interval
    /// starts afresh.
    pub fn on_rollback(&mut self, now_ms: u64) {
        (self.now_ms, self.interval_began_ms, self.pending) = (now_ms, now_ms.into(), None);
        self.failures.on_rollback(now_ms);
        self.rollbacks_unsaved += 1;
        self.meter.restart();
    }

    /// The present choice.
    pub fn policy(&self) -> Policy {
        let (interval_ms, timeout_ms) = (self.interval_ms(), self.timeout_ms());
        Policy { interval_ms, timeout_ms, reason: self.reason() }
    }

    /// Whether a checkpoint has been timed, so that its cost is more than a guess.
    pub fn has_measured_cost(&self) -> bool {
        self.recent[0].is_some()
    }

    /// The share of the job's time that checkpoints are expected to take.
    pub fn cost_share(&self) -> f64 {
        match self.cap_ms {
            Some(cap_ms) if self.should_pause() => self.pause_share(cap_ms),
            _ => self.overlap_share(self.interval_ms()),
        }
    }

    /// What the user's limit on lost work costs, if that is enough to tell them of.
    pub fn cost_warning(&self) -> Option<String> {
        let (cap_ms, share) = (self.cap_ms?, self.cost_share());
        let is_binding = self.fixed_ms != Some(self.interval_ms())
            && self.longest_ms(cap_ms) < self.optimum_ms();
        (is_binding && share > WARNING_COST_SHARE).then(|| {
            format!(
                "keeping lost work under {} {} about {:.0}% of this job's time, since it takes \
                 about {} to save a machine's {} MiB; allow more lost work, or set no limit",
                span(cap_ms),
                if self.has_measured_cost() { "costs" } else { "is expected to cost" },
                100.0 * share,
                span(self.latest_duration_ms()),
                self.load.machine_bytes_max >> 20,
            )
        })
    }

    fn new_pending(&self, began_ms: u64) -> Pending {
        Pending { began_ms, is_pausing: self.should_pause(), is_hurried: false, held_ms: 0 }
    }

    /// The share of its time that the job loses if it runs on during saves at this interval.
    fn overlap_share(&self, interval_ms: u64) -> f64 {
        let duration_ms = self.latest_duration_ms().max(1) as f64;
        let cap_ms = self.cap_ms.map_or(f64::INFINITY, |ms| ms as f64);
        let cycle_ms = duration_ms.max(interval_ms as f64);
        // For the rest of a save that is longer than half the cap, the job is held back.
        let overlap_ms = duration_ms.min(cap_ms / 2.0);
        let running_ms = cycle_ms.min(cap_ms - overlap_ms);
        let slowed_ms = overlap_ms * (self.cost_ms() / duration_ms).min(1.0);
        1.0 - (running_ms - slowed_ms) / cycle_ms
    }

    /// The share of its time that the job loses if it pauses for each save.
    fn pause_share(&self, cap_ms: u64) -> f64 {
        let pause_ms = self.latest_duration_ms().max(1) as f64 / OVERLAP_SLOWDOWN;
        pause_ms / (cap_ms as f64 + pause_ms)
    }

    fn should_pause(&self) -> bool {
        self.cap_ms.is_some_and(|cap_ms| match self.fixed_ms {
            // The user's interval stands for as long as saves can be of any use at it.
            Some(_) => self.has_measured_cost() && self.latest_duration_ms() > cap_ms,
            None => {
                // A job that fails this often would seldom get as far as its pause.
                self.failures.recent_gap_ms(self.now_ms).is_none_or(|ms| ms / 2 > cap_ms)
                    && self.wary_interval_ms() >= cap_ms
                    && self.latest_duration_ms() > PAUSE_MIN_MS
                    && self.pause_share(cap_ms) < self.overlap_share(self.longest_ms(cap_ms))
            }
        })
    }

    /// The present interval. A job that fails more often than the usual one must still gain ground.
    fn wait_ms(&self) -> u64 {
        self.interval_ms() >> self.rollbacks_unsaved.saturating_sub(1).min(16)
    }

    fn interval_ms(&self) -> u64 {
        // Saves cannot follow each other faster than they take, and the first one after a rollback
        // need not come any sooner.
        let longest_ms = |cap_ms: u64| {
            let back_to_back_ms = self.latest_duration_ms().min(cap_ms / 2);
            self.longest_ms(cap_ms).max(back_to_back_ms).max(INTERVAL_MIN_MS)
        };
        let optimum_ms = self.optimum_ms().min(self.wary_interval_ms());
        match (self.fixed_ms, self.cap_ms) {
            (_, Some(cap_ms)) if self.should_pause() => cap_ms.max(INTERVAL_MIN_MS),
            (Some(fixed_ms), None) => fixed_ms,
            (Some(fixed_ms), Some(cap_ms)) => fixed_ms.min(longest_ms(cap_ms)),
            (None, Some(cap_ms)) => optimum_ms.clamp(INTERVAL_MIN_MS, longest_ms(cap_ms)),
            (None, None) => {
                let default_ms = longest_ms(DEFAULT_LIMIT_MS).max(self.affordable_ms());
                optimum_ms.clamp(INTERVAL_MIN_MS, default_ms)
            }
        }
    }

    /// The longest interval for a job that has saved nothing since a rollback. Others have none.
    fn wary_interval_ms(&self) -> u64 {
        let interval_ms = (self.cost_ms() / WARY_COST_SHARE) as u64;
        match self.rollbacks_unsaved {
            0 => u64::MAX,
            _ => interval_ms.max(WARY_INTERVAL_MIN_MS),
        }
    }

    /// The shortest interval that a limit which the user did not set may impose. No work is left
    /// unsaved for longer on a mere guess at the cost.
    fn affordable_ms(&self) -> u64 {
        if !self.has_measured_cost() {
            return 0;
        }
        (self.cost_ms() / DEFAULT_LIMIT_COST_SHARE) as u64
    }

    /// The interval that loses the least time to checkpoints and replay together.
    fn optimum_ms(&self) -> u64 {
        let (cost_ms, mtbf_ms) = (self.cost_ms(), self.mtbf_ms());
        ((2.0 * cost_ms * mtbf_ms).sqrt() - cost_ms).max(cost_ms) as u64
    }

    /// The longest interval that keeps a cap. It leaves a wide margin for a slow save where that is
    /// cheap. Otherwise the margin is narrow, since the cap is enforced anyway: a checkpoint that is
    /// a second late holds the job back for at most that second.
    fn longest_ms(&self, cap_ms: u64) -> u64 {
        let duration_ms = self.duration_ms();
        let room_ms = (cap_ms - cap_ms / 40).saturating_sub(duration_ms);
        let cheap_ms = MARGIN_COST_SHARE * (room_ms as f64).powi(2) / self.cost_ms();
        room_ms.saturating_sub((cheap_ms as u64).clamp(duration_ms / 20, duration_ms / 2))
    }

    /// How long the next checkpoint may take, from its order to its acknowledgement.
    fn duration_ms(&self) -> u64 {
        let forecasts = self.recent.iter().flatten().map(|&earlier| self.forecast_ms(earlier));
        let latest_ms = self.latest_duration_ms();
        // An earlier save that was much slower met a fault that has passed, and the latest may have hurried.
        forecasts
            .fold(latest_ms, u64::max)
            .min(latest_ms.saturating_mul(3) / 2)
            .max(self.deadline_ms())
    }

    /// How long the next checkpoint will take if it goes as the latest did.
    fn latest_duration_ms(&self) -> u64 {
        let sending_ms = self.load.machine_bytes_max / ASSUMED_BYTES_PER_MS;
        let first_ms = SAVE_FIXED_MS + sending_ms.max(self.deadline_ms());
        self.recent[0].map_or(first_ms, |latest| self.forecast_ms(latest)).max(self.load.lag_ms)
    }

    fn forecast_ms(&self, (earlier_ms, earlier_bytes): (u64, u64)) -> u64 {
        earlier_ms
            + self.load.machine_bytes_max.saturating_sub(earlier_bytes) / ASSUMED_BYTES_PER_MS
    }

    /// Under a cap, two saves must fit in it: the saved checkpoint's own, and the next.
    fn deadline_ms(&self) -> u64 {
        let gentle_ms = self.load.machine_bytes_max / DEADLINE_BYTES_PER_MS;
        let cap_ms = self.cap_ms.or(self.fixed_ms.is_none().then_some(DEFAULT_LIMIT_MS));
        let churn_ms = (DEADLINE_MTBF_SHARE * self.mtbf_ms()) as u64;
        let measured_ms = self.full_speed.map(|it| DEADLINE_OVER_FULL_SPEED * self.forecast_ms(it));
        let own_ms = self.fixed_ms.map(|ms| ms / 5).or(measured_ms);
        let limits_ms = [cap_ms.map(|ms| ms / 5 * 2), own_ms, Some(churn_ms)];
        // A retry is late already.
        let deadline_ms = limits_ms.into_iter().flatten().fold(gentle_ms, u64::min);
        deadline_ms >> self.misses.min(2)
    }

    /// It doubles with each miss, so that even a very slow disk gets a checkpoint in the end.
    fn timeout_ms(&self) -> u64 {
        self.duration_ms()
            .saturating_mul(4)
            .max(TIMEOUT_MIN_MS)
            .saturating_mul(1 << self.misses.min(4))
    }

    fn cost_ms(&self) -> f64 {
        let gib = self.load.state_bytes as f64 / f64::from(1 << 30);
        let least_ms =
            COST_FIXED_MS + gib * COST_CORE_MS_PER_GIB / f64::from(self.load.cores.max(1));
        let sending_ms = self.load.machine_bytes_max / ASSUMED_BYTES_PER_MS;
        let sending_ms = match self.full_speed {
            Some(it) => self.forecast_ms(it).min(SLOWNESS_MAX * sending_ms),
            None => self.recent[0].map_or(sending_ms, |(ms, _)| ms.min(sending_ms)),
        };
        self.meter.cost_ms().unwrap_or(COST_GUESS_SHARE * sending_ms as f64).max(least_ms)
    }

    /// The mean time between the job's failures.
    fn mtbf_ms(&self) -> f64 {
        self.failures.mean_gap_ms(self.now_ms, self.load.machines)
    }

    fn reason(&self) -> String {
        let every = span(self.interval_ms());
        if self.fixed_ms == Some(self.interval_ms()) {
            return format!("every {every}, as the job asked");
        }
        let cap_ms = self.cap_ms.unwrap_or(DEFAULT_LIMIT_MS);
        let (cap, takes) = (span(cap_ms), span(self.duration_ms()));
        let (cost, optimum) = (span(self.cost_ms() as u64), span(self.optimum_ms()));
        let basis = format!("a cost of {cost} and a failure every {}", span(self.mtbf_ms() as u64));
        if self.should_pause() {
            format!(
                "after every {cap} of progress: saving takes {takes} beside the job, so the job is \
                 paused for each save, and held back to keep within the {cap} that a failure may \
                 undo; allow more, or use more machines"
            )
        } else if self.cap_ms.is_some() && self.longest_ms(cap_ms) < self.duration_ms() {
            format!(
                "as often as possible: saving takes {takes}, so the job may be held back to keep \
                 within the {cap} that a failure may undo; allow more, or use more machines"
            )
        } else if self.fixed_ms.is_some() {
            format!(
                "every {every}, which is sooner than asked, so that a failure undoes at most {cap} \
                 when saving takes {takes}"
            )
        } else if self.interval_ms() == self.wary_interval_ms() {
            format!("{every} after the latest rollback, since another failure may follow it soon")
        } else if self.interval_ms() >= self.optimum_ms() {
            format!("every {every}, the Young/Daly interval for {basis}")
        } else if self.interval_ms() > self.longest_ms(cap_ms) {
            format!(
                "every {every}, so that checkpoints take {:.0}% of the job's time (Young/Daly gives \
                 {optimum} for {basis})",
                100.0 * DEFAULT_LIMIT_COST_SHARE
            )
        } else {
            format!(
                "every {every}, so that a failure undoes at most {cap} when saving takes {takes} \
                 (Young/Daly gives {optimum} for {basis})"
            )
        }
    }
}

/// A length of time, for a sentence.
pub fn span(ms: u64) -> String {
    let seconds = ms as f64 / 1000.0;
    match ms {
        0..1_000 => format!("{ms} ms"),
        1_000..10_000 => format!("{seconds:.1} s"),
        10_000..300_000 => format!("{seconds:.0} s"),
        300_000..10_800_000 => format!("{:.0} min", seconds / 60.0),
        _ => format!("{:.0} h", seconds / 3600.0),
    }
}
