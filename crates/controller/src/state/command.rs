//! What is written in the log, and what applying it tells the leader.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stencil_checkpoint::{Copysets, SaveTimings};
use stencil_model::files::FileUse;
use stencil_model::{Failure, Iteration, KernelId, Place, Scalar, Statement, StatementId, ValueId};
use stencil_placement::{Footprint, Rearrangement};
use stencil_protocol::client::{Fetch, Refusal, Request, RequestDigest, RetryKey};
use stencil_protocol::worker::WorkerInfo;
use stencil_protocol::*;

/// One entry in the log. Whatever state it meets, applying it is safe: a stale one does nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Command {
    /// The leader's wall clock, in milliseconds since 1970.
    pub time_ms: u64,
    /// Drawn at random for each leadership. New ids take it in, so that a log which was put back
    /// to an older state does not give out the same ones again.
    pub incarnation: Incarnation,
    /// What to do.
    pub op: Op,
}

/// A change to the cluster's state.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Op {
    /// Another leader has taken over.
    Lead(Term),
    /// The cluster was founded anew from one log, which may lack the last commits.
    Recovered,
    /// A client's request, applied once for each key.
    Ask(RetryKey, RequestDigest, Box<Ask>),
    /// Keep work off a machine.
    Quarantine(MachineName, Quarantine),
    /// End a quarantine.
    Readmit { machine: MachineName, reason: String },
    /// A change to a live job.
    Job(JobId, JobOp),
    /// A change to a live job that is still in this attempt.
    Attempt { job: JobId, attempt: Attempt, op: AttemptOp },
    /// A submitted driver has exited after issuing its job's last statement. The job may have ended.
    ScriptEnded { job: JobId, end: status::ScriptState },
    /// The driver of this finished job is gone, so its record can be deleted and the job forgotten.
    Release(JobId),
    /// Of an encoded op of this size, too large for one entry: the bytes from this offset.
    Part { size: usize, offset: usize, bytes: Bytes },
    /// These are the machines whose nodes have been told to stop. They count as drained.
    Leaving(BTreeSet<MachineName>),
    /// A leader's first command. The ids of the jobs that follow begin at random.
    TakeOver,
    /// That of the leader's build. The jobs that began in an earlier one go no further.
    Format(u32),
}

/// Why a machine gets no work, and until when. It also ends if a job cannot do without the machine.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quarantine {
    /// Why.
    pub reason: String,
    /// When it ends.
    pub until: QuarantineEnd,
}

/// What ends a quarantine.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum QuarantineEnd {
    /// The fault cannot be observed from outside a job, so the machine is simply tried again at this time.
    Time { wall_ms: u64 },
    /// The machine has been healthy for so long: it has not stuttered, and its links to the
    /// `peers`, which had broken, have worked.
    Probation { healthy_ms: u64, peers: Vec<MachineName> },
}

/// A request that changes something.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Ask {
    /// Do as the client asked.
    Request(Request),
    /// Move partitions, as the leader planned for this attempt.
    Move { job: JobId, attempt: Attempt, patch: PlannedPatch },
    /// Refuse it for good, so that an earlier sending that is still on its way is refused too.
    Refuse(Refusal),
    /// Open or submit a job, unless the last one of its name has failed and nobody has heard of that.
    Begin(Request),
}

