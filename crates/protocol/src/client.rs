//! Between a client and a controller.
//!
//! A client sends one [`Request`] and reads its [`Reply`]. Once a job is open, the connection is
//! that job's: the client streams [`FromDriver`] and the leader streams [`ToDriver`].

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stencil_model::{
    Failure, FieldId, Iteration, PartitionId, Pieces, Scalar, Statement, StatementId, ValueId,
};

use crate::node::Driver;
use crate::status::{ClusterStatus, Event, Printed, Traffic};
use crate::watch::{Known, Survey, Trace, Window};
use crate::*;

/// How many statements a driver may have sent beyond those that are committed.
pub const RUN_AHEAD_MAX: u64 = 8192;
/// How many bytes of fetched data a job records for a driver that is run again.
pub const RECORDED_BYTES_MAX: usize = 64 << 20;

/// Makes a request safe to repeat: it is applied once, and a repeat gets the first reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RetryKey(pub u128);

impl std::fmt::Display for RetryKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

impl std::str::FromStr for RetryKey {
    type Err = std::num::ParseIntError;

    fn from_str(hexadecimal: &str) -> Result<Self, Self::Err> {
        u128::from_str_radix(hexadecimal, 16).map(Self)
    }
}

/// What a job asks for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobSpec {
    /// Unique among jobs that have not ended.
    pub name: String,
    /// How many workers to wait for. If `None`, all that are idle, and any that join later.
    pub workers: Option<u32>,
    /// How many more to hold idle, to replace lost ones.
    pub spares: u32,
    /// How many iterations the driver expects, for progress bars.
    pub iterations: Option<Iteration>,
    /// A fixed time between checkpoints, in place of the Young/Daly interval.
    pub checkpoint_every_ms: Option<u64>,
    /// The most progress that a failure may undo.
    pub work_lost_max_ms: u64,
    /// Whether recurring blocks become templates.
    pub templates: bool,
    /// Whether partitions move to even out measured load.
    pub balance: bool,
    /// How the loss of a worker is mended. If `None`, by a rollback.
    pub recovery: Option<Recovery>,
    /// For a driver that the cluster runs, the job that it was started for, and where. It can open
    /// no other job, and that one only while its machine is the job's host.
    pub submission: Option<(JobId, MachineName)>,
}

/// How a job recovers from the loss of workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recovery {
    /// Every partition goes back to the saved checkpoint.
    Rollback,
    /// Only the lost partitions do, whenever that is possible. Each worker keeps what it has sent
    /// since the checkpoint, up to this many bytes, or else up to an eighth of its memory.
    Local(Option<u64>),
}

impl std::fmt::Display for Recovery {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Rollback => f.write_str("rollback"),
            Self::Local(None) => f.write_str("local"),
            Self::Local(Some(bytes)) => write!(f, "local:{}", bytes >> 20),
        }
    }
}

impl std::str::FromStr for Recovery {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mebibytes = text.strip_prefix("local:").and_then(|size| size.parse::<u32>().ok());
        match (text, mebibytes) {
            ("rollback", _) => Ok(Self::Rollback),
            ("local", _) => Ok(Self::Local(None)),
            (_, Some(mebibytes)) => Ok(Self::Local(Some(u64::from(mebibytes) << 20))),
            _ => Err("it must be `rollback`, `local`, or `local:N` to log at most N MiB a worker"),
        }
    }
}

/// What a client asks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Become the driver of the live job of this name, or else of a new one. The key is the
    /// driver's identity: repeating it reconnects, and another key takes the job over.
    Open(RetryKey, JobSpec),
    /// Start a job whose driver the cluster runs. Answered by `Accepted`.
    Submit(RetryKey, JobSpec, Driver),
    /// End the named job, or free its checkpoint if it has failed. Answered by `Accepted`.
    Cancel(RetryKey, String),
    /// Take up the named job again from its last checkpoint, after it has failed. It then waits for
    /// a driver, which is held to what was committed. Answered by `Accepted`.
    Retry(RetryKey, String),
    /// Move partitions of the named job. Answered by `Accepted` once the patch is logged.
    Move(RetryKey, String, Moves),
    /// Take all work off a machine and keep it off (`true`), or let it back. Answered by `Accepted`.
    Drain(RetryKey, MachineName, bool),
    /// Export the named job to this folder. Answered by `Accepted`; an event says how it went.
    Export(RetryKey, String, String, Exporting),
    /// Make a job from the export in this folder, which has this marker. Answered by `Accepted`.
    /// The job then waits for a driver, which is held to the record as if it were run again.
    Resume(RetryKey, JobSpec, String, Bytes),
    /// Answered by `Status`, from any controller; only the leader's lists nodes and workers.
    Status,
    /// The named job's events from this index. Answered by `Events`; with `follow`, again and again
    /// until the job ends.
    Events {
        /// The job's name.
        name: String,
        /// The first [`Event::index`] wanted.
        from: u64,
        /// Whether to wait for more.
        follow: bool,
    },
    /// What the named job waits for. Answered by `Why`.
    Why(String),
    /// What the named job has printed lately, from this [`Printed::index`] on. Answered by `Logs`.
    Logs(String, u64),
    /// Give the seat of the controller at the first address to the one at the second. It needs the
    /// cluster's own credentials. Answered by `Accepted`.
    ReplaceController(String, String),
    /// The named job in detail, less what is known. Answered by `Survey`.
    Survey(String, Option<Known>),
    /// Record the named job's tasks, on these workers or else on all. Answered by `Tracing`, and
    /// then by a `Traced` for each worker that lives to the window's end.
    Trace(String, Window, Vec<WorkerName>),
}

