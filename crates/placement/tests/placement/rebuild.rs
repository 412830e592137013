//! Any sequence of patches leaves the ranks with the shares that a rebuild would give them.

use std::collections::{BTreeMap, BTreeSet};

use proptest::collection::vec;
use proptest::prelude::*;
use stencil_model::*;
use stencil_placement::*;

const IDS: u32 = 48;

/// What each rank knows, from its patches alone.
#[derive(Debug, Default, PartialEq)]
struct Shares(BTreeMap<RankId, (BTreeMap<PartitionId, Routes>, Branch)>);

impl Shares {
    fn of(patches: Patches) -> Self {
        let mut shares = Self::default();
        shares.apply(patches);
        shares
    }

    fn apply(&mut self, patches: Patches) {
        let (mut sent, mut received) = (BTreeSet::new(), BTreeSet::new());
        for (rank, patch) in patches {
            let (share, branch) = self.0.entry(rank).or_default();
            for (partition, to) in patch.departures {
                assert!(share.remove(&partition).is_some());
                sent.extend(to.map(|to| (partition, rank, to)));
            }
            for Reroute { partition, neighbour, owner } in patch.reroutes {
                let Routes { links, owners, .. } = share.get_mut(&partition).unwrap();
                let routes = links.iter().flatten().zip(owners.iter_mut().flatten());
                routes.filter(|(l, _)| l.neighbour == neighbour).for_each(|(_, o)| *o = owner);
            }
            for (partition, routes) in patch.relinks {
                assert!(share.insert(partition, routes).is_some());
            }
            for Arrival { partition, from, routes } in patch.arrivals {
                assert!(share.insert(partition, routes).is_none());
                received.extend(from.map(|from| (partition, from, rank)));
            }
            *branch = patch.branch.unwrap_or(branch.clone());
        }
        assert_eq!(sent, received);
        self.0.retain(|_, (share, branch)| !share.is_empty() || *branch != Branch::Outside);
    }

    /// Everyone at or below `rank` in the tree.
    fn subtree(&self, rank: RankId, above: Option<RankId>) -> usize {
        let Branch::Inside { parent, children } = &self.0[&rank].1 else { panic!("outside") };
        assert_eq!(*parent, above);
        1 + children.iter().map(|&child| self.subtree(child, Some(rank))).sum::<usize>()
    }
}

#[derive(Default)]
struct World {
    structure: Structure,
    checkpoint: Structure,
    placement: Placement,
    shares: Shares,
    joined: u32,
}

impl World {
    fn fresh(&mut self, count: u32) -> Ranks {
        self.joined += count;
        let rank = |id| {
            (
                RankId(id),
                Capacity { cores: 1 + id % 3, memory_bytes: 0, machine: u64::from(id % 2) },
            )
        };
        (self.joined - count..self.joined).map(rank).collect()
    }

    fn follow(&mut self, change: Change) {
        self.structure.check_change(&change).unwrap();
        self.shares.apply(self.placement.follow(&mut self.structure, &change));
    }

    /// Toggles some partitions, and adds or removes edges among the others.
    fn edit(&self, toggled: BTreeSet<PartitionId>, dice: &[u32]) -> Edit {
        let after: Vec<_> = (self.structure.partitions() ^ &toggled).into_iter().collect();
        let (remove, add) = toggled.iter().partition(|p| self.structure.partitions().contains(p));
        let mut edit = Edit { remove, add, ..Edit::default() };
        let is_graph = |&t: &TopologyId| *self.structure.schema().topology(t) == Topology::Graph;
        for topology in self.structure.topologies().filter(is_graph).filter(|_| !after.is_empty()) {
            for pair in dice.windows(2) {
                let [from, to] = [0, 1].map(|end| after[pair[end] as usize % after.len()]);
                edit.add_edges.push(Edge { topology, from, to });
                let old = self.structure.links(to, topology).into_iter().take(1);
                edit.remove_edges.extend(old.map(|l| Edge { topology, from: l.neighbour, to }));
            }
        }
        edit
    }

    fn step(&mut self, kind: u8, dice: &[u32]) {
        let ranks: Vec<_> = self.placement.ranks().collect();
        let rank = |&die: &u32| ranks[die as usize % ranks.len()];
        let some_ranks: BTreeSet<_> = dice.iter().take(3).map(rank).collect();
        let ids: BTreeSet<_> = dice.iter().map(|die| PartitionId(die % IDS)).collect();
        let live: Vec<_> = (self.structure.partitions() & &ids).into_iter().collect();
        let fresh = self.fresh(dice[0] % 5);
        let planner = self.placement.planner(&self.structure, &|_| 0);
        let plan = match kind {
            0..=2 => return self.follow(Change::Edit(self.edit(ids, dice))),
            3 => return self.follow(Change::Set(ids)),
            4 => return self.follow(Change::Declare(Declaration::Topology(topology(dice[0])))),
            5 => return self.checkpoint = self.structure.clone(),
            6 => return self.roll_back(&some_ranks, &fresh),
            7 => planner.count(dice[0] % (self.structure.partitions().len() as u32 + 1)),
            8 => planner.named(&live, None),
            9 => planner.named(&live, Some(rank(&dice[0]))),
            10 => planner.drain(&some_ranks, &fresh),
            _ => planner.grow(&fresh),
        };
        if plan != Err(PlacementError::NoRanks) {
            let plan = Rearrangement { measured: dice[0].is_multiple_of(3), ..plan.unwrap() };
            self.shares.apply(self.placement.rearrange(&self.structure, &plan).unwrap());
        }
    }

    fn roll_back(&mut self, lost: &BTreeSet<RankId>, fresh: &Ranks) {
        match self.placement.restart(&self.checkpoint, lost, fresh) {
            Ok(all) => (self.structure, self.shares) = (self.checkpoint.clone(), Shares::of(all)),
            Err(error) => assert_eq!(error, PlacementError::NoRanks),
        }
    }
}

fn topology(die: u32) -> Topology {
    let tiles: &[u32] = match die % 5 {
        0 => &[6, 8],
        1 => &[1, 2, 20],
        2 => &[3, 4, 4],
        _ => return Topology::Graph,
    };
    let periodic = vec![die & 8 == 0; tiles.len()];
    Topology::Grid(Grid { periodic, corners: die & 16 == 0, ..Grid::new(tiles) })
}

proptest! {
    #[test]
    fn patches_equal_a_rebuild(
        workers in 1..40u32,
        first_topology: u32,
        steps in vec((0..12u8, vec(any::<u32>(), 1..40)), 1..30),
    ) {
        let mut world = World::default();
        let fresh = world.fresh(workers);
        world.roll_back(&BTreeSet::new(), &fresh);
        world.step(4, &[first_topology]);
        for (kind, dice) in steps {
            world.step(kind, &dice);
            let World { placement, structure, shares, .. } = &world;
            prop_assert_eq!(shares, &Shares::of(placement.shares(structure)));
            let held = shares.0.values().map(|(share, _)| share.len()).sum::<usize>();
            prop_assert_eq!(held, structure.partitions().len());
            prop_assert_eq!(shares.subtree(placement.root().unwrap(), None), shares.0.len());
        }
        let bytes = postcard::to_stdvec(&world.placement).unwrap();
        prop_assert_eq!(postcard::from_bytes::<Placement>(&bytes).unwrap(), world.placement);
    }
}
