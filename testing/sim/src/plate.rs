//! Programs on automatic tiles, so that workers compute edges first and fuse launches while faults strike.

use std::sync::Arc;

use stencil_client::Launch;
use stencil_model::{Dtype, Grid, Kernel, KernelError, Land, Reduce, Registry, Task};
use stencil_programs::Call;
use xxhash_rust::xxh3::xxh3_64;

const BLUR: &str = "hash nine cells";
const FLAWED: &str = "hash nine cells, and later the tile's size";
const ABSORB: &str = "hash a cell with another field";
const CELLS: [u64; 2] = [9, 12];
/// The first iteration in which [`FLAWED`] depends on its rectangle. No comparison of a task with
/// its parts is due from then until the program ends.
const FLAW_BEGINS: u64 = 40;

pub(crate) fn register(registry: &mut Registry) {
    registry.add(ABSORB, Absorb);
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

/// Replaces each cell, on land too, by a hash of itself and of the same cell of another field, or
/// of the nine cells around that if it has halos. It runs in place on bands of one row.
struct Absorb;

impl Kernel for Absorb {
    fn run(&self, task: &mut Task<'_>) -> Result<(), KernelError> {
        let (written, read) = (task.launch.writes[0], task.launch.reads[0]);
        let tile = task.tile(written).expect("its fields are tiled");
        let (row, reach) = (tile.padded(1), task.launch.halos.len().min(1));
        let [to, from] = [written, read].map(|field| task.window(field, task.writes[0].len()));
        let (to, from) = (&mut task.writes[0][to], &task.reads[0][from]);
        for (y, x) in (1..=tile.extent[0]).flat_map(|y| (1..=tile.extent[1]).map(move |x| (y, x))) {
            let own = &mut to[(y * row + x) * 8..][..8];
            let mut inputs = own.to_vec();
            inputs.extend([tile.origin[0] + y, tile.origin[1] + x].map(|index| index as u8));
            for y in y - reach..=y + reach {
                inputs.extend(&from[(y * row + x - reach) * 8..][..(2 * reach + 1) * 8]);
            }
            own.copy_from_slice(&xxh3_64(&inputs).to_le_bytes());
        }
        Ok(())
    }

    fn band_bytes(&self) -> Option<usize> {
        Some(0)
    }
}

/// The calls of a program with land and five launches between exchanges. Two of those overwrite a
/// field whose halos an earlier one reads, so they must lag when fused.
pub fn layered_plate(tiles: [u32; 2]) -> Vec<Call> {
    let mut kernels = Registry::default();
    register(&mut kernels);
    let calls = stencil_programs::record(Arc::new(kernels), |mut job| {
        let land = Some(Land::new(&CELLS, (0..CELLS[0] * CELLS[1]).map(|cell| cell % 5 == 0)));
        let (periodic, plain) = (vec![true, true], Grid::new(&tiles));
        let grid = job.grid(Grid { periodic, corners: true, auto: true, land, ..plain })?;
        let [a, b, c] = ["a", "b", "c"].map(|name| job.tiled(name, Dtype::U64, grid, &CELLS));
        let (a, b, c, kernel) = (a?, b?, c?, job.builtin(ABSORB)?);
        let absorb = |to, from| Launch::new(kernel).writes(to).reads(from);
        for _ in 0..80 {
            // The first launch makes both fields' halos current, so the others need no exchange.
            job.launch(&absorb(c, a).halos(a, grid).reads(b).halos(b, grid))?;
            job.launch(&absorb(a, c))?;
            job.launch(&absorb(c, b).halos(b, grid))?;
            job.launch(&absorb(b, c))?;
            job.launch(&absorb(a, b))?;
            job.end_iteration()?;
        }
        job.fetch(a)?;
        job.finish()
    });
    calls.expect("the plate is a valid program")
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
