//! Between a node and the leader. Heartbeats are here, so that their cost grows with machines.

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stencil_model::{FieldId, PartitionId, Place};

use crate::environment::Variables;
use crate::export::Contents;
use crate::record::DIVERGED;
use crate::*;

/// How the error begins that a driver prints when the log has lost what it was told.
pub const UNDONE: &str = "the cluster has gone back to an older log";

/// From a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum FromNode {
    /// The first message of a session.
    Hello(Box<Hello>),
    /// It is alive.
    Heartbeat,
    /// Its workers, whenever they change. A run of a worker that is not listed has ended.
    Workers(Vec<WorkerProcess>),
    /// A worker ended, or stopped answering and was killed. Sent before the list that lacks it.
    WorkerEnded(WorkerProcess, WorkerEnd),
    /// This pack, of this many bytes, is now synced to its disk.
    Stored(PackId, u64),
    /// This pack has been coming from a worker for a while, and still is.
    Arriving(PackId),
    /// This pack turned out to be damaged or missing.
    Lost(PackId),
    /// It could not store this pack, and why.
    NotStored(PackId, String),
    /// The driver that it ran for this job ended.
    DriverEnded(JobId, DriverEnd),
    /// The last run of this job's driver here exited with 0. A leader may have died before it logged that.
    DriverSucceeded(JobId),
    /// Lines that a process printed, numbered for [`ToNode::PrintsTaken`]. A flood is cut short, and
    /// only the node's files have it all.
    Printed(u64, Printer, String),
    /// A store request succeeded, or why it failed.
    StoreRequestDone(StoreRequestId, Result<(), String>),
    /// It was still there when this replica confirmation came, and has reported any file that was gone.
    Present(ConfirmationId),
    /// It has read a copy from its disk since this checkpoint asked for that, and found it sound.
    Verified { checkpoint: CheckpointId, pack: PackId },
    /// The page of a record that [`StoreRequest::ReadPage`] asked for.
    Page(PackId, Bytes),
    /// It has been told to stop, and waits for [`ToNode::MayStop`].
    Leaving,
    /// In place of a heartbeat: what its workers have done lately.
    Samples(Vec<account::Sample>),
}

/// A process whose output the node captures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Printer {
    /// The machine's worker with this index, and so its kernels.
    Worker(u32),
    /// The driver of this job.
    Driver(JobId),
}

/// Who a node is, and what it holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// Its machine.
    pub machine: MachineName,
    /// Which run this is.
    pub incarnation: Incarnation,
    /// Where its checkpoint store listens.
    pub store: SocketAddr,
    /// Its process id.
    pub pid: u32,
    /// The number of its account.
    pub account: Option<u32>,
    /// Its folder.
    pub data_dir: String,
    /// Which nodes have used its store's folder.
    pub marks: FolderMarks,
    /// Its workers.
    pub workers: Vec<WorkerProcess>,
    /// Every pack that is synced to its disk, with its size.
    pub packs: Vec<(PackId, u64)>,
    /// The jobs whose drivers it runs.
    pub drivers: Vec<JobId>,
    /// Which machines it may fail with.
    pub domain: FailureDomain,
    /// As in [`FromNode::Leaving`].
    pub is_leaving: bool,
}

/// The marks that nodes have left in one store's folder as they started, each machine's latest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FolderMarks {
    /// This node's.
    pub own: Incarnation,
    /// Those that it found after leaving its own.
    pub others: Vec<Incarnation>,
    /// The same for all nodes whose folders are known to lie on one file system.
    pub file_system: Option<u64>,
}

impl FolderMarks {
    /// Whether two running nodes have one folder. The later to start has found the other's mark.
    pub fn overlap(&self, other: &Self) -> bool {
        self.others.contains(&other.own) || other.others.contains(&self.own)
    }
}

/// A worker as its node sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerProcess {
    /// Which of the machine's workers it is.
    pub index: u32,
    /// Which run this is.
    pub incarnation: Incarnation,
    /// Its process id.
    pub pid: u32,
}

/// How a worker ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerEnd {
    /// The signal or exit code, in words.
    pub how: String,
    /// The tasks that may have caused it: the one that raised the signal if that is known, else all
    /// that were running. None if the node or an operator killed it.
    pub suspects: Vec<(JobId, Place)>,
    /// Whether there are signs that it was killed for the memory that it took.
    pub lacked_memory: bool,
}

/// How a driver ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DriverEnd {
    /// From outside, which says nothing against it.
    Killed,
    /// By a signal that it may have caused, in these words. Running it again may work.
    Crashed(String),
    /// By itself, with this code and the end of its output.
    Exited(i32, String),
    /// It never began, for this machine's lack of room. Another machine may do.
    NoRoom,
    /// Like `Exited`, after its job had refused it. Another run may do better.
    Refused(DriverRefusal, i32, String),
    /// It never began, since this node does not have its first run's value of the secret with this name.
    LacksSecret(String),
}

/// Why a job has refused one run of its driver, and is itself unharmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DriverRefusal {
    /// It differs from the driver that made the job's record, perhaps because its machine does.
    Diverged,
    /// The cluster has gone back to an older log.
    Undone,
}

