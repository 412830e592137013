//! First placement is even and compact.

use stencil_model::*;
use stencil_placement::*;

use crate::jobs::{Job, ranks};

#[test]
fn a_grid_that_divides_is_tiled() {
    let job = Job::grid(&[40, 30], 60);
    assert_eq!(job.counts(), (20, 20));
    assert_eq!(job.cut(), 9 * 30 + 5 * 40);
    assert_eq!(Job::grid(&[12, 12, 12], 27).cut(), 3 * 2 * 144);
    assert_eq!(Job::grid(&[8, 5], 2).cut(), 5);
}

#[test]
fn land_leaves_shares_even_and_compact() {
    let wet =
        |p: &PartitionId| (p.0 / 70).abs_diff(30).pow(2) + (p.0 % 70).abs_diff(25).pow(2) > 400;
    let job = Job::sea(&[61, 70], 151, wet);
    assert_eq!(job.counts(), (19, 20));
    assert!(job.cut() < 151 * 19 / 2, "{}", job.cut());
}

#[test]
fn a_mesh_with_scrambled_ids_is_cut_nearly_as_well_as_a_grid() {
    let id = |row: u32, column: u32| PartitionId((row * 40 + column) * 611 % 1601);
    let mut edit = Edit::default();
    for (row, column) in (0..1600).map(|tile| (tile / 40, tile % 40)) {
        let edge = |to| Edge { topology: TopologyId(0), from: id(row, column), to };
        edit.add.push(id(row, column));
        edit.add_edges.extend((row > 0).then(|| edge(id(row - 1, column))));
        edit.add_edges.extend((column > 0).then(|| edge(id(row, column - 1))));
    }
    let job = Job::new(&ranks(0..80), Some(Topology::Graph), edit);
    assert_eq!(job.counts(), (20, 20));
    assert!(job.cut() * 10 < Job::grid(&[40, 40], 80).cut() * 13, "{}", job.cut());
}

#[test]
fn without_a_topology_ids_are_dealt_in_runs_by_cores() {
    let mut workers = ranks(0..2);
    workers.insert(RankId(0), Capacity { cores: 2, memory_bytes: 0, machine: 0 });
    let edit = Edit { add: (0..10).map(PartitionId).collect(), ..Edit::default() };
    let job = Job::new(&workers, None, edit);
    assert_eq!(job.placement.partitions(RankId(0)), &[PartitionId(0), PartitionId(1)].into());
}

/// The most pairs of neighbouring workers that any one machine has with others, on a full grid.
fn worst_machine(tiles: &[u32], machines: u32, each: u32) -> usize {
    let mut workers = ranks(0..machines * each);
    // Ranks join in no useful order.
    workers.iter_mut().for_each(|(id, worker)| worker.machine = (id.0 % machines).into());
    let grid = Grid { periodic: vec![true; tiles.len()], ..Grid::new(tiles) };
    let edit = Edit { add: (0..grid.count() as u32).map(PartitionId).collect(), ..Edit::default() };
    let job = Job::new(&workers, Some(Topology::Grid(grid)), edit);
    assert!(job.counts().1 - job.counts().0 <= 1);
    let mut pairs = vec![std::collections::BTreeSet::new(); machines as usize];
    for &partition in job.structure.partitions() {
        for link in job.structure.links(partition, TopologyId(0)) {
            let [a, b] = [partition, link.neighbour].map(|p| job.placement.owner(p).unwrap().0);
            pairs[(a % machines) as usize].extend((a % machines != b % machines).then_some((a, b)));
        }
    }
    pairs.iter().map(|pairs| pairs.len()).max().unwrap()
}

#[test]
fn a_machine_of_many_workers_gets_a_compact_block() {
    assert_eq!(worst_machine(&[120, 200], 60, 20), 18);
    assert_eq!(worst_machine(&[40, 80], 8, 20), 18);
    assert_eq!(worst_machine(&[32, 50], 4, 20), 18);
    assert!(worst_machine(&[61, 70], 11, 19) <= 40);
    worst_machine(&[2, 3], 3, 4);
}

/// The first placement of a job that made these `changes` before it started.
fn started(workers: u32, changes: impl IntoIterator<Item = Change>) -> Job {
    let (mut structure, mut placement) = (Structure::default(), Placement::default());
    changes.into_iter().for_each(|change| structure.apply(&change));
    placement.restart(&structure, &Default::default(), &ranks(0..workers)).unwrap();
    Job { structure, placement }
}

