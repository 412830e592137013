//! Chooses the tiles of a grid or the number of a mesh's parts, for a driver that leaves them to Stencil.

use stencil_model::{Grid, ModelError, Tile};
use stencil_protocol::client::Resources;
use stencil_protocol::{GrainTuning, TileCellsMax};

use crate::{Job, Result, TilingBasis};

/// Automatic parts grow with the square root of their mesh, up to this size. Small ones cost more in
/// halos and tasks, and large ones leave the cores of a large cluster idle.
const PART_FACES_MAX: u64 = 576;
/// Beyond this many, which fill 1,200 workers of eight cores, they grow again.
const PARTS_MAX: u64 = 24_000;
/// With fewer tiles than this for each core, one more than the others have doubles a core's stage.
const FEW_TILES: f64 = 2.0;
/// Such a job stops whenever one core is displaced. So a lone worker with more cores than this leaves
/// one to the driver and the controllers, which are usually on its machine (`journal/short-tasks.md`).
const CORES_USED_WHOLE: u32 = 16;
/// Counting tiles on a larger mask would take seconds.
const COUNTED_CELLS_MAX: usize = 1 << 22;

/// What the choice of tiles knows of a grid's land.
#[derive(Clone, Copy)]
pub enum Sea<'a> {
    /// This share of the cells is not land.
    Share(f64),
    /// A byte for each cell, in row-major order, which is zero on land.
    Cells(&'a [u8]),
}

impl Job {
    /// A grid for arrays of `shape` cells with halos `width` deep, whose tiles Stencil chooses.
    /// Set what else is needed, such as periodic axes, and declare it with [`Job::grid`].
    ///
    /// The job thereby promises that its kernels work on any rectangle: see [`Grid::auto`].
    /// This waits until the job has its workers. All of a job's grids get the same tile counts,
    /// and a driver that is run again gets those in the job's record.
    pub fn auto_tiles(
        &mut self,
        shape: &[u64],
        width: u32,
        sea: Sea<'_>,
        cells_max: TileCellsMax,
    ) -> Result<Grid> {
        if !(1..=Grid::AXES_MAX).contains(&shape.len()) || shape.contains(&0) {
            return Err(ModelError::BadGrid("it needs one to six axes, none empty").into());
        }
        let cells = shape.iter().fold(1, |cells: u64, &len| cells.saturating_mul(len));
        if matches!(sea, Sea::Cells(mask) if mask.len() as u64 != cells) {
            return Err(ModelError::BadGrid("its mask needs an item for each cell").into());
        }
        let exported = || self.import.as_ref()?.binding_tiles();
        let basis = match self.structure.schema().auto_tiles().map(<[_]>::to_vec).or_else(exported)
        {
            Some(tiles) => TilingBasis::Recorded(tiles),
            None => self.backend()?.tiling_basis()?,
        };
        let tiles = match basis {
            TilingBasis::Recorded(tiles) => tiles,
            TilingBasis::Resources(resources) => {
                Chooser::new(shape, width.max(1).into(), sea, resources, cells_max).choose()
            }
        };
        Ok(Grid { width, auto: true, ..Grid::new(&tiles) })
    }

    /// How many parts a mesh of so many `faces` should have. Earlier drivers and exports know it by
    /// the name of its table of `numbers`.
    ///
    /// The count does not depend on the cluster, since a kernel's result may depend on its part.
    pub fn auto_parts(&mut self, faces: u64, numbers: &str) -> Result<u32> {
        let exported = self.import.as_ref().and_then(|import| import.binding_parts(numbers));
        let parts = (faces.isqrt() / 3).max(faces.div_ceil(PART_FACES_MAX)).clamp(1, PARTS_MAX);
        let mut logged = self.backend()?.opened().into_iter().flat_map(|it| &it.mesh_parts);
        Ok(logged.find(|it| it.0 == numbers).map(|it| it.1).or(exported).unwrap_or(parts as u32))
    }
}

struct Chooser<'a> {
    shape: &'a [u64],
    width: u64,
    sea_share: f64,
    /// The sea, if the grid is so small that it matters just how many tiles have some.
    mask: Option<&'a [u8]>,
    resources: Resources,
    tuning: GrainTuning,
    cells_max: TileCellsMax,
}

