//! A kernel that works on any rectangle of a grid of two axes, and uses every cell that it may.

use stencil_client::model::{Kernel, KernelError, Task, Tile};
use xxhash_rust::xxh3::xxh3_64;

/// Its name.
pub const MIX: &str = "hash a point with its surroundings";

/// Replaces each item of the written field's state, ghost cells included, by a hash of itself, its
/// place, the parameters, and the inputs nearby. That is all that the halos reach from the nearest cell
/// or face. A reduction gets each item at sea, as a fraction below one.
pub struct Mix;

impl Kernel for Mix {
    fn run(&self, task: &mut Task<'_>) -> Result<(), KernelError> {
        let (launch, written) = (task.launch, task.launch.writes[0]);
        let tile = |id| task.tile(id).expect("its fields are tiled");
        let (to, window) = (tile(written), task.window(written, task.writes[0].len()));
        let columns = task.schema.tiled(written).and_then(|it| it.0.cells().last()).unwrap_or(1);
        let fields = launch.reads.iter().chain(&launch.writes).zip(task.stored());
        let inputs = Vec::from_iter(fields.filter_map(|(&id, stored)| {
            let has_halos = launch.halos.iter().any(|channel| channel.field == id);
            let reach = if has_halos { tile(id).width as isize } else { 0 };
            let source = || stored[task.window(id, stored.len())].to_vec();
            (has_halos || id != written).then(|| (tile(id), reach, source()))
        }));
        let has_corners = task.schema.tiled(written).is_some_and(|(_, grid)| grid.corners);
        let state = |axis: usize| {
            let [before, after] =
                to.has_ghosts[axis].map(|has| isize::from(has) * to.width as isize);
            -before..to.extent[axis] as isize + after
        };
        // A face on the edge of the tile sees one cell less far ahead.
        let nearby = |from: &Tile, reach: isize, axis: usize, at: isize| {
            let nearest = at.clamp(0, to.extent[axis] as isize - 1);
            let lacks = isize::from(to.is_staggered[axis] && !from.is_staggered[axis]);
            nearest - reach..=nearest + reach - lacks
        };
        for (y, x) in state(0).flat_map(|y| state(1).map(move |x| (y, x))) {
            let place = [to.origin[0] as isize + y, (to.origin[1] as isize + x) % columns as isize];
            let mut around = place.map(|index| index as u8).to_vec();
            around.extend(task.params.iter().flat_map(|param| param.f64().to_le_bytes()));
            for &(ref from, reach, ref source) in &inputs {
                let row = |row| nearby(from, reach, 1, x).map(move |column| (row, column));
                let points = nearby(from, reach, 0, y).flat_map(row);
                for (row, column) in points.filter(|at| has_corners || at.0 == y || at.1 == x) {
                    levels(from, row, column).for_each(|at| around.extend(&source[at..at + 8]));
                }
            }
            for (level, at) in (0..).zip(levels(&to, y, x)) {
                let own = &mut task.writes[0][window.clone()][at..at + 8];
                let hash = xxh3_64(&[&around[..], own, &[level]].concat());
                own.copy_from_slice(&hash.to_le_bytes());
            }
        }
        if !task.reductions.is_empty() {
            let contents = task.contents(written, &task.writes[0]);
            for &item in contents.as_chunks().0.iter().filter(|&&item| item != [0; 8]) {
                task.reductions[0].add(u64::from_le_bytes(item) as f64 / u64::MAX as f64);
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
        .map(move |line| (line * tile.padded(1) + x) * tile.cell_bytes)
        .flat_map(|cell| (cell..cell + tile.cell_bytes).step_by(8))
}
