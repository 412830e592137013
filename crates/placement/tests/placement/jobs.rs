//! Jobs to place, and measures of a placement.

use std::collections::BTreeSet;
use std::ops::Range;

use stencil_model::*;
use stencil_placement::*;

pub struct Job {
    pub structure: Structure,
    pub placement: Placement,
}

pub fn ranks(ids: Range<u32>) -> Ranks {
    ids.map(|id| (RankId(id), Capacity { cores: 8, memory_bytes: 1000 << 23, machine: id.into() }))
        .collect()
}

impl Job {
    pub fn new(ranks: &Ranks, topology: Option<Topology>, edit: Edit) -> Self {
        let (mut structure, mut placement) = (Structure::default(), Placement::default());
        placement.restart(&structure, &BTreeSet::new(), ranks).unwrap();
        let declare = topology.map(|topology| Change::Declare(Declaration::Topology(topology)));
        for change in declare.into_iter().chain([Change::Edit(edit)]) {
            placement.follow(&mut structure, &change);
        }
        Self { structure, placement }
    }

    pub fn grid(tiles: &[u32], workers: u32) -> Self {
        Self::sea(tiles, workers, |_| true)
    }

    pub fn sea(tiles: &[u32], workers: u32, wet: impl Fn(&PartitionId) -> bool) -> Self {
        let grid = Grid::new(tiles);
        let add = (0..grid.count() as u32).map(PartitionId).filter(wet).collect();
        Self::new(&ranks(0..workers), Some(Topology::Grid(grid)), Edit { add, ..Edit::default() })
    }

    pub fn planner(&self) -> Planner<'_> {
        self.placement.planner(&self.structure, &|_| 0)
    }

    pub fn apply(&mut self, plan: &Rearrangement) -> Patches {
        self.placement.rearrange(&self.structure, plan).unwrap()
    }

    /// The fewest and the most partitions that a rank holds.
    pub fn counts(&self) -> (usize, usize) {
        let counts = || self.placement.ranks().map(|m| self.placement.partitions(m).len());
        (counts().min().unwrap(), counts().max().unwrap())
    }

    /// How many links lead from `rank` to others.
    pub fn border(&self, rank: RankId) -> usize {
        let partitions = self.placement.partitions(rank).iter();
        let links = partitions.flat_map(|&p| self.structure.links(p, TopologyId(0)));
        links.filter(|link| self.placement.owner(link.neighbour) != Some(rank)).count()
    }

    /// How many pairs of neighbours are on different ranks.
    pub fn cut(&self) -> usize {
        self.placement.ranks().map(|rank| self.border(rank)).sum::<usize>() / 2
    }
}
