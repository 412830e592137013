//! Why a command ends badly, and the exit code that says so.

use std::fmt::Display;

pub use stencil_client::Exit;

/// The result of a command.
pub type Result<T> = std::result::Result<T, Error>;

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
        Self { exit: error.exit(), message: error.to_string() }
    }
}
