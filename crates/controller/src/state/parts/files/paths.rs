//! The histories of a job's paths, in bounded space.
//!
//! Old paths that no rollback needs are merged into a summary of their folder. A path that is not
//! remembered counts as having had every use in the summaries above it. So forgetting can cause a
//! wait or a refusal, but never hides a conflict.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stencil_model::folder_of;
use stencil_protocol::client::{ResultKind, Results, TaskUses, folders_above};

use super::path::PathHistory;

/// What a path counts for, beside its name.
const HISTORY_BYTES: usize = 64;
/// Beyond this size, the oldest paths are forgotten.
pub(super) const REMEMBERED_BYTES: usize = 4 << 20;
/// After this much growth, the job saves a checkpoint, so that more can be.
pub(super) const GROWTH_BYTES_MAX: usize = 12 << 20;
/// Beyond this size the job fails, since the paths must fit in one message.
pub(super) const BYTES_MAX: usize = 40 << 20;
pub(super) const SUMMARIES_MAX: usize = 1024;
const PINNED_MAX: usize = 4096;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Paths {
    remembered: BTreeMap<String, PathHistory>,
    /// By folder, all that was done with the forgotten paths below it.
    summaries: BTreeMap<String, PathHistory>,
    bytes: usize,
    pinned: usize,
    /// The size from which growth is counted.
    settled_bytes: usize,
    /// The place before which the job must be saved.
    pub full_at: u64,
    /// When paths were last forgotten: the saved place, and the place before which uses were noted.
    pruned_at: Option<(u64, u64)>,
}

impl Paths {
    pub fn is_empty(&self) -> bool {
        self.histories().next().is_none()
    }

    pub fn histories(&self) -> impl Iterator<Item = &PathHistory> {
        self.remembered.values().chain(self.summaries.values())
    }

    pub fn remembered(&self) -> impl Iterator<Item = (&String, &PathHistory)> {
        self.remembered.iter()
    }

    pub fn get(&self, path: &str) -> Option<&PathHistory> {
        self.remembered.get(path)
    }

    pub fn folders_of_forgotten_results(&self) -> impl Iterator<Item = &str> {
        self.summaries.iter().filter(|it| it.1.task_uses().changed.is_some()).map(|it| &**it.0)
    }

    pub fn histories_mut(&mut self) -> impl Iterator<Item = &mut PathHistory> {
        self.remembered.values_mut().chain(self.summaries.values_mut())
    }

    pub fn entry(&mut self, path: &str) -> &mut PathHistory {
        self.remembered.entry(path.into()).or_insert_with(|| {
            self.bytes += bytes_of(path);
            let above = folders_above(path).filter_map(|folder| self.summaries.get(folder));
            let mut history = PathHistory::default();
            above.for_each(|summary| history.merge(summary));
            history
        })
    }

    /// Keeps a path from being forgotten, since every driver that is run again will use it.
    pub fn pin(&mut self, path: &str) {
        if self.pinned < PINNED_MAX && !std::mem::replace(&mut self.entry(path).is_pinned, true) {
            self.pinned += 1;
        }
    }

    /// Pins what tasks have changed so far, but leaves most of the room to the driver's paths.
    pub fn pin_results(&mut self) {
        let changed = self.remembered.iter().filter(|it| it.1.task_uses().is_written);
        for path in Vec::from_iter(changed.take(PINNED_MAX / 4).map(|it| it.0.clone())) {
            self.pin(&path);
        }
    }

    /// Forgets what it can if it is large, or says why the job must fail. The uses of tasks
    /// have been noted `until` one place, and the newest use is at another.
    pub fn prune(&mut self, saved: u64, until: u64, newest: u64) -> Result<(), String> {
        if self.bytes > REMEMBERED_BYTES && self.pruned_at.unwrap_or_default().0 != saved {
            self.forget_before(saved);
            (self.pruned_at, self.settled_bytes) = (Some((saved, until)), self.bytes);
        }
        if self.bytes > self.settled_bytes + GROWTH_BYTES_MAX {
            (self.full_at, self.settled_bytes) = (newest, self.bytes);
        }
        if self.bytes <= BYTES_MAX {
            return Ok(());
        }
        Err(format!(
            "the job has used {} paths since its last checkpoint, which is more than it can follow. \
             Use fewer files in each iteration, and call job.wait() before the script reads many. \
             To go on, export the job and resume it",
            self.remembered.len()
        ))
    }

    fn forget_before(&mut self, saved: u64) {
        let old = self.remembered.iter().filter(|(_, it)| it.last_used() < saved && !it.is_pinned);
        let mut old = Vec::from_iter(old.map(|(path, it)| (it.last_used(), path.clone())));
        old.sort_unstable();
        for (_, path) in old {
            if self.bytes > REMEMBERED_BYTES * 3 / 4
                && let Some(history) = self.remembered.remove(&path)
            {
                self.bytes -= bytes_of(&path);
                self.summarize(&path, &history);
            }
        }
        while self.summaries.len() > SUMMARIES_MAX {
            let depth = |folder: &String| folders_above(folder).count();
            let most = self.summaries.keys().map(depth).max();
            let deepest = self.summaries.extract_if(.., |folder, _| Some(depth(folder)) == most);
            for (folder, summary) in Vec::from_iter(deepest) {
                self.summarize(&folder, &summary);
            }
        }
    }

    fn summarize(&mut self, path: &str, history: &PathHistory) {
        self.summaries.entry(folder_of(path).into()).or_default().merge(history);
    }

    fn has_forgotten_since(&self, heard: Option<u64>) -> bool {
        self.pruned_at.is_some_and(|(_, until)| heard <= Some(until))
    }

    /// The paths to tell a driver of that has heard of the uses before `heard`.
    pub fn uses_since(&self, heard: Option<u64>) -> Vec<(String, TaskUses)> {
        let heard = heard.filter(|_| !self.has_forgotten_since(heard));
        let new = self.remembered.iter().filter(|(_, it)| it.last_task >= heard || it.is_left_anew);
        new.map(|(path, it)| (path.clone(), it.task_uses())).collect()
    }

    /// The summaries to tell that driver of, if they have changed.
    pub fn forgotten_since(&self, heard: Option<u64>) -> Option<BTreeMap<String, TaskUses>> {
        let summaries = self.summaries.iter().map(|(folder, it)| (folder.clone(), it.task_uses()));
        self.has_forgotten_since(heard).then(|| summaries.collect())
    }

    /// The job's results, for a driver that will skip to the restart point at `point`.
    pub fn results(&self, point: Option<u64>) -> Results {
        let forgotten = self.summaries.iter().filter(|(_, it)| it.may_hold_results(point));
        let forgotten =
            Results::from_iter(forgotten.map(|it| (it.0.clone(), ResultKind::Forgotten)));
        let mut results = forgotten.clone();
        for (path, history) in &self.remembered {
            let is_covered = folders_above(path).any(|folder| forgotten.contains_key(folder));
            let kind = history.result(point).or(is_covered.then_some(ResultKind::Exempt));
            let kind = kind.filter(|&it| it == ResultKind::Tree || !forgotten.contains_key(path));
            results.extend(kind.map(|kind| (path.clone(), kind)));
        }
        results
    }
}

fn bytes_of(path: &str) -> usize {
    path.len() + HISTORY_BYTES
}
