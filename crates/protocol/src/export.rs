//! What an export says about itself.
//!
//! A [`Description`] is written into each export as JSON, so its field names are part of the export
//! format. To rename one in the code, keep the old name with `#[serde(rename)]`. It uses only plain
//! numbers and strings, so that no change to the model's types can reach the format.

mod moved;
mod results;
mod topologies;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stencil_model::{
    Axis, CodeHash, Dtype, Edge, Edit, Field, FieldId, Grid, KernelSource, KernelSpec, Land,
    Layout, PartitionId, Schema, Structure, Tile, Tiled, Topology, TopologyId,
};

pub use moved::INPUT;
pub use results::ExportedResult;
/// Its configuration is [`crate::client::Origin::loader_config`].
pub use stencil_model::results::LOAD_KERNEL;
pub use topologies::{Pairing, TopologyDescription, TopologyNote, foreign_note, set_up_notes};

/// Everything in an export but the fields' data and the whole pages of its record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    /// What it holds.
    pub description: Description,
    /// The data of the restart point.
    pub driver_state: Bytes,
    /// The scalars of the restart point, as [`crate::record::encode_scalars`] writes them.
    pub driver_scalars: Bytes,
    /// The record beyond its last whole page. It is left empty on the way out of the cluster.
    pub record_tail: Bytes,
}

/// An exported job.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    /// The job's name.
    pub job: String,
    /// How many iterations it had finished.
    pub iteration: u64,
    /// Whether its fields also hold a part of the next iteration.
    #[serde(default)]
    pub inside_iteration: bool,
    /// Its partitions and edges.
    pub graph: GraphDescription,
    /// Its fields, in order of declaration.
    pub fields: Vec<FieldDescription>,
    /// For each name of a kernel, the hashes of all code that was declared under it. Under
    /// [`LOAD_KERNEL`] are lines that name files of the job, and the jobs that led to it.
    pub kernels: BTreeMap<String, BTreeSet<String>>,
    /// The newest restart point, if its driver made any.
    pub restart_point: Option<PointDescription>,
    /// What its driver must repeat. `None` if the export was cut exactly at the restart point. If
    /// there is neither, the job's record was lost, and the export can only be read.
    pub record: Option<RecordDescription>,
    /// The fields that it lacks, although they are not scratch. Only earlier versions wrote any.
    #[serde(default)]
    pub left_out: BTreeSet<String>,
    /// What its outputs know it by: its incarnation, and the series of its drivers. Earlier
    /// versions did not say.
    #[serde(default)]
    pub author: Option<[u64; 2]>,
    /// Which export it is. Earlier versions said so only in its folder's name.
    #[serde(default)]
    pub id: Option<ExportId>,
    /// The last state of each earlier run that led to it.
    #[serde(default)]
    pub ancestors: Vec<ExportId>,
    /// Which of its script's jobs it is of, counting from one, if the driver said so. The jobs of a
    /// pool have no order, and are all number zero.
    #[serde(default)]
    pub number_in_script: Option<u32>,
    /// The name that its script asked for, if any.
    #[serde(default)]
    pub name_in_script: Option<String>,
    /// The checkpoint ids that its job passed over. Its run's exports with such an id are from a part
    /// of the log that was lost when the controllers' folders were put back from a copy.
    #[serde(default, deserialize_with = "stencil_formats::since::<4, _, _>")]
    pub skipped_checkpoints: Vec<Range<u64>>,
}

impl Description {
    /// Whether commit c052d20 or an earlier one wrote it. Those did not record which of a script's
    /// jobs it is of, which way its axes run, which tiles its loop had edited, or whose outputs it has.
    pub fn is_legacy(&self) -> bool {
        self.author.is_none()
    }

    /// Names the state that it holds. Only exports of one checkpoint of one run have the same name.
    pub fn state_name(&self) -> String {
        let id = self.id.map(|id| ExportId { serial: 0, ..id }.folder_name());
        format!("{} {}", self.iteration, id.unwrap_or_default())
    }

    /// Whether the job came here by way of `other`, so that this export outranks that one.
    pub fn descends_from(&self, other: &ExportId) -> bool {
        !self.has_parted_from(other)
            && self.id.iter().chain(&self.ancestors).any(|later| other.precedes(later))
    }

    /// Whether `other` is of the same run, but of a history that this export's log does not have.
    pub fn has_parted_from(&self, other: &ExportId) -> bool {
        self.id.is_some_and(|own| own.run == other.run)
            && self.skipped_checkpoints.iter().any(|ids| ids.contains(&other.checkpoint))
    }
}

