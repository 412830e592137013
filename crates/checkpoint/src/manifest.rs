//! Which packs make up a job's checkpoint.

mod testing;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use stencil_model::{FieldId, PartitionId};
use stencil_protocol::worker::{Shard, ShardWrite};
use stencil_protocol::{CheckpointId, CorrelatedLoss, JobId, MachineName, PackId, ShardId};

use crate::Copysets;

/// For the first field of each bundle, the checkpoint whose packs hold that bundle.
type Sources = BTreeMap<FieldId, CheckpointId>;

/// Set in the ids under which pages are stored, and in no checkpoint's.
const PAGES: u64 = 1 << 63;

/// A job's saved checkpoint and the one in progress. It is part of the replicated state.
///
/// A checkpoint writes only the fields marked since the one before and those that shared their packs, and
/// inherits the rest. Fields that share packs are a *bundle*, which goes by its first field's id. Ids only
/// rise, and nothing is inherited except from the saved checkpoint. So a pack that the manifest has
/// let go is never needed again, and even a deposed leader can safely order it deleted.
///
/// The log may have been put back to an older state, unnoticed, while the stores kept the packs of
/// the history that it has lost. So ids begin at random, and each leader makes them
/// [jump](Self::renew_ids).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    job: JobId,
    next: CheckpointId,
    /// The latest checkpoint to begin. A lost history's packs stay until one with a higher id has,
    /// since a job that cannot go on from this log may yet be given back the right one.
    begun: Option<CheckpointId>,
    saved: Option<CheckpointId>,
    sources: Sources,
    /// An earlier checkpoint that is kept whole, since the later ones have too few copies.
    fallback: Option<(CheckpointId, Sources)>,
    /// The pending checkpoint, and the bundles that it writes.
    pending: Option<(CheckpointId, BTreeSet<FieldId>)>,
    /// The fields written since the pending checkpoint, or else since the saved one.
    marked: BTreeSet<FieldId>,
    /// The fields whose present contents nothing can read.
    dead: BTreeSet<FieldId>,
    /// Those that the pending checkpoint neither writes nor inherits for that reason.
    left_out: BTreeSet<FieldId>,
    cuts: BTreeMap<CheckpointId, Sharding>,
    /// Whether any checkpoint was ever begun on three machines.
    had_full_copysets: bool,
    /// The pages of the job's record are packs too. Each has its page's number as its field, so that
    /// it can be let go by itself. This gives their id, from each page on.
    page_ids: BTreeMap<u64, CheckpointId>,
    skipped_pages: Range<u64>,
    /// The oldest refuge, in snapshots of formats 4 and 5 only.
    #[serde(default, deserialize_with = "stencil_formats::since::<4, _, _>")]
    refuge: Option<(Box<Manifest>, BTreeSet<CorrelatedLoss>)>,
    /// Earlier checkpoints that would survive these losses, while the saved one would not. Their packs
    /// stay on the machines that the losses would spare, and are not repaired.
    #[serde(default, deserialize_with = "stencil_formats::since::<5, _, _>")]
    later_refuges: Vec<(Box<Manifest>, BTreeSet<CorrelatedLoss>)>,
    /// In a refuge, the number of pages that its record has.
    #[serde(default, deserialize_with = "stencil_formats::since::<5, _, _>")]
    pages_end: Option<u64>,
    /// Whether workers cut the latest checkpoint into several pieces.
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    is_in_pieces: bool,
    /// How many orders have written each field since the latest checkpoint began.
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    writes: BTreeMap<FieldId, u32>,
}

/// The place of a checkpoint's or a page's id in the one sequence from which both are taken.
pub(crate) fn without_page_bit(id: CheckpointId) -> CheckpointId {
    CheckpointId(id.0 & !PAGES)
}

