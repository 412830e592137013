//! Which packs make up a job's checkpoint.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stencil_model::{FieldId, PartitionId};
use stencil_protocol::worker::ShardWrite;
use stencil_protocol::{CheckpointId, JobId, MachineName, PackId, ShardId};

use crate::Copysets;

/// For each field that was ever written, the checkpoint whose packs hold it.
type Sources = BTreeMap<FieldId, CheckpointId>;

/// A job's saved checkpoint and the one in progress. It is part of the replicated state.
///
/// A checkpoint writes only the fields marked since the one before, and inherits the rest. Ids only
/// rise, and nothing is inherited except from the saved checkpoint. So a pack that the manifest has
/// let go is never needed again, and even a deposed leader can safely order it deleted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    job: JobId,
    next: CheckpointId,
    saved: Option<CheckpointId>,
    sources: Sources,
    /// The pending checkpoint, and the fields that it writes.
    pending: Option<(CheckpointId, BTreeSet<FieldId>)>,
    /// The fields written since the pending checkpoint, or else since the saved one.
    marked: BTreeSet<FieldId>,
    /// The fields whose present contents nothing can read.
    dead: BTreeSet<FieldId>,
    /// More fields for the next checkpoint alone to treat as dead.
    omitted: BTreeSet<FieldId>,
    /// Those that the pending checkpoint neither writes nor inherits for that reason.
    left_out: BTreeSet<FieldId>,
    cuts: BTreeMap<CheckpointId, Cut>,
}

/// How one checkpoint divided the partitions into shards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cut {
    /// In ascending order.
    shards: Vec<(PartitionId, ShardId)>,
    /// For each shard, its copyset.
    holders: Vec<Vec<MachineName>>,
    /// For each pack that was copied to other machines, its copyset and then those.
    repaired: BTreeMap<(ShardId, FieldId), Vec<MachineName>>,
}

impl Cut {
    pub fn shard_count(&self) -> usize {
        self.holders.len()
    }

    pub fn shard_of(&self, partition: PartitionId) -> Option<ShardId> {
        let found = self.shards.binary_search_by_key(&partition, |&(partition, _)| partition);
        found.ok().map(|index| self.shards[index].1)
    }
}

impl Manifest {
    /// A manifest with nothing saved. Checkpoint ids start at the time of the job's creation, so
    /// that packs which outlived an earlier, wiped log can never pass for this job's.
    pub fn new(job: JobId, created_ms: u64) -> Self {
        Self {
            job,
            next: CheckpointId(created_ms),
            saved: None,
            sources: Sources::new(),
            pending: None,
            marked: BTreeSet::new(),
            dead: BTreeSet::new(),
            omitted: BTreeSet::new(),
            left_out: BTreeSet::new(),
            cuts: BTreeMap::new(),
        }
    }

    /// Makes another job's saved checkpoint this new job's. No machine holds its packs yet.
    pub fn adopt(&mut self, other: &Self) {
        *self = Self { job: self.job, next: self.next.max(other.next), ..other.clone() };
        self.roll_back();
        self.cuts.values_mut().flat_map(|cut| &mut cut.holders).for_each(Vec::clear);
        self.cuts.values_mut().for_each(|cut| cut.repaired.clear());
    }

    /// The job.
    pub fn job(&self) -> JobId {
        self.job
    }

    /// The newest acknowledged checkpoint.
    pub fn saved(&self) -> Option<CheckpointId> {
        self.saved
    }

    /// The checkpoint that is being written.
    pub fn pending(&self) -> Option<CheckpointId> {
        self.pending.as_ref().map(|(id, _)| *id)
    }

    /// Notes that an order just sequenced writes this field.
    pub fn mark_written(&mut self, field: FieldId) {
        self.marked.insert(field);
        self.dead.remove(&field);
    }

    /// Notes that no driver can read this field before it is overwritten. Checkpoints leave it out
    /// until it is marked as written, and a restore then finds it as it was declared.
    pub fn mark_dead(&mut self, field: FieldId) {
        self.dead.insert(field);
    }

    /// Has only the next checkpoint leave this field out. Returns false if it would hold nothing of
    /// it in any case.
    pub fn omit(&mut self, field: FieldId) -> bool {
        self.has_contents(field) && !self.dead.contains(&field) && self.omitted.insert(field)
    }