/// What tells an export from any other. It is also the name of its own folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ExportId {
    /// How many iterations it holds.
    pub iteration: u64,
    /// The run that wrote it.
    pub run: RunId,
    /// The checkpoint that it holds.
    pub checkpoint: u64,
    /// How many of the job's exports had ended before it, so that each has a fresh folder.
    pub serial: u64,
}

/// One run of a job, which lasts until the job fails or its cluster is recovered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RunId {
    /// How earlier versions named it: by when it started, and by the job's id.
    Started(u64, u64),
    /// A random number.
    Random(u64),
}

impl ExportId {
    /// An id for its checkpoint, which every export of that precedes.
    pub fn as_ancestor(self) -> Self {
        Self { serial: u64::MAX, ..self }
    }

    /// Whether this is a later export of the very checkpoint that `earlier` holds.
    pub fn repeats(&self, earlier: &Self) -> bool {
        self.as_ancestor() == earlier.as_ancestor() && self.serial > earlier.serial
    }

    /// Whether `later` was written after this one, by the same run.
    ///
    /// Earlier versions recorded no descent, so their runs are taken to follow each other where
    /// their clocks and their iterations agree on that.
    pub fn precedes(&self, later: &Self) -> bool {
        let is_related = self.run == later.run
            || matches!((self.run, later.run), (RunId::Started(..), RunId::Started(..)));
        let order = |id: &Self| (id.run, id.checkpoint, id.serial);
        is_related && self.iteration <= later.iteration && order(self) < order(later)
    }

    /// The id in the name of an export's own folder. Earlier versions' names have no iteration.
    pub fn from_folder_name(name: &str) -> Option<Self> {
        let parts: Vec<_> = name.strip_prefix("export-")?.split('-').collect();
        let number = |index: usize| parts.get(index)?.parse().ok();
        let (iteration, run, serial) = match parts.len() {
            3 => (0, RunId::Started(number(0)?, number(1)?), 0),
            4 => (number(0)?, RunId::Random(u64::from_str_radix(parts[1], 16).ok()?), number(3)?),
            _ => return None,
        };
        let id = Self { iteration, run, checkpoint: number(2)?, serial };
        (id.folder_name() == name).then_some(id)
    }

    /// The name of its own folder.
    pub fn folder_name(&self) -> String {
        let Self { iteration, run, checkpoint, serial } = self;
        match run {
            RunId::Started(ms, job) => format!("export-{ms}-{job}-{checkpoint}"),
            RunId::Random(run) => format!("export-{iteration}-{run:016x}-{checkpoint}-{serial}"),
        }
    }
}

/// A job's partitions, and the edges of its graphs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GraphDescription {
    /// In ascending order.
    pub partitions: Vec<u32>,
    /// Each is a topology, a source and a reader.
    pub edges: Vec<[u32; 3]>,
    /// Its topologies, by id. Earlier versions did not say.
    #[serde(default, deserialize_with = "stencil_formats::since::<4, _, _>")]
    pub topologies: Vec<TopologyDescription>,
}

/// An exported field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FieldDescription {
    /// What the job called it.
    pub name: String,
    /// What each partition holds of it.
    pub layout: LayoutDescription,
    /// The type of its items, as Zarr names it.
    pub dtype: String,
    /// The global shape with any ghost cells if it is tiled, and the shape in each partition if it is
    /// an array.
    pub shape: Vec<u64>,
    /// The names of those axes, or none if the job did not name them.
    pub dims: Vec<String>,
    /// The [order](stencil_model::AxisLabel::order) of the coordinates along each, if the job said.
    #[serde(default)]
    pub orders: Vec<String>,
    /// If it is tiled, the number of tiles along each axis of its grid. On a mesh, the number of rows
    /// in each part.
    pub tiles: Vec<u32>,
    /// If it is tiled, the depth of its halos.
    pub halo: u32,
    /// Use [`Self::split_axes`], since exports from before named axes have none.
    #[serde(default)]
    pub axes: Vec<AxisDescription>,
    /// Whether the export has its data. A field that was never written has none.
    pub is_stored: bool,
    /// Whether it is scratch, and so has data only inside an iteration.
    #[serde(default)]
    pub is_scratch: bool,
    /// Whether it has the faces that a tile shares with a later one which is not in the job.
    /// Earlier versions left those out.
    #[serde(default)]
    pub has_all_faces: bool,
}

/// How one axis of an exported field was split.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AxisDescription {
    /// The number of tiles, or zero if it is not one of the grid's axes.
    pub tiles: u32,
    /// Whether it has an item for each face, and so one more than there are cells.
    pub is_staggered: bool,
    /// How many ghost cells it has at each end.
    pub ghosts: u32,
}

