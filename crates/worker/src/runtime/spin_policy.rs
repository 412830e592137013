//! How long an idle core stays awake (`journal/one-policy.md`).
//!
//! A core that sleeps wakes tens of microseconds late, and whoever wakes it pays too. Staying awake is
//! free only while no other thread wants the CPU. So an idle core yields now and then, and shortens
//! its waits if another thread takes the CPU.
//!
//! On a virtual machine a sleeping CPU can take milliseconds to wake. So pinned cores stay awake
//! while a late halo would hold the job up, and sleep at once while it would not. But where staying
//! awake is what loses time to the host, all cores [rest](super::pin).

use std::time::{Duration, Instant};

const LENGTH_MAX: Duration = Duration::from_millis(4);
const LENGTH_STEP: Duration = Duration::from_micros(20);
/// How often the CPU is offered to others.
const OFFER_INTERVAL: Duration = Duration::from_micros(20);
/// An offer that takes this long was taken.
const OFFER_TAKEN: Duration = Duration::from_micros(10);
/// How long cores stay awake after a task of a tight partition, whoever else wants the CPU.
const ALERT: Duration = Duration::from_millis(20);
/// A resting core still waits this long, so that jobs of short tasks do not sleep between them.
const LENGTH_RESTING: Duration = Duration::from_micros(100);
/// Partitions with this much slack lose nothing by a late wake, so their cores leave the CPU idle.
const SLACK_AMPLE: Duration = Duration::from_millis(1);

/// One core's waits.
pub struct SpinPolicy {
    length: Duration,
    began: Instant,
    offered: Instant,
    alert_until: Option<Instant>,
    is_relaxed: bool,
}

impl SpinPolicy {
    pub fn new() -> Self {
        Self {
            length: LENGTH_STEP,
            began: Instant::now(),
            offered: Instant::now(),
            alert_until: None,
            is_relaxed: false,
        }
    }

    pub fn on_task_ended(&mut self, slack: Duration) {
        self.is_relaxed = slack >= SLACK_AMPLE;
    }

    pub fn begin(&mut self, now: Instant, tight_task_ended: Option<Instant>) {
        self.alert_until = tight_task_ended.map(|ended| ended + ALERT);
        (self.began, self.offered) = (now, now);
    }

    /// Whether the core should stay awake a little longer.
    pub fn goes_on(&mut self, now: Instant, is_resting: bool) -> bool {
        if is_resting && !crate::rule(1) && now - self.began >= LENGTH_RESTING {
            return false;
        }
        let is_alert = self.alert_until.is_some_and(|until| now < until)
            || (crate::rule(1) && now - self.began < ALERT);
        if !is_alert && self.is_relaxed {
            return false;
        }
        if !is_alert && now - self.began >= self.length {
            self.length = (self.length * 5 / 4 + LENGTH_STEP).min(LENGTH_MAX);
            return false;
        }
        if now - self.offered >= OFFER_INTERVAL && !crate::rule(2) {
            std::thread::yield_now();
            self.offered = Instant::now();
            if !is_alert && self.offered - now >= OFFER_TAKEN {
                self.length /= 4;
                return false;
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_core_with_slack_sleeps_at_once_unless_a_tight_partition_has_just_run() {
        let (mut spin_policy, now) = (SpinPolicy::new(), Instant::now());
        spin_policy.begin(now, None);
        assert!(spin_policy.goes_on(now, false));
        spin_policy.on_task_ended(SLACK_AMPLE);
        assert!(!spin_policy.goes_on(now, false));
        spin_policy.begin(now, Some(now));
        assert!(spin_policy.goes_on(now + ALERT / 2, false));
        assert!(!spin_policy.goes_on(now + ALERT, false));
    }

    #[test]
    fn a_resting_core_soon_sleeps_even_after_a_tight_partition() {
        let (mut spin_policy, now) = (SpinPolicy::new(), Instant::now());
        spin_policy.begin(now, Some(now));
        assert!(spin_policy.goes_on(now, true));
        assert!(!spin_policy.goes_on(now + LENGTH_RESTING, true));
    }
}
