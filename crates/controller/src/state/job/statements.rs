//! Takes a driver's statements, and tells one that is run again what came before it.

use stencil_model::{Failure, ModelError, Statement, StatementId, Structure};
use stencil_protocol::MachineName;
use stencil_protocol::client::{
    Fetch, InputFiles, JobSpec, Outcome, Past, Refusal, ResultKind, Results, RetryKey,
};
use stencil_protocol::node::Driver;
use stencil_protocol::status::ScriptState;

use crate::state::parts::drivers::Drivers;
use crate::state::{Applying, Effect, Job, Phase, Rollback};

impl Job {
    pub fn is_driven_by(&self, key: RetryKey) -> bool {
        self.drivers.key == Some(key)
    }

    /// Whether its driver has issued nothing of its own yet, and so may still be reading the record.
    pub fn is_driver_catching_up(&self) -> bool {
        self.drivers.inherited == Some(self.history.head.statement)
    }

    /// Whether it has ended, and keeps its record for a driver that is still reading that.
    pub fn keeps_record(&self) -> bool {
        (self.drivers.is_held && self.is_driver_catching_up()) || self.can_repeat_script()
    }

    /// Whether it has finished, and keeps all that it takes to run its script again.
    pub fn can_repeat_script(&self) -> bool {
        self.drivers.is_held && self.history.finished && self.has_epilogue_ahead()
    }

    /// Whether a submitted script is running, which may have work left when the job has finished.
    pub fn has_epilogue_ahead(&self) -> bool {
        self.spec.has_epilogue && self.drivers.script == Some(ScriptState::Running)
    }

    /// Whether its last statement is committed, and yet it has not ended, since it was parked.
    pub fn was_parked(&self) -> bool {
        self.outcome().is_none() && self.history.finished && self.committed == self.history.head
    }

    /// Whether all its work is done, and it keeps its checkpoint and history only until its script has
    /// ended. A rerun of that script wakes it, to compute the answers that no disk took.
    pub fn is_parked(&self) -> bool {
        self.was_parked() && self.phase == Phase::Suspended && !self.is_driver_catching_up()
    }

    /// Whether a rerun of its script would lack an answer, if the job ended now.
    pub(super) fn must_park(&self) -> bool {
        self.drivers.may_park
            && self.has_epilogue_ahead()
            && !self.history.record.withheld().is_empty()
            && self.checkpoints.lost_pages.is_none()
    }

    /// The first fetch whose withheld answer went with an earlier driver. The job must be rolled back
    /// if it has passed that fetch, and waits there until the present driver has stored the answer.
    pub fn lost_fetch(&self) -> Option<StatementId> {
        let after = self.history.record.withheld().front()?.fetch.after;
        self.drivers.inherited.is_none_or(|inherited| after < inherited).then_some(after)
    }

    /// Whether an answer before `mark` is still withheld. No checkpoint there can be acknowledged.
    pub fn has_withheld_answer_before(&self, mark: StatementId) -> bool {
        self.history.record.withheld().front().is_some_and(|answer| answer.fetch.after < mark)
    }

    /// What its driver must catch up with.
    pub fn past(&self) -> Past {
        if !self.is_driver_catching_up() {
            return Past::default();
        }
        let history = &self.history;
        let mut on_demand = Structure::default();
        on_demand.adopt_on_demand(&history.head_structure);
        Past {
            on_demand,
            record_page_bytes: history.record.page_bytes(),
            logged: history.head.statement,
            end: history.head.bookmark(),
            first_point: history.first_point(),
            newest_point: history.newest_point(),
            origin: self.exports.origin.clone(),
            withheld: history.record.withheld().clone().into(),
            results: self.results(),
        }
    }

    /// The files that a new driver would not make again.
    pub fn results(&self) -> Results {
        let ledger = self.files.ledger();
        let mut results = ledger.results(self.history.newest_point().map(|it| it.at.record));
        if self.outcome().is_some() || self.was_parked() {
            for (path, version) in ledger.left_by_drivers() {
                results.entry(path).or_insert(ResultKind::Rewritten(version));
            }
        }
        for (path, maker) in self.exported_results() {
            let kind = results.entry(path).or_insert(ResultKind::Exempt);
            if *kind == ResultKind::Exempt {
                *kind = ResultKind::Exported(maker);
            }
        }
        results
    }

