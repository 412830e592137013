//! The order in which ready tasks are given to cores (`journal/latency.md`).

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use stencil_model::PartitionId;
use stencil_protocol::RankId;

use crate::engine::TaskKind;
use crate::engine::load::TIGHT_SLACK;
use crate::engine::partition::Partition;
use crate::engine::tape::Cursor;

/// A core looks at this many of the most urgent tasks for one whose memory is in its cache.
const CANDIDATES_MAX: usize = 8;

/// A partition goes depth first only if it has this much slack (`journal/cache-scheduling.md`).
/// With less, the older tasks that it delays would soon leave cores idle.
const DEPTH_FIRST_SLACK_MIN: f32 = 16.0;

/// Partitions that need a core.
#[derive(Default)]
pub struct ReadyQueue {
    heap: BinaryHeap<Reverse<Urgency>>,
    /// Empty between calls.
    passed_over: Vec<Reverse<Urgency>>,
}

/// Which core asks for a task, so that partitions can stay where their memory is cached
/// (`journal/real-kernels.md`).
#[derive(Clone, Copy)]
pub struct Affinity<'a> {
    /// The core's number.
    pub core: usize,
    /// By number, the cores that are idle and awake. Their partitions are left for them.
    pub idle: &'a [bool],
}

/// A task's priority. The fields are compared in order, and the least task goes first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Urgency {
    /// Sends come before kernels: they are short, and others wait for them.
    runs_kernel: bool,
    /// Then a partition that goes depth first: it has just run, so its fields are in the cache.
    is_cold: bool,
    /// Then the oldest.
    cursor: Cursor,
    /// Then the edges of tiles, which are computed first because others wait for them.
    is_whole: bool,
    /// Then those that can least afford to wait.
    has_slack: bool,
    /// Then those whose halos have the network to cross,
    interior: bool,
    /// with those for one worker together, so that their halos can share a packet.
    peer: Option<RankId>,
    /// Among tiles that may go depth first, then those of one colour of a checkerboard. The others
    /// then find the halos for two steps in a row.
    is_white: bool,
    id: PartitionId,
    last_core: Option<usize>,
}

impl Urgency {
    fn ties_with(&self, other: &Self) -> bool {
        *self == Self { id: self.id, last_core: self.last_core, ..*other }
    }
}

impl ReadyQueue {
    pub fn len(&self) -> usize {
        self.heap.len()
    }

    /// Queues a task for a partition that has this [slack](crate::engine::load::WorkerLoad::slack).
    /// It `is_hot` if the task would best follow its last one at once.
    pub fn push(&mut self, partition: &Partition, kind: TaskKind, slack: f32, is_hot: bool) {
        let may_go_deep = slack >= DEPTH_FIRST_SLACK_MIN;
        let Partition { id, cursor, last_core, .. } = *partition;
        let peer = partition.peers().first().copied();
        self.heap.push(Reverse(Urgency {
            runs_kernel: kind != TaskKind::Send,
            is_cold: !(may_go_deep && is_hot),
            cursor,
            is_whole: kind != TaskKind::Edges,
            has_slack: slack >= TIGHT_SLACK,
            interior: peer.is_none(),
            peer,
            is_white: may_go_deep && partition.is_white,
            id,
            last_core,
        }));
    }

    /// Takes the most urgent task that is not left for another core, and among equals one that last
    /// ran on this core.
    pub fn pop(&mut self, affinity: Option<Affinity>) -> Option<PartitionId> {
        let chosen = match affinity {
            Some(affinity) => self.pop_for(affinity),
            None => self.heap.pop().map(|Reverse(first)| first),
        };
        chosen.map(|task| task.id)
    }

    /// For each task, the core that last ran its partition.
    pub fn homes(&self) -> impl Iterator<Item = usize> {
        self.heap.iter().filter_map(|task| task.0.last_core)
    }

    fn pop_for(&mut self, Affinity { core, idle }: Affinity) -> Option<Urgency> {
        let mut chosen: Option<Urgency> = None;
        while let Some(Reverse(next)) = self.heap.peek()
            && chosen.as_ref().is_none_or(|chosen| {
                chosen.ties_with(next) && self.passed_over.len() < CANDIDATES_MAX
            })
            && let Some(Reverse(next)) = self.heap.pop()
        {
            let home = next.last_core.unwrap_or(core);
            if home == core {
                self.passed_over.extend(chosen.replace(next).map(Reverse));
                break;
            }
            match chosen.is_none() && idle.get(home) != Some(&true) {
                true => chosen = Some(next),
                false => self.passed_over.push(Reverse(next)),
            }
        }
        self.passed_over.drain(..).for_each(|task| self.heap.push(task));
        chosen
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Tasks as `(has_slack, last_core)`, numbered from 0.
    fn queue(tasks: &[(bool, usize)]) -> ReadyQueue {
        let task = |(id, &(has_slack, core))| Urgency {
            runs_kernel: true,
            is_cold: true,
            cursor: Cursor::default(),
            is_whole: true,
            has_slack,
            interior: true,
            peer: None,
            is_white: false,
            id: PartitionId(id),
            last_core: Some(core),
        };
        let heap = (0..).zip(tasks).map(task).map(Reverse).collect();
        ReadyQueue { heap, passed_over: Vec::new() }
    }

    #[test]
    fn only_a_partition_with_much_slack_goes_before_older_tasks() {
        let first = |slack, is_hot| {
            let mut queue = ReadyQueue::default();
            for (id, is_hot) in [(0, false), (1, is_hot)] {
                let partition = Partition::new(PartitionId(id), Cursor(id.into()));
                queue.push(&partition, TaskKind::Launch, slack, is_hot);
            }
            queue.pop(None).unwrap().0
        };
        assert_eq!([first(20.0, true), first(20.0, false), first(2.0, true)], [1, 0, 0]);
    }

    #[test]
    fn a_core_prefers_its_own_partitions_only_where_nothing_waits_for_that() {
        let order = |tasks, idle| {
            let mut queue = queue(tasks);
            let pop = || Some(queue.pop(Some(Affinity { core: 0, idle }))?.0);
            std::iter::from_fn(pop).collect::<Vec<_>>()
        };
        assert_eq!(order(&[(true, 1), (true, 2), (true, 0)], &[]), [2, 0, 1]);
        assert_eq!(order(&[(false, 1), (true, 2), (true, 0)], &[]), [0, 2, 1]);
        assert_eq!(order(&[(false, 1), (true, 2), (true, 0)], &[false, true]), [2, 1]);
    }
}
