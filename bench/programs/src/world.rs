//! A program's partitions, topologies and fields, and edits to them.

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use stencil_client::model::*;
use stencil_client::{FieldRef, Job, KernelRef, Launch, Result, SubsetRef, TopologyRef};

use crate::stamp::{Random, SUBSETS, hash, is_member};
use crate::{Program, kernel};

/// How many ids are kept for partitions that edits add beyond the grid.
const IDS_SPARE: u32 = 3;

pub struct World {
    pub kernel: KernelRef,
    pub topologies: Vec<TopologyRef>,
    pub fields: Vec<FieldRef>,
    pub subsets: Vec<SubsetRef>,
    /// Every partition's id is below this.
    ids: u32,
    /// The program's seed, if it has dead fields.
    dead_seed: Option<u64>,
    has_layouts: bool,
}

impl World {
    pub fn declare(program: &Program, job: &mut Job, random: &mut Random) -> Result<Self> {
        let kernel = job.builtin_with(kernel::NAME, kernel::config(program))?;
        let dead_seed = program.has_dead_fields.then_some(program.seed);
        let ((topologies, fields, subsets), has_layouts) =
            (Default::default(), program.has_layouts);
        let mut world =
            Self { kernel, topologies, fields, subsets, ids: 0, dead_seed, has_layouts };
        let first = grid(program.partitions_max, random);
        world.ids = first.count() as u32 + IDS_SPARE;
        let topologies = match random.random_range(0..6) {
            0 | 1 => vec![Topology::Grid(first)],
            2 | 3 => vec![Topology::Graph],
            4 => vec![Topology::Grid(first), Topology::Graph],
            _ => vec![Topology::Grid(first), Topology::Grid(grid(program.partitions_max, random))],
        };
        for topology in topologies {
            world.topologies.push(job.topology(topology)?);
        }
        let land = *[0.0, 0.0, 0.3].choose(random).expect("it is not empty");
        let is_sea = |&id: &u32| id == 0 || !random.random_bool(land);
        let add: Vec<_> = (0..world.ids - IDS_SPARE).filter(is_sea).map(PartitionId).collect();
        let edge_count = random.random_range(0..=3 * add.len());
        let add_edges = edges(job.structure(), &add, edge_count, random);
        job.edit(Edit { add, add_edges, ..Edit::default() })?;
        for subset in 0..SUBSETS {
            let ids = (0..world.ids).map(PartitionId);
            world.subsets.push(job.subset(ids.filter(|&id| is_member(program.seed, subset, id)))?);
        }
        for _ in 0..random.random_range(1..=5) {
            world.add_field(job, random)?;
        }
        Ok(world)
    }

    pub fn add_field(&mut self, job: &mut Job, random: &mut Random) -> Result<FieldRef> {
        let topology = self.topologies.choose(random).expect("there is one").id();
        let mut layout =
            match (random.random_range(0..6), job.structure().schema().topology(topology)) {
                (0..3, Topology::Grid(grid)) => {
                    tiled(topology, grid, job.structure().schema(), random)
                }
                (0 | 3, _) => Layout::Messages,
                (1 | 4, _) => Layout::List(if random.random() { Dtype::U8 } else { Dtype::F64 }),
                _ => Layout::Array { dtype: Dtype::I32, shape: vec![random.random_range(0..9), 3] },
            };
        if let (Layout::Tiled(tiled), true) = (&mut layout, self.has_layouts) {
            vary(tiled, random);
        }
        let number = self.fields.len() as u64;
        let is_scratch = layout != Layout::Messages && self.has_luck(&[number], 4);
        let field = job
            .declare_field(Field { is_scratch, ..Field::new(format!("field {number}"), layout) })?;
        self.fields.push(field);
        Ok(field)
    }

    /// Makes outputs of some fields that `launch` writes, the same ones whenever it is repeated.
    pub fn choose_outputs(&self, schema: &Schema, launch: &mut Launch) {
        for &field in &launch.writes {
            let is_eligible = schema.field(field.id()).layout != Layout::Messages
                && launch.halos.iter().all(|&(other, _)| other != field);
            let words = [field.id().0.into(), launch.reads.len() as u64];
            if is_eligible && !launch.outputs.contains(&field) && self.has_luck(&words, 2) {
                launch.outputs.push(field);
            }
        }
    }

    /// Pads some tiled fields of `launch` that have no halos, the same ones whenever it is repeated.
    pub fn choose_padded(&self, schema: &Schema, launch: &mut Launch) {
        for &field in launch.reads.iter().chain(&launch.writes).filter(|_| self.has_layouts) {
            let is_eligible = schema.tiled(field.id()).is_some()
                && launch.halos.iter().all(|&(other, _)| other != field);
            if is_eligible
                && !hash(&[field.id().0.into(), launch.halos.len() as u64]).is_multiple_of(3)
            {
                launch.padded.push(field);
            }
        }
    }

