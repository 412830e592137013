//! Keeps partitions' loads for those who watch a job. Nothing here happens unless somebody asks.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use stencil_model::PartitionId;
use stencil_protocol::RankId;
use stencil_protocol::status_snapshot::{KernelTime, WorkerMemory};
use stencil_protocol::worker::{Loads, ToWorker};

use crate::leader::Output;
use crate::leader::job::Ranks;
use crate::state::Job;

/// However many watch, no more than this many ranks are asked about their loads in that time.
const ASKED_MAX: usize = 128;
const ASK_EVERY_MS: u64 = 900;
/// Answers are kept for this long after the last status snapshot.
const KEEP_MS: u64 = 30_000;

/// What partitions cost, as ranks last said.
#[derive(Default)]
pub struct LoadCache {
    /// With the count of answers before each.
    answers: BTreeMap<RankId, (u64, Loads)>,
    count: u64,
    next: RankId,
    asked_ms: Option<u64>,
}

impl LoadCache {
    pub fn on_loads(&mut self, rank: RankId, loads: &Loads, now_ms: u64) {
        if self.asked_ms.is_none_or(|asked| now_ms > asked + KEEP_MS) {
            return self.answers.clear();
        }
        self.answers.insert(rank, (self.count, loads.clone()));
        self.count += 1;
    }

    /// How many answers there have been.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// The loads in the answers after that many. The oldest come first, since a partition that has
    /// moved may be in two answers.
    pub fn since(&self, count: u64) -> Vec<(PartitionId, u64)> {
        let mut fresh: Vec<_> = self.answers.values().filter(|answer| answer.0 >= count).collect();
        fresh.sort_by_key(|answer| answer.0);
        let loads = fresh.into_iter().flat_map(|answer| &answer.1.partitions);
        loads.map(|load| (load.partition, load.iteration_ns)).collect()
    }

    pub fn kernels(&self) -> Vec<KernelTime> {
        let mut means = BTreeMap::<_, u64>::new();
        for (kernel, ns) in self.answers.values().flat_map(|answer| &answer.1.kernels) {
            *means.entry(kernel.clone()).or_default() += ns / self.answers.len() as u64;
        }
        let time = |(kernel, iteration_ns)| KernelTime { kernel, iteration_ns };
        let mut kernels: Vec<_> = means.into_iter().map(time).collect();
        kernels.sort_by_key(|time| Reverse(time.iteration_ns));
        kernels
    }

    pub fn memory(&self, job: &Job, ranks: &Ranks) -> Vec<WorkerMemory> {
        let mut memory = Vec::from_iter(job.allocation.iter().map(|(id, rank)| WorkerMemory {
            worker: rank.info.name.to_string(),
            field_bytes: ranks.state_bytes_of(id),
            field_bytes_max: rank.info.memory_bytes,
            resident_bytes: self.answers.get(&id).map_or(0, |answer| answer.1.resident_bytes),
        }));
        memory.sort_by_key(|each| Reverse(each.resident_bytes.max(each.field_bytes)));
        memory
    }

    /// Asks the next few ranks in turn. Their answers go out with the next status snapshot.
    pub fn refresh(&mut self, job: &Job, ranks: &mut Ranks, now_ms: u64, out: &mut Output) {
        if !job.run.placed || self.asked_ms.is_some_and(|at| now_ms < at + ASK_EVERY_MS) {
            return;
        }
        let turn: Vec<_> =
            job.allocation.iter_from(self.next).take(ASKED_MAX).map(|m| m.0).collect();
        let following = turn.last().and_then(|last| job.allocation.iter_from(last.next()).next());
        let is_fresh = self.asked_ms.is_some_and(|at| now_ms <= at + KEEP_MS);
        (self.next, self.asked_ms) = (following.map_or(RankId(0), |m| m.0), Some(now_ms));
        self.answers.retain(|&rank, _| is_fresh && job.allocation.get(rank).is_some());
        for rank in turn {
            ranks.tell(rank, ToWorker::Measure(job.assignment(rank), u32::MAX), out);
        }
    }
}
