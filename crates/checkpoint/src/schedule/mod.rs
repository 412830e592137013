//! Decides when a job checkpoints, and whether it pauses for that (`journal/pausing.md`).

mod cost;
mod failures;
mod timings;

use stencil_model::Iteration;
use stencil_protocol::ASSUMED_BYTES_PER_MS;
use stencil_protocol::client::JobSpec;

use self::cost::CostMeter;
use self::failures::Failures;
use self::timings::SaveTiming;
pub use self::timings::SaveTimings;

/// The least that a checkpoint is taken to cost: this, and this much of one core for each GiB.
const COST_FIXED_MS: f64 = 50.0;
const COST_CORE_MS_PER_GIB: f64 = 4_000.0;
/// The first save may take this long, besides the time for its bytes.
const SAVE_FIXED_MS: u64 = 1_000;
/// Until it is measured, a save beside the job is taken to cost this share of its duration.
const COST_GUESS_SHARE: f64 = 0.25;
/// A save that took over this many times what its bytes should have was waiting for something else.
const SLOWNESS_MAX: u64 = 8;
/// The margin for a slow save beside the job is a twelfth of the cap, within these shares of a save.
const MARGIN_SHARES: (f64, f64) = (0.3, 1.5);
/// A job pauses for saves that would take over this share of its cap beside it. Two of them must fit
/// in the cap, with that margin and a gap between them.
const BESIDE_CAP_SHARE_MAX: f64 = 0.4;
/// Partitions can move for nothing in a pause, so it wins unless it costs this many times as much.
const TIE: f64 = 1.1;
/// Unless the user sets a limit on lost work, the schedule aims for this one, as far as that costs
/// no more than this share of the job's time. The share leaves room for error below 5%.
const DEFAULT_LIMIT_MS: u64 = 60_000;
const AFFORDABLE_SHARE: f64 = 0.03;
/// Failures come in waves. So the first checkpoint after a rollback comes as soon as it costs no more
/// than this share of the time since, but not in the first few seconds.
const WARY_COST_SHARE: f64 = 0.1;
const WARY_INTERVAL_MIN_MS: u64 = 10_000;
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
    /// The share of that which sets a save's time. Machines take on each other's copies, so this is the
    /// mean share, unless the fullest machine needs longer to send its own once.
    pub machine_bytes: u64,
    /// How many iterations are committed.
    pub iterations: Iteration,
    /// How long its workers take to reach an order that is sequenced now.
    pub lag_ms: u64,
    /// Whether it stands still until a checkpoint is saved.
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
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Policy {
    /// From the start of one checkpoint to the start of the next, less any time in which the job is held back.
    pub interval_ms: u64,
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
/// must fit two of them in its cap. If they do not fit, or that would be slower, the job runs for the
/// whole cap instead, and then pauses for the whole save.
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
    timings: SaveTimings,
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
    /// When its timeout began.
    waited_from_ms: u64,
    /// Whether the job pauses for it, unless another leader began it, and so it cannot be timed.
    is_paused: Option<bool>,
    /// When the last worker came to its order.
    reached_ms: u64,
    /// How long the job has been held back since it began.
    held_ms: u64,
}

