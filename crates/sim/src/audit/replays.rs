//! Finds the earliest task after each local recovery, which must not precede its checkpoint.
//!
//! A rollback's tasks are told from older ones by their attempt. A local recovery keeps the attempt,
//! and a worker that it replaced may wake much later and go on from where it stopped. Such a worker
//! answers to the recoveries up to its own replacement. Every other task answers to all so far.

use std::collections::BTreeMap;

use stencil_checker::JobFact;
use stencil_model::Iteration;
use stencil_protocol::Attempt;

use crate::Pid;

/// A worker process, from one order to take a seat or host a guest until the next.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Tenure {
    pub worker: Pid,
    pub number: u32,
}

/// One job's local recoveries.
#[derive(Default)]
pub(super) struct Replays {
    all: Vec<Replay>,
    /// The tenures that were replaced, and how many recoveries had begun by then.
    replaced: BTreeMap<Tenure, usize>,
}

struct Replay {
    attempt: Attempt,
    event: u64,
    earliest_task: Option<Iteration>,
}

impl Replays {
    /// Takes the recovery with this event, which gives away the seats of `replaced`.
    pub fn begin(&mut self, attempt: Attempt, event: u64, replaced: Vec<Tenure>) {
        self.all.push(Replay { attempt, event, earliest_task: None });
        for tenure in replaced {
            self.replaced.entry(tenure).or_insert(self.all.len());
        }
    }

    /// Returns whether the task's worker was replaced before the latest recovery.
    pub fn note_task(&mut self, tenure: Tenure, attempt: Attempt, iteration: Iteration) -> bool {
        let count = self.replaced.get(&tenure).copied().unwrap_or(self.all.len());
        for replay in self.all[..count].iter_mut().filter(|replay| replay.attempt == attempt) {
            replay.earliest_task = Some(replay.earliest_task.unwrap_or(iteration).min(iteration));
        }
        count < self.all.len()
    }

    pub fn into_facts(self) -> impl Iterator<Item = JobFact> {
        let fact = |replay: Replay| Some(JobFact::Replayed(replay.event, replay.earliest_task?));
        self.all.into_iter().filter_map(fact)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_replaced_tenure_is_let_off_and_only_from_later_recoveries() {
        let tenure = |worker, number| Tenure { worker: Pid(worker), number };
        let blamed = |by| {
            let mut replays = Replays::default();
            replays.begin(Attempt(0), 10, vec![tenure(1, 1)]);
            replays.begin(Attempt(0), 20, vec![tenure(1, 1), tenure(2, 1)]);
            replays.note_task(by, Attempt(0), Iteration(3));
            replays.into_facts().count()
        };
        assert_eq!(blamed(tenure(1, 1)), 1);
        assert_eq!(blamed(tenure(1, 2)), 2, "the same process, seated again");
        assert_eq!(blamed(tenure(2, 1)), 2, "replaced by the second recovery");
        assert_eq!(blamed(tenure(3, 1)), 2, "a survivor");
    }
}
