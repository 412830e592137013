//! Gathers the evidence that a pending checkpoint may be called saved.

use stencil_checkpoint::{ConfirmationStatus, Inventory, ReplicaConfirmation, Reread, Safety};
use stencil_protocol::node::ToNode;
use stencil_protocol::{CheckpointId, ConfirmationId, PackId};

use crate::leader::{Output, Registry};
use crate::state::Job;

/// Pages are read again for at most this fraction of the time since their last turn, and at most
/// for so long. One batch is always read.
const PAGES_TIME_DIVISOR: u64 = 10;
const PAGES_TIME_MAX_MS: u64 = 5_000;
/// To read this much of what a checkpoint inherits costs less than its syncs.
const INHERITED_BYTES_SMALL: u64 = 16 << 20;
/// It must also inherit so many times what is new, since that takes room beside the saved checkpoint.
const INHERITED_FACTOR_MIN: u64 = 5;

/// The evidence comes in the steps of [`Step`]. It covers the checkpoint's packs, and the pages of
/// the record that a new driver would need with it. If a failure undoes a step, all are taken again,
/// so that there was one moment at which every copy was sound.
///
/// The packs are walked only when a step ends. A poll that finds a step unfinished does not walk them.
#[derive(Default)]
pub(super) struct Proof {
    checkpoint: Option<CheckpointId>,
    step: Step,
    reread: Reread,
    /// When a proof that read every pack last ended.
    read_all_at_ms: Option<u64>,
    /// No further batch of pages begins after this. It is set when the packs have first been read,
    /// so that a disk with many bad pages does not put one checkpoint off again and again.
    pages_until_ms: Option<u64>,
    /// A record may be too long to read for every checkpoint, so its pages take turns. This is the
    /// page that the next turn begins with, and when the last one ended.
    next_page: u64,
    turn_ended_ms: Option<u64>,
}

enum Step {
    /// Three machines must report each pack and page. The pages below this one had their copies.
    Counting { page: u64 },
    /// The holders read these again. Only the last is watched. If it needs a copy that was made
    /// meanwhile, the other copies may have been read before that one existed.
    Reading { unverified: Vec<PackId>, turn: Turn, has_new_copy: bool },
    /// The holders look for their files, and confirm that they are still there.
    Confirming { call: ReplicaConfirmation, unheard: usize },
}

impl Default for Step {
    fn default() -> Self {
        Self::Counting { page: 0 }
    }
}

/// The pages that are read again for one checkpoint.
#[derive(Default)]
struct Turn {
    /// How many have been asked for, and the last of them.
    count: usize,
    last: Option<u64>,
}

impl Turn {
    /// The next pages, if any have yet to be read. They go round from `first`.
    fn next_batch(&mut self, job: &Job, first: u64, inventory: &Inventory) -> Vec<PackId> {
        let pages = pages_from(job, first).chain(pages_from(job, 0).take_while(|&it| it < first));
        let pages = pages.skip(self.count).map(|number| job.checkpoints.manifest.page(number));
        let batch = inventory.batch_of(pages);
        self.count += batch.len();
        self.last = batch.last().map(|page| page.field.0.into()).or(self.last);
        batch
    }
}

impl Proof {
    /// Whether this was the last answer to this proof's confirmation.
    pub fn count_answer(&mut self, id: ConfirmationId) -> bool {
        match &mut self.step {
            Step::Confirming { call, unheard } if call.id == id => {
                *unheard = unheard.saturating_sub(1);
                *unheard == 0
            }
            _ => false,
        }
    }

    /// Whether this is the pack whose verification it waits for.
    pub fn awaits(&self, pack: PackId) -> bool {
        matches!(&self.step, Step::Reading { unverified, .. } if unverified.last() == Some(&pack))
    }

    /// Whether the latest proof has read every pack, so that its checkpoint may be called saved.
    pub fn has_read_all(&self) -> bool {
        self.reread == Reread::All
    }

