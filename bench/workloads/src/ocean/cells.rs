//! The ocean as kernels that work on any rectangle, for a job that leaves its tiles to Stencil.
//!
//! Each tile of the fixed job becomes a square of water columns with the same halos of 8 KiB, the
//! same deep state, and the same declared time, spread evenly over its columns.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stencil_client::model::{Dtype, Grid, PartitionId, Registry, Task, Tile, Tiled, TopologyId};
use stencil_client::{Job, Launch, Result, Sea, TileCellsMax};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::cost::{HotSpots, Weather};
use super::{FORCING_EVERY, Model, Summary};
use crate::deep::{stir, words_in};
use crate::mix::{MULTIPLIER, decode, encode, fraction, hash, splitmix64};
use crate::{Pace, Size};

/// A tile of the fixed job is this many columns each way.
const COLUMNS: usize = 64;
/// With [`COLUMNS`] to an edge, this makes such a tile's halo 8 KiB.
const LEVELS: usize = 16;
/// A stage changes the columns on one diagonal in this many, which keeps its own work as small as
/// the fixed job's. No two of them are neighbours, so it can change them in place.
const DIAGONALS: usize = COLUMNS;
/// Forcing rewrites the deep state on one diagonal in this many, and so all of it in 960 steps.
const FORCED_DIAGONALS: usize = 16;
/// Which diagonal each stage changes. Each lies beside the last, now on one side and now on the
/// other, so a halo that is one stage old changes the digest.
const DIAGONAL_OF_STAGE: [u64; 4] = [0, 1, 2, 1];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct World {
    pub pace: Pace,
    pub seed: u64,
    pub hot: HotSpots,
    pub size: Size,
    /// Whether each tile of the fixed job is sea, row by row.
    pub sea: Vec<bool>,
}

impl World {
    /// Declares the job on `tiles`, or else on those that Stencil chooses, and fills its fields.
    pub fn start(&self, job: &mut Job, tiles: Option<Size>, state_mib: f64) -> Result<Model> {
        let [rows, columns] = [self.size.y, self.size.x].map(|n| u64::from(n) * COLUMNS as u64);
        let sea_share = self.sea.iter().filter(|&&sea| sea).count() as f64 / self.sea.len() as f64;
        let grid = match tiles {
            Some(Size { x, y }) => Grid { auto: true, ..Grid::new(&[y, x]) },
            None => {
                job.auto_tiles(&[rows, columns], 1, Sea::Share(sea_share), TileCellsMax::COMPILED)?
            }
        };
        let grid = Grid { periodic: vec![false, true], ..grid };
        let has_sea = |id| {
            let tile = nth_tile(&grid, &[rows, columns], id);
            self.sea_in(&tile).next().is_some()
        };
        let sea: Vec<bool> = (0..grid.count()).map(has_sea).collect();
        let globe = job.masked_grid(grid.clone(), &sea)?;
        let without_halos = job.masked_grid(Grid { width: 0, ..grid }, &sea)?;
        let deep_words = words_in(state_mib).div_ceil((COLUMNS * COLUMNS) as u64).max(1);
        let water = job.tiled("water", Dtype::U64, globe, &[rows, columns, LEVELS as u64])?;
        let deep = job.tiled("deep", Dtype::U64, without_halos, &[rows, columns, deep_words])?;
        let wind = job.tiled("wind", Dtype::U64, without_halos, &[rows, columns])?;
        let mut launch = |name| job.builtin_with(name, encode(self)).map(Launch::new);
        let start = launch("ocean.cells.start")?.writes(water).writes(deep);
        let model = Model {
            stage: launch("ocean.cells")?.writes(water).reads(wind).halos(water, globe),
            interior: None,
            force: launch("ocean.cells.force")?.writes(wind).writes(deep),
            diagnose: launch("ocean.cells.diagnose")?.reads(water).halos(water, globe),
            summarise: launch("ocean.cells.summarise")?.reads(water).reads(deep),
            summary: Summary::Sums,
        };
        job.launch(&start)?;
        Ok(model)
    }

