//! The workers that a job holds.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stencil_placement::Capacity;
use stencil_protocol::worker::WorkerInfo;
use stencil_protocol::{MachineName, MemberId, Position, WorkerName};
use xxhash_rust::xxh3::xxh3_64;

/// A worker that runs the job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Member {
    pub info: WorkerInfo,
    /// Where its orders begin in this attempt.
    pub joined: Position,
    /// Where they end, if a patch takes it out. It stays a member until that is committed.
    pub left: Option<Position>,
}

/// Members and spares. They are held by name, so a worker that restarts is kept for its job.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Crew {
    members: BTreeMap<MemberId, Member>,
    ids: BTreeMap<WorkerName, MemberId>,
    /// With their cores.
    spares: BTreeMap<WorkerName, u32>,
    /// The id of the next member.
    pub next: MemberId,
    /// The cores of members and spares.
    pub cores: u32,
    /// How many members it started with, and so grows back to.
    pub strength: usize,
}

impl Crew {
    pub fn get(&self, id: MemberId) -> Option<&Member> {
        self.members.get(&id)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (MemberId, &Member)> {
        self.members.iter().map(|(id, member)| (*id, member))
    }

    pub fn iter_from(&self, first: MemberId) -> impl Iterator<Item = (MemberId, &Member)> {
        self.members.range(first..).map(|(id, member)| (*id, member))
    }

    pub fn members_on(&self, machine: &MachineName) -> impl Iterator<Item = &WorkerInfo> {
        let name = |index| WorkerName { machine: machine.clone(), index };
        self.ids.range(name(0)..=name(u32::MAX)).map(|(_, id)| &self.members[id].info)
    }

    /// The members that no patch takes out.
    pub fn staying(&self) -> impl Iterator<Item = (MemberId, &WorkerInfo)> {
        self.iter().filter(|(_, m)| m.left.is_none()).map(|(id, member)| (id, &member.info))
    }

    pub fn spares(&self) -> impl ExactSizeIterator<Item = &WorkerName> {
        self.spares.keys()
    }

    pub fn spare_cores(&self) -> u32 {
        self.spares.values().fold(0, |all, &cores| all.saturating_add(cores))
    }

    pub fn id_of(&self, name: &WorkerName) -> Option<MemberId> {
        self.ids.get(name).copied()
    }

    /// The member that is this very run of a worker.
    pub fn member(&self, worker: &WorkerInfo) -> Option<MemberId> {
        self.id_of(&worker.name).filter(|id| self.members[id].info == *worker)
    }

    pub fn holds(&self, name: &WorkerName) -> bool {
        self.ids.contains_key(name) || self.spares.contains_key(name)
    }

    /// The ids and sizes that these workers would have as members.
    pub fn capacities(&self, recruits: &[WorkerInfo]) -> stencil_placement::Members {
        (self.next.0..).map(MemberId).zip(recruits.iter().map(capacity)).collect()
    }

    /// Does nothing if a member has that name.
    pub(super) fn add(&mut self, info: WorkerInfo, joined: Position) {
        if self.ids.contains_key(&info.name) {
            return;
        }
        let as_spare = self.spares.remove(&info.name).unwrap_or(0);
        self.cores = self.cores.wrapping_add(info.cores).wrapping_sub(as_spare);
        self.ids.insert(info.name.clone(), self.next);
        self.members.insert(self.next, Member { info, joined, left: None });
        self.next = self.next.next();
    }

    pub(super) fn remove(&mut self, id: MemberId) -> Option<WorkerInfo> {
        let info = self.members.remove(&id)?.info;
        self.ids.remove(&info.name);
        self.cores = self.cores.wrapping_sub(info.cores);
        Some(info)
    }

    pub(super) fn dismiss(&mut self, id: MemberId, at: Position) {
        self.members.entry(id).and_modify(|member| member.left = Some(at));
    }

    /// Seats everyone at the start of an attempt.
    pub(super) fn rejoin(&mut self) {
        self.members.values_mut().for_each(|member| member.joined = Position(0));
    }

    pub(super) fn reserve(&mut self, spares: Vec<WorkerInfo>) {
        self.cores = self.spares.values().fold(self.cores, |all, &n| all.wrapping_sub(n));
        let spares = spares.into_iter().filter(|worker| !self.ids.contains_key(&worker.name));
        self.spares = spares.map(|worker| (worker.name, worker.cores)).collect();
        self.cores = self.spares.values().fold(self.cores, |all, &n| all.wrapping_add(n));
    }

    /// Holds nobody, and remembers how many cores it held.
    pub(super) fn retire(self) -> Self {
        Self { cores: self.cores, ..Self::default() }
    }
}

pub(super) fn capacity(worker: &WorkerInfo) -> Capacity {
    let machine = xxh3_64(worker.name.machine.0.as_bytes());
    Capacity { cores: worker.cores, memory_bytes: worker.memory_bytes, machine }
}
