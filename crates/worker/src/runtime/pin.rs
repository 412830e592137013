//! Ties a core's thread to one CPU, on a machine that its workers fill (`journal/latency.md`).

use rustix::thread::{CpuSet, gettid, sched_setaffinity};

/// With every CPU busy, whatever carries halos through the system has to displace a task. At equal
/// priority it waits out a time slice first, which is longer than a halo can spare.
const NICENESS: i32 = 10;

/// Pins the calling thread, and makes it give way to others. If that is refused, it is only slower.
pub fn pin(cpu: usize) {
    let (mut only, thread) = (CpuSet::new(), Some(gettid()));
    only.set(cpu);
    let pinned = sched_setaffinity(thread, &only)
        .and_then(|()| rustix::process::getpriority_process(thread))
        .and_then(|before| rustix::process::setpriority_process(thread, before + NICENESS));
    if let Err(error) = pinned {
        tracing::warn!(cpu, %error, "cannot pin a core's thread");
    }
}
