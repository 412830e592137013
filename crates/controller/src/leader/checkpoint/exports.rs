//! Has nodes write exports to shared storage, and read them back.

use std::collections::BTreeMap;

use stencil_checkpoint::COPIES;
use stencil_checkpoint::export::{Export, Import, Step};
use stencil_model::Failure;
use stencil_protocol::node::StoreRequestId;
use stencil_protocol::{JobId, MachineName};

use crate::State;
use crate::leader::{JobCoordinator, Leader, Proposal};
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
    /// The outcome is on its way into the log.
    Ending(Proposal),
}

impl Exports {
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
}

impl Leader {
    /// Must come before the stores are reconciled, so that an export's packs are kept.
    pub fn reconcile_exports(&mut self, state: &State) {
        let mut before = std::mem::take(&mut self.exports.0);
        // Until the nodes have found a new leader, it would take every pack for missing.
        if self.inherited && self.now_ms() < self.timeouts.failure_ms() {
            return;
        }
        for job in state.live.values().chain(&state.shelf) {
            let work = match before.remove(&job.id) {
                Some(Work::Ending(proposal)) if self.out.is_applied(proposal) => None,
                work => work,
            };
            if let Some(work) = work.or_else(|| self.begin_export_or_import(job)) {
                let work = self.advance(job, work);
                self.exports.0.insert(job.id, work);
            }
        }
        let exported = self.exports.0.values().filter_map(|work| match work {
            Work::Exporting { export, .. } => Some(export.packs()),
            _ => None,
        });
        // A job can finish while its driver is still reading the record.
        let ended = self.drivers.values().filter(|id| !state.live.contains_key(id));
        let read = ended.filter_map(|&id| state.job(id)).flat_map(|job| {
            (0..job.history.record.stored_pages()).map(|number| job.manifest.page(number))
        });
        self.inventory.keep(exported.flatten().chain(read));
    }

    fn begin_export_or_import(&mut self, job: &Job) -> Option<Work> {
        let exports = &job.exports;
        if let Some(origin) = exports.origin.as_ref().filter(|_| exports.is_importing) {
            let record = origin.contents.description.record.as_ref();
            return Some(Work::Importing(Import::new(&job.manifest, &origin.folder, record)));
        }
        let is_stalled = self.jobs.get(&job.id).is_some_and(JobCoordinator::is_stalled);
        let has_driver = self.jobs.get(&job.id).is_some_and(|job| job.driver.is_some());
        let awaits_driver = has_driver && job.export_awaits_driver(self.out.wall_ms);
        let is_on_workers = job.is_running() && job.run.placed;
        let can_save = self.registry.node_conns().len() >= COPIES && !is_stalled;
        let (folder, request) = match (&exports.request, &exports.periodic) {
            (Some(_), _)
                if can_save
                    && (awaits_driver || (is_on_workers && job.export_needs_checkpoint())) =>
            {
                return None;
            }
            (Some(request), _) => (&request.folder, Some(request.number)),
            (None, Some((folder, every_ms)))
                if self.out.wall_ms.saturating_sub(exports.last_ms) >= *every_ms
                    && job.manifest.saved() > exports.exported =>
            {
                if can_save && is_on_workers && !job.is_export_boundary(job.history.base) {
                    return Some(self.end_with(job, JobOp::ExportDue));
                }
                (folder, None)
            }
            _ => return None,
        };
        let Some(checkpoint) = job.manifest.saved() else {
            let cause = if is_stalled {
                "`stencil why` says what holds it up"
            } else if !is_on_workers {
                "it has not run yet"
            } else {
                "that takes three machines"
            };
            let why = job.not_saved.as_deref().unwrap_or(cause);
            let outcome = Err(format!("the job has no saved checkpoint: {why}"));
            return Some(self.end_with(job, JobOp::Exported(Exported { request, outcome })));
        };
        let contents = match job.export_contents() {
            Ok(contents) => contents,
            Err(_) if request.is_none() => return None,
            Err(why) => {
                let outcome = Err(why.into());
                return Some(self.end_with(job, JobOp::Exported(Exported { request, outcome })));
            }
        };
        let record = &job.history.record;
        let page = |number| record.read(number * record.page_bytes());
        let export = Box::new(Export::new(folder, job.started_ms, &job.manifest, contents, page));
        let (iteration, inside_iteration) =
            (job.history.base.iteration, job.history.base.is_inside_iteration);
        let written = WrittenExport {
            checkpoint,
            iteration,
            inside_iteration,
            folder: export.folder().into(),
        };
        Some(Work::Exporting { export, request, written })
    }

    fn advance(&mut self, job: &Job, mut work: Work) -> Work {
        let now = self.now_ms();
        let step = match &mut work {
            Work::Importing(import) => import.poll(&mut self.inventory, now),
            Work::Exporting { export, .. } => export.poll(&self.inventory, now),
            Work::Ending(_) => return work,
        };
        match (step, work) {
            (Step::Continue(orders), work) => {
                self.registry.tell_nodes(&mut self.out, orders);
                work
            }
            (Step::Done(outcome), Work::Exporting { request, written, .. }) => {
                let outcome = outcome.map(|()| written);
                self.end_with(job, JobOp::Exported(Exported { request, outcome }))
            }
            (Step::Done(Ok(())), _) => self.end_with(job, JobOp::Imported),
            (Step::Done(Err(why)), _) => {
                self.end_with(job, JobOp::Fail(Failure::Unrecoverable(why)))
            }
        }
    }

    fn end_with(&mut self, job: &Job, op: JobOp) -> Work {
        Work::Ending(self.out.propose_for_job(job, op))
    }
}