impl AxisDescription {
    fn of(tiled: &Tiled, grid: &Grid) -> Vec<Self> {
        let mut axes = Vec::new();
        for ((axis, &tiles), &is_periodic) in tiled.split().zip(&grid.tiles).zip(&grid.periodic) {
            let ghosts = if tiled.has_ghosts && !is_periodic { tiled.halo } else { 0 };
            axes.resize(axis, Self::default());
            axes.push(Self { tiles, is_staggered: tiled.axes[axis] == Axis::Faces, ghosts });
        }
        axes
    }

    /// The number of the grid's cells, if the exported axis has `len` items.
    pub fn cells(&self, len: u64) -> u64 {
        len.saturating_sub(2 * u64::from(self.ghosts) + u64::from(self.is_staggered))
    }

    /// The interior of the nth tile, among those items. It includes a face that the next tile shares.
    pub fn interior(&self, len: u64, nth: u32) -> Range<u64> {
        let start =
            |nth| Tile::start(self.cells(len), self.tiles.max(1), nth) + u64::from(self.ghosts);
        start(nth)..start(nth + 1) + u64::from(self.is_staggered)
    }
}

/// The kinds of [`Layout`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs)]
pub enum LayoutDescription {
    Tiled,
    Array,
    List,
    Messages,
    /// The rows of a mesh, part after part. `numbers` is the place, among the export's fields, of the
    /// one with the global number of each row.
    Meshed {
        numbers: u32,
        owners_digest: u64,
    },
}

/// An exported restart point.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PointDescription {
    /// The iteration of the job's first restart point, where its resumable loop began.
    pub first_iteration: u64,
    /// How long the record was just after that one.
    pub first_record_bytes: u64,
    /// How many iterations came before this one.
    pub iteration: u64,
    /// How many values did.
    pub values: u64,
    /// How many bytes of the record did.
    pub record_bytes: u64,
    /// For each of its scalars, the value that the driver knew it as.
    pub handles: Vec<Option<u64>>,
    /// The partitions and edges there. `None` if the export was cut there.
    pub graph: Option<GraphDescription>,
    /// The partitions that the resumable loop had added or removed by then. Any other is as the
    /// script set it up. Earlier versions did not say.
    #[serde(default)]
    pub edited: Option<Vec<u32>>,
}

/// An exported [record](crate::record).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordDescription {
    /// Its length.
    pub bytes: u64,
    /// The size of its pages.
    pub page_bytes: u32,
    /// How many values the job had made.
    pub values: u64,
    /// The pages that the export lacks, because they lie between two restart points.
    pub skipped_pages: Range<u64>,
}

impl RecordDescription {
    /// The numbers of the pages below `end` that are not skipped.
    pub fn pages_below(&self, end: u64) -> impl Iterator<Item = u64> + use<> {
        (0..self.skipped_pages.start.min(end)).chain(self.skipped_pages.end..end)
    }

    /// How many pages are full, skipped ones included.
    pub fn whole_pages(&self) -> u64 {
        self.bytes / u64::from(self.page_bytes.max(1))
    }
}

impl GraphDescription {
    /// The partitions and edges of `structure`.
    pub fn of(structure: &Structure) -> Self {
        let mut topologies = TopologyDescription::all_of(structure.schema());
        for (described, topology) in topologies.iter_mut().zip(&structure.schema().topologies) {
            if let Topology::Grid(Grid { land: Some(land), .. }) = topology {
                described.land = land.bounds();
            }
        }
        Self {
            partitions: structure.partitions().iter().map(|partition| partition.0).collect(),
            edges: exported_edges(structure)
                .map(|edge| [edge.topology.0, edge.from.0, edge.to.0])
                .collect(),
            topologies,
        }
    }

    /// The land that a tiled `field` of a script had here, if its grid had a mask by cell.
    pub fn land_of(&self, schema: &Schema, field: FieldId) -> Option<Land> {
        let name = &schema.field(field).name;
        let grid = self.topologies.iter().find(|it| it.fields.contains_key(name));
        let grid = grid.filter(|it| !it.land.is_empty())?;
        Land::from_bounds(schema.tiled(field)?.0.cells().collect(), &grid.land)
    }

    /// Which graphs of `structure` these are.
    pub fn pairing(&self, structure: &Structure) -> Pairing {
        if !self.topologies.is_empty() {
            return Pairing::new(&self.topologies, structure.schema())
                .with_edges(&self.topologies, &self.edges);
        }
        Pairing::of_edges(&self.edges, structure)
    }

