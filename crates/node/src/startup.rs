//! The environment with which every process that runs a user's code begins.

use std::io;
use std::os::unix::process::parent_id;
use std::process::Command;

use procfs::process::Process;

/// Prepares the start of a worker or a driver.
pub fn prepare(command: &mut Command) -> io::Result<()> {
    // Strings then hash alike in each run of a driver, and in the hosts of its kernels.
    command.env("PYTHONHASHSEED", "0");
    stencil_paths::preload(command)
}

/// The same, for one that this node starts.
pub(crate) fn prepare_on_node(command: &mut Command) -> io::Result<()> {
    if ignores_termination() {
        // `crates/paths/library/termination.c` reads this. The last is 0, which stands for any sender
        // outside a container.
        let parent_of = |pid: &i32| Some(Process::new(*pid).ok()?.stat().ok()?.ppid);
        let above = std::iter::successors(Some(parent_id() as i32), parent_of);
        command.env("STENCIL_DEAF_TO", Vec::from_iter(above.map(|it| it.to_string())).join(","));
    }
    prepare(command)
}

/// Whether this process was started with SIGTERM ignored, as the Slurm script starts nodes.
pub fn ignores_termination() -> bool {
    let status = Process::myself().and_then(|it| it.status());
    status.is_ok_and(|it| it.sigign & (1 << (libc::SIGTERM - 1)) != 0)
}
