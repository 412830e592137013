//! Lets halos for one worker share a packet (`journal/latency.md`).
//!
//! A packet costs CPU at both ends, but a late halo idles a core. So a link is held back only while
//! a running task is about to add to it, and only for a part of the time that its halos can spare.
//! Every rule for when halos leave is here.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use stencil_protocol::Tick;

/// Between short tasks a system call costs more than a wait, so on one core halos may always wait
/// this long. On many, the call holds up just one of them and the wait all, so they share it.
const TIMEOUT_MIN: Duration = Duration::from_micros(50);
/// However long tasks are, waiting beyond this saves nothing worth having.
const TIMEOUT_MAX: Duration = Duration::from_millis(2);
/// A lone core holds halos for this host behind tasks up to this long (`journal/small-tasks.md`).
const BATCHED_TASK_MAX: Duration = Duration::from_millis(4);
/// After a task this brief, one of many cores sends its halos at once. It then holds no other task
/// up while it sends, and halos that come meanwhile share the next packet (`journal/small-tasks.md`).
const BRIEF_TASK_MAX: Duration = Duration::from_micros(50);
/// With fewer, too few halos come meanwhile.
const MANY_CORES: usize = 6;

/// Whether a task's halos leave as it ends, without waiting even for the [`Coalescer`]'s lock.
pub fn sends_at_once(cores: usize, task: Duration) -> bool {
    cores >= MANY_CORES && task < BRIEF_TASK_MAX
}

/// How long halos may wait, out of their partition's slack. The rest is for the network.
pub fn timeout(slack: Duration, is_tight: bool) -> Duration {
    if is_tight { slack / 3 } else { slack * 2 / 3 }
}

pub struct Coalescer {
    /// One for each core.
    running: Vec<Running>,
    held: Vec<Held>,
}

#[derive(Clone, Default)]
struct Running {
    tick: Tick,
    /// When the task should end.
    ends: Option<Instant>,
    /// To whom it will send then.
    to: Vec<SocketAddr>,
}

/// A link with frames that are not flushed.
struct Held {
    address: SocketAddr,
    /// The step of the task that sent the first of them.
    tick: Tick,
    /// When they must leave.
    due: Instant,
}

impl Held {
    /// Whether the task is about to add to the link.
    fn awaits(&self, task: &Running, now: Instant) -> bool {
        let due = self.due;
        // A task that is overdue by more than the wait that is left may run on for any time.
        let in_time = |ends: Instant| now < due && ends <= due && ends + (due - now) >= now;
        task.ends.is_some_and(in_time) && task.to.contains(&self.address)
    }

    /// Over the loopback there is no latency to hide, only CPU to save. So a worker's only core first
    /// runs all of a step's tasks that send, and then makes one packet for each peer.
    fn is_batched_with(&self, task: &Running, now: Instant) -> bool {
        self.address.ip().is_loopback()
            && task.tick == self.tick
            && !task.to.is_empty()
            && task.ends.is_some_and(|ends| ends <= now + BATCHED_TASK_MAX)
    }
}

impl Coalescer {
    pub fn new(cores: usize) -> Self {
        Self { running: vec![Running::default(); cores], held: Vec::new() }
    }

    /// A core has begun a task that should take `forecast`, and then send to `to`.
    pub fn on_started(
        &mut self,
        core: usize,
        now: Instant,
        tick: Tick,
        forecast: Option<Duration>,
        to: impl Iterator<Item = SocketAddr>,
    ) {
        if forecast.is_some_and(|length| sends_at_once(self.running.len(), length)) {
            return;
        }
        let task = &mut self.running[core];
        (task.tick, task.ends) = (tick, forecast.map(|length| now + length));
        task.to.extend(to);
    }

    /// A core's task has ended, having pushed frames for `to` that may wait for `timeout`.
    pub fn on_ended(
        &mut self,
        core: usize,
        now: Instant,
        timeout: Duration,
        to: impl Iterator<Item = SocketAddr>,
    ) {
        // Testing first keeps the line in every core's cache.
        if !self.running[core].to.is_empty() {
            self.running[core].to.clear();
        }
        let least = TIMEOUT_MIN / self.running.len() as u32;
        let due = now + (least + timeout).min(TIMEOUT_MAX);
        for address in to {
            match self.held.iter_mut().find(|held| held.address == address) {
                Some(held) => held.due = due.min(held.due),
                None => self.held.push(Held { address, tick: self.running[core].tick, due }),
            }
        }
    }

    /// Takes the links that should be flushed now. Each of the others has a running task that will
    /// end, after which this must be called again.
    pub fn release(&mut self, now: Instant) -> impl Iterator<Item = SocketAddr> {
        let running = &self.running[..];
        let should_leave = move |held: &mut Held| match running {
            [only] if held.is_batched_with(only, now) => false,
            _ => !running.iter().any(|task| held.awaits(task, now)),
        };
        self.held.extract_if(.., should_leave).map(|held| held.address)
    }
}

#[cfg(test)]
mod tests {
    use std::iter::once;

    use super::*;

    fn peer(port: u16) -> SocketAddr {
        ([127, 0, 0, 1], port).into()
    }

    /// Whether a halo for peer 1 that may wait 1 ms leaves at once, while another core runs a task
    /// for `other` that should take `other_us` more.
    fn leaves_at_once(other: u16, other_us: Option<u64>) -> bool {
        let (mut coalescer, now) = (Coalescer::new(2), Instant::now());
        let forecast = other_us.map(Duration::from_micros);
        coalescer.on_started(1, now, Tick::default(), forecast, once(peer(other)));
        coalescer.on_ended(0, now, Duration::from_millis(1), once(peer(1)));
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