    /// The launch, if any, that overwrites `field` as this iteration begins. A scratch field always
    /// has one. Some others have one now and then, so they are dead at only some checkpoints.
    pub fn overwrite(&self, job: &Job, field: FieldRef) -> Option<Launch> {
        let Field { layout, is_scratch, .. } = job.structure().schema().field(field.id());
        let number = field.id().0.into();
        let is_chosen = *layout != Layout::Messages
            && self.has_luck(&[number, number], 2)
            && self.has_luck(&[number, job.iteration().0, 0], 2);
        (*is_scratch || is_chosen).then(|| Launch::new(self.kernel).overwrites(field))
    }

    /// True once in `times`, in a program with dead fields. It leaves the program's generator alone.
    fn has_luck(&self, words: &[u64], times: u64) -> bool {
        self.dead_seed.is_some_and(|seed| hash(&[seed, hash(words)]).is_multiple_of(times))
    }

    /// Adds and removes a few partitions and edges.
    pub fn edit(&self, job: &mut Job, random: &mut Random) -> Result<()> {
        let structure = job.structure();
        let ids = (0..self.ids).map(PartitionId);
        let (present, absent): (Vec<_>, Vec<_>) =
            ids.partition(|id| structure.partitions().contains(id));
        let removed = random.random_range(0..present.len().min(3));
        let remove = present.iter().copied().sample(random, removed);
        let added = random.random_range(0..3);
        let add = absent.into_iter().sample(random, added);
        let mut remove_edges = Vec::new();
        for topology in graphs(structure) {
            let to = *present.choose(random).expect("one always stays");
            let links = structure.links(to, topology);
            remove_edges.extend(links.choose(random).map(|link| Edge {
                topology,
                from: link.neighbour,
                to,
            }));
        }
        let after: Vec<_> =
            present.iter().filter(|id| !remove.contains(id)).chain(&add).copied().collect();
        let edge_count = random.random_range(0..6);
        let add_edges = edges(structure, &after, edge_count, random);
        job.edit(Edit { remove_edges, remove, add, add_edges })
    }
}

fn grid(tiles_max: u32, random: &mut Random) -> Grid {
    let (mut tiles, mut left) = (Vec::new(), tiles_max.max(1));
    for axes_left in (1..=random.random_range(1..=3_u32)).rev() {
        let most = if axes_left == 1 { left } else { left.isqrt() };
        tiles.push(random.random_range(1..=most));
        left /= tiles[tiles.len() - 1];
    }
    let periodic = tiles.iter().map(|_| random.random()).collect();
    let width = *[0, 1, 1, 1, 2].choose(random).expect("it is not empty");
    Grid { periodic, width, corners: random.random(), ..Grid::new(&tiles) }
}

/// Whether one launch may be given both fields: they are not tiled on different grids.
pub fn can_share_launch(schema: &Schema, first: FieldRef, second: FieldRef) -> bool {
    match [first, second].map(|field| &schema.field(field.id()).layout) {
        [Layout::Tiled(a), Layout::Tiled(b)] => a.grid == b.grid,
        _ => true,
    }
}

/// A field whose tiles are uneven, and whose cells are whole words. A grid's fields have equally many.
fn tiled(id: TopologyId, grid: &Grid, schema: &Schema, random: &mut Random) -> Layout {
    let cells =
        |&tiles: &u32| u64::from(tiles * grid.width.max(1) + random.random_range(0..=tiles));
    let mut shape: Vec<_> = grid.tiles.iter().map(cells).collect();
    for field in &schema.fields {
        if let Layout::Tiled(earlier) = &field.layout
            && earlier.grid == id
        {
            shape = earlier.cells().collect();
        }
    }
    let dtype = if random.random() { Dtype::U64 } else { Dtype::F32 };
    if dtype == Dtype::F32 {
        shape.push(2 * random.random_range(1..3));
    }
    Layout::Tiled(Tiled::new(dtype, (id, grid), &shape))
}

/// Adds unsplit axes before or between the grid's, and may make the halos shallower.
fn vary(tiled: &mut Tiled, random: &mut Random) {
    for _ in 0..random.random_range(0..3) {
        let at = random.random_range(0..=tiled.split().last().expect("a grid has an axis"));
        tiled.axes.insert(at, Axis::Whole);
        tiled.shape.insert(at, random.random_range(1..4));
    }
    tiled.halo = tiled.halo.min(random.random_range(0..6));
}

fn graphs(structure: &Structure) -> impl Iterator<Item = TopologyId> {
    structure.topologies().filter(|&id| *structure.schema().topology(id) == Topology::Graph)
}

/// `count` edges in each graph. Chance supplies sources, sinks, self-edges and repeats.
fn edges(
    structure: &Structure,
    ends: &[PartitionId],
    count: usize,
    random: &mut Random,
) -> Vec<Edge> {
    let mut end = || *ends.choose(random).expect("there is a partition");
    let topologies = graphs(structure).flat_map(|graph| std::iter::repeat_n(graph, count));
    topologies.map(|topology| Edge { topology, from: end(), to: end() }).collect()
}
