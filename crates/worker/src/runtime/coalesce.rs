//! Lets halos for one worker share a packet (`journal/latency.md`).
//!
//! A packet costs CPU at both ends, but a late halo idles a core. So a link is held back only while
//! a running task is about to add to it, and only for a part of the time that its halos can spare.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// Halos may wait for this share of their partition's slack. The rest is for the network.
const SLACK_DIVISOR: u32 = 3;
/// Between short tasks a system call costs more than a wait, so on one core halos may always wait
/// this long. On many, the call holds up just one of them and the wait all, so they share it.
const PATIENCE_MIN: Duration = Duration::from_micros(50);
/// However long tasks are, waiting beyond this saves nothing worth having.
const PATIENCE_MAX: Duration = Duration::from_millis(2);

pub struct Coalescer {
    /// For each core, when its task should end, and to whom it will send then.
    running: Vec<(Option<Instant>, Vec<SocketAddr>)>,
    /// Links with frames that are not flushed, and when those must leave.
    held: Vec<(SocketAddr, Instant)>,
}

impl Coalescer {
    pub fn new(cores: usize) -> Self {
        Self { running: vec![Default::default(); cores], held: Vec::new() }
    }

    pub fn on_started(
        &mut self,
        core: usize,
        ends: Option<Instant>,
        to: impl Iterator<Item = SocketAddr>,
    ) {
        self.running[core].0 = ends;
        self.running[core].1.extend(to);
    }

    /// A core's task has ended, having pushed frames for `to` that have `slack` to spare.
    pub fn on_ended(
        &mut self,
        core: usize,
        now: Instant,
        slack: Duration,
        to: impl Iterator<Item = SocketAddr>,
    ) {
        self.running[core].1.clear();
        let least = PATIENCE_MIN / self.running.len() as u32;
        let due = now + (least + slack / SLACK_DIVISOR).min(PATIENCE_MAX);
        for address in to {
            match self.held.iter_mut().find(|(held, _)| *held == address) {
                Some((_, earlier)) => *earlier = due.min(*earlier),
                None => self.held.push((address, due)),
            }
        }
    }

    /// Takes the links that should be flushed now. Each of the others has a running task that will
    /// end, after which this must be called again.
    pub fn release(&mut self, now: Instant) -> impl Iterator<Item = SocketAddr> {
        let running = &self.running;
        let should_leave = move |&mut (address, due): &mut (SocketAddr, Instant)| {
            // A task that is overdue by more than the wait that is left may run on for any time.
            let in_time = |ends: Instant| now < due && ends <= due && ends + (due - now) >= now;
            !running.iter().any(|(ends, to)| ends.is_some_and(in_time) && to.contains(&address))
        };
        self.held.extract_if(.., should_leave).map(|(address, _)| address)
    }
}

#[cfg(test)]
mod tests {
    use std::iter::once;

    use super::*;

    fn peer(port: u16) -> SocketAddr {
        ([127, 0, 0, 1], port).into()
    }

    /// Whether a halo for peer 1 with 3 ms of slack leaves at once, while another core runs a task
    /// for `other` that should take `other_us` more.
    fn leaves_at_once(other: u16, other_us: Option<u64>) -> bool {
        let (mut coalescer, now) = (Coalescer::new(2), Instant::now());
        let ends = other_us.map(|us| now + Duration::from_micros(us));
        coalescer.on_started(1, ends, once(peer(other)));
        coalescer.on_ended(0, now, Duration::from_millis(3), once(peer(1)));
        let at_once = coalescer.release(now).eq([peer(1)]);
        coalescer.on_ended(1, now, Duration::ZERO, std::iter::empty());
        assert_eq!(coalescer.release(now).count(), usize::from(!at_once), "it leaves exactly once");
        at_once
    }

    #[test]
    fn a_halo_waits_only_for_company_that_is_known_to_be_near() {
        assert!(!leaves_at_once(1, Some(500)));
        assert!(leaves_at_once(2, Some(500)));
        assert!(leaves_at_once(1, Some(1500)));
        assert!(leaves_at_once(1, None));
    }
}