    /// Whether it orders nothing more until it has saved, since it has used so many paths.
    pub fn is_ledger_full(&self) -> bool {
        self.files.ledger().is_full(self.history.base.record, self.run.sequenced.record)
    }

    /// Drops the statements that are not committed, as if they had never been issued.
    pub(super) fn drop_uncommitted(&mut self) {
        self.history.truncate(self.committed);
        self.files.ledger_mut().truncate(self.committed.record);
    }

    /// A retried job must repeat its unsaved statements, by which time its new driver may have
    /// written the first contents of its input files again. So it waits for that driver to catch up,
    /// unless the driver will skip the steps that change them, or needs the workers to catch up.
    pub(super) fn input_files_for_retry(&self, before: InputFiles) -> InputFiles {
        let history = &self.history;
        match before {
            InputFiles::Unchanged => before,
            _ if history.has_point_after(history.base) => InputFiles::Changing,
            _ if !history.record.withheld().is_empty() => InputFiles::Changing,
            _ => InputFiles::AwaitDriver,
        }
    }

    /// A recovered log may lack a checkpoint after which the driver changed its input files. So the
    /// unsaved statements wait, as after a retry, for a new driver to make those what they were, or
    /// for the old one, which knows of that checkpoint.
    pub(super) fn doubt_input_files(&mut self) {
        let history = &self.history;
        // Such a driver needs the workers to catch up.
        let lacks_values = self.is_driver_catching_up() && self.committed != history.head;
        if self.reads_files
            && history.base.statement < history.head.statement
            && !(history.finished || lacks_values)
            && self.input_files_for_retry(InputFiles::Changing) == InputFiles::AwaitDriver
        {
            self.files.set_inputs(InputFiles::AwaitDriver);
        }
    }

    /// Notes that the driver has asked for something new, or had done so before a recovery.
    pub(super) fn on_driver_caught_up(&mut self) {
        if self.files.inputs() == InputFiles::AwaitDriver {
            self.files.set_inputs(InputFiles::Changing);
        }
    }

    /// A job that was made from an export keeps that, and takes all else from the submission.
    pub fn submit(&mut self, spec: JobSpec, driver: Driver) {
        (self.spec, self.drivers) = (spec, Drivers::submitting(driver));
    }

    pub fn move_script(&mut self, machine: MachineName) {
        self.drivers.move_to(machine);
    }

    pub fn note_failure_heard(&mut self) {
        self.drivers.note_failure_heard();
    }

    pub fn end_script(&mut self, end: ScriptState, cx: &Applying) {
        self.drivers.end_script(end);
        if self.is_parked() {
            self.end(Outcome::Finished, cx);
        }
    }

