//! Gives each partition a home core, so that most of its neighbours share its cache.

use rustc_hash::FxHashMap;
use stencil_model::{Grid, PartitionId, Schema, Topology};

type Located = ([u32; Grid::AXES_MAX], PartitionId);

pub struct Homes {
    cores: FxHashMap<PartitionId, usize>,
    /// How many partitions each core has.
    counts: Vec<usize>,
}

impl Homes {
    pub fn new(cores: usize) -> Self {
        Self { cores: FxHashMap::default(), counts: vec![0; cores] }
    }

    pub fn of(&self, id: PartitionId) -> usize {
        self.cores[&id]
    }

    pub fn has(&self, id: PartitionId) -> bool {
        self.cores.contains_key(&id)
    }

    /// Shares out those of `arrivals` that have no home among the cores that have fewest. Each core
    /// gets a compact block of the job's first grid, or else consecutive partitions.
    pub fn add(&mut self, arrivals: impl Iterator<Item = PartitionId>, schema: &Schema) {
        let locate = |id| match schema.topologies.first() {
            Some(Topology::Grid(grid)) => (grid.coordinates(id), id),
            _ => (Default::default(), id),
        };
        let mut new =
            Vec::from_iter(arrivals.filter(|id| !self.cores.contains_key(id)).map(locate));
        let mut shares = Vec::from_iter((0..self.counts.len()).map(|core| (core, 0)));
        for _ in &new {
            let emptiest = shares.iter_mut().min_by_key(|(core, _)| self.counts[*core]);
            let (core, share) = emptiest.expect("a worker has a core");
            self.counts[*core] += 1;
            *share += 1;
        }
        self.bisect(&mut new, &shares);
    }

    pub fn remove(&mut self, id: PartitionId) {
        self.cores.remove(&id).into_iter().for_each(|core| self.counts[core] -= 1);
    }

    /// Gives each core its share of `partitions`, by cutting them across their longest axis.
    fn bisect(&mut self, partitions: &mut [Located], shares: &[(usize, usize)]) {
        if let [(core, _)] = *shares {
            return self.cores.extend(partitions.iter().map(|&(_, id)| (id, core)));
        }
        let extent = |&axis: &usize| {
            let along = partitions.iter().map(|(at, _)| at[axis]);
            along.clone().max().unwrap_or(0) - along.min().unwrap_or(0)
        };
        let axis = (0..Grid::AXES_MAX).max_by_key(extent).unwrap_or(0);
        partitions.sort_unstable_by_key(|&(at, id)| (at[axis], id));
        let (first, second) = shares.split_at(shares.len() / 2);
        let (lower, upper) = partitions.split_at_mut(first.iter().map(|&(_, share)| share).sum());
        self.bisect(lower, first);
        self.bisect(upper, second);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cores_get_equal_blocks_and_a_newcomer_fills_a_gap() {
        let topologies = vec![Topology::Grid(Grid::new(&[8, 8]))];
        let (schema, mut homes) = (Schema { topologies, ..Schema::default() }, Homes::new(4));
        homes.add((0..63).map(PartitionId), &schema);
        let home = |homes: &Homes, id| homes.of(PartitionId(id));
        assert_eq!(homes.counts, [16, 16, 16, 15]);
        assert!((0..63).all(|id| home(&homes, id) == home(&homes, id / 32 * 32 + id % 8 / 4 * 4)));
        (0..2).for_each(|id| homes.remove(PartitionId(id)));
        homes.add([PartitionId(63)].into_iter(), &schema);
        assert_eq!(home(&homes, 63), home(&homes, 2));
    }
}