    /// The fields that have been written, but that the pending checkpoint leaves out.
    pub fn left_out(&self) -> impl Iterator<Item = FieldId> {
        self.left_out.iter().copied().filter(|_| self.pending.is_some())
    }

    /// Notes that no pack can be inherited: partitions were added or removed, or packs were lost.
    pub fn mark_all_written(&mut self) {
        self.marked.extend(self.sources.keys());
        self.marked.extend(self.pending.iter().flat_map(|(_, fields)| fields));
    }

    /// Begins a checkpoint behind the orders sequenced so far, and abandons any that is pending.
    ///
    /// `members` gives each member's machine and partitions. The result gives each one's part, in
    /// the same order, or `None` if it has nothing to write.
    pub fn begin<'a>(
        &mut self,
        copysets: &Copysets,
        members: impl IntoIterator<Item = (&'a MachineName, impl IntoIterator<Item = PartitionId>)>,
        deadline_ms: u32,
    ) -> (CheckpointId, Vec<Option<ShardWrite>>) {
        if let Some(pending) = self.pending() {
            self.abandon(pending);
        }
        let checkpoint = self.next;
        self.next = checkpoint.next();
        let unwanted = &std::mem::take(&mut self.omitted) | &self.dead;
        self.left_out = unwanted.into_iter().filter(|&field| self.has_contents(field)).collect();
        let fields = &std::mem::replace(&mut self.marked, self.left_out.clone()) - &self.left_out;
        let mut cut = Cut::default();
        let mut add_shard = |machine, partitions: &mut dyn Iterator<Item = PartitionId>| {
            let shard = ShardId(cut.holders.len() as u32);
            let before = cut.shards.len();
            cut.shards.extend(partitions.map(|partition| (partition, shard)));
            if cut.shards.len() == before || fields.is_empty() {
                return None;
            }
            let (machines, holders) = copysets.of(machine).cloned().unzip();
            cut.holders.push(machines);
            let fields = fields.iter().copied().collect();
            Some(ShardWrite { checkpoint, shard, fields, holders, deadline_ms })
        };
        let writes = members
            .into_iter()
            .map(|(machine, partitions)| add_shard(machine, &mut partitions.into_iter()))
            .collect();
        cut.shards.sort_unstable();
        self.cuts.insert(checkpoint, cut);
        self.pending = Some((checkpoint, fields));
        (checkpoint, writes)
    }

    /// Makes this the saved checkpoint. Does nothing, and returns false, unless it is pending.
    pub fn acknowledge(&mut self, checkpoint: CheckpointId) -> bool {
        let Some((_, fields)) = self.pending.take_if(|(id, _)| *id == checkpoint) else {
            return false;
        };
        self.saved = Some(checkpoint);
        self.sources.retain(|field, _| !self.left_out.contains(field));
        self.sources.extend(fields.into_iter().map(|field| (field, checkpoint)));
        self.drop_unused_cuts();
        true
    }

    /// Gives up this checkpoint for good. Does nothing, and returns false, unless it is pending.
    pub fn abandon(&mut self, checkpoint: CheckpointId) -> bool {
        let Some((_, fields)) = self.pending.take_if(|(id, _)| *id == checkpoint) else {
            return false;
        };
        self.marked.extend(fields);
        self.drop_unused_cuts();
        true
    }

    /// Returns to the saved checkpoint, before the history is sequenced afresh.
    pub fn roll_back(&mut self) {
        self.pending = None;
        self.marked.clear();
        self.dead.clear();
        self.drop_unused_cuts();
    }

    /// Gives no later checkpoint an id below `first`, since stores may hold packs with such ids.
    pub fn skip_ids_below(&mut self, first: CheckpointId) {
        self.next = self.next.max(first);
    }

