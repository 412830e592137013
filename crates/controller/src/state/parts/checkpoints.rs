//! A job's checkpoints. Each is at one of four stages, and only these methods change that.
//!
//! | From | To | When | Method |
//! |---|---|---|---|
//! | | Pending | It is ordered | `begin` |
//! | Pending | Saved | It is acknowledged with the whole evidence | `acknowledge` |
//! | Pending | Provisional | It is acknowledged with less | `make_provisional`, then `acknowledge` |
//! | Pending | | It fails, its order is recalled, or the job rolls back | `give_up`, `withdraw_after`, `roll_back` |
//! | Provisional | | A newer one is acknowledged, or it is out of reach | `acknowledge`, `fall_back` |
//! | Saved | Refuge | A newer one is saved, and would not survive a loss that this one would | `keep_refuge` |
//! | Saved | | A newer one is saved otherwise | `acknowledge` |
//! | Refuge | | The saved one would survive those losses too | `set_risks` |
//!
//! A job has at most one at each of the first three. A rollback goes to the provisional one if there is
//! one, and the saved one is then called the *fallback*. The fields are laid out as logs have stored them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stencil_checkpoint::{Inventory, Manifest};
use stencil_protocol::export::Contents;
use stencil_protocol::{CheckpointId, CorrelatedLoss, JobId, Position};

use super::fallback::{Fallback, Refuge, Reserve};
use super::history::{CheckpointPosition, History, Mark};

const RECORD_LOST: &str = "no checkpoint counts as saved, since neither a connected machine nor the \
    driver has all of the job's record. The job can still finish and survive lost workers, but no new \
    driver could continue it; keep this driver running, and bring back the machines that are away";

#[readonly::make]
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Checkpoints {
    pub manifest: Manifest,
    /// The newest that is acknowledged, even provisionally. Rollbacks and the history begin there, or
    /// else at the start.
    pub saved: Option<CheckpointPosition>,
    /// The size of one copy of it.
    pub saved_bytes: u64,
    pub fallback: Reserve,
    pub pending: Option<CheckpointPosition>,
    /// Why the last checkpoint failed, or none can begin, if none was saved since.
    pub not_saved: Option<String>,
    /// The first and the last page of the record that are lost. No checkpoint is reported as saved
    /// while there are any. Rollbacks need no record, so the job goes on.
    pub lost_pages: Option<RangeInclusive<u64>>,
    /// When the next checkpoint is due and why, as of the last one saved.
    pub policy: String,
    /// The losses that would take the checkpoint that was last called saved, if they are known.
    #[serde(default, deserialize_with = "stencil_formats::since::<4, _, _>")]
    risks: Option<BTreeSet<CorrelatedLoss>>,
    /// The oldest refuge, in snapshots of formats 4 and 5 only.
    #[serde(default, deserialize_with = "stencil_formats::since::<4, _, _>")]
    refuge: Option<Arc<Refuge>>,
    /// One for each of the manifest's refuges.
    #[serde(default, deserialize_with = "stencil_formats::since::<5, _, _>")]
    later_refuges: Vec<Arc<Refuge>>,
    /// The pages of its record that were not in the stores when a checkpoint was last called saved.
    /// They may since have gone only to machines that it is to outlast as a refuge.
    #[serde(default, deserialize_with = "stencil_formats::since::<5, _, _>")]
    pub unstored_pages: BTreeMap<u64, Bytes>,
}

impl Checkpoints {
    pub fn new(job: JobId, first_id: u64) -> Self {
        Self { manifest: Manifest::new(job, first_id), ..Self::default() }
    }

    /// The saved checkpoint, unless it is provisional.
    pub fn replicated(&self) -> Option<&CheckpointPosition> {
        self.saved.as_ref().filter(|saved| !saved.is_provisional)
    }

    /// Whether the job would roll back to a provisional checkpoint.
    pub fn is_provisional(&self) -> bool {
        self.saved.as_ref().is_some_and(|saved| saved.is_provisional)
    }

    /// Whether any checkpoint of the job is on three machines, be it only the fallback.
    pub fn has_replicated(&self) -> bool {
        self.replicated().is_some() || self.fallback.get().is_some()
    }

    /// The checkpoint that counts as saved: it is on three machines, and a driver can continue from it.
    pub fn reported(&self) -> Option<&CheckpointPosition> {
        let fallback = self.fallback.get().map(|it| &it.position);
        self.replicated().or(fallback).filter(|_| self.lost_pages.is_none())
    }

    /// Why the job's work is not being saved, if it is not.
    pub fn why_not_saved(&self) -> Option<&str> {
        self.lost_pages.as_ref().map(|_| RECORD_LOST).or(self.not_saved.as_deref())
    }

    /// Whether a driver would need lost pages of the record to continue from a checkpoint at `mark`.
    pub fn needs_lost_pages(&self, history: &History, mark: Mark) -> bool {
        let skipped = history.skipped_pages_at(mark);
        let mut lost = self.lost_pages.iter().flat_map(|pages| [pages.start(), pages.end()]);
        !lost.all(|page| skipped.contains(page))
    }

    /// The stored pages from `first` on that a driver would need with the pending checkpoint. Those
    /// that are known to be lost are left out, since it is then not reported as saved.
    pub fn needed_pages(&self, history: &History, first: u64) -> impl Iterator<Item = u64> {
        let skipped = self.pending.as_ref().map_or(0..0, |it| history.skipped_pages_at(it.mark));
        let end = history.record.stored_pages();
        let pages = (first..skipped.start.min(end)).chain(skipped.end.max(first)..end);
        pages.filter(|page| self.lost_pages.as_ref().is_none_or(|lost| !lost.contains(page)))
    }

