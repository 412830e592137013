//! Says which recovery each worker's first task answers to: it must not precede that one's checkpoint.
//!
//! That is the latest before it, with one exception. A worker can stall before its first task, be
//! replaced, and run that task after some later recovery. Such a *straggler* answers to the recovery
//! that replaced it. It is one only if the leader's lists show that no later assignment explains the task.

use std::collections::BTreeSet;

use stencil_checker::JobFact;
use stencil_client::protocol::WorkerName;
use stencil_client::protocol::status::{Event, EventKind};
use stencil_programs::FirstTask;

/// One job's. Each is known by the number of the attempt that it begins.
pub(super) struct Recoveries<'a> {
    events: Vec<(u32, &'a Event)>,
    /// The job's workers each time that they or the count were seen to change.
    lists: Vec<(u32, &'a BTreeSet<WorkerName>)>,
    skew_us: u64,
}

impl<'a> Recoveries<'a> {
    /// `events` are all of the job's, in order.
    pub fn new(
        events: &'a [Event],
        lists: Vec<(u32, &'a BTreeSet<WorkerName>)>,
        skew_us: u64,
    ) -> Self {
        let counted = events.iter().filter_map(|event| {
            let EventKind::Resumed { attempt, .. } = event.kind else { return None };
            Some((attempt.0, event))
        });
        Self { events: counted.collect(), lists, skew_us }
    }

    /// The facts about these tasks, and how many of them were stragglers'.
    pub fn testify(&self, tasks: &[(&WorkerName, FirstTask)]) -> (Vec<JobFact>, u64) {
        let (mut facts, mut stragglers) = (Vec::new(), 0);
        for (worker, task) in tasks {
            let own = tasks.iter().filter(|(by, _)| by == worker).map(|(_, task)| task.at_us);
            let replacement = self.replacement(worker, task.at_us, own);
            stragglers += u64::from(replacement.is_some());
            let event = replacement.or_else(|| Some(self.latest(task.at_us)?.1));
            if let Some(Event { kind: EventKind::Resumed { attempt, .. }, .. }) = event {
                facts.push(JobFact::Ran(*attempt, task.iteration));
            }
        }
        (facts, stragglers)
    }

    /// Where the clocks leave it in doubt, the later one: no checkpoint is saved in so short a time.
    fn latest(&self, at_us: u64) -> Option<(u32, &'a Event)> {
        self.events.iter().copied().rfind(|(_, event)| event.time_ms * 1000 <= at_us + self.skew_us)
    }

    /// The recovery that replaced this worker, if its first task at this time is a straggler's.
    /// `own_us` are the times of all its first tasks.
    fn replacement(
        &self,
        worker: &WorkerName,
        at_us: u64,
        own_us: impl Iterator<Item = u64> + Clone,
    ) -> Option<&'a Event> {
        let count_at = |at_us| self.latest(at_us).map_or(0, |(count, _)| count);
        let now = count_at(at_us);
        let (before, rest) = self.lists.split_at(self.lists.partition_point(|list| list.0 < now));
        let last_seen = before.iter().rposition(|list| list.1.contains(worker))?;
        let (lost, _) = *before.get(last_seen + 1).filter(|next| next.0 > before[last_seen].0)?;
        // The first list after the next recovery may show a return that no earlier one had caught.
        let seen = rest.iter().take_while(|list| list.0 == now).count();
        let listed: Vec<_> =
            rest.iter().take(seen + 1).map(|list| list.1.contains(worker)).collect();
        let stayed_out = seen > 0 && !listed[0];
        let returns = listed.windows(2).filter(|pair| *pair == [false, true]).count();
        // If it ran a task in the assignment that it lost, it did not stall before its first.
        let has_spoken = own_us.clone().any(|other| other < at_us && count_at(other) + 1 >= lost);
        // It owes another first task for each return.
        let later = own_us.filter(|&other| other > at_us && count_at(other) == now).count();
        let (_, event) = self.events.iter().find(|(count, _)| *count == lost)?;
        (stayed_out && !has_spoken && later >= returns).then_some(event)
    }
}
