//! A job's partitions and the links between them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Declaration, Link, PartitionId, Schema, Side, Topology, TopologyId};

/// A change to a job's [`Structure`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Adds to the schema.
    Declare(Declaration),
    /// Declares the next set. It is a set of ids: one counts whenever it is a partition of the job.
    Set(BTreeSet<PartitionId>),
    /// Adds and removes partitions and edges.
    Edit(Edit),
    /// Says what partitions are expected to cost. This guides first placement, and nothing else.
    CostHints(Vec<(PartitionId, CostHint)>),
}

/// A partition's expected work in an iteration, in any unit that is the same throughout the job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CostHint {
    f64_bits: u64,
}

impl CostHint {
    /// The largest valid hint. Sums of hints stay finite.
    pub const MAX: f64 = 1e100;

    /// Wraps `cost`. [`Structure::check_change`] refuses one that is negative, too large or NaN.
    pub fn new(cost: f64) -> Self {
        Self { f64_bits: cost.to_bits() }
    }

    /// The cost.
    pub fn get(self) -> f64 {
        f64::from_bits(self.f64_bits)
    }
}

impl Change {
    /// Whether it declares a kernel, a subset or labels, or adds or drops shipped code. Those touch no
    /// data, and drivers make them when they come to need them.
    pub fn is_on_demand(&self) -> bool {
        use Declaration::{Code, Discard, Kernel, Labels};
        matches!(self, Self::Declare(Code(_) | Kernel(_) | Discard(_) | Labels(..)) | Self::Set(_))
    }
}

/// An edge of a graph: `to` reads from `from`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Edge {
    /// The graph.
    pub topology: TopologyId,
    /// The partition that is read.
    pub from: PartitionId,
    /// The reader.
    pub to: PartitionId,
}

/// A change of graph. Its parts apply in the order listed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edit {
    /// Edges to drop, if they exist.
    pub remove_edges: Vec<Edge>,
    /// Partitions to drop, with their data and edges.
    pub remove: Vec<PartitionId>,
    /// New partitions, whose fields start as declared. None may also be in `remove`.
    pub add: Vec<PartitionId>,
    /// Edges to add, unless they exist.
    pub add_edges: Vec<Edge>,
}

/// The links of so many consecutive partitions share a page.
const PAGE_IDS: u32 = 256;

/// A link's owner, topology and neighbour.
type LinkKey = (PartitionId, TopologyId, PartitionId);

/// Everything about a job but its data. A change costs time in proportion to its own size. A clone
/// shares what grows with the job, so that an edit of edges copies only the pages that it touches.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Structure {
    schema: Schema,
    partitions: Arc<BTreeSet<PartitionId>>,
    sets: Vec<Arc<BTreeSet<PartitionId>>>,
    /// The links of graphs, in pages of which none is empty. Those of grids are worked out.
    graph_links: BTreeMap<u32, Arc<BTreeMap<LinkKey, Link>>>,
    graph_link_count: usize,
    cost_hints: Arc<BTreeMap<PartitionId, CostHint>>,
}

impl Structure {
    /// What has been declared.
    pub fn schema(&self) -> &Schema {
        &self.schema
    }

    /// The partitions now in the job.
    pub fn partitions(&self) -> &BTreeSet<PartitionId> {
        &self.partitions
    }

    /// The edges of every graph.
    pub fn edges(&self) -> impl Iterator<Item = Edge> {
        let sent =
            self.graph_links.values().flat_map(|page| page.iter()).filter(|(_, link)| link.sends);
        sent.map(|(&(from, topology, to), _)| Edge { topology, from, to })
    }

    /// How many links the graphs have. An edge has one at each end, which the opposite edge shares.
    pub(crate) fn graph_link_count(&self) -> usize {
        self.graph_link_count
    }

    /// The declared sets, by [`SetId`](crate::SetId).
    pub fn sets(&self) -> &[Arc<BTreeSet<PartitionId>>] {
        &self.sets
    }

    /// What the driver expects `partition` to cost, if it has said.
    pub fn cost_hint(&self, partition: PartitionId) -> Option<f64> {
        self.cost_hints.get(&partition).map(|hint| hint.get())
    }