impl<'a> Chooser<'a> {
    fn new(
        shape: &'a [u64],
        width: u64,
        sea: Sea<'a>,
        resources: Resources,
        cells_max: TileCellsMax,
    ) -> Self {
        let (share, mask) = match sea {
            Sea::Share(share) => (share, None),
            Sea::Cells(cells) => {
                let count = cells.iter().filter(|&&cell| cell != 0).count();
                (count as f64 / cells.len() as f64, Some(cells))
            }
        };
        let (sea_share, tuning) = (share.clamp(1e-3, 1.0), GrainTuning::DEFAULT);
        let mut it = Self { shape, width, sea_share, mask: None, resources, tuning, cells_max };
        if it.tiles_wanted() * sea_share < FEW_TILES * f64::from(resources.cores) {
            it.mask = mask.filter(|mask| mask.len() <= COUNTED_CELLS_MAX);
            it.resources.cores -=
                u32::from(resources.workers == 1 && resources.cores > CORES_USED_WHOLE);
        }
        it
    }

    /// Tries the counts near those of the ideal tile, and takes the best.
    fn choose(&self) -> Vec<u32> {
        let wanted = self.tiles_wanted();
        let mut best = (f64::INFINITY, Vec::new());
        // Large tiles are seldom all land, so fewer may be enough.
        for eighths in 0..=self.mask.map_or(0, |_| 8) {
            let all = wanted * self.sea_share.powf(f64::from(eighths) / 8.0);
            self.search(&mut Vec::new(), all, &mut |tiles| {
                let penalty = self.penalty(tiles, wanted);
                if penalty < best.0 {
                    best = (penalty, tiles.to_vec());
                }
            });
        }
        best.1
    }

    /// The grid's length on each axis, in units that make the ideal tile a cube.
    fn lengths(&self) -> Vec<f64> {
        let mut lengths = Vec::from_iter(self.shape.iter().map(|&cells| cells as f64));
        lengths[self.shape.len() - 1] /= self.tuning.last_axis_stretch;
        lengths
    }

    /// How many tiles the grid should have, land included.
    fn tiles_wanted(&self) -> f64 {
        let (Resources { workers, cores, round_trip_us }, tuning) = (self.resources, &self.tuning);
        let cores = f64::from(cores.max(1)) / self.sea_share;
        let cells: f64 = self.shape.iter().map(|&cells| cells as f64).product();
        let per_core = (f64::from(round_trip_us) / tuning.round_trip_us_per_tile)
            .max(cells / self.cells_max.0 / cores)
            .clamp(tuning.tiles_per_core_min, tuning.tiles_per_core_max);
        let to_balance =
            if workers > 1 { f64::from(workers) * tuning.tiles_per_worker_min } else { 0.0 };
        let narrowest = self.width as f64 * tuning.halos_across_min;
        let wide_enough: f64 =
            self.lengths().iter().map(|length| (length / narrowest).max(1.0)).product();
        let most = wide_enough.min(cells / tuning.tile_cells_min);
        (cores * per_core).max(to_balance / self.sea_share).min(most).max(cores)
    }

    /// Extends `tiles` over the remaining axes, which should have about `wanted` tiles together.
    fn search(&self, tiles: &mut Vec<u32>, wanted: f64, visit: &mut impl FnMut(&[u32])) {
        let Some(&cells) = self.shape.get(tiles.len()) else { return visit(tiles) };
        let rest = &self.lengths()[tiles.len()..];
        let cubic = rest[0] / cube_side(rest, wanted);
        let latitude = if rest.len() > 1 { 2.0 } else { 1.0 };
        let most = (cells / self.width).clamp(1, u32::MAX.into()) as u32;
        let [low, high] = [(cubic / latitude).floor(), (cubic * latitude).ceil()];
        for count in (low as u32).clamp(1, most)..=(high as u32).clamp(1, most) {
            tiles.push(count);
            self.search(tiles, wanted / f64::from(count), visit);
            tiles.pop();
        }
    }

