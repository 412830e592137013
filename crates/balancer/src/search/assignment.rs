//! A placement that is cheap to change, and the price of each change.
//!
//! The predicted time of an iteration is a maximum over the ranks, which most changes leave alone.
//! So the search lowers a smooth stand-in for it, the *price*: the sum of the squares of the ranks'
//! excess loads and bytes, plus their traffic and their moves. Its unit is one rank's time for one iteration.

use rustc_hash::FxHashMap;

use super::problem::{Cost, Problem};

/// What the parts of the price weigh.
pub(super) struct Weights {
    /// For the square of a rank's excess load.
    pub load: f64,
    /// For a millisecond of core time that goes to traffic.
    pub traffic: f64,
    /// For a partition that is not at its anchor,
    pub per_move: f64,
    /// and for each of its bytes.
    pub per_byte: f64,
}

#[derive(Clone, Default)]
struct Share {
    vertices: Vec<usize>,
    load: Cost,
    long: f64,
    bytes: u64,
    /// The share by which its time exceeds the target.
    excess: f64,
}

/// The rank of each vertex, with the totals that make a change cost O(its links).
pub(super) struct Assignment {
    owners: Vec<usize>,
    /// Where each vertex is free to stay.
    anchors: Vec<usize>,
    /// Each vertex's place in its share's list.
    places: Vec<usize>,
    shares: Vec<Share>,
    /// The number of links between each pair of ranks, the lower rank first.
    links: FxHashMap<(u32, u32), u32>,
    weights: Weights,
}

impl Assignment {
    pub fn new(
        problem: &Problem,
        owners: Vec<usize>,
        anchors: Vec<usize>,
        weights: Weights,
    ) -> Self {
        let (places, shares) = (vec![0; owners.len()], vec![Share::default(); problem.ranks.len()]);
        let mut this = Self { owners, anchors, places, shares, links: <_>::default(), weights };
        for vertex in 0..this.owners.len() {
            let owner = this.owners[vertex];
            this.places[vertex] = this.shares[owner].vertices.len();
            this.shares[owner].vertices.push(vertex);
            this.account(problem, vertex, owner, 1.0);
            for other in problem.graph.neighbours(vertex).filter(|&other| other < vertex) {
                this.count_link(owner, this.owners[other], 1);
            }
        }
        this
    }

    pub fn owners(&self) -> &[usize] {
        &self.owners
    }

    pub fn anchor(&self, vertex: usize) -> usize {
        self.anchors[vertex]
    }

    pub fn vertices(&self, rank: usize) -> &[usize] {
        &self.shares[rank].vertices
    }

    pub fn bytes(&self, rank: usize) -> u64 {
        self.shares[rank].bytes
    }

    /// The share by which the time of `rank` exceeds the target.
    pub fn excess(&self, rank: usize) -> f64 {
        self.shares[rank].excess
    }

    /// The task time of `rank`, divided by its cores.
    pub fn load_ms(&self, rank: usize) -> f64 {
        self.shares[rank].load.iter().sum()
    }

    /// The scale of the small changes that the search should be able to climb over.
    pub fn roughness(&self, problem: &Problem) -> f64 {
        self.weights.per_move / 2.0 + self.weights.traffic * problem.peer_ms()
    }

    /// Gives `vertex` to the rank `to`, and returns the change in price.
    pub fn shift(&mut self, problem: &Problem, vertex: usize, to: usize) -> f64 {
        let (from, place) = (self.owners[vertex], self.places[vertex]);
        self.shares[from].vertices.swap_remove(place);
        if let Some(&filler) = self.shares[from].vertices.get(place) {
            self.places[filler] = place;
        }
        (self.owners[vertex], self.places[vertex]) = (to, self.shares[to].vertices.len());
        self.shares[to].vertices.push(vertex);

        let mut traffic_ms = 0.0;
        for other in problem.graph.neighbours(vertex) {
            let peer = self.owners[other];
            let peers = self.count_link(from, peer, -1) + self.count_link(to, peer, 1);
            traffic_ms += peers * problem.peer_ms();
            if peer == from || peer == to {
                traffic_ms +=
                    problem.link_ms(vertex, other) * if peer == from { 1.0 } else { -1.0 };
            }
        }
        let load =
            self.account(problem, vertex, from, -1.0) + self.account(problem, vertex, to, 1.0);
        load + 2.0 * self.weights.traffic * traffic_ms
    }

    /// Adds `vertex` to the totals of `rank`, or with a `sign` of -1 removes it. Returns the change
    /// in price, apart from traffic.
    fn account(&mut self, problem: &Problem, vertex: usize, rank: usize, sign: f64) -> f64 {
        let (item, machine) = (&problem.items[vertex], &problem.ranks[rank]);
        let (share, chain_ms) = (&mut self.shares[rank], item.total_ms * machine.slowness);
        for (load, cost) in share.load.iter_mut().zip(item.cost) {
            *load += sign * cost * machine.slowness / machine.cores;
        }
        share.long += sign * problem.length(chain_ms);
        let saving_before = problem.saving_excess(share.bytes);
        share.bytes = if sign > 0.0 { share.bytes + item.bytes } else { share.bytes - item.bytes };
        let excess = |ms: f64| (ms / problem.target_ms - 1.0).max(0.0);
        let before = share.excess;
        share.excess = excess(problem.rank_ms(rank, &share.load, share.long));
        // A partition's tasks run one after another, so a slow rank can be too slow for just one.
        let squares = share.excess.powi(2) - before.powi(2) + sign * excess(0.9 * chain_ms).powi(2);
        let squares = squares + problem.saving_excess(share.bytes).powi(2) - saving_before.powi(2);
        let moving = self.weights.per_move + self.weights.per_byte * item.bytes as f64;
        self.weights.load * squares + if rank == self.anchors[vertex] { 0.0 } else { sign * moving }
    }

    /// Adds or removes one link between two ranks. Returns the change in the number of pairs.
    fn count_link(&mut self, a: usize, b: usize, change: i32) -> f64 {
        if a == b {
            return 0.0;
        }
        let pair = (a.min(b) as u32, a.max(b) as u32);
        let count = self.links.entry(pair).or_default();
        *count = count.saturating_add_signed(change);
        match (*count, change) {
            (0, _) => self.links.remove(&pair).map_or(0.0, |_| -1.0),
            (1, 1) => 1.0,
            _ => 0.0,
        }
    }
}