    /// The id of every topology.
    pub fn topologies(&self) -> impl Iterator<Item = TopologyId> + use<> {
        (0..self.schema.topologies.len() as u32).map(TopologyId)
    }

    /// The links of `partition` in `topology`, in key order.
    pub fn links(&self, partition: PartitionId, topology: TopologyId) -> Vec<Link> {
        self.links_among(partition, topology, |tile| self.partitions.contains(&tile))
    }

    /// [`Self::links`], for a caller that has its own way to tell whether a tile is a partition.
    pub fn links_among(
        &self,
        partition: PartitionId,
        topology: TopologyId,
        exists: impl Fn(PartitionId) -> bool,
    ) -> Vec<Link> {
        match self.schema.topology(topology) {
            Topology::Grid(grid) => grid.links(partition, exists),
            Topology::Indexed(lists) => lists.links(partition, exists),
            Topology::Graph | Topology::Gather => {
                let key = |neighbour| (partition, topology, PartitionId(neighbour));
                let Some(page) = self.graph_links.get(&(partition.0 / PAGE_IDS)) else {
                    return Vec::new();
                };
                page.range(key(0)..=key(u32::MAX)).map(|(_, link)| *link).collect()
            }
        }
    }

    /// Makes a change that has passed [`Structure::check_change`].
    pub fn apply(&mut self, change: &Change) {
        match change {
            Change::Declare(declaration) => self.schema.declare(declaration.clone()),
            Change::Set(partitions) => self.sets.push(Arc::new(partitions.clone())),
            Change::CostHints(hints) => {
                Arc::make_mut(&mut self.cost_hints).extend(hints.iter().copied())
            }
            Change::Edit(edit) => {
                edit.remove_edges.iter().for_each(|&edge| self.set_edge(edge, false));
                edit.remove.iter().for_each(|&partition| self.remove(partition));
                if !edit.add.is_empty() {
                    Arc::make_mut(&mut self.partitions).extend(&edit.add);
                }
                edit.add_edges.iter().for_each(|&edge| self.set_edge(edge, true));
            }
        }
    }

    /// Replaces what it has declared [on demand](Change::is_on_demand) by what `other` has.
    pub fn adopt_on_demand(&mut self, other: &Self) {
        self.schema.code.clone_from(&other.schema.code);
        self.schema.kernels.clone_from(&other.schema.kernels);
        self.schema.labels.clone_from(&other.schema.labels);
        self.sets.clone_from(&other.sets);
    }

    /// The changes [on demand](Change::is_on_demand) that it has had since it was like `earlier`.
    pub fn on_demand_since(&self, earlier: &Self) -> Vec<Change> {
        let (ours, theirs) = (&self.schema, &earlier.schema);
        let is_gone = |hash: &_| !ours.code.contains_key(hash);
        let gone: Vec<_> = theirs.code.keys().copied().filter(is_gone).collect();
        let code = ours.code.iter().filter(|(hash, _)| !theirs.code.contains_key(hash));
        let labels = ours.labels.iter().filter(|&(field, it)| theirs.labels.get(field) != Some(it));
        let declarations = ((!gone.is_empty()).then_some(Declaration::Discard(gone)).into_iter())
            .chain(code.map(|(_, code)| Declaration::Code(code.clone())))
            .chain(labels.map(|(field, it)| Declaration::Labels(field.clone(), it.clone())))
            .chain(ours.kernels[theirs.kernels.len()..].iter().cloned().map(Declaration::Kernel));
        let sets =
            self.sets[earlier.sets.len()..].iter().map(|set| Change::Set(BTreeSet::clone(set)));
        declarations.map(Change::Declare).chain(sets).collect()
    }

    /// Changes that make this structure from an empty one, other than [those on demand](Self::on_demand_since).
    pub fn changes(&self) -> impl Iterator<Item = Change> + use<> {
        let Schema { fields, topologies, .. } = self.schema.clone();
        let declarations = (topologies.into_iter().map(Declaration::Topology))
            .chain(fields.into_iter().map(Declaration::Field));
        let (add, add_edges) = (self.partitions.iter().copied().collect(), self.edges().collect());
        let edit = Change::Edit(Edit { add, add_edges, ..Edit::default() });
        let hints = Change::CostHints(self.cost_hints.iter().map(|(&id, &it)| (id, it)).collect());
        declarations.map(Change::Declare).chain([edit, hints])
    }

