//! Turns statements into orders, as far as the horizon allows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use stencil_checkpoint::binding_cap_ms;
use stencil_model::{
    Arg, Block, Change, Declaration, FieldId, FileNote, PartitionId, Selection, Slice, Statement,
    ValueId,
};
use stencil_protocol::RankId;
use stencil_protocol::client::InputFiles;
use stencil_protocol::worker::{Instance, Order, Plan};
use stencil_template::{Lookup, Template};

use super::Batch;
use crate::state::{Applying, Effect, Horizon, Job};

/// A batch ends once it has this many statements, or this many bytes.
const BATCH_STATEMENTS: u64 = 1024;
const BATCH_BYTES: u64 = 16 << 20;
/// Limits on what is sequenced and not committed, besides the horizon's on blocks.
const AHEAD_BYTES: u64 = 128 << 20;
const AHEAD_BATCHES: usize = 4096;
/// A statement of a few bytes, such as a new grid, can give every partition all its routes again.
const AHEAD_LINKS: u64 = 1 << 22;

impl Job {
    /// How far blocks may be sequenced. Before anything is known of their cost, that allows grants of
    /// 1, 2 and 4 blocks. A job with a cap on lost work gets one block, since it may be unable to
    /// commit anything until a checkpoint behind all its grants is saved.
    pub fn horizon(&self) -> Horizon {
        self.run.horizon.unwrap_or(match binding_cap_ms(&self.spec) {
            Some(_) => Horizon { grant_blocks: 1, ahead_blocks: 1 },
            None => Horizon { grant_blocks: 8, ahead_blocks: 7 },
        })
    }

    pub fn sequence(&mut self, cx: &mut Applying) {
        if !self.is_running() || !self.admit_declarations() {
            return;
        }
        while let Some(blocks) = self.next_batch_blocks()
            && self.sequence_batch(blocks, cx)
        {
            self.order_deferred_checkpoint(cx);
            self.drop_committed(cx);
        }
        if !self.owes_save_for_inputs() && !self.may_be_recalled() {
            self.order_fetch(cx);
        }
        self.drop_committed(cx);
        self.park_if_done(cx);
    }

    /// Returns whether the job's workers have room for all that it has declared.
    fn admit_declarations(&mut self) -> bool {
        let Some(declared) = self.unadmitted() else { return true };
        let memories = self.allocation.staying().map(|(_, worker)| worker.memory_bytes);
        let fits = declared.is_within(self.admitted) || declared.fits(memories);
        self.admitted = if fits { declared } else { self.admitted };
        fits
    }

    /// An empty batch at the end of the orders.
    pub(super) fn open_batch(&self) -> Batch {
        let (from, values_logged) = (self.run.next, self.history.values_logged());
        Batch { from, until: from, values_logged, ..Batch::default() }
    }

    pub(super) fn close_batch(&mut self, mut batch: Batch) {
        self.follow_with_ghost_zones(&mut batch);
        batch.mark = self.run.sequenced;
        self.run.next = batch.until;
        self.run.batches.push_back(Arc::new(batch));
    }

    fn is_paused(&self) -> bool {
        self.is_paused_for_export()
            || self.is_paused_for_save()
            || self.allocation.stop.is_some()
            || self.is_at_last_export()
            || self.files.inputs() == InputFiles::AwaitDriver
            || self.is_ledger_full()
            || self.owes_save_for_inputs()
            || self.lost_fetch() == Some(self.run.sequenced.statement)
    }

