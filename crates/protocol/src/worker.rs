//! Between a worker and the leader.
//!
//! The worker sends [`Hello`]. A controller that does not lead answers `NotLeader` and hangs up.

use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stencil_model::{
    Arg, Channel, Declaration, Failure, FieldId, Iteration, PartitionId, Pieces, Scalar, Schema,
    ValueId,
};
use stencil_placement::SharePatch;
use stencil_template::{Fixup, Template, TemplateId};

use crate::replay::{Mend, Mended};
use crate::watch::{Trace, Window};
use crate::*;

/// From the leader. All of it follows from committed log entries, so any leader would say the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToWorker {
    /// Try this address, or else another controller.
    NotLeader(Option<String>),
    /// The first message of a session. A worker hangs up on a term below one that it has seen.
    Welcome(Term),
    /// Take this seat, dropping any other.
    Join(Box<Join>),
    /// Run these orders.
    Grant(Grant),
    /// Drop this seat.
    Leave(Seat),
    /// Answer with [`FromWorker::Loads`], for at most this many of the costliest partitions.
    Measure(Seat, u32),
    /// Answer with [`FromWorker::Waits`].
    Explain(Seat),
    /// Record this job's tasks, under this number, and at most this many; 0 stops the recording.
    Trace(JobId, u64, Window, u32),
    /// Take part in local recovery.
    Mend(Seat, Mend),
    /// Send the part that was offered of the fetch at this position.
    Pull(Seat, Position),
    /// Answer with [`FromWorker::Pulse`], even without this seat.
    Probe(Seat),
}

/// What a worker needs before its first grant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Join {
    /// The seat.
    pub seat: Seat,
    /// Where its first grant begins.
    pub position: Position,
    /// What was declared before that.
    pub schema: Schema,
    /// What was installed before that, by [`TemplateId`].
    pub templates: Vec<Arc<Template>>,
    /// Where to find the data of the partitions that its first patch brings.
    pub restore: Vec<PackRead>,
    /// How much of what it sends it is to keep, if the job recovers locally.
    pub log_bytes_max: Option<u64>,
}

/// Part of a saved checkpoint to read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackRead {
    /// The pack.
    pub pack: PackId,
    /// What is wanted from it.
    pub partitions: Vec<PartitionId>,
    /// The stores that hold it, the nearest first.
    pub holders: Vec<SocketAddr>,
}

/// Leave to run up to a position. In steady state it is the only message that a worker gets, and
/// it answers each with one [`Report`]. Each grant begins where the one before ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// Whose it is.
    pub seat: Seat,
    /// The first position that it covers.
    pub from: Position,
    /// The first that it does not.
    pub until: Position,
    /// The job's values below this are in the log. No later grant names them, so they can be forgotten.
    pub values_logged: ValueId,
    /// In ascending order. Positions that do not concern this worker are left out.
    pub entries: Vec<Entry>,
}

/// An order in its place.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The place.
    pub position: Position,
    /// The epoch in force there; for a patch, the one that it begins.
    pub epoch: Epoch,
    /// The order.
    pub order: Order,
}

/// One thing for a worker to do, after all earlier orders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// Add to the schema.
    Declare(Declaration),
    /// Keep a template in this slot.
    Install(TemplateId, Arc<Template>),
    /// Run a block.
    Instantiate(Instance),
    /// Overwrite a field in these of the worker's partitions.
    Upload(FieldId, Pieces),
    /// Answer with [`FromWorker::Offer`], for these partitions (ascending) or else for all.
    Fetch(FieldId, Option<Vec<PartitionId>>),
    /// Change the share.
    Patch(Box<Patch>),
    /// Save the worker's partitions.
    Checkpoint(Box<ShardWrite>),
}

/// One run of a block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Instance {
    /// Its steps.
    pub plan: Plan,
    /// Its fresh parameters. Values that are in the log have become literals.
    pub args: Vec<Arg>,
    /// The preconditions that failed.
    pub fixups: Vec<Fixup>,
    /// The value that its first register becomes.
    pub first_value: ValueId,
    /// The iteration that it belongs to.
    pub iteration: Iteration,
}

/// Where a block's steps are found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Plan {
    /// In the cache.
    Installed(TemplateId),
    /// Here, and not to be kept.
    Once(Arc<Template>),
}

/// A worker's part in a patch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Patch {
    /// What changes.
    pub share: SharePatch,
    /// Where each member that `share` names can be reached.
    pub addresses: Vec<(MemberId, SocketAddr)>,
    /// After a change of structure, the halos that are current: they are sent over the new links
    /// alone, and so stay current. Empty for a move, since partitions take their halos along.
    pub refresh: Vec<Channel>,
}

