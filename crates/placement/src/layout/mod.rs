//! Compact placement. Each method puts the partitions in an order, which is cut into one run for
//! each rank. They are all cheap, so all are tried, and the one that needs the least traffic wins.

mod bisect;
mod curves;
mod division;
mod estimates;
mod machines;

use stencil_model::{PartitionId, Structure, Topology};

use self::curves::Tiles;
use self::division::{Demand, Division};
use crate::graph::Graph;
use crate::{Move, Placement, Rearrangement};

/// Places every partition of `structure`. Each rank gets a part of the estimated work of each
/// component, in proportion to its cores. The plan is `measured` if partitions differ in weight.
pub(crate) fn first(structure: &Structure, placement: &Placement, scatters: bool) -> Rearrangement {
    let mut plan = Rearrangement::default();
    for component in estimates::components(structure, placement.ranks().len()) {
        place(structure, component, placement, scatters, &mut plan);
    }
    plan
}

fn place(
    structure: &Structure,
    partitions: Vec<PartitionId>,
    placement: &Placement,
    scatters: bool,
    plan: &mut Rearrangement,
) {
    let graph = Graph::new(structure, partitions);
    let tiles = tiles(structure, &graph);
    let (ranks, machines) = machines::group(placement);
    let shares: Vec<_> = ranks.iter().map(|&id| placement.capacity(id).weight()).collect();
    let weights = estimates::weights(structure, &graph);
    plan.measured |= weights.is_some();
    let weights = weights.unwrap_or_else(|| vec![1; graph.len()]);
    let demand = Demand::new(&weights, &shares);
    let division = match scatters {
        true => demand.cut(scatter(structure, &graph, shares.len()).concat()),
        false => best_division(&graph, tiles.as_ref(), has_graph(structure), &demand),
    };
    let mut runs: Vec<_> = division.runs().collect();
    let are_alike = shares.iter().all(|&share| share == shares[0]);
    if !scatters && are_alike && (2..ranks.len()).contains(&machines.len()) {
        let dealt = machines::arrange(&graph, tiles.as_ref(), &runs, &machines);
        runs = dealt.into_iter().map(|run| runs[run]).collect();
    }
    for (to, run) in ranks.into_iter().zip(runs) {
        plan.moves.extend(run.iter().map(|&v| Move { partition: graph.partitions[v], to }));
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