/// How one checkpoint divided the partitions of its fields into shards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sharding {
    /// In ascending order.
    shards: Vec<(PartitionId, ShardId)>,
    /// The machines that each worker's shards were meant for, or had a choice of.
    holders: Vec<Vec<MachineName>>,
    /// For each pack that was copied to other machines, its copyset and then those.
    repaired: BTreeMap<(ShardId, FieldId), Vec<MachineName>>,
    /// The bundles that were divided in other ways than this.
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    others: Vec<(Vec<FieldId>, Sharding)>,
    /// For each shard, its place in `holders`. Formats up to 5 list the holders of each shard instead.
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    writers: Vec<u32>,
    /// The other fields of each bundle, however it was divided.
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    bundled: BTreeMap<FieldId, Vec<FieldId>>,
    /// All the machines in `holders`, since a drain asks about each of its own at every heartbeat.
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    recipients: BTreeSet<MachineName>,
}

impl Sharding {
    /// Cuts a rank's partitions into at most `count` more shards, and lists each for each bundle.
    fn add(
        &mut self,
        partitions: &[PartitionId],
        count: usize,
        holders: &[MachineName],
        bundles: &[Vec<FieldId>],
    ) -> Vec<Shard> {
        let mut shards = Vec::new();
        for part in partitions.chunks(partitions.len().div_ceil(count)) {
            let id = ShardId(self.writers.len() as u32);
            self.writers.push(self.holders.len() as u32);
            self.shards.extend(part.iter().map(|&partition| (partition, id)));
            shards.extend(bundles.iter().cloned().map(|fields| Shard {
                id,
                partitions: part[0]..=part[part.len() - 1],
                holders: Vec::new(),
                fields,
            }));
        }
        self.holders.push(holders.to_vec());
        shards
    }

    fn holders_of(&self, shard: ShardId) -> Option<&Vec<MachineName>> {
        self.holders.get(self.writers.get(shard.index()).map_or(shard.index(), |&it| it as usize))
    }

    fn place_of(&self, field: FieldId) -> Option<usize> {
        self.others.iter().position(|(fields, _)| fields.binary_search(&field).is_ok())
    }

    fn of(&self, field: FieldId) -> &Self {
        self.place_of(field).map_or(self, |place| &self.others[place].1)
    }

    pub fn shard_count(&self) -> usize {
        self.holders.len().max(self.writers.len())
    }

    pub fn shard_of(&self, partition: PartitionId) -> Option<ShardId> {
        let found = self.shards.binary_search_by_key(&partition, |&(partition, _)| partition);
        found.ok().map(|index| self.shards[index].1)
    }
}

impl Manifest {
    /// A manifest with nothing saved, whose ids start at `first`. That should be random, so that
    /// packs which outlived an earlier job with the same id can never pass for this one's.
    pub fn new(job: JobId, first: u64) -> Self {
        let mut manifest = Self { job, ..Self::default() };
        manifest.renew_ids(first, 0);
        manifest
    }

