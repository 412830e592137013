//! Between a client and a controller.
//!
//! A client sends one [`Request`] and reads its [`Reply`]. Once a job is open, the connection is
//! that job's: the client streams [`FromDriver`] and the leader streams [`ToDriver`].

mod driver;
mod files;
mod spec;

use serde::{Deserialize, Serialize};
use stencil_model::{Iteration, PartitionId};
use xxhash_rust::xxh3::xxh3_64;

use crate::node::Driver;
use crate::status::{ClusterStatus, Event, Printed};
use crate::status_snapshot::{Known, StatusSnapshot};
use crate::trace::{Trace, Window};
use crate::*;

pub use driver::{
    Bookmark, DriverNumber, Fetch, FromDriver, InputFiles, Logged, LoggedPoint, Opened, Origin,
    PAGES_AHEAD_MAX, Past, Progress, RUN_AHEAD_MAX, Resources, ToDriver, UNDONE, WithheldAnswer,
};
pub use files::{FileNews, KernelFiles, ResultKind, Results, TaskUses, folders_above};
pub use spec::{DRIVER_GRACE_DEFAULT_MS, JobSpec, PlacementStyle, Update};

pub use crate::status::Outcome;

/// Makes a request safe to repeat: it is applied once, and a repeat gets the first reply.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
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

/// Tells whether a request is the one that its key was first used for. See [`Request::digest`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestDigest(u64);

/// What a driver shows to act on the job that it has opened. A name would not do, since the job may
/// have another driver by now, and the name another job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The job.
    pub job: JobId,
    /// The key with which the driver opened it.
    pub driver: RetryKey,
    /// The job's name, for refusals to quote.
    pub name: String,
}

/// What a client asks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Request {
    /// Become the driver of the live job of this name, or else of a new one. The key is the
    /// driver's identity, so another key takes the job over.
    Open(RetryKey, JobSpec),
    /// Start a job whose driver the cluster runs. Answered by `Accepted`.
    Submit { key: RetryKey, spec: JobSpec, driver: Driver },
    /// End the named job, or free its checkpoint if it has failed. Answered by `Accepted`.
    Cancel(RetryKey, String),
    /// Take up the named job again from its last checkpoint, after it has failed. It then waits for
    /// a driver, which is held to what was committed. Answered by `Accepted`.
    Retry(RetryKey, String),
    /// Move partitions of the named job. Answered by `Accepted` once the patch is logged.
    Move { key: RetryKey, name: String, moves: Moves },
    /// Take all work off a machine and keep it off (`true`), or let it back. Answered by `Accepted`.
    Drain { key: RetryKey, machine: MachineName, drained: bool },
    /// Export the named job to this folder, once or from time to time. Answered by `Accepted`; its
    /// receipt says how it went.
    Export {
        key: RetryKey,
        name: String,
        folder: String,
        how: Exporting,
        #[serde(default, deserialize_with = "stencil_formats::since::<4, _, _>")]
        umask: Option<stencil_model::files::Umask>,
    },
    /// Make a job from this export. Answered by `Accepted`. The cluster runs `driver` for it, if
    /// that is given, and otherwise the job waits for one.
    Resume { key: RetryKey, spec: JobSpec, origin: Box<Origin>, driver: Option<Driver> },
    /// What has come of the export or the resume that was accepted under this key. Answered by `Receipt`.
    Receipt(RetryKey),
    /// Answered by `Status`, from any controller; only the leader's lists nodes and workers.
    Status,
    /// The named job's events from this index. Answered by `Events`; with `follow`, again and again
    /// until the job ends.
    Events { name: String, from: u64, follow: bool },
    /// What the named job waits for. Answered by `Why`.
    Why(String),
    /// What the named job has printed lately, from this [`Printed::index`] on. Answered by `Logs`.
    Logs(String, u64),
    /// Give the voting slot of the controller at the first address to the one at the second. It needs the
    /// cluster's own credentials. Answered by `Accepted`.
    ReplaceController(String, String),
    /// To a follower, and not answered: the client keeps failing to connect to this leader.
    CannotReach { leader: String },
    /// The named job in detail, less what is known. Answered by `StatusSnapshot`.
    StatusSnapshot(String, Option<Known>),
    /// Record the named job's tasks, on these workers or else on all. Answered by `Tracing`, and
    /// then by a `Traced` for each worker that lives to the window's end.
    Trace { name: String, window: Window, workers: Vec<WorkerName> },
    /// Go on driving this job. Answered by `Opened`. It never makes a job, or takes one over.
    Reconnect(Claim),
    /// End this job, if it is live and still this driver's. Answered by `Accepted`. The flag
    /// keeps its checkpoint, as a failure would. Only earlier releases' requests lack it.
    CancelOwn(
        RetryKey,
        Claim,
        #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")] bool,
    ),
    /// The files that a new driver of the named job must leave alone: none if the job has ended, unless
    /// that driver only repeats the job. Answered by `Results`.
    Results { name: String, is_repeated: bool },
    /// The user has been told that this job has failed, by its driver or else by a wait for it. So a
    /// new job may take its name. Answered by `Accepted`.
    HeardFailure { key: RetryKey, job: JobId, is_driver: bool },
    /// Whether this job is still this driver's. Answered by `Accepted`.
    Confirm(Claim),
    /// Like `Events` with `follow`, for the job that was submitted under this key. The name is for a refusal to quote.
    FollowSubmission { submission: RetryKey, name: String, from: u64 },
    /// Change the named job while it is live. Answered by `Accepted` once that is logged.
    Update { key: RetryKey, name: String, update: Update },
}

