//! The exports that are wanted, and the one that a job began from.

use std::collections::VecDeque;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stencil_model::files::Umask;
use stencil_model::{Iteration, StatementId};
use stencil_protocol::CheckpointId;
use stencil_protocol::client::{Exporting, Origin, Receipt, RetryKey};
use stencil_protocol::export::{ExportId, RunId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// How long an export waits for the driver to get to a place to cut it, if none is logged ahead.
const BOUNDARY_TIMEOUT_MS: u64 = 30_000;
/// How many of a job's exports and resumes are remembered, with what came of them.
const RECEIPTS_MAX: usize = 256;
/// How many earlier runs an export names. It outranks older ones only by way of their descendants.
const ANCESTORS_MAX: usize = 1024;
/// An export no longer replaces or outranks those from before so many changes of leader.
const SKIPS_MAX: usize = 1024;

/// A job's dealings with shared storage.
#[readonly::make]
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Exports {
    pub request: Option<ExportRequest>,
    /// The folder to export to from time to time, and how often.
    pub periodic: Option<(String, u64)>,
    /// When the last export to that folder ended, by the wall clock.
    pub last_ms: u64,
    /// The checkpoint that was last exported, to any folder.
    pub exported: Option<CheckpointId>,
    /// The one that was last exported to the periodic folder.
    #[serde(default, deserialize_with = "stencil_formats::since::<4, _, _>")]
    exported_periodically: Option<CheckpointId>,
    /// Whether the last export was to that folder.
    #[serde(default, deserialize_with = "stencil_formats::since::<4, _, _>")]
    pub was_last_periodic: bool,
    /// The export that the job began from.
    pub origin: Option<Arc<Origin>>,
    /// Whether its record is still being read. The job gets no workers until it is.
    pub is_importing: bool,
    requests: u64,
    /// How many exports have ended, for better or worse.
    ended: u64,
    /// The job's present run.
    run: u64,
    /// The last state of each of its earlier runs.
    earlier_runs: VecDeque<ExportId>,
    /// The checkpoint ids that its leaders passed over, in order.
    #[serde(default, deserialize_with = "stencil_formats::since::<4, _, _>")]
    pub skipped_checkpoints: Vec<Range<u64>>,
    /// The oldest first.
    receipts: VecDeque<(RetryKey, Receipt)>,
    /// The umask of whoever last asked for one export, and for periodic ones.
    #[serde(default, deserialize_with = "stencil_formats::since::<4, _, _>")]
    umasks: [Option<Umask>; 2],
    /// Whether the job is to run nothing beyond the export that was last asked for.
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    pub is_last: bool,
}

/// An export that needs a fresh checkpoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ExportRequest {
    pub number: u64,
    pub folder: String,
    /// The checkpoint must hold this many statements. `None` once a fresh one has failed, since an
    /// old one is better than nothing.
    from: Option<StatementId>,
    /// When it was made, by the wall clock.
    made_ms: u64,
    /// Whether nobody waits for it.
    is_periodic: bool,
    /// Whether it is for the refuge, and not for the saved checkpoint.
    #[serde(default, deserialize_with = "stencil_formats::since::<4, _, _>")]
    pub is_of_refuge: bool,
}

impl Exports {
    /// For a new job, whose first run has this random number.
    pub fn new(run: u64) -> Self {
        Self { run, ..Self::default() }
    }

    pub fn begin_import(&mut self, origin: Origin) {
        (self.origin, self.is_importing) = (Some(Arc::new(origin)), true);
    }

    /// Returns the origin, unless its import had ended already.
    pub fn end_import(&mut self) -> Option<&Origin> {
        self.origin.as_deref().filter(|_| std::mem::take(&mut self.is_importing))
    }

    /// The id of the next export, if it holds this checkpoint.
    pub fn next_id(&self, checkpoint: CheckpointId, iteration: Iteration) -> ExportId {
        let (iteration, run) = (iteration.0, RunId::Random(self.run));
        ExportId { iteration, run, checkpoint: checkpoint.0, serial: self.ended }
    }