/// A change to a job, whatever its attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum JobOp {
    /// Statements from this id on, from the driver with this key.
    Issue { key: RetryKey, first: StatementId, statements: Vec<Statement> },
    /// Leave the queue. `round_trip_us` is the least between two typical machines of the workers.
    Start { workers: Vec<WorkerInfo>, spares: Vec<WorkerInfo>, round_trip_us: u32 },
    /// Hold these spares in place of the others.
    Reserve(Vec<WorkerInfo>),
    /// Release the job's workers, and keep it out of the queue.
    Suspend { reason: String },
    /// The same for a job that lacks workers, whose ranks held so many bytes.
    MakeWay { state_bytes: u64 },
    /// Put a suspended job back in the queue.
    Wake,
    /// End the job.
    Fail(Failure),
    /// End the job because of its driver, unless another has opened it since the one with this key.
    DriverFailed { key: Option<RetryKey>, why: String },
    /// A worker ended in this way while it ran these tasks.
    Crashed(Vec<Place>, String),
    /// Keep the job off this machine. It fails in this way if that leaves no machine.
    AvoidMachine { machine: MachineName, failure: Failure },
    /// The submitted driver is to run on this machine.
    HostDriver(MachineName),
    /// The job waits for one of these machines; or for none, any more.
    Wait(Vec<MachineName>),
    /// The pending checkpoint with this id is given up, or none can begin; and why.
    NotSaved(Option<CheckpointId>, String),
    /// These packs have gained these holders.
    Repaired(Vec<(PackId, MachineName)>),
    /// This is where the job's core-time has gone so far.
    Account(Box<CoreTime>),
    /// An export has ended.
    Exported(Exported),
    /// A periodic export is due, and needs a fresh checkpoint.
    ExportDue,
    /// The record of the export that the job begins from is in the stores.
    Imported,
    /// The pages of the record below this number are in the stores, or are skipped.
    PagesStored(u64),
    /// There are too few machines for this page of a withheld answer, so the controllers keep it.
    PageSupplied(u64, bytes::Bytes),
    /// The first and the last page of the record that neither a machine nor the driver has, if any.
    PagesLost(Option<std::ops::RangeInclusive<u64>>),
    /// Up to format 5: the driver waits for a checkpoint, after which it may change its kernels' inputs.
    InputFilesChange,
    /// The cluster has room for these fields. If it loses that room, the job waits.
    Fitted(Footprint),
    /// Up to format 5: some of the job's kernels can read files.
    ReadsFiles,
    /// Up to format 5: the driver from before a recovery is back, and can tell what the log lacks.
    DriverReturned(RetryKey),
    /// The job is not to end while its submitted script could need an answer that is not stored.
    KeepForScript,
    /// After repairs, only these losses would take every copy of some pack of this saved checkpoint.
    Spread(CheckpointId, BTreeSet<CorrelatedLoss>),
    /// Order no more work, so that the job can save, release its workers and return to the queue.
    Requeue { reason: String },
    /// Do without these ranks. If they had shares, a patch has taken them out.
    Shrink(BTreeSet<RankId>),
    /// The job's saves have taken this long.
    Timed(SaveTimings),
}

/// A change to one attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum AttemptOp {
    /// Every rank has finished the orders before this position.
    Commit(Position, Advance),
    /// Order a fetch for the driver with this key.
    Fetch(RetryKey, Fetch),
    /// Order a patch.
    Patch(Box<PlannedPatch>),
    /// Change the placement, and run the job again from its start, so that no state need be sent.
    /// If a checkpoint has begun meanwhile, it is an ordinary patch.
    StartAgain(Box<PlannedPatch>),
    /// Order a checkpoint, with this `deadline_ms` in each worker's order. A whole one has the fields that
    /// have not changed, too. Its id is `above` any that the stores were seen to hold, so that what a lost
    /// history left there is deleted.
    Checkpoint {
        copysets: Box<Copysets>,
        deadline_ms: u32,
        is_whole: bool,
        above: Option<CheckpointId>,
        /// Whether nothing waits for it, so that it can be put off to a cut of the script's own.
        #[serde(default, deserialize_with = "stencil_formats::since::<2, _, _>")]
        may_defer: bool,
        /// Whether nothing is sequenced behind it until it is saved or given up.
        #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
        pauses: bool,
    },
    /// The pending checkpoint is saved.
    Acknowledge(Box<Acknowledgement>),
    /// Begin the next attempt.
    Rollback(Box<Rollback>),
    /// It has hung in this iteration, in this way.
    Hung(Iteration, String),
    /// One of its workers was killed, by all signs for lack of memory. The reason says which.
    OutOfMemory { reason: String },
    /// What the tasks before this place in the record have done with files. Their commit follows.
    Files(u64, Vec<FileUse>),
    /// Up to format 5: the job now rolls back to the pending checkpoint, but keeps the saved one too.
    AcknowledgeProvisionally(Box<Acknowledgement>),
    /// The provisional checkpoint is out of reach, so the job rolls back to the saved one.
    FallBack {
        /// Whether the driver has found the job's inputs unchanged, and holds its script.
        #[serde(default, deserialize_with = "stencil_formats::since::<2, _, _>")]
        is_checked: bool,
    },
    /// A lease has run out, and every rank has stopped before the block at this position.
    Recall(Position),
    /// Let so many launches of each of these kernels share one exchange.
    GhostZones(BTreeMap<KernelId, u32>),
}

