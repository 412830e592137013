//! Why a rank cannot go on, in words from which the command takes its exit code.

use std::io;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use stencil_forensics::{faults, tripwire};
use stencil_model::KernelError;

const CODE_MARK: &str = " failed with exit code ";

/// What has stopped a rank.
#[derive(Clone, Debug)]
pub struct Failure {
    pub message: String,
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// It would happen again.
    Program,
    /// The rank's image does not suit this machine.
    UnlikeMachine,
    /// Its process was killed from outside.
    Killed,
    /// The same, and probably for lack of memory.
    OutOfMemory,
}

impl Failure {
    /// That of a rank whose process has ended. `why` is what the rank said, if anything.
    pub fn of_exit(rank: u32, status: ExitStatus, why: Option<&str>, last_lines: &str) -> Self {
        let (code, cause, default) = match (status.signal(), status.code().unwrap_or(0)) {
            (None, 0) => (1, Cause::Program, "it ended without calling MPI_Finalize".into()),
            (None, code) => (code, Cause::Program, "it exited".into()),
            (Some(signal), _) if stencil_mpi_files::KILLS.contains(&signal) => {
                (128 + signal, Cause::Killed, "it was killed".into())
            }
            (Some(signal), _) => {
                let name = faults::name(signal).map_or(format!("signal {signal}"), String::from);
                (128 + signal, Cause::Program, format!("it crashed ({name})"))
            }
        };
        let why = why.unwrap_or(&default);
        let lead = if last_lines.is_empty() { "" } else { ". Its last lines were:" };
        Self {
            message: format!("MPI rank {rank}{CODE_MARK}{code}: {why}{lead}{last_lines}"),
            cause,
        }
    }

    /// That of an image which cannot be restored here, for this reason.
    pub fn of_unlike_machine(why: String) -> Self {
        Self { message: format!("what a rank's image needs ({why})"), cause: Cause::UnlikeMachine }
    }

    /// The error of the rank's task. A kill ends the worker instead, which rolls the job back.
    pub fn on_worker(self) -> KernelError {
        match self.cause {
            Cause::Program => self.message.into(),
            Cause::UnlikeMachine => KernelError::unlike_machine(self.message),
            Cause::Killed | Cause::OutOfMemory => {
                eprintln!("{}", self.message);
                if self.cause == Cause::Killed {
                    tripwire::send_anyway(libc::SIGKILL);
                }
                // This blames the task, so that the job fails if memory keeps running out.
                eprintln!("its machine had run out of memory");
                std::process::abort()
            }
        }
    }
}

impl From<String> for Failure {
    fn from(message: String) -> Self {
        Self { message, cause: Cause::Program }
    }
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        format!("{error:#}").into()
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        format!("cannot run an MPI rank: {error}").into()
    }
}

/// The exit code of the rank that has failed a job, if the job's `failure` names one.
pub fn exit_code(failure: &str) -> Option<u8> {
    failure.split_once(CODE_MARK)?.1.split_once(':')?.0.parse().ok()
}