    /// The edit that gives `structure` these partitions and edges. Its new graphs keep their own.
    pub fn edit_from(&self, structure: &Structure, pairing: &Pairing) -> Edit {
        let edge = |&[topology, from, to]: &[u32; 3]| {
            let topology = *pairing.ids.get(&TopologyId(topology))?;
            Some(Edge { topology, from: PartitionId(from), to: PartitionId(to) })
        };
        let paired: BTreeSet<_> = pairing.ids.values().collect();
        let partitions: BTreeSet<_> = self.partitions.iter().copied().map(PartitionId).collect();
        let edges: BTreeSet<_> = self.edges.iter().filter_map(edge).collect();
        let present: BTreeSet<_> =
            exported_edges(structure).filter(|it| paired.contains(&it.topology)).collect();
        Edit {
            remove_edges: present.difference(&edges).copied().collect(),
            remove: structure.partitions().difference(&partitions).copied().collect(),
            add: partitions.difference(structure.partitions()).copied().collect(),
            add_edges: edges.difference(&present).copied().collect(),
        }
    }
}

fn exported_edges(structure: &Structure) -> impl Iterator<Item = Edge> {
    structure.edges().filter(|edge| *structure.schema().topology(edge.topology) != Topology::Gather)
}

impl FieldDescription {
    /// Describes a field of `schema`.
    pub fn of(field: &Field, schema: &Schema, is_stored: bool) -> Self {
        let (layout, dtype, mut shape) = match &field.layout {
            Layout::Tiled(it) => (LayoutDescription::Tiled, it.dtype, it.shape.clone()),
            Layout::Array { dtype, shape } => (LayoutDescription::Array, *dtype, shape.clone()),
            Layout::List(dtype) => (LayoutDescription::List, *dtype, Vec::new()),
            Layout::Messages => (LayoutDescription::Messages, Dtype::U8, Vec::new()),
            Layout::Meshed(it) => {
                let (numbers, owners_digest) = (it.numbers.0, it.owners_digest);
                (LayoutDescription::Meshed { numbers, owners_digest }, it.dtype, it.shape.clone())
            }
        };
        let (tiles, halo, axes) = match &field.layout {
            Layout::Tiled(tiled) if let Topology::Grid(grid) = schema.topology(tiled.grid) => {
                (grid.tiles.clone(), tiled.halo, AxisDescription::of(tiled, grid))
            }
            Layout::Meshed(it) if let Topology::Indexed(lists) = schema.topology(it.lists) => {
                (lists.parts().iter().map(|part| part.cells).collect(), 0, Vec::new())
            }
            _ => Default::default(),
        };
        shape.iter_mut().zip(&axes).for_each(|(len, axis)| *len += 2 * u64::from(axis.ghosts));
        let labels = schema.labels.get(&field.name).filter(|_| field.layout != Layout::Messages);
        let (dims, orders) = match labels {
            Some(labels) => labels.iter().map(|it| (it.name.clone(), it.order.clone())).unzip(),
            None => (field.dims.clone(), Vec::new()),
        };
        Self {
            name: field.name.clone(),
            layout,
            dtype: dtype.name().into(),
            shape,
            dims,
            orders,
            tiles,
            halo,
            axes,
            is_stored,
            is_scratch: field.is_scratch,
            has_all_faces: true,
        }
    }

    /// If it is tiled, its axes up to the grid's last. Any further ones are not split.
    pub fn split_axes(&self) -> Vec<AxisDescription> {
        let leading =
            self.tiles.iter().map(|&tiles| AxisDescription { tiles, ..Default::default() });
        if self.axes.is_empty() && !self.is_meshed() {
            leading.collect()
        } else {
            self.axes.clone()
        }
    }

    /// Whether each partition has the same piece of it as of `other`, if their shapes are the same.
    pub fn is_split_like(&self, other: &Self) -> bool {
        let owners = |it: &Self| match it.layout {
            LayoutDescription::Meshed { owners_digest, .. } => Some(owners_digest),
            _ => None,
        };
        self.tiles == other.tiles && owners(self) == owners(other)
    }

    /// Whether it is on a mesh.
    pub fn is_meshed(&self) -> bool {
        matches!(self.layout, LayoutDescription::Meshed { .. })
    }

    /// The size of one item.
    pub fn item_bytes(&self) -> usize {
        let bits = self.dtype.trim_start_matches(char::is_alphabetic);
        bits.parse::<usize>().map_or(1, |bits| (bits / 8).clamp(1, 8))
    }
}

fn hex(hash: &CodeHash) -> String {
    hash.0[..8].iter().map(|byte| format!("{byte:02x}")).collect()
}

/// Begins the [`code_hash`] of a Python kernel. Change it when the same kernel is pickled otherwise.
pub const PICKLING: &str = "3:";

/// What tells this kernel's code from other code, as [`Description::kernels`] lists it.
pub fn code_hash(kernel: &KernelSpec) -> String {
    let hash = kernel.code().map_or_else(|| "builtin".into(), hex);
    if matches!(kernel.source, KernelSource::Python(_)) {
        format!("{PICKLING}{hash}")
    } else {
        hash
    }
}