    /// What remains once the job has ended: the names of its record's pages.
    pub fn retire(self) -> Self {
        let Self { job, page_ids, skipped_pages, .. } = self;
        Self { job, page_ids, skipped_pages, ..Self::default() }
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

    /// Whether the pending checkpoint is being written to this machine.
    pub fn is_writing_to(&self, machine: &MachineName) -> bool {
        self.pending().is_some_and(|id| self.cuts[&id].recipients.contains(machine))
    }

    pub(crate) fn is_in_pieces(&self) -> bool {
        self.is_in_pieces
    }

    /// Whether the job has had enough machines for every copy, however few are up now.
    pub(crate) fn had_full_copysets(&self) -> bool {
        self.had_full_copysets
    }

    /// Notes that an order just sequenced writes this field.
    pub fn mark_written(&mut self, field: FieldId) {
        self.marked.insert(field);
        self.dead.remove(&field);
        self.writes.entry(field).and_modify(|it| *it = it.saturating_add(1)).or_insert(1);
    }

    /// Notes that no driver can read this field before it is overwritten. Checkpoints leave it out
    /// until it is marked as written, and a restore then finds it as it was declared.
    pub fn mark_dead(&mut self, field: FieldId) {
        self.dead.insert(field);
    }

    /// Notes that the orders which made fields dead may have been taken back.
    pub fn mark_none_dead(&mut self) {
        self.dead.clear();
    }

    /// The fields that have been written, but that the pending checkpoint leaves out.
    pub fn left_out(&self) -> impl Iterator<Item = FieldId> {
        self.left_out.iter().copied().filter(|_| self.pending.is_some())
    }

    /// Notes that no pack can be inherited: partitions were added or removed, or packs were lost.
    pub fn mark_all_written(&mut self) {
        self.marked.extend(Vec::from_iter(self.saved_fields().chain(self.pending_fields())));
    }

    /// Begins a checkpoint behind the orders sequenced so far, and abandons any that is pending.
    ///
    /// `ranks` gives each rank's machine and partitions. The result gives each one's part, in
    /// the same order, or `None` if it has nothing to write.
    pub fn begin<'a>(
        &mut self,
        copysets: &Copysets,
        ranks: impl IntoIterator<Item = (&'a MachineName, impl IntoIterator<Item = PartitionId>)>,
        deadline_ms: u32,
    ) -> (CheckpointId, Vec<Option<ShardWrite>>) {
        if let Some(pending) = self.pending() {
            self.abandon(pending);
        }
        let checkpoint = self.next;
        (self.next, self.begun) = (checkpoint.next(), Some(checkpoint));
        self.had_full_copysets |= copysets.are_full();
        self.is_in_pieces = copysets.pieces() > 1;
        let has_contents = |id: &&FieldId| self.marked.contains(id) || self.stores(**id);
        self.left_out = self.dead.iter().filter(has_contents).copied().collect();
        let mut fields = std::mem::replace(&mut self.marked, self.left_out.clone());
        // A pack that was partly out of date would take more room than a checkpoint is allowed.
        for (&first, &id) in &self.sources {
            if self.fields_of(first, id).any(|it| fields.contains(&it) || self.dead.contains(&it)) {
                fields.extend(self.fields_of(first, id));
            }
        }
        let (fields, counts) = (&fields - &self.left_out, std::mem::take(&mut self.writes));
        let ranks = Vec::from_iter(ranks.into_iter().map(|(at, all)| (at, Vec::from_iter(all))));
        let bundles = copysets.cuts.bundles(
            fields.iter().map(|it| (*it, counts.get(it).copied().unwrap_or(0))),
            ranks.iter().map(|it| it.1.len()).max().unwrap_or(0),
        );
        let bundled = BTreeMap::from_iter(bundles.iter().map(|it| (it[0], it[1..].to_vec())));
        let mut by_count = BTreeMap::<usize, Vec<_>>::new();
        bundles
            .into_iter()
            .for_each(|it| by_count.entry(copysets.shards(&it)).or_default().push(it));
        let mut cuts = vec![Sharding::default(); by_count.len()];
        let write = |(machine, mut partitions): (_, Vec<PartitionId>)| {
            if partitions.is_empty() || fields.is_empty() {
                return None;
            }
            partitions.sort_unstable();
            let (holders, sets) = copysets.choices(machine);
            let (machines, stores): (Vec<_>, _) = holders.into_iter().cloned().unzip();
            let ways = cuts.iter_mut().zip(&by_count);
            let shards =
                ways.flat_map(|(cut, (&count, all))| cut.add(&partitions, count, &machines, all));
            Some(ShardWrite {
                checkpoint,
                shards: shards.collect(),
                fields: fields.iter().copied().collect(),
                deadline_ms,
                stores,
                is_first_store_own: machines[0] == *machine,
                sets,
                main_sets: copysets.main_sets().len() as u32,
                room_min: copysets.room_min(),
                pieces: copysets.pieces(),
            })
        };
        let writes = ranks.into_iter().map(write).collect();
        cuts.iter_mut().for_each(|cut| cut.shards.sort_unstable());
        let mut ways = by_count.values().map(|all| all.iter().map(|it| it[0]).collect()).zip(cuts);
        let first = ways.next().unwrap_or_default().1;
        self.pending = Some((checkpoint, bundled.keys().copied().collect()));
        let mut recipients = BTreeSet::new();
        recipients.extend(first.holders.iter().flatten().cloned());
        let others = ways.collect();
        self.cuts.insert(checkpoint, Sharding { others, bundled, recipients, ..first });
        (checkpoint, writes)
    }

    /// Makes this the saved checkpoint. Does nothing, and returns false, unless it is pending.
    pub fn acknowledge(&mut self, checkpoint: CheckpointId) -> bool {
        let Some(sources) = self.pending_sources().filter(|_| self.pending() == Some(checkpoint))
        else {
            return false;
        };
        (self.saved, self.sources, self.pending) = (Some(checkpoint), sources, None);
        self.drop_unused_cuts();
        true
    }

    /// Keeps the packs of the saved checkpoint through later acknowledgements.
    pub fn keep_as_fallback(&mut self) {
        self.fallback = self.saved.map(|saved| (saved, self.sources.clone()));
    }

    /// Lets go of them.
    pub fn drop_fallback(&mut self) {
        self.fallback = None;
        self.drop_unused_cuts();
    }

    /// Makes the fallback the saved checkpoint, if there is one, and lets go of all later ones.
    pub fn fall_back(&mut self) {
        if let Some((saved, sources)) = self.fallback.take() {
            (self.saved, self.sources) = (Some(saved), sources);
            self.roll_back();
        }
    }

    /// This manifest as it would be after [`Self::fall_back`].
    pub fn of_fallback(&self) -> Option<Self> {
        let mut earlier = self.fallback.is_some().then(|| self.clone())?;
        earlier.fall_back();
        Some(earlier)
    }

    /// Keeps the fallback, or else the saved checkpoint, as the refuge from these losses. Returns
    /// false if that holds nothing.
    pub fn keep_as_refuge(&mut self, losses: BTreeSet<CorrelatedLoss>, pages: u64) -> bool {
        let mut earlier = Self { refuge: None, later_refuges: Vec::new(), ..self.clone() };
        earlier.fall_back();
        earlier.roll_back();
        earlier.pages_end = Some(pages);
        let has_packs = !earlier.sources.is_empty();
        self.later_refuges.extend(has_packs.then(|| (earlier.into(), losses)));
        has_packs
    }

    /// Lets go of the refuges that guard against none of these losses. Says of each whether it stays.
    pub fn limit_refuges_to(&mut self, risks: &BTreeSet<CorrelatedLoss>) -> Vec<bool> {
        let all = &mut self.later_refuges;
        all.splice(..0, self.refuge.take());
        all.iter_mut().for_each(|(_, losses)| losses.retain(|it| risks.contains(it)));
        let stays = all.iter().map(|(_, losses)| !losses.is_empty()).collect();
        all.retain(|(_, losses)| !losses.is_empty());
        stays
    }

    /// For each refuge, oldest first: the manifest whose saved checkpoint it is, and the losses that
    /// it would survive.
    pub fn refuges(&self) -> impl Iterator<Item = (&Self, &BTreeSet<CorrelatedLoss>)> {
        self.refuge.iter().chain(&self.later_refuges).map(|(earlier, losses)| (&**earlier, losses))
    }

    /// The losses of those refuges that use this field's packs from that checkpoint, if any does.
    pub(crate) fn guarded_losses(
        &self,
        field: FieldId,
        id: CheckpointId,
    ) -> Option<Vec<&CorrelatedLoss>> {
        let users = self.refuges().filter(|(earlier, _)| earlier.uses(field, id));
        Some(Vec::from_iter(users.flat_map(|it| it.1))).filter(|it| !it.is_empty())
    }

    /// Gives up this checkpoint for good. Does nothing, and returns false, unless it is pending.
    pub fn abandon(&mut self, checkpoint: CheckpointId) -> bool {
        if self.pending() != Some(checkpoint) {
            return false;
        }
        self.marked.extend(Vec::from_iter(self.pending_fields()));
        self.pending = None;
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

    /// Passes over `jump` ids, and gives a new one to the pages from `open_page` on. That is the
    /// first page whose bytes do not follow from the log so far. Returns the ids passed over.
    pub fn renew_ids(&mut self, jump: u64, open_page: u64) -> Range<u64> {
        self.next.0 += jump;
        self.page_ids.insert(open_page, CheckpointId(self.next.0 | PAGES));
        self.next.0 - jump..self.next.0
    }

    /// Records where repairs put packs, so that a later leader can name the machines it needs.
    /// Packs that are not in use here are ignored.
    pub fn add_holders(&mut self, copies: &[(PackId, MachineName)]) {
        for (pack, machine) in copies.iter().filter(|(pack, _)| pack.job == self.job) {
            let Some(cut) = self.cuts.get_mut(&pack.checkpoint) else { continue };
            let cut = match cut.place_of(pack.field) {
                Some(place) => &mut cut.others[place].1,
                None => cut,
            };
            let Some(copyset) = cut.holders_of(pack.shard).cloned() else { continue };
            let holders = cut.repaired.entry((pack.shard, pack.field)).or_insert(copyset);
            if !holders.contains(machine) {
                holders.push(machine.clone());
            }
        }
    }

    /// Every pack of the saved checkpoint.
    pub fn saved_packs(&self) -> impl Iterator<Item = PackId> {
        self.sources.iter().flat_map(|(&field, &checkpoint)| self.packs(field, checkpoint))
    }

    /// Every pack that the pending checkpoint writes or inherits. None if none is pending.
    pub(crate) fn pending_packs(&self) -> impl Iterator<Item = PackId> {
        self.pending_sources().into_iter().flatten().flat_map(|(field, id)| self.packs(field, id))
    }

    /// Whether the saved, the pending or the fallback checkpoint uses this field's packs from that
    /// checkpoint, or they are a page of the record that is still needed.
    pub(crate) fn uses(&self, field: FieldId, checkpoint: CheckpointId) -> bool {
        if self.is_own_page(field, checkpoint) {
            let number = field.0.into();
            return !self.skipped_pages.contains(&number)
                && self.pages_end.is_none_or(|it| number < it);
        }
        self.sources.get(&field) == Some(&checkpoint)
            || matches!(&self.fallback, Some((_, all)) if all.get(&field) == Some(&checkpoint))
            || matches!(&self.pending, Some((id, all)) if *id == checkpoint && all.contains(&field))
    }

    /// Whether no later state of this manifest can use those packs.
    pub(crate) fn has_let_go(&self, field: FieldId, checkpoint: CheckpointId) -> bool {
        let is_past = Some(without_page_bit(checkpoint)) <= self.begun;
        (is_past || self.is_own_page(field, checkpoint)) && !self.uses(field, checkpoint)
    }

    fn is_own_page(&self, field: FieldId, checkpoint: CheckpointId) -> bool {
        checkpoint == self.page(field.0.into()).checkpoint
    }

    /// The pack that holds this page of the job's record.
    pub fn page(&self, number: u64) -> PackId {
        let id = self.page_ids.range(..=number).next_back();
        let (job, checkpoint) = (self.job, id.map_or(CheckpointId(PAGES), |(_, &id)| id));
        PackId { job, checkpoint, shard: ShardId(0), field: FieldId(number as u32) }
    }

    /// Lets go of these pages of the record. The range may only grow at its end.
    pub fn skip_pages(&mut self, pages: Range<u64>) {
        self.skipped_pages = pages;
    }

    /// The pages of the record that no driver will read again.
    pub fn skipped_pages(&self) -> Range<u64> {
        self.skipped_pages.clone()
    }

    /// Whether the saved checkpoint has data for this field.
    pub fn stores(&self, field: FieldId) -> bool {
        self.saved_fields().any(|it| it == field)
    }

    /// The fields of the bundle that this checkpoint began with `first`. Panics unless the checkpoint is in use.
    pub fn fields_of(
        &self,
        first: FieldId,
        checkpoint: CheckpointId,
    ) -> impl Iterator<Item = FieldId> {
        let others = self.cuts[&checkpoint].bundled.get(&first);
        std::iter::once(first).chain(others.into_iter().flatten().copied())
    }

    fn saved_fields(&self) -> impl Iterator<Item = FieldId> {
        self.sources.iter().flat_map(|(&first, &id)| self.fields_of(first, id))
    }

    /// The fields that the pending checkpoint writes.
    fn pending_fields(&self) -> impl Iterator<Item = FieldId> {
        self.pending.iter().flat_map(|(id, all)| all.iter().flat_map(|&it| self.fields_of(it, *id)))
    }

    /// Every pack of the saved checkpoint, with its partitions.
    pub(crate) fn saved_pieces(&self) -> BTreeMap<PackId, Vec<PartitionId>> {
        let mut pieces = BTreeMap::<_, Vec<_>>::new();
        for (&field, &checkpoint) in &self.sources {
            for &(partition, shard) in &self.cut(checkpoint, field).shards {
                let pack = PackId { job: self.job, checkpoint, shard, field };
                pieces.entry(pack).or_default().push(partition);
            }
        }
        pieces
    }

    pub(crate) fn sources(&self) -> &Sources {
        &self.sources
    }

    /// What the sources will be if the pending checkpoint is acknowledged.
    pub(crate) fn pending_sources(&self) -> Option<Sources> {
        let (checkpoint, fields) = self.pending.as_ref()?;
        let mut sources = self.sources.clone();
        self.pending_fields().chain(self.left_out()).for_each(|it| _ = sources.remove(&it));
        sources.extend(fields.iter().map(|&field| (field, *checkpoint)));
        Some(sources)
    }

    /// Panics unless the checkpoint is in use.
    pub(crate) fn cut(&self, checkpoint: CheckpointId, field: FieldId) -> &Sharding {
        self.cuts[&checkpoint].of(field)
    }

    /// Panics unless the checkpoint is in use.
    fn packs(&self, field: FieldId, checkpoint: CheckpointId) -> impl Iterator<Item = PackId> {
        let job = self.job;
        let shards = (0..self.cut(checkpoint, field).shard_count() as u32).map(ShardId);
        shards.map(move |shard| PackId { job, checkpoint, shard, field })
    }

    /// The machines that were given this pack. Empty if it is not in use.
    pub(crate) fn holders(&self, pack: PackId) -> &[MachineName] {
        let cut =
            self.cuts.get(&pack.checkpoint).filter(|_| self.uses(pack.field, pack.checkpoint));
        let cut = cut.map(|it| it.of(pack.field));
        let repaired = cut.and_then(|cut| cut.repaired.get(&(pack.shard, pack.field)));
        repaired.or_else(|| cut?.holders_of(pack.shard)).map_or(&[], Vec::as_slice)
    }

    fn used_checkpoints(&self) -> BTreeSet<CheckpointId> {
        let kept = self.fallback.iter().flat_map(|(_, sources)| sources.values());
        self.sources.values().chain(kept).copied().chain(self.pending()).collect()
    }

    fn drop_unused_cuts(&mut self) {
        let used = self.used_checkpoints();
        self.cuts.retain(|checkpoint, _| used.contains(checkpoint));
    }
}
