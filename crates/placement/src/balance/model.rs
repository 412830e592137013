//! The surveyed members and their partitions, in a form that is cheap to rearrange.

use std::collections::{BTreeMap, BTreeSet};

use super::chains::Chains;
use super::search::Trail;
use crate::graph::Graph;
use crate::{Capacity, MemberId, Move, Rearrangement};

/// The search aims this far above the mean. Aiming lower moves more, for less than the noise.
const TOLERANCE: f64 = 0.01;

/// A partition.
#[derive(Clone, Copy)]
pub(super) struct Item {
    /// Its task time in an iteration. In a model, that is on a machine of the usual speed.
    pub ns: f64,
    pub bytes: u64,
    /// The bin that really holds it.
    pub home: usize,
    /// The bin that held it before the balancer first moved it.
    pub origin: Option<usize>,
}

/// A member.
pub(super) struct Bin {
    pub member: MemberId,
    /// The first bin on its machine.
    pub machine: usize,
    pub capacity: Capacity,
    pub slowness: f64,
    /// The time that its cores need for an iteration.
    pub load: f64,
    pub bytes: u64,
    /// How many of its partitions are long chains.
    pub long: u64,
    /// The bytes that it would send, and receive.
    pub transfers: [u64; 2],
    pub vertices: Vec<usize>,
    /// How many links it has to each other bin.
    pub peers: BTreeMap<usize, i32>,
}

impl Bin {
    pub fn new(member: MemberId, machine: usize, capacity: Capacity, slowness: f64) -> Self {
        Self {
            member,
            machine,
            capacity,
            slowness,
            load: 0.0,
            bytes: 0,
            long: 0,
            transfers: [0; 2],
            vertices: Vec::new(),
            peers: BTreeMap::new(),
        }
    }

    /// What this much task time adds to its load.
    pub fn burden(&self, ns: f64) -> f64 {
        ns * self.slowness / self.capacity.weight() as f64
    }
}

pub(super) struct Model {
    pub graph: Graph,
    /// By vertex.
    pub items: Vec<Item>,
    /// By vertex.
    pub owners: Vec<usize>,
    pub bins: Vec<Bin>,
    /// The bins on each machine, under the number of the first.
    pub housemates: Vec<Vec<usize>>,
    pub by_load: BTreeSet<(u64, usize)>,
    /// The load that the search tries to bring every bin under.
    pub ceiling: f64,
    pub mean_load: f64,
    /// The price of the cut links and peers that the moves so far have added.
    pub border_added: f64,
    pub chains: Chains,
    pub iteration_before_ns: f64,
    pub trail: Trail,
}

impl Model {
    /// `floor_ns` is the load of the members that were not surveyed: there is no gain below it.
    pub fn new(graph: Graph, items: Vec<Item>, bins: Vec<Bin>, floor_ns: f64) -> Self {
        let power: f64 = bins.iter().map(|bin| 1.0 / bin.burden(1.0)).sum();
        let mean = (items.iter().map(|item| item.ns).sum::<f64>() / power).max(floor_ns);
        let chains = Chains::new(&items, &bins, mean);
        let mut housemates = vec![Vec::new(); bins.len()];
        (0..bins.len()).for_each(|bin| housemates[bins[bin].machine].push(bin));
        let mut model = Self {
            housemates,
            owners: items.iter().map(|item| item.home).collect(),
            by_load: (0..bins.len()).map(|bin| (0, bin)).collect(),
            ceiling: (mean * (1.0 + TOLERANCE)).max(chains.floor),
            mean_load: mean,
            border_added: 0.0,
            chains,
            iteration_before_ns: 0.0,
            trail: Trail::default(),
            graph,
            items,
            bins,
        };
        for vertex in 0..model.items.len() {
            let bin = model.owners[vertex];
            model.put(vertex, bin);
            let peers = model.graph.neighbours(vertex).map(|other| model.owners[other]);
            for peer in peers.filter(|&peer| peer != bin) {
                *model.bins[bin].peers.entry(peer).or_default() += 1;
            }
        }
        model.iteration_before_ns = model.iteration_ns();
        model.spread_chains();
        model.trail.transfer_bytes = model.transfer_bytes();
        model
    }

    /// The most that one member would send, or receive. Other pairs transfer at the same time.
    pub fn transfer_bytes(&self) -> u64 {
        self.bins.iter().flat_map(|bin| bin.transfers).max().unwrap_or(0)
    }

    pub fn plan(&self) -> Rearrangement {
        let step = |vertex: usize| Move {
            partition: self.graph.partitions[vertex],
            to: self.bins[self.owners[vertex]].member,
        };
        let moves = self.moved().map(step).collect();
        Rearrangement { moves, measured: true, ..Rearrangement::default() }
    }

    /// The share of each iteration that the moves should save.
    pub fn gain(&self) -> f64 {
        1.0 - self.iteration_ns() / self.iteration_before_ns - self.border_cost()
    }

    pub fn shift(&mut self, vertex: usize, to: usize) {
        let (item, from) = (self.items[vertex], self.owners[vertex]);
        self.border_added += self.border_price(vertex, to);
        self.count_links(vertex, from, -1);
        self.count_links(vertex, to, 1);
        if from != item.home {
            self.bins[item.home].transfers[0] -= item.bytes;
            self.bins[from].transfers[1] -= item.bytes;
        }
        if to != item.home {
            self.bins[item.home].transfers[0] += item.bytes;
            self.bins[to].transfers[1] += item.bytes;
        }
        self.bins[from].long -= u64::from(self.is_long(from, vertex));
        self.update(from, |bin| {
            bin.vertices.retain(|&other| other != vertex);
            (bin.load, bin.bytes) = (bin.load - bin.burden(item.ns), bin.bytes - item.bytes);
        });
        self.put(vertex, to);
    }

    fn put(&mut self, vertex: usize, to: usize) {
        let item = self.items[vertex];
        self.owners[vertex] = to;
        self.bins[to].long += u64::from(self.is_long(to, vertex));
        self.update(to, |bin| {
            bin.vertices.push(vertex);
            (bin.load, bin.bytes) = (bin.load + bin.burden(item.ns), bin.bytes + item.bytes);
        });
    }

    fn update(&mut self, bin: usize, change: impl FnOnce(&mut Bin)) {
        self.by_load.remove(&(self.bins[bin].load as u64, bin));
        change(&mut self.bins[bin]);
        self.by_load.insert((self.bins[bin].load as u64, bin));
    }

    fn moved(&self) -> impl Iterator<Item = usize> {
        (0..self.items.len()).filter(|&vertex| self.owners[vertex] != self.items[vertex].home)
    }
}
