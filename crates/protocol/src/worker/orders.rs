//! What the leader tells a worker.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stencil_model::{
    Arg, Buffer, Declaration, FieldId, Iteration, KernelId, PartitionId, Schema, Selection, Slice,
    ValueId,
};
use stencil_placement::SharePatch;
use stencil_template::{Fixup, Halos, Template, TemplateId};

use crate::trace::Window;
use crate::*;

/// From the leader. Assignments and grants follow from committed entries, so any leader would give the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToWorker {
    /// Try this address, or else another controller.
    NotLeader(Option<String>),
    /// The first message of a session. A worker hangs up on a term below one that it has seen.
    Welcome(Term),
    /// Take this assignment, dropping any other.
    Join(Box<Join>),
    /// Run these orders.
    Grant(Grant),
    /// Drop this assignment.
    Leave(Assignment),
    /// Answer with [`super::FromWorker::Loads`], for at most this many of the costliest partitions.
    Measure(Assignment, u32),
    /// Answer with [`super::FromWorker::Waits`].
    Explain(Assignment),
    /// Record this job's tasks, under this number, and at most this many; 0 stops the recording.
    Trace {
        /// The job.
        job: JobId,
        /// Tells this recording from others.
        trace: u64,
        /// Which tasks to record.
        window: Window,
        /// How many to record at most.
        tasks_max: u32,
    },
    /// Send the part that was offered of the fetch at this position.
    Pull(Assignment, Position),
    /// Answer with [`super::FromWorker::ProbeReply`], even without this assignment.
    Probe(Assignment),
    /// Answer with [`super::FromWorker::Pong`].
    Ping,
    /// Connect to another worker, and answer with [`super::FromWorker::LinkWorks`] if that succeeds.
    TestLink {
        /// Where that worker listens.
        address: SocketAddr,
    },
    /// These jobs have ended and cannot be retried, so delete the files kept for their rollbacks.
    Forget(Vec<Incarnation>),
    /// Skip the orders at these positions that [can be recalled](Order::can_be_recalled). The ranks
    /// have stopped at the first.
    Recall(Assignment, Range<Position>),
    /// The answer to [`super::FromWorker::IsCurrent`], which a quorum has confirmed. It is `None`
    /// for an unknown job, which may be another cluster's.
    IsCurrent(Option<bool>),
    /// Where stores hold the partitions that the patch at this position brings. It precedes that grant.
    /// With no position, the patch is planned for the end of the job's pause, and they are to be read now.
    Sources(Assignment, Option<Position>, Vec<PackRead>),
    /// To the root: every rank is to run these blocks, so pass them down the reduction tree.
    Relay(Grant),
}

/// What a worker needs before its first grant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Join {
    /// The assignment.
    pub assignment: Assignment,
    /// Tells its job from those of other clusters.
    pub incarnation: Incarnation,
    /// Where its first grant begins.
    pub position: Position,
    /// What was declared before that.
    pub schema: Schema,
    /// What was installed before that, by [`TemplateId`].
    pub templates: Vec<Arc<Template>>,
    /// Where to find the data of the partitions that its first patch brings.
    pub restore: Vec<PackRead>,
    /// Which tasks to save, if the job is being debugged.
    pub debugging: Option<stencil_model::Debugging>,
    /// The tasks before this place in the job's record have published their files.
    pub published_until: u64,
    /// What the tasks of a resumed set-up may not destroy.
    pub exported_results: stencil_model::results::ExportedResults,
    /// That of the job's user.
    pub umask: Option<stencil_model::files::Umask>,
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
    /// Whether the first is on the reader's machine.
    pub is_first_own: bool,
}

/// One partition's field, as it was read from this checkpoint.
pub type SavedField = (PartitionId, FieldId, CheckpointId, Buffer);

/// Leave to run up to a position. In steady state it is the only message that a worker gets, and
/// it answers each with one [`super::Report`]. Each grant begins where the one before ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// Whose it is.
    pub assignment: Assignment,
    /// The first position that it covers.
    pub from: Position,
    /// The first that it does not.
    pub until: Position,
    /// The job's values below this are in the log. No later grant names them, so they can be forgotten.
    pub values_logged: ValueId,
    /// How much of the job was safe when this was sent.
    pub secured: Secured,
    /// In ascending order. Positions that do not concern this worker are left out.
    pub entries: Arc<Vec<Entry>>,
    /// The terms on which its blocks may begin, if the job runs ahead under a cap on lost work.
    pub lease: Option<Lease>,
}

