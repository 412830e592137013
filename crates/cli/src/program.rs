//! How to start another copy of this program.

use std::ffi::OsString;
use std::process::Command;

/// The words that come before a subcommand, such as `stencil` or `python -m stencil`.
#[derive(Clone, Debug)]
pub struct Program(Vec<OsString>);

impl Program {
    /// An executable and its first arguments.
    ///
    /// # Panics
    /// If there are no words.
    pub fn new(words: impl IntoIterator<Item = impl Into<OsString>>) -> Self {
        let words: Vec<OsString> = words.into_iter().map(Into::into).collect();
        assert!(!words.is_empty(), "a program needs an executable");
        Self(words)
    }

    /// The running executable.
    pub fn current() -> Self {
        Self::new([std::env::current_exe().unwrap_or_else(|_| "stencil".into())])
    }

    pub(crate) fn words(&self) -> &[OsString] {
        &self.0
    }

    /// A command that lacks only its subcommand and options.
    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.0[0]);
        command.args(&self.0[1..]);
        command
    }
}
