//! Ties each core's thread to one CPU, if the node has as many CPUs as cores. If those are most of the
//! machine's CPUs, it also makes the cores give way (`journal/one-policy.md`).
//!
//! With every CPU busy, whatever carries halos through the system has to displace a task. Left to
//! itself, Linux makes it wait for the next tick, which is longer than a halo can spare. But a core
//! that gives way to everything is starved by any busy program, so a watching thread then lets it use
//! the other CPUs.

mod rest;
mod starvation;
pub mod system;

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::Pid;
use rustix::thread::{CpuSet, gettid, sched_getaffinity};

use self::rest::RestChoice;
use self::starvation::{Change, Starvation, should_give_way};

const WATCH_INTERVAL: Duration = Duration::from_millis(40);

/// The pinned threads of this process.
pub struct Pins {
    /// The CPUs that the process was given.
    allowed: CpuSet,
    /// Whether those are most of the machine's. Its network's threads are then tied to the same ones,
    /// even if a batch system has reserved a few.
    gives_way: bool,
    pinned: Mutex<Vec<Pinned>>,
}

struct Pinned {
    thread: Pid,
    cpu: usize,
    starvation: Starvation,
}

impl Pins {
    pub fn new() -> Arc<Self> {
        let allowed = sched_getaffinity(None).unwrap_or_default();
        Arc::new(Self {
            allowed,
            gives_way: is_most_of(allowed.count(), system::cpus_online()),
            pinned: Mutex::default(),
        })
    }

    /// Pins the calling thread. If that is refused, it is only slower.
    pub fn pin(&self, cpu: usize) {
        let thread = gettid();
        let give_way = |()| if self.gives_way { system::give_way() } else { Ok(()) };
        match system::confine(thread, &only(cpu)).and_then(give_way) {
            Ok(()) => {
                self.pinned.lock().push(Pinned { thread, cpu, starvation: Starvation::default() });
            }
            Err(error) => tracing::warn!(cpu, %error, "cannot pin a core's thread"),
        }
    }

    /// Keeps the session's priority low while the cores work, unless another program starves one.
    /// Cores with no job have nothing to be starved of, and are not looked at. It also tells `set_resting`
    /// whether idle cores should rest.
    pub fn watch(&self, has_job: impl Fn() -> bool, set_resting: impl Fn(bool)) -> ! {
        let (mut session, mut rest) = (system::Session::start(), RestChoice::default());
        loop {
            match self.gives_way && has_job() {
                true => set_resting(rest.on_look(Instant::now(), system::stolen_time)),
                false => rest.look_away(),
            }
            let mut pinned = self.pinned.lock();
            match has_job() {
                true => pinned.iter_mut().for_each(|pinned| self.look_at(pinned)),
                false => pinned.iter_mut().for_each(|pinned| pinned.starvation.look_away()),
            }
            let cores = pinned.iter().map(|pinned| &pinned.starvation);
            session.set_low(self.gives_way && should_give_way(cores, Instant::now()));
            drop(pinned);
            std::thread::sleep(WATCH_INTERVAL);
        }
    }

    fn look_at(&self, Pinned { thread, cpu, starvation }: &mut Pinned) {
        let mut cpus = self.allowed;
        match starvation.on_look(Instant::now(), system::usage(*thread)) {
            None => return,
            Some(Change::Pin) => cpus = only(*cpu),
            Some(Change::Free) => {
                tracing::info!(
                    cpu,
                    "another program is busy on a core's CPU, so the core leaves it"
                );
                cpus.unset(*cpu);
            }
        }
        // It fails only if there is no other CPU.
        let _ = system::confine(*thread, &cpus);
    }
}

fn is_most_of(cpus: u32, online: u32) -> bool {
    4 * cpus >= 3 * online
}

fn only(cpu: usize) -> CpuSet {
    let mut only = CpuSet::new();
    only.set(cpu);
    only
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_node_gives_way_beside_reserved_cpus_but_not_beside_other_nodes() {
        for (cpus, online, gives_way) in [(8, 8, true), (7, 8, true), (60, 64, true), (4, 8, false)]
        {
            assert_eq!(super::is_most_of(cpus, online), gives_way, "{cpus} of {online}");
        }
    }
}
