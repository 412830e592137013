//! Chooses the tasks to audit: to run a second time in a freshly loaded copy of their library.
//!
//! If the two runs differ, the kernel depends on what earlier tasks left in static variables. A
//! library that never writes to them is never audited.

use std::collections::{BTreeMap, BTreeSet};

use super::instance::Function;

/// How much time one instance of a library may spend on audits, and on looking for writes.
#[derive(Clone, Copy)]
pub struct AuditBudget {
    /// What it earns, as a part of its tasks' time.
    share: f64,
    /// What it starts with, in seconds. Half is kept for the tasks that follow a first write to
    /// some variable, which is how a switch or a value cached late in a run shows itself.
    allowance_s: f64,
    /// How far it may overspend on a kernel's 1st, 2nd, 4th, 8th task and so on, in seconds.
    debt_s: f64,
}

impl AuditBudget {
    pub const WORKER: Self = Self { share: 0.005, allowance_s: 0.1, debt_s: 1.0 };
    pub const REFERENCE: Self = Self { share: 0.25, allowance_s: 2.0, debt_s: 10.0 };
}

/// How many tasks after a first write may use the part of the allowance that is kept back.
const SUSPECT_TASKS: u32 = 256;

/// The audits of one instance.
pub struct AuditSchedule {
    budget: AuditBudget,
    credit_s: f64,
    /// Whether the instance may differ from a fresh one.
    has_state: bool,
    suspect_tasks: u32,
    /// How many tasks each kernel has begun.
    tasks: BTreeMap<Function, u64>,
    /// The kernels that have been audited since the last first write.
    audited: BTreeSet<Function>,
    skips_next: bool,
}

impl AuditSchedule {
    pub fn new(budget: AuditBudget, has_state: bool) -> Self {
        let (tasks, audited) = Default::default();
        let credit_s = budget.allowance_s;
        Self { budget, credit_s, has_state, suspect_tasks: 0, tasks, audited, skips_next: false }
    }

    /// Whether the instance has run other kernels, which may have left something for this one,
    /// but never this one.
    pub fn is_untried(&self, function: Function) -> bool {
        !self.tasks.is_empty() && !self.tasks.contains_key(&function)
    }

    /// Counts a task that is about to begin, and says whether to audit it. `has_new_writes` is
    /// called if there is time for it. The first audit of a kernel is made whatever it costs.
    pub fn begin(
        &mut self,
        function: Function,
        was_ever_audited: bool,
        has_new_writes: impl FnOnce() -> bool,
    ) -> bool {
        let count = self.tasks.entry(function).or_default();
        *count += 1;
        let is_milestone = count.is_power_of_two();
        if (is_milestone || self.credit_s > 0.0) && has_new_writes() {
            (self.has_state, self.suspect_tasks) = (true, SUSPECT_TASKS);
            self.audited.clear();
        }
        self.suspect_tasks = self.suspect_tasks.saturating_sub(1);
        let floor_s = match () {
            _ if !self.has_state => return false,
            _ if !was_ever_audited => f64::NEG_INFINITY,
            _ if is_milestone => -self.budget.debt_s,
            _ if self.suspect_tasks > 0 || !self.audited.contains(&function) => 0.0,
            _ => self.budget.allowance_s / 2.0,
        };
        let audits =
            self.credit_s > floor_s && !(self.skips_next && self.audited.contains(&function));
        self.skips_next = false;
        self.audited.extend(audits.then_some(function));
        audits
    }

    /// The second run was in a copy that could not be reloaded. If that copy ran every task, it
    /// would gather the same state, and agree.
    pub fn on_stale_audit(&mut self) {
        self.skips_next = true;
    }

    /// A task took `task_s`, and its checks took `checks_s` more.
    pub fn end(&mut self, task_s: f64, checks_s: f64) {
        let earned = self.credit_s + task_s * self.budget.share;
        self.credit_s = earned.min(self.budget.allowance_s) - checks_s;
    }
}
