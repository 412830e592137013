//! Random programs on automatic tiles, whose chains of launches exercise ghost zones. They have land,
//! folds, faces, ghost cells, constants that are uploaded again, and loops that workers end.

use rand::RngExt;
use rand::seq::IndexedRandom;
use stencil_client::model::{
    Arithmetic, Axis, Dtype, Fold, Grid, Land, Layout, Orientation, Reduce, Tile, Tiled,
};
use stencil_client::{FieldRef, Job, Launch, Result, TopologyRef, Value};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::stamp::{self, Random};
use crate::{Answer, MIX, Program};

/// The last field is never written by a launch.
const FIELDS: usize = 5;
const ROUNDS_MAX: u32 = 3;

pub fn drive(
    program: &Program,
    job: &mut Job,
    told: &mut dyn FnMut(Answer),
    goes_on: &mut dyn FnMut(&mut Job) -> Result<bool>,
) -> Result<()> {
    let random = &mut stamp::random(&[program.seed]);
    let (grid, fields) = declare(program, job, random)?;
    let [before, round, after] = [(); 3].map(|()| chain(job, grid, &fields, random));
    let (before, round, after) = (before?, round?, after?);
    let mut value = job.compute(Arithmetic::Copy, 1.0, 1.0)?;
    fields.iter().try_for_each(|&field| upload(job, field, random))?;
    for iteration in 0..program.iterations {
        if !goes_on(job)? {
            break;
        }
        value = launch_all(job, &before, value)?;
        let rounds = job.variable(0.0)?;
        job.begin_repeat()?;
        let reduced = launch_all(job, &round, value)?;
        let count = job.get(rounds)?;
        let count = job.compute(Arithmetic::Add, count, 1.0)?;
        job.assign(rounds, count)?;
        // A reduced value is just below one, and the limit passes that by the last round. So the number
        // of rounds depends on the data, and some workers can tell from their own that there is another.
        let risen = job.compute(Arithmetic::Multiply, count, 0.01)?;
        let limit = job.compute(Arithmetic::Add, risen, 0.978)?;
        let done = job.compute(Arithmetic::Less, reduced, limit)?;
        job.end_repeat(done, ROUNDS_MAX)?;
        if iteration % 3 == 0 {
            value = launch_all(job, &after, value)?;
        }
        job.end_iteration()?;
        if random.random_ratio(1, 5) {
            told(Answer::Value(value.id(), job.read(value)?));
            upload(job, fields[random.random_range(FIELDS - 2..FIELDS)], random)?;
        }
    }
    for field in fields {
        let pieces = job.fetch(field)?;
        let hash = pieces.iter().fold(0, |hash, (_, piece)| xxh3_64_with_seed(piece, hash));
        told(Answer::Data(field.id(), job.iteration(), hash));
    }
    Ok(())
}

