//! The exports that are wanted, and jobs that begin from one.

use std::path::Path;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stencil_checkpoint::export::Marker;
use stencil_model::{Iteration, StatementId};
use stencil_protocol::client::{Exporting, JobSpec, Refusal};
use stencil_protocol::status::EventKind;
use stencil_protocol::{CheckpointId, JobId, Position};

use super::checkpoints::Cut;
use super::history::{History, Summary};
use super::orders::Run;
use super::{Applying, Job, State};

/// A job's dealings with shared storage.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Exports {
    pub request: Option<ExportRequest>,
    /// The folder to export to from time to time, and how often.
    pub periodic: Option<(String, u64)>,
    /// When the last export ended, by the wall clock.
    pub last_ms: u64,
    /// The checkpoint that was last exported.
    pub exported: Option<CheckpointId>,
    /// The export that the job began from, and the job that wrote it.
    pub origin: Option<(String, JobId)>,
    /// Whether that is still being read. The job gets no workers until it is.
    pub is_importing: bool,
    requests: u64,
}

impl Exports {
    /// Periodic exports go on. Whoever waited for one was told that the job had ended.
    pub(super) fn for_retry(&self) -> Self {
        Self { request: None, origin: None, ..self.clone() }
    }
}

/// An export that someone waits for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ExportRequest {
    pub number: u64,
    pub folder: String,
    /// The checkpoint must hold this many statements. `None` once a fresh one has failed, since an
    /// old one is better than nothing.
    pub from: Option<StatementId>,
}

/// How an export ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exported {
    /// The request that it answers, unless it was periodic.
    pub request: Option<u64>,
    /// The checkpoint, its iteration and the export's own folder; or why there is none.
    pub outcome: Result<(CheckpointId, Iteration, String), String>,
}

impl State {
    /// Makes a job that waits for its driver, with the export as its saved checkpoint.
    pub(super) fn resume(
        &mut self,
        spec: JobSpec,
        folder: String,
        marker: &[u8],
        cx: &mut Applying,
    ) -> Result<(), Refusal> {
        if let Ok(job) = self.live_job(&spec.name) {
            // A driver that is run again asks again, and just carries on.
            let beside = |(origin, _): &(String, JobId)| {
                Path::new(origin).parent() == Path::new(&folder).parent()
            };
            let is_resumed = job.exports.origin.as_ref().is_some_and(beside);
            return if is_resumed { Ok(()) } else { Err(Refusal::NameTaken(spec.name)) };
        }
        let refuse = |why| Refusal::Invalid(format!("cannot resume from {folder}: {why}"));
        let marker = Marker::decode(marker).map_err(refuse)?;
        let summary = postcard::from_bytes::<Summary>(&marker.record).ok();
        let (history, checkpoint) = summary
            .and_then(History::from_summary)
            .zip(marker.manifest.saved())
            .ok_or_else(|| refuse("it is from another release, which must be run to read it"))?;
        let id = self.create(spec, cx)?;
        self.change_job(id, cx, |job, cx| {
            let (mark, began_ms) = (history.base, cx.time_ms);
            job.run = Run::starting_at(mark, history.base_structure.clone());
            (job.history, job.committed, job.sequenced_max) = (history, mark, mark);
            job.manifest.adopt(&marker.manifest);
            job.saved = Some(Cut {
                id: checkpoint,
                mark,
                until: Position(0),
                began_ms,
                needs_history_until: None,
            });
            job.exports.origin = Some((folder, marker.manifest.job()));
            job.exports.is_importing = true;
        });
        Ok(())
    }
}

impl Job {
    /// Whether it was made from an export, and nobody has come to drive it yet.
    pub(super) fn awaits_first_driver(&self) -> bool {
        self.exports.origin.is_some() && self.driver.is_none() && self.submitted.is_none()
    }

    /// Whether an export waits for a checkpoint newer than the saved one.
    pub fn export_needs_checkpoint(&self) -> bool {
        let from = self.exports.request.as_ref().and_then(|request| request.from);
        let from = from.filter(|_| !self.is_suspended);
        from.is_some_and(|from| {
            self.is_saved_with_history()
                || self.saved.as_ref().is_none_or(|cut| cut.mark.statement < from)
        })
    }

    /// The marker for an export of the saved checkpoint.
    pub fn marker(&self) -> Option<Marker> {
        let iteration = self.saved.as_ref()?.mark.iteration;
        let record = postcard::to_stdvec(&self.history.summary()).ok()?;
        let (name, mut manifest) = (self.spec.name.clone(), self.manifest.clone());
        manifest.roll_back();
        Some(Marker { name, iteration, manifest, record: Bytes::from(record) })
    }

    pub(super) fn want_export(&mut self, folder: String, when: Exporting) -> Result<(), Refusal> {
        let exports = &mut self.exports;
        if when == Exporting::Stop {
            exports.periodic = None;
            return Ok(());
        }
        if !folder.starts_with('/') {
            return Err(Refusal::Invalid(format!("`{folder}` is not an absolute path")));
        }
        if let Some(other) = exports.request.as_ref().filter(|other| other.folder != folder) {
            let why = format!("an export to {} is under way; wait for it to end", other.folder);
            return Err(Refusal::Invalid(why));
        }
        if let Exporting::Every(every_ms) = when {
            exports.periodic = Some((folder.clone(), every_ms));
        }
        exports.requests += 1;
        let (number, from) = (exports.requests, Some(self.committed.statement));
        exports.request = Some(ExportRequest { number, folder, from });
        Ok(())
    }

    pub(super) fn end_export(&mut self, Exported { request, outcome }: Exported, cx: &Applying) {
        let exports = &mut self.exports;
        let requested = exports.request.take_if(|each| Some(each.number) == request).is_some();
        exports.last_ms = cx.time_ms;
        match outcome {
            Ok((checkpoint, iteration, folder)) => {
                exports.exported = Some(checkpoint);
                self.events.push(cx.time_ms, iteration, EventKind::Exported { folder, requested });
            }
            Err(reason) => self.note(EventKind::ExportFailed { reason, requested }, cx),
        }
    }

    pub(super) fn end_import(&mut self, cx: &Applying) {
        if std::mem::take(&mut self.exports.is_importing)
            && let Some((folder, _)) = self.exports.origin.clone()
        {
            self.note(EventKind::Imported { folder }, cx);
        }
    }
}
