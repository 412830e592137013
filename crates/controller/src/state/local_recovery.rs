//! What a local recovery needs of the past, and when it is possible
//! (`journal/local-recovery.md`).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stencil_model::Schema;
use stencil_placement::Branch;
use stencil_protocol::client::Recovery;
use stencil_protocol::local_recovery::{Part, Replay};
use stencil_protocol::status::EventKind;
use stencil_protocol::worker::{Entry, Order, WorkerInfo};
use stencil_protocol::{MemberId, Position};
use stencil_template::Template;

use super::crew::capacity;
use super::history::History;
use super::{Applying, Batch, Job, Replacement};

/// Each guest is sent the orders of this much history at once.
const HISTORY_BYTES_MAX: u64 = 64 << 20;

/// The committed orders since the saved checkpoint, or else since the attempt's first patch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Past {
    /// Where they begin, and what was known there.
    pub from: Position,
    pub known: Known,
    pub batches: VecDeque<Arc<Batch>>,
    /// An heir has no log of the orders before this.
    inherited: Position,
}

/// What the orders before some position have declared and installed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Known {
    pub schema: Schema,
    pub templates: Vec<Arc<Template>>,
}

/// A local recovery that is under way. Nothing is sequenced meanwhile.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Replaying {
    pub plan: Replay,
    /// The workers that the heirs replace.
    pub replaced: Vec<(MemberId, WorkerInfo)>,
}

impl Known {
    pub fn learn(&mut self, batch: &Batch) {
        if let Some(joining) = &batch.joining {
            (self.schema, self.templates) = (joining.schema.clone(), joining.templates.clone());
        }
        for entry in &batch.common {
            match &entry.order {
                Order::Declare(declaration) => self.schema.declare(declaration.clone()),
                Order::Install(id, template) => {
                    let length = self.templates.len().max(id.index() + 1);
                    self.templates.resize_with(length, Arc::default);
                    self.templates[id.index()] = template.clone();
                }
                _ => {}
            }
        }
    }
}

impl Past {
    /// Takes the next batch to be committed.
    pub(super) fn push(&mut self, batch: Arc<Batch>) {
        let (is_first, until) = (batch.from == Position(0), batch.until);
        if batch.from < until {
            self.batches.push_back(batch);
        }
        if is_first {
            self.forget_before(until);
        }
    }

    /// `position` is the end of a committed batch.
    pub(super) fn forget_before(&mut self, position: Position) {
        while let Some(batch) = self.batches.pop_front_if(|batch| batch.until <= position) {
            self.known.learn(&batch);
            self.from = batch.until;
        }
    }
}

impl History {
    /// For a guest or an heir, which is given orders that were sequenced for others.
    pub fn fill_in_entry(&self, entry: &mut Entry) {
        if let Order::Instantiate(instance) = &mut entry.order {
            self.fill_in(&mut instance.args);
        }
    }
}

impl Job {
    /// How much of what it sends a member is to keep, if the job recovers locally.
    pub fn log_bytes_max(&self, member: MemberId) -> Option<u64> {
        let Some(Recovery::Local(asked)) = self.spec.recovery else { return None };
        asked.or(Some(self.crew.get(member)?.info.memory_bytes / 8))
    }

