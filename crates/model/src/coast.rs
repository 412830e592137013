//! Which of a task's terms count in its reductions.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::land::{Runs, all_zero, intersection};
use crate::{Axis, Grid, KernelError, Task, Tile, Tiled};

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
        let fields = ids.filter_map(|&id| Some((id, task.schema.tiled(id)?)));
        let mut searched = None;
        let coastal = fields.clone().find_map(|(id, (tiled, grid))| {
            let is_new = grid.land.is_some() && searched.replace(tiled.grid) != Some(tiled.grid);
            let tile = is_new.then(|| task.tile(id))??;
            let cells = Tile { extent: tile.cells().extent, is_staggered: [false; _], ..tile };
            let land = cells.land(grid, &grid.land, 0);
            (!land.is_empty()).then_some((grid, cells, land))
        });
        let (grid, first, land) = coastal.or_else(|| {
            let (id, (_, grid)) =
                fields.clone().find(|(_, (it, _))| it.axes.contains(&Axis::Faces))?;
            Some((grid, task.tile(id)?, Runs::new()))
        })?;
        let extent = first.cells().extent;
        let (shape, split) = (extent[..first.axes].to_vec(), (0..first.axes).collect());
        let counted = sea(&land, shape.iter().map(|&len| (len, len)));
        let mut coast =
            Self { layouts: vec![Terms { shape, split, counted }], is_visible: land.is_empty() };
        let ids = task.launch.reads.iter().chain(&task.launch.writes);
        for (&id, stored) in ids.zip(task.stored()) {
            let tile = task.tile(id).filter(|tile| tile.cells().extent == extent);
            if let Some(((tiled, _), tile)) = task.schema.tiled(id).zip(tile) {
                coast.add_layout(tiled, grid, &tile);
                let is_zero =
                    || tile.bytes_of(&land, 0).into_iter().all(|run| all_zero(&stored[run]));
                coast.is_visible = coast.is_visible || (tile.extent == extent && is_zero());
            }
        }
        Some(coast)
    }

    fn add_layout(&mut self, tiled: &Tiled, grid: &Grid, tile: &Tile) {
        let shape = Vec::from_iter(tiled.spans(tile).map(|span| span.len()));
        let split = Vec::from_iter(tiled.split());
        if self.layouts.iter().any(|terms| (&terms.shape, &terms.split) == (&shape, &split)) {
            return;
        }
        // A shared face counts in the later tile. Only one on a wall has none.
        let lengths = tiled.cells().enumerate().map(|(axis, total)| {
            let (len, cells) = (tile.extent[axis], tile.cells().extent[axis]);
            let is_at_wall = (tile.origin[axis] + cells) as u64 == total && !grid.periodic[axis];
            (len, if is_at_wall { len } else { cells })
        });
        let counted = sea(&tile.land(grid, &grid.land, 0), lengths);
        self.layouts.push(Terms { shape, split, counted });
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
    /// The items that count in an array of `shape`, if that has the grid's axes where this does.
    fn counted_in(&self, shape: &[usize]) -> Option<Vec<Range<usize>>> {
        let (mut array, mut next) = (Tile { axes: self.split.len(), ..Tile::default() }, 0);
        for (axis, &at) in self.split.iter().enumerate() {
            array.extent[axis] = *shape.get(at).filter(|&&len| len == self.shape[at])?;
            (array.repeats[axis], next) = (shape[next..at].iter().product(), at + 1);
        }
        array.cell_bytes = shape[next..].iter().product();
        Some(array.bytes_of(&self.counted, 0))
    }
}

/// What is not `land` in a box. Each axis has a length, and a count of its first items to consider.
fn sea(land: &[Range<usize>], axes: impl Iterator<Item = (usize, usize)>) -> Runs {
    let rows = axes.fold(Vec::from_iter(Some(0..1)), |outer: Runs, (len, count)| {
        outer.into_iter().flatten().map(|at| at * len..at * len + count).collect()
    });
    let starts = [0].into_iter().chain(land.iter().map(|run| run.end));
    let ends = land.iter().map(|run| run.start).chain([usize::MAX]);
    intersection(&rows, &Vec::from_iter(starts.zip(ends).map(|(start, end)| start..end)))
}
