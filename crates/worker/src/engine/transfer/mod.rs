//! Carries moving partitions between workers, within a budget of memory (`journal/bounded-moves.md`).
//!
//! A sender *offers* a partition once it has stopped at the patch. The receiver gives *credit* for
//! some of its bytes, the sender sends those as *pieces*, and the receiver gives a *receipt* for
//! each. A worker takes its patches one at a time, and gives credit for one by this rule:
//!
//! ```text
//! credit given <= receipts for its own departures + its net gain in the patch + the budget
//! ```
//!
//! So it never holds more than the budget beyond the larger of its shares before and after.
//!
//! **No patch can deadlock.** Take the earliest one that is unfinished. A partition needs only halos
//! from before that patch to reach it, so every offer is made, whoever waits behind the patch. Bytes
//! that have credit are always accepted, so a sender's window always opens again. If nothing could
//! move, then every worker with bytes still to receive would have used its budget, and by the rule
//! would have more left to send than to receive. But over all workers those two sums are equal.
//!
//! **Fields that a checkpoint holds need not be sent.** Before it offers a partition, the sender may
//! name those that are *unchanged* since they were saved. The receiver reads what it can from stores,
//! and the sender keeps everything until it hears which fields are *loaded*. A reading always ends, so
//! every offer is still made. Such fields need no credit. A job with checkpoints may hold each field
//! twice, and one that is leaving or arriving unchanged is held once, so both fit in that room.
//! The same holds while the job pauses for a save, so the reading for a planned patch may begin then
//! (`journal/reading-ahead.md`).
//!
//! This module knows nothing of the tape, of tasks or of threads.

pub(super) mod pages;
mod receiver;
mod saved;
mod sender;
mod stream;

use std::collections::{BTreeMap, BTreeSet};

use stencil_model::{FieldId, PartitionId};
use stencil_protocol::peer::Transfer;
use stencil_protocol::worker::{PackRead, SavedField};
use stencil_protocol::{CheckpointId, PackId, Position, RankId};

use self::receiver::Receiver;
use self::saved::SavedFields;
use self::sender::Sender;
pub use self::stream::Writer as ArrivedPartition;
use super::partition::Partition;
use super::tape::Stamp;

/// The bytes that a worker may take in before it has made room for them. It may have as many on
/// their way to other workers.
#[derive(Clone, Copy, Debug)]
pub struct Budget(pub u64);

impl Default for Budget {
    fn default() -> Self {
        Self(4 << 20)
    }
}

impl Budget {
    /// A connection keeps memory for the largest frame that it has brought, so pieces are small.
    fn piece(self) -> u64 {
        self.for_one_partition().min(64 << 10)
    }

    /// Credit is spread over several senders, since any one of them may be busy with other receivers.
    fn for_one_partition(self) -> u64 {
        self.0.div_ceil(4)
    }
}

/// Where frames for other workers go.
pub trait Post {
    /// Sends a message about partition `id`. `payload` appends the bytes that follow it.
    fn send(
        &mut self,
        to: RankId,
        stamp: Stamp,
        id: PartitionId,
        message: Transfer,
        payload: impl FnOnce(&mut Vec<u8>),
    );

    /// A partition has reached this rank, so the link to it need not keep the memory that it used.
    fn trim(&mut self, to: RankId);

    /// Has these packs read, and the outcome given to [`Transfers::on_read`].
    fn read(&mut self, reads: Vec<PackRead>);
}

/// This worker's part in one patch.
#[derive(Default)]
struct Patch {
    stamp: Stamp,
    receiver: Receiver,
    saved: SavedFields,
    /// The departing partitions whose receivers have yet to say what they have loaded.
    kept: BTreeMap<PartitionId, (Partition, RankId)>,
    /// How many departing partitions have yet to stop. It is `None` until the patch is known.
    unstopped: Option<usize>,
    /// The bytes of those that are offered, and how many of them have receipts.
    departing: u64,
    departed: u64,
}

impl Patch {
    /// The most credit that the rule allows. The net gain is unknown until all departures are
    /// offered, and offers that are still to come can only raise it.
    fn credit_limit(&self, budget: Budget) -> Option<u64> {
        let gain = self.receiver.offered().saturating_sub(self.departing);
        self.has_offered_all().then(|| gain.saturating_add(self.departed + budget.0))
    }

