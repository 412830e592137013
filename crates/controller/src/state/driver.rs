//! Takes a driver's statements, and holds one that is run again to the record.

use serde::{Deserialize, Serialize};
use stencil_model::{Failure, Iteration, ModelError, Statement, StatementId};
use stencil_protocol::client::{JobSpec, Refusal, RetryKey};

use super::{Applying, Effect, Fetch, Job};

/// The run of the driver that has the job.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct DriverRecord {
    pub key: RetryKey,
    /// How many of its statements are logged and match the record.
    pub accepted: StatementId,
    /// How many iterations those make.
    pub iteration: Iteration,
}

impl Job {
    pub fn is_driven_by(&self, key: RetryKey) -> bool {
        self.driver.is_some_and(|driver| driver.key == key)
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
                recovery: asked.recovery.or(spec.recovery),
                driver_grace_ms: asked.driver_grace_ms.or(spec.driver_grace_ms),
                name: spec.name,
                submission: None,
            };
        }
        self.driver = Some(DriverRecord { key, accepted: StatementId(0), iteration: Iteration(0) });
        self.run.fetch = None;
    }

    pub(super) fn issue(
        &mut self,
        key: RetryKey,
        first: StatementId,
        statements: Vec<Statement>,
        cx: &mut Applying,
    ) {
        let Some(mut driver) = self.driver.filter(|driver| driver.key == key) else { return };
        let Some(repeats) = driver.accepted.0.checked_sub(first.0) else {
            let why = format!("the driver skipped from statement {} to {first}", driver.accepted);
            return self.turn_away(key, why, cx);
        };
        for statement in statements.into_iter().skip(repeats as usize) {
            let ends_iteration = matches!(&statement, Statement::Block(b) if b.ends_iteration);
            if driver.accepted == self.history.head.statement {
                self.run.fetch = None;
                if let Err(error) = self.history.append(statement) {
                    self.fail(Failure::Invalid(error.to_string()), cx);
                    break;
                }
            } else if !self.history.matches(driver.accepted, &statement) {
                self.turn_away(key, self.divergence(driver.accepted, driver.iteration), cx);
                break;
            }
            driver.accepted = driver.accepted.next();
            driver.iteration.0 += u64::from(ends_iteration);
        }
        self.driver = Some(driver);
    }

    /// What to tell a driver that strays from the record here.
    pub fn divergence(&self, statement: StatementId, iteration: Iteration) -> String {
        format!(
            "this driver diverged from the record of the job `{}` at statement {statement}, in \
             iteration {iteration}; run the same program with the same inputs, or cancel the job, \
             or pick another name",
            self.spec.name
        )
    }

    /// The sequencer orders the fetch once it has caught up with the driver.
    pub(super) fn want_fetch(&mut self, key: RetryKey, fetch: Fetch, cx: &mut Applying) {
        let Some(driver) = self.driver.filter(|driver| driver.key == key) else { return };
        let checked = match (self.history.unchanged_from..=driver.accepted).contains(&fetch.after) {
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
        cx.effects.push(Effect::Strayed(self.id, key, Refusal::Invalid(why)));
    }
}
