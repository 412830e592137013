//! Where to cut an export and what it holds, and jobs that begin from one.

use std::collections::BTreeSet;

use bytes::Bytes;
use stencil_model::files::FileUse;
use stencil_model::results::{ExportedResults, Maker};
use stencil_model::{Arg, FieldId, Iteration, PartitionId, RestartPoint, ValueId};
use stencil_protocol::JobId;
use stencil_protocol::client::{
    Bookmark, Exporting, JobSpec, LoggedPoint, Origin, Receipt, Refusal, RetryKey,
};
use stencil_protocol::export::*;
use stencil_protocol::record::{decode_scalars, encode_scalars};
use stencil_protocol::status::EventKind;

use super::attempt::Run;
use crate::state::parts::history::{CheckpointPosition, History, Mark};
use crate::state::parts::record::Record;
use crate::state::{Applying, Exported, Job, Phase, WrittenExport};

/// The history that a resumed job begins with. Without a record to repeat, it is that of a new job.
fn history_from(contents: &Contents, page_bytes: u32) -> Result<History, &'static str> {
    let description = &contents.description;
    let Some(record) = &description.record else {
        let why = "it holds only the fields of a job whose record was lost";
        description.restart_point.as_ref().ok_or(why)?;
        return Ok(History::starting_at(Bookmark::default(), Record::new(page_bytes, 0, &[])));
    };
    let held = Record::new(record.page_bytes, record.whole_pages(), &contents.record_tail);
    let is_sound = held.len() == record.bytes
        && record.whole_pages() < 1 << 24
        && description.iteration.max(record.values) < u64::MAX / 2;
    let (iteration, value) = (Iteration(description.iteration), ValueId(record.values));
    let mut history =
        History::starting_at(Bookmark { iteration, value, record: record.bytes }, held);
    if let Some(point) = &description.restart_point {
        let (iteration, record) = (Iteration(point.first_iteration), point.first_record_bytes);
        let first = Bookmark { iteration, record, ..Bookmark::default() };
        let (iteration, value) = (Iteration(point.iteration), ValueId(point.values));
        let at = Bookmark { iteration, value, record: point.record_bytes };
        let point = RestartPoint {
            data: contents.driver_state.clone(),
            args: decode_scalars(&contents.driver_scalars).map(Arg::Literal).collect(),
            handles: point.handles.iter().map(|handle| handle.map(ValueId)).collect(),
            edited: point.edited.iter().flatten().copied().map(PartitionId).collect(),
        };
        history.inherit_points(first, LoggedPoint { at, point, structure: None });
    }
    let is_sound = is_sound && history.skipped_pages() == record.skipped_pages;
    is_sound.then_some(history).ok_or("it does not add up")
}

impl Job {
    /// A job that waits for its driver, which will have the workers load the export.
    pub fn resumed(
        id: JobId,
        spec: JobSpec,
        mut origin: Origin,
        cx: &Applying,
    ) -> Result<Self, Refusal> {
        let history = history_from(&origin.contents, spec.record_page_bytes).map_err(|why| {
            Refusal::Invalid(format!("cannot resume from {}: {why}", origin.folder))
        })?;
        origin.contents.record_tail = Bytes::new();
        let (mut job, start) = (Self::new(id, spec, cx), history.base);
        job.run = Run::starting_at(start, history.base_structure.clone());
        job.checkpoints.manifest_mut().skip_pages(history.skipped_pages());
        (job.history, job.committed, job.sequenced_max) = (history, start, start);
        if let Some(carried) = origin.contents.description.kernels.get(LOAD_KERNEL) {
            job.files.ledger_mut().on_resumed(carried);
        }
        job.exports.begin_import(origin);
        Ok(job)
    }

    pub(super) fn exported_results(&self) -> impl Iterator<Item = (String, Maker)> {
        let all = self.exports.origin.iter().flat_map(|it| it.contents.description.results());
        all.map(|it| (it.path.into(), it.maker))
    }

    /// What a worker must know of the results that the job's export names.
    pub fn results_kept_from(&self, _: &stencil_model::Schema) -> ExportedResults {
        let mut results = ExportedResults::from_iter(self.exported_results());
        let jobs = self.exports.origin.iter().flat_map(|it| it.contents.description.jobs());
        results.first_job = jobs.last();
        results
    }