    /// The fixed job's sea tiles that `tile` overlaps, and how many of their columns it holds.
    fn sea_in(&self, tile: &Tile) -> impl Iterator<Item = (PartitionId, usize)> {
        let overlaps = |axis: usize| {
            let (start, end) = (tile.origin[axis], tile.origin[axis] + tile.extent[axis]);
            let overlap = move |n: usize| end.min((n + 1) * COLUMNS) - start.max(n * COLUMNS);
            (start / COLUMNS..end.div_ceil(COLUMNS)).map(move |n| (n, overlap(n)))
        };
        let width = self.size.x as usize;
        let row = move |(y, high)| overlaps(1).map(move |(x, wide)| (y * width + x, high * wide));
        let all = overlaps(0).flat_map(row);
        all.filter(|&(id, _)| self.sea[id]).map(|(id, columns)| (PartitionId(id as u32), columns))
    }

    /// Calls `visit` with the global row and column of each sea column of `tile` that is on the
    /// diagonals `first`, `first + every`, and so on.
    fn visit(
        &self,
        tile: &Tile,
        (first, every): (u64, usize),
        mut visit: impl FnMut(usize, usize),
    ) {
        let (first, west) = (first as usize % every, tile.origin[1]);
        for y in tile.origin[0]..tile.origin[0] + tile.extent[0] {
            let sea = &self.sea[y / COLUMNS * self.size.x as usize..];
            let skipped = (first + every - (y + west) % every) % every;
            for x in (west + skipped..west + tile.extent[1]).step_by(every) {
                if sea[x / COLUMNS] {
                    visit(y, x);
                }
            }
        }
    }

    fn take_time(&self, task: &Task<'_>, tile: &Tile) {
        let weather = Weather { shift: task.params[0].f64(), gain: task.params[1].f64() };
        self.pace.pass(self.cost(tile, weather));
    }

    /// What a task on `tile` declares, as a multiple of the fixed job's mean.
    fn cost(&self, tile: &Tile, weather: Weather) -> f64 {
        let costs =
            self.sea_in(tile).map(|(id, columns)| columns as f64 * self.hot.cost(id, weather));
        costs.sum::<f64>() / (COLUMNS * COLUMNS) as f64
    }
}

pub fn register(registry: &mut Registry) {
    let mut add = |name, kernel: fn(&World, &mut Task<'_>)| {
        registry.add_configured(name, move |config| {
            let world: World = decode(config)?;
            let world = World { pace: world.pace.here()?, ..world };
            Ok(move |task: &mut Task<'_>| {
                kernel(&world, task);
                Ok(())
            })
        });
    };
    add("ocean.cells.start", start);
    add("ocean.cells", stage);
    add("ocean.cells.force", force);
    add("ocean.cells.diagnose", diagnose);
    add("ocean.cells.summarise", summarise);
}

const EVERY_COLUMN: (u64, usize) = (0, 1);

fn start(world: &World, task: &mut Task<'_>) {
    for field in 0..task.writes.len() {
        let tile = tile(task, field);
        let stored = task.writes[field].as_mut_slice::<u64>();
        world.visit(&tile, EVERY_COLUMN, |y, x| {
            let first = hash(&[world.seed, y as u64, x as u64, field as u64]);
            for (index, word) in (0..).zip(&mut stored[words(&tile, y, x)]) {
                *word = splitmix64(first.wrapping_add(index));
            }
        });
    }
}

fn stage(world: &World, task: &mut Task<'_>) {
    let (stage, steer) = (task.params[2].u64(), task.params[3].u64());
    let (sea, air) = (tile(task, 0), tile(task, 1));
    let (water, wind) = (task.writes[0].as_mut_slice::<u64>(), task.reads[0].as_slice::<u64>());
    let salt = hash(&[task.iteration.0, stage, steer]);
    let diagonal = 2 * task.iteration.0 + DIAGONAL_OF_STAGE[stage as usize];
    world.visit(&sea, (diagonal, DIAGONALS), |y, x| {
        let column = mixed(water, &sea, (y, x), salt ^ wind[words(&air, y, x).start]);
        water[words(&sea, y, x)].copy_from_slice(&column);
        task.reductions.iter_mut().for_each(|energy| energy.add(fraction(column[0])));
    });
    world.take_time(task, &sea);
}

