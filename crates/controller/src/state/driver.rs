//! Takes a driver's statements, and tells one that is run again what came before it.

use serde::{Deserialize, Serialize};
use stencil_model::{Failure, ModelError, Statement, StatementId, Structure};
use stencil_protocol::client::{JobSpec, Past, Refusal, RetryKey};

use super::{Applying, Effect, Fetch, Job};

/// The run of the driver that has the job.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct DriverRecord {
    pub key: RetryKey,
    /// How many statements were logged when it opened the job.
    pub inherited: StatementId,
}

impl Job {
    pub fn is_driven_by(&self, key: RetryKey) -> bool {
        self.driver.is_some_and(|driver| driver.key == key)
    }

    /// Whether its driver has issued nothing of its own yet, and so may still be reading the record.
    pub fn is_driver_catching_up(&self) -> bool {
        self.driver.is_some_and(|driver| driver.inherited == self.history.head.statement)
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
        }
    }

    pub(super) fn open(&mut self, key: RetryKey, spec: JobSpec) {
        if self.driver.is_none() {
            // A submitted job first hears from its driver here. What the submitter set stands.
            let asked = &self.spec;
            self.spec = JobSpec {
                workers: asked.workers.or(spec.workers),
                spares: asked.spares.max(spec.spares),
                iterations: asked.iterations.or(spec.iterations),
                checkpoint_every_ms: asked.checkpoint_every_ms.or(spec.checkpoint_every_ms),
                work_lost_max_ms: asked.work_lost_max_ms.or(spec.work_lost_max_ms),
                templates: asked.templates && spec.templates,
                balance: asked.balance && spec.balance,
                placement: spec.placement,
                driver_grace_ms: asked.driver_grace_ms.or(spec.driver_grace_ms),
                record_page_bytes: asked.record_page_bytes,
                name: spec.name,
                submission: None,
            };
        }
        self.driver = Some(DriverRecord { key, inherited: self.history.head.statement });
        self.run.fetch = None;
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
            self.run.fetch = None;
            if let Err(error) = self.history.append(statement) {
                return self.fail(Failure::Invalid(error.to_string()), cx);
            }
        }
    }

    /// The sequencer orders the fetch once it has caught up with the driver.
    pub(super) fn want_fetch(&mut self, key: RetryKey, fetch: Fetch, cx: &mut Applying) {
        if !self.is_driven_by(key) {
            return;
        }
        let unchanged = self.history.unchanged_from..=self.history.head.statement;
        let checked = match unchanged.contains(&fetch.after) {
            true => self.check_fetch(&fetch),
            false => Err(ModelError::Malformed("a fetch is not at the end of the statements")),
        };
        match checked {
            Ok(()) => self.run.fetch = Some(fetch),
            Err(error) => self.turn_away(key, error.to_string(), cx),
        }
    }

    fn check_fetch(&self, fetch: &Fetch) -> Result<(), ModelError> {
        let structure = &self.history.head_structure;
        let partitions = fetch.partitions.as_deref().unwrap_or_default();
        if !partitions.is_sorted_by(|a, b| a < b) {
            return Err(ModelError::Malformed("partitions are not in ascending order"));
        }
        structure.check_field(fetch.field)?;
        partitions.iter().try_for_each(|&partition| structure.check_partition(partition))
    }

    fn turn_away(&self, key: RetryKey, why: String, cx: &mut Applying) {
        cx.effects.push(Effect::Strayed { job: self.id, key, refusal: Refusal::Invalid(why) });
    }
}