    fn is_finished(&self) -> bool {
        self.has_offered_all() && self.departed == self.departing && !self.receiver.awaits_any()
    }

    fn has_offered_all(&self) -> bool {
        self.unstopped == Some(0) && self.kept.is_empty()
    }
}

/// What stores have given, until a patch takes it.
#[derive(Default)]
struct Reading {
    is_running: bool,
    pieces: Vec<SavedField>,
}

impl Reading {
    /// Begins to read the parts of `reads` that it lacks, and that are `wanted`.
    fn begin(
        &mut self,
        mut reads: Vec<PackRead>,
        wanted: impl Fn(PartitionId, FieldId, CheckpointId) -> bool,
        post: &mut impl Post,
    ) {
        let held = BTreeSet::from_iter(self.pieces.iter().map(|it| (it.0, it.1, it.2)));
        for PackRead { pack: PackId { field, checkpoint, .. }, partitions, .. } in &mut reads {
            let part = |id| (id, *field, *checkpoint);
            partitions.retain(|&id| wanted(id, *field, *checkpoint) && !held.contains(&part(id)));
        }
        reads.retain(|read| !read.partitions.is_empty());
        self.is_running = !reads.is_empty();
        self.is_running.then(|| post.read(reads));
    }
}

/// All of one run's moves.
///
/// Call [`Self::begin`] for each patch in order, [`Self::depart`] for each partition that stops at
/// one, and [`Self::on_message`] for each frame. A patch must not be reported as done until it
/// [is finished](Self::is_finished), since a worker that then leaves the job closes its links.
pub struct Transfers {
    budget: Budget,
    /// Those that are unfinished. An offer may come before its patch is known here.
    patches: BTreeMap<Position, Patch>,
    /// Every patch before this position is finished.
    finished: Position,
    sender: Sender,
    reading: Reading,
    /// Where the leader expects the saved fields of each patch's arrivals to be.
    pub sources: BTreeMap<Position, Vec<PackRead>>,
}

impl Transfers {
    pub fn new(budget: Budget) -> Self {
        assert!(budget.0 > 0, "with no budget, two full workers could not swap partitions");
        let (patches, finished, sender, reading, sources) = Default::default();
        Self { budget, patches, finished, sender, reading, sources }
    }

    /// Learns of a patch that sends away so many partitions, and brings these from these ranks.
    pub fn begin(
        &mut self,
        stamp: Stamp,
        departures: usize,
        arrivals: impl Iterator<Item = (PartitionId, RankId)>,
        post: &mut impl Post,
    ) {
        let patch = self.patch(stamp);
        (patch.stamp, patch.unstopped) = (stamp, Some(departures));
        patch.receiver.expect(arrivals);
        self.advance(post);
    }

    /// Takes a partition that has stopped at the patch with this stamp.
    pub fn depart(&mut self, partition: Partition, to: RankId, stamp: Stamp, post: &mut impl Post) {
        let (id, (unchanged, bytes)) = (partition.id, partition.unchanged());
        let patch = self.patch(stamp);
        *patch.unstopped.as_mut().expect("a patch begins before a partition reaches it") -= 1;
        patch.kept.insert(id, (partition, to));
        match bytes < self.budget.piece() {
            true => self.offer(stamp, id, &[], post),
            false => post.send(to, stamp, id, Transfer::Unchanged(unchanged), |_| {}),
        }
        self.advance(post);
    }

    /// Offers a partition without its `loaded` fields, unless that has been done.
    fn offer(&mut self, stamp: Stamp, id: PartitionId, loaded: &[FieldId], post: &mut impl Post) {
        if let Some((mut partition, to)) = self.patch(stamp).kept.remove(&id) {
            loaded
                .iter()
                .for_each(|it| drop(partition.fields.get_mut(it.index()).map(Option::take)));
            self.patch(stamp).departing += self.sender.offer(partition, to, stamp, post);
        }
    }

    /// Takes the latest advice on what a planned patch would bring, unless it is busy. Advice is repeated.
    pub fn read_ahead(&mut self, reads: Vec<PackRead>, post: &mut impl Post) {
        if self.patches.is_empty() && !self.reading.is_running {
            let planned = BTreeSet::from_iter(reads.iter().flat_map(|it| &it.partitions));
            self.reading.pieces.retain(|it| planned.contains(&it.0));
            self.reading.begin(reads, |_, _, _| true, post);
        }
    }

