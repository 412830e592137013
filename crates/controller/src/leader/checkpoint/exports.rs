//! Has nodes write exports to shared storage, and read them back.

use std::collections::BTreeMap;

use bytes::Bytes;
use stencil_checkpoint::export::{Export, Import, Step};
use stencil_checkpoint::{COPIES, Demand, Inventory, Manifest};
use stencil_model::{Failure, Iteration};
use stencil_protocol::export::Contents;
use stencil_protocol::node::StoreRequestId;
use stencil_protocol::{JobId, MachineName};

use super::may_rest_on_one_machine;
use crate::State;
use crate::leader::{Clock, JobCoordinator, Jobs, Output, Proposal, Registry};
use crate::state::{Exported, Job, JobOp, WrittenExport};

/// At most one thing is under way for each job.
#[derive(Default)]
pub struct Exports(BTreeMap<JobId, Work>);

enum Work {
    Importing(Import),
    /// For this request, of this checkpoint.
    Exporting {
        export: Box<Export>,
        request: Option<u64>,
        written: WrittenExport,
    },
    /// The outcome is on its way into the log. The folder of an export that has failed is then removed.
    Ending {
        proposal: Proposal,
        failed: Option<Box<Export>>,
    },
}

impl Exports {
    pub fn is_busy_with(&self, job: JobId) -> bool {
        self.0.contains_key(&job)
    }

    pub fn on_done(
        &mut self,
        machine: &MachineName,
        id: &StoreRequestId,
        outcome: &Result<(), String>,
    ) {
        match self.0.get_mut(&id.job) {
            Some(Work::Importing(import)) => import.on_done(machine, id, outcome),
            Some(Work::Exporting { export, .. }) => export.on_done(machine, id, outcome),
            _ => {}
        }
    }

    /// Moves each export and import along. It must come before the stores are reconciled, so that
    /// an export's packs are kept.
    pub fn poll(
        &mut self,
        state: &State,
        jobs: &Jobs,
        inventory: &mut Inventory,
        registry: &Registry,
        now: Clock,
        out: &mut Output,
    ) {
        let mut before = std::mem::take(&mut self.0);
        for job in state.live.values().chain(&state.shelf) {
            let work = match before.remove(&job.id) {
                Some(Work::Ending { proposal, failed }) if out.is_applied(proposal) => {
                    registry.tell_nodes(out, failed.and_then(|export| export.discard(inventory)));
                    None
                }
                work => work,
            };
            // The export is itself the lasting copy, so a provisional checkpoint will do for it.
            let fewest = if may_rest_on_one_machine(job, Demand::default()) { 1 } else { 2 };
            let has_machines = inventory.staying().nth(fewest - 1).is_some();
            let work =
                work.or_else(|| begin(job, jobs.get(job.id), has_machines, inventory, now, out));
            let Some(mut work) = work else { continue };
            let step = match &mut work {
                Work::Importing(import) => import.poll(inventory, now.ms),
                Work::Exporting { export, .. } => {
                    registry
                        .tell_nodes(out, export.make_room(&job.checkpoints.manifest, inventory));
                    export.poll(inventory, now.ms)
                }
                Work::Ending { .. } => Step::Continue(Vec::new()),
            };
            match step {
                Step::Continue(orders) => registry.tell_nodes(out, orders),
                Step::Done(outcome) => work = conclude(job, work, outcome, out),
            }
            self.0.insert(job.id, work);
        }
        // What is left belongs to jobs that have ended.
        let abandoned = before.into_values().filter_map(|work| match work {
            Work::Exporting { export, .. } | Work::Ending { failed: Some(export), .. } => {
                Some(export)
            }
            _ => None,
        });
        registry.tell_nodes(out, abandoned.filter_map(|export| export.discard(inventory)));
        let exported = self.0.values().filter_map(|work| match work {
            Work::Exporting { export, .. } => Some(export.packs()),
            _ => None,
        });
        // A job can finish while its driver is still reading the record.
        let read = state.ended.iter().filter(|job| job.keeps_record()).flat_map(|job| {
            (0..job.history.record.stored_pages())
                .map(|number| job.checkpoints.manifest.page(number))
        });
        inventory.keep(exported.flatten().chain(read));
    }
}