/// When to export a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Exporting {
    /// Now, from a fresh checkpoint; or from the saved one, if no fresh one can be saved.
    Once,
    /// Now, and then the newest checkpoint every so many milliseconds.
    Every(u64),
    /// No longer from time to time.
    Stop,
}

/// Which partitions to move.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Moves {
    /// This many, of the controller's choosing.
    Count(u32),
    /// These, to this worker or else to workers of the controller's choosing.
    Named(Vec<PartitionId>, Option<WorkerName>),
}

/// The answer to a request. If the connection breaks first, the outcome is unknown.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// It is in the log, and applied once.
    Accepted,
    /// This sending of it was not applied, and never will be.
    Refused(Refusal),
    /// The job is open.
    Opened(Opened),
    /// The state of the cluster.
    Status(Box<ClusterStatus>),
    /// Events of this job, in order.
    Events(JobId, Vec<Event>),
    /// A sentence.
    Why(String),
    /// A job's output, in order.
    Logs(Vec<Printed>),
    /// A job in detail.
    Survey(Box<Survey>),
    /// These workers have been told to record their tasks.
    Tracing(Vec<WorkerName>),
    /// What one of them recorded.
    Traced(WorkerName, Box<Trace>),
}

/// Why a request was refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum Refusal {
    /// With the leader's address, if known.
    #[error(
        "no controller leads; check that most of the controllers are up and can reach each other"
    )]
    NotLeader(Option<String>),
    #[error("there is no job called `{0}`; `stencil status` lists them")]
    UnknownJob(String),
    #[error("a job called `{0}` has not ended; cancel it, or pick another name")]
    NameTaken(String),
    #[error("the job `{0}` has ended")]
    Ended(String),
    #[error("another driver has taken over the job `{0}`")]
    Replaced(String),
    #[error("{0}")]
    Invalid(String),
}

/// What a driver learns when it opens a job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opened {
    /// The job.
    pub job: JobId,
    /// How many statements are in the log. A driver that is run again issues them again.
    pub logged: StatementId,
    /// The kernels compiled into the cluster's workers, unless none has connected yet.
    pub builtins: Option<Vec<String>>,
}

/// From a job's driver.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromDriver {
    /// The first message: send values from this one on.
    Watch(ValueId),
    /// Statements from this id on, with no gap. Those already logged are compared with the record.
    Issue(StatementId, Vec<Statement>),
    /// Read a field, in these partitions (ascending) or else in all, as it is after this many
    /// statements. The driver issues nothing more until it has the answer, and then issues
    /// [`Statement::Fetched`] before anything else but `Finish`. If that is logged, it is the answer.
    Fetch(StatementId, FieldId, Option<Vec<PartitionId>>),
    /// Fail the job, since its driver has.
    Fail(String),
    /// Answer with [`ToDriver::Traffic`].
    Count,
    /// This many more parts of a fetch have come, not counting its last. That makes room for others.
    Taken(u32),
}

/// To a job's driver.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToDriver {
    /// Sent on every change, and at least every [`HEARTBEAT_MS`](crate::node::HEARTBEAT_MS).
    Progress(Progress),
    /// Part of the answer to the fetch after this many statements, and whether it is the last part.
    /// Parts come in any order, and after a rollback a partition may come twice.
    Fetched(StatementId, Pieces, bool),
    /// Something that the user should hear, such as that no checkpoint can be saved.
    Notice(String),
    /// This leader's traffic with the job's workers.
    Traffic(Traffic),
    /// The driver may not go on: it was replaced, or strayed from its record. The job is unchanged.
    Refused(Refusal),
    /// The job is over. Every value has been sent.
    Ended(Outcome),
}

/// How far a job has come. All of it is in the log, so none of it is ever taken back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// How many of this driver's statements are in the log and match the record.
    pub accepted: StatementId,
    /// How many statements every worker has finished.
    pub committed: StatementId,
    /// How many iterations that is.
    pub iterations: Iteration,
    /// The id of the first of `values`.
    pub first_value: ValueId,
    /// Values not yet sent on this connection.
    pub values: Vec<Scalar>,
    /// The worker cores that the job holds, spares included.
    pub cores: u32,
}

/// How a job ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// It ran to its end.
    Finished,
    /// It cannot go on.
    Failed(Failure),
    /// Someone cancelled it.
    Cancelled,
}