fn force(world: &World, task: &mut Task<'_>) {
    let (air, abyss, weather) = (tile(task, 0), tile(task, 1), task.params[2].u64());
    let [wind, deep] = task.writes else { panic!("forcing writes the wind and the deep state") };
    let (wind, deep) = (wind.as_mut_slice::<u64>(), deep.as_mut_slice::<u64>());
    world.visit(&air, (task.iteration.0 / FORCING_EVERY, FORCED_DIAGONALS), |y, x| {
        let (wind, deep) = (&mut wind[words(&air, y, x).start], &mut deep[words(&abyss, y, x)]);
        *wind = absorb(*wind ^ weather, deep);
        stir(deep, *wind);
    });
    world.take_time(task, &air);
}

fn diagnose(world: &World, task: &mut Task<'_>) {
    let sea = tile(task, 0);
    world.visit(&sea, (task.iteration.0, DIAGONALS), |y, x| {
        let measure = fraction(absorb(0, &mixed(task.reads[0].as_slice(), &sea, (y, x), 0)));
        task.reductions.iter_mut().for_each(|reduction| reduction.add(measure));
    });
    world.take_time(task, &sea);
}

fn summarise(world: &World, task: &mut Task<'_>) {
    let tiles = [tile(task, 0), tile(task, 1)];
    world.visit(&tiles[0], EVERY_COLUMN, |y, x| {
        let mut summary = hash(&[y as u64, x as u64]);
        for (tile, stored) in tiles.iter().zip(task.reads) {
            summary = absorb(summary, &stored.as_slice()[words(tile, y, x)]);
        }
        for sum in &mut *task.reductions {
            summary = splitmix64(summary);
            sum.add(fraction(summary));
        }
    });
}

fn nth_tile(grid: &Grid, shape: &[u64], nth: u64) -> Tile {
    let tiled = Tiled::new(Dtype::U8, (TopologyId(0), grid), shape);
    tiled.tile(grid, &tiled.cells_of(grid, PartitionId(nth as u32)))
}

/// The geometry of the task's field at `index`, counting its writes and then its reads.
fn tile(task: &Task<'_>, index: usize) -> Tile {
    let field = task.launch.writes.iter().chain(&task.launch.reads).nth(index);
    field.and_then(|&field| task.tile(field)).expect("the launch has that field, and it is tiled")
}

/// Where the column in global row `y` and column `x` is stored.
fn words(tile: &Tile, y: usize, x: usize) -> Range<usize> {
    let (row, len) = (y - tile.origin[0] + tile.width, tile.cell_bytes / size_of::<u64>());
    let first = (row * tile.padded(1) + x - tile.origin[1] + tile.width) * len;
    first..first + len
}

/// A column of water mixed with its four neighbours.
fn mixed(water: &[u64], tile: &Tile, (y, x): (usize, usize), salt: u64) -> [u64; LEVELS] {
    let (own, row) = (words(tile, y, x).start, tile.padded(1) * LEVELS);
    let mut column = [salt; LEVELS];
    for start in [own - row, own - LEVELS, own, own + LEVELS, own + row] {
        for (mixed, word) in column.iter_mut().zip(&water[start..start + LEVELS]) {
            *mixed = mixed.rotate_left(13).wrapping_add(*word);
        }
    }
    column.map(|word| word.wrapping_mul(MULTIPLIER).rotate_left(29))
}

fn absorb(hash: u64, words: &[u64]) -> u64 {
    xxh3_64_with_seed(bytemuck::cast_slice(words), hash)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_tiles_declare_the_time_of_the_fixed_job() {
        let size = Size { x: 9, y: 6 };
        let (sea, hot) = (crate::ocean::coast::sea(size, 3), HotSpots::new(size, 3));
        let weather = hot.weather(0.0, &sea);
        let fixed_tasks = sea.iter().filter(|&&is_sea| is_sea).count() as f64;
        let world = World { pace: Pace::default(), seed: 3, hot, size, sea };
        for grid in [[1, 1], [6, 9], [7, 4], [50, 61]].map(|tiles| Grid::new(&tiles)) {
            let shape = [6 * COLUMNS as u64, 9 * COLUMNS as u64];
            let tiles = (0..grid.count()).map(|id| nth_tile(&grid, &shape, id));
            let declared: f64 = tiles.map(|tile| world.cost(&tile, weather)).sum();
            assert!((declared - fixed_tasks).abs() < 1e-6, "{declared} on {:?}", grid.tiles);
        }
    }
}