    /// Fails if these tasks have found a result of the job's export as its set-up has left that.
    pub(super) fn check_not_set_back(&self, uses: &[FileUse]) -> Result<(), String> {
        let known = self.exports.origin.as_ref().zip(self.history.first_point());
        known.map_or(Ok(()), |(origin, first)| {
            self.files.ledger().check_not_set_back(uses, first.record, &origin.contents.description)
        })
    }

    /// Whether it was made from an export, and nobody has come to drive it yet.
    pub fn awaits_first_driver(&self) -> bool {
        self.exports.origin.is_some()
            && self.drivers.key.is_none()
            && self.drivers.submitted.is_none()
    }

    /// Refuses a script's first job the export of a later one, which it would take for its own state.
    /// Only the user can tell whether the script still opens the earlier jobs.
    pub fn check_place_in_script(&self, spec: &JobSpec) -> Result<(), Refusal> {
        let is_in_doubt = spec.is_named_as_first && self.spec.number_in_script.is_none();
        let origin = self.exports.origin.as_ref().filter(|_| is_in_doubt);
        let Some(exported) = origin.map(|it| &it.contents.description) else { return Ok(()) };
        match exported.number_in_script {
            Some(0) => Err(Refusal::Invalid(format!(
                "`{}` was exported as one of a pool's jobs, which have no order. Run a script that \
                 opens only that job, with `--job-number 1` before any `--`",
                spec.name
            ))),
            Some(number @ 2..) => Err(Refusal::Invalid(format!(
                "the export for `{}` seems to be of job number {number} of its script, and this is \
                 the script's first job. To give it to job number {number}, run the same command \
                 with `--job-number {number}` before any `--`. If the exported job comes first, give \
                 `--job-number 1`",
                spec.name
            ))),
            _ => Ok(()),
        }
    }

    /// Notes a request that has made the job from its export, or that would have.
    pub fn accept_resume(&mut self, key: RetryKey) {
        self.exports.add_receipt(key, Receipt::Importing);
        self.settle_resumes();
    }

    fn settle_resumes(&mut self) {
        if let Some(origin) = self.exports.origin.as_ref().filter(|_| !self.exports.is_importing) {
            let exported = Iteration(origin.contents.description.iteration);
            let resumed = Receipt::Resumed {
                folder: origin.folder.clone(),
                iteration: self.committed.iteration.max(exported),
                has_advanced: self.committed.iteration > exported,
            };
            self.exports.settle(&Receipt::Importing, &resumed);
        }
    }

    /// The id of the next export of the saved checkpoint.
    pub fn next_export_id(&self) -> ExportId {
        let checkpoint = self.checkpoints.manifest.saved().unwrap_or_default();
        self.exports.next_id(checkpoint, self.history.base.iteration)
    }

    /// Counts what follows the saved checkpoint as another run.
    pub(super) fn begin_run(&mut self, cx: &Applying) {
        self.exports.begin_run(self.next_export_id(), cx.incarnation.0);
    }

    /// Whether `mark` is where an export should be cut. That is a restart point if the driver makes
    /// those, since the script can then be edited most freely, and otherwise the end of an iteration.
    pub fn is_export_boundary(&self, mark: Mark) -> bool {
        let history = &self.history;
        let has_points = history.has_recurring_points() || history.has_point_after(mark);
        let is_inside = mark.is_inside_iteration && history.head.iteration > Iteration(0);
        history.is_at_point(mark) || !(has_points || is_inside)
    }

    /// Whether `mark` is no place to cut an export, and a later one is logged.
    fn has_export_boundary_after(&self, mark: Mark) -> bool {
        let history = &self.history;
        let ends_later = !history.has_recurring_points() && history.head.iteration > mark.iteration;
        !self.is_export_boundary(mark) && (history.has_point_after(mark) || ends_later)
    }

    /// Whether an export waits for a checkpoint newer than the saved one.
    pub fn export_needs_checkpoint(&self) -> bool {
        let Some(from) = self.exports.wanted_from() else {
            return false;
        };
        self.checkpoints.saved.as_ref().is_none_or(|CheckpointPosition { mark, .. }| {
            mark.statement < from || self.has_export_boundary_after(*mark)
        })
    }