    /// How many blocks the next batch may have, or `None` if it must wait.
    fn next_batch_blocks(&self) -> Option<u64> {
        let (run, head) = (&self.run, self.history.head);
        let full = run.sequenced.bytes - run.committed_mark.bytes >= AHEAD_BYTES
            || run.batches.len() >= AHEAD_BATCHES
            || run.links_ahead() >= AHEAD_LINKS;
        if run.sequenced == head || full || self.outcome().is_some() || self.is_paused() {
            return None;
        }
        let mut horizon = self.horizon();
        // Earlier blocks say nothing of the time that a new kind takes, so slow start begins again.
        if let Some(from) = run.untimed_from {
            let timed = run.committed_mark.blocks.saturating_sub(from);
            let most = u32::try_from(timed + 1).unwrap_or(u32::MAX);
            horizon.grant_blocks = horizon.grant_blocks.min(most);
            horizon.ahead_blocks = horizon.ahead_blocks.min(most);
        }
        let size = u64::from(horizon.grant_blocks.clamp(1, 1 << run.block_batches.min(16)));
        let (ahead, ready) = (run.blocks_ahead(), head.blocks - run.sequenced.blocks);
        let driver_waits = self.history.finished || run.fetch.is_some();
        if ahead == 0 && ready <= size {
            // Two grants, so that a driver that waits for the first refills behind the second.
            return Some(ready.div_ceil(2).max(1));
        }
        let fits = ahead == 0 || ahead + ready.min(size) <= horizon.ahead_blocks.into();
        (fits && (ready >= size || ready == 0 || ahead < size || driver_waits)).then_some(size)
    }

    /// Returns whether it made any progress.
    fn sequence_batch(&mut self, blocks_max: u64, cx: &mut Applying) -> bool {
        let (start, mut batch) = (self.run.sequenced, self.open_batch());
        while let Some((statement, next)) = self.history.read(self.run.sequenced) {
            let waits = self.run.deferral.awaited().after(&statement);
            match statement {
                Statement::Block(_) | Statement::Upload(..) if !self.run.placed => {
                    self.place(cx);
                    return true;
                }
                Statement::Block(block) if self.lacks_value(&block) => break,
                _ if !self.lease_for(&statement, &mut batch) => break,
                Statement::Block(block) => self.order_block(block, &mut batch),
                Statement::Upload(field, pieces) => self.order_upload(field, pieces, &mut batch),
                Statement::Change(change) => {
                    self.order_change(change, &mut batch, cx);
                    self.run.leases.changed = batch.until;
                }
                Statement::Files(notes) if notes.contains(&FileNote::Barrier) => {
                    if self.run.blocks_ahead() > 0 {
                        break;
                    }
                    self.files.ledger_mut().on_barrier(next.record);
                }
                Statement::Fetched(_) | Statement::RestartPoint(_) | Statement::Files(_) => {}
                Statement::Import { .. } | Statement::Finish => {}
            }
            let is_untimed = self.run.untimed_from == Some(self.run.sequenced.blocks);
            self.run.sequenced = next;
            self.run.deferral.move_to(waits);
            if next.blocks - start.blocks == blocks_max
                || is_untimed
                || next.statement.0 - start.statement.0 == BATCH_STATEMENTS
                || next.bytes - start.bytes >= BATCH_BYTES
                || self.run.links_ahead() >= AHEAD_LINKS
                || self.is_paused()
                || self.run.deferral.is_due()
            {
                break;
            }
        }
        let end = self.run.sequenced;
        if end == start {
            return false;
        }
        if end.statement > self.sequenced_max.statement {
            self.sequenced_max = end;
        }
        self.run.block_batches =
            self.run.block_batches.saturating_add((end.blocks > start.blocks).into());
        self.close_batch(batch);
        true
    }

    /// Whether the block names a value that neither the log nor the newest rank has.
    fn lacks_value(&self, block: &Block) -> bool {
        let missing = self.history.values_logged()..self.run.values_unseen;
        let is_missing = |id: &ValueId| missing.contains(id) || id.0 < self.history.values.first();
        block.args.iter().any(|arg| matches!(arg, Arg::Value(value) if is_missing(value)))
    }

