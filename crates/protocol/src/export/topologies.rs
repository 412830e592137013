//! Tells which of a resumed script's topologies is which of its export's.
//!
//! Topologies have no names, and their ids shift whenever a script adds or drops one. So they are
//! known by what they are. What only the driver knows of that, it says in
//! [labels](stencil_model::Declaration::Labels), which a job's record does not compare.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stencil_model::messages::carrier_of;
use stencil_model::{
    AxisLabel, CodeHash, Layout, PartitionId, Schema, Structure, Topology, TopologyId,
};

const GRAPH: &str = "graph";
const SET_UP: &str = "edges";
const FOREIGN: &str = "foreign";

/// An exported grid, graph or set of index lists.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopologyDescription {
    /// Which of those it is. That of a grid also says which tiles are neighbours.
    pub kind: String,
    /// A digest of a graph's edges as the resumable loop began, if the driver said.
    pub set_up: Option<String>,
    /// The name and the type of each field that it splits, or whose messages it is said to carry.
    pub fields: BTreeMap<String, String>,
    /// A grid's tiles of land that were in the job for another topology, if the driver said.
    pub foreign: Vec<u32>,
    /// The [bounds](stencil_model::Land::bounds) of a grid's land, if it has a mask by cell.
    /// Earlier versions did not say.
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    pub land: Vec<u64>,
}

/// What a driver tells exports of a topology: the name to label, and the labels.
pub type TopologyNote = (String, Vec<AxisLabel>);

fn subject(topology: TopologyId) -> String {
    format!("stencil derived: topology {}", topology.0)
}

fn note(topology: TopologyId, name: &str, items: impl Iterator<Item = String>) -> TopologyNote {
    (subject(topology), items.map(|order| AxisLabel { name: name.into(), order }).collect())
}

/// Says that each graph of `structure` was set up with the edges that it has now.
pub fn set_up_notes(structure: &Structure) -> Vec<TopologyNote> {
    let is_graph = |id: &TopologyId| *structure.schema().topology(*id) == Topology::Graph;
    let mut ends: BTreeMap<_, Vec<u8>> =
        structure.topologies().filter(is_graph).map(|id| (id, Vec::new())).collect();
    for edge in structure.edges() {
        if let Some(ends) = ends.get_mut(&edge.topology) {
            ends.extend([edge.from.0, edge.to.0].into_iter().flat_map(u32::to_le_bytes));
        }
    }
    ends.iter().map(|(&id, ends)| note(id, SET_UP, std::iter::once(digest(ends)))).collect()
}

fn digest(ends: &[u8]) -> String {
    super::hex(&CodeHash::of(ends))
}

/// Gives a grid's [`TopologyDescription::foreign`].
pub fn foreign_note(grid: TopologyId, tiles: impl Iterator<Item = PartitionId>) -> TopologyNote {
    note(grid, FOREIGN, tiles.map(|tile| tile.0.to_string()))
}

impl TopologyDescription {
    /// Describes the topologies of `schema`, by id.
    pub fn all_of(schema: &Schema) -> Vec<Self> {
        let describe = |(id, topology): (u32, &Topology)| {
            let labels = schema.labels.get(&subject(TopologyId(id)));
            let noted = |name: &'static str| {
                labels.into_iter().flatten().filter(move |it| it.name == name).map(|it| &it.order)
            };
            let kind = match topology {
                Topology::Grid(it) => format!(
                    "grid of {:?} tiles, periodic {:?}, corners {}",
                    it.tiles, it.periodic, it.corners
                ),
                Topology::Graph => GRAPH.into(),
                Topology::Gather => "gather".into(),
                Topology::Indexed(_) => "index lists".into(),
            };
            let foreign = noted(FOREIGN).filter_map(|it| it.parse().ok()).collect();
            Self { kind, set_up: noted(SET_UP).next().cloned(), foreign, ..Self::default() }
        };
        let mut all: Vec<_> = (0..).zip(&schema.topologies).map(describe).collect();
        for field in &schema.fields {
            let found = match &field.layout {
                Layout::Tiled(it) => Some((it.dtype.name(), it.grid)),
                Layout::Meshed(it) => Some((it.dtype.name(), it.lists)),
                _ => carrier_of(field, schema),
            };
            if let Some((dtype, id)) = found
                && let Some(topology) = all.get_mut(id.index())
            {
                topology.fields.insert(field.name.clone(), dtype.into());
            }
        }
        all
    }

    /// Whether its edges come from edits, and are exported.
    pub fn is_graph(&self) -> bool {
        self.kind == GRAPH
    }

    fn shares_a_field(&self, other: &Self) -> bool {
        self.fields.keys().any(|name| other.fields.contains_key(name))
    }

    fn is_set_up_like(&self, other: &Self) -> bool {
        self.set_up.is_some() && self.set_up == other.set_up
    }

    /// Whether two that have nothing in common could still be one: a script may set up other edges.
    fn may_be(&self, other: &Self) -> bool {
        self.kind == other.kind
            && (!self.is_graph() || self.fields.is_empty() || other.fields.is_empty())
    }
}

