//! Decides whether the idle cores of a virtual machine stay awake or rest (`journal/resting-cores.md`).
//!
//! Either can lose time to the host. A host that caps a machine's CPU time counts its own work for
//! the network against the cap, and stalls a machine whose CPUs are all awake. A crowded host makes
//! a CPU that has slept queue for a real one. Both losses show as stolen time, so each worker tries
//! both ways, and keeps to the one under which less is stolen.

use std::time::{Duration, Instant};

/// Linux counts stolen time in ticks of 10 ms, so a shorter window would be mostly rounding.
const WINDOW: Duration = Duration::from_millis(300);
/// Cores rest only if that saves this share of their time. So on real hardware they never do.
const SAVING_MIN: f64 = 0.005;
/// What is left after each window of the estimate for the way that is not in use. As that fades,
/// the way gets another try, and the worse it was the later that comes.
const FADING: f64 = 0.97;

#[derive(Default)]
pub struct RestChoice {
    should_rest: bool,
    /// The share of time that is stolen under the present way, and under the other.
    present: f64,
    other: f64,
    /// When the window began, and how much had been stolen from an average CPU by then.
    window: Option<(Instant, Duration)>,
}

impl RestChoice {
    /// Drops the window, since a worker with no job learns nothing.
    pub fn look_away(&mut self) {
        self.window = None;
    }

    /// Says whether idle cores should rest. `stolen` reads the time stolen from an average CPU so far.
    pub fn on_look(&mut self, now: Instant, stolen: impl Fn() -> Duration) -> bool {
        let (began, before) = *self.window.get_or_insert_with(|| (now, stolen()));
        if now - began >= WINDOW {
            let after = stolen();
            let share = after.saturating_sub(before).div_duration_f64(now - began);
            let cost = share + if self.should_rest { SAVING_MIN } else { 0.0 };
            (self.present, self.other) = (self.present.midpoint(cost), self.other * FADING);
            if self.other < self.present && (self.should_rest || self.present > SAVING_MIN) {
                (self.present, self.other) = (self.other, self.present);
                self.should_rest = !self.should_rest;
            }
            self.window = Some((now, after));
        }
        self.should_rest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of a minute for which cores rest on each of these hosts in turn, which steal the
    /// first share while cores are awake, and the second while they rest.
    fn resting_shares<const N: usize>(hosts: [(f64, f64); N]) -> [f64; N] {
        let (mut choice, mut now) = (RestChoice::default(), Instant::now());
        let (mut stolen, mut is_resting) = (Duration::ZERO, false);
        let interval = Duration::from_millis(40);
        hosts.map(|(awake, resting)| {
            let look = |_: &u32| {
                now += interval;
                stolen += interval.mul_f64(if is_resting { resting } else { awake });
                is_resting = choice.on_look(now, || stolen);
                is_resting
            };
            (0..1500).filter(look).count() as f64 / 1500.0
        })
    }

    #[test]
    fn cores_never_rest_where_nothing_is_stolen() {
        assert_eq!(resting_shares([(0.0, 0.0), (0.004, 0.0)]), [0.0, 0.0]);
    }

    #[test]
    fn the_choice_follows_a_host_that_changes() {
        let (capped, crowded, dedicated) = ((0.021, 0.003), (0.07, 0.15), (0.0, 0.0));
        let shares = resting_shares([capped, crowded, capped, dedicated]);
        assert!(shares[0] > 0.9 && shares[2] > 0.55, "{shares:?}");
        assert!(shares[1] < 0.1 && shares[3] < 0.3, "{shares:?}");
    }
}
