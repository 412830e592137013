//! Times cutting and filling all of a tile's halos, and blanking its margins, with levels first and last.
//!
//!     cargo run --release -p stencil-model --example halo_cost

use std::hint::black_box;
use std::time::Instant;

use stencil_model::Axis::{Cells, Whole};
use stencil_model::{Buffer, Dtype, Grid, PartitionId, Tiled, TopologyId};

const LEVELS: u64 = 40;

fn main() {
    println!("microseconds for one field of {LEVELS} levels, the least of 200 tries");
    println!("side halo levels   cut  fill blank  copy of the whole tile");
    for (side, width) in [(32, 1), (32, 2), (96, 1), (96, 2)] {
        let grid = Grid { width, corners: true, ..Grid::new(&[1, 1]) };
        let last = Tiled::new(Dtype::F64, (TopologyId(0), &grid), &[side, side, LEVELS]);
        let (axes, shape) = (vec![Whole, Cells, Cells], vec![LEVELS, side, side]);
        for (name, tiled) in [("first", Tiled { axes, shape, ..last.clone() }), ("last", last)] {
            let tile = tiled.tile(&grid, &tiled.cells_of(&grid, PartitionId(0)));
            let mut stored = Buffer::zeroed(tile.stored_bytes());
            let mut strips: Vec<_> = grid.sides().map(|side| (side, Buffer::default())).collect();
            let cut = least_time(|| {
                for (side, strip) in &mut strips {
                    strip.clear();
                    tile.read_strip(&grid, *side, &stored, black_box(strip));
                }
            });
            let fill = least_time(|| {
                for (side, strip) in &strips {
                    tile.write_margin(&grid, *side, black_box(&mut stored), Some(strip));
                }
            });
            let blank = least_time(|| tile.blank_margins(black_box(&mut stored)));
            let mut other = stored.clone();
            let copy = least_time(|| black_box(&mut other).copy_from_slice(&stored));
            println!("{side:4} {width:4} {name:>6} {cut:5.1} {fill:5.1} {blank:5.1} {copy:5.1}");
        }
    }
}

fn least_time(mut work: impl FnMut()) -> f64 {
    let time = |_| {
        let start = Instant::now();
        work();
        start.elapsed().as_secs_f64() * 1e6
    };
    (0..200).map(time).fold(f64::INFINITY, f64::min)
}