    /// Lower is better: few cells on cuts, about the wanted count, no core short of a tile, and no
    /// square tile on a coast.
    fn penalty(&self, tiles: &[u32], wanted: f64) -> f64 {
        let (count, wanted) = match self.mask {
            Some(mask) => (tiles_at_sea(mask, self.shape, tiles) as f64, wanted * self.sea_share),
            None => (tiles.iter().map(|&tiles| f64::from(tiles)).product(), wanted),
        };
        let cut = |(&tiles, length): (&u32, f64)| f64::from(tiles) / length;
        let surface: f64 = tiles.iter().zip(self.lengths()).map(cut).sum();
        let per_core = count / f64::from(self.resources.cores.max(1));
        let is_exact = self.sea_share == 1.0 || self.mask.is_some();
        let uneven = if is_exact { (per_core.ceil() / per_core).ln() } else { 0.0 };
        let square = if self.sea_share < 1.0 && self.may_be_square(tiles) { 0.2 } else { 0.0 };
        surface.ln() + (count / wanted).ln().abs() + 4.0 * uneven + square
    }

    /// Whether a tile may have as many cells or faces on two of its axes. On a coast, a kernel
    /// with unlabelled terms would then run twice.
    fn may_be_square(&self, tiles: &[u32]) -> bool {
        let fewest = |axis: usize| self.shape[axis] / u64::from(tiles[axis]);
        let most = |axis: usize| self.shape[axis].div_ceil(tiles[axis].into()) + 1;
        (0..tiles.len()).any(|a| (0..a).any(|b| fewest(a) <= most(b) && fewest(b) <= most(a)))
    }
}

/// How many of the `tiles` of a grid have a cell that `mask` does not give as land. It is at least one.
fn tiles_at_sea(mask: &[u8], shape: &[u64], tiles: &[u32]) -> usize {
    let mut has_sea = vec![false; tiles.iter().product::<u32>() as usize];
    mark_sea(mask, shape, tiles, &mut has_sea);
    has_sea.iter().filter(|&&it| it).count().max(1)
}

fn mark_sea(mask: &[u8], shape: &[u64], tiles: &[u32], has_sea: &mut [bool]) {
    let (line, slab) = (mask.len() / shape[0] as usize, has_sea.len() / tiles[0] as usize);
    for (nth, has_sea) in (0..).zip(has_sea.chunks_mut(slab)) {
        let [start, end] = [nth, nth + 1].map(|it| Tile::start(shape[0], tiles[0], it) as usize);
        let cells = &mask[start * line..end * line];
        match shape.len() {
            1 => has_sea[0] = has_sea[0] || cells.iter().any(|&cell| cell != 0),
            _ => cells.chunks(line).for_each(|it| mark_sea(it, &shape[1..], &tiles[1..], has_sea)),
        }
    }
}

