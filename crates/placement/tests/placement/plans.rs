//! Plans keep the balance, refusals change nothing, and patches cost what changed.

use std::collections::BTreeSet;

use stencil_model::*;
use stencil_placement::PlacementError::*;
use stencil_placement::*;

use crate::jobs::{Job, ranks};

fn ids<const N: usize>(ids: [u32; N]) -> BTreeSet<RankId> {
    ids.map(RankId).into()
}

#[test]
fn an_unsound_plan_is_refused_and_changes_nothing() {
    let mut job = Job::grid(&[2, 2], 2);
    let before = job.placement.clone();
    let mut refusal = |moves: &[(u32, u32)], join, leave| {
        let to_move = |&(p, to): &_| Move { partition: PartitionId(p), to: RankId(to) };
        let moves = moves.iter().map(to_move).collect();
        let plan = Rearrangement { moves, join: ranks(join), leave, ..Rearrangement::default() };
        job.placement.rearrange(&job.structure, &plan).unwrap_err()
    };
    assert_eq!(refusal(&[(0, 1), (9, 1)], 5..6, ids([])), UnknownPartition(PartitionId(9)));
    assert_eq!(refusal(&[(0, 7)], 0..0, ids([])), UnknownRank(RankId(7)));
    assert_eq!(refusal(&[(0, 1)], 0..0, ids([1])), UnknownRank(RankId(1)));
    assert_eq!(refusal(&[(0, 1), (0, 0)], 0..0, ids([])), MovedTwice(PartitionId(0)));
    assert_eq!(refusal(&[(0, 1)], 0..0, ids([0])), NotEmpty(RankId(0), PartitionId(1)));
    assert_eq!(refusal(&[], 1..2, ids([])), AlreadyRank(RankId(1)));
    assert_eq!(refusal(&[], 0..0, ids([0, 1])), NoRanks);
    assert_eq!(job.placement, before);
    assert_eq!(job.planner().count(5), Err(TooMany { asked: 5, partitions: 4 }));
}

#[test]
fn plans_respect_memory() {
    let job = Job::grid(&[3, 4], 3);
    let planner =
        job.placement.planner(&job.structure, &|rank| [400, 950, 400][rank.index()] << 23);
    let first = *job.placement.partitions(RankId(0)).first().unwrap();
    let refusal = OutOfMemory { rank: RankId(1), needed: 1050 << 23, limit: 1000 << 23 };
    assert_eq!(planner.named(&[first], Some(RankId(1))), Err(refusal));
    assert_eq!(planner.named(&[first], None).unwrap().moves[0].to, RankId(2));
    let drain = planner.drain(&ids([0]), &ranks(0..0)).unwrap();
    assert!(drain.moves.iter().all(|m| m.to == RankId(2)));
    assert!(matches!(planner.drain(&ids([0, 2]), &ranks(0..0)), Err(NoRoom(_))));
}

#[test]
fn emptied_ranks_relay_no_reductions_and_adopt_nothing() {
    let mut job = Job::grid(&[20, 20], 40);
    // The root, one of its inner children, and the last leaf.
    let emptied = ids([0, 1, 39]);
    let moves = job.planner().drain(&emptied, &ranks(0..0)).unwrap().moves;
    job.apply(&Rearrangement { moves, measured: true, ..Rearrangement::default() });
    let check = |job: &Job| {
        let shares = job.placement.shares(&job.structure);
        for rank in &emptied {
            let SharePatch { arrivals, branch, .. } = &shares[rank];
            let is_leaf =
                matches!(branch, Some(Branch::Inside { children, .. }) if children.is_empty());
            assert!(arrivals.is_empty() && is_leaf, "{rank} is at {branch:?} with {arrivals:?}");
        }
    };
    check(&job);
    let root = job.placement.root().unwrap();
    job.placement.restart(&job.structure, &[root].into(), &ranks(0..0)).unwrap();
    check(&job);
    let plan = job.planner().drain(&ids([2]), &ranks(0..0)).unwrap();
    job.apply(&plan);
    check(&job);
}

