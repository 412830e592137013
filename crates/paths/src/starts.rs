//! The dynamic programs that are starting. A signal may end them before they can report.

use std::path::{Path, PathBuf};
use std::vec::Drain;

use procfs::process::Process;

use crate::wire::Notice;

#[derive(Default)]
pub(crate) struct Starts(Vec<PathBuf>);

impl Starts {
    pub fn add(&mut self, program: &Path) {
        self.0.push(program.into());
    }

    pub fn on_notice(&mut self, notice: Notice<'_>) {
        if let Notice::Started(program) | Notice::NotStarted(program) = notice
            && let Some(at) = self.0.iter().position(|it| it == program)
        {
            self.0.swap_remove(at);
        }
    }

    /// Those that have yet to report, and now never may.
    pub fn on_signal(&mut self) -> Drain<'_, PathBuf> {
        self.0.drain(..)
    }
}

/// Whether a signal has ended this process, or waits to be delivered to it. It blocks all while it
/// tells of a start, so that news can come after the sender's.
pub(crate) fn is_signalled(pid: u32) -> bool {
    let status = Process::new(pid.cast_signed()).and_then(|it| it.status());
    status.map_or(true, |it| it.sigpnd | it.shdpnd != 0 || it.state.starts_with(['Z', 'X']))
}
