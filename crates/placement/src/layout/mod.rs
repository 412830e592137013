//! Places a whole job. Each method puts the partitions in an order, which is cut into one run for
//! each rank. They are all cheap, so all are tried, and the one that needs the least traffic wins.

mod bisect;
mod curves;
mod division;
mod estimates;

use std::collections::{BTreeMap, BTreeSet};

use stencil_model::{PartitionId, Structure, Topology};

use self::curves::Tiles;
use self::division::{Demand, Division};
pub use self::estimates::{SCATTER_PARTITIONS_MIN, SCATTER_ROUND_TRIP_US_MAX, is_worth_scattering};
use crate::graph::Graph;
use crate::{Move, RankId, Ranks, Rearrangement};

/// Some ranks that are given one region together, each with its share of the work, in any unit.
type Group = Vec<(RankId, u64)>;

/// Measured costs are rounded to this many parts of their mean.
const COST_RESOLUTION: f64 = 1024.0;

/// Places every partition of `structure`, wherever it is now. Each rank gets a part of the estimated
/// work of each component, in proportion to its cores: a compact region, or if it `scatters` an even
/// sample of every region. The plan is `measured` if partitions differ in weight.
///
/// Costs O(job × log job).
pub fn lay_out(structure: &Structure, ranks: &Ranks, scatters: bool) -> Rearrangement {
    let groups = groups(ranks, scatters, |rank| ranks[&rank].weight());
    let mut plan = Rearrangement::default();
    for component in estimates::components(structure, ranks.len()) {
        let graph = Graph::new(structure, component);
        let weights = estimates::weights(structure, &graph);
        plan.measured |= weights.is_some();
        let weights = weights.unwrap_or_else(|| vec![1; graph.len()]);
        plan.moves.extend(divide(structure, &graph, &weights, &groups, scatters));
    }
    plan
}

/// Like [`lay_out`] with compact regions, but by each partition's measured `cost` and each rank's
/// `power`. Both are positive, and in any unit.
///
/// If the costly partitions lie together, each rank gets one region of them and one of the cheap ones.
/// A rank with only costly partitions would have too few to keep its cores busy, and one with only
/// cheap ones would hold twice its share of the bytes (`journal/placing-by-cost.md`).
pub fn lay_out_by_cost(
    structure: &Structure,
    ranks: &Ranks,
    cost: impl Fn(PartitionId) -> f64,
    power: impl Fn(RankId) -> f64,
) -> Vec<Move> {
    let all_power: f64 = ranks.keys().map(|&rank| power(rank)).sum();
    let mut moves = Vec::new();
    for component in estimates::components(structure, ranks.len()) {
        let mean = component.iter().map(|&it| cost(it)).sum::<f64>() / component.len() as f64;
        let weight = |&it: &PartitionId| (COST_RESOLUTION * cost(it) / mean).ceil() as u64;
        let layers = <[Vec<_>; 2]>::from(component.iter().partition(|&&it| cost(it) > mean));
        let is_layered =
            layers.iter().all(|it| estimates::is_component(structure, it, ranks.len()));
        // The cheap layer comes last, and makes up for what rounding gave each rank of the costly one.
        let mut owed = BTreeMap::from_iter(ranks.keys().map(|&rank| (rank, 0.0)));
        for layer in if is_layered { layers.into() } else { vec![component] } {
            let weights = Vec::from_iter(layer.iter().map(weight));
            let due = weights.iter().sum::<u64>() as f64 / all_power;
            owed.iter_mut().for_each(|(&rank, owed)| *owed += due * power(rank));
            let groups = groups(ranks, false, |rank| owed[&rank].max(1.0) as u64);
            for it in divide(structure, &Graph::new(structure, layer), &weights, &groups, false) {
                owed.entry(it.to).and_modify(|owed| *owed -= weight(&it.partition) as f64);
                moves.push(it);
            }
        }
    }
    moves
}

/// A halo that stays on its machine costs a fraction of one that leaves it, so compact regions are
/// cut for machines first, and each of those for its machine's ranks.
fn groups(ranks: &Ranks, scatters: bool, share: impl Fn(RankId) -> u64) -> Vec<Group> {
    let (mut numbers, mut groups) = (BTreeMap::new(), Vec::<Group>::new());
    for (&rank, capacity) in ranks {
        let number =
            *numbers.entry((!scatters).then_some(capacity.machine)).or_insert(groups.len());
        groups.resize(groups.len().max(number + 1), Group::new());
        groups[number].push((rank, share(rank)));
    }
    groups
}

/// Divides `graph` among `groups` of ranks, and each group's part among its ranks.
fn divide(
    structure: &Structure,
    graph: &Graph,
    weights: &[u64],
    groups: &[Group],
    scatters: bool,
) -> Vec<Move> {
    let share = |group: &Group| group.iter().map(|&(_, share)| share).sum();
    let demand = Demand::new(weights, &Vec::from_iter(groups.iter().map(share)));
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
        if let [(to, _)] = group[..] {
            moves.extend(partitions.map(|partition| Move { partition, to }));
        } else {
            let part = Graph::new(structure, partitions.collect());
            let weights = Vec::from_iter(run.iter().map(|&&vertex| weights[vertex]));
            let ranks = Vec::from_iter(group.iter().map(|&rank| vec![rank]));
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
        Topology::Graph | Topology::Gather | Topology::Indexed(_) => None,
    })
}

fn has_graph(structure: &Structure) -> bool {
    let is_graph = |it: &Topology| matches!(it, Topology::Graph | Topology::Indexed(_));
    structure.schema().topologies.iter().any(is_graph)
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
