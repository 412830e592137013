//! A program on automatic tiles, so that workers compute edges first while faults strike.

use std::sync::Arc;

use stencil_client::Launch;
use stencil_model::{Dtype, Grid, Reduce, Registry, Task};
use stencil_programs::Call;
use xxhash_rust::xxh3::xxh3_64;

const BLUR: &str = "hash nine cells";
const FLAWED: &str = "hash nine cells, and later the tile's size";
const CELLS: [u64; 2] = [9, 12];
/// The first iteration in which [`FLAWED`] depends on its rectangle. No comparison of a task with
/// its parts is due from then until the program ends.
const FLAW_BEGINS: u64 = 40;

pub(crate) fn register(registry: &mut Registry) {
    for name in [BLUR, FLAWED] {
        registry.add(name, move |task: &mut Task<'_>| {
            blur(task, name == FLAWED && task.iteration.0 >= FLAW_BEGINS);
            Ok(())
        });
    }
}

/// Replaces each cell of both fields by a hash of its place and of the cells around it in both.
fn blur(task: &mut Task<'_>, depends_on_size: bool) {
    let tile = task.tile(task.launch.writes[0]).expect("its fields are tiled");
    let (before, row) = (task.writes.to_vec(), tile.padded(1));
    let salt = if depends_on_size { tile.extent[0] * tile.extent[1] } else { 0 };
    for (y, x) in (0..tile.extent[0]).flat_map(|y| (0..tile.extent[1]).map(move |x| (y, x))) {
        let place = (tile.origin[0] + y) << 16 | (tile.origin[1] + x) << 8 | salt;
        let mut inputs = place.to_le_bytes().to_vec();
        for (field, dy) in before.iter().flat_map(|field| (0..3).map(move |dy| (field, dy))) {
            inputs.extend(&field[((y + dy) * row + x) * 8..][..3 * 8]);
        }
        let hash = xxh3_64(&inputs);
        for (turn, field) in (0..).zip(&mut *task.writes) {
            field.as_mut_slice()[(y + 1) * row + x + 1] = hash.rotate_left(turn);
        }
        task.reductions.iter_mut().for_each(|sum| sum.add((hash >> 40) as f64));
    }
}

/// The calls of a program with two stages an iteration, on a grid with corners that wraps one way.
pub fn plate(tiles: [u32; 2]) -> Vec<Call> {
    plate_of(BLUR, tiles)
}

/// The same, with a kernel that comes to depend on its rectangle when only edges can show that.
pub fn flawed_plate(tiles: [u32; 2]) -> Vec<Call> {
    plate_of(FLAWED, tiles)
}

fn plate_of(kernel: &str, tiles: [u32; 2]) -> Vec<Call> {
    let mut kernels = Registry::default();
    register(&mut kernels);
    let calls = stencil_programs::record(Arc::new(kernels), |mut job| {
        let periodic = vec![false, true];
        let grid = job.grid(Grid { periodic, corners: true, auto: true, ..Grid::new(&tiles) })?;
        let [a, b] = ["a", "b"].map(|name| job.tiled(name, Dtype::U64, grid, &CELLS));
        let (a, b) = (a?, b?);
        let stage = Launch::new(job.builtin(kernel)?).writes(a).writes(b);
        let stage = stage.halos(a, grid).halos(b, grid);
        for _ in 0..2 * FLAW_BEGINS {
            job.launch(&stage)?;
            job.launch(&stage.clone().reduce(Reduce::Sum))?;
            job.end_iteration()?;
        }
        job.fetch(a)?;
        job.finish()
    });
    calls.expect("the plate is a valid program")
}
