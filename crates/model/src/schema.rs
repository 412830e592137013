//! What a job has declared. Only its lists of indices grow with the number of partitions.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Buffer, Dtype, FieldId, Grid, IndexLists, KernelId, Meshed, PartitionId, Rectangle, Side, Tile,
    Tiled, TopologyId,
};

/// What a field holds in each partition, which decides what its halos are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Layout {
    /// Any number of items, none at first. A halo is all of them.
    List(Dtype),
    /// An array of one shape in every partition, zero at first. A halo is all of it.
    Array {
        /// The type of its items.
        dtype: Dtype,
        /// Its length on each axis.
        shape: Vec<u64>,
    },
    /// A [`Tile`] of one global array, zero at first. A halo is a strip along an edge.
    Tiled(Tiled),
    /// A mailbox (see [`crate::messages`]), empty at first. A halo is what is addressed to the reader.
    Messages,
    /// A [piece](crate::MeshPiece) of one global array, zero at first. A halo is the rows in a list.
    Meshed(Meshed),
}

impl Layout {
    /// The type of its items. A mailbox has none.
    pub fn dtype(&self) -> Option<Dtype> {
        match *self {
            Self::List(dtype) | Self::Array { dtype, .. } => Some(dtype),
            Self::Tiled(ref tiled) => Some(tiled.dtype),
            Self::Meshed(ref meshed) => Some(meshed.dtype),
            Self::Messages => None,
        }
    }
}

/// One mutable object in every partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Field {
    /// Its name, which is unique in its job.
    pub name: String,
    /// What it holds.
    pub layout: Layout,
    /// The names of its axes, or none if they were not known when it was declared.
    pub dims: Vec<String>,
    /// Whether its contents end with each iteration, so that checkpoints need not keep them. Every
    /// iteration must overwrite it before anything reads it.
    pub is_scratch: bool,
}

impl Field {
    /// A field that keeps its contents, and whose axes have no names.
    pub fn new(name: impl Into<String>, layout: Layout) -> Self {
        Self { name: name.into(), layout, dims: Vec::new(), is_scratch: false }
    }
}

/// What a driver knows about an axis of a field. Only exports use it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AxisLabel {
    /// What it is called.
    pub name: String,
    /// The order of its coordinates, as far as that is known, in words: first the direction, and
    /// then any seam, as in "ascending with its seam near -180 degrees". Clauses on its other
    /// coordinates may follow, as in "; latitudes ascending; names:tracer salt temp".
    pub order: String,
}

/// Who reads from whom.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Topology {
    /// Adjacent tiles read from each other.
    Grid(Grid),
    /// A directed graph, whose edges come from [`Edit`](crate::Edit)s.
    Graph,
    /// A graph that only gathers output. It carries data so seldom that placement ignores it. Its edges
    /// follow from the partitions, so exports leave them out.
    Gather,
    /// Partitions read the cells that these lists name.
    Indexed(Arc<IndexLists>),
}

impl Topology {
    /// The side from which the neighbour on `side` of `partition` sees it.
    pub fn opposite(&self, partition: PartitionId, side: Side) -> Side {
        match self {
            Self::Grid(grid) => grid.opposite(partition, side),
            Self::Graph | Self::Gather | Self::Indexed(_) => side,
        }
    }
}

/// A field as seen through a topology.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Channel {
    /// What is read.
    pub field: FieldId,
    /// The topology that says which neighbours it is read from.
    pub topology: TopologyId,
}

/// The BLAKE3 hash of a piece of shipped code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CodeHash(pub [u8; 32]);

impl CodeHash {
    /// The hash of `code`.
    pub fn of(code: &[u8]) -> Self {
        Self(blake3::hash(code).into())
    }
}

/// Where a kernel's code comes from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KernelSource {
    /// Compiled into the worker, and found by the kernel's name.
    Builtin,
    /// A shared library that exports the kernel's name.
    Native(CodeHash),
    /// A serialised Python function.
    Python(CodeHash),
}

