//! What every subcommand is given.

use std::fmt::Display;
use std::io::Write;

use serde::Serialize;
use stencil_model::Registry;

use crate::{Error, Program};

/// The settings and services that subcommands share.
pub(crate) struct Context {
    /// Whether standard output may hold only JSON, one object a line.
    pub json: bool,
    /// How to start another copy of this program.
    pub program: Program,
    /// The kernels that the embedding program added.
    pub kernels: Registry,
}

impl Context {
    /// Prints one result: `value` for scripts, or `text` for people.
    pub fn emit<T: Display>(&self, value: &impl Serialize, text: impl FnOnce() -> T) {
        if self.json {
            print_line(serde_json::to_string(value).expect("results have string keys"));
        } else {
            print_line(text());
        }
    }

    /// Tells the user something that is not a result.
    pub fn note(&self, text: impl Display) {
        let _ = writeln!(std::io::stderr(), "{text}");
    }

    pub(crate) fn report(&self, error: &Error) {
        self.note(format_args!("error: {error}"));
    }
}

/// Like `println!`, but ends the program quietly when the reader has gone, as `head` does.
pub(crate) fn print_line(line: impl Display) {
    /// What a shell reports for a process ended by SIGPIPE.
    const BROKEN_PIPE: i32 = 141;
    if writeln!(std::io::stdout(), "{line}").is_err() {
        std::process::exit(BROKEN_PIPE);
    }
}