    fn order_block(&mut self, block: Block, batch: &mut Batch) {
        let Block { body, mut args, ends_iteration, .. } = block;
        let epoch = self.placement.epoch();
        self.announce_ghost_zones(batch);
        let lookup = match self.spec.templates {
            true => self.run.cache.lookup(&body),
            false => Lookup::Once(Arc::new(Template::compile(&body))),
        };
        if binding_cap_ms(&self.spec).is_some()
            && matches!(lookup, Lookup::Once(_))
            && (self.spec.templates || self.run.cache.note(&body))
        {
            self.run.untimed_from = Some(self.run.sequenced.blocks);
        }
        let (plan, template) = match lookup {
            Lookup::Once(template) => (Plan::Once(template.clone()), template),
            Lookup::Hit(id, template) => (Plan::Installed(id), template),
            Lookup::Install(id, template) => {
                batch.push_common(epoch, Order::Install(id, template.clone()));
                (Plan::Installed(id), template)
            }
        };
        self.history.fill_in(&mut args);
        template
            .writes
            .iter()
            .for_each(|&field| self.checkpoints.manifest_mut().mark_written(field));
        if ends_iteration {
            self.run
                .structure
                .schema()
                .scratch_fields()
                .for_each(|id| self.checkpoints.manifest_mut().mark_dead(id));
        }
        let fixups = self.run.halos.run(&template);
        self.traffic.fixups += fixups.len() as u64;
        match plan {
            Plan::Installed(_) => self.traffic.blocks_replayed += 1,
            Plan::Once(_) => self.traffic.blocks_sent += 1,
        }
        let (first_value, iteration) = (self.run.sequenced.value, self.run.sequenced.iteration);
        let record = self.run.sequenced.record;
        let instance = Instance { plan, args, fixups, first_value, iteration, record };
        batch.push_common(epoch, Order::Instantiate(instance));
    }

    fn order_upload(&mut self, field: FieldId, pieces: Vec<Slice>, batch: &mut Batch) {
        self.run.halos.spoil(field);
        self.run.ghost_zones.expire();
        self.checkpoints.manifest_mut().mark_written(field);
        let shares = self.by_owner(pieces, |piece| piece.partition).into_iter();
        let orders = shares.map(|(rank, pieces)| (rank, Order::Upload(field, pieces)));
        batch.push_private(self.placement.epoch(), orders);
    }

    fn order_change(&mut self, change: Change, batch: &mut Batch, cx: &Applying) {
        let structure = Arc::make_mut(&mut self.run.structure);
        if !self.run.placed {
            return structure.apply(&change);
        }
        if let Change::Declare(declaration) = &change {
            batch.push_common(self.placement.epoch(), Order::Declare(declaration.clone()));
        }
        let patches = self.placement.follow(structure, &change);
        let patched = !patches.is_empty();
        self.order_patches(patches, self.run.halos.iter().collect(), batch);
        if let Change::Declare(Declaration::Field(_)) = change {
            self.order_relief(batch, cx);
        } else if let Change::Edit(edit) = change {
            self.checkpoints.manifest_mut().mark_all_written();
            if patched && self.run.sequenced.statement >= self.sequenced_max.statement {
                let reason = "the driver changed the graph".into();
                self.note_patch(edit.add.len() + edit.remove.len(), reason, cx);
            }
        }
    }

    fn order_fetch(&mut self, cx: &mut Applying) {
        let here = self.run.sequenced.statement;
        let Some(fetch) = self.run.fetch.take_if(|fetch| fetch.after == here) else { return };
        if !self.run.placed {
            self.place(cx);
        }
        let shares: Vec<_> = match fetch.selection.partitions.clone() {
            Some(partitions) => {
                self.by_owner(partitions, |&p| p).into_iter().map(|(m, p)| (m, Some(p))).collect()
            }
            None => self.placement.ranks().map(|rank| (rank, None)).collect(),
        };
        let ranks: BTreeSet<_> = shares.iter().map(|share| share.0).collect();
        let mut batch = self.open_batch();
        let Selection { field, indices, .. } = &fetch.selection;
        let orders = shares.into_iter().map(|(rank, partitions)| {
            let share = Selection { field: *field, partitions, indices: indices.clone() };
            (rank, Order::Fetch(Box::new(share)))
        });
        batch.push_private(self.placement.epoch(), orders);
        cx.effects.push(Effect::Fetching { job: self.id, fetch, position: batch.from, ranks });
        self.close_batch(batch);
    }

    fn by_owner<T>(
        &self,
        items: Vec<T>,
        partition: impl Fn(&T) -> PartitionId,
    ) -> BTreeMap<RankId, Vec<T>> {
        let mut shares = BTreeMap::<_, Vec<_>>::new();
        for item in items {
            if let Some(owner) = self.placement.owner(partition(&item)) {
                shares.entry(owner).or_default().push(item);
            }
        }
        shares
    }
}
