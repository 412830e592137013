//! What a cluster tells people about itself.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use stencil_model::{Failure, FieldId, Iteration};

use crate::*;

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

/// One controller's view of the cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// The controller that answered.
    pub controller: Process,
    /// The leader's address, if it knows one.
    pub leader: Option<String>,
    /// The nodes and workers that are connected to it.
    pub processes: Vec<Process>,
    /// Live jobs, and the latest that ended.
    pub jobs: Vec<JobStatus>,
    /// Machines that get no work, and why.
    pub excluded: Vec<(MachineName, String)>,
    /// How far each drained machine is from being safe to remove. Only the leader knows.
    pub drains: Vec<(MachineName, DrainState)>,
    /// What keeps this controller from voting, if anything does.
    pub waiting: Option<String>,
    /// Whether that reason offers `stencil recover`.
    pub may_need_recovery: bool,
    /// The rank of this controller's log, and the term and the index of its last entry.
    pub log_end: Option<(u64, u64, u64)>,
    /// The machines whose nodes are witnesses for the controllers' log, unless those are changing.
    pub witnesses: Vec<MachineName>,
    /// How many of them must record a commit that a controller misses.
    pub witness_quorum: usize,
    /// Where the saved work is. Only the leader knows.
    pub copies: CopyStatus,
    /// The CPU time that its process has used.
    pub cpu_ms: u64,
}

/// How the copies of saved checkpoints and of jobs' records lie on the connected machines.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyStatus {
    /// The fewest that any pack has, unless nothing is saved.
    pub copies_min: Option<u32>,
    /// The same, if copies on one file system count as one.
    pub disks_min: Option<u32>,
    /// The losses that would take every copy of some pack.
    pub fatal_losses: BTreeSet<CorrelatedLoss>,
    /// The jobs of other logs of which the stores hold packs. Nothing deletes those.
    pub unknown_jobs: BTreeSet<JobId>,
    /// The names of the failed jobs whose checkpoints are kept.
    pub failed_jobs: Vec<String>,
    /// The jobs that keep an older checkpoint, since only that has a durable or second-zone copy; and its iteration.
    pub older_checkpoints: Vec<(String, u64)>,
}

/// What keeps a drained machine from being removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, derive_more::Display)]
pub enum DrainState {
    /// Nothing does.
    #[display("drained, and safe to remove")]
    Safe,
    /// The leader is new, and has yet to hear from every machine.
    #[display("draining: the leader has yet to hear from every machine")]
    Unknown,
    /// Its node is not connected, so its copies can be neither listed nor moved.
    #[display("drained, but its node is not connected, so its copies cannot be moved")]
    Absent,
    /// It still runs part of a job.
    #[display("draining: its work is moving to other machines")]
    Working,
    /// Some packs rely on its copies, or a checkpoint is still being written to it.
    #[display("draining: its copies are being made again on other machines")]
    Copying,
    /// The same, but too few other machines are up to take the copies.
    #[display(
        "idle, but not safe to remove: fewer than three other machines can take its copies; \
         add a machine, make room on a full disk, or export first"
    )]
    NoRoom,
}

/// What a process is for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Role {
    #[default]
    Controller,
    Node,
    Worker,
}

/// One process of the cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    /// What it is for.
    pub role: Role,
    /// Where it runs.
    pub machine: MachineName,
    /// Its process id there.
    pub pid: u32,
    /// The number of its account there.
    #[serde(default)]
    pub account: Option<u32>,
    /// Its folder there; for a worker, its node's.
    pub data_dir: String,
    /// Whether it is the controller that leads.
    pub leader: bool,
    /// Where it listens.
    pub address: String,
    /// For a worker, which of its machine's it is.
    pub index: Option<u32>,
    /// For a worker, its cores.
    pub cores: Option<u32>,
    /// For a worker, the job that holds it.
    pub job: Option<String>,
    /// Which machines it may fail with.
    #[serde(default)]
    pub domain: FailureDomain,
}

/// One job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobStatus {
    /// Its id.
    pub id: JobId,
    /// Its name.
    pub name: String,
    /// What it is doing.
    pub state: JobState,
    /// How many iterations are committed.
    pub iteration: Iteration,
    /// How many the driver expects.
    pub iterations: Option<Iteration>,
    /// How many partitions it has.
    pub partitions: u64,
    /// The workers that run it, and how many partitions each holds.
    pub workers: Vec<(WorkerName, u64)>,
    /// How many spares it holds.
    pub spares: u32,
    /// The current attempt.
    pub attempt: Attempt,
    /// The current epoch.
    pub epoch: Epoch,
    /// The iteration of its newest saved checkpoint.
    pub checkpoint: Option<Iteration>,
    /// When that was taken, or else when the job started, in milliseconds since 1970. A failure
    /// undoes the work since then.
    pub unsaved_since_ms: u64,
    /// How often it checkpoints and why, or why it cannot.
    pub checkpoint_policy: String,
    /// Always false, but a part of format 1.
    pub needs_input_files: bool,
    /// Its traffic under this leader.
    pub traffic: Traffic,
    /// What has become of its driver, if the cluster runs that. It may go on after the job finishes.
    pub script: Option<ScriptState>,
    /// As its [`JobSpec`](crate::client::JobSpec) has it.
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    pub priority: i32,
    /// What it waits for, if it is queued, is suspended, or has stopped in order to be.
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    pub reason: Option<String>,
}

