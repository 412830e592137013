//! What can go wrong, and how to fix it.

use std::path::PathBuf;

use crate::Address;

/// Why a log could not be opened. The folder is left as it was.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum OpenError {
    #[error("list 1, 3 or 5 distinct controllers, not {0:?}")]
    ControllerCount(Vec<Address>),
    #[error("this controller's address, {0}, must be in the list of controllers, spelled alike")]
    NotListed(Address),
    #[error("{0} is in use by another controller; stop that one, or choose another folder")]
    InUse(PathBuf),
    #[error("{0} belongs to another cluster; use that cluster's access file, or an empty folder")]
    OtherCluster(PathBuf),
    #[error(
        "{dir} belongs to the controller at {address}; listen there, or use an empty folder and \
         replace that controller"
    )]
    OtherAddress { dir: PathBuf, address: Address },
    #[error(
        "{dir} has format {found}, and this program reads formats 1 to {known}; run the release \
         that wrote it, or export its jobs with that one and start a new cluster"
    )]
    OtherFormat { dir: PathBuf, found: u32, known: u32 },
    #[error(
        "{0} was written by another build of this release, which stores other types; run that \
         build, or export its jobs with it and start a new cluster"
    )]
    OtherLayout(PathBuf),
    #[error("{0} holds no log; choose the folder of a controller that was part of the cluster")]
    NoLog(PathBuf),
    #[error(
        "{dir} is damaged ({reason}); use another controller's log, or if there is none, start on \
         an empty folder and resume the jobs from their exports"
    )]
    Damaged { dir: PathBuf, reason: String },
    #[error("cannot use {dir}: {source}")]
    Io { dir: PathBuf, source: std::io::Error },
}

/// Why a command was refused. It will never be applied, nor will any later one of its term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum ProposeError {
    #[error("this controller does not lead in that term; ask the leader")]
    NotLeading,
    #[error("a command of {0} bytes is too large for the log; split it")]
    TooLarge(usize),
    #[error("too many commands await their commit; check the controllers' disks and network")]
    Backlog,
}

/// Why a controller was not replaced. Trying again is always safe.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum ReplaceError {
    #[error("this controller does not lead, or no longer does; ask the leader")]
    NotLeading,
    #[error("no voting controller has the address {0}; see the status for the list")]
    UnknownMember(Address),
    #[error("{0} already votes; choose a new address")]
    AlreadyMember(Address),
    #[error("no controller answers at {0}; start it there first, with an empty folder")]
    Unreachable(Address),
    #[error(
        "the controller at {0} has a cluster of its own; stop it, and start it with --join on an \
         empty folder"
    )]
    OtherCluster(Address),
    #[error("the controller at {0} is still copying the log; try again")]
    CatchingUp(Address),
}

/// A reason for a member to stop for good, or for a connection to end.
pub(crate) type Fault = Box<dyn std::error::Error + Send + Sync>;