    /// The last state of each earlier run that led to this export. A run may have gone on beyond it.
    pub fn ancestors(&self, export: ExportId) -> Vec<ExportId> {
        let origin = self.origin.iter().map(|origin| &origin.contents.description);
        let inherited = origin.flat_map(|it| it.ancestors.iter().chain(&it.id));
        let own = self.earlier_runs.iter().map(|&last| match last.checkpoint > export.checkpoint {
            true => ExportId { run: last.run, ..export },
            false => last,
        });
        let mut all: Vec<_> = inherited.copied().chain(own).map(ExportId::as_ancestor).collect();
        all.split_off(all.len().saturating_sub(ANCESTORS_MAX))
    }

    /// Notes ids that only another continuation of the log can have given out.
    pub fn skip_checkpoints(&mut self, ids: Range<u64>) {
        let skipped = &mut self.skipped_checkpoints;
        match skipped.last_mut() {
            Some(last) if last.end == ids.start => last.end = ids.end,
            _ => skipped.push(ids),
        }
        if skipped.len() > SKIPS_MAX {
            skipped[0].start = skipped.remove(0).start;
        }
    }

    /// Goes on from the state `last` as another run, whose exports outrank those up to there, but do
    /// not replace them.
    pub fn begin_run(&mut self, last: ExportId, entropy: u64) {
        if self.earlier_runs.len() == ANCESTORS_MAX {
            self.earlier_runs.pop_front();
        }
        self.earlier_runs.push_back(last);
        self.run = xxh3_64_with_seed(&self.run.to_le_bytes(), entropy);
    }

    /// Whether a request to resume from `asked` only repeats the one that made the job. If that named
    /// a folder of exports, the newest there may by now be the job's own.
    pub fn is_resumed_from(&self, asked: &Origin) -> bool {
        let Some(origin) = &self.origin else { return false };
        let description = &asked.contents.description;
        let is_own = |id: ExportId| {
            id.run == RunId::Random(self.run) || self.earlier_runs.iter().any(|it| it.run == id.run)
        };
        let ids = description.id.zip(origin.contents.description.id);
        let is_named = |folder: &Path| folder == Path::new(&asked.named);
        (origin.folder == asked.folder && origin.contents.description == *description)
            || ids.is_some_and(|(asked, origin)| asked.repeats(&origin))
            || (Path::new(&origin.folder).ancestors().take(2).any(is_named)
                && description.id.is_some_and(is_own))
    }

    pub fn set_umask(&mut self, how: Exporting, umask: Option<Umask>) {
        self.umasks[usize::from(matches!(how, Exporting::Every(_)))] = umask;
    }

    /// The one that an export to `folder` follows.
    pub fn umask(&self, folder: &str) -> Option<Umask> {
        let is_periodic = self.periodic.as_ref().is_some_and(|it| it.0 == folder);
        self.umasks[usize::from(is_periodic)].clone()
    }

    pub fn receipt(&self, key: RetryKey) -> Option<&Receipt> {
        self.receipts.iter().find(|(it, _)| *it == key).map(|(_, receipt)| receipt)
    }

    pub fn add_receipt(&mut self, key: RetryKey, receipt: Receipt) {
        if self.receipts.len() == RECEIPTS_MAX {
            self.receipts.pop_front();
        }
        self.receipts.push_back((key, receipt));
    }

    /// Gives this outcome to every request whose receipt is `pending`.
    pub fn settle(&mut self, pending: &Receipt, outcome: &Receipt) {
        let waiting = self.receipts.iter_mut().filter(|(_, receipt)| receipt == pending);
        waiting.for_each(|(_, receipt)| receipt.clone_from(outcome));
    }

    /// What remains once the job has ended: the receipts that will not change.
    pub fn retired(&self) -> Self {
        let settled = self.receipts.iter().filter(|(_, receipt)| !receipt.is_pending());
        Self { receipts: settled.cloned().collect(), ..Self::default() }
    }

    /// The same, with the export that a new driver of the job would repeat.
    pub fn retired_for_replay(&self) -> Self {
        Self { origin: self.origin.clone(), ..self.retired() }
    }

    /// The periodic folder, if its time has come and it lacks the `saved` checkpoint.
    pub fn due_folder(&self, saved: Option<CheckpointId>, wall_ms: u64) -> Option<&String> {
        let (folder, every_ms) = self.periodic.as_ref()?;
        (self.is_last_older_than(*every_ms, wall_ms) && saved > self.exported_periodically)
            .then_some(folder)
    }

