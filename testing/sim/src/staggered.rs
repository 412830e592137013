//! A program on automatic tiles whose fields have levels, faces, ghost cells and halos of their own.

use std::sync::Arc;

use stencil_client::Launch;
use stencil_model::Axis::{Cells, Faces, Whole};
use stencil_model::{Dtype, Fold, Grid, Land, Layout, Orientation, Tiled};
use stencil_programs::{Call, MIX};

const CELLS: [u64; 2] = [10, 12];

/// The calls of a program on a channel with walls and land, some of which is inland. With a
/// `fold`, it can have at most two tiles on each axis.
pub fn staggered_plate(tiles: [u32; 2], fold: Option<Fold>) -> Vec<Call> {
    let calls = stencil_programs::record(Arc::new(stencil_programs::kernels()), |mut job| {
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
