//! Exchanges by lists of indices.

use serde::{Deserialize, Serialize};

use crate::{Link, PartitionId, Side};

/// Which of its cells each partition sends to each other one. A pair with a list is linked.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexLists {
    /// By partition. Later partitions have no cells and no lists.
    parts: Vec<ListedPart>,
}

/// One partition's share of some [`IndexLists`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedPart {
    /// How many cells it owns.
    pub cells: u32,
    /// In ascending order. It may be among them itself.
    pub neighbours: Vec<ListedNeighbour>,
}

/// What a partition exchanges with one neighbour.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedNeighbour {
    /// The neighbour.
    pub id: PartitionId,
    /// The partition's own cells that the neighbour reads, in the order in which they are sent.
    pub sent: Vec<u32>,
    /// How many cells the neighbour sends.
    pub received: u32,
}

impl IndexLists {
    /// Takes how many `cells` each partition owns, and each list with its sender and its reader.
    /// Returns `None` if one of those is not among the partitions.
    pub fn new(
        cells: &[u32],
        lists: impl IntoIterator<Item = (PartitionId, PartitionId, Vec<u32>)>,
    ) -> Option<Self> {
        let part = |&cells| ListedPart { cells, neighbours: Vec::new() };
        let mut parts = Vec::from_iter(cells.iter().map(part));
        for (sender, reader, sent) in lists.into_iter().filter(|list| !list.2.is_empty()) {
            parts.get_mut(reader.index())?.entry(sender).received = sent.len() as u32;
            parts.get_mut(sender.index())?.entry(reader).sent = sent;
        }
        Some(Self { parts })
    }

    /// The share of each partition, from number zero on.
    pub fn parts(&self) -> &[ListedPart] {
        &self.parts
    }

    /// Lists for one task, in which `partition` stores as many cells, but owns only the first half.
    pub fn halved(&self, partition: PartitionId) -> Self {
        let mut parts = vec![ListedPart::default(); partition.index()];
        parts.extend(self.parts.get(partition.index()).cloned().map(|mut part| {
            let disowned = part.cells / 2;
            part.cells -= disowned;
            part.entry(partition).received += disowned;
            part
        }));
        Self { parts }
    }

    /// The cells of `sender` that `reader` gets.
    pub fn sent(&self, sender: PartitionId, reader: PartitionId) -> &[u32] {
        self.between(sender, reader).map_or(&[], |it| &it.sent)
    }

    /// The links of `partition` to those of its neighbours for which `exists` holds.
    pub fn links(&self, partition: PartitionId, exists: impl Fn(PartitionId) -> bool) -> Vec<Link> {
        let link = |it: &ListedNeighbour| Link {
            side: Side(0),
            neighbour: it.id,
            sends: !it.sent.is_empty(),
            receives: it.received > 0,
        };
        let neighbours =
            self.parts.get(partition.index()).into_iter().flat_map(|it| &it.neighbours);
        neighbours.filter(|it| exists(it.id)).map(link).collect()
    }

    /// How many links all partitions have.
    pub(crate) fn link_count(&self) -> u64 {
        self.parts.iter().map(|part| part.neighbours.len() as u64).sum()
    }

    /// Whether every index is that of a cell, and both ends of every link agree on it.
    pub(crate) fn is_sound(&self) -> bool {
        (0..).map(PartitionId).zip(&self.parts).all(|(id, part)| {
            let is_sound = |it: &ListedNeighbour| {
                it.sent.iter().all(|&cell| cell < part.cells)
                    && self
                        .between(it.id, id)
                        .is_some_and(|back| back.received as usize == it.sent.len())
            };
            part.neighbours.is_sorted_by(|a, b| a.id < b.id) && part.neighbours.iter().all(is_sound)
        })
    }

    fn between(&self, partition: PartitionId, neighbour: PartitionId) -> Option<&ListedNeighbour> {
        let neighbours = &self.parts.get(partition.index())?.neighbours;
        Some(&neighbours[neighbours.binary_search_by_key(&neighbour, |it| it.id).ok()?])
    }
}

impl ListedPart {
    fn entry(&mut self, id: PartitionId) -> &mut ListedNeighbour {
        let at = self.neighbours.binary_search_by_key(&id, |it| it.id).unwrap_or_else(|at| {
            self.neighbours.insert(at, ListedNeighbour { id, ..ListedNeighbour::default() });
            at
        });
        &mut self.neighbours[at]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lists(cells: &[u32], lists: &[(u32, u32, &[u32])]) -> Option<IndexLists> {
        let list = |it: &(_, _, &[u32])| (PartitionId(it.0), PartitionId(it.1), it.2.to_vec());
        IndexLists::new(cells, lists.iter().map(list))
    }

    #[test]
    fn both_ends_of_a_list_have_its_link() {
        let lists = lists(&[3, 2, 1], &[(1, 0, &[1]), (0, 0, &[2, 0]), (0, 2, &[])]).unwrap();
        let links = |id| {
            let links = lists.links(PartitionId(id), |_| true).into_iter();
            Vec::from_iter(links.map(|it| (it.neighbour.0, it.sends, it.receives)))
        };
        assert!(lists.is_sound());
        assert_eq!(links(0), [(0, true, true), (1, false, true)]);
        assert_eq!((links(1), links(2), links(3)), (vec![(0, true, false)], vec![], vec![]));
    }

    #[test]
    fn lists_name_only_cells_and_partitions_that_exist() {
        assert_eq!(lists(&[1], &[(0, 1, &[0])]), None);
        assert!(!lists(&[1, 1], &[(0, 1, &[1])]).unwrap().is_sound());
        let mut one_sided = lists(&[1, 1], &[(0, 1, &[0])]).unwrap();
        one_sided.parts[1].neighbours[0].received = 2;
        assert!(!one_sided.is_sound());
    }
}
