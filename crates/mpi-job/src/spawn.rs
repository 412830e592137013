//! Starts ranks' processes, and waits for those that were killed.
//!
//! One thread does both. A rank must not be the child of a core's thread, which would pin it to
//! that core's CPU. And a process has gone before a later one can take over its rings.
#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};
use std::sync::{LazyLock, mpsc};

use rustix::process::{Signal, getpid, getppid, set_parent_process_death_signal};
use rustix::thread::{sched_getaffinity, sched_setaffinity};

type Work = Box<dyn FnOnce() + Send>;

static THREAD: LazyLock<mpsc::Sender<Work>> = LazyLock::new(|| {
    let (sender, receiver) = mpsc::channel::<Work>();
    std::thread::spawn(move || {
        _ = sched_getaffinity(Some(getpid())).and_then(|cpus| sched_setaffinity(None, &cpus));
        receiver.into_iter().for_each(|work| work());
    });
    sender
});

/// Starts a process that dies with this one, and has each of `descriptors` under the given number.
pub fn spawn(mut command: Command, descriptors: [(BorrowedFd<'_>, RawFd); 2]) -> io::Result<Child> {
    // These copies lie above all the given numbers, so that placing one closes no other.
    let above = descriptors.iter().map(|&(_, number)| number + 1).max().unwrap_or(0);
    let copy = |(own, number)| Ok((rustix::io::fcntl_dupfd_cloexec(own, above)?, number));
    let copies = descriptors.into_iter().map(copy).collect::<io::Result<Vec<_>>>()?;
    let parent = getpid();
    let set_up = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        if getppid() != Some(parent) {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        for (copy, number) in &copies {
            // SAFETY: whatever this closes would have been closed by the exec.
            if unsafe { libc::dup2(copy.as_raw_fd(), *number) } < 0 {
                return Err(io::Error::last_os_error());
            }
        }
        Ok(())
    };
    // SAFETY: `set_up` makes only system calls, and allocates nothing.
    unsafe { command.pre_exec(set_up) };
    after_kills(move || command.spawn())
}

/// Pads a command's environment, which lies above its stack. Arrays on the stack are then aligned
/// alike under every worker, and libraries that order their sums by that give the same bits.
pub fn align_stack(command: &mut Command) {
    const NAME: &str = "STENCIL_MPI_PADDING";
    const ALIGNMENT: usize = 256;
    let mut all = BTreeMap::from_iter(std::env::vars_os().map(|it| (it.0, Some(it.1.len()))));
    all.extend(command.get_envs().map(|(name, value)| (name.into(), value.map(|it| it.len()))));
    all.retain(|_, it| it.is_some());
    // Linux rounds the strings and the pointers to 16 bytes apart, so the count must be even.
    let names = Vec::from_iter((all.len() % 2..2).map(|it| format!("{NAME}_{it}")));
    all.extend(names.iter().map(|it| (it.into(), Some(0))));
    let extra = "=\0".len() + size_of::<usize>();
    let bytes: usize = all.iter().map(|(name, len)| name.len() + len.unwrap_or(0) + extra).sum();
    command.envs(names.iter().map(|it| (it, "")));
    command.env(&names[0], "-".repeat(bytes.next_multiple_of(ALIGNMENT) - bytes));
}

/// Does `work` once all the processes that have been killed are gone.
pub fn after_kills<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let (sender, receiver) = mpsc::channel();
    _ = THREAD.send(Box::new(move || _ = sender.send(work())));
    receiver.recv().expect("the thread lasts as long as the process")
}

/// Kills a process, without waiting for its memory to be freed.
pub fn kill(mut child: Child) {
    _ = child.kill();
    _ = THREAD.send(Box::new(move || _ = child.wait()));
}

/// How many CPUs the ranks may use.
pub fn cpus() -> usize {
    sched_getaffinity(Some(getpid())).map_or(1, |cpus| cpus.count() as usize)
}
