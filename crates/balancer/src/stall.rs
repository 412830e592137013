//! Prices the time for which a patch stops the job, by the rate of the job's earlier patches.

use stencil_protocol::ASSUMED_BYTES_PER_MS;

use crate::Situation;
use crate::plan::is_quick;
use crate::window::Window;

/// The rate at which a machine is assumed to send or receive partitions. Unlike a checkpoint, a
/// transfer has the network and the cores to itself.
pub(crate) const ASSUMED_TRANSFER_BYTES_PER_MS: f64 = 2.0 * ASSUMED_BYTES_PER_MS as f64;
/// That assumption counts for as much as one measured transfer of this size.
const ASSUMPTION_BYTES: f64 = 32e6;
/// A stall beyond what this rate explains is put down to something else, such as a pause of the driver.
const TRANSFER_BYTES_PER_MS_MIN: f64 = 10e3;
/// A job starts again to avoid a transfer that would take at least this long,
const RESTART_TRANSFER_MS_MIN: f64 = 750.0;
/// and this many times as long as it has run. The second is for a slow network, where transfers have
/// taken twice their forecast. A job's second start is also quicker than its first.
const RESTART_ADVANTAGE_MIN: [f64; 2] = [1.5, 0.6];

/// How a patch is carried out, and the time that is lost to it.
#[derive(Clone, Copy)]
pub(crate) struct Stall {
    pub ms: f64,
    /// The bytes by which that was priced.
    pub bytes: f64,
    /// Whether the job starts again, so that no state is sent.
    pub restarts: bool,
}

impl Stall {
    /// Whether it is a transfer too short to start again for.
    pub fn is_brief(self) -> bool {
        !self.restarts && self.ms <= RESTART_TRANSFER_MS_MIN
    }

    /// Starting again, if the job can. That loses the time that it takes to get as far again, which is
    /// more than the job has run if its iterations have slowed, as they do on a slow network.
    pub fn of_restart(recent: &Window, now: &Situation) -> Option<Self> {
        let replay_ms = now.iterations as f64 * recent.iteration_ms();
        now.age_ms.map(|age_ms| Self { ms: age_ms.max(replay_ms), bytes: 0.0, restarts: true })
    }
}

/// Learns the rate of transfers. It fits the stalls of past patches to their bytes by least squares,
/// so small patches, whose stalls are lost in the noise, count for next to nothing.
#[derive(Default)]
pub(crate) struct Transfers {
    /// Sums over those patches: of the bytes squared, and of the bytes times the stall.
    squares: f64,
    products: f64,
    timed: Option<Timed>,
}

/// A transfer that is being timed.
struct Timed {
    bytes: f64,
    /// The iteration in which the patch before it took effect.
    previous: u64,
    /// When the last commit before the transfer was seen, and its count of iterations.
    before: (f64, u64),
    /// The same for the first commit after it.
    after: Option<(f64, u64)>,
}

impl Transfers {
    /// The quicker way to make a patch in which one machine or rank would send or receive `bytes`.
    pub fn stall(&self, bytes: f64, recent: &Window, now: &Situation) -> Stall {
        let assumed = ASSUMPTION_BYTES.powi(2);
        let ms_per_byte =
            (self.products + assumed / ASSUMED_TRANSFER_BYTES_PER_MS) / (self.squares + assumed);
        // Partitions must first come to the same place, as they already have in a pause.
        let ms =
            bytes * ms_per_byte + if now.is_paused { 0.0 } else { recent.iteration_ms() / 2.0 };
        let advantage = RESTART_ADVANTAGE_MIN[usize::from(!is_quick(now.round_trip_ms))];
        let is_quicker = |it: &Stall| ms > RESTART_TRANSFER_MS_MIN.max(advantage * it.ms);
        let restart = Stall::of_restart(recent, now).filter(is_quicker);
        restart.unwrap_or(Stall { ms, bytes, restarts: false })
    }

    /// Begins to time a patch that has just been advised, unless it reads from the stores.
    pub fn on_patch(&mut self, bytes: f64, now: &Situation) {
        let before = (now.time_ms, now.iterations);
        let timed = Timed { bytes, previous: now.placed_at, before, after: None };
        self.timed = Some(timed).filter(|_| !now.is_paused);
    }

    /// Gives up timing a patch, because a rollback has come between.
    pub fn on_rollback(&mut self) {
        self.timed = None;
    }

    /// Notes the commits on either side of the patch.
    pub fn poll(&mut self, now: &Situation) {
        let Some(timed) = &mut self.timed else { return };
        if now.placed_at != timed.previous && now.iterations > now.placed_at {
            timed.after.get_or_insert((now.time_ms, now.iterations));
        } else if now.iterations > timed.before.1 {
            timed.before = (now.time_ms, now.iterations);
        }
    }

    /// Takes a window. The first after a patch shows how long the iterations between those two commits
    /// would have taken with no transfer. A patch that has not been logged by then never will be.
    pub fn on_window(&mut self, window: &Window) {
        let Some(Timed { bytes, before, after: Some(after), .. }) = self.timed.take() else {
            return;
        };
        let iterations = after.1.saturating_sub(before.1) as f64;
        let stall_ms = after.0 - before.0 - iterations * window.period_ms();
        self.squares += bytes * bytes;
        self.products += bytes * stall_ms.clamp(0.0, bytes / TRANSFER_BYTES_PER_MS_MIN);
    }
}