impl Schedule {
    /// A schedule for a job whose unsaved work began `age_ms` ago.
    pub fn new(spec: &JobSpec, timings: SaveTimings, now_ms: u64, age_ms: u64) -> Self {
        Self {
            fixed_ms: spec.checkpoint_every_ms,
            cap_ms: binding_cap_ms(spec),
            load: Load::default(),
            interval_began_ms: i128::from(now_ms) - i128::from(age_ms),
            pending: None,
            latest_began_ms: 0,
            timings,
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
        self.pending = has_pending.then(|| self.new_pending(self.now_ms, None));
    }

    /// Learns of rollbacks from before this schedule was made, by their ages, oldest first.
    pub fn recall_rollbacks(&mut self, ages_ms: impl Iterator<Item = u64>) {
        for age_ms in ages_ms {
            let at_ms = i128::from(self.now_ms) - i128::from(age_ms);
            self.count_rollback(at_ms, at_ms > self.interval_began_ms);
        }
    }

    /// What saves have taken so far.
    pub fn timings(&self) -> SaveTimings {
        self.timings
    }

    /// Takes in the job's size and speed. Call it regularly.
    pub fn observe(&mut self, now_ms: u64, mut load: Load) {
        if self.rollbacks_unsaved > 0 {
            // Workers that are still restoring their state have not reported its size.
            load.state_bytes = load.state_bytes.max(self.load.state_bytes);
            load.machine_bytes = load.machine_bytes.max(self.load.machine_bytes);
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
        // The blocks before a pause end just within the cap, so none is held back or recalled.
        let is_pause_due = self.cap_ms.zip(demand.cap_room_ms).is_some_and(|(cap_ms, room_ms)| {
            room_ms.saturating_sub(self.load.lag_ms) <= cap_ms - usable_ms(cap_ms)
                && self.should_pause()
        });
        self.is_due(now_ms)
            || (is_pause_due && self.pending.is_none() && now_ms >= self.retry_at_ms)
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

    /// Notes that a checkpoint begins, and returns whether the job is to pause for it, if it `may_pause`.
    pub fn begin(&mut self, now_ms: u64, may_pause: bool) -> bool {
        let is_paused = may_pause && self.should_pause();
        self.pending = Some(self.new_pending(now_ms, Some(is_paused)));
        self.latest_began_ms = now_ms;
        is_paused
    }

    /// Notes that some worker has yet to reach the pending checkpoint's order. A kernel may run
    /// for hours, so that wait uses up at most half of the timeout, and says nothing of what saves take.
    pub fn on_unreached(&mut self, now_ms: u64) {
        self.on_progress(now_ms);
        self.pending.iter_mut().for_each(|it| it.reached_ms = now_ms);
    }

    /// Notes that the pending checkpoint is getting on, which leaves it at least half of its timeout.
    pub fn on_progress(&mut self, now_ms: u64) {
        let from_ms = now_ms.saturating_sub(self.timeout_ms() / 2);
        self.pending.iter_mut().for_each(|it| it.waited_from_ms = it.waited_from_ms.max(from_ms));
    }

    /// Whether the pending checkpoint has had half of the time that it should take.
    pub fn is_half_over(&self, now_ms: u64) -> bool {
        self.pending.is_some_and(|it| now_ms >= it.reached_ms + self.duration_ms() / 2)
    }

    /// Whether the pending checkpoint has taken so long that it should be abandoned.
    pub fn is_overdue(&self, now_ms: u64) -> bool {
        self.pending.is_some_and(|it| now_ms.saturating_sub(it.waited_from_ms) > self.timeout_ms())
    }

    /// Notes that the log has a new saved checkpoint. `was_paused` says that no work followed it meanwhile.
    pub fn on_saved(&mut self, now_ms: u64, was_paused: bool) {
        (self.misses, self.rollbacks_unsaved) = (0, 0);
        let Some(Pending { began_ms, reached_ms, is_paused, held_ms, .. }) = self.pending.take()
        else {
            return;
        };
        let took_ms = now_ms.saturating_sub(began_ms);
        let cost_ms = self.meter.sample(took_ms).filter(|_| is_paused == Some(false));
        if let Some(is_paused) = is_paused {
            let (duration_ms, bytes) = (now_ms.saturating_sub(reached_ms), self.load.machine_bytes);
            self.timings.record(SaveTiming { is_paused, duration_ms, bytes, cost_ms });
        }
        // Time for which the job was held back is no part of the interval.
        let held_ms = if was_paused { took_ms } else { held_ms.min(took_ms) };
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

    /// Notes that the job has dropped its unsaved work, and any pending checkpoint. The interval starts afresh.
    pub fn on_restart(&mut self, now_ms: u64) {
        (self.now_ms, self.interval_began_ms) = (now_ms, now_ms.into());
        self.on_withdrawn();
    }

    /// Notes a restart that a failure has caused.
    pub fn on_rollback(&mut self, now_ms: u64) {
        self.on_restart(now_ms);
        self.count_rollback(now_ms.into(), true);
    }

    /// The present choice.
    pub fn policy(&self) -> Policy {
        Policy { interval_ms: self.interval_ms(), reason: self.reason() }
    }

    /// Whether a checkpoint has been timed, so that its cost is more than a guess.
    pub fn has_measured_cost(&self) -> bool {
        !self.timings.is_empty()
    }

    /// The share of the job's time that checkpoints are expected to take.
    pub fn cost_share(&self) -> f64 {
        let (cost_ms, interval_ms) = (self.cost_ms(), self.interval_ms() as f64);
        (cost_ms / if self.should_pause() { interval_ms + cost_ms } else { interval_ms }).min(1.0)
    }

    /// What the user's limit on lost work costs, if that is enough to tell them of.
    pub fn cost_warning(&self) -> Option<String> {
        let (cap_ms, share) = (self.cap_ms?, self.cost_share());
        let is_binding = self.fixed_ms.unwrap_or(self.optimum_ms()) > self.interval_ms();
        (is_binding && share > WARNING_COST_SHARE).then(|| {
            format!(
                "keeping lost work under {} {} about {:.0}% of this job's time, since it takes \
                 about {} to save a machine's {} MiB; allow more lost work, or set no limit",
                span(cap_ms),
                if self.has_measured_cost() { "costs" } else { "is expected to cost" },
                100.0 * share,
                span(self.duration_ms()),
                self.load.machine_bytes >> 20,
            )
        })
    }

    fn new_pending(&self, began_ms: u64, is_paused: Option<bool>) -> Pending {
        Pending { began_ms, waited_from_ms: began_ms, reached_ms: began_ms, is_paused, held_ms: 0 }
    }

    fn count_rollback(&mut self, at_ms: i128, is_unsaved: bool) {
        self.failures.on_rollback(at_ms);
        if is_unsaved {
            (self.interval_began_ms, self.rollbacks_unsaved) = (at_ms, self.rollbacks_unsaved + 1);
        }
    }

    /// Only a job with a cap is ever held back. Small costs are too noisy to compare.
    fn should_pause(&self) -> bool {
        self.cap_ms.is_some_and(|cap_ms| {
            let paused_ms = self.timings.paused_ms(&self.load);
            let pause_share = paused_ms as f64 / (cap_ms as f64 + paused_ms as f64);
            let beside_share = self.beside_cost_ms() / self.longest_ms(cap_ms) as f64;
            let is_dear = paused_ms > SAVE_FIXED_MS && beside_share > AFFORDABLE_SHARE;
            self.timings.beside_ms(&self.load) as f64 > BESIDE_CAP_SHARE_MAX * cap_ms as f64
                || (is_dear && pause_share <= TIE * beside_share)
        })
    }

    /// The present interval. A job that fails more often than the usual one must still gain ground.
    fn wait_ms(&self) -> u64 {
        self.interval_ms() >> self.rollbacks_unsaved.saturating_sub(1).min(16)
    }

    fn interval_ms(&self) -> u64 {
        let longest_ms = match self.cap_ms {
            Some(cap_ms) if self.should_pause() => cap_ms.max(INTERVAL_MIN_MS),
            Some(cap_ms) => self.longest_ms(cap_ms),
            None if self.fixed_ms.is_some() => u64::MAX,
            None => self.longest_ms(DEFAULT_LIMIT_MS).max(self.affordable_ms()),
        };
        let chosen_ms = || self.optimum_ms().min(self.wary_interval_ms()).max(INTERVAL_MIN_MS);
        self.fixed_ms.unwrap_or_else(chosen_ms).min(longest_ms)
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
        (self.cost_ms() / AFFORDABLE_SHARE) as u64
    }

    /// The interval that loses the least time to checkpoints and replay together.
    fn optimum_ms(&self) -> u64 {
        let (cost_ms, mtbf_ms) = (self.cost_ms(), self.mtbf_ms());
        ((2.0 * cost_ms * mtbf_ms).sqrt() - cost_ms).max(cost_ms) as u64
    }

    /// The longest interval at which saves beside the job keep a cap, or else follow each other.
    fn longest_ms(&self, cap_ms: u64) -> u64 {
        let fixed_ms = if self.timings.is_empty() { SAVE_FIXED_MS } else { 0 };
        let beside_ms = self.timings.beside_ms(&self.load) + self.load.lag_ms + fixed_ms;
        let share = |it| (it * beside_ms as f64) as u64;
        let margin_ms = (cap_ms / 12).clamp(share(MARGIN_SHARES.0), share(MARGIN_SHARES.1));
        let room_ms = usable_ms(cap_ms).saturating_sub(beside_ms + margin_ms);
        room_ms.max(beside_ms.min(cap_ms / 2)).max(INTERVAL_MIN_MS)
    }

    /// How long the next checkpoint should take.
    fn duration_ms(&self) -> u64 {
        match self.should_pause() {
            true => self.timings.paused_ms(&self.load),
            false => self.timings.beside_ms(&self.load) + self.load.lag_ms,
        }
    }

    /// It doubles with each miss, so that even a very slow disk gets a checkpoint in the end.
    fn timeout_ms(&self) -> u64 {
        self.duration_ms().saturating_mul(4).max(TIMEOUT_MIN_MS) << self.misses.min(4)
    }

    /// The progress that the next checkpoint should take from the job.
    fn cost_ms(&self) -> f64 {
        if self.should_pause() { self.duration_ms().max(1) as f64 } else { self.beside_cost_ms() }
    }

    fn beside_cost_ms(&self) -> f64 {
        let gib = self.load.state_bytes as f64 / f64::from(1 << 30);
        let least_ms =
            COST_FIXED_MS + gib * COST_CORE_MS_PER_GIB / f64::from(self.load.cores.max(1));
        let slowest_ms = SLOWNESS_MAX * (self.load.machine_bytes / ASSUMED_BYTES_PER_MS);
        let guess_ms = COST_GUESS_SHARE * self.timings.latest_ms(&self.load).min(slowest_ms) as f64;
        self.timings.cost_ms().unwrap_or(guess_ms).max(least_ms)
    }

    /// The mean time between the job's failures.
    fn mtbf_ms(&self) -> f64 {
        self.failures.mean_gap_ms(self.now_ms, self.load.machines)
    }

    fn reason(&self) -> String {
        let every = span(self.interval_ms());
        let cap_ms = self.cap_ms.unwrap_or(DEFAULT_LIMIT_MS);
        let (cap, takes) = (span(cap_ms), span(self.duration_ms()));
        let (cost, optimum) = (span(self.cost_ms() as u64), span(self.optimum_ms()));
        let basis = format!("a cost of {cost} and a failure every {}", span(self.mtbf_ms() as u64));
        if self.should_pause() {
            format!(
                "after every {every} of progress: the job is paused for each save, which takes \
                 {takes}, since that is the cheapest way to keep within the {cap} that a failure \
                 may undo; allow more, or use more machines"
            )
        } else if self.fixed_ms == Some(self.interval_ms()) {
            format!("every {every}, as the job asked")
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
                100.0 * AFFORDABLE_SHARE
            )
        } else {
            format!(
                "every {every}, so that a failure undoes at most {cap} when saving takes {takes} \
                 (Young/Daly gives {optimum} for {basis})"
            )
        }
    }
}

/// The part of a cap that the schedule plans with. The rest is for the log and the leader's turns.
fn usable_ms(cap_ms: u64) -> u64 {
    cap_ms - cap_ms / 40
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
