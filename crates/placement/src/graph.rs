//! Who is linked to whom, over all topologies.

use stencil_model::{PartitionId, Structure, Topology, TopologyId};

/// The other end of each link of `partition` that placement heeds. A neighbour comes once for each link.
pub fn neighbours(
    structure: &Structure,
    partition: PartitionId,
) -> impl Iterator<Item = PartitionId> {
    let is_heeded = |id: &TopologyId| *structure.schema().topology(*id) != Topology::Gather;
    linked(structure, partition, structure.topologies().filter(is_heeded))
}

/// The same for these topologies.
pub(crate) fn linked(
    structure: &Structure,
    partition: PartitionId,
    topologies: impl Iterator<Item = TopologyId>,
) -> impl Iterator<Item = PartitionId> {
    let links = topologies.flat_map(move |id| structure.links(partition, id));
    links.map(|link| link.neighbour).filter(move |&neighbour| neighbour != partition)
}

/// Like [`neighbours`], but cheaper for a caller that looks each one up anyway: it also visits land.
pub(crate) fn visit_nearby(
    structure: &Structure,
    partition: PartitionId,
    mut visit: impl FnMut(PartitionId),
) {
    let mut visit = |other| {
        if other != partition {
            visit(other)
        }
    };
    for id in structure.topologies() {
        match structure.schema().topology(id) {
            Topology::Grid(grid) if grid.contains(partition) => {
                grid.visit_neighbours(partition, |_, tile| visit(tile))
            }
            Topology::Gather => {}
            _ => structure.links(partition, id).iter().for_each(|link| visit(link.neighbour)),
        }
    }
}

/// The links among some partitions, which it numbers from zero as *vertices*.
#[derive(Clone)]
pub(crate) struct Graph {
    /// By vertex, in ascending order.
    pub partitions: Vec<PartitionId>,
    starts: Vec<usize>,
    ends: Vec<u32>,
}

impl Graph {
    /// The graph of `partitions`, which ascend. Links to any others are left out.
    pub fn new(structure: &Structure, partitions: Vec<PartitionId>) -> Self {
        let (mut starts, mut ends) = (vec![0], Vec::new());
        for &partition in &partitions {
            let vertex = |other| partitions.binary_search(&other).ok().map(|v| v as u32);
            visit_nearby(structure, partition, |other| ends.extend(vertex(other)));
            starts.push(ends.len());
        }
        Self { partitions, starts, ends }
    }

    /// The number of vertices.
    pub fn len(&self) -> usize {
        self.starts.len() - 1
    }

    /// The other end of each link of `vertex`.
    pub fn neighbours(&self, vertex: usize) -> impl ExactSizeIterator<Item = usize> {
        self.ends[self.starts[vertex]..self.starts[vertex + 1]].iter().map(|&end| end as usize)
    }
}
