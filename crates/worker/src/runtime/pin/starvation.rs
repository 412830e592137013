//! Decides when a pinned core is starved, and when to try its CPU again.

use std::time::{Duration, Instant};

/// A core that wants its CPU, and gets less than one part in this many, is starved.
const SHARE_DIVISOR: u32 = 5;
/// Each try of a CPU that is still taken stalls the job, so the time between them doubles.
const FREEDOM_FIRST: Duration = Duration::from_millis(500);
const FREEDOM_MAX: Duration = Duration::from_secs(30);
/// A core that has not had its share for this long is resting, and not just between tasks.
const REST: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, Default)]
pub struct Usage {
    /// CPU time so far.
    pub ran: Duration,
    /// The time so far for which it was ready and had to wait. Linux adds each wait when it ends.
    pub waited: Duration,
    /// Whether it is running or ready to.
    pub wants_cpu: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Change {
    Free,
    Pin,
}

#[derive(Default)]
pub struct Starvation {
    previous: Option<(Instant, Usage)>,
    /// When it was last freed, and for how long.
    freed: Option<(Instant, Duration)>,
    is_free: bool,
    /// When it last had its share.
    worked: Option<Instant>,
}

impl Starvation {
    fn is_working(&self, now: Instant) -> bool {
        self.worked.is_some_and(|worked| now < worked + REST)
    }

    /// The next look starts afresh: the time until then says nothing of its share.
    pub fn look_away(&mut self) {
        self.previous = None;
    }

    pub fn on_look(&mut self, now: Instant, usage: Usage) -> Option<Change> {
        let (then, before) = self.previous.replace((now, usage))?;
        if self.is_free {
            self.is_free = self.freed.is_some_and(|(at, length)| now < at + length);
            return (!self.is_free).then_some(Change::Pin);
        }
        // The count falls when one of its processes ends.
        let ran = usage.ran.checked_sub(before.ran)?;
        if ran >= (now - then) / SHARE_DIVISOR {
            self.worked = Some(now);
            return None;
        }
        // A core whose job stutters may be awake at both looks, and have slept in between.
        let has_waited = ran.is_zero() || usage.waited > before.waited + (now - then) / 2;
        self.is_free = before.wants_cpu && usage.wants_cpu && has_waited;
        self.is_free.then(|| {
            let recent = self.freed.filter(|&(at, length)| now < at + 2 * length);
            let length = recent.map_or(FREEDOM_FIRST, |(_, length)| FREEDOM_MAX.min(2 * length));
            self.freed = Some((now, length));
            Change::Free
        })
    }
}

/// Whether the whole process should have the lowest priority. Only a working core shows when that
/// starves it, so while all rest, as in a restore, the other threads would starve unseen.
pub fn should_give_way<'a>(
    mut cores: impl Iterator<Item = &'a Starvation> + Clone,
    now: Instant,
) -> bool {
    cores.clone().any(|core| core.is_working(now)) && !cores.any(|core| core.is_free)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The changes, by tenth of a second, for a core that gets this much of each.
    fn changes(wants_cpu: bool, ran_ms: impl Fn(u64) -> u64) -> Vec<(u64, Change)> {
        let (mut starvation, start, mut ran) =
            (Starvation::default(), Instant::now(), Duration::ZERO);
        let look = |tenth| {
            ran += Duration::from_millis(ran_ms(tenth));
            let now = start + Duration::from_millis(100 * tenth);
            let waited = (now - start).saturating_sub(ran) * u32::from(wants_cpu);
            Some((tenth, starvation.on_look(now, Usage { ran, waited, wants_cpu })?))
        };
        (0..60).filter_map(look).collect()
    }

    #[test]
    fn a_busy_core_and_an_idle_one_stay_pinned() {
        assert_eq!(changes(true, |_| 60), []);
        assert_eq!(changes(false, |_| 0), []);
    }

    #[test]
    fn a_starved_core_stays_away_longer_each_time_until_its_cpu_has_been_calm() {
        use Change::{Free, Pin};
        let starved = |tenth| if tenth < 10 || tenth == 50 { 1 } else { 100 };
        let expected = [(1, Free), (6, Pin), (7, Free), (17, Pin), (50, Free), (55, Pin)];
        assert_eq!(changes(true, starved), expected);
    }

    #[test]
    fn a_core_that_sleeps_between_two_looks_is_not_starved() {
        let (mut starvation, start) = (Starvation::default(), Instant::now());
        for count in 0..10 {
            let [now, ran, waited] = [40, 5, 1].map(|ms| Duration::from_millis(ms * count));
            let usage = Usage { ran, waited, wants_cpu: true };
            assert_eq!(starvation.on_look(start + now, usage), None);
        }
    }

    #[test]
    fn the_time_between_jobs_starves_no_core() {
        let (mut starvation, now) = (Starvation::default(), Instant::now());
        let usage = Usage { wants_cpu: true, ..Usage::default() };
        starvation.on_look(now, usage);
        starvation.look_away();
        assert_eq!(starvation.on_look(now + REST, usage), None);
        assert_eq!(starvation.on_look(now + 2 * REST, usage), Some(Change::Free));
    }

    #[test]
    fn the_process_gives_way_only_while_a_core_works_and_none_is_starved() {
        let (mut cores, mut now) = (<[Starvation; 2]>::default(), Instant::now());
        let mut ran = Duration::ZERO;
        let mut after = |tenths, first_ran_ms, second_wants_cpu| {
            for _ in 0..tenths {
                now += Duration::from_millis(100);
                ran += Duration::from_millis(first_ran_ms);
                cores[0].on_look(now, Usage { ran, ..Usage::default() });
                cores[1].on_look(now, Usage { wants_cpu: second_wants_cpu, ..Usage::default() });
            }
            should_give_way(cores.iter(), now)
        };
        assert!(!after(10, 0, false), "it has yet to work");
        assert!(after(1, 60, false));
        assert!(after(2, 0, false), "it is between tasks");
        assert!(!after(3, 0, false), "it rests");
        assert!(!after(2, 60, true), "the other is starved");
    }
}