    /// A survivor that has seen every total since the saved checkpoint, if the loss of these
    /// members can be recovered from locally; or else why it cannot.
    pub fn witness(&self, lost: &BTreeSet<MemberId>) -> Result<MemberId, &'static str> {
        let run = &self.run;
        let past = run.past.as_ref().filter(|past| past.from > Position(0));
        let past = past.ok_or("the attempt has no orders to replay")?;
        if run.replaying.is_some() || past.inherited > past.from {
            return Err("it is the second failure since the checkpoint");
        }
        let touches = |batch: &Arc<Batch>| {
            let mut entries = lost.iter().filter_map(|id| batch.private.get(id)).flatten();
            entries.any(changes_partitions) || batch.private.values().flatten().any(changes_tree)
        };
        if run.patched > run.committed || past.batches.iter().any(touches) {
            return Err("partitions have moved or changed since the checkpoint");
        }
        if run.committed_mark.bytes - self.history.base.bytes > HISTORY_BYTES_MAX {
            return Err("too much was uploaded since the checkpoint");
        }
        let mut members = self.crew.iter().map(|(id, _)| id);
        members.find(|id| !lost.contains(id)).ok_or("no worker is left that saw it all")
    }

    /// Seats the heirs at the committed position. Does nothing if the plan is stale.
    pub(super) fn replace(&mut self, replacement: Replacement, cx: &Applying) {
        let Replacement { base, heirs, guests, reason } = replacement;
        let lost: BTreeSet<_> = heirs.keys().copied().collect();
        let names: BTreeSet<_> = heirs.values().map(|heir| &heir.name).collect();
        let is_free = |(&id, heir): (&MemberId, &WorkerInfo)| {
            self.crew.get(id).is_some() && self.crew.id_of(&heir.name).is_none_or(|held| held == id)
        };
        let is_current = base == self.placement.epoch()
            && names.len() == heirs.len()
            && heirs.iter().all(is_free)
            && guests.iter().all(|(host, _)| self.crew.get(*host).is_some());
        let (true, Ok(witness), Some(past)) = (is_current, self.witness(&lost), &mut self.run.past)
        else {
            return;
        };
        let (from, until) = (past.from, self.run.committed);
        past.inherited = until;
        heirs.iter().for_each(|(&id, heir)| self.placement.resize(id, capacity(heir)));
        let addresses = heirs.iter().map(|(&id, heir)| (id, heir.address)).collect();
        let replaced = heirs
            .into_iter()
            .filter_map(|(id, heir)| Some((id, self.crew.replace(id, heir, until)?)));
        let replaced = replaced.collect();
        let (parts, (hosts, partitions)) = (self.parts(&lost), Default::default());
        let mut plan =
            Replay { from, until, heirs: addresses, guests: hosts, partitions, witness, parts };
        for (host, partitions) in guests {
            let guest = self.crew.take_id();
            plan.guests.extend(self.crew.get(host).map(|m| (guest, (host, m.info.address))));
            plan.partitions.extend(partitions.into_iter().map(|partition| (partition, guest)));
        }
        self.prepare_orders(&lost);
        let count = |n, what| format!("{n} {what}{}", if n == 1 { "" } else { "s" });
        let lost = count(plan.partitions.len(), "partition");
        let hosts = count(plan.guests.len(), "worker");
        let reason = format!("{reason}; recovery is local, and replays {lost} on {hosts}");
        let resumed = EventKind::Resumed { attempt: self.attempt, local: true, reason };
        self.events.push(cx.time_ms, self.history.base.iteration, resumed);
        self.waiting.clear();
        self.local_recoveries += 1;
        self.run.replaying = Some(Replaying { plan, replaced });
    }

    /// The fewest parts that, with the lost members' own, make up a whole reduction.
    fn parts(&self, lost: &BTreeSet<MemberId>) -> BTreeMap<MemberId, Part> {
        let mut parts = BTreeMap::new();
        for mut next in lost.iter().copied().map(Some) {
            while let Some(member) = next
                && let Branch::Inside { parent, children } = self.placement.branch(member)
            {
                children
                    .into_iter()
                    .for_each(|child| _ = parts.entry(child).or_insert(Part::Subtree));
                parts.insert(member, Part::Own);
                next = parent;
            }
        }
        parts.retain(|member, _| !lost.contains(member));
        parts
    }

    /// Fits the uncommitted orders to the heirs, and gives up the checkpoint being written.
    fn prepare_orders(&mut self, heirs: &BTreeSet<MemberId>) {
        if let Some(cut) = self.run.pending.take() {
            self.manifest.abandon(cut.id);
        }
        for batch in self.run.batches.iter_mut().map(Arc::make_mut) {
            batch.common.iter_mut().for_each(|entry| self.history.fill_in_entry(entry));
            for (_, entries) in batch.private.iter_mut().filter(|(id, _)| heirs.contains(id)) {
                entries.retain(|entry| !matches!(entry.order, Order::Checkpoint(_)));
            }
        }
    }
}

/// Any member's joining or leaving does.
fn changes_tree(entry: &Entry) -> bool {
    matches!(&entry.order, Order::Patch(patch) if patch.share.branch.is_some())
}

/// A patch that only tells of neighbours' moves does not matter to a guest.
fn changes_partitions(entry: &Entry) -> bool {
    let Order::Patch(patch) = &entry.order else { return false };
    let share = &patch.share;
    !(share.arrivals.is_empty() && share.departures.is_empty() && share.relinks.is_empty())
}