/// How to load a kernel.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KernelSpec {
    /// What messages call it.
    pub name: String,
    /// Where its code comes from.
    pub source: KernelSource,
    /// Settings that stay the same for the whole job, in a form of the kernel's choosing.
    pub config: Bytes,
}

impl KernelSpec {
    /// The hash of its code, unless it is built in.
    pub fn code(&self) -> Option<&CodeHash> {
        match &self.source {
            KernelSource::Builtin => None,
            KernelSource::Native(hash) | KernelSource::Python(hash) => Some(hash),
        }
    }

    /// Whether it is in a shared library, which runs inside the worker's process.
    pub fn is_native(&self) -> bool {
        matches!(self.source, KernelSource::Native(_))
    }
}

/// A change to the [`Schema`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Declaration {
    /// The next field.
    Field(Field),
    /// The next topology.
    Topology(Topology),
    /// The next kernel.
    Kernel(KernelSpec),
    /// Code for later kernels. It stays with the job, so every worker runs the same bytes.
    Code(Bytes),
    /// Drops pieces of code that no later launch needs. None may be a kernel's own source.
    Discard(Vec<CodeHash>),
    /// Labels each axis of the field with this name. A driver may learn them long after it has
    /// declared the field, and they outrank its [`dims`](Field::dims).
    Labels(String, Vec<AxisLabel>),
}

/// Everything declared so far. Looking up an id that was never declared panics.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    /// By [`FieldId`].
    pub fields: Vec<Field>,
    /// By [`TopologyId`].
    pub topologies: Vec<Topology>,
    /// By [`KernelId`].
    pub kernels: Vec<KernelSpec>,
    /// Shipped code.
    pub code: BTreeMap<CodeHash, Bytes>,
    /// The latest [labels](Declaration::Labels) of fields, by name.
    pub labels: BTreeMap<String, Vec<AxisLabel>>,
}

impl Schema {
    /// Adds a declaration that has been checked.
    pub fn declare(&mut self, declaration: Declaration) {
        match declaration {
            Declaration::Field(field) => self.fields.push(field),
            Declaration::Topology(topology) => self.topologies.push(topology),
            Declaration::Kernel(kernel) => self.kernels.push(kernel),
            Declaration::Code(code) => drop(self.code.insert(CodeHash::of(&code), code)),
            Declaration::Discard(hashes) => hashes.iter().for_each(|h| drop(self.code.remove(h))),
            Declaration::Labels(field, labels) => drop(self.labels.insert(field, labels)),
        }
    }

    /// Whether any kernel is in a shared library.
    pub fn has_native_kernels(&self) -> bool {
        self.kernels.iter().any(KernelSpec::is_native)
    }

    /// The field with this id.
    pub fn field(&self, id: FieldId) -> &Field {
        &self.fields[id.index()]
    }

    /// The topology with this id.
    pub fn topology(&self, id: TopologyId) -> &Topology {
        &self.topologies[id.index()]
    }

    /// The kernel with this id.
    pub fn kernel(&self, id: KernelId) -> &KernelSpec {
        &self.kernels[id.index()]
    }

    /// The fields that [are scratch](Field::is_scratch).
    pub fn scratch_fields(&self) -> impl Iterator<Item = FieldId> {
        (0..).map(FieldId).zip(&self.fields).filter(|(_, field)| field.is_scratch).map(|(id, _)| id)
    }

    /// The fields of `channels` that hold messages, for [`Launch::receives`](crate::Launch::receives).
    pub fn mailboxes(&self, channels: &[Channel]) -> impl Iterator<Item = FieldId> {
        let holds_messages = |id: &FieldId| {
            self.fields.get(id.index()).is_some_and(|field| field.layout == Layout::Messages)
        };
        channels.iter().map(|channel| channel.field).filter(holds_messages)
    }

    /// The layout of `field` and its grid, if the field is tiled.
    pub fn tiled(&self, field: FieldId) -> Option<(&Tiled, &Grid)> {
        let Layout::Tiled(tiled) = &self.field(field).layout else { return None };
        let Topology::Grid(grid) = self.topology(tiled.grid) else { return None };
        Some((tiled, grid))
    }

