//! Answers those who watch a job. Nothing here happens unless somebody asks.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use stencil_model::{PartitionId, Topology};
use stencil_protocol::RankId;
use stencil_protocol::status_snapshot::{KernelTime, Known, Map, StatusSnapshot, WorkerMemory};
use stencil_protocol::worker::{Loads, ToWorker};

use crate::State;
use crate::leader::{JobCoordinator, Leader, Scene};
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

    /// The oldest first, since a partition that has moved may be in two answers.
    fn since(&self, count: u64) -> Vec<(PartitionId, u64)> {
        let mut fresh: Vec<_> = self.answers.values().filter(|answer| answer.0 >= count).collect();
        fresh.sort_by_key(|answer| answer.0);
        let loads = fresh.into_iter().flat_map(|answer| &answer.1.partitions);
        loads.map(|load| (load.partition, load.iteration_ns)).collect()
    }

    fn kernels(&self) -> Vec<KernelTime> {
        let mut means = BTreeMap::<_, u64>::new();
        for (kernel, ns) in self.answers.values().flat_map(|answer| &answer.1.kernels) {
            *means.entry(kernel.clone()).or_default() += ns / self.answers.len() as u64;
        }
        let time = |(kernel, iteration_ns)| KernelTime { kernel, iteration_ns };
        let mut kernels: Vec<_> = means.into_iter().map(time).collect();
        kernels.sort_by_key(|time| Reverse(time.iteration_ns));
        kernels
    }

    fn memory(&self, job: &Job, field_bytes: impl Fn(RankId) -> u64) -> Vec<WorkerMemory> {
        let mut memory = Vec::from_iter(job.allocation.iter().map(|(id, rank)| WorkerMemory {
            worker: rank.info.name.to_string(),
            field_bytes: field_bytes(id),
            field_bytes_max: rank.info.memory_bytes,
            resident_bytes: self.answers.get(&id).map_or(0, |answer| answer.1.resident_bytes),
        }));
        memory.sort_by_key(|each| Reverse(each.resident_bytes.max(each.field_bytes)));
        memory
    }
}

impl Leader {
    pub fn status_snapshot(
        &mut self,
        state: &State,
        job: &Job,
        known: Option<Known>,
    ) -> StatusSnapshot {
        self.coordinate(state, job.id, JobCoordinator::ask_for_loads);
        let mut status = job.status();
        self.complete(state, &mut status);
        let JobCoordinator { load_cache, ledger, view, .. } = self.jobs.entry(job.id).or_default();
        let known = known.filter(|known| known.job == job.id);
        let map = (job.attempt, job.placement.epoch(), job.run.structure.partitions().len() as u64);
        let term = self.out.term;
        StatusSnapshot {
            known: Known {
                job: job.id,
                term,
                map,
                loads: load_cache.count,
                events: job.events.next(),
            },
            time_ms: self.out.wall_ms,
            status,
            recent: ledger.recent,
            busy: job
                .allocation
                .iter()
                .map(|(id, _)| (ledger.busy(id).min(1.0) * 1e3) as u16)
                .collect(),
            kernels: load_cache.kernels(),
            memory: load_cache.memory(job, |rank| view.assignments.state_bytes_of(rank)),
            map: (job.run.placed && known.is_none_or(|known| known.map != map))
                .then(|| map_of(job)),
            loads: load_cache.since(known.filter(|k| k.term == term).map_or(0, |k| k.loads)),
            events: job.events.since(known.map_or(0, |known| known.events)),
        }
    }
}

impl JobCoordinator {
    /// Asks the next few ranks in turn. Their answers go out with the next status snapshot.
    fn ask_for_loads(&mut self, scene: &mut Scene) {
        let (job, load_cache) = (scene.job, &mut self.load_cache);
        if !job.run.placed || load_cache.asked_ms.is_some_and(|at| scene.now_ms < at + ASK_EVERY_MS)
        {
            return;
        }
        let turn: Vec<_> =
            job.allocation.iter_from(load_cache.next).take(ASKED_MAX).map(|m| m.0).collect();
        let following = turn.last().and_then(|last| job.allocation.iter_from(last.next()).next());
        let is_fresh = load_cache.asked_ms.is_some_and(|at| scene.now_ms <= at + KEEP_MS);
        (load_cache.next, load_cache.asked_ms) =
            (following.map_or(RankId(0), |m| m.0), Some(scene.now_ms));
        load_cache.answers.retain(|&rank, _| is_fresh && job.allocation.get(rank).is_some());
        for rank in turn {
            self.tell_rank(scene, rank, ToWorker::Measure(job.assignment(rank), u32::MAX));
        }
    }
}

fn map_of(job: &Job) -> Map {
    let structure = &job.run.structure;
    let last = structure.partitions().last();
    let grid = structure.topologies().find_map(|id| match structure.schema().topology(id) {
        Topology::Grid(grid) if last.is_some_and(|&last| grid.contains(last)) => Some(&grid.tiles),
        _ => None,
    });
    let ranks = job.allocation.iter().filter(|&(id, _)| job.placement.contains(id));
    let shares = ranks.map(|(id, rank)| {
        (rank.info.name.clone(), job.placement.partitions(id).iter().copied().collect())
    });
    Map { grid: grid.cloned().unwrap_or_default(), shares: shares.collect() }
}
