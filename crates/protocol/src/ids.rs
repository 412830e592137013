//! Names of things, and the counters that fence off stale ones.

use derive_more::Display;
use serde::{Deserialize, Serialize};
use stencil_model::{FieldId, id_type};
use stencil_placement::RankId;

id_type! {
    /// A job. Never reused in one cluster, unlike its name, even by another log. Ids rise, with gaps.
    JobId(u64)
    /// Rises with each new leader.
    Term(u64)
    /// Rises each time that one leader asks who holds a checkpoint.
    ConfirmationId(u64)
    /// Rises at each rollback of one job.
    Attempt(u32)
    /// Tells one run of a process, one leadership or one job from any other. Random, so neither a
    /// lost disk nor a wrong clock can repeat one.
    Incarnation(u64)
    /// A place in one attempt's sequence of orders.
    Position(u64)
    /// A checkpoint of one job. It rises across attempts too, so a failed one is never retried.
    CheckpointId(u64)
    /// One rank's partitions in one checkpoint.
    ShardId(u32)
}

impl Incarnation {
    /// A number from 1 to `2^bits`, by which a counter jumps so as not to repeat a lost history's ids.
    pub fn jump(self, bits: u32) -> u64 {
        1 + self.0 % (1 << bits)
    }
}

/// A machine's name. Copies count as distinct only if their machines' names differ.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Display,
)]
#[serde(transparent)]
pub struct MachineName(pub String);

/// One of a machine's workers, across restarts.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Display)]
#[display("{machine}/{index}")]
pub struct WorkerName {
    /// Where it runs.
    pub machine: MachineName,
    /// Which of the machine's workers it is.
    pub index: u32,
}

/// One worker's part in one attempt at one job. Every message about a job's data is stamped with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Assignment {
    /// The job.
    pub job: JobId,
    /// The attempt.
    pub attempt: Attempt,
    /// The worker.
    pub rank: RankId,
    /// Drawn by the leader that began the attempt. Two continuations of one log may count attempts alike.
    pub origin: u32,
}

/// One step of an attempt, with loops unrolled. It is the same on every worker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tick {
    /// The order that it belongs to.
    pub position: Position,
    /// How many of that order's steps came before.
    pub step: u64,
}

/// The unit of checkpoint storage: one field of one shard. Its contents never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PackId {
    /// The job.
    pub job: JobId,
    /// The checkpoint that wrote it. Later ones go on using it until the field is written.
    pub checkpoint: CheckpointId,
    /// The shard.
    pub shard: ShardId,
    /// The field.
    pub field: FieldId,
}