impl DriverRefusal {
    /// Every variant.
    pub const ALL: [Self; 2] = [Self::Diverged, Self::Undone];
    /// Gives a submitted driver the path of the pipe to which it writes its refusal, as one byte.
    pub const PIPE_VARIABLE: &str = "STENCIL_REFUSALS";

    /// The refusal with which a session has ended, if this message gives one.
    pub fn of(message: &str) -> Option<Self> {
        let mut all = [DIVERGED, UNDONE].into_iter().zip(Self::ALL);
        all.find_map(|(start, refusal)| message.starts_with(start).then_some(refusal))
    }
}

/// From the leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum ToNode {
    /// Try this address, or else another controller. If the connection stays open, another hello
    /// may be sent on it later.
    NotLeader(Option<String>),
    /// After `NotLeader`, unasked: this controller has since learnt of a leader, perhaps itself.
    Elected(String),
    /// The first message of a session. A node hangs up on a term below one that it has seen, and
    /// otherwise adopts the leader's timeouts.
    Welcome(Term, Timeouts),
    /// The node may not join, and why.
    Rejected(String),
    /// It still leads. Its next heartbeat will be this many milliseconds later than usual.
    Heartbeat(u32),
    /// Have the store do this.
    Store(StoreOrder),
    /// Run this driver, unless it is running here already.
    StartDriver(DriverStart),
    /// Kill this job's driver.
    StopDriver(JobId),
    /// Replace this worker process by a fresh one, unless it has ended. It holds no job.
    RestartWorker(Incarnation),
    /// Answer once the store has looked for its files. A checkpoint waits to hear that its holders are all still there.
    ReplicaConfirmation(ConfirmationId),
    /// Kill a worker that is stuck, report its end with this reason, and start another.
    KillWorker { incarnation: Incarnation, reason: String },
    /// The addresses of the log's members, after `Welcome` and whenever they change.
    Controllers(Vec<String>),
    /// It has what was printed up to this number, so the next session need not.
    PrintsTaken(u64),
    /// The machines that stay have taken over all that they can from this leaving one.
    MayStop,
}

/// What the leader has a node's store do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreOrder {
    /// Copy this pack from one of these stores, and report it as `Stored` or `NotStored`.
    Copy(PackId, Vec<SocketAddr>),
    /// Delete these packs, which no checkpoint will ever need again.
    Delete(Vec<PackId>),
    /// Read these copies from disk for the pending checkpoint, which needs them, and report each
    /// as `Verified` or `Lost`.
    Verify(CheckpointId, Vec<PackId>),
    /// This checkpoint is still pending, so read again those of its new copies that were read too long ago.
    Renew(JobId, CheckpointId),
    /// Report each copy whose file is gone as `Lost`, and then report `Present` with this id.
    Confirm(ConfirmationId),
    /// Write or read part of an export, or a page of a record, and report `StoreRequestDone`.
    Request(StoreRequestId, StoreRequest),
}

/// Names a store request by what it achieves, so that an answer is true whichever leader asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreRequestId {
    /// The job that it is for.
    pub job: JobId,
    /// The export's own folder, on shared storage. Empty if the store request concerns no export.
    pub folder: String,
    /// What it writes or reads.
    pub target: StoreRequestTarget,
}

/// The part of an export, or the page, that a store request deals with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum StoreRequestTarget {
    /// The draft of the description, which every later store request reads.
    Draft,
    /// A pack, as the store names it. It may be a page of the record.
    Pack(PackId),
    /// One of several shares of a field's chunks.
    Chunks { field: FieldId, share: u32 },
    /// The description, whose presence makes the folder an export.
    Seal,
}

/// A node's part in an export, an import or the keeping of a record. Each can safely be repeated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum StoreRequest {
    /// Make the export's folder, with a draft of these contents, for the user with this umask.
    Draft(Arc<Contents>, Option<stencil_model::files::Umask>),
    /// Write these partitions of a pack from the store to the folder.
    ExportPieces(PackId, Vec<PartitionId>),
    /// Write a page of the record to the folder: these bytes, or else the store's.
    ExportPage(PackId, Option<Bytes>),
    /// Make Zarr chunks from the pieces of a field that do not each fill one. The work is divided
    /// into `shares`, of which this is one.
    Assemble { field: FieldId, share: u32, shares: u32 },
    /// Check that the folder has every file, and then write the metadata and the description.
    Seal,
    /// Remove the folder of an export that has failed, unless it is whole after all.
    Discard,
    /// Store a page of the record from the folder.
    ImportPage(PackId),
    /// Store these bytes as a page of the record.
    StorePage(PackId, Bytes),
    /// Answer with [`FromNode::Page`].
    ReadPage(PackId),
}

/// A driver that the cluster runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Driver {
    /// Written to a fresh folder, in which the command runs.
    pub files: Vec<(String, Bytes)>,
    /// The program and its arguments.
    pub command: Vec<String>,
}

/// All that a node needs to run a job's submitted driver.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DriverStart {
    /// The job.
    pub job: JobId,
    /// Tells it from any other with that id.
    pub incarnation: Incarnation,
    /// Its name.
    pub name: String,
    /// What to run.
    pub driver: Driver,
    /// Whether the job has finished, which the driver is told.
    pub has_finished: bool,
    /// That of the job's user.
    pub umask: Option<stencil_model::files::Umask>,
    /// Those of the driver's first run, if it has had one.
    pub variables: Option<Variables>,
}
