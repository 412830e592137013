//! First placement. Each method puts the partitions in an order, which is cut into one run for each
//! member. They are all cheap, so all are tried, and the one that needs the least traffic wins.

mod bisect;
mod curves;
mod machines;

use stencil_model::{Structure, Topology};

use self::curves::Tiles;
use crate::graph::Graph;
use crate::{Move, Placement};

/// Places every partition of `structure`, in proportion to the members' cores.
pub(crate) fn first(structure: &Structure, placement: &Placement) -> Vec<Move> {
    let graph = Graph::new(structure, structure.partitions().iter().copied().collect());
    let topologies = &structure.schema().topologies;
    let tiles = topologies.iter().find_map(|topology| match topology {
        Topology::Grid(grid) => Some(Tiles::new(grid, &graph.partitions)),
        Topology::Graph => None,
    });
    let (members, machines) = machines::group(placement);
    let weights: Vec<_> = members.iter().map(|&id| placement.capacity(id).weight()).collect();
    let bounds = bounds(graph.len(), &weights);
    let order = best_order(&graph, tiles.as_ref(), topologies.contains(&Topology::Graph), &bounds);
    let mut runs: Vec<_> = bounds.windows(2).map(|run| &order[run[0]..run[1]]).collect();
    let are_alike = weights.iter().all(|&weight| weight == weights[0]);
    if are_alike && (2..members.len()).contains(&machines.len()) {
        let dealt = machines::arrange(&graph, tiles.as_ref(), &runs, &machines);
        runs = dealt.into_iter().map(|run| runs[run]).collect();
    }
    let runs = members.into_iter().zip(runs);
    runs.flat_map(|(to, run)| run.iter().map(move |&vertex| (vertex, to)))
        .map(|(vertex, to)| Move { partition: graph.partitions[vertex], to })
        .collect()
}

/// Cuts `len` vertices in proportion to `weights`. Run `i` is `bounds[i]..bounds[i + 1]`.
fn bounds(len: usize, weights: &[u64]) -> Vec<usize> {
    let (total, mut so_far) = (weights.iter().sum(), 0);
    let ends = weights.iter().map(|weight| {
        so_far += weight;
        (len as u64 * so_far).div_ceil(total) as usize
    });
    [0].into_iter().chain(ends).collect()
}

/// Of the orders of the vertices that are worth trying, the one that needs the least traffic.
fn best_order(graph: &Graph, tiles: Option<&Tiles>, bisect: bool, bounds: &[usize]) -> Vec<usize> {
    let mut orders = vec![(0..graph.len()).collect()];
    if let Some(tiles) = tiles {
        orders.extend(tiles.strip_widths(bounds.len() - 1).map(|widths| tiles.strips(&widths)));
        orders.push(tiles.bisection(bounds));
    }
    orders.extend(bisect.then(|| bisect::order(graph, bounds)));
    let best = orders.into_iter().min_by_key(|order| traffic(graph, order, bounds));
    best.expect("the order of ids is always tried")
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