/// Which topology of a script each exported one is.
#[derive(Debug, Default)]
pub struct Pairing {
    /// The script's id for each exported id, unless it has dropped that topology.
    pub ids: BTreeMap<TopologyId, TopologyId>,
    /// Whether an exported graph has no id here, although the script may still have it.
    pub is_ambiguous: bool,
    /// The exported graphs that are like others, of which the script has more or fewer.
    guessed: Vec<TopologyId>,
}

impl Pairing {
    /// Pairs those with the most in common first, and otherwise keeps their order.
    pub fn new(exported: &[TopologyDescription], schema: &Schema) -> Self {
        type It = TopologyDescription;
        let declared = It::all_of(schema);
        let [mut theirs, mut ours] =
            [exported, &declared[..]].map(|all| Vec::from_iter((0..).map(TopologyId).zip(all)));
        let tests: [fn(&It, &It) -> bool; 4] = [
            |a, b| a.is_set_up_like(b) && a.shares_a_field(b),
            |a, b| a.is_set_up_like(b) && a.fields == b.fields,
            It::shares_a_field,
            // All empty graphs are set up alike, so this comes last.
            It::is_set_up_like,
        ];
        let mut pairing = Self::default();
        // Order tells like graphs apart only if none of them has been added or dropped.
        for &(id, old) in theirs.iter().filter(|it| it.1.set_up.is_some()) {
            let [then, now] =
                [exported, &declared[..]].map(|all| all.iter().filter(|it| *it == old).count());
            pairing.guessed.extend((now > 0 && now != then).then_some(id));
        }
        for test in tests {
            theirs.retain(|&(id, old)| {
                let found = ours.iter().position(|(_, new)| old.kind == new.kind && test(old, new));
                pairing.ids.extend(found.map(|at| (id, ours.remove(at).0)));
                found.is_none()
            });
        }
        let graphs = |all: &[(TopologyId, &It)]| all.iter().filter(|it| it.1.is_graph()).count();
        let has_as_many = graphs(&theirs) == graphs(&ours);
        for (id, old) in theirs {
            match ours.iter().position(|(_, new)| old.may_be(new)) {
                Some(_) if old.is_graph() && !has_as_many => pairing.is_ambiguous = true,
                found => pairing.ids.extend(found.map(|at| (id, ours.remove(at).0))),
            }
        }
        pairing
    }

    /// A guess among like graphs is harmless only if the loop had left all as they were set up.
    pub(super) fn with_edges(
        mut self,
        exported: &[TopologyDescription],
        edges: &[[u32; 3]],
    ) -> Self {
        self.is_ambiguous |= self.guessed.iter().any(|id| {
            let ends = edges.iter().filter(|it| it[0] == id.0).flat_map(|it| [it[1], it[2]]);
            let ends = Vec::from_iter(ends.flat_map(u32::to_le_bytes));
            exported[id.index()].set_up != Some(digest(&ends))
        });
        self
    }

    /// For an export of an earlier version, which gives only the ids of the graphs that had edges.
    /// A graph that is set up with the edges which another had, and not with its own, has moved.
    pub(super) fn of_edges(edges: &[[u32; 3]], structure: &Structure) -> Self {
        let by_graph = |edges: &[[u32; 3]]| {
            let mut found = BTreeMap::<_, BTreeSet<_>>::new();
            for &[id, from, to] in edges {
                found.entry(TopologyId(id)).or_default().insert((from, to));
            }
            found
        };
        let (then, now) =
            (by_graph(edges), by_graph(&super::GraphDescription::of(structure).edges));
        let mut pairing = Self::of_graphs(&Vec::from_iter(then.keys().copied()), structure);
        let is_kept = |(old, new): &(&TopologyId, &TopologyId)| then.get(old) == now.get(new);
        let (olds, news): (Vec<TopologyId>, Vec<TopologyId>) =
            pairing.ids.iter().filter(is_kept).unzip();
        let is_paired_with_edges =
            |id| pairing.ids.iter().any(|(old, new)| new == id && then.contains_key(old));
        let has_moved = now.iter().any(|(id, edges)| {
            !news.contains(id)
                && is_paired_with_edges(id)
                && then.iter().any(|(old, it)| it == edges && !olds.contains(old))
        });
        pairing.is_ambiguous |= has_moved;
        pairing
    }

    fn of_graphs(exported: &[TopologyId], structure: &Structure) -> Self {
        let is_graph = |id: &TopologyId| *structure.schema().topology(*id) == Topology::Graph;
        let mut ours: Vec<_> = structure.topologies().filter(is_graph).collect();
        if exported.iter().all(|id| ours.contains(id)) {
            return Self { ids: ours.iter().map(|&id| (id, id)).collect(), ..Self::default() };
        }
        let has_graphs = !ours.is_empty();
        if ours.len() > exported.len() {
            ours.retain(|&id| structure.edges().any(|edge| edge.topology == id));
        }
        let is_ambiguous = has_graphs && ours.len() != exported.len();
        Self { ids: exported.iter().copied().zip(ours).collect(), is_ambiguous, ..Self::default() }
    }
}
