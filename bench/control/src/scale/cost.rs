//! What the rig measures.

use std::collections::BTreeMap;

use serde::Serialize;

/// Reads how much work this thread has done so far.
pub type Meter = fn() -> u64;

/// What one event cost. Work is in the units of the [`Meter`], which are microseconds of CPU time
/// unless a test has chosen another.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Cost {
    /// The event, as it was asked for.
    pub event: String,
    /// How long it lasted, in virtual time.
    pub virtual_ms: u64,
    /// How many steps were committed meanwhile.
    pub steps: u64,
    /// The length of a step at its end, in virtual time.
    pub step_us: u64,
    /// The leader's work, including the encoding of what it sends.
    pub leader: u64,
    /// The same, by the kind of each turn's last input.
    pub leader_by_input: BTreeMap<&'static str, u64>,
    /// The work of the leader's longest turn, and the kind of its last input.
    pub longest_turn: (u64, &'static str),
    /// The work of one follower.
    pub follower: u64,
    /// The work of the balancer's planner, which has a thread of its own.
    pub planner: u64,
    /// What was added to the log.
    pub log_bytes: u64,
    /// What the leader sent.
    pub sent_bytes: u64,
    /// How many messages the leader sent and received.
    pub messages: u64,
    /// How many bytes of patches and ghost zones it sent to workers.
    pub patch_bytes: u64,
}

impl Cost {
    pub(super) const HEADINGS: &str = "event       lasted s  step ms | CPU ms: leader  follower  \
        planner | MB: log     sent  patches | messages | longest turn ms, and most CPU";

    pub(super) fn add_turn(&mut self, input: &'static str, work: u64) {
        self.leader += work;
        *self.leader_by_input.entry(input).or_default() += work;
        self.longest_turn = self.longest_turn.max((work, input));
    }
}

impl std::fmt::Display for Cost {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { event, messages, longest_turn: (longest, input), .. } = self;
        let [lasted, step, leader, follower, planner, longest] =
            [self.virtual_ms, self.step_us, self.leader, self.follower, self.planner, *longest]
                .map(|it| it as f64 / 1e3);
        let [log, sent, patches] =
            [self.log_bytes, self.sent_bytes, self.patch_bytes].map(|it| it as f64 / 1e6);
        write!(f, "{event:<11} {lasted:>8.1} {step:>8.1} | {leader:>14.0} {follower:>9.0} ")?;
        write!(f, "{planner:>8.0} | {log:>7.2} {sent:>8.2} {patches:>8.3} | {messages:>8} | ")?;
        write!(f, "{longest:>6.1} ({input})")?;
        let mut inputs = Vec::from_iter(&self.leader_by_input);
        inputs.sort_by_key(|it| std::cmp::Reverse(it.1));
        inputs.iter().take(2).try_for_each(|(input, us)| write!(f, ", {input} {}", *us / 1000))
    }
}