    /// Records where repairs put packs, so that a later leader can name the machines it needs.
    /// Packs that are not in use here are ignored.
    pub fn add_holders(&mut self, copies: &[(PackId, MachineName)]) {
        for (pack, machine) in copies.iter().filter(|(pack, _)| pack.job == self.job) {
            let Some(cut) = self.cuts.get_mut(&pack.checkpoint) else { continue };
            let Some(copyset) = cut.holders.get(pack.shard.index()) else { continue };
            let holders =
                cut.repaired.entry((pack.shard, pack.field)).or_insert_with(|| copyset.clone());
            if !holders.contains(machine) {
                holders.push(machine.clone());
            }
        }
    }

    /// Every pack of the saved checkpoint.
    pub fn saved_packs(&self) -> impl Iterator<Item = PackId> {
        self.sources.iter().flat_map(|(&field, &checkpoint)| self.packs(field, checkpoint))
    }

    /// The packs of the saved checkpoint that the pending one uses too. None if none is pending.
    pub(crate) fn inherited_packs(&self) -> impl Iterator<Item = PackId> {
        let sources = self.pending_sources().into_iter().flatten();
        let inherited = sources.filter(|&(_, checkpoint)| Some(checkpoint) != self.pending());
        inherited.flat_map(|(field, checkpoint)| self.packs(field, checkpoint))
    }

    /// Whether the saved or the pending checkpoint uses this field's packs from that checkpoint.
    pub(crate) fn uses(&self, field: FieldId, checkpoint: CheckpointId) -> bool {
        self.sources.get(&field) == Some(&checkpoint)
            || matches!(&self.pending, Some((id, all)) if *id == checkpoint && all.contains(&field))
    }

    /// Whether no later state of this manifest can use those packs.
    pub(crate) fn has_let_go(&self, field: FieldId, checkpoint: CheckpointId) -> bool {
        checkpoint < self.next && !self.uses(field, checkpoint)
    }

    /// Whether a manifest from outside has a saved checkpoint, and keeps the invariants.
    pub(crate) fn is_restorable(&self) -> bool {
        let is_sound = |cut: &Cut| {
            cut.shards.is_sorted() && cut.shards.iter().all(|(_, s)| s.index() < cut.holders.len())
        };
        let is_known =
            |id: &CheckpointId| Some(*id) <= self.saved && self.cuts.get(id).is_some_and(is_sound);
        self.saved.is_some_and(|saved| saved < self.next && self.next.0 < u64::MAX / 2)
            && self.sources.values().all(is_known)
    }

    pub(crate) fn sources(&self) -> &Sources {
        &self.sources
    }

    /// What the sources will be if the pending checkpoint is acknowledged.
    pub(crate) fn pending_sources(&self) -> Option<Sources> {
        let (checkpoint, fields) = self.pending.as_ref()?;
        let mut sources = self.sources.clone();
        sources.retain(|field, _| !self.left_out.contains(field));
        sources.extend(fields.iter().map(|&field| (field, *checkpoint)));
        Some(sources)
    }

    /// Panics unless the checkpoint is in use.
    pub(crate) fn cut(&self, checkpoint: CheckpointId) -> &Cut {
        &self.cuts[&checkpoint]
    }

    /// Panics unless the checkpoint is in use.
    pub(crate) fn packs(
        &self,
        field: FieldId,
        checkpoint: CheckpointId,
    ) -> impl Iterator<Item = PackId> + use<> {
        let job = self.job;
        let shards = (0..self.cut(checkpoint).shard_count() as u32).map(ShardId);
        shards.map(move |shard| PackId { job, checkpoint, shard, field })
    }

    /// The machines that were given this pack. Empty if it is not in use.
    pub(crate) fn holders(&self, pack: PackId) -> &[MachineName] {
        let cut =
            self.cuts.get(&pack.checkpoint).filter(|_| self.uses(pack.field, pack.checkpoint));
        let repaired = cut.and_then(|cut| cut.repaired.get(&(pack.shard, pack.field)));
        repaired.or_else(|| cut?.holders.get(pack.shard.index())).map_or(&[], Vec::as_slice)
    }

    fn has_contents(&self, field: FieldId) -> bool {
        self.marked.contains(&field) || self.sources.contains_key(&field)
    }

    fn drop_unused_cuts(&mut self) {
        let used: BTreeSet<_> = self.sources.values().copied().chain(self.pending()).collect();
        self.cuts.retain(|checkpoint, _| used.contains(checkpoint));
    }
}
