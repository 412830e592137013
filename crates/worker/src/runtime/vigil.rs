//! How long an idle core stays awake (`journal/small-tasks.md`, `journal/giving-way.md`).
//!
//! Sleeping is dear: the core wakes tens of microseconds late, and whoever wakes it pays too. Staying
//! awake is free only while no other thread wants the CPU, so that is what the length adapts to.
//!
//! A core with a CPU of its own has more to go by. A virtual CPU that often sleeps loses its place
//! on the host, and then takes milliseconds to wake, for whoever needs it. So a core that has time to
//! spare stays awake. One that is nearly always busy leaves its few idle moments to the system.

use std::time::{Duration, Instant};

const LENGTH_MAX: Duration = Duration::from_millis(4);
const LENGTH_STEP: Duration = Duration::from_micros(20);
/// How often the CPU is offered to others.
const OFFER_INTERVAL: Duration = Duration::from_micros(20);
/// An offer that takes this long was taken.
const OFFER_TAKEN: Duration = Duration::from_micros(10);

/// A core has time to spare if it was idle for more than one part in this many
const SPARE_DIVISOR: u32 = 9;
/// over this long.
const SPARE_WINDOW: Duration = Duration::from_millis(500);
/// How long it then stays awake, whoever else wants the CPU.
const ALERT_LENGTH: Duration = Duration::from_millis(100);
/// Partitions with this much slack lose nothing by a late wake.
const SLACK_AMPLE: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mood {
    Adaptive,
    Alert,
    Relaxed,
}

/// One core's waits.
pub struct Vigil {
    mood: Mood,
    length: Duration,
    began: Instant,
    offered: Instant,
    /// When the present window opened, and the task time since.
    window: (Instant, Duration),
}

impl Vigil {
    pub fn new() -> Self {
        let now = Instant::now();
        let window = (now, Duration::ZERO);
        Self { mood: Mood::Adaptive, length: LENGTH_STEP, began: now, offered: now, window }
    }

    /// Takes each task of a core that has a CPU of its own.
    pub fn on_task_ended(&mut self, now: Instant, elapsed: Duration, slack: Duration) {
        let (opened, busy) = (self.window.0, self.window.1 + elapsed);
        self.window.1 = busy;
        let length = now - opened;
        if length >= SPARE_WINDOW {
            self.window = (now, Duration::ZERO);
            self.mood = if length.saturating_sub(busy) > length / SPARE_DIVISOR {
                Mood::Alert
            } else if slack >= SLACK_AMPLE {
                Mood::Relaxed
            } else {
                Mood::Adaptive
            };
        }
    }

    pub fn begin(&mut self, now: Instant) {
        (self.began, self.offered) = (now, now);
    }

    /// Whether the core should stay awake a little longer.
    pub fn goes_on(&mut self, now: Instant) -> bool {
        match self.mood {
            Mood::Relaxed => false,
            Mood::Alert => {
                self.offer(now);
                if now - self.began >= ALERT_LENGTH {
                    self.mood = Mood::Adaptive;
                }
                true
            }
            Mood::Adaptive if now - self.began >= self.length => {
                self.length = (self.length * 5 / 4 + LENGTH_STEP).min(LENGTH_MAX);
                false
            }
            Mood::Adaptive => {
                let was_taken = self.offer(now);
                if was_taken {
                    self.length /= 4;
                }
                !was_taken
            }
        }
    }

    /// Offers the CPU to others, if that is due. Returns whether one took it.
    fn offer(&mut self, now: Instant) -> bool {
        if now - self.offered < OFFER_INTERVAL {
            return false;
        }
        std::thread::yield_now();
        self.offered = Instant::now();
        self.offered - now >= OFFER_TAKEN
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A core that ran a task of `task_ms` every 20 ms for a second, and the time after.
    fn after_tasks(task_ms: u64, slack_ms: u64) -> (Vigil, Instant) {
        let (mut vigil, ms) = (Vigil::new(), Duration::from_millis);
        let mut now = vigil.began;
        for _ in 0..50 {
            now += ms(20);
            vigil.on_task_ended(now, ms(task_ms), ms(slack_ms));
        }
        vigil.begin(now);
        (vigil, now)
    }

    #[test]
    fn a_core_with_time_to_spare_stays_awake_until_its_job_stops() {
        let (mut vigil, now) = after_tasks(15, 3);
        assert!(vigil.goes_on(now + ALERT_LENGTH / 2));
        vigil.goes_on(now + ALERT_LENGTH);
        assert!(!vigil.goes_on(now + ALERT_LENGTH));
    }

    #[test]
    fn a_busy_core_sleeps_at_once_only_if_its_partitions_can_wait() {
        for (slack_ms, stays_awake) in [(3, false), (0, true)] {
            let (mut vigil, now) = after_tasks(19, slack_ms);
            assert_eq!(vigil.goes_on(now), stays_awake);
        }
    }
}