    /// Takes the next step if it can, and is `None` until the evidence is complete.
    ///
    /// If inherited packs are most of the checkpoint, and were read within `trust_ms`, they are not
    /// read again (`journal/cheap-waits.md`).
    pub fn poll(
        &mut self,
        job: &Job,
        trust_ms: u64,
        inventory: &mut Inventory,
        registry: &Registry,
        now_ms: u64,
        out: &mut Output,
    ) -> Option<Safety> {
        let manifest = &job.checkpoints.manifest;
        if self.checkpoint != manifest.pending() {
            (self.checkpoint, self.step) = (manifest.pending(), Step::default());
            self.pages_until_ms = None;
        }
        loop {
            self.step = match &mut self.step {
                Step::Counting { page } => {
                    if let Some(short) = first_short_page(job, *page, inventory) {
                        *page = short;
                        return None;
                    }
                    let Safety { bytes, .. } = inventory.safety(manifest)?;
                    // An earlier page may have lost a copy while a later one was waited for.
                    if std::mem::take(page) > 0 {
                        continue;
                    }
                    let written = inventory.bytes_to_reread(manifest, Reread::Written);
                    let is_spared = bytes - written
                        > written.saturating_mul(INHERITED_FACTOR_MIN).max(INHERITED_BYTES_SMALL)
                        && self.read_all_at_ms.is_some_and(|at_ms| now_ms - at_ms < trust_ms);
                    self.reread = if is_spared { Reread::Written } else { Reread::All };
                    let (mut unverified, mut turn) =
                        (inventory.begin_verification(manifest, self.reread), Turn::default());
                    unverified.extend(turn.next_batch(job, self.next_page, inventory));
                    registry.tell_nodes(out, inventory.request_verification(manifest, &unverified));
                    Step::Reading { unverified, turn, has_new_copy: false }
                }
                Step::Reading { unverified, turn, has_new_copy } => match unverified.last() {
                    Some(&pack) => match inventory.verification_status(manifest, pack) {
                        ConfirmationStatus::Enough(_) => {
                            unverified.pop();
                            continue;
                        }
                        ConfirmationStatus::Waiting => {
                            // It may have a new holder since the first request.
                            let requests = inventory.request_verification(manifest, &[pack]);
                            *has_new_copy |= !requests.is_empty();
                            registry.tell_nodes(out, requests);
                            return None;
                        }
                        ConfirmationStatus::Void => Step::default(),
                    },
                    None if *has_new_copy => Step::default(),
                    None => {
                        let rest_ms = now_ms - self.turn_ended_ms.unwrap_or(now_ms);
                        let share_ms = PAGES_TIME_MAX_MS.min(rest_ms / PAGES_TIME_DIVISOR);
                        if now_ms < *self.pages_until_ms.get_or_insert(now_ms + share_ms) {
                            *unverified = turn.next_batch(job, self.next_page, inventory);
                        }
                        if !unverified.is_empty() {
                            let requests = inventory.request_verification(manifest, unverified);
                            registry.tell_nodes(out, requests);
                            continue;
                        }
                        self.next_page = turn.last.map_or(0, |last| last + 1);
                        self.turn_ended_ms = Some(now_ms);
                        match safety(job, inventory, self.reread) {
                            Some(_) => begin_confirming(job, inventory, registry, out),
                            None => Step::default(),
                        }
                    }
                },
                Step::Confirming { call, .. } => match inventory.confirmation_status(call) {
                    ConfirmationStatus::Waiting => return None,
                    ConfirmationStatus::Enough(present)
                        if let Some(safety) = safety(job, inventory, self.reread) =>
                    {
                        self.step = Step::default();
                        if self.has_read_all() {
                            self.read_all_at_ms = Some(now_ms);
                        }
                        let machines_min = safety.machines_min.min(present);
                        return Some(Safety { machines_min, ..safety });
                    }
                    _ => Step::default(),
                },
            };
        }
    }
}

fn begin_confirming(
    job: &Job,
    inventory: &mut Inventory,
    registry: &Registry,
    out: &mut Output,
) -> Step {
    let manifest = &job.checkpoints.manifest;
    let call =
        inventory.begin_confirmation(manifest, pages_from(job, 0).map(|it| manifest.page(it)));
    let ask = ToNode::ReplicaConfirmation(call.id);
    registry.tell_nodes(out, call.machines().map(|machine| (machine.clone(), ask.clone())));
    Step::Confirming { unheard: call.machines().count(), call }
}

/// The evidence so far, unless a pack has too few verified copies or a page too few reported ones.
fn safety(job: &Job, inventory: &Inventory, reread: Reread) -> Option<Safety> {
    let manifest = &job.checkpoints.manifest;
    let is_whole =
        inventory.is_verified(manifest, reread) && first_short_page(job, 0, inventory).is_none();
    inventory.safety(manifest).filter(|_| is_whole)
}

fn first_short_page(job: &Job, first: u64, inventory: &Inventory) -> Option<u64> {
    pages_from(job, first).find(|&it| !inventory.is_replicated(job.checkpoints.manifest.page(it)))
}

fn pages_from(job: &Job, first: u64) -> impl Iterator<Item = u64> {
    job.checkpoints.needed_pages(&job.history, first)
}
