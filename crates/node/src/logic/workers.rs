//! Keeping a machine's workers running.

use stencil_protocol::node::WorkerProcess;
use stencil_protocol::{Incarnation, Timeouts};

use super::{Action, Actions, Directive};

/// The time for a first answer. An interpreter can be slow to load from shared storage.
const START_MAX_MS: u64 = 120_000;
/// A worker that ends sooner than this after its first answer has died young.
const YOUNG_MS: u64 = 2000;
/// This many early deaths in a row cost no delay, so that a crashing kernel is named quickly.
const FREE_DEATHS: u32 = 3;
const DELAY_FIRST_MS: u64 = 100;
const DELAY_MAX_MS: u64 = 5000;

enum State {
    /// To be started at this time.
    Resting(u64),
    Starting(Incarnation),
    Running(Run),
    /// Killed and reported. Its successor waits until its memory is free.
    Dying,
}

struct Run {
    process: WorkerProcess,
    /// When it first answered.
    ready_ms: Option<u64>,
    /// When it last answered, or else started.
    heard_ms: u64,
}

struct Slot {
    state: State,
    early_deaths: u32,
}

#[derive(Default)]
pub(super) struct Workers {
    slots: Vec<Slot>,
    last_incarnation: Incarnation,
    ping_due_ms: u64,
    leader: Option<String>,
}

impl Workers {
    pub fn new(count: u32, node: Incarnation) -> Self {
        let slots = (0..count).map(|_| Slot { state: State::Resting(0), early_deaths: 0 });
        Self { slots: slots.collect(), last_incarnation: node, ..Self::default() }
    }

    pub fn list(&self) -> Vec<WorkerProcess> {
        let process = |slot: &Slot| match &slot.state {
            State::Running(run) => Some(run.process.clone()),
            _ => None,
        };
        self.slots.iter().filter_map(process).collect()
    }

    /// Returns the workers that it has killed for their silence, and what to say of each.
    pub fn tick(
        &mut self,
        now: u64,
        timeouts: Timeouts,
        actions: &mut Actions,
    ) -> Vec<(WorkerProcess, String)> {
        self.start_rested(now, actions);
        if now < self.ping_due_ms {
            return Vec::new();
        }
        self.ping_due_ms = now + timeouts.worker_ping_ms();
        let mut killed = Vec::new();
        for (index, slot) in (0..).zip(&mut self.slots) {
            let State::Running(run) = &slot.state else { continue };
            let limit_ms =
                if run.ready_ms.is_some() { timeouts.failure_ms() } else { START_MAX_MS };
            if now - run.heard_ms >= limit_ms {
                let how =
                    format!("silent for {} s, so its node killed it", limit_ms as f64 / 1000.0);
                killed.push((run.process.clone(), how));
                slot.state = State::Dying;
                actions.push_back(Action::KillWorker(index));
            } else {
                actions.push_back(Action::TellWorker(index, Directive::Ping));
                let is_late = now - run.heard_ms >= timeouts.worker_inspection_ms();
                actions.extend(is_late.then_some(Action::InspectWorker(index)));
            }
        }
        killed
    }

    /// Kills the running worker for which `is_it` holds, and returns it.
    pub fn kill(
        &mut self,
        is_it: impl Fn(&WorkerProcess) -> bool,
        actions: &mut Actions,
    ) -> Option<WorkerProcess> {
        let process = self.list().into_iter().find(is_it)?;
        self.slots[process.index as usize].state = State::Dying;
        actions.push_back(Action::KillWorker(process.index));
        Some(process)
    }

    /// Has the workers connect afresh, even to the same leader: whatever ended the node's last
    /// session may have left theirs stuck.
    pub fn follow(&mut self, address: String, actions: &mut Actions) {
        self.leader = Some(address);
        self.list().iter().for_each(|worker| self.tell_leader(worker.index, actions));
    }

    pub fn tell_leader(&self, index: u32, actions: &mut Actions) {
        if let Some(address) = &self.leader {
            actions.push_back(Action::TellWorker(index, Directive::Leader(address.clone())));
        }
    }

    pub fn on_started(&mut self, index: u32, pid: u32, now: u64) {
        let state = &mut self.slots[index as usize].state;
        if let State::Starting(incarnation) = *state {
            let process = WorkerProcess { index, incarnation, pid };
            *state = State::Running(Run { process, ready_ms: None, heard_ms: now });
        }
    }

    pub fn on_answer(&mut self, index: u32, now: u64) {
        if let State::Running(run) = &mut self.slots[index as usize].state {
            run.ready_ms.get_or_insert(now);
            run.heard_ms = now;
        }
    }

    /// Arranges a successor, and returns the process unless the leader knows that it is gone.
    pub fn on_ended(
        &mut self,
        index: u32,
        now: u64,
        actions: &mut Actions,
    ) -> Option<WorkerProcess> {
        let slot = &mut self.slots[index as usize];
        let (process, young) = match &slot.state {
            State::Running(run) => {
                (Some(run.process.clone()), run.ready_ms.is_none_or(|at| now - at < YOUNG_MS))
            }
            State::Starting(_) => (None, true),
            State::Dying => (None, false),
            State::Resting(_) => return None,
        };
        slot.early_deaths = if young { slot.early_deaths + 1 } else { 0 };
        slot.state = State::Resting(now + delay_ms(slot.early_deaths));
        self.start_rested(now, actions);
        process
    }

    fn start_rested(&mut self, now: u64, actions: &mut Actions) {
        for (index, slot) in (0..).zip(&mut self.slots) {
            if matches!(slot.state, State::Resting(until) if until <= now) {
                self.last_incarnation.0 = self.last_incarnation.0.wrapping_add(1);
                slot.state = State::Starting(self.last_incarnation);
                actions.push_back(Action::StartWorker(index, self.last_incarnation));
            }
        }
    }
}

fn delay_ms(early_deaths: u32) -> u64 {
    let doublings = early_deaths.checked_sub(FREE_DEATHS + 1);
    doublings.map_or(0, |doublings| (DELAY_FIRST_MS << doublings.min(16)).min(DELAY_MAX_MS))
}
