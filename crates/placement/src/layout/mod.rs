//! Places a whole job. Each method puts the partitions in an order, which is cut into one run for
//! each rank. They are all cheap, so all are tried, and the one that needs the least traffic wins.

mod bisect;
mod curves;
mod division;
mod estimates;

use std::collections::{BTreeMap, BTreeSet};

use stencil_model::{Structure, Topology};

use self::curves::Tiles;
use self::division::{Demand, Division};
pub use self::estimates::{SCATTER_PARTITIONS_MIN, is_worth_scattering};
use crate::graph::Graph;
use crate::{Move, Ranks, Rearrangement};

/// Places every partition of `structure`, wherever it is now. Each rank gets a part of the estimated
/// work of each component, in proportion to its cores: a compact region, or if it `scatters` an even
/// sample of every region. The plan is `measured` if partitions differ in weight.
///
/// Costs O(job × log job).
pub fn lay_out(structure: &Structure, ranks: &Ranks, scatters: bool) -> Rearrangement {
    // A halo that stays on its machine costs a fraction of one that leaves it, so compact regions are
    // cut for machines first, and each of those for its machine's ranks.
    let (mut numbers, mut machines) = (BTreeMap::new(), Vec::<Ranks>::new());
    for (&rank, &capacity) in ranks {
        let number =
            *numbers.entry((!scatters).then_some(capacity.machine)).or_insert(machines.len());
        machines.resize(machines.len().max(number + 1), Ranks::new());
        machines[number].insert(rank, capacity);
    }
    let mut plan = Rearrangement::default();
    for component in estimates::components(structure, ranks.len()) {
        let graph = Graph::new(structure, component);
        let weights = estimates::weights(structure, &graph);
        plan.measured |= weights.is_some();
        let weights = weights.unwrap_or_else(|| vec![1; graph.len()]);
        plan.moves.extend(divide(structure, &graph, &weights, &machines, scatters));
    }
    plan
}

/// Divides `graph` among `groups` of ranks, and each group's part among its ranks.
fn divide(
    structure: &Structure,
    graph: &Graph,
    weights: &[u64],
    groups: &[Ranks],
    scatters: bool,
) -> Vec<Move> {
    let cores = |group: &Ranks| group.values().map(|capacity| capacity.weight()).sum();
    let demand = Demand::new(weights, &Vec::from_iter(groups.iter().map(cores)));
    let division = match scatters && groups.len() > 1 {
        true => demand.cut(scatter(structure, graph, groups.len()).concat()),
        false => {
            best_division(graph, tiles(structure, graph).as_ref(), has_graph(structure), &demand)
        }
    };
    let mut moves = Vec::new();
    for (group, run) in groups.iter().zip(division.runs()) {
        let run = BTreeSet::from_iter(run);
        let partitions = run.iter().map(|&&vertex| graph.partitions[vertex]);
        if let [&to] = Vec::from_iter(group.keys())[..] {
            moves.extend(partitions.map(|partition| Move { partition, to }));
        } else {
            let part = Graph::new(structure, partitions.collect());
            let weights = Vec::from_iter(run.iter().map(|&&vertex| weights[vertex]));
            let ranks = Vec::from_iter(group.iter().map(|(&id, &it)| Ranks::from([(id, it)])));
            moves.extend(divide(structure, &part, &weights, &ranks, scatters));
        }
    }
    moves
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
        Topology::Graph | Topology::Gather => None,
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
