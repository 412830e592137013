//! Which of a task's terms count in its reductions.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::land::{Runs, all_zero, intersection, items_of};
use crate::{Axis, Buffer, FieldId, Grid, KernelError, Task, Tile, Tiled};

/// What a task's reductions must leave out, so that they do not depend on the tiling: land, and the
/// faces that its tile shares with later ones. Terms are matched to cells by their shape.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coast {
    /// The ways in which terms may be laid out: one for each cell, and then like each field.
    layouts: Vec<Terms>,
    /// Whether the kernel can have left land out of a subtotal: there is none, or one of the task's
    /// fields is zero on all of it.
    pub is_visible: bool,
}

/// One way to lay out the terms of a tile.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Terms {
    shape: Vec<usize>,
    /// Which of those axes are the grid's.
    split: Vec<usize>,
    /// The cells or faces that count, as indices into the box that those make.
    counted: Runs,
}

impl Coast {
    /// What is wrong with a subtotal unless the land [is visible](Self::is_visible).
    pub const SUBTOTAL_ADVICE: &str = "it reduced its tile to a subtotal that includes land, so \
        the answer would depend on the tiling; contribute an array with one term for each cell, \
        from which Stencil leaves land out, or pass the mask as a field and apply it";

    /// The coast of `task`, unless all its terms count. The mask is that of its first field that
    /// has any land here, written fields first.
    pub fn of(task: &Task<'_>) -> Option<Self> {
        let ids = task.launch.writes.iter().chain(&task.launch.reads);
        let buffers = task.writes.iter().chain(task.reads.iter().map(|read| &**read));
        let fields = ids.zip(buffers).filter_map(|(&id, stored): (&FieldId, &Buffer)| {
            let (tiled, grid) = task.schema.tiled(id)?;
            Some((id, tiled, grid, stored))
        });
        let candidates = fields.clone().filter_map(|(id, tiled, grid, _)| {
            let is_staggered = tiled.axes.contains(&Axis::Faces);
            let cells = (is_staggered || grid.land.is_some()).then(|| task.tile(id))??.cells();
            let plain = Tiled::new(tiled.dtype, (tiled.grid, grid), &Vec::from_iter(tiled.cells()));
            let tile = plain.tile(grid, &cells);
            let land = land_in(grid, &tile);
            (is_staggered || !land.is_empty()).then_some((plain, grid, tile, land))
        });
        let mut with_land = candidates.clone().filter(|(.., land)| !land.is_empty());
        let (plain, grid, cells, land) = with_land.next().or_else(|| candidates.clone().next())?;

        let (mut layouts, mut is_visible) = (vec![Terms::new(&plain, grid, &cells)], false);
        let mut seen = vec![&plain];
        for (id, tiled, _, stored) in fields {
            let tile = task.tile(id).filter(|tile| tile.cells().extent == cells.extent);
            let Some(tile) = tile else { continue };
            if !seen.iter().any(|it| (&it.axes, &it.shape) == (&tiled.axes, &tiled.shape)) {
                seen.push(tiled);
                layouts.push(Terms::new(tiled, grid, &tile));
            }
            is_visible = is_visible || {
                let land: Runs =
                    land_in(grid, &tile).iter().map(|run| tile.with_margins(run)).collect();
                tiled
                    .bytes_of(&land, &tile, tile.width)
                    .into_iter()
                    .all(|run| all_zero(&stored[run]))
            };
        }
        Some(Self { layouts, is_visible: is_visible || land.is_empty() })
    }

    /// The number of cells on each axis of the tile.
    pub fn extent(&self) -> &[usize] {
        &self.layouts[0].shape
    }

    /// The runs of terms that count, in a row-major array of `shape`; or `None` for a subtotal.
    ///
    /// The array may have the shape of one of the task's fields; or else differ from that on
    /// unsplit axes, or be such a field's items in one row; or else have the grid's axes first.
    pub fn counted(&self, shape: &[usize]) -> Result<Option<Vec<Range<usize>>>, KernelError> {
        let is_exact = self.layouts.iter().any(|terms| terms.shape == shape);
        let mut fitting = self.layouts.iter().filter_map(|terms| match *shape {
            _ if is_exact && terms.shape != shape => None,
            [count] if count == terms.shape.iter().product() => terms.counted_in(&terms.shape),
            _ if shape.len() == terms.shape.len() => terms.counted_in(shape),
            _ => None,
        });
        let Some(first) = fitting.next() else { return Ok(self.layouts[0].counted_in(shape)) };
        match fitting.all(|other| other == first) {
            true => Ok(Some(first)),
            false => Err(format!(
                "its terms of shape {shape:?} could be laid out like either of two fields, so it is \
                 not known which of them to leave out; keep their axes (in C, with \
                 stencil_shape_terms), or reduce each field in a launch of its own"
            )
            .into()),
        }
    }
}

impl Terms {
    fn new(tiled: &Tiled, grid: &Grid, tile: &Tile) -> Self {
        let mut rows = Vec::from_iter(Some(0..1));
        for (axis, total) in tiled.cells().enumerate() {
            // A shared face counts in the later tile. Only one on a wall has none.
            let (len, cells) = (tile.extent[axis], tile.cells().extent[axis]);
            let is_at_wall = (tile.origin[axis] + cells) as u64 == total && !grid.periodic[axis];
            let count = if is_at_wall { len } else { cells };
            rows =
                rows.into_iter().flatten().map(|outer| outer * len..outer * len + count).collect();
        }
        let land = land_in(grid, tile);
        let starts = [0].into_iter().chain(land.iter().map(|run| run.end));
        let ends = land.iter().map(|run| run.start).chain([usize::MAX]);
        let sea: Runs = starts.zip(ends).map(|(start, end)| start..end).collect();
        let shape = tiled.spans(tile).map(|span| span.len()).collect();
        Self { shape, split: tiled.split().collect(), counted: intersection(&rows, &sea) }
    }

    /// The items that count in an array of `shape`, if that has the grid's axes where this does.
    fn counted_in(&self, shape: &[usize]) -> Option<Runs> {
        let fits = self.split.iter().all(|&axis| shape.get(axis) == self.shape.get(axis));
        fits.then(|| items_of(&self.counted, shape, &self.split).collect())
    }
}

fn land_in(grid: &Grid, tile: &Tile) -> Runs {
    grid.land.as_ref().map_or_else(Vec::new, |land| land.around(grid, tile, 0))
}