    /// Whether an export should still wait for the job's driver to get to a place to cut it.
    pub fn export_awaits_driver(&self, wall_ms: u64) -> bool {
        self.exports.may_wait(wall_ms)
            && self.phase != Phase::Suspended
            && (self.export_needs_checkpoint() || !self.is_export_boundary(self.history.base))
    }

    /// Whether the checkpoint that an export needs should begin where the job is now.
    pub fn is_export_checkpoint_due(&self, has_driver: bool, wall_ms: u64) -> bool {
        let expects_boundary = self.has_export_boundary_after(self.run.sequenced)
            || (has_driver && self.export_awaits_driver(wall_ms));
        self.is_paused_for_export() || (self.export_needs_checkpoint() && !expects_boundary)
    }

    /// Whether the sequencer waits where an export should be cut, for the leader to order a checkpoint.
    pub(super) fn is_paused_for_export(&self) -> bool {
        let from = self.exports.wanted_from();
        // Where checkpoints follow each other with no gap, one that is of no use must be waited out.
        let has_cut_in = |mark: Mark| {
            from.is_some_and(|from| from <= mark.statement) && self.has_export_boundary_after(mark)
        };
        from.is_some_and(|from| from <= self.run.sequenced.statement)
            && self.run.placed
            && self.checkpoints.pending.as_ref().is_none_or(|it| has_cut_in(it.mark))
            && self.run.sequenced != self.history.base
            && self.is_export_boundary(self.run.sequenced)
            && self.export_needs_checkpoint()
    }

    /// Whether the job has got to where its last export is cut, and must go no further.
    pub(super) fn is_at_last_export(&self) -> bool {
        let is_cut = |from| {
            let mut marks = self.checkpoints.pending.iter().chain(&self.checkpoints.saved);
            marks.any(|it| from <= it.mark.statement && self.is_export_boundary(it.mark))
        };
        self.exports.is_last && self.exports.wanted_from().is_none_or(is_cut)
    }

    /// Whether an export of the saved checkpoint would need pages of the record that are lost.
    pub fn is_export_unresumable(&self) -> bool {
        self.checkpoints.lost_pages.is_some() && !self.history.is_at_point(self.history.base)
    }

