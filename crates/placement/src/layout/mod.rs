//! Places a whole job. Each method puts the partitions in an order, which is cut into one run for
//! each rank. They are all cheap, so all are tried, and the one that needs the least traffic wins.

mod bisect;
mod curves;
mod division;
mod estimates;

use std::collections::BTreeMap;

use stencil_model::{PartitionId, Structure, Topology};

use self::curves::Tiles;
use self::division::{Demand, Division};
pub use self::estimates::is_worth_scattering;
use crate::graph::Graph;
use crate::{Move, RankId, Ranks, Rearrangement};

/// A rank's share of the work for each core of typical speed.
const SHARE_PER_CORE: f64 = 1024.0;

/// A request to place every partition of a job, wherever it is now.
pub struct Partitioner<'a> {
    /// The job's partitions and links.
    pub structure: &'a Structure,
    /// The workers that are to hold them.
    pub ranks: &'a Ranks,
    /// The work of a partition in any unit, if it has been measured or hinted.
    pub cost: &'a dyn Fn(PartitionId) -> Option<f64>,
    /// The speed of a rank's cores, relative to typical ones.
    pub speed: &'a dyn Fn(RankId) -> f64,
    /// Whether each rank is to hold an even sample of every region, rather than a compact one.
    pub scatters: bool,
}

/// A rank, and its share of the work relative to the others'.
type Claim = (RankId, u64);

impl Partitioner<'_> {
    /// Gives each rank a part of each component's work, in proportion to its cores and their speed.
    /// The plan is `measured` if partitions differ in weight. Costs O(job × log job).
    pub fn plan(&self) -> Rearrangement {
        // A halo that stays on its machine costs a fraction of one that leaves it, so compact regions
        // are cut for machines first, and each of those for its machine's ranks.
        let (mut numbers, mut machines) = (BTreeMap::new(), Vec::<Vec<Claim>>::new());
        for (&rank, capacity) in self.ranks {
            let share = capacity.weight() as f64 * SHARE_PER_CORE * (self.speed)(rank);
            let machine = Some(capacity.machine).filter(|_| !self.scatters);
            let number = *numbers.entry(machine).or_insert(machines.len());
            machines.resize(machines.len().max(number + 1), Vec::new());
            machines[number].push((rank, share.ceil() as u64));
        }
        let mut plan = Rearrangement::default();
        for component in estimates::components(self.structure, self.ranks.len()) {
            let graph = Graph::new(self.structure, component);
            let weights = estimates::weights(&graph, self.cost);
            plan.measured |= weights.is_some();
            self.place(&graph, &weights.unwrap_or(vec![1; graph.len()]), &machines, &mut plan);
        }
        plan
    }

    /// Divides `graph` among `groups` of ranks, and each group's part among its ranks.
    fn place(
        &self,
        graph: &Graph,
        weights: &[u64],
        groups: &[Vec<Claim>],
        plan: &mut Rearrangement,
    ) {
        let total = |group: &Vec<Claim>| group.iter().map(|&(_, share)| share).sum();
        let demand = Demand::new(weights, &Vec::from_iter(groups.iter().map(total)));
        let (structure, tiles) = (self.structure, tiles(self.structure, graph));
        let division = match self.scatters && groups.len() > 1 {
            true => demand.cut(scatter(structure, graph, groups.len()).concat()),
            false => best_division(graph, tiles.as_ref(), has_graph(structure), &demand),
        };
        for (group, run) in groups.iter().zip(division.runs()) {
            let mut run = run.to_vec();
            run.sort_unstable();
            let partitions = run.iter().map(|&vertex| graph.partitions[vertex]);
            if let [(to, _)] = group[..] {
                plan.moves.extend(partitions.map(|partition| Move { partition, to }));
                continue;
            }
            let weights = Vec::from_iter(run.iter().map(|&vertex| weights[vertex]));
            let ranks = Vec::from_iter(group.iter().map(|&claim| vec![claim]));
            self.place(&Graph::new(structure, partitions.collect()), &weights, &ranks, plan);
        }
    }
}

/// Divides the vertices of `graph` into `ranks` groups, each of which has an even sample of every
/// region. Their sizes are only about equal.
fn scatter(structure: &Structure, graph: &Graph, ranks: usize) -> Vec<Vec<usize>> {
    let mut groups = vec![Vec::new(); ranks];
    if let Some(tiles) = tiles(structure, graph) {
        (0..).zip(tiles.lattice(ranks)).for_each(|(vertex, owner)| groups[owner].push(vertex));
        return groups;
    }
    // Each small, compact block has one vertex for each rank.
    let sizes = (0..graph.len()).step_by(ranks).map(|at| ranks.min(graph.len() - at) as u64);
    let weights = vec![1; graph.len()];
    let demand = Demand::new(&weights, &Vec::from_iter(sizes));
    for block in best_division(graph, None, true, &demand).runs() {
        block.iter().enumerate().for_each(|(at, &vertex)| groups[at % ranks].push(vertex));
    }
    groups
}

fn tiles(structure: &Structure, graph: &Graph) -> Option<Tiles> {
    structure.schema().topologies.iter().find_map(|topology| match topology {
        Topology::Grid(grid) => Some(Tiles::new(grid, &graph.partitions)),
        Topology::Graph => None,
    })
}

fn has_graph(structure: &Structure) -> bool {
    structure.schema().topologies.contains(&Topology::Graph)
}

/// Of the divisions that are worth trying, the one that needs the least traffic.
fn best_division(graph: &Graph, tiles: Option<&Tiles>, bisect: bool, demand: &Demand) -> Division {
    let mut divisions = vec![demand.cut((0..graph.len()).collect())];
    if let Some(tiles) = tiles {
        let strips = tiles.strip_widths(demand.ranks()).map(|widths| tiles.strips(&widths));
        divisions.extend(strips.map(|order| demand.cut(order)));
        divisions.push(tiles.bisection(demand));
    }
    divisions.extend(bisect.then(|| bisect::divide(graph, demand)));
    let best = divisions.into_iter().min_by_key(|division| traffic(graph, division));
    best.expect("the order of ids is always tried")
}

/// Cut links, plus pairs of ranks that exchange anything: each costs CPU at every stage.
fn traffic(graph: &Graph, division: &Division) -> usize {
    let runs = || division.runs().enumerate();
    let mut owners = vec![0; graph.len()];
    runs().for_each(|(owner, run)| run.iter().for_each(|&vertex| owners[vertex] = owner));
    let mut last_seen_by = vec![usize::MAX; division.runs().len()];
    let mut total = 0;
    for (owner, run) in runs() {
        let peers = run.iter().flat_map(|&v| graph.neighbours(v)).map(|v| owners[v]);
        for peer in peers.filter(|&peer| peer != owner) {
            total += 1 + usize::from(std::mem::replace(&mut last_seen_by[peer], owner) != owner);
        }
    }
    total
}