impl Request {
    /// The key of a request that changes something.
    pub fn key(&self) -> Option<RetryKey> {
        use Request::*;
        match *self {
            Open(key, _) | Cancel(key, _) | Retry(key, _) | Submit { key, .. } => Some(key),
            Move { key, .. } | Drain { key, .. } | Export { key, .. } | Resume { key, .. } => {
                Some(key)
            }
            CancelOwn(key, ..) | HeardFailure { key, .. } | Update { key, .. } => Some(key),
            _ => None,
        }
    }

    /// A hash of what is asked. It leaves out which of a folder's exports was chosen, since a newer
    /// one may appear before the request is repeated.
    pub fn digest(&self) -> RequestDigest {
        let encoded = match self {
            Self::Resume { key: _, spec, origin, driver } => {
                postcard::to_stdvec(&("resume", spec, &origin.named, driver))
            }
            request => postcard::to_stdvec(request),
        };
        RequestDigest(xxh3_64(&encoded.expect("every request can be encoded")))
    }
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
    /// Now, from the older checkpoint that is kept because no newer one has a durable or second-zone copy.
    Older,
    /// Like `Once`, and then run nothing beyond it until a new driver comes, since a resume needs the
    /// tasks' files as they were. The job goes on if the export fails.
    Last,
}

/// What has come of an export or a resume that was accepted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Receipt {
    /// The export is not whole yet.
    Exporting,
    /// The state after this many iterations is in this folder.
    Exported { folder: String, iteration: Iteration, inside_iteration: bool },
    /// The export's record is still being read.
    Importing,
    /// The job began from the export in this folder, and is at this iteration. If an earlier request
    /// had made it, it may have advanced since.
    Resumed { folder: String, iteration: Iteration, has_advanced: bool },
    /// It was given up for this reason.
    Failed(String),
}

impl Receipt {
    /// Whether it will change.
    pub fn is_pending(&self) -> bool {
        matches!(self, Self::Exporting | Self::Importing)
    }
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
    /// `None` if the cluster has forgotten the request.
    Receipt(Option<Receipt>),
    /// A sentence.
    Why(String),
    /// A job's output, in order.
    Logs(Vec<Printed>),
    /// A job in detail.
    StatusSnapshot(Box<StatusSnapshot>),
    /// These workers have been told to record their tasks.
    Tracing(Vec<WorkerName>),
    /// What one of them recorded.
    Traced(WorkerName, Box<Trace>),
    /// To a client that follows events, after the first of them: the addresses of the log's members.
    /// It comes again whenever they change.
    Controllers(Vec<String>),
    /// A job's results.
    Results(Results),
}

/// Why a request was refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum Refusal {
    /// With the leader's address, if known.
    #[error(
        "no controller leads; check that most of the controllers are up and can reach each other, \
         and that a node is up"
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
    #[error(
        "that key was used for another request, or for a submission whose files or options \
         differed; give each request a key of its own"
    )]
    KeyTaken,
    /// Like [`Self::NotLeader`], it says nothing of an earlier request under the same key.
    #[error("no node is up to record the request; start one, with --workers 0 if need be")]
    NoNode,
}