/// Begins what is due for a job. `has_machines` says whether enough are up to take a checkpoint.
fn begin(
    job: &Job,
    coordinator: Option<&JobCoordinator>,
    has_machines: bool,
    inventory: &Inventory,
    now: Clock,
    out: &mut Output,
) -> Option<Work> {
    let wall_ms = now.wall_ms;
    let (exports, manifest) = (&job.exports, &job.checkpoints.manifest);
    if let Some(origin) = exports.origin.as_ref().filter(|_| exports.is_importing) {
        let record = origin.contents.description.record.as_ref();
        return Some(Work::Importing(Import::new(manifest, &origin.folder, record)));
    }
    if let Some(request) = exports.request.as_ref().filter(|it| it.is_of_refuge)
        && let Some((earlier, refuge)) = job.checkpoints.best_refuge(inventory)
    {
        let (contents, number) = (refuge.contents.clone(), Some(request.number));
        let page = |number| refuge.pages.get(&number).cloned();
        return export_of(job, earlier, contents, page, &request.folder, number);
    }
    let record = &job.history.record;
    let page = |number| record.read(number * record.page_bytes());
    let is_stalled = coordinator.is_some_and(JobCoordinator::is_stalled);
    let has_driver = coordinator.is_some_and(|it| it.driver.conn().is_some());
    let awaits_driver = has_driver && job.export_awaits_driver(wall_ms);
    let is_on_workers = job.is_running() && job.run.placed;
    let can_save = has_machines && !is_stalled && job.waiting.is_empty();
    // On too few machines, new work gets a checkpoint only if an export asks for one.
    let is_unsaved = can_save
        && is_on_workers
        && inventory.staying().nth(COPIES - 1).is_none()
        && job.committed.statement > job.history.base.statement;
    let next = is_unsaved.then(|| manifest.saved().unwrap_or_default().next());
    let due_folder = exports.due_folder(next.or(manifest.saved()), wall_ms);
    let needs_better_cut =
        is_unsaved || (can_save && is_on_workers && !job.is_export_boundary(job.history.base));
    let is_exportable = || inventory.can_restore(manifest) && job.export_contents().is_ok();
    let (folder, request) = match (&exports.request, due_folder) {
        // Requests may follow each other with no gap, so the two kinds take turns.
        (Some(request), Some(folder))
            if request.folder != *folder
                && !exports.was_last_periodic
                && !needs_better_cut
                && is_exportable() =>
        {
            (folder, None)
        }
        (Some(_), _)
            if can_save && (awaits_driver || (is_on_workers && job.export_needs_checkpoint())) =>
        {
            return None;
        }
        (Some(request), _) => (&request.folder, Some(request.number)),
        (None, Some(_)) if needs_better_cut => return Some(end_with(job, JobOp::ExportDue, out)),
        (None, Some(folder)) => (folder, None),
        _ => return None,
    };
    if manifest.saved().is_none() {
        let cause = if is_stalled {
            "`stencil why` says what holds it up"
        } else if !is_on_workers {
            "it has not run yet"
        } else {
            "too few machines are up"
        };
        let why = job.checkpoints.not_saved.as_deref().unwrap_or(cause);
        let outcome = Err(format!("the job has no saved checkpoint: {why}"));
        return Some(end_with(job, JobOp::Exported(Exported { request, outcome }), out));
    }
    // If a provisional checkpoint is out of reach, the last one on three machines is exported.
    if let Some(fallback) = job.checkpoints.fallback.get()
        && !inventory.can_restore(manifest)
    {
        request.filter(|_| now.has_heard_all())?;
        if let Some((manifest, contents)) = manifest.of_fallback().zip(fallback.contents.clone()) {
            return export_of(job, &manifest, contents, page, folder, request);
        }
    }
    let contents = match job.export_contents() {
        Ok(contents) => contents,
        Err(_) if request.is_none() => return None,
        Err(why) => {
            let outcome = Err(why.into());
            return Some(end_with(job, JobOp::Exported(Exported { request, outcome }), out));
        }
    };
    export_of(job, manifest, contents, page, folder, request)
}

/// An export of the manifest's saved checkpoint. `page` gives those of its record that are not in the stores.
fn export_of(
    job: &Job,
    manifest: &Manifest,
    mut contents: Contents,
    page: impl Fn(u64) -> Option<Bytes>,
    folder: &str,
    request: Option<u64>,
) -> Option<Work> {
    let (checkpoint, iteration) = (manifest.saved()?, Iteration(contents.description.iteration));
    let inside_iteration = contents.description.inside_iteration;
    let id = job.exports.next_id(checkpoint, iteration);
    // A fallback was described before the runs that have begun since.
    contents.description.ancestors = job.exports.ancestors(id);
    contents.description.note_folder(folder);
    let export = Export::new(folder, id, manifest, contents, page);
    let export = Box::new(export.with_umask(job.exports.umask(folder)));
    let written =
        WrittenExport { checkpoint, iteration, inside_iteration, folder: export.folder().into() };
    Some(Work::Exporting { export, request, written })
}

/// Logs how an export or an import has ended.
fn conclude(job: &Job, work: Work, outcome: Result<(), String>, out: &mut Output) -> Work {
    match (work, outcome) {
        (Work::Exporting { export, request, written }, outcome) => {
            let failed = outcome.is_err().then_some(export);
            let op = JobOp::Exported(Exported { request, outcome: outcome.map(|()| written) });
            Work::Ending { proposal: out.propose_for_job(job, op), failed }
        }
        (_, Ok(())) => end_with(job, JobOp::Imported, out),
        (_, Err(why)) => end_with(job, JobOp::Fail(Failure::Unrecoverable(why)), out),
    }
}

fn end_with(job: &Job, op: JobOp, out: &mut Output) -> Work {
    Work::Ending { proposal: out.propose_for_job(job, op), failed: None }
}