    /// What an export of the saved checkpoint holds, or why it could not be resumed.
    pub fn export_contents(&self) -> Result<Contents, &'static str> {
        let (history, mark) = (&self.history, self.history.base);
        if self.exports.origin.is_some() && !history.has_imported_by(mark) {
            return Err(
                "no checkpoint has been saved since the job loaded the export that it began from",
            );
        }
        let (structure, schema) = (&history.base_structure, history.base_structure.schema());
        let fields = (0..).map(FieldId).zip(&schema.fields);
        let mut description = Description {
            job: self.spec.name.clone(),
            author: Some([self.incarnation.0, self.drivers.newest.series]),
            iteration: mark.iteration.0,
            inside_iteration: mark.is_inside_iteration,
            graph: GraphDescription::of(structure),
            fields: fields
                .map(|(id, it)| {
                    FieldDescription::of(it, schema, self.checkpoints.manifest.stores(id))
                })
                .collect(),
            record: (!history.is_at_point(mark)).then(|| RecordDescription {
                bytes: mark.record,
                page_bytes: history.record.page_bytes() as u32,
                values: mark.value.0,
                skipped_pages: history.skipped_pages(),
            }),
            ancestors: self.exports.ancestors(self.next_export_id()),
            skipped_checkpoints: self.exports.skipped_checkpoints.clone(),
            number_in_script: self.spec.number_in_script,
            name_in_script: self.spec.name_in_script.clone(),
            ..Description::default()
        };
        for kernel in schema.kernels.iter().filter(|kernel| kernel.name != LOAD_KERNEL) {
            let hashes: &mut BTreeSet<_> =
                description.kernels.entry(kernel.name.clone()).or_default();
            hashes.insert(code_hash(kernel));
        }
        let mut carried = self.files.ledger().carried_at(mark.record);
        let resumed_from = self.exports.origin.as_ref().map(|it| &it.contents.description);
        // With no record to answer them, a resume runs the launches of its set-up again.
        let loop_begins = history.first_point().map_or(0, |it| it.record);
        let places = if description.record.is_none() { loop_begins } else { 0 }..mark.record;
        carried.extend(self.files.ledger().results_of(loop_begins, places, resumed_from));
        carried.extend(resumed_from.map(Description::line_for_successor));
        if !carried.is_empty() {
            description.kernels.insert(LOAD_KERNEL.into(), carried);
        }
        description.record.take_if(|_| self.is_export_unresumable());
        let points = history.first_point().zip(history.saved_point());
        let Some((first, saved)) = points.filter(|_| !self.is_export_unresumable()) else {
            return Ok(Contents { description, ..Contents::default() });
        };
        let origin = self.exports.origin.as_ref().filter(|_| saved.structure.is_none());
        let inherited = origin.and_then(|it| it.contents.description.restart_point.as_ref());
        let inherited = inherited.filter(|point| point.graph.is_some());
        let graph = || {
            let own = saved.structure.as_deref().map(GraphDescription::of);
            own.or_else(|| inherited?.graph.clone())
        };
        let edited = Some(saved.point.edited.iter().map(|partition| partition.0).collect());
        description.restart_point = Some(PointDescription {
            first_iteration: first.iteration.0,
            first_record_bytes: first.record,
            iteration: saved.at.iteration.0,
            values: saved.at.value.0,
            record_bytes: saved.at.record,
            handles: saved.point.handles.iter().map(|handle| handle.map(|id| id.0)).collect(),
            graph: description.record.as_ref().and_then(|_| graph()),
            edited: inherited.map_or(edited, |point| point.edited.clone()),
        });
        let literal = |arg: &Arg| if let Arg::Literal(scalar) = *arg { Some(scalar) } else { None };
        let driver_scalars = encode_scalars(saved.point.args.iter().filter_map(literal));
        let driver_state = saved.point.data.clone();
        Ok(Contents { description, driver_state, driver_scalars, record_tail: Bytes::new() })
    }

    pub fn want_export(
        &mut self,
        key: RetryKey,
        folder: String,
        how: Exporting,
        umask: Option<stencil_model::files::Umask>,
        cx: &Applying,
    ) -> Result<(), Refusal> {
        if how == Exporting::Older && self.checkpoints.refuges().next().is_none() {
            return Err(Refusal::Invalid(
                "the job keeps no older checkpoint; export it without --older".into(),
            ));
        }
        let from = match how {
            // The workers will run all that they have been granted.
            Exporting::Last => self.committed.statement.max(self.run.sequenced.statement),
            _ => self.committed.statement,
        };
        self.exports.want(folder, how, from, cx.time_ms).map_err(Refusal::Invalid)?;
        if how != Exporting::Stop {
            self.exports.add_receipt(key, Receipt::Exporting);
            self.exports.set_umask(how, umask);
        }
        Ok(())
    }

    pub fn end_export(&mut self, Exported { request, outcome }: Exported, cx: &Applying) {
        let requested =
            self.exports.end(request, outcome.as_ref().ok().map(|it| it.checkpoint), cx.time_ms);
        let receipt = match outcome {
            Ok(WrittenExport { iteration, inside_iteration, folder, .. }) => {
                let exported =
                    EventKind::Exported { folder: folder.clone(), requested, inside_iteration };
                self.events.push(cx.time_ms, iteration, exported);
                Receipt::Exported { folder, iteration, inside_iteration }
            }
            Err(reason) => {
                self.note(EventKind::ExportFailed { reason: reason.clone(), requested }, cx);
                Receipt::Failed(reason)
            }
        };
        if requested {
            self.exports.settle(&Receipt::Exporting, &receipt);
        }
    }

    /// Tells whoever waits for an export that there will be none.
    pub fn give_up_export(&mut self, reason: &str, cx: &Applying) {
        if let Some(request) = self.exports.request.as_ref().map(|request| request.number) {
            self.end_export(Exported { request: Some(request), outcome: Err(reason.into()) }, cx);
        }
    }

    pub(super) fn end_import(&mut self, cx: &Applying) {
        if let Some(origin) = self.exports.end_import() {
            let (iteration, folder) =
                (origin.contents.description.iteration, origin.folder.clone());
            self.events.push(cx.time_ms, Iteration(iteration), EventKind::Imported { folder });
        }
        self.settle_resumes();
    }
}
