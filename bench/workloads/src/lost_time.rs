//! Where a benchmark's core-time went.

use serde::Serialize;
use stencil_client::protocol::CoreTime;

/// Shares of the core-time that a job held, which add up to one.
#[derive(Clone, Debug, Default, Serialize)]
pub struct LostTime {
    /// The whole, in core-seconds.
    pub core_s: f64,
    /// The time that tasks declared. It alone is not lost.
    pub declared: f64,
    /// Task time beyond that: arithmetic, cutting halos, and whatever the system took meanwhile.
    pub beyond_declared: f64,
    /// Stalls after failures, and replay.
    pub recovery: f64,
    /// Workers held in reserve.
    pub spares: f64,
    /// With no work granted.
    pub control: f64,
    /// Idle because the busiest worker had more task time.
    pub imbalance: f64,
    /// The slowdown while one was in flight.
    pub checkpoints_and_moves: f64,
    /// Waiting for halos and reductions, and sending and receiving them.
    pub network: f64,
}

impl LostTime {
    pub(crate) fn new(time: CoreTime, declared_us: f64) -> Self {
        // The reference run holds no cores.
        if time.total() == 0 {
            return Self::default();
        }
        let share = |us: f64| us / time.total() as f64;
        // The account only estimates how much task time a save or a replay has added. Where that
        // leaves less than the tasks declared, it has taken too much.
        let missing = (declared_us - time.tasks as f64).max(0.0);
        let from_saves = missing.min(time.checkpoints_and_moves as f64);
        let from_replays = (missing - from_saves).min(time.recovery as f64);
        Self {
            core_s: time.total() as f64 / 1e6,
            declared: share(declared_us),
            beyond_declared: share(time.tasks as f64 - declared_us + from_saves + from_replays),
            recovery: share(time.recovery as f64 - from_replays),
            spares: share(time.spares as f64),
            control: share(time.control as f64),
            imbalance: share(time.imbalance as f64),
            checkpoints_and_moves: share(time.checkpoints_and_moves as f64 - from_saves),
            network: share(time.network as f64),
        }
    }
}

impl std::fmt::Display for LostTime {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let mut losses = [
            (self.beyond_declared, "longer tasks"),
            (self.recovery, "recovery"),
            (self.spares, "spares"),
            (self.control, "no grant"),
            (self.imbalance, "imbalance"),
            (self.checkpoints_and_moves, "checkpoints and moves"),
            (self.network, "waiting"),
        ];
        losses.sort_by(|a, b| b.0.total_cmp(&a.0));
        let shown = losses.iter().filter(|loss| loss.0 >= 0.0005);
        let shown: Vec<_> = shown.map(|(share, to)| format!("{:.1}% {to}", share * 1e2)).collect();
        f.write_str(&shown.join(", "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn declared_time_that_the_account_has_blamed_on_a_checkpoint_is_not_lost() {
        let time =
            CoreTime { tasks: 700, checkpoints_and_moves: 200, network: 100, ..<_>::default() };
        let lost = LostTime::new(time, 750.0);
        assert_eq!((lost.beyond_declared, lost.checkpoints_and_moves), (0.0, 0.15));
        assert_eq!((lost.declared, lost.network), (0.75, 0.1));
    }
}
