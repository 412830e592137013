//! Why a command ends badly, and the exit code that says so.

use std::fmt::Display;

/// The result of a command.
pub type Result<T> = std::result::Result<T, Error>;

/// The exit codes other than 0, which scripts rely on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// The job failed, or the work could not be done.
    Failed = 1,
    /// The command line, a file or a folder is wrong. Nothing has changed.
    BadInput = 2,
    /// The cluster did not apply the request, and never will.
    Refused = 3,
    /// The request may or may not have been applied. It is safe to repeat under its key.
    Unknown = 4,
    /// The user pressed Ctrl-C.
    Interrupted = 130,
}

/// What went wrong and what to do next, with its exit code.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    /// The exit code.
    pub exit: Exit,
    /// The text for the user.
    pub message: String,
}

impl Error {
    /// See [`Exit::Failed`].
    pub fn failed(message: impl Display) -> Self {
        Self { exit: Exit::Failed, message: message.to_string() }
    }

    /// See [`Exit::BadInput`].
    pub fn bad_input(message: impl Display) -> Self {
        Self { exit: Exit::BadInput, message: message.to_string() }
    }

    /// See [`Exit::Refused`].
    pub fn refused(message: impl Display) -> Self {
        Self { exit: Exit::Refused, message: message.to_string() }
    }

    /// See [`Exit::Unknown`].
    pub fn unknown(message: impl Display) -> Self {
        Self { exit: Exit::Unknown, message: message.to_string() }
    }
}

impl From<stencil_net::AccessError> for Error {
    fn from(error: stencil_net::AccessError) -> Self {
        Self::bad_input(error)
    }
}

impl From<stencil_client::Error> for Error {
    fn from(error: stencil_client::Error) -> Self {
        let others = [Exit::BadInput, Exit::Refused, Exit::Unknown, Exit::Interrupted];
        let exit = others.into_iter().find(|exit| *exit as u8 == error.exit_code());
        Self { exit: exit.unwrap_or(Exit::Failed), message: error.to_string() }
    }
}
