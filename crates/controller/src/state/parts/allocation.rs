//! The workers that a job holds.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stencil_placement::Capacity;
use stencil_protocol::worker::WorkerInfo;
use stencil_protocol::{MachineName, Position, RankId, WorkerName};
use xxhash_rust::xxh3::xxh3_64;

/// A worker that runs the job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Rank {
    pub info: WorkerInfo,
    /// Where its orders begin in this attempt.
    pub joined: Position,
    /// Where they end, if a patch takes it out. It stays a rank until that is committed.
    pub left: Option<Position>,
}

/// Why a job orders no more work. Once it has saved, it releases its workers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Stop {
    /// It then stays out of the queue until it is released.
    ByUser,
    /// It then returns to the queue. This is the reason.
    ToRequeue(String),
}

/// Ranks and spares. They are held by name, so a worker that restarts is kept for its job.
#[readonly::make]
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Allocation {
    ranks: BTreeMap<RankId, Rank>,
    ids: BTreeMap<WorkerName, RankId>,
    /// With their cores.
    spares: BTreeMap<WorkerName, u32>,
    /// The id of the next rank.
    pub next: RankId,
    /// The cores of ranks and spares.
    pub cores: u32,
    /// How many ranks it asked for, or else started with and has not given to other jobs, and so grows
    /// back to. Zero until it has run.
    pub strength: usize,
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    pub stop: Option<Stop>,
}

impl Allocation {
    pub fn get(&self, id: RankId) -> Option<&Rank> {
        self.ranks.get(&id)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (RankId, &Rank)> {
        self.ranks.iter().map(|(id, rank)| (*id, rank))
    }

    pub fn iter_from(&self, first: RankId) -> impl Iterator<Item = (RankId, &Rank)> {
        self.ranks.range(first..).map(|(id, rank)| (*id, rank))
    }

    pub fn ranks_on(&self, machine: &MachineName) -> impl Iterator<Item = (RankId, &Rank)> {
        let name = |index| WorkerName { machine: machine.clone(), index };
        self.ids.range(name(0)..=name(u32::MAX)).map(|(_, id)| (*id, &self.ranks[id]))
    }

    pub fn has_ranks_on(&self, machine: &MachineName) -> bool {
        self.ranks_on(machine).next().is_some()
    }

    /// The ranks that no patch takes out.
    pub fn staying(&self) -> impl Iterator<Item = (RankId, &WorkerInfo)> {
        self.iter().filter(|(_, m)| m.left.is_none()).map(|(id, rank)| (id, &rank.info))
    }

    pub fn spares(&self) -> impl ExactSizeIterator<Item = &WorkerName> {
        self.spares.keys()
    }

    pub fn spare_cores(&self) -> u32 {
        self.spares.values().fold(0, |all, &cores| all.saturating_add(cores))
    }

    pub fn id_of(&self, name: &WorkerName) -> Option<RankId> {
        self.ids.get(name).copied()
    }

    /// The rank that is this very run of a worker.
    pub fn rank(&self, worker: &WorkerInfo) -> Option<RankId> {
        self.id_of(&worker.name).filter(|id| self.ranks[id].info == *worker)
    }

    pub fn holds(&self, name: &WorkerName) -> bool {
        self.ids.contains_key(name) || self.spares.contains_key(name)
    }

    /// The ids and sizes that these workers would have as ranks.
    pub fn capacities(&self, new_workers: &[WorkerInfo]) -> stencil_placement::Ranks {
        (self.next.0..).map(RankId).zip(new_workers.iter().map(capacity)).collect()
    }

    /// Takes on a job's first ranks and spares.
    pub fn start(&mut self, workers: Vec<WorkerInfo>, spares: Vec<WorkerInfo>) {
        self.strength = workers.len();
        workers.into_iter().for_each(|worker| self.add(worker, Position(0)));
        self.reserve(spares);
    }

    /// Lets a job that has started on fewer ranks grow to this many.
    pub fn aim_for(&mut self, ranks: usize) {
        self.strength = self.strength.max(ranks);
    }

    /// Has a job that has run grow back to this many ranks, and no more.
    pub fn set_strength(&mut self, ranks: usize) {
        self.strength = if self.strength > 0 { ranks } else { 0 };
    }

    pub fn set_stop(&mut self, stop: Option<Stop>) {
        self.stop = stop;
    }

    /// Does nothing if a rank has that name.
    pub fn add(&mut self, info: WorkerInfo, joined: Position) {
        if self.ids.contains_key(&info.name) {
            return;
        }
        let as_spare = self.spares.remove(&info.name).unwrap_or(0);
        self.cores = self.cores.wrapping_add(info.cores).wrapping_sub(as_spare);
        self.ids.insert(info.name.clone(), self.next);
        self.ranks.insert(self.next, Rank { info, joined, left: None });
        self.next = self.next.next();
    }

    pub fn remove(&mut self, id: RankId) -> Option<WorkerInfo> {
        let info = self.ranks.remove(&id)?.info;
        self.ids.remove(&info.name);
        self.cores = self.cores.wrapping_sub(info.cores);
        Some(info)
    }

    pub fn dismiss(&mut self, id: RankId, at: Position) {
        self.ranks.entry(id).and_modify(|rank| rank.left = Some(at));
    }

    /// Assigns everyone at the start of an attempt.
    pub fn rejoin(&mut self) {
        self.ranks.values_mut().for_each(|rank| rank.joined = Position(0));
    }

    pub fn reserve(&mut self, spares: Vec<WorkerInfo>) {
        self.cores = self.spares.values().fold(self.cores, |all, &n| all.wrapping_sub(n));
        let spares = spares.into_iter().filter(|worker| !self.ids.contains_key(&worker.name));
        self.spares = spares.map(|worker| (worker.name, worker.cores)).collect();
        self.cores = self.spares.values().fold(self.cores, |all, &n| all.wrapping_add(n));
    }

    /// Holds nobody, and gives no rank's id again.
    pub fn emptied(&self) -> Self {
        Self { next: self.next, strength: self.strength, ..Self::default() }
    }

    /// Holds nobody, and remembers how many cores it held.
    pub fn retire(&self) -> Self {
        Self { cores: self.cores, ..Self::default() }
    }
}

pub fn capacity(worker: &WorkerInfo) -> Capacity {
    let machine = xxh3_64(worker.name.machine.0.as_bytes());
    Capacity { cores: worker.cores, memory_bytes: worker.memory_bytes, machine }
}