/// The state of a driver that the cluster runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScriptState {
    /// It has not exited.
    Running,
    /// It exited with code 0 after finishing its job.
    Succeeded,
    /// It failed after finishing its job.
    Failed {
        /// How it ended, with its last output.
        reason: String,
    },
    /// No exit is logged, and no connected node runs it. A late report may still settle this.
    Missing,
}

/// What a job is doing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobState {
    /// It waits for workers.
    Queued,
    /// It has released its workers, and goes on when it is released or its driver is run again.
    Suspended,
    /// It has them.
    Running,
    /// It needs one of these machines for a copy of its checkpoint.
    WaitingForMachines(Vec<MachineName>),
    /// It is over.
    Ended(Outcome),
}

/// What a leader has exchanged with one job's workers, in both directions, and what else it
/// has counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// The leader that counted. Counts start from zero under each.
    pub term: Term,
    /// Messages.
    pub messages: u64,
    /// Their encoded size.
    pub bytes: u64,
    /// Blocks run from a template.
    pub blocks_replayed: u64,
    /// Blocks sent whole.
    pub blocks_sent: u64,
    /// Preconditions that failed.
    pub fixups: u64,
    /// Where the job's core-time has gone. This alone is carried over from leader to leader.
    pub core_time: CoreTime,
    /// The CPU time of the leader's whole process since it started. Only a driver is told.
    pub leader_cpu_ms: u64,
}

/// Something that happened to a job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// Rises with each event of the job.
    pub index: u64,
    /// The leader's wall clock, in milliseconds since 1970.
    pub time_ms: u64,
    /// The iteration that it concerns.
    pub iteration: Iteration,
    /// What happened.
    pub kind: EventKind,
}

/// What happened. Its tag in `stencil events` is the variant's name in snake case.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum EventKind {
    /// The job got its workers.
    Started { workers: u32 },
    /// Every worker has finished this many iterations. Strictly increasing.
    Committed,
    /// The state after this many iterations is safe. `machines_min` is the fewest distinct machines
    /// that hold any partition, and `policy` says when the next is due and why.
    CheckpointSaved {
        checkpoint: CheckpointId,
        machines_min: u32,
        bytes: u64,
        policy: String,
        left_out: Vec<FieldId>,
    },
    /// A checkpoint was given up, or none can be saved. The one before it stays.
    CheckpointFailed { reason: String },
    /// The job rolled back to this iteration.
    Resumed { attempt: Attempt, reason: String },
    /// Placement or graph changed, from this iteration on.
    Patched { epoch: Epoch, partitions: u64, reason: String },
    /// The job cannot resume without one of these machines.
    Waiting { machines: Vec<MachineName> },
    /// Another controller took over.
    LeaderChanged { term: Term },
    /// The state after this many iterations is in this folder, on request or else periodically.
    Exported { folder: String, requested: bool, inside_iteration: bool },
    /// An export was given up. The one before it stays.
    ExportFailed { reason: String, requested: bool },
    /// The job's state after this many iterations has been read from this folder.
    Imported { folder: String },
    /// The job ran to its end.
    Finished,
    /// The job failed or was cancelled.
    Failed { reason: String },
    /// Every worker is alive and waits for something that is not coming. A rollback follows.
    Hung { reason: String },
    /// The job gave up its workers, or its place in the queue.
    Suspended { reason: String },
    /// From here on, up to so many launches of these kernels share one exchange between workers.
    GhostZones { launches: Vec<(String, u32)> },
}

/// Begins a printed line that is a Python kernel's log record, in JSON, for its driver's loggers.
pub const LOG_RECORD_MARK: &str = "log record: ";

/// Lines that a job's kernels or submitted driver printed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Printed {
    /// Rises with each entry, across leaders too.
    pub index: u64,
    /// The leader's wall clock, in milliseconds since 1970.
    pub time_ms: u64,
    /// A worker's name, or `driver`.
    pub source: String,
    /// The lines.
    pub text: String,
}
