//! What a worker tells the leader.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use stencil_model::files::FileUse;
use stencil_model::{Failure, Iteration, KernelId, PartitionId, Place, Scalar, Slice, ValueId};

use crate::trace::Trace;
use crate::*;

/// From a worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromWorker {
    /// The first message of a session.
    Hello(Box<Hello>),
    /// How far it has come.
    Report(Report),
    /// Part of the answer to the fetch at this position, and whether it is the last part. Sent
    /// once: if it is lost, fetch again. Only an empty part is sent without being pulled.
    Fetched {
        /// The sender's part in the job.
        assignment: Assignment,
        /// The fetch's place among the orders.
        position: Position,
        /// The data.
        slices: Vec<Slice>,
        /// Whether this completes the answer.
        is_last: bool,
    },
    /// Something is wrong. Sent again in each new session, while the assignment lasts.
    WorkerFault(Assignment, WorkerFault),
    /// What its partitions have cost lately.
    Loads(Assignment, Loads),
    /// What its hindmost partitions wait for.
    Waits(Assignment, Vec<Wait>),
    /// The trace with this number.
    Traced(u64, Box<Trace>),
    /// The next part of the fetch at this position has this many bytes, and waits to be pulled.
    Offer {
        /// The sender's part in the job.
        assignment: Assignment,
        /// The fetch's place among the orders.
        position: Position,
        /// The size of the next part.
        bytes: u64,
    },
    /// Whether it is getting anywhere.
    ProbeReply(Assignment, Box<ProbeReply>),
    /// It was pinged.
    Pong,
    /// Its process has just been unable to run, and not for lack of a CPU.
    Paused {
        /// For how long.
        ms: u64,
    },
    /// It has reached another worker, as it was asked to.
    LinkWorks {
        /// Where that worker listens.
        address: SocketAddr,
    },
    /// It has reached the worker that listens here with small packets, but not with large ones.
    LinkDropsLargePackets(SocketAddr),
    /// A link has kept stalling for about half a minute, and is stalled now.
    LinkStalls {
        /// Where the worker at its other end listens.
        address: SocketAddr,
        /// For how much of the time, at least.
        percent: u8,
    },
    /// From the root: a lease has run out, and no rank will begin the block at this position. Sent
    /// again in each new session, until that block is recalled.
    Stopped(Assignment, Position),
    /// From the root of a job on automatic tiles, now and then: for how many microseconds a launch
    /// of each kernel keeps its cores busy.
    LaunchTimes(Assignment, Vec<(KernelId, u32)>),
    /// Asks whether this job is running in this attempt. It needs no session, and is sent one at a
    /// time on a connection of its own.
    IsCurrent(Incarnation, Attempt),
    /// It was told to leave this assignment, and all its tasks have now ended.
    Left(Assignment),
    /// From the root: the answers to a [`super::ToWorker::Relay`] that came up the tree.
    Reports(Assignment, Vec<Report>),
}

/// A worker that is not busy, and whose probe reply stays the same, has done nothing in between.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbeReply {
    /// Whether a task is running or ready, or a checkpoint is being read.
    pub is_busy: bool,
    /// How many tasks it has finished and frames it has been sent.
    pub deeds: u64,
    /// What its links have yet to send, or to have acknowledged.
    pub unsent_bytes: u64,
    /// What it waits for, furthest back. `None` if it lacks the assignment.
    pub wait: Option<Wait>,
    /// The job's tasks that its cores are in, from earlier attempts too.
    pub running: Vec<RunningTask>,
    /// The kernels that it has run in this job.
    pub kernels: Vec<KernelHistory>,
}

/// A task that has begun and not ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunningTask {
    /// Its kernel, partition and iteration.
    pub place: Place,
    /// Its kernel again, since names need not be unique.
    pub kernel: KernelId,
    /// The attempt in which it began.
    pub attempt: Attempt,
    /// Its step, which tells it from other tasks in that place.
    pub tick: Tick,
    /// Whether the worker ran two earlier launches of the kernel in the task's attempt.
    pub has_history: bool,
}

/// How one kernel's tasks have gone on one worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KernelHistory {
    /// The kernel.
    pub id: KernelId,
    /// The iteration of its second launch, once a task of that has ended.
    pub second_launch: Option<Iteration>,
    /// The latest launch of which a task has ended.
    pub latest: (Attempt, Tick),
    /// The time that the longest took.
    pub longest_ms: u64,
}

