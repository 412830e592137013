//! Ties a core's thread to one CPU and makes it give way, on a machine that its workers fill
//! (`journal/giving-way.md`).
//!
//! With every CPU busy, whatever carries halos through the system has to displace a task. Left to
//! itself, Linux makes it wait for the next tick, which is longer than a halo can spare.

use std::io;
use std::time::Duration;

use rustix::thread::{CpuSet, sched_setaffinity};

/// The lowest priority there is.
const NICENESS: i32 = 19;
/// A running thread cannot be displaced during its slice. This is the shortest that Linux allows;
/// before 6.12 it is ignored.
const SLICE: Duration = Duration::from_micros(100);

/// Pins the calling thread, and makes it give way to others. If that is refused, it is only slower.
pub fn pin(cpu: usize) {
    let mut only = CpuSet::new();
    only.set(cpu);
    if let Err(error) = sched_setaffinity(None, &only).map_err(Into::into).and_then(|()| defer()) {
        tracing::warn!(cpu, %error, "cannot pin a core's thread");
    }
}

/// Where Linux shares the CPUs between login sessions first, a thread's niceness counts only within
/// its session. So the process starts a session of its own, and lowers that.
pub fn lower_session() {
    let lowered = rustix::process::setsid()
        .map_err(Into::into)
        .and_then(|_| std::fs::write("/proc/self/autogroup", NICENESS.to_string()));
    if let Err(error) = lowered {
        tracing::debug!(%error, "cannot lower the session's priority");
    }
}

#[allow(unsafe_code)]
fn defer() -> io::Result<()> {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: 0,
        sched_nice: NICENESS,
        sched_priority: 0,
        sched_runtime: SLICE.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the call only reads `attributes`, which states its own size.
    let outcome = unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    if outcome == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
