//! What a driver and the leader stream to each other once the job is open.

use serde::{Deserialize, Serialize};
use stencil_model::{
    Failure, FieldId, Iteration, PartitionId, Pieces, Scalar, Statement, StatementId, ValueId,
};

use super::Refusal;
use crate::status::Traffic;
use crate::*;

/// How many statements a driver may have sent beyond those that are committed.
pub const RUN_AHEAD_MAX: u64 = 8192;

/// How many bytes of fetched data a job records for a driver that is run again.
pub const RECORDED_BYTES_MAX: usize = 64 << 20;

/// The most that can be fetched from one partition. It travels in one frame, with a few small ones.
pub const PIECE_BYTES_MAX: usize = 250 << 20;

/// What a driver learns when it opens a job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opened {
    /// The job.
    pub job: JobId,
    /// How many statements are in the log. A driver that is run again issues them again.
    pub logged: StatementId,
    /// The kernels compiled into the cluster's workers, unless none has connected yet.
    pub builtins: Option<Vec<String>>,
    /// The automatic tile counts that an earlier driver chose, if they are in the log.
    pub auto_tiles: Option<Vec<u32>>,
    /// The cluster's timeouts, which say when a silent leader is overdue.
    pub timeouts: crate::Timeouts,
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
    AskTraffic,
    /// This many more parts of a fetch have come, not counting its last. That makes room for others.
    Taken(u32),
    /// The driver is alive, even if it has nothing to say. A job whose driver is silent is suspended.
    Heartbeat,
}

/// To a job's driver.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToDriver {
    /// Sent on every change, and at least once a [heartbeat](crate::Timeouts::heartbeat_ms).
    Progress(Progress),
    /// Part of the answer to the fetch after this many statements, and whether it is the last part.
    /// Parts come in any order, and after a rollback a partition may come twice.
    Fetched(StatementId, Pieces, bool),
    /// Something that the user should hear, such as that no checkpoint can be saved.
    Notice(String),
    /// This leader's traffic with the job's workers.
    Traffic(Traffic),
    /// What the job runs on. Sent once on each connection, when the job has started.
    Resources(Resources),
    /// The driver may not go on: it was replaced, or strayed from its record. The job is unchanged.
    Refused(Refusal),
    /// The job is over. Every value has been sent.
    Ended(Outcome),
}

/// What a job's automatic tiles are chosen for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resources {
    /// How many workers run it, not counting spares.
    pub workers: u32,
    /// How many cores they have together.
    pub cores: u32,
    /// The typical round trip between their machines; zero if they share one.
    pub round_trip_us: u32,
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
