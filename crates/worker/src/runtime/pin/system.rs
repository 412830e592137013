//! What Linux is asked, and told, about how threads are scheduled.

use std::io;
use std::time::Duration;

use procfs::{CurrentSI, KernelStats};
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_setaffinity};

use super::starvation::Usage;

/// The lowest priority there is.
const NICENESS: i32 = 19;
/// A running thread cannot be displaced during its slice. This is the shortest that Linux allows;
/// before 6.12 it is ignored.
const SLICE: Duration = Duration::from_micros(100);

/// Lets any other thread displace the calling one at once.
#[allow(unsafe_code)]
pub fn give_way() -> io::Result<()> {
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

/// How many CPUs the machine has, including those that this process may not use.
#[allow(unsafe_code)]
pub fn cpus_online() -> u32 {
    // SAFETY: the call takes no pointer, and changes nothing.
    unsafe { libc::sysconf(libc::_SC_NPROCESSORS_ONLN) }.try_into().unwrap_or(0)
}

/// How long the host has kept an average CPU of this virtual machine waiting, since it started.
pub fn stolen_time() -> Duration {
    let of = |stats: KernelStats| stats.total.steal_duration()?.checked_div(cpus_online());
    KernelStats::current().ok().and_then(of).unwrap_or_default()
}

/// Keeps a thread and its processes on these CPUs.
pub fn confine(thread: Pid, cpus: &CpuSet) -> io::Result<()> {
    Ok(family(thread).try_for_each(|process| sched_setaffinity(Some(process), cpus))?)
}

/// What a thread and its processes have had of the CPU.
pub fn usage(thread: Pid) -> Usage {
    family(thread).fold(Usage::default(), |sum, process| {
        let counts = read(process, "schedstat");
        let [ran_ns, waited_ns] = [0, 1].map(|it| counts.split(' ').nth(it)?.parse().ok());
        Usage {
            ran: sum.ran + Duration::from_nanos(ran_ns.unwrap_or(0)),
            waited: sum.waited + Duration::from_nanos(waited_ns.unwrap_or(0)),
            // Where Linux keeps no count, a thread must not look as if it never ran.
            wants_cpu: sum.wants_cpu || ran_ns > Some(0) && read(process, "stat").contains(") R "),
        }
    })
}

/// A thread, and the processes that it started to run its Python kernels.
fn family(thread: Pid) -> impl Iterator<Item = Pid> {
    let children = read(thread, "children");
    let children = children.split(' ').filter_map(|id| Pid::from_raw(id.parse().ok()?));
    std::iter::once(thread).chain(children.collect::<Vec<_>>())
}

fn read(thread: Pid, file: &str) -> String {
    let id = thread.as_raw_pid();
    std::fs::read_to_string(format!("/proc/{id}/task/{id}/{file}")).unwrap_or_default()
}

/// Linux often shares the CPUs between sessions first, so that a thread's niceness counts only
/// within its own.
pub struct Session {
    /// `None` if its priority is not ours to change.
    is_low: Option<bool>,
}

impl Session {
    /// Makes this process a session of its own.
    pub fn start() -> Self {
        Self { is_low: rustix::process::setsid().ok().map(|_| false) }
    }

    /// Call it again later: Linux allows a whole machine ten such changes a second.
    pub fn set_low(&mut self, low: bool) {
        if self.is_low == Some(!low) {
            let niceness = if low { NICENESS } else { 0 };
            match std::fs::write("/proc/self/autogroup", niceness.to_string()) {
                Ok(()) => self.is_low = Some(low),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(_) => self.is_low = None,
            }
        }
    }
}