/// The side of the cubes that cut `shape` into `tiles`. Axes shorter than that are not cut.
fn cube_side(shape: &[f64], tiles: f64) -> f64 {
    let mut lengths = shape.to_vec();
    loop {
        let side = (lengths.iter().product::<f64>() / tiles).powf(1.0 / lengths.len() as f64);
        match lengths.iter().position(|&length| length < side) {
            Some(short) if lengths.len() > 1 => lengths.swap_remove(short),
            _ => return side,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chooser(
        shape: &[u64],
        width: u64,
        [workers, cores, round_trip_us]: [u32; 3],
    ) -> Chooser<'_> {
        let resources = Resources { workers, cores, round_trip_us };
        Chooser::new(shape, width, Sea::Share(1.0), resources, TileCellsMax::COMPILED)
    }

    fn tiles(shape: &[u64], width: u64, resources: [u32; 3]) -> Vec<u32> {
        chooser(shape, width, resources).choose()
    }

    fn count(chooser: Chooser<'_>) -> u32 {
        chooser.choose().iter().product()
    }

    #[test]
    fn tiles_are_long_on_the_last_axis_and_fit_in_the_cache() {
        assert_eq!(tiles(&[192, 512], 1, [4, 32, 40]), [12, 8]);
        assert_eq!(tiles(&[512, 1280], 1, [4, 32, 40]), [16, 10]);
    }

    #[test]
    fn a_slow_network_or_a_large_grid_gets_more_tiles() {
        assert_eq!(count(chooser(&[512, 1280], 1, [4, 32, 2000])), 9 * 32);
        assert_eq!(count(chooser(&[2048, 4096], 1, [4, 32, 40])), 9 * 32);
    }

    #[test]
    fn python_kernels_get_fewer_tiles() {
        let compiled = chooser(&[2048, 2048], 1, [4, 32, 40]);
        assert_eq!(count(Chooser { cells_max: TileCellsMax::PYTHON, ..compiled }), 3 * 32);
    }

    #[test]
    fn a_grid_with_land_gets_no_square_tiles() {
        for (shape, cores) in [([1024, 1024], 4), ([1080, 1440], 48), ([180, 360], 16)] {
            for workers in 1..20 {
                let resources = [workers, cores + workers, 50];
                let it = Chooser { sea_share: 0.7, ..chooser(&shape, 1, resources) };
                assert!(!it.may_be_square(&it.choose()), "{shape:?} on {resources:?}");
            }
        }
    }

    #[test]
    fn a_small_grid_with_land_gets_one_tile_at_sea_for_each_core() {
        let shape = [168, 360];
        // Islands leave no tile out, and a continent leaves out a third.
        let masks: [fn(usize) -> bool; 2] = [|cell| cell % 3 > 0, |cell| cell % 360 < 240];
        for (is_sea, cores) in masks.into_iter().flat_map(|it| [(it, 16), (it, 32), (it, 48)]) {
            let mask = Vec::from_iter((0..168 * 360).map(|cell| u8::from(is_sea(cell))));
            let resources = Resources { workers: 2, cores, round_trip_us: 0 };
            let it = Chooser::new(&shape, 4, Sea::Cells(&mask), resources, TileCellsMax::COMPILED);
            assert_eq!(tiles_at_sea(&mask, &shape, &it.choose()), cores as usize);
        }
    }

    #[test]
    fn only_a_large_lone_worker_with_few_tiles_leaves_a_core() {
        let count = |shape, workers, cores| count(chooser(shape, 4, [workers, cores, 0]));
        assert_eq!(count(&[168, 360], 1, 32), 30);
        assert_eq!(count(&[168, 360], 2, 32), 32);
        assert_eq!(count(&[96, 96], 1, 16), 16);
        assert_eq!(count(&[512, 720], 1, 32), 96);
    }

    #[test]
    fn tiles_at_sea_are_counted_on_any_number_of_axes() {
        let mut mask = [0; 5 * 4 * 3];
        (mask[0], mask[3], mask[59]) = (1, 1, 1);
        assert_eq!(tiles_at_sea(&mask, &[5, 4, 3], &[2, 2, 3]), 2);
        assert_eq!(tiles_at_sea(&mask, &[5, 4, 3], &[1, 4, 1]), 3);
        assert_eq!(tiles_at_sea(&mask, &[60], &[15]), 2);
    }

    #[test]
    fn tiles_stay_large_and_thick_unless_cores_would_have_none() {
        assert_eq!(tiles(&[96, 192], 1, [2, 16, 2000]), [8, 4]);
        assert_eq!(tiles(&[192, 384], 4, [2, 16, 2000]), [8, 4]);
        assert_eq!(tiles(&[96, 96], 4, [2, 16, 2000]), [8, 2]);
    }

    #[test]
    fn any_shape_gets_tiles_as_wide_as_their_halo() {
        assert_eq!(tiles(&[4, 20_000], 1, [1, 8, 0]), [1, 24]);
        assert_eq!(tiles(&[20_000, 4], 1, [1, 8, 0]), [24, 1]);
        assert_eq!(tiles(&[5, 7], 2, [100, 800, 0]), [2, 3]);
        assert_eq!(tiles(&[1], 1, [100, 800, 0]), [1]);
        assert_eq!(count(chooser(&[40; 6], 2, [1200, 9600, 0])), 9600);
    }
}
