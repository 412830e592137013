//! Lets halos for one worker share a packet (`journal/one-policy.md`).
//!
//! A packet costs CPU at both ends, but a late halo idles a core. So a link is held back only while
//! more halos are likely to join it, and only for a part of the time that its halos can spare.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use stencil_net::Link;

use super::links::Unflushed;

/// However much slack a partition has, its halos wait no longer than this.
const WAIT_MAX: Duration = Duration::from_millis(2);

/// How long halos may wait, out of their partition's slack. The rest is for the network.
pub fn wait_allowed(slack: Duration, is_tight: bool) -> Duration {
    WAIT_MAX.min(if is_tight { slack / 3 } else { slack * 2 / 3 })
}

/// The links that are held back, and the decision when to let them go.
pub struct HeldLinks {
    pub coalescer: Coalescer,
    links: FxHashMap<SocketAddr, Arc<Link>>,
}

impl HeldLinks {
    pub fn new(cores: usize) -> Self {
        Self { coalescer: Coalescer::new(cores), links: FxHashMap::default() }
    }

    /// A core's task has ended, having pushed frames to `links` that must leave by `due`.
    pub fn on_ended(
        &mut self,
        core: usize,
        due: Instant,
        links: impl Iterator<Item = (SocketAddr, Arc<Link>)>,
        unflushed: &mut Unflushed,
    ) {
        let addresses = links.map(|(address, link)| {
            // Around a rollback, two links can have one address.
            let other = self.links.insert(address, link.clone());
            other.filter(|other| !Arc::ptr_eq(other, &link)).inspect(|other| unflushed.add(other));
            address
        });
        self.coalescer.on_ended(core, due, addresses);
    }

    /// Adds the links whose halos should wait no longer, while `ready` tasks wait for a core.
    pub fn release(&mut self, now: Instant, ready: usize, unflushed: &mut Unflushed) {
        let links = self.coalescer.release(now, ready).filter_map(|it| self.links.remove(&it));
        links.for_each(|link| unflushed.add(&link));
    }
}

pub struct Coalescer {
    /// One for each core.
    running: Vec<Running>,
    held: Vec<Held>,
}

/// Aligned so that each core writes to its own cache line.
#[derive(Clone, Default)]
#[repr(align(64))]
struct Running {
    /// When the task should end, if there is one and it has run before.
    ends: Option<Instant>,
    /// The workers to which it will send then.
    to: Vec<SocketAddr>,
}

/// A link with frames that are not flushed.
struct Held {
    address: SocketAddr,
    /// When they must leave.
    due: Instant,
}

impl Running {
    /// Whether the task should end before `due`. One that is overdue by more than the wait that is
    /// left may run on for any time.
    fn ends_before(&self, due: Instant, now: Instant) -> bool {
        self.ends.is_some_and(|ends| now < due && ends <= due && ends + (due - now) >= now)
    }
}

impl Coalescer {
    pub fn new(cores: usize) -> Self {
        Self { running: vec![Running::default(); cores], held: Vec::new() }
    }

    /// A core has begun a task that should end at `ends`, and then send to `to`.
    pub fn on_started(
        &mut self,
        core: usize,
        ends: Option<Instant>,
        to: impl Iterator<Item = SocketAddr>,
    ) {
        self.running[core].ends = ends;
        self.running[core].to.extend(to);
    }

    /// A core's task has ended, having pushed frames for `to` that must leave by `due`.
    pub fn on_ended(&mut self, core: usize, due: Instant, to: impl Iterator<Item = SocketAddr>) {
        self.running[core].ends = None;
        self.running[core].to.clear();
        for address in to {
            match self.held.iter_mut().find(|held| held.address == address) {
                Some(held) => held.due = due.min(held.due),
                None => self.held.push(Held { address, due }),
            }
        }
    }

    /// Takes the links that should be flushed now, while `ready` tasks wait for a core. Each of the
    /// others waits for a running task to end, after which this must be called again.
    ///
    /// More halos are likely if that task sends to the link, or if every core has a further task
    /// waiting. In that case the worker also has work to do while the peer's answer is delayed.
    pub fn release(&mut self, now: Instant, ready: usize) -> impl Iterator<Item = SocketAddr> {
        let (running, has_backlog) = (&self.running, ready >= self.running.len());
        let should_leave = move |held: &mut Held| {
            !running.iter().any(|task| {
                task.ends_before(held.due, now) && (has_backlog || task.to.contains(&held.address))
            })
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

    /// Whether a halo for peer 1 that may wait 1 ms leaves at once, while the other of two cores
    /// runs a task for `other` that should take `other_us` more, and `ready` tasks wait.
    fn leaves_at_once(other: u16, other_us: Option<u64>, ready: usize) -> bool {
        let (mut coalescer, now) = (Coalescer::new(2), Instant::now());
        let ends = other_us.map(|us| now + Duration::from_micros(us));
        coalescer.on_started(1, ends, once(peer(other)));
        coalescer.on_ended(0, now + Duration::from_millis(1), once(peer(1)));
        let at_once = coalescer.release(now, ready).eq([peer(1)]);
        coalescer.on_ended(1, now, std::iter::empty());
        let later = coalescer.release(now, ready).count();
        assert_eq!(later, usize::from(!at_once), "it leaves exactly once");
        at_once
    }

    #[test]
    fn a_halo_waits_only_for_company_that_is_known_to_be_near() {
        assert!(!leaves_at_once(1, Some(500), 0));
        assert!(leaves_at_once(2, Some(500), 0));
        assert!(leaves_at_once(1, Some(1500), 0));
        assert!(leaves_at_once(1, None, 0));
    }

    #[test]
    fn with_a_backlog_a_halo_waits_for_any_task_that_ends_in_time() {
        assert!(leaves_at_once(2, Some(500), 1));
        assert!(!leaves_at_once(2, Some(500), 2));
        assert!(leaves_at_once(2, Some(1500), 2));
    }
}
