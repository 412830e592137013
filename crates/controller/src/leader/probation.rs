//! Watches quarantined machines, to let each back soon after its fault has ended.

use std::collections::BTreeMap;

use stencil_protocol::MachineName;

use super::tolerances::Tolerances;

/// What this leader has seen of quarantined machines' health.
pub(super) struct Probations {
    tolerances: Tolerances,
    /// When a test last got through from the first machine to the second.
    links: BTreeMap<(MachineName, MachineName), u64>,
    healthy_since_ms: BTreeMap<MachineName, u64>,
    /// How often in a row each machine has been on probation, and when it last was.
    repeats: BTreeMap<MachineName, (u32, u64)>,
}

impl Probations {
    pub fn new(tolerances: Tolerances) -> Self {
        let (links, healthy_since_ms, repeats) = Default::default();
        Self { tolerances, links, healthy_since_ms, repeats }
    }

    /// Begins a probation, and returns for how long the machine must be healthy to pass it. That
    /// grows each time, so that a fault which comes and goes does not cost a rollback each time.
    pub fn begin(&mut self, machine: &MachineName, now_ms: u64) -> u64 {
        let Tolerances { probation_first_ms, probation_second_ms, probation_max_ms, .. } =
            self.tolerances;
        self.repeats.retain(|_, (_, at_ms)| *at_ms + 2 * probation_max_ms > now_ms);
        self.healthy_since_ms.remove(machine);
        let (times, at_ms) = self.repeats.entry(machine.clone()).or_default();
        (*times, *at_ms) = (*times + 1, now_ms);
        match times.checked_sub(2) {
            None => probation_first_ms,
            Some(doublings) => (probation_second_ms << doublings.min(16)).min(probation_max_ms),
        }
    }

    /// Counts the probations of `other` as this machine's too. Either end of a link may be blamed for it.
    pub fn share_repeats(&mut self, machine: &MachineName, other: &MachineName) {
        if let Some(&theirs) = self.repeats.get(other) {
            let ours = self.repeats.entry(machine.clone()).or_insert(theirs);
            *ours = theirs.max(*ours);
        }
    }

    pub fn on_link_works(&mut self, from: MachineName, to: MachineName, now_ms: u64) {
        let fresh_ms = self.fresh_ms();
        self.links.retain(|_, at_ms| *at_ms + fresh_ms > now_ms);
        self.links.insert((from, to), now_ms);
    }

    /// Whether recent tests got through in both directions.
    pub fn link_works(&self, one: &MachineName, other: &MachineName, now_ms: u64) -> bool {
        [(one, other), (other, one)].into_iter().all(|(from, to)| {
            let at_ms = self.links.get(&(from.clone(), to.clone()));
            at_ms.is_some_and(|at_ms| at_ms + self.fresh_ms() > now_ms)
        })
    }

    /// Notes whether a machine is healthy now, and returns for how long it has been.
    pub fn observe(&mut self, machine: &MachineName, is_healthy: bool, now_ms: u64) -> u64 {
        self.repeats.entry(machine.clone()).or_insert((1, now_ms)).1 = now_ms;
        if !is_healthy {
            self.healthy_since_ms.remove(machine);
            return 0;
        }
        now_ms - *self.healthy_since_ms.entry(machine.clone()).or_insert(now_ms)
    }

    /// One test may be late, but not two.
    fn fresh_ms(&self) -> u64 {
        5 * self.tolerances.link_test_every_ms / 2
    }
}