    pub fn open(&mut self, key: RetryKey, spec: JobSpec, cx: &mut Applying) {
        let is_submitted = spec.submission.is_some();
        if self.drivers.key.is_none() {
            // A submitted job first hears from its driver here. What a user has set stands.
            let asked = &self.spec;
            let keeps_priority = asked.priority != 0 || self.drivers.is_priority_fixed;
            self.spec = JobSpec {
                workers: asked.workers.or(spec.workers.filter(|_| !self.drivers.are_workers_fixed)),
                priority: if keeps_priority { asked.priority } else { spec.priority },
                spares: asked.spares.max(spec.spares),
                iterations: asked.iterations.or(spec.iterations),
                checkpoint_every_ms: asked.checkpoint_every_ms.or(spec.checkpoint_every_ms),
                work_lost_max_ms: asked.work_lost_max_ms.or(spec.work_lost_max_ms),
                umask: asked.umask.clone().filter(|_| is_submitted).or(spec.umask),
                templates: asked.templates && spec.templates,
                balance: asked.balance && spec.balance,
                placement: spec.placement,
                ghost_zones: asked.ghost_zones.or(spec.ghost_zones),
                driver_grace_ms: asked.driver_grace_ms.or(spec.driver_grace_ms),
                record_page_bytes: asked.record_page_bytes,
                // A retried job is debugged only if its new driver asks for that again.
                debug_folder: spec.debug_folder.or(self
                    .drivers
                    .submitted
                    .as_ref()
                    .and(asked.debug_folder.clone())),
                name: spec.name,
                submission: None,
                is_rerun: false,
                number_in_script: spec.number_in_script,
                name_in_script: spec.name_in_script,
                is_named_as_first: spec.is_named_as_first,
                has_epilogue: spec.has_epilogue,
                is_opened_in_loop: spec.is_opened_in_loop,
                is_cap_firm: asked.work_lost_max_ms.map_or(spec.is_cap_firm, |_| asked.is_cap_firm),
            };
        } else if spec.debug_folder.is_some() && spec.debug_folder != self.spec.debug_folder {
            self.spec.debug_folder = spec.debug_folder;
            // Workers learn of the folder only as they join an attempt.
            if self.is_running() && !self.history.finished {
                let reason = "its new driver has asked for debugging".into();
                self.roll_back(Rollback { lost: [].into(), new_workers: Vec::new(), reason }, cx);
            }
        }
        if self.files.inputs() == InputFiles::AwaitDriver {
            // Nothing runs until this driver has caught up, so it must not wait for a commit.
            self.drop_uncommitted();
            self.sequenced_max = self.committed;
        }
        self.files.ledger_mut().on_new_driver(self.history.head.record);
        self.exports.on_new_driver();
        self.drivers.open(key, self.history.head.statement, is_submitted);
        self.run.set_fetch(None);
    }

    pub(super) fn issue(
        &mut self,
        key: RetryKey,
        first: StatementId,
        statements: Vec<Statement>,
        cx: &mut Applying,
    ) {
        if !self.is_driven_by(key) {
            return;
        }
        let logged = self.history.head.statement;
        let Some(repeats) = logged.0.checked_sub(first.0) else {
            let why = format!("the driver skipped from statement {logged} to {first}");
            return self.turn_away(key, why, cx);
        };
        for statement in statements.into_iter().skip(repeats as usize) {
            self.drivers.on_new_statement();
            self.on_driver_caught_up();
            self.run.set_fetch(None);
            let is_answer = matches!(statement, Statement::Fetched(_));
            if let Err(failure) = self.append(statement) {
                return self.fail(failure, cx);
            }
            // An answer changes nothing, and follows statements that are all committed.
            if is_answer {
                self.committed = self.history.head;
            }
        }
        self.bound_fallback_history();
    }

    fn append(&mut self, statement: Statement) -> Result<(), Failure> {
        if matches!(statement, Statement::RestartPoint(_)) && self.history.first_point().is_none() {
            self.files.end_set_up();
        }
        let notes =
            if let Statement::Files(notes) = &statement { Some(notes.clone()) } else { None };
        self.history.append(statement).map_err(|error| Failure::Invalid(error.to_string()))?;
        let Some(notes) = notes else { return Ok(()) };
        let places = (self.oldest_mark().record, self.history.head.record);
        let is_in_loop = self.history.first_point().is_some();
        self.files.ledger_mut().on_driver(notes, places, is_in_loop).map_err(Failure::Files)
    }

    /// The sequencer orders the fetch once it is there.
    pub(super) fn want_fetch(&mut self, key: RetryKey, fetch: Fetch, cx: &mut Applying) {
        if !self.is_driven_by(key) {
            return;
        }
        self.on_driver_caught_up();
        let checked = if fetch.after == self.history.head.statement {
            self.history.head_structure.check_fetch(&fetch.selection)
        } else if self.history.record.withheld().iter().any(|answer| answer.fetch == fetch) {
            Ok(())
        } else if Some(fetch.after) < self.drivers.inherited {
            // The answer has just been stored after all, as the driver is about to hear.
            return;
        } else {
            Err(ModelError::Malformed("a fetch is not at the end of the statements"))
        };
        match checked {
            Ok(()) => self.run.set_fetch(Some(fetch)),
            Err(error) => self.turn_away(key, error.to_string(), cx),
        }
    }

    fn turn_away(&self, key: RetryKey, why: String, cx: &mut Applying) {
        cx.effects.push(Effect::Strayed { job: self.id, key, refusal: Refusal::Invalid(why) });
    }
}