    /// For noting writes and repairs, and for planning the checkpoint that [`Self::begin`] is given.
    pub fn manifest_mut(&mut self) -> &mut Manifest {
        &mut self.manifest
    }

    pub fn begin(&mut self, checkpoint: CheckpointPosition) {
        self.pending = Some(checkpoint);
    }

    /// Notes that the pending checkpoint is to be acknowledged with too few copies. `contents` are
    /// those of an export of the saved one.
    pub fn make_provisional(&mut self, contents: Option<Contents>, history: &History) {
        self.pending.iter_mut().for_each(|pending| pending.is_provisional = true);
        if let Some(position) = self.replicated().cloned() {
            let fallback = Box::new(Fallback { position, contents });
            self.fallback = Reserve::ForReplay(fallback, history.base().into(), self.saved_bytes);
            self.manifest.keep_as_fallback();
        }
    }

    /// Makes the pending checkpoint the saved one, and the base of `history`. Returns whether it did.
    pub fn acknowledge(&mut self, policy: &str, bytes: u64, history: &mut History) -> bool {
        let Some(saved) = self.pending.take().filter(|it| self.manifest.acknowledge(it.id)) else {
            return false;
        };
        history.advance_base(saved.mark);
        if !saved.is_provisional {
            self.fallback = Reserve::None;
            self.manifest.drop_fallback();
            (self.not_saved, self.policy) = (None, policy.into());
        }
        if self.fallback.get().is_none() {
            self.manifest.skip_pages(history.skipped_pages());
        }
        if !self.needs_lost_pages(history, saved.mark) {
            self.lost_pages = None;
        }
        (self.saved, self.saved_bytes) = (Some(saved), bytes);
        true
    }

    pub fn risks(&self) -> Option<&BTreeSet<CorrelatedLoss>> {
        self.risks.as_ref()
    }

    /// Lets go of the refuges from none of these losses, and returns the earlier ones.
    pub fn set_risks(
        &mut self,
        risks: BTreeSet<CorrelatedLoss>,
    ) -> Option<BTreeSet<CorrelatedLoss>> {
        let all = self.refuge.take().into_iter().chain(std::mem::take(&mut self.later_refuges));
        let stays = self.manifest.limit_refuges_to(&risks);
        self.later_refuges = all.zip(stays).filter_map(|(it, stays)| stays.then_some(it)).collect();
        self.risks.replace(risks)
    }

    pub fn keep_pages(&mut self, unstored: BTreeMap<u64, Bytes>) {
        self.unstored_pages = unstored;
    }

    pub fn keep_refuge(&mut self, refuge: Refuge, losses: BTreeSet<CorrelatedLoss>) {
        let record = refuge.contents.description.record.as_ref();
        let pages = record.map_or(0, |it| it.bytes.div_ceil(it.page_bytes.into()));
        self.later_refuges
            .extend(self.manifest.keep_as_refuge(losses, pages).then(|| refuge.into()));
    }

    /// Oldest first.
    pub fn refuges(&self) -> impl Iterator<Item = (&Manifest, &Refuge)> {
        let rest = self.refuge.iter().chain(&self.later_refuges);
        self.manifest.refuges().zip(rest).map(|((manifest, _), rest)| (manifest, &**rest))
    }

    /// The newest that is in reach, or else the newest.
    pub fn best_refuge(&self, inventory: &Inventory) -> Option<(&Manifest, &Refuge)> {
        self.refuges().max_by_key(|it| inventory.can_restore(it.0))
    }

    /// Notes that the work since the fallback can no longer be repeated.
    pub fn keep_fallback_only_for_export(&mut self) {
        self.fallback.keep_only_for_export();
    }

    /// Gives up the provisional checkpoint, and makes the fallback the base of `history` again.
    pub fn fall_back(&mut self, history: &mut History) {
        let Reserve::ForReplay(fallback, base, bytes) = self.fallback.clone() else { return };
        self.fallback = Reserve::None;
        (self.saved, self.saved_bytes, self.pending) = (Some(fallback.position), bytes, None);
        self.manifest.fall_back();
        history.return_to(*base);
    }

    /// Abandons the checkpoint with this id, or with none notes why none can begin. Returns whether
    /// that is news.
    pub fn give_up(&mut self, id: Option<CheckpointId>, reason: &str) -> bool {
        let is_news = match id {
            Some(id) => {
                self.pending.take_if(|it| it.id == id).is_some() && self.manifest.abandon(id)
            }
            None => self.not_saved.as_deref() != Some(reason),
        };
        if is_news {
            self.not_saved = Some(reason.into());
        }
        is_news
    }

    /// Abandons the pending checkpoint if it was ordered after `position`, and returns whether it
    /// did. That is no failure.
    pub fn withdraw_after(&mut self, position: Position) -> bool {
        let pending = self.pending.take_if(|it| it.until > position);
        pending.is_some_and(|it| self.manifest.abandon(it.id))
    }

    /// Returns what to tell the user, if no pages were lost before.
    pub fn set_lost_pages(&mut self, pages: Option<RangeInclusive<u64>>) -> Option<&'static str> {
        let before = std::mem::replace(&mut self.lost_pages, pages);
        (before.is_none() && self.lost_pages.is_some()).then_some(RECORD_LOST)
    }

    pub fn roll_back(&mut self) {
        self.pending = None;
        self.manifest.roll_back();
    }

    /// For a job that is retried.
    pub fn for_retry(&self) -> Self {
        Self { not_saved: None, policy: String::new(), ..self.clone() }
    }

    /// What remains once the job has ended.
    pub fn retire(self) -> Self {
        Self { manifest: self.manifest.retire(), not_saved: self.not_saved, ..Self::default() }
    }
}
