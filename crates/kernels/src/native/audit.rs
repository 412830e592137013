//! Chooses the tasks to audit: to run a second time in a freshly loaded copy of their library.
//!
//! If the two runs differ, the kernel depends on what earlier tasks left in static variables. A
//! library that never writes to them is never audited.

use std::collections::BTreeMap;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use super::instance::Function;

/// This thread's CPU time. Audits are charged by it, so that a busy machine does not make fewer.
pub fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// How much time one instance of a library may spend on audits. It may spend as much again on
/// looking for writes to its variables.
#[derive(Clone, Copy)]
pub struct AuditBudget {
    /// What it earns, as a part of the time that passes.
    share: f64,
    /// What it starts with, and the most that it can save, in seconds.
    allowance_s: f64,
    /// How far it may overspend on milestones, in seconds.
    debt_s: f64,
}

impl AuditBudget {
    pub const WORKER: Self = Self { share: 0.004, allowance_s: 0.03, debt_s: 0.2 };
    pub const REFERENCE: Self = Self { share: 0.2, allowance_s: 0.5, debt_s: 2.0 };

    fn settle(&self, credit_s: &mut f64, passed: Duration, spent: Duration) {
        let earned = *credit_s + passed.as_secs_f64() * self.share;
        *credit_s = earned.min(self.allowance_s) - spent.as_secs_f64();
    }
}

/// How many tasks of one kernel an instance has begun.
#[derive(Default)]
struct Counts {
    ever: u64,
    /// Since some variable was last written for the first time.
    since_new_write: u64,
}

/// The audits of one instance.
///
/// A kernel's *milestones* are its 1st, 2nd, 4th, 8th task and so on. The count starts again when a
/// variable is written for the first time, which is how a switch that is set late in a run shows
/// itself. Other tasks are audited whenever there is credit.
pub struct AuditSchedule {
    budget: AuditBudget,
    audit_credit_s: f64,
    look_credit_s: f64,
    /// Whether the instance may differ from a fresh one.
    has_state: bool,
    tasks: BTreeMap<Function, Counts>,
    skips_next: bool,
}

/// Where the time went, from the end of one task of an instance to the end of its next.
pub struct Times {
    pub passed: Duration,
    pub looking: Duration,
    pub auditing: Duration,
}

impl AuditSchedule {
    pub fn new(budget: AuditBudget, has_state: bool) -> Self {
        Self {
            budget,
            audit_credit_s: budget.allowance_s,
            look_credit_s: budget.allowance_s,
            has_state,
            tasks: BTreeMap::new(),
            skips_next: false,
        }
    }

    /// Whether the instance has run other kernels, which may have left something for this one,
    /// but never this one.
    pub fn is_untried(&self, function: Function) -> bool {
        !self.tasks.is_empty() && !self.has_run(function)
    }

    pub fn has_run(&self, function: Function) -> bool {
        self.tasks.contains_key(&function)
    }

    /// Whether the kernel's latest task is its first since some variable was first written.
    pub fn follows_new_write(&self, function: Function) -> bool {
        self.tasks.get(&function).is_some_and(|it| it.since_new_write == 1 && it.ever > 1)
    }

    /// Counts a task that is about to begin, and says whether to audit it. `has_new_writes` is
    /// called if there is time for it. The first audit of a kernel is made whatever it costs.
    pub fn begin(
        &mut self,
        function: Function,
        was_ever_audited: bool,
        has_new_writes: impl FnOnce() -> bool,
    ) -> bool {
        let ever = self.tasks.get(&function).map_or(1, |counts| counts.ever + 1);
        if (ever.is_power_of_two() || self.look_credit_s > 0.0) && has_new_writes() {
            self.has_state = true;
            self.tasks.values_mut().for_each(|counts| counts.since_new_write = 0);
        }
        let counts = self.tasks.entry(function).or_default();
        *counts = Counts { ever, since_new_write: counts.since_new_write + 1 };
        let is_milestone = ever.is_power_of_two() || counts.since_new_write.is_power_of_two();
        let is_affordable = match (std::mem::take(&mut self.skips_next), is_milestone) {
            (_, true) => self.audit_credit_s > -self.budget.debt_s,
            (skips, false) => !skips && self.audit_credit_s > 0.0,
        };
        self.has_state && (is_affordable || !was_ever_audited)
    }

    /// The second run was in a copy that could not be reloaded. If that copy ran every task, it
    /// would gather the same state, and agree.
    pub fn on_stale_audit(&mut self) {
        self.skips_next = true;
    }

    /// A task has ended.
    pub fn end(&mut self, Times { passed, looking, auditing }: Times) {
        self.budget.settle(&mut self.look_credit_s, passed, looking);
        self.budget.settle(&mut self.audit_credit_s, passed, auditing);
    }
}