    fn remove(&mut self, partition: PartitionId) {
        for topology in self.topologies() {
            if matches!(self.schema.topology(topology), Topology::Grid(_) | Topology::Indexed(_)) {
                continue;
            }
            for Link { neighbour, .. } in self.links(partition, topology) {
                for (from, to) in [(partition, neighbour), (neighbour, partition)] {
                    self.set_edge(Edge { topology, from, to }, false);
                }
            }
        }
        Arc::make_mut(&mut self.partitions).remove(&partition);
    }

    fn set_edge(&mut self, Edge { topology, from, to }: Edge, present: bool) {
        self.update_link((from, topology, to), |link| link.sends = present);
        self.update_link((to, topology, from), |link| link.receives = present);
    }

    fn update_link(&mut self, key: LinkKey, f: impl Fn(&mut Link)) {
        let idle = Link { side: Side(0), neighbour: key.2, sends: false, receives: false };
        let number = key.0.0 / PAGE_IDS;
        let page = Arc::make_mut(self.graph_links.entry(number).or_default());
        self.graph_link_count -= page.len();
        let link = page.entry(key).or_insert(idle);
        f(link);
        if *link == idle {
            page.remove(&key);
        }
        self.graph_link_count += page.len();
        if page.is_empty() {
            self.graph_links.remove(&number);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn its_changes_make_it_again_after_any_edits() {
        let edge = |(from, to)| Edge {
            topology: TopologyId(0),
            from: PartitionId(from),
            to: PartitionId(to),
        };
        let add_edges = [(0, 1), (1, 0), (1, 1), (1, 2), (3, 2), (0, 3)].map(edge).into();
        let mut structure = Structure::default();
        for change in [
            Change::Declare(Declaration::Topology(Topology::Graph)),
            Change::Declare(Declaration::Code("code".into())),
            Change::Edit(Edit {
                add: (0..4).map(PartitionId).collect(),
                add_edges,
                ..Edit::default()
            }),
            Change::Set([PartitionId(2)].into()),
            Change::Edit(Edit {
                remove: vec![PartitionId(2)],
                remove_edges: vec![edge((0, 1))],
                ..Edit::default()
            }),
        ] {
            structure.check_change(&change).unwrap();
            structure.apply(&change);
            let mut rebuilt = Structure::default();
            for change in structure.changes().chain(structure.on_demand_since(&rebuilt)) {
                rebuilt.check_change(&change).unwrap();
                rebuilt.apply(&change);
            }
            assert_eq!(rebuilt, structure);
        }
    }

    #[test]
    fn an_edit_of_a_clone_copies_only_the_links_near_it() {
        let count = 100 * PAGE_IDS;
        let edge = |from, step| Edge {
            topology: TopologyId(0),
            from: PartitionId(from),
            to: PartitionId((from + step) % count),
        };
        let mut first = Structure::default();
        first.apply(&Change::Declare(Declaration::Topology(Topology::Graph)));
        let (add, add_edges) = (0..count).map(|id| (PartitionId(id), edge(id, 1))).unzip();
        first.apply(&Change::Edit(Edit { add, add_edges, ..Edit::default() }));
        let (mut second, edges) = (first.clone(), vec![edge(0, count / 2)]);
        second.apply(&Change::Edit(Edit { add_edges: edges.clone(), ..Edit::default() }));
        let pages = first.graph_links.values().zip(second.graph_links.values());
        assert_eq!(pages.filter(|(a, b)| !Arc::ptr_eq(a, b)).count(), 2);
        assert!(std::ptr::eq(first.partitions(), second.partitions()));
        assert_eq!(second.graph_link_count(), 2 * count as usize + 2);
        second.apply(&Change::Edit(Edit { remove_edges: edges, ..Edit::default() }));
        assert_eq!(first, second);
    }
}