/// Lets a job hold many blocks, though a slowdown may leave no room for them under its cap. The
/// ranks agree on whether each begins. They stop at the first that is too late for any of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    /// It binds the grant's blocks from this position on.
    pub from: Position,
    /// A block begins only when every rank has fewer than this many unfinished.
    pub blocks: u32,
    /// How long it lasts, from the arrival of the rank's oldest grant that is not committed.
    pub ms: u64,
}

/// How much of a job is safe from failures.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secured {
    /// The orders before this are committed.
    pub committed: Position,
    /// Whether a checkpoint is expected to begin within seconds.
    pub is_due_soon: bool,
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
    Upload(FieldId, Vec<Slice>),
    /// Answer with [`super::FromWorker::Offer`]. The selection names only the worker's partitions.
    Fetch(Box<Selection>),
    /// Change the share.
    Patch(Box<Patch>),
    /// Save the worker's partitions.
    Checkpoint(Box<ShardWrite>),
    /// Use these ghost zones from here on, and drop what earlier ones hold.
    GhostZones(Box<GhostZones>),
}

impl Order {
    /// Whether a recall cancels it. The others do not depend on how many blocks have run.
    pub fn can_be_recalled(&self) -> bool {
        matches!(self, Self::Instantiate(_) | Self::Upload(..) | Self::Checkpoint(_))
    }

    /// Whether it has the worker load a shared library.
    pub fn declares_native_kernel(&self) -> bool {
        matches!(self, Self::Declare(Declaration::Kernel(kernel)) if kernel.is_native())
    }
}

/// What workers need to compute each other's cells again, in place of most exchanges
/// (`journal/ghost-zones.md`). With no depths it ends them, unless it has no `tiles` either.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GhostZones {
    /// How many launches in a row may share one exchange, if the job has fixed that.
    pub fixed: Option<u32>,
    /// Otherwise, that number for each kernel for which it is above one.
    pub by_kernel: BTreeMap<KernelId, u32>,
    /// The owner of each of `tiles` that is in the job. Other tiles keep the owners of earlier orders.
    pub owners: Vec<Option<RankId>>,
    /// Where each of those ranks can be reached.
    pub addresses: Vec<(RankId, SocketAddr)>,
    /// Runs of [`PartitionId`]s. With `None`, the order only drops what copies hold.
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    pub tiles: Option<Vec<Range<u32>>>,
}

impl GhostZones {
    /// Whether it gives any depth.
    pub fn is_on(&self) -> bool {
        self.fixed.is_some() || !self.by_kernel.is_empty()
    }

    /// How many launches in a row may share one exchange, if copies must run `kernel` for that.
    pub fn launches(&self, kernel: KernelId) -> u32 {
        self.fixed.or(self.by_kernel.get(&kernel).copied()).unwrap_or(1)
    }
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
    /// Where its entry begins in the job's record.
    pub record: u64,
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
    /// Where each rank that `share` names can be reached.
    pub addresses: Vec<(RankId, SocketAddr)>,
    /// After a change of structure, the halos that are current: they are sent over the new links
    /// alone, and so stay current. Empty for a move, since partitions take their halos along.
    pub refresh: Vec<Halos>,
}

/// A worker's part in a checkpoint. It makes a pack of each field of each shard, and has that stored on
/// one of the `sets`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardWrite {
    /// The checkpoint.
    pub checkpoint: CheckpointId,
    /// The shards that its partitions are divided into.
    pub shards: Vec<Shard>,
    /// The fields written since the last saved checkpoint.
    pub fields: Vec<FieldId>,
    /// How long its bytes may keep a halo waiting in the queue of a link. Zero sets no limit.
    pub deadline_ms: u32,
    /// The stores that it may write to.
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    pub stores: Vec<SocketAddr>,
    /// Whether the first of them is on the worker's machine.
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    pub is_first_store_own: bool,
    /// The sets of them that may hold a pack.
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    pub sets: Vec<StoreSet>,
    /// How many of the sets come first, and load all stores evenly if every worker uses them in turn.
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    pub main_sets: u32,
    /// A store with less room than this for the job takes only pieces that no other will.
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    pub room_min: u64,
    /// Into about how many pieces it gathers the packs.
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    pub pieces: u32,
}

/// Some of a [`ShardWrite`]'s stores, with a bit for each.
pub type StoreSet = u32;

/// Some of a worker's partitions, which are saved together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    /// Its number among the shards of its fields.
    pub id: ShardId,
    /// It has those of the worker's partitions that lie in this range.
    pub partitions: RangeInclusive<PartitionId>,
    /// Nothing reads this. It is kept because stored logs hold it.
    pub holders: Vec<SocketAddr>,
    /// The fields that are divided like this.
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    pub fields: Vec<FieldId>,
}
