//! A program on automatic tiles whose fields have levels, faces, ghost cells and halos of their own.

use std::sync::Arc;

use stencil_client::Launch;
use stencil_model::Axis::{Cells, Faces, Whole};
use stencil_model::{
    Dtype, Fold, Grid, Kernel, KernelError, Land, Layout, Orientation, Registry, Task, Tile, Tiled,
};
use stencil_programs::Call;
use xxhash_rust::xxh3::xxh3_64;

const MIX: &str = "hash a point with its surroundings in another field";
const CELLS: [u64; 2] = [10, 12];

pub(crate) fn register(registry: &mut Registry) {
    registry.add(MIX, Mix);
}

/// Replaces each item of the written field's state, ghost cells included, by a hash of itself, its
/// place, and the other field nearby. That is all that the halos reach from the nearest cell or face.
struct Mix;

impl Kernel for Mix {
    fn run(&self, task: &mut Task<'_>) -> Result<(), KernelError> {
        let (written, read) = (task.launch.writes[0], task.launch.reads[0]);
        let [to, from] = [written, read].map(|id| task.tile(id).expect("its fields are tiled"));
        let source = &task.reads[0][task.window(read, task.reads[0].len())];
        let window = task.window(written, task.writes[0].len());
        let reach = if task.launch.halos.is_empty() { 0 } else { from.width as isize };
        let state = |axis: usize| {
            let [before, after] =
                to.has_ghosts[axis].map(|has| isize::from(has) * to.width as isize);
            -before..to.extent[axis] as isize + after
        };
        // A face on the edge of the tile sees one cell less far ahead.
        let nearby = |axis: usize, at: isize| {
            let nearest = at.clamp(0, to.extent[axis] as isize - 1);
            let lacks = isize::from(to.is_staggered[axis] && !from.is_staggered[axis]);
            nearest - reach..=nearest + reach - lacks
        };
        for (y, x) in state(0).flat_map(|y| state(1).map(move |x| (y, x))) {
            let place =
                [to.origin[0] as isize + y, (to.origin[1] as isize + x) % CELLS[1] as isize];
            let mut around = place.map(|index| index as u8).to_vec();
            for (y, x) in nearby(0, y).flat_map(|y| nearby(1, x).map(move |x| (y, x))) {
                levels(&from, y, x).for_each(|at| around.extend(&source[at..at + 8]));
            }
            for (level, at) in (0..).zip(levels(&to, y, x)) {
                let own = &mut task.writes[0][window.clone()][at..at + 8];
                let hash = xxh3_64(&[&around[..], own, &[level]].concat());
                own.copy_from_slice(&hash.to_le_bytes());
            }
        }
        Ok(())
    }

    fn band_bytes(&self) -> Option<usize> {
        Some(0)
    }
}

/// Where each level of a point is stored.
fn levels(tile: &Tile, y: isize, x: isize) -> impl Iterator<Item = usize> {
    let [y, x] = [y, x].map(|at| (at + tile.width as isize) as usize);
    let [planes, lines, ..] = tile.repeats;
    let first_line = move |plane| (plane * tile.padded(0) + y) * lines;
    (0..planes)
        .flat_map(move |plane| first_line(plane)..first_line(plane) + lines)
        .map(move |line| (line * tile.padded(1) + x) * 8)
}

/// The calls of a program on a channel with walls and land, some of which is inland. With a
/// `fold`, it can have at most two tiles on each axis.
pub fn staggered_plate(tiles: [u32; 2], fold: Option<Fold>) -> Vec<Call> {
    let mut kernels = Registry::default();
    register(&mut kernels);
    let calls = stencil_programs::record(Arc::new(kernels), |mut job| {
        let mask = |period| Land::new(&CELLS, (0..CELLS[0] * CELLS[1]).map(|at| at % period < 2));
        let (land, inland, periodic) = (Some(mask(7)), Some(mask(14)), vec![false, true]);
        let plain = Grid { width: 2, corners: true, auto: true, ..Grid::new(&tiles) };
        let grid = job.grid(Grid { periodic, fold, land, inland, ..plain })?;
        let mut declare = |name, axes: &[_], shape: &[u64], halo, has_ghosts| {
            let (dtype, axes, shape) = (Dtype::U64, axes.to_vec(), shape.to_vec());
            let orientation = Orientation { is_on_far_face: [name == "h"; 2], is_vector: false };
            let tiled =
                Tiled { dtype, grid: grid.id(), shape, axes, halo, has_ghosts, orientation };
            job.field(name, Layout::Tiled(tiled))
        };
        let [rows, columns] = CELLS;
        let t = declare("t", &[Whole, Cells, Cells], &[2, rows, columns], 2, true)?;
        let v = declare("v", &[Whole, Faces, Cells], &[2, rows + 1, columns], 1, false)?;
        let u = declare("u", &[Cells, Whole, Faces], &[rows, 2, columns + 1], 1, true)?;
        let h = declare("h", &[Cells, Cells], &CELLS, 2, true)?;
        let w = declare("w", &[Cells, Cells], &CELLS, 1, true)?;
        let kernel = job.builtin(MIX)?;
        let mix = |to, from| Launch::new(kernel).writes(to).reads(from);
        for _ in 0..60 {
            job.launch(&mix(v, t).halos(t, grid).padded(v))?;
            job.launch(&mix(h, v).halos(v, grid))?;
            // These three can be fused, and the last must lag.
            job.launch(&mix(u, h).halos(h, grid))?;
            job.launch(&Launch::new(kernel).overwrites(w).reads(h).padded(h))?;
            job.launch(&mix(h, w))?;
            job.launch(&mix(t, u).halos(u, grid))?;
            job.launch(&mix(t, h).halos(h, grid))?;
            job.end_iteration()?;
        }
        [t, u, v, h].into_iter().try_for_each(|field| job.fetch(field).map(drop))?;
        job.finish()
    });
    calls.expect("the plate is a valid program")
}