fn declared(
    topology: Topology,
    count: u32,
    edges: impl IntoIterator<Item = (u32, u32)>,
) -> Vec<Change> {
    let edge = |(a, b)| Edge { topology: TopologyId(0), from: PartitionId(a), to: PartitionId(b) };
    let (add, add_edges) =
        ((0..count).map(PartitionId).collect(), edges.into_iter().map(edge).collect());
    let edit = Edit { add, add_edges, ..Edit::default() };
    vec![Change::Declare(Declaration::Topology(topology)), Change::Edit(edit)]
}

/// The highest total `cost` of a worker, over the mean.
fn peak(job: &Job, cost: impl Fn(u32) -> f64) -> f64 {
    let total = |rank| job.placement.partitions(rank).iter().map(|p| cost(p.0)).sum::<f64>();
    let totals: Vec<_> = job.placement.ranks().map(total).collect();
    totals.iter().copied().fold(0.0, f64::max) * totals.len() as f64 / totals.iter().sum::<f64>()
}

#[test]
fn hints_even_out_the_work_to_within_one_costly_partition() {
    let cost = |tile: u32| if tile % 40 < 12 && tile < 600 { 4.0 } else { 1.0 };
    let hints =
        Change::CostHints((0..1200).map(|p| (PartitionId(p), CostHint::new(cost(p)))).collect());
    let mesh = (0..1200)
        .flat_map(|p| [(p, p + 1), (p, p + 40)])
        .filter(|&(a, b)| b < 1200 && a % 40 <= b % 40);
    for shape in [
        declared(Topology::Grid(Grid::new(&[30, 40])), 1200, []),
        declared(Topology::Graph, 1200, mesh),
    ] {
        let plain = started(20, shape.clone());
        let hinted = started(20, shape.into_iter().chain([hints.clone()]));
        assert!(
            peak(&plain, cost) > 2.0 && peak(&hinted, cost) <= 1.0 + 4.0 / 87.0,
            "{}",
            peak(&hinted, cost)
        );
        assert!(hinted.cut() * 10 < plain.cut() * 13);
    }
}

#[test]
fn a_hub_leaves_its_worker_fewer_partitions() {
    let ring = (0..160).map(|p| (p, (p + 1) % 160));
    let job = started(8, declared(Topology::Graph, 160, ring.chain((2..50).map(|p| (0, 3 * p)))));
    let holder = job.placement.owner(PartitionId(0)).unwrap();
    assert!(job.placement.partitions(holder).len() < 15);
}

#[test]
fn every_worker_gets_a_share_of_each_component_but_small_subsets_change_nothing() {
    let grid = declared(Topology::Grid(Grid::new(&[16, 20])), 320, []);
    let with = |set: Vec<u32>| {
        started(
            8,
            grid.iter().cloned().chain([Change::Set(set.into_iter().map(PartitionId).collect())]),
        )
    };
    let coupled = with((0..80).collect());
    assert_eq!((peak(&coupled, |p| f64::from(p < 80)), coupled.counts()), (1.0, (40, 40)));
    let plain = started(8, grid.clone()).placement;
    assert_eq!(with((0..20).collect()).placement, plain);
    assert_eq!(with((0..320).filter(|p| (p + p / 20) % 2 == 0).collect()).placement, plain);
}

#[test]
fn a_scattered_job_gives_every_rank_a_sample_of_each_region_and_of_new_partitions() {
    let mut job = Job::grid(&[16, 16], 8);
    let compact = job.placement.clone();
    let [plan, reversal] = [true, false].map(|scatters| Rearrangement {
        scatters: Some(scatters),
        ..lay_out(&job.structure, &ranks(0..8), scatters)
    });
    job.apply(&plan);
    assert_eq!(job.counts(), (32, 32));
    let is_in_corner = |id: &&PartitionId| id.0 % 16 < 8 && id.0 / 16 < 8;
    for rank in job.placement.ranks() {
        assert_eq!(job.placement.partitions(rank).iter().filter(is_in_corner).count(), 8);
    }

    let mut grown = Job { structure: job.structure.clone(), placement: job.placement.clone() };
    let row = || (0..16).map(PartitionId).collect();
    for edit in [Edit { remove: row(), ..Edit::default() }, Edit { add: row(), ..Edit::default() }]
    {
        grown.placement.follow(&mut grown.structure, &Change::Edit(edit));
    }
    assert_eq!(grown.counts(), (32, 32));

    job.apply(&reversal);
    assert!(!job.placement.is_scattered());
    assert!(compact.ranks().all(|rank| compact.partitions(rank) == job.placement.partitions(rank)));
}
