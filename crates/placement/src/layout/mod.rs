//! First placement. Each method puts the partitions in an order, which is cut into one run for each
//! member. They are all cheap, so all are tried, and the one that needs the least traffic wins.

mod bisect;
mod curves;

use stencil_model::{Structure, Topology};

use crate::graph::Graph;
use crate::{Move, Placement};

/// Places every partition of `structure`, in proportion to the members' cores.
pub(crate) fn first(structure: &Structure, placement: &Placement) -> Vec<Move> {
    let graph = Graph::new(structure, structure.partitions().iter().copied().collect());
    let mut cores = 0;
    let ends = placement.members.values().map(|member| {
        cores += member.capacity.weight();
        (graph.len() as u64 * cores).div_ceil(placement.cores) as usize
    });
    let bounds: Vec<_> = [0].into_iter().chain(ends).collect();
    let best = orders(structure, &graph, &bounds)
        .into_iter()
        .min_by_key(|order| traffic(&graph, order, &bounds))
        .expect("the order of ids is always tried");
    let runs = placement.members().zip(bounds.windows(2));
    runs.flat_map(|(to, run)| best[run[0]..run[1]].iter().map(move |&vertex| (vertex, to)))
        .map(|(vertex, to)| Move { partition: graph.partitions[vertex], to })
        .collect()
}

/// Orders of the vertices that are worth trying. Run `i` is `bounds[i]..bounds[i + 1]`.
fn orders(structure: &Structure, graph: &Graph, bounds: &[usize]) -> Vec<Vec<usize>> {
    let topologies = &structure.schema().topologies;
    let mut orders = vec![(0..graph.len()).collect()];
    let grid = topologies.iter().find_map(|topology| match topology {
        Topology::Grid(grid) => Some(grid),
        Topology::Graph => None,
    });
    if let Some(grid) = grid {
        let tiles = curves::Tiles::new(grid, &graph.partitions);
        orders.extend(tiles.strip_widths(bounds.len() - 1).map(|widths| tiles.strips(&widths)));
        orders.push(tiles.bisection(bounds));
    }
    if topologies.contains(&Topology::Graph) {
        orders.push(bisect::order(graph, bounds));
    }
    orders
}

/// Cut links, plus pairs of members that exchange anything: each costs CPU at every stage.
fn traffic(graph: &Graph, order: &[usize], bounds: &[usize]) -> usize {
    let runs = || bounds.windows(2).map(|run| &order[run[0]..run[1]]).enumerate();
    let mut owners = vec![0; graph.len()];
    runs().for_each(|(owner, run)| run.iter().for_each(|&vertex| owners[vertex] = owner));
    let mut last_seen_by = vec![usize::MAX; bounds.len()];
    let mut total = 0;
    for (owner, run) in runs() {
        let peers = run.iter().flat_map(|&v| graph.neighbours(v)).map(|v| owners[v]);
        for peer in peers.filter(|&peer| peer != owner) {
            total += 1 + usize::from(std::mem::replace(&mut last_seen_by[peer], owner) != owner);
        }
    }
    total
}