#[test]
fn a_thousand_shuffles_keep_the_balance_and_the_borders() {
    let mut job = Job::grid(&[20, 16], 16);
    let cut = job.cut();
    for _ in 0..1000 {
        let plan = job.planner().count(4).unwrap();
        assert_eq!(job.apply(&plan).values().map(|p| p.arrivals.len()).sum::<usize>(), 4);
    }
    assert_eq!(job.counts(), (20, 20));
    assert!(job.cut() * 10 < cut * 14, "{cut} became {}", job.cut());
}

#[test]
fn a_drained_share_is_spread_evenly_or_inherited_whole() {
    let mut job = Job::grid(&[20, 16], 16);
    let share = job.placement.partitions(RankId(5)).clone();
    job.apply(&job.planner().drain(&ids([5]), &ranks(20..21)).unwrap());
    assert_eq!(job.placement.partitions(RankId(20)), &share);
    job.apply(&job.planner().drain(&ids([20]), &ranks(0..0)).unwrap());
    assert_eq!(job.counts(), (21, 22));
}

#[test]
fn newcomers_relieve_the_fullest_and_get_compact_shares() {
    let mut job = Job::grid(&[20, 16], 8);
    job.apply(&job.planner().grow(&ranks(8..16)).unwrap());
    assert_eq!(job.counts(), (20, 20));
    let mut job = Job::grid(&[60, 60], 180);
    job.apply(&job.planner().grow(&ranks(180..181)).unwrap());
    assert_eq!(job.placement.partitions(RankId(180)).len(), 19);
    assert!(job.border(RankId(180)) <= 36, "{}", job.border(RankId(180)));
}

#[test]
fn a_restart_moves_only_what_was_lost() {
    let mut job = Job::grid(&[20, 16], 16);
    let before = job.placement.clone();
    job.placement.restart(&job.structure, &ids([3, 9]), &ranks(16..17)).unwrap();
    for rank in job.placement.ranks() {
        let replacement_of = if rank == RankId(16) { RankId(3) } else { rank };
        assert!(job.placement.partitions(rank).is_superset(before.partitions(replacement_of)));
    }
    assert_eq!(job.counts(), (21, 22));
}

#[test]
fn a_new_partition_joins_its_neighbours() {
    let mut job = Job::sea(&[21, 16], 16, |p| p.0 < 320);
    let edit = Edit { add: vec![PartitionId(330)], ..Edit::default() };
    job.placement.follow(&mut job.structure, &Change::Edit(edit));
    assert_eq!(job.placement.owner(PartitionId(330)), job.placement.owner(PartitionId(314)));
}

#[test]
fn patches_do_not_grow_with_the_job() {
    let costs = |tiles: &[u32], workers| {
        let mut job = Job::grid(tiles, workers);
        let looks = std::cell::Cell::new(0);
        let held = |_| {
            looks.set(looks.get() + 1);
            0
        };
        let mut costs = Vec::new();
        for request in 0..3 {
            let planner = job.placement.planner(&job.structure, &held);
            let plan = match request {
                0 => planner.count(60),
                1 => planner.drain(&ids([0, 40]), &ranks(0..0)),
                _ => planner.grow(&ranks(9000..9001)),
            };
            let patches = job.apply(&plan.unwrap());
            let bytes = postcard::to_stdvec(&patches).unwrap().len();
            costs.extend([looks.take() as usize, patches.len(), bytes]);
        }
        costs
    };
    let (small, large) = (costs(&[80, 75], 300), costs(&[240, 250], 3000));
    assert!(small.iter().zip(&large).all(|(s, l)| l * 2 < s * 3), "{small:?} became {large:?}");
}

/// A search from the start of the share for each move would take 45 billion steps here. So would one
/// from the first partition that has not moved, since the linked pair stays to the end.
#[test]
fn a_rank_joins_a_job_of_very_many_unlinked_partitions() {
    let pair = Edge { topology: TopologyId(0), from: PartitionId(0), to: PartitionId(1) };
    let add = (0..600_000).map(PartitionId).collect();
    let edit = Edit { add, add_edges: vec![pair], ..Edit::default() };
    let job = Job::new(&ranks(0..1), Some(Topology::Graph), edit);
    let plan = job.planner().grow(&ranks(1..2)).unwrap();
    assert!(plan.moves.iter().map(|it| it.partition.0).eq(2..300_002));
}
