//! Tells the store of a job's files which of its checkpoints may still be gone back to.

use std::path::Path;
use std::time::{Duration, Instant};

use stencil_client::Cluster;
use stencil_client::protocol::export::ExportId;
use stencil_client::protocol::status::{Event, EventKind};
use stencil_client::protocol::status_snapshot::Known;
use stencil_mpi_files as files;

/// How often the cluster is asked, unless checkpoints come more often.
const INTERVAL: Duration = Duration::from_secs(30);

/// The driver's watch over its job's checkpoints and exports.
pub struct ExportWatch<'a> {
    cluster: &'a Cluster,
    name: &'a str,
    interval: Duration,
    asked: Instant,
    known: Option<Known>,
}

impl<'a> ExportWatch<'a> {
    pub fn new(cluster: &'a Cluster, name: &'a str, checkpoint_every: Option<Duration>) -> Self {
        let interval = checkpoint_every.map_or(INTERVAL, |it| it.min(INTERVAL));
        Self { cluster, name, interval, asked: Instant::now(), known: None }
    }

    pub fn is_due(&self) -> bool {
        self.asked.elapsed() >= self.interval
    }

    /// Returns whether the store now knows of every export. If not, it merely keeps more for a while.
    pub fn update(&mut self, folder: &Path, first: u64, job: u64) -> bool {
        self.asked = Instant::now();
        let snapshot = self.cluster.status_snapshot(self.name, self.known).ok();
        // Once the job has ended, another may take its name.
        let Some(snapshot) =
            snapshot.filter(|it| self.known.is_none_or(|own| own.job == it.known.job))
        else {
            return false;
        };
        let mut exports = Vec::from_iter(snapshot.events.iter().filter_map(export_in));
        // An export that is under way may be of an older checkpoint than the saved one.
        let oldest = match snapshot.is_exporting {
            true => exports.last().map(|it| it.1),
            false => snapshot.status.checkpoint.map(|it| it.0),
        };
        // These may yet be exported, so the files must be able to go back to them.
        let older = snapshot.older_checkpoints.iter();
        exports.extend(older.map(|(loss, it)| (format!("older {job} {loss}"), *it)));
        let noted = files::note_needs(folder, first, job, &exports, oldest);
        noted.map(|()| self.known = Some(snapshot.known)).is_ok() && !snapshot.is_exporting
    }
}

/// An export's series and its iteration. It replaces those of the same run in the same folder.
fn export_in(event: &Event) -> Option<(String, u64)> {
    let EventKind::Exported { folder, .. } = &event.kind else { return None };
    let (parent, name) = folder.rsplit_once('/')?;
    let ExportId { run, iteration, .. } = ExportId::from_folder_name(name)?;
    Some((format!("{run:?} {parent}"), iteration))
}