/// Who a worker is, and where it stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// Who it is.
    pub worker: WorkerInfo,
    /// The kernels compiled into it.
    pub builtins: Vec<String>,
    /// The job whose C or Fortran code it may have loaded. It must never run another job.
    pub dedicated_to: Option<JobId>,
    /// Its assignment, and the end of its grants. After `Welcome` it sends a report that repeats every
    /// value that it has not seen logged.
    pub assigned: Option<(Assignment, Position)>,
    /// The assignment that it was told to leave, if it has yet to send [`FromWorker::Left`].
    pub leaving: Option<Assignment>,
    /// The shortest round trip on this connection so far, as the operating system has timed it.
    pub round_trip_us: u32,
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
    pub assignment: Assignment,
    /// It has finished every order before this. Always the end of a grant, or where it joined.
    pub done: Position,
    /// From the root of the reduction tree: the values of the blocks finished since its last report.
    pub values: Vec<(ValueId, Scalar)>,
    /// The time of its tasks before `done` in this attempt, over all cores, in microseconds.
    #[serde(with = "postcard::fixint::le")]
    pub busy_us: u64,
    /// How long it had nothing granted, since its last report, in microseconds.
    #[serde(with = "postcard::fixint::le")]
    pub ungranted_us: u64,
    /// The size of its partitions' fields.
    #[serde(with = "postcard::fixint::le")]
    pub state_bytes: u64,
    /// How its kernels have gone in this attempt, if a task has ended. It is given only after a
    /// checkpoint, and in each new session.
    pub histories: Option<Vec<KernelHistory>>,
    /// The files that its tasks have used in the orders since its last report, launch by launch. The
    /// first report of a session repeats those of all orders that it does not know to be committed.
    pub files: Vec<FileUse>,
}

/// What a worker cannot fix by itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WorkerFault {
    /// The job cannot go on. After [`Failure::UnlikeMachines`] it can, without this machine.
    Failed(Failure),
    /// Messages to this rank may have been lost. Only a rollback fixes that.
    LinkBroken(RankId),
    /// No holder gave a sound copy of this pack.
    Unreadable(PackId),
    /// A holder did not take this checkpoint, and why. The job goes on.
    NotSaved(CheckpointId, String),
    /// A stamp or another invariant did not hold. The worker has stopped, and needs a rollback.
    Inconsistent(String),
}

/// Measured task times.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loads {
    /// The costliest first.
    pub partitions: Vec<PartitionLoad>,
    /// How many times an average partition sends halos in a thousand iterations.
    pub exchanges_per_mille: u32,
    /// How many bytes it sends to all its neighbours each time.
    pub exchange_bytes: u64,
    /// The task time of an average recent iteration by kernel, in nanoseconds.
    pub kernels: BTreeMap<String, u64>,
    /// The memory in use by the worker's process and those that run its Python kernels.
    pub resident_bytes: u64,
}

/// What one partition costs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionLoad {
    /// The partition.
    pub partition: PartitionId,
    /// Its task time in an average recent iteration, in nanoseconds.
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

impl Wait {
    /// The lowest is nearest to the root of a delay. At one tick, what is running or queued holds up
    /// what waits for it.
    pub fn urgency(&self) -> impl Ord + use<> {
        let cause = match self.cause {
            Cause::Running | Cause::Restore | Cause::Resident => 0,
            Cause::Core | Cause::Move(_) => 1,
            _ => 2,
        };
        (self.cause == Cause::Grant, self.tick, cause)
    }
}

/// What is waited for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// Its task is running.
    Running,
    /// Its task is ready, and waits for a core.
    Core,
    /// A halo of the named field, from this partition on this rank.
    Halo {
        /// The field's name.
        field: String,
        /// The partition that sends it.
        partition: PartitionId,
        /// The rank that holds that partition.
        rank: RankId,
    },
    /// A reduced value.
    Value,
    /// This rank's part of a reduction, or its result.
    Reduction(RankId),
    /// Its own data, from this rank.
    Move(RankId),
    /// Data from a checkpoint.
    Restore,
    /// The next grant.
    Grant,
    /// Its MPI rank is not waiting in a call of MPI.
    Resident,
}
