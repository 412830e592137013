//! The programs that a task has started. Each must load the library, and must end with the task.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use procfs::process::{Process, Stat};
use rustix::process::{Pid, Signal, kill_process};

/// `ctypes.util.find_library` runs this. It is static, and reads only the system's own files.
const LIBRARY_FINDER: &str = "ldconfig";

#[derive(Default)]
pub struct Programs {
    /// Those that have been started, and have not reported.
    silent: Vec<PathBuf>,
    is_static_allowed: bool,
    /// The processes that may still run, with the times of their starts, since ids are reused.
    processes: BTreeMap<i32, u64>,
}

fn status_if_running(pid: i32) -> Option<Stat> {
    Process::new(pid).ok()?.stat().ok().filter(|it| !matches!(it.state, 'Z' | 'X'))
}

impl Programs {
    pub fn expect(&mut self, program: &Path) {
        if program.file_stem().is_none_or(|name| name != LIBRARY_FINDER) {
            self.silent.push(program.into());
        }
    }

    pub fn hear(&mut self, program: &Path) {
        if let Some(at) = self.silent.iter().position(|it| it == program) {
            self.silent.swap_remove(at);
        }
    }

    pub fn add(&mut self, pid: u32) {
        self.processes.extend(status_if_running(pid as i32).map(|it| (it.pid, it.starttime)));
    }

    /// The task has declared the paths that its programs use.
    pub fn allow_static(&mut self) {
        self.is_static_allowed = true;
    }

    pub fn any_is_running(&mut self) -> bool {
        let is_running =
            |pid, began| status_if_running(pid).is_some_and(|it| it.starttime == began);
        self.processes.retain(|&pid, began| is_running(pid, *began));
        !self.processes.is_empty()
    }

    /// Says why the task is refused, if it is. What still runs is killed, since it could otherwise
    /// change files while the mended job uses them.
    pub fn finish(mut self) -> Option<String> {
        self.any_is_running();
        let running = self.processes.keys().rev().find_map(|&pid| status_if_running(pid));
        for pid in self.processes.into_keys().filter_map(Pid::from_raw) {
            _ = kill_process(pid, Signal::KILL);
        }
        if let Some(Stat { comm, .. }) = running {
            return Some(format!(
                "it leaves the program `{comm}` running, whose work would then belong to no task; \
                 wait for it in the kernel, or start it in the driver"
            ));
        }
        let program = self.silent.pop().filter(|_| !self.is_static_allowed)?;
        Some(format!(
            "it starts `{}`, which does not report the files that it uses, as a statically linked \
             program cannot; call `stencil.uses(paths)` in a Python kernel before it starts the \
             program, or link that dynamically",
            program.display()
        ))
    }
}