fn declare(
    program: &Program,
    job: &mut Job,
    random: &mut Random,
) -> Result<(TopologyRef, Vec<FieldRef>)> {
    let rows = random.random_range(1..=program.partitions_max.isqrt() + 1);
    let fold =
        *[None, None, Some(Fold::Faces), Some(Fold::Centres)].choose(random).unwrap_or(&None);
    let mut grid = Grid {
        periodic: vec![fold.is_none() && random.random(), fold.is_some() || random.random()],
        fold,
        width: random.random_range(1..=2),
        corners: random.random_ratio(3, 4),
        auto: true,
        ..Grid::new(&[rows, (program.partitions_max / rows).max(1)])
    };
    let cells = [0, 1].map(|axis| {
        let least = u64::from(grid.tiles[axis]) * grid.thickness_min();
        random.random_range(least..=2 * least + 4).next_multiple_of(2)
    });
    let (has_coast, has_land) = (grid.corners && random.random(), random.random_ratio(2, 3));
    // Whole tiles are left out only where no field needs the land beside the sea.
    let is_sea = |tile| tile == 0 || has_coast || !has_land || random.random_ratio(4, 5);
    let sea = Vec::from_iter((0..grid.count()).map(is_sea));
    if has_land {
        let tile_at = |axis: usize, cell| {
            let tiles = grid.tiles[axis];
            (1..tiles).take_while(|&nth| Tile::start(cells[axis], tiles, nth) <= cell).count()
        };
        let tile =
            |at| tile_at(0, at / cells[1]) * grid.tiles[1] as usize + tile_at(1, at % cells[1]);
        let all = 0..cells[0] * cells[1];
        let mask =
            |period| Land::new(&cells, all.clone().map(|at| at % period < 2 || !sea[tile(at)]));
        (grid.land, grid.inland) = (Some(mask(7)), has_coast.then(|| mask(14)));
    }
    let (width, grid) = (grid.width, job.masked_grid(grid, &sea)?);
    let fields = (0..FIELDS).map(|index| {
        let mut axes =
            Vec::from_iter(cells.map(|cells| match has_coast && random.random_ratio(1, 4) {
                true => (Axis::Faces, cells + 1),
                false => (Axis::Cells, cells),
            }));
        if random.random_ratio(1, 3) {
            axes.insert(random.random_range(0..=2), (Axis::Whole, 2));
        }
        let (axes, shape) = axes.into_iter().unzip();
        let tiled = Tiled {
            dtype: Dtype::F64,
            grid: grid.id(),
            shape,
            axes,
            halo: random.random_range(0..=3 * width).min(width),
            has_ghosts: has_coast && random.random(),
            orientation: Orientation {
                is_on_far_face: random.random(),
                is_vector: random.random(),
            },
        };
        job.field(&format!("field {index}"), Layout::Tiled(tiled))
    });
    Ok((grid, fields.collect::<Result<_>>()?))
}

fn chain(
    job: &mut Job,
    grid: TopologyRef,
    fields: &[FieldRef],
    random: &mut Random,
) -> Result<Vec<Launch>> {
    let kernel = job.builtin(MIX)?;
    let launches = (0..random.random_range(1..=6)).map(|_| {
        let written = fields[random.random_range(0..FIELDS - 1)];
        let mut launch = match random.random_range(0..6) {
            0 => Launch::new(kernel).overwrites(written),
            1 => Launch::new(kernel).writes(written).padded(written),
            2 => Launch::new(kernel).writes(written),
            _ => Launch::new(kernel).writes(written).halos(written, grid),
        };
        for &read in fields.iter().filter(|&&field| field != written) {
            launch = match random.random_range(0..6) {
                0 | 1 => launch.reads(read).halos(read, grid),
                2 => launch.reads(read),
                _ => launch,
            };
        }
        let layout = job.structure().schema().tiled(written.id());
        let has_faces = layout.is_some_and(|(tiled, _)| tiled.axes.contains(&Axis::Faces));
        if !has_faces && random.random_ratio(1, 4) { launch.reduce(Reduce::Max) } else { launch }
    });
    Ok(launches.collect())
}

/// Gives each launch the latest reduced value, and returns the last of those.
fn launch_all(job: &mut Job, launches: &[Launch], value: Value) -> Result<Value> {
    launches.iter().try_fold(value, |value, launch| {
        let mut launch = launch.clone();
        launch.params.push(value.into());
        Ok(job.launch(&launch)?.into_iter().next().unwrap_or(value))
    })
}

/// Overwrites the field in a few tiles, so that most workers hear nothing of it.
fn upload(job: &mut Job, field: FieldRef, random: &mut Random) -> Result<()> {
    let (structure, mut pieces) = (job.structure(), Vec::new());
    for &tile in structure.partitions().iter() {
        if random.random_ratio(1, 3) {
            let bytes = structure.schema().piece_bytes(field.id(), tile).unwrap_or(0);
            pieces.push((tile, Vec::from_iter((0..bytes).map(|_| random.random::<u8>()))));
        }
    }
    job.upload(field, pieces)
}
