//! What a call can fail with.

use std::path::PathBuf;

use stencil_model::{Failure, ModelError};
use stencil_protocol::client::{Refusal, RetryKey};

/// The result of any call in this crate.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The call does not fit what the job has declared. It changed nothing.
    #[error(transparent)]
    Invalid(#[from] ModelError),
    /// The call is not allowed here. It changed nothing.
    #[error(transparent)]
    Misuse(#[from] Misuse),
    /// The access file cannot be used.
    #[error(transparent)]
    Access(#[from] stencil_net::AccessError),
    /// The list of controllers cannot be used.
    #[error("cannot read {path}: {why}; name the folder that `stencil up --cluster` was given")]
    Folder {
        /// The file that should hold the list.
        path: PathBuf,
        /// What is wrong with it.
        why: String,
    },
    /// The controllers belong to another cluster, or run another release.
    #[error("{0}")]
    Misconfigured(String),
    /// The job failed.
    #[error(transparent)]
    Failed(#[from] Failure),
    /// Someone cancelled the job.
    #[error("the job was cancelled")]
    Cancelled,
    /// The request was not applied, and never will be.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// No controller answered, so the request was never applied.
    #[error("no controller answers: {0}")]
    Unreachable(String),
    /// The request may or may not have been applied.
    #[error("the outcome is unknown ({why}); it is safe to try again under the key {key}")]
    Unknown {
        /// Repeat the request with [`Key::Again`](crate::Key::Again) of this.
        key: RetryKey,
        /// The last thing that went wrong.
        why: String,
    },
    /// The job finished, but nobody saw its submitted driver exit.
    #[error(
        "the job finished, but its driver was killed or cut off before it exited; `stencil logs` shows how far it got"
    )]
    ScriptMissing,
    /// The [`Interrupt`](crate::Interrupt) hook asked to stop waiting.
    #[error("interrupted")]
    Interrupted,
    /// The cluster said something that it never should.
    #[error("the cluster broke its protocol: {0}; please report this")]
    Protocol(String),
    /// The operating system would not give the client a thread.
    #[error("cannot start the client's background thread: {0}")]
    Thread(std::io::Error),
}

/// A command's or driver's exit codes other than 0, which scripts rely on.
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

impl Error {
    /// What a command that ends with this error exits with.
    pub fn exit(&self) -> Exit {
        match self {
            Self::Failed(Failure::DoesNotFit(_)) => Exit::Refused,
            Self::Failed(_) | Self::Cancelled | Self::Protocol(_) | Self::Thread(_) => Exit::Failed,
            Self::Invalid(_) | Self::Misuse(_) => Exit::BadInput,
            Self::Access(_) | Self::Folder { .. } | Self::Misconfigured(_) => Exit::BadInput,
            Self::Refused(_) | Self::Unreachable(_) => Exit::Refused,
            Self::Unknown { .. } | Self::ScriptMissing => Exit::Unknown,
            Self::Interrupted => Exit::Interrupted,
        }
    }
}

/// A mistake in how a driver calls its job.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Misuse {
    #[error("this {0} belongs to another job; make one on this job")]
    ForeignHandle(&'static str),
    #[error("no kernel called `{name}` is built in; use one of [{}], or ship its code", known.join(", "))]
    UnknownKernel { name: String, known: Vec<String> },
    #[error(
        "cannot {0} inside a repeat loop or a branch, which the workers run without the driver; do it afterwards. \
         A loop ends with `until` or `break_if`, and stays open if Python's `break` leaves it"
    )]
    InsideLoop(&'static str),
    #[error(
        "`{0}` is a scratch field, whose contents end with each iteration, and this iteration is not certain to have overwritten it wherever it is read; give it to a launch as an output, out(field) or out(padded(field)), first, or declare it as an ordinary field"
    )]
    ScratchIsUndefined(String),
    #[error(
        "`{kernel}` is given `{first}` and `{second}`, whose grids leave out different tiles as land; give the grids one mask and one `ghosts`, or pass data between them with a regridder"
    )]
    UnlikeDomains { kernel: String, first: String, second: String },
    #[error(
        "`{0}` cannot go through this grid, because its tiles of land are in the job for another grid, and would count as neighbours; send it through a graph of the grid's partitions"
    )]
    NeighboursOnLand(String),
    #[error("there is no repeat loop to end; begin one first")]
    NoLoop,
    #[error("a repeat loop runs at least once; give it a limit of one round or more")]
    NoRounds,
    #[error("this loop has ended, so nothing can break from it")]
    ScopeHasEnded,
    #[error(
        "this {0} was made in a branch, or after a break in a loop, so the workers may never make it; make a variable before the branch or loop, and set that inside it"
    )]
    MayBeSkipped(&'static str),
    #[error("a history can hold at most {most} values, not {0}", most = stencil_model::Record::LIMIT_MAX)]
    HistoryTooLong(u32),
    #[error(
        "{count} values were recorded, and all but the first {limit} were dropped; give `record` a higher limit"
    )]
    HistoryIsFull { count: u64, limit: usize },
    #[error("the mask has {given} entries, but the grid has {tiles} tiles; give one for each tile")]
    MaskSize { given: usize, tiles: u64 },
    #[error(
        "{what} takes {bytes} bytes, and one statement can carry {}; split it, or let a kernel make or load it",
        crate::STATEMENT_BYTES_MAX
    )]
    TooLarge { what: String, bytes: u64 },
    #[error(
        "the job's libraries and captured data would take over {} MiB, which a new worker could not be sent; put data in a field or a shared file, or export the job and resume it to drop the libraries that it no longer uses",
        crate::CODE_BYTES_MAX >> 20
    )]
    TooMuchCode,
    #[error("a job has one resumable loop; declare the state of its longest loop only")]
    SecondResumableLoop,
    #[error("a restart point belongs in a resumable loop; begin one first")]
    NoResumableLoop,
    #[error("cannot resume from {folder}: {why}")]
    CannotResume { folder: String, why: String },
    #[error("this driver has finished or left its job; open another")]
    Closed,
}
