//! What the checks found.

use std::collections::BTreeMap;
use std::fmt;

/// What Stencil promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// 1. Whatever fails, a job ends with the reference run's results, bit for bit.
    Results,
    /// 2. A saved checkpoint is on three machines, and recovery resumes from the newest.
    Checkpoints,
    /// 3. Iterations only rise, values never change, and every task reads the right inputs.
    Order,
    /// 4. A request is applied once or refused, and nothing is accepted while no controller leads.
    Requests,
    /// 5. The controller's traffic grows with workers, not with tasks.
    Traffic,
    /// 6. A patch costs in proportion to what changed.
    Patches,
    /// 9. While enough of the cluster is up, jobs get further with no operator.
    Liveness,
}

/// One way in which a history breaks a promise.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{promise:?}: {what}")]
pub struct Violation {
    /// The promise.
    pub promise: Promise,
    /// A sentence.
    pub what: String,
}

/// The result of checking one history.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Verdict {
    /// Empty if every promise was kept.
    pub violations: Vec<Violation>,
    /// How many comparisons were made for each promise, so that a test can tell that it tested it.
    pub checked: BTreeMap<Promise, u64>,
}

impl Verdict {
    /// Whether every promise was kept.
    pub fn is_ok(&self) -> bool {
        self.violations.is_empty()
    }

    pub(crate) fn require(&mut self, promise: Promise, holds: bool, what: impl FnOnce() -> String) {
        *self.checked.entry(promise).or_default() += 1;
        if !holds {
            self.violations.push(Violation { promise, what: what() });
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} violations; comparisons made: {:?}", self.violations.len(), self.checked)?;
        self.violations.iter().take(10).try_for_each(|violation| write!(f, "\n  {violation}"))
    }
}