    /// The geometry of `field` in `partition`, if the field is tiled and the partition on its grid.
    pub fn tile(&self, field: FieldId, partition: PartitionId) -> Option<Tile> {
        let (tiled, grid) = self.tiled(field).filter(|(_, grid)| grid.contains(partition))?;
        Some(tiled.tile(grid, &tiled.cells_of(grid, partition)))
    }

    /// The geometry of a copy of some `cells` of `field`, if the field is tiled.
    pub fn part(&self, field: FieldId, cells: &Rectangle) -> Option<Tile> {
        self.tiled(field).map(|(tiled, grid)| tiled.tile(grid, cells))
    }

    /// A grid with the tiles of `grid`, whose links show which diagonal neighbours are in the job.
    pub fn with_corners(&self, grid: &Grid) -> Option<TopologyId> {
        let is_twin = |it: &Grid| (&it.tiles, &it.periodic) == (&grid.tiles, &grid.periodic);
        let fits = |it: &Topology| matches!(it, Topology::Grid(it) if it.corners && is_twin(it));
        self.topologies.iter().position(fits).map(|at| TopologyId(at as u32))
    }

    /// The tile counts of all the job's grids, if they are automatic.
    pub fn auto_tiles(&self) -> Option<&[u32]> {
        let Topology::Grid(grid) = self.first_grid_or_graph()? else { return None };
        grid.auto.then_some(&grid.tiles)
    }

    pub(crate) fn first_grid_or_graph(&self) -> Option<&Topology> {
        self.topologies.iter().find(|it| matches!(it, Topology::Grid(_) | Topology::Graph))
    }

    /// The size of `field` as stored in `partition`, unless kernels may change it.
    pub fn stored_bytes(&self, field: FieldId, partition: PartitionId) -> Option<usize> {
        match &self.field(field).layout {
            Layout::List(_) | Layout::Messages => None,
            Layout::Array { dtype, shape } => {
                Some(shape.iter().product::<u64>() as usize * dtype.bytes())
            }
            Layout::Tiled(_) => Some(self.tile(field, partition).map_or(0, |t| t.stored_bytes())),
            Layout::Meshed(_) => {
                Some(self.mesh_piece(field, partition).map_or(0, |it| it.stored_bytes()))
            }
        }
    }

    /// The size of `field` in `partition` as uploaded and fetched, unless kernels may change it.
    pub fn piece_bytes(&self, field: FieldId, partition: PartitionId) -> Option<usize> {
        let interior = self.tile(field, partition).map(|tile| tile.interior_bytes());
        let rows = || self.mesh_piece(field, partition).map(|piece| piece.state_bytes());
        interior.or_else(rows).or_else(|| self.stored_bytes(field, partition))
    }

    /// What `field` holds in `partition` before anything writes it.
    pub fn initial(&self, field: FieldId, partition: PartitionId) -> Buffer {
        Buffer::zeroed(self.stored_bytes(field, partition).unwrap_or(0))
    }

    /// A stored field without margins, and with zeros for land.
    pub fn piece(&self, field: FieldId, partition: PartitionId, stored: &[u8]) -> Bytes {
        let Some(tile) = self.tile(field, partition) else {
            return Bytes::copy_from_slice(self.without_halo(field, partition, stored));
        };
        Bytes::from_owner(self.interior(field, &tile, stored))
    }

    /// Some `items` of `field`, in their [canonical](Dtype::canonical) form.
    pub fn canonical<'a>(&self, field: FieldId, items: &'a [u8]) -> Cow<'a, [u8]> {
        self.field(field).layout.dtype().unwrap_or(Dtype::U8).canonical(items)
    }

    /// The interior of a `tile` of `field`, with zeros for land.
    pub(crate) fn interior(&self, field: FieldId, tile: &Tile, stored: &[u8]) -> Buffer {
        let mut interior = Buffer::default();
        tile.read_interior(stored, &mut interior);
        let land = self.tiled(field).into_iter().flat_map(|(_, grid)| tile.land_bytes(grid));
        land.for_each(|run| interior[run].fill(0));
        interior
    }
}