/// A worker's part in a checkpoint: one pack for each field, sent to every holder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardWrite {
    /// The checkpoint.
    pub checkpoint: CheckpointId,
    /// The shard.
    pub shard: ShardId,
    /// The fields written since the last saved checkpoint.
    pub fields: Vec<FieldId>,
    /// The stores to write to.
    pub holders: Vec<SocketAddr>,
    /// Spread the writing over about this long, to stay out of the halos' way.
    pub pace_ms: u32,
}

/// From a worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromWorker {
    /// The first message of a session.
    Hello(Box<Hello>),
    /// How far it has come.
    Report(Report),
    /// Part of the answer to the fetch at this position, and whether it is the last part. Sent
    /// once: if it is lost, fetch again. Only an empty part is sent without being pulled.
    Fetched(Seat, Position, Pieces, bool),
    /// Something is wrong. Sent again in each new session, while the seat lasts.
    Trouble(Seat, Trouble),
    /// What its partitions cost since it was last asked.
    Loads(Seat, Loads),
    /// What its hindmost partitions wait for.
    Waits(Seat, Vec<Wait>),
    /// The trace with this number.
    Traced(u64, Box<Trace>),
    /// How its part in a local recovery went.
    Mended(Seat, Mended),
    /// The next part of the fetch at this position has this many bytes, and waits to be pulled.
    Offer(Seat, Position, u64),
    /// Whether it is getting anywhere.
    Pulse(Seat, Box<Pulse>),
}

/// A worker that is not busy, and whose pulse stays the same, has done nothing in between.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pulse {
    /// Whether a task is running or ready, or a checkpoint is being read.
    pub is_busy: bool,
    /// How many tasks it has finished and frames it has been sent.
    pub deeds: u64,
    /// What its links have yet to send.
    pub unsent_bytes: u64,
    /// What it waits for, furthest back. `None` if it lacks the seat.
    pub wait: Option<Wait>,
}

/// Who a worker is, and where it stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// Who it is.
    pub worker: WorkerInfo,
    /// The kernels compiled into it.
    pub builtins: Vec<String>,
    /// Its seat, and the end of its grants. After `Welcome` it sends a report that repeats every
    /// value that it has not seen logged.
    pub seated: Option<(Seat, Position)>,
}

/// One run of a worker process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerInfo {
    /// Its name.
    pub name: WorkerName,
    /// Which run this is.
    pub incarnation: Incarnation,
    /// Where other workers reach it.
    pub address: SocketAddr,
    /// How many tasks it runs at once.
    pub cores: u32,
    /// How much it may hold.
    pub memory_bytes: u64,
}

/// A worker's watermark.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Whose it is.
    pub seat: Seat,
    /// It has finished every order before this. Always the end of a grant, or where it joined.
    pub done: Position,
    /// From the root of the reduction tree: the values of the blocks finished since its last report.
    pub values: Vec<(ValueId, Scalar)>,
    /// Time spent in tasks since it took the seat, over all cores, in microseconds.
    #[serde(with = "postcard::fixint::le")]
    pub busy_us: u64,
    /// How long it had nothing granted, since its last report, in microseconds.
    #[serde(with = "postcard::fixint::le")]
    pub ungranted_us: u64,
    /// The size of its partitions' fields.
    #[serde(with = "postcard::fixint::le")]
    pub state_bytes: u64,
}

/// What a worker cannot mend by itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trouble {
    /// The job cannot go on.
    Failed(Failure),
    /// Messages to this member may have been lost. Only a rollback mends that.
    LinkBroken(MemberId),
    /// No holder gave a sound copy of this pack.
    Unreadable(PackId),
    /// A holder did not take this checkpoint, and why. The job goes on.
    NotSaved(CheckpointId, String),
    /// A stamp or another invariant did not hold. The worker has stopped, and needs a rollback.
    Inconsistent(String),
}

/// Measured task times.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loads {
    /// The costliest first.
    pub partitions: Vec<PartitionLoad>,
}

/// What one partition costs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionLoad {
    /// The partition.
    pub partition: PartitionId,
    /// Its task time in a recent iteration: a moving average over about eight, in nanoseconds.
    pub iteration_ns: u64,
    /// The size of its fields.
    pub state_bytes: u64,
}

/// Why a partition, or a whole worker, is not further on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    /// How far it has come.
    pub tick: Tick,
    /// The iteration there.
    pub iteration: Iteration,
    /// The partition, unless the whole worker waits.
    pub partition: Option<PartitionId>,
    /// The kernel that it runs, or will run next.
    pub kernel: Option<String>,
    /// The reason.
    pub cause: Cause,
}

/// What is waited for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// Its task is running.
    Running,
    /// Its task is ready, and waits for a core.
    Core,
    /// A halo of the named field, from this partition on this member.
    Halo(String, PartitionId, MemberId),
    /// A reduced value.
    Value,
    /// This member's part of a reduction, or its result.
    Reduction(MemberId),
    /// Its own data, from this member.
    Move(MemberId),
    /// Data from a checkpoint.
    Restore,
    /// The next grant.
    Grant,
}