/// How far ahead of the committed position blocks are sequenced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Horizon {
    /// The blocks in a full grant.
    pub grant_blocks: u32,
    /// The most blocks that may be granted and not committed.
    pub ahead_blocks: u32,
}

/// A change of placement, as it is logged. Applying it gives each rank its own patch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlannedPatch {
    /// The epoch that it was planned in.
    pub base: Epoch,
    /// What moves, who joins and who leaves.
    pub plan: Rearrangement,
    /// The workers that join, in the order of their new rank ids.
    pub new_workers: Vec<WorkerInfo>,
    /// Why.
    pub reason: String,
}

/// What the leader knew when it called a checkpoint saved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Acknowledgement {
    /// The checkpoint.
    pub checkpoint: CheckpointId,
    /// The fewest distinct machines that held any pack.
    pub machines_min: u32,
    /// Its size.
    pub bytes: u64,
    /// When the next is due, and why.
    pub policy: String,
    /// Commits the orders up to the checkpoint, if the cap on lost work has held them back.
    pub advance: Option<Advance>,
    /// How long tasks have taken.
    pub task_times: TaskTimes,
    /// The losses that would take every copy of some pack.
    #[serde(default, deserialize_with = "stencil_formats::since::<4, _, _>")]
    pub risks: Option<BTreeSet<CorrelatedLoss>>,
}

/// What it takes to tell a stuck task, once the workers and the leader that timed the others are gone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TaskTimes {
    /// For each kernel with a history, the iteration of its second launch and the time of its
    /// longest task, in milliseconds.
    pub kernels: BTreeMap<KernelId, (Iteration, u64)>,
    /// The longest task of any kernel, which includes the time to load the job's code.
    pub loading_ms: u64,
}

/// What a commit logs, besides its position.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Advance {
    /// The values that its blocks made.
    pub values: Vec<(ValueId, Scalar)>,
    /// How far to sequence from there.
    pub horizon: Horizon,
    /// Only a job with a cap on lost work logs this.
    pub unsaved: Option<Unsaved>,
    /// What the ranks hold, if the job has lists and none of them is on its way to another rank.
    pub state_bytes: Option<u64>,
}

/// A leader's count of unsaved progress, from which the next can go on whatever their clocks say.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Unsaved {
    /// The progress since the saved checkpoint was ordered.
    pub since_saved_ms: u64,
    /// The same for the pending one.
    pub since_pending_ms: u64,
    /// The time that one block takes, or zero if that is not known.
    pub block_us: u64,
}

/// Who runs the next attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rollback {
    /// The ranks that do not.
    pub lost: BTreeSet<RankId>,
    /// Their replacements, in the same order.
    pub new_workers: Vec<WorkerInfo>,
    /// Why.
    pub reason: String,
}

/// How an export ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exported {
    /// The request that it answers, unless it was periodic.
    pub request: Option<u64>,
    /// What was written, or why nothing was.
    pub outcome: Result<WrittenExport, String>,
}

/// What an export holds, and where it is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WrittenExport {
    /// The checkpoint.
    pub checkpoint: CheckpointId,
    /// How many whole iterations it holds.
    pub iteration: Iteration,
    /// Whether it also holds a part of the next.
    pub inside_iteration: bool,
    /// The export's own folder.
    pub folder: String,
}

/// Something that a command did, which cannot be read from the state afterwards.
#[derive(Clone, Debug)]
pub(crate) enum Effect {
    /// This machine has begun or ceased to leave.
    DrainChanged(MachineName),
    /// The request with this key is settled. Without an answer its plan was stale: make another.
    Settled(RetryKey),
    /// This worker no longer has this assignment.
    Released { worker: WorkerInfo, assignment: Assignment, ran_native_code: bool },
    /// The driver with this key may not go on.
    Strayed { job: JobId, key: RetryKey, refusal: Refusal },
    /// The order for this job's pending checkpoint was recalled.
    CheckpointWithdrawn(JobId),
    /// This fetch has this position, and these ranks will answer.
    Fetching { job: JobId, fetch: Fetch, position: Position, ranks: BTreeSet<RankId> },
}

/// The command being applied.
#[derive(Debug)]
pub(crate) struct Applying {
    pub time_ms: u64,
    pub incarnation: Incarnation,
    pub effects: Vec<Effect>,
    /// The job that it concerns.
    pub job: Option<JobId>,
}
