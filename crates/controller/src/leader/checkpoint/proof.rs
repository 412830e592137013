//! Gathers the evidence that a pending checkpoint may be called saved.

use stencil_checkpoint::{ConfirmationStatus, Inventory, ReplicaConfirmation, Safety};
use stencil_protocol::node::ToNode;
use stencil_protocol::{CheckpointId, ConfirmationId, PackId};

use crate::leader::Turn;
use crate::state::Job;

/// Once a proof has lasted this long, the holders are told so often to renew their oldest readings.
const RENEWAL_DELAY_MS: u64 = 16_000;
const RENEWAL_PERIOD_MS: u64 = 2_000;
/// A poll that has looked up so many packs leaves the rest to the next, which keeps the leader's turns short.
const PACKS_IN_POLL: usize = 16_384;

/// The evidence comes in the steps of [`Step`]. It covers the checkpoint's packs, and the pages of
/// the record that a new driver would need with it. If a failure undoes a step, all are taken again,
/// so that there was one moment at which every copy was sound.
///
/// The packs are walked only when a step ends. A poll that finds a step unfinished does not walk them.
#[derive(Default)]
pub(super) struct Proof {
    checkpoint: Option<CheckpointId>,
    step: Step,
    /// Every page below this has been read for this checkpoint. That stands when a step is undone, so
    /// that a disk with many bad pages does not put one checkpoint off again and again.
    next_page: u64,
    /// Whether that has risen since the last question.
    has_read_on: bool,
    renew_at_ms: u64,
}

enum Step {
    /// Three machines must report each pack and page. The pages below this one had their copies.
    Counting { page: u64 },
    /// The holders read these again. Only the last is watched. If it needs a copy that was made
    /// meanwhile, the other copies may have been read before that one existed. Pages are read in
    /// batches, and the present one ends before `end_page`.
    Reading { unverified: Vec<PackId>, end_page: u64, has_new_copy: bool },
    /// The holders look for their files, and confirm that they are still there.
    Confirming { call: ReplicaConfirmation, unheard: usize },
}

impl Default for Step {
    fn default() -> Self {
        Self::Counting { page: 0 }
    }
}

/// The next batch of pages from `first` on, and the page before which it ends.
fn batch_from(job: &Job, first: u64, inventory: &Inventory) -> (Vec<PackId>, u64) {
    let batch =
        inventory.batch_of(pages_from(job, first).map(|it| job.checkpoints.manifest.page(it)));
    let end = batch.last().map_or(first, |page| u64::from(page.field.0) + 1);
    (batch, end)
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

    /// Whether more of the record has been read since the last call.
    pub fn take_progress(&mut self) -> bool {
        std::mem::take(&mut self.has_read_on)
    }

    /// Starts afresh if another checkpoint is pending. Returns whether readings are due to be renewed.
    fn follow(&mut self, pending: Option<CheckpointId>, now_ms: u64) -> bool {
        if self.checkpoint != pending {
            (self.checkpoint, self.step) = (pending, Step::default());
            (self.next_page, self.renew_at_ms) = (0, now_ms + RENEWAL_DELAY_MS);
        }
        (now_ms >= self.renew_at_ms)
            .then(|| self.renew_at_ms = now_ms + RENEWAL_PERIOD_MS)
            .is_some()
    }

    /// Takes the next step if it can, and is `None` until the evidence is complete.
    pub fn poll(&mut self, turn: &mut Turn) -> Option<Safety> {
        let Turn { job, now, .. } = *turn;
        let manifest = &job.checkpoints.manifest;
        if self.follow(manifest.pending(), now.ms) {
            turn.registry.tell_nodes(turn.out, turn.inventory.request_renewal(manifest));
        }
        loop {
            self.step = match &mut self.step {
                Step::Counting { page } => {
                    if let Some(short) = first_short_page(job, *page, turn.inventory) {
                        *page = short;
                        return None;
                    }
                    turn.inventory.safety(manifest)?;
                    // An earlier page may have lost a copy while a later one was waited for.
                    if std::mem::take(page) > 0 {
                        continue;
                    }
                    let mut unverified = turn.inventory.begin_verification(manifest);
                    let (pages, end_page) = batch_from(job, self.next_page, turn.inventory);
                    unverified.extend(pages);
                    turn.registry.tell_nodes(
                        turn.out,
                        turn.inventory.request_verification(manifest, &unverified),
                    );
                    Step::Reading { unverified, end_page, has_new_copy: false }
                }
                Step::Reading { unverified, end_page, has_new_copy } => match unverified.last() {
                    Some(&pack) => match turn.inventory.verification_status(manifest, pack) {
                        ConfirmationStatus::Enough(_) => {
                            unverified.pop();
                            if unverified.len() % PACKS_IN_POLL == PACKS_IN_POLL - 1 {
                                return None;
                            }
                            continue;
                        }
                        ConfirmationStatus::Waiting => {
                            // It may have a new holder since the first request.
                            let requests = turn.inventory.request_verification(manifest, &[pack]);
                            *has_new_copy |= !requests.is_empty();
                            turn.registry.tell_nodes(turn.out, requests);
                            return None;
                        }
                        ConfirmationStatus::Void => Step::default(),
                    },
                    None if *has_new_copy => Step::default(),
                    None => {
                        self.has_read_on |=
                            std::mem::replace(&mut self.next_page, *end_page) < *end_page;
                        (*unverified, *end_page) = batch_from(job, *end_page, turn.inventory);
                        if !unverified.is_empty() {
                            let requests =
                                turn.inventory.request_verification(manifest, unverified);
                            turn.registry.tell_nodes(turn.out, requests);
                            continue;
                        }
                        match safety(job, turn.inventory) {
                            Some(_) => begin_confirming(turn),
                            None => Step::default(),
                        }
                    }
                },
                Step::Confirming { call, .. } => match turn.inventory.confirmation_status(call) {
                    ConfirmationStatus::Waiting => return None,
                    ConfirmationStatus::Enough(present)
                        if let Some(safety) = safety(job, turn.inventory) =>
                    {
                        self.step = Step::default();
                        let machines_min = safety.machines_min.min(present);
                        return Some(Safety { machines_min, ..safety });
                    }
                    _ => Step::default(),
                },
            };
        }
    }
}

fn begin_confirming(turn: &mut Turn) -> Step {
    let job = turn.job;
    let manifest = &job.checkpoints.manifest;
    let call =
        turn.inventory.begin_confirmation(manifest, pages_from(job, 0).map(|it| manifest.page(it)));
    let ask = ToNode::ReplicaConfirmation(call.id);
    turn.registry
        .tell_nodes(turn.out, call.machines().map(|machine| (machine.clone(), ask.clone())));
    Step::Confirming { unheard: call.machines().count(), call }
}

/// The evidence so far, unless a pack has too few verified copies or a page too few reported ones.
fn safety(job: &Job, inventory: &Inventory) -> Option<Safety> {
    let manifest = &job.checkpoints.manifest;
    let is_whole = inventory.is_verified(manifest) && first_short_page(job, 0, inventory).is_none();
    inventory.safety(manifest).filter(|_| is_whole)
}

fn first_short_page(job: &Job, first: u64, inventory: &Inventory) -> Option<u64> {
    pages_from(job, first).find(|&it| !inventory.is_replicated(job.checkpoints.manifest.page(it)))
}

fn pages_from(job: &Job, first: u64) -> impl Iterator<Item = u64> {
    job.checkpoints.needed_pages(&job.history, first)
}
