//! The exports that are wanted, and the one that a job began from.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stencil_model::StatementId;
use stencil_protocol::CheckpointId;
use stencil_protocol::client::{Exporting, Origin};

/// How long an export waits for the driver to get to a place to cut it, if none is logged ahead.
const BOUNDARY_TIMEOUT_MS: u64 = 30_000;

/// A job's dealings with shared storage.
#[readonly::make]
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Exports {
    pub request: Option<ExportRequest>,
    /// The folder to export to from time to time, and how often.
    pub periodic: Option<(String, u64)>,
    /// When the last export ended, by the wall clock.
    pub last_ms: u64,
    /// The checkpoint that was last exported.
    pub exported: Option<CheckpointId>,
    /// The export that the job began from.
    pub origin: Option<Arc<Origin>>,
    /// Whether its record is still being read. The job gets no workers until it is.
    pub is_importing: bool,
    requests: u64,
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
}

impl Exports {
    pub fn importing(origin: Origin) -> Self {
        Self { origin: Some(Arc::new(origin)), is_importing: true, ..Self::default() }
    }

    /// Returns the origin, unless its import had ended already.
    pub fn end_import(&mut self) -> Option<&Origin> {
        self.origin.as_deref().filter(|_| std::mem::take(&mut self.is_importing))
    }

    /// How many statements a checkpoint must hold, if an export waits for one.
    pub fn wanted_from(&self) -> Option<StatementId> {
        self.request.as_ref()?.from
    }

    /// Whether an export waits for a checkpoint, and has not waited too long for a good place to cut it.
    pub fn may_wait(&self, wall_ms: u64) -> bool {
        let is_young = |it: &ExportRequest| wall_ms < it.made_ms + BOUNDARY_TIMEOUT_MS;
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
        let other = self.request.as_ref().filter(|it| it.folder != folder && !it.is_periodic);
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
                }
                self.add_request(folder, from, made_ms, false);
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
        (self.last_ms, self.exported) = (now_ms, written.or(self.exported));
        self.request.take_if(|it| Some(it.number) == request).is_some_and(|it| !it.is_periodic)
    }

    fn add_request(&mut self, folder: String, from: StatementId, made_ms: u64, is_periodic: bool) {
        self.requests += 1;
        let (number, from) = (self.requests, Some(from));
        self.request = Some(ExportRequest { number, folder, from, made_ms, is_periodic });
    }
}