    /// Frees what was read ahead, if the job goes on with no patch.
    pub fn on_block(&mut self) {
        self.reading.pieces.retain(|_| !self.patches.is_empty());
    }

    /// Takes what [`Post::read`] has found, which is nothing if it failed.
    pub fn on_read(&mut self, pieces: Vec<SavedField>, post: &mut impl Post) {
        self.reading.is_running = false;
        self.reading.pieces.extend(pieces);
        self.advance(post);
    }

    /// Whether arrivals may wait for [`Self::on_read`].
    pub fn is_reading(&self) -> bool {
        self.reading.is_running
    }

    /// Takes a message about partition `id`, and returns the partition if that completes it. Repeats
    /// are ignored. An error says what is wrong with the partition, and the run must then stop.
    pub fn on_message(
        &mut self,
        stamp: Stamp,
        id: PartitionId,
        message: Transfer,
        payload: &[u8],
        post: &mut impl Post,
    ) -> Result<Option<Box<ArrivedPartition>>, &'static str> {
        let (key, mut arrived) = ((stamp.tick.position, id), None);
        if self.is_finished(key.0) {
            return Ok(None);
        } else if self.patch(stamp).stamp != stamp {
            return Err("was moved in another epoch");
        }
        match message {
            Transfer::Unchanged(fields) => self.patch(stamp).saved.on_unchanged(id, fields),
            Transfer::Loaded(fields) => self.offer(stamp, id, &fields, post),
            Transfer::Offer(size) => self.patch(stamp).receiver.on_offer(id, size),
            Transfer::Credit { until } => self.sender.on_credit(key, until),
            Transfer::Piece { offset } => {
                let patch = self.patch(stamp);
                arrived = patch.receiver.on_piece(id, stamp, offset, payload, post)?;
                arrived.iter_mut().for_each(|it| it.loaded = patch.saved.take(id));
            }
            Transfer::Receipt { until } => {
                self.patch(stamp).departed += self.sender.on_receipt(key, until, post)
            }
        }
        self.advance(post);
        Ok(arrived)
    }

    /// Whether all that the patch at `position` moves to or from this worker has arrived.
    pub fn is_finished(&self, position: Position) -> bool {
        position < self.finished
    }

    fn patch(&mut self, stamp: Stamp) -> &mut Patch {
        self.patches
            .entry(stamp.tick.position)
            .or_insert_with(|| Patch { stamp, ..Patch::default() })
    }

    fn advance(&mut self, post: &mut impl Post) {
        while let Some(mut earliest) = self.patches.first_entry() {
            let (position, patch) = (*earliest.key(), earliest.get_mut());
            let saved = &mut patch.saved;
            // Departures that have stopped no longer keep a second copy of any field.
            let is_due = patch.unstopped == Some(0) && saved.is_due(patch.receiver.unoffered());
            if is_due && !self.reading.is_running {
                saved.has_begun = true;
                let sources = self.sources.remove(&position).unwrap_or_default();
                self.reading.begin(
                    sources,
                    |id, it, since| saved.is_unchanged(id, it, since),
                    post,
                );
            }
            if saved.has_begun && !self.reading.is_running {
                for (id, fields) in saved.end(std::mem::take(&mut self.reading.pieces)) {
                    if let Some(from) = patch.receiver.source(id) {
                        post.send(from, patch.stamp, id, Transfer::Loaded(fields), |_| {});
                    }
                }
            }
            if let Some(limit) = patch.credit_limit(self.budget) {
                patch.receiver.give_credit(limit, self.budget, patch.stamp, post);
            }
            if !patch.is_finished() {
                break;
            }
            let (from_stores, from_old_owners) = (patch.saved.bytes, patch.receiver.offered());
            if from_stores + from_old_owners > 0 {
                tracing::info!(%position, from_stores, from_old_owners, "partitions have arrived");
            }
            self.sources.remove(&position);
            self.finished = earliest.remove_entry().0.next();
        }
        self.sender.send(self.budget, post);
    }
}

#[cfg(test)]
mod tests;