    /// Whether this long has passed since the last export to the periodic folder. If that seems to lie in the future, the
    /// clocks cannot tell, and one export too many costs less than one too few.
    pub fn is_last_older_than(&self, age_ms: u64, wall_ms: u64) -> bool {
        wall_ms.checked_sub(self.last_ms).is_none_or(|passed_ms| passed_ms >= age_ms)
    }

    /// How many statements a checkpoint must hold, if an export waits for one.
    pub fn wanted_from(&self) -> Option<StatementId> {
        self.request.as_ref()?.from
    }

    /// Whether an export waits for a checkpoint, and has not waited too long for a good place to cut it.
    pub fn may_wait(&self, wall_ms: u64) -> bool {
        // The clock by which it was made may have been far ahead of this one.
        let is_young = |it: &ExportRequest| wall_ms.abs_diff(it.made_ms) < BOUNDARY_TIMEOUT_MS;
        self.wanted_from().is_some() && self.request.as_ref().is_some_and(is_young)
    }

    /// Takes a user's request, when the statements before `from` are committed.
    pub fn want(
        &mut self,
        folder: String,
        how: Exporting,
        from: StatementId,
        made_ms: u64,
    ) -> Result<(), String> {
        let other = self.request.as_ref().filter(|it| {
            (it.folder != folder || it.is_of_refuge != (how == Exporting::Older)) && !it.is_periodic
        });
        match (how, other) {
            (Exporting::Stop, _) => self.periodic = None,
            _ if !folder.starts_with('/') => {
                return Err(format!("`{folder}` is not an absolute path"));
            }
            (_, Some(ExportRequest { folder, .. })) => {
                return Err(format!("an export to {folder} is under way; wait for it to end"));
            }
            _ => {
                if let Exporting::Every(every_ms) = how {
                    self.periodic = Some((folder.clone(), every_ms));
                    self.exported_periodically = None;
                }
                self.is_last |= how == Exporting::Last;
                self.add_request(folder, from, made_ms, false);
                if let Some(request) = self.request.as_mut().filter(|_| how == Exporting::Older) {
                    (request.is_of_refuge, request.from) = (true, None);
                }
            }
        }
        Ok(())
    }

    /// Asks for a periodic export of a fresh checkpoint, which can be cut at a restart point.
    pub fn want_periodic(&mut self, from: StatementId, made_ms: u64) {
        if let (None, Some((folder, _))) = (&self.request, self.periodic.clone()) {
            self.add_request(folder, from, made_ms, true);
        }
    }

    /// Notes that the workers will not run the statements from `from` on, although they had them.
    pub fn on_recalled(&mut self, from: StatementId) {
        if let Some(request) = self.request.as_mut().filter(|_| self.is_last) {
            request.from = request.from.map(|it| it.min(from));
        }
    }

    pub fn on_new_driver(&mut self) {
        self.is_last = false;
    }

    pub fn on_checkpoint_failed(&mut self) {
        self.request.iter_mut().for_each(|request| request.from = None);
    }

    /// Ends the export for this request, which wrote this checkpoint if it succeeded. Returns whether
    /// a user waits for it.
    pub fn end(
        &mut self,
        request: Option<u64>,
        written: Option<CheckpointId>,
        now_ms: u64,
    ) -> bool {
        let answered = self.request.take_if(|it| Some(it.number) == request);
        let folders = answered.as_ref().zip(self.periodic.as_ref());
        self.was_last_periodic =
            request.is_none() || folders.is_some_and(|(it, (folder, _))| it.folder == *folder);
        if self.was_last_periodic {
            self.last_ms = now_ms;
            self.exported_periodically = written.max(self.exported_periodically);
        }
        self.exported = written.or(self.exported);
        self.ended += 1;
        self.is_last &= written.is_some() || answered.as_ref().is_none_or(|it| it.is_periodic);
        answered.is_some_and(|it| !it.is_periodic)
    }

    fn add_request(&mut self, folder: String, from: StatementId, made_ms: u64, is_periodic: bool) {
        self.requests += 1;
        let (number, from) = (self.requests, Some(from));
        self.request =
            Some(ExportRequest { number, folder, from, made_ms, is_periodic, is_of_refuge: false });
    }
}
