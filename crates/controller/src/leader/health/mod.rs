//! Finds the machines that do more harm than good, keeps work off them, and lets them back
//! (`journal/stragglers.md`).
//!
//! A machine is quarantined for one of four reasons: it stutters, it has caused several rollbacks,
//! its links are broken or keep stalling, or its checkpoints reach no store. The quarantine itself is
//! in the log. The evidence for it is kept here, and is lost with the leader.
//!
//! - `machine`: what is known of one machine.
//! - `incidents`: quarantines that follow from rollbacks. `links` chooses the end of a broken link.
//! - `quarantine`: the periodic review, which evicts machines that stutter and ends quarantines.
//! - `round_trips`: the time that jobs lose to a machine's slow network, which counts as a stutter.
//!   `link_trips` times the links between workers for it.
//! - `exchange`: the eviction of the working end of a broken link, in favour of the other.
//! - `stalls`: the eviction of one end of a link that keeps stalling. `comparison` finds which.

mod comparison;
mod exchange;
mod incidents;
mod link_trips;
mod links;
mod machine;
mod quarantine;
mod round_trips;
mod stalls;
mod stutter_loss;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use stencil_protocol::{JobId, MachineName, Timeouts};

pub(super) use self::incidents::MachineActions;
use self::machine::MachineRecord;
pub(super) use self::machine::STUTTER_WINDOWS;
pub(super) use self::round_trips::DISTANT_MS;
use super::tolerances::Tolerances;
use super::{Clock, Proposal, Registry};
use crate::State;

/// One rollback, and the machines that had a part in it.
pub(super) struct Incident {
    pub at_ms: u64,
    /// The machines whose workers were lost, or could not do their part.
    pub culprits: BTreeSet<MachineName>,
    /// Those of them that could not read the checkpoint. Finding that out can take 20 s, so
    /// they get one chance fewer.
    pub unrestored: BTreeSet<MachineName>,
    /// The broken links between machines that were both alive, from the one that complained.
    pub links: BTreeSet<(MachineName, MachineName)>,
    /// Whether those links keep their connections, and so would pass any test.
    pub are_links_wedged: bool,
}

/// What this leader has seen of the machines' health.
#[derive(Default)]
pub(super) struct Health {
    tolerances: Tolerances,
    machines: BTreeMap<MachineName, MachineRecord>,
    /// The recent rollbacks, oldest first.
    incidents: VecDeque<Incident>,
    /// When a test last got through from the first machine to the second.
    tested_links: BTreeMap<(MachineName, MachineName), u64>,
    /// When the first machine last said that its link to the second keeps stalling, and for what
    /// share of the time.
    stalling_links: BTreeMap<(MachineName, MachineName), (u64, f64)>,
    /// For each pair of machines, the recent heartbeats in which either said so.
    stalled_beats: BTreeMap<[MachineName; 2], BTreeSet<u64>>,
    /// The tests of the two ends of one such link, while they last.
    comparison: Option<comparison::Comparison>,
    /// What each running job has lost to a stutter that goes on.
    stutter_losses: BTreeMap<JobId, stutter_loss::Loss>,
    /// The latest quarantine or readmission.
    proposal: Proposal,
    next_review_ms: u64,
    round_trips_reviewed_ms: u64,
}

/// What a job needs of the cluster, beyond what the log says.
#[derive(Default)]
pub struct JobNeeds {
    pub state_bytes: u64,
    pub lacks_workers: bool,
    /// The time since the work began that a rollback would undo.
    pub unsaved_ms: u64,
    /// The share of its time in which its workers have orders, and yet run no task.
    pub waiting_share: f64,
}

/// What one review reads.
#[derive(Clone, Copy)]
pub struct Review<'a> {
    pub state: &'a State,
    pub registry: &'a Registry,
    pub needs: &'a dyn Fn(JobId) -> JobNeeds,
    /// Whether a queued job could start, if these machines' quarantines ended.
    pub would_admit: &'a dyn Fn(&[&MachineName]) -> bool,
    pub now: Clock,
}

impl Health {
    pub fn new(timeouts: Timeouts) -> Self {
        Self { tolerances: Tolerances::new(timeouts), ..Self::default() }
    }

    /// The machine's node has connected. Its absence until now was a failure, and not a stutter.
    pub fn on_connected(&mut self, machine: &MachineName, now_ms: u64) {
        self.record_of(machine).on_connected(now_ms);
    }

    /// The machine's node, or one of its workers, has sent a message. That may tell of a pause from
    /// which the worker has just woken.
    pub fn on_heard(&mut self, machine: &MachineName, pause_ms: Option<u64>, now_ms: u64) {
        if let Some(record) = self.machines.get_mut(machine) {
            record.on_heard(pause_ms, now_ms, &self.tolerances);
        }
    }

    /// A test of the link from one machine to another has got through.
    pub fn on_link_works(&mut self, from: &MachineName, to: &MachineName, now_ms: u64) {
        let kept_ms = self.tolerances.link_test_valid_ms + self.tolerances.stutter_window_ms;
        self.tested_links.retain(|_, at_ms| *at_ms + kept_ms > now_ms);
        self.tested_links.insert((from.clone(), to.clone()), now_ms);
        self.record_of(from).link_trips.on_link_works(to, now_ms);
    }

    /// The longest time for which a machine has lately not run.
    pub fn longest_stall_ms(&self, machine: &MachineName, now_ms: u64) -> u64 {
        self.machines.get(machine).map_or(0, |it| it.longest_stall_ms(now_ms, &self.tolerances))
    }

    /// The share of the latest window in which a machine did not run, or kept its jobs waiting.
    pub fn lost_share(&self, machine: &MachineName, now_ms: u64) -> f64 {
        self.machines.get(machine).map_or(0.0, |it| it.lost_share(1, now_ms, &self.tolerances))
    }

    /// The part of that share in which it did not run, or was not heard from.
    pub fn stalled_share(&self, machine: &MachineName, now_ms: u64) -> f64 {
        self.machines.get(machine).map_or(0.0, |it| it.stalled_share(now_ms, &self.tolerances))
    }

    /// Whether recent tests got through in both directions. None can while an end is paused, so they
    /// may be older by as much as one pause.
    fn link_works(&self, one: &MachineName, other: &MachineName, now_ms: u64) -> bool {
        let pause_ms = self.longest_stall_ms(one, now_ms).max(self.longest_stall_ms(other, now_ms));
        let valid_ms = self.tolerances.link_test_valid_ms + pause_ms;
        [(one, other), (other, one)].into_iter().all(|(from, to)| {
            let at_ms = self.tested_links.get(&(from.clone(), to.clone()));
            at_ms.is_some_and(|at_ms| at_ms + valid_ms > now_ms)
        })
    }

    fn record_of(&mut self, machine: &MachineName) -> &mut MachineRecord {
        self.machines.entry(machine.clone()).or_default()
    }

    /// Begins a probation, and returns for how long the machine must be healthy to pass it. That
    /// grows each time, so that a fault which comes and goes does not cost a rollback each time.
    fn begin_probation(&mut self, machine: &MachineName, now_ms: u64) -> u64 {
        let Tolerances { probation_first_ms, probation_second_ms, probation_max_ms, .. } =
            self.tolerances;
        for record in self.machines.values_mut() {
            record.probations.take_if(|it| it.latest_ms + 2 * probation_max_ms <= now_ms);
        }
        match self.record_of(machine).begin_probation(now_ms).checked_sub(2) {
            None => probation_first_ms,
            Some(doublings) => (probation_second_ms << doublings.min(16)).min(probation_max_ms),
        }
    }
}
