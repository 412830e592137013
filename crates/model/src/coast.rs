//! Which of a task's terms count in its reductions, for each meaning that their shape may have.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::land::{Runs, all_zero, intersection};
use crate::{Axis, Grid, KernelError, Link, Task, Tile, Tiled};

/// What a task's reductions must leave out, so that they do not depend on the tiling: land, and the
/// faces that its tile shares with later ones. [`Terms`](crate::Terms) are matched to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coast {
    /// Where terms may lie: in the cells, and then on each kind of face that the task's fields have.
    points: Vec<Points>,
    /// The usual ways to lay out terms: one for each cell, and then like each field.
    layouts: Vec<Reading>,
    /// Whether the kernel can have left land out of a subtotal: there is none, or one of the task's
    /// fields is zero on all of it.
    pub(crate) is_visible: bool,
    /// Whether it is a whole automatic tile, whose totals are compared with those of its parts.
    pub(crate) is_tried_in_parts: bool,
}

/// The cells of a tile, or its faces of one kind. Runs are indices into the box that those make.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Points {
    extent: Vec<usize>,
    land: Runs,
    /// How many of the first points on each axis no later tile counts.
    own: Vec<usize>,
    /// The other points at sea that it counts, since an edit has removed the later tiles there.
    orphans: Runs,
}

/// A tile's links, and whether those include its diagonal neighbours.
type Links<'a> = (&'a [Link], bool);

/// One way to take an array for the terms of a tile.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Reading {
    shape: Vec<usize>,
    /// Which of those is each of the grid's axes. Their lengths are those of some [`Points`].
    split: Vec<usize>,
}

impl Coast {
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
        let shape = extent[..first.axes].to_vec();
        let mut coast = Self {
            points: vec![Points {
                extent: shape.clone(),
                land: land.clone(),
                own: shape.clone(),
                orphans: Runs::new(),
            }],
            layouts: vec![Reading { shape, split: (0..first.axes).collect() }],
            is_visible: land.is_empty(),
            is_tried_in_parts: grid.auto && task.part.is_none(),
        };
        let mut corners = Tile { extent, is_staggered: [false; _], ..first };
        let ids = task.launch.reads.iter().chain(&task.launch.writes);
        let twin = task.schema.with_corners(grid);
        for (&id, stored) in ids.zip(task.stored()) {
            let tile = task.tile(id).filter(|tile| tile.cells().extent == extent);
            let Some(((tiled, _), tile)) = task.schema.tiled(id).zip(tile) else { continue };
            // What is computed from two staggered fields, such as vorticity, may lie on both.
            for axis in (0..tile.axes).filter(|&axis| tile.is_staggered[axis]) {
                (corners.is_staggered[axis], corners.extent[axis]) = (true, tile.extent[axis]);
            }
            let links = task.links.get(twin.unwrap_or(tiled.grid).index()).filter(|_| !grid.auto);
            let links = links.map(|links| (&links[..], twin.is_some()));
            coast.add_points(tiled, grid, &tile, links);
            coast.add_points(tiled, grid, &corners, links);
            let shape = tiled.spans(&tile).map(|span| span.len()).collect();
            let layout = Reading { shape, split: tiled.split().collect() };
            if !coast.layouts.contains(&layout) {
                coast.layouts.push(layout);
            }
            let is_zero = || tile.bytes_of(&land, 0).into_iter().all(|run| all_zero(&stored[run]));
            coast.is_visible = coast.is_visible || (tile.extent == extent && is_zero());
        }
        Some(coast)
    }

    fn add_points(&mut self, tiled: &Tiled, grid: &Grid, tile: &Tile, links: Option<Links<'_>>) {
        let extent = tile.extent[..tile.axes].to_vec();
        if self.points.iter().any(|points| points.extent == extent) {
            return;
        }
        // A shared face counts in the later tile. Only one on a wall has none.
        let own = tiled.cells().enumerate().map(|(axis, total)| {
            let cells = tile.cells().extent[axis];
            let is_at_wall = (tile.origin[axis] + cells) as u64 == total && !grid.periodic[axis];
            if is_at_wall { extent[axis] } else { cells }
        });
        let (own, land) = (own.collect(), tile.land(grid, &grid.land, 0));
        let mut points = Points { extent, land, own, orphans: Runs::new() };
        points.orphans = links.map_or(Runs::new(), |links| points.orphans_among(links, grid, tile));
        self.points.push(points);
    }

    /// The number of cells on each axis of the tile.
    pub fn extent(&self) -> &[usize] {
        &self.points[0].extent
    }

    /// The cells that are sea, as runs of row-major indices.
    pub fn sea(&self) -> Vec<Range<usize>> {
        self.counted(&self.layouts[0], false)
    }

    /// Whether a Python kernel's array of `shape` is a subtotal, unless it says otherwise.
    pub fn is_subtotal(&self, shape: &[usize]) -> bool {
        matches!(self.usual(shape, false), Ok(None))
    }

    pub(crate) fn has_land(&self) -> bool {
        !self.points[0].land.is_empty()
    }

    /// The runs of terms that count, in a row-major array.
    pub(crate) fn counted(&self, reading: &Reading, keeps_shared_faces: bool) -> Runs {
        let points = self.points_of(reading).expect("a reading is made only if it fits");
        let own = if keeps_shared_faces { &points.extent } else { &points.own };
        let mut counted = sea(&points.land, points.extent.iter().copied().zip(own.iter().copied()));
        if !(keeps_shared_faces || points.orphans.is_empty()) {
            counted.extend(points.orphans.iter().cloned());
            counted.sort_by_key(|run| run.start);
        }
        let Reading { shape, split } = reading;
        if !split.is_sorted() {
            return reading.transposed_items(&counted);
        }
        let (mut array, mut next) = (Tile { axes: split.len(), ..Tile::default() }, 0);
        for (axis, &at) in split.iter().enumerate() {
            array.extent[axis] = shape[at];
            (array.repeats[axis], next) = (shape[next..at].iter().product(), at + 1);
        }
        array.cell_bytes = shape[next..].iter().product();
        array.bytes_of(&counted, 0)
    }

    fn points_of(&self, reading: &Reading) -> Option<&Points> {
        let lengths = || reading.split.iter().map(|&at| reading.shape.get(at));
        self.points.iter().find(|points| lengths().eq(points.extent.iter().map(Some)))
    }

    /// The reading of an array whose kernel says that the grid's axes are `split`.
    pub(crate) fn labelled(
        &self,
        shape: &[usize],
        split: &[usize],
    ) -> Result<Reading, KernelError> {
        let reading = Reading { shape: shape.to_vec(), split: split.to_vec() };
        let are_distinct = (0..split.len()).all(|n| !split[..n].contains(&split[n]));
        match are_distinct && self.points_of(&reading).is_some() {
            true => Ok(reading),
            false => Err(Self::misfit(shape, self.extent())),
        }
    }

    /// The error of terms that do not have the grid's axes where their kernel says.
    pub(crate) fn misfit(shape: &[usize], cells: &[usize]) -> KernelError {
        format!(
            "its terms of shape {shape:?} do not have its tile's {cells:?} cells on the axes that it \
             named; name the place of each of the grid's axes, and leave out margins. Terms on faces \
             need a field that is staggered like them in the launch"
        )
        .into()
    }

    /// What an array of `shape` is usually taken for; or `None` for a subtotal.
    ///
    /// The array may have the shape of one of the task's fields; or else differ from that on
    /// unsplit axes, or be such a field's items in one row; or else have the grid's axes first.
    /// A native kernel may also have joined only some of a field's axes. Joined axes are recognised
    /// only so that they can be refused, and are not taken for a subtotal.
    pub(crate) fn usual(
        &self,
        shape: &[usize],
        is_native: bool,
    ) -> Result<Option<Reading>, KernelError> {
        let is_exact = self.layouts.iter().any(|layout| layout.shape == shape);
        let fitting = self.layouts.iter().filter_map(|layout| match *shape {
            _ if is_exact && layout.shape != shape => None,
            [count] if count == layout.shape.iter().product() => Some(layout.clone()),
            _ if shape.len() == layout.shape.len() => layout.stretched_to(shape),
            _ => None,
        });
        let found = self.only(fitting, shape)?.or_else(|| self.layouts[0].stretched_to(shape));
        if found.is_some() || !is_native {
            return Ok(found);
        }
        self.only(self.layouts.iter().filter(|layout| layout.regroups_to(shape)).cloned(), shape)
    }

    /// The first of `readings`, if they all count the same terms.
    fn only(
        &self,
        mut readings: impl Iterator<Item = Reading>,
        shape: &[usize],
    ) -> Result<Option<Reading>, KernelError> {
        let Some(first) = readings.next() else { return Ok(None) };
        let agrees = |other: Reading| self.counted(&other, false) == self.counted(&first, false);
        if readings.filter(|other| *other != first).all(agrees) {
            return Ok(Some(first));
        }
        Err(KernelError::ambiguous(format!(
            "its terms of shape {shape:?} could be laid out like either of two fields, so it is \
             not known which of them to leave out; keep their axes (in C, with \
             stencil_shape_terms) and say which are the grid's, with stencil.terms or \
             stencil_grid_axes, or reduce each field in a launch of its own"
        )))
    }

    /// The other ways in which an array of `shape` could hold a term for each cell or face.
    /// The shape of the cells, or of a field, has no others.
    pub(crate) fn rivals(
        &self,
        shape: &[usize],
        usual: Option<&Reading>,
        is_native: bool,
    ) -> Vec<Reading> {
        let axes = self.extent().len();
        let at = |split: Vec<usize>| Reading { shape: shape.to_vec(), split };
        let slices = || self.layouts.iter().flat_map(Reading::slices);
        let like_fields =
            || slices().filter(|it| it.shape.len() == shape.len()).map(|slice| at(slice.split));
        let starts = shape.len().checked_sub(axes).into_iter().flat_map(|last| [0, last]);
        let at_ends = starts.map(|start| at((start..start + axes).collect()));
        let fits = |reading: &Reading| self.points_of(reading).is_some();
        let mut found = Vec::new();
        match usual {
            Some(usual) if self.layouts.contains(usual) => {}
            Some(usual) => {
                found.extend(like_fields());
                if !self.layouts.iter().any(|layout| layout.could_give(usual)) {
                    found.extend(at_ends);
                }
            }
            None => {
                found.extend(like_fields().chain(at_ends).filter(fits));
                if found.is_empty() {
                    for split in subsets(shape.len()).filter(|it| it.len() == axes) {
                        found.extend([split.iter().rev().copied().collect(), split].map(at));
                    }
                }
                let faces = self.points.iter().map(|points| Reading {
                    shape: points.extent.clone(),
                    split: (0..axes).collect(),
                });
                let has_count = |it: &Reading| count(&it.shape) == count(shape);
                let could_be = |it: &Reading| it.regroups_to(shape) || is_native && has_count(it);
                found.extend(slices().chain(faces).filter(could_be));
            }
        }
        found.retain(|reading| Some(reading) != usual && fits(reading));
        found.sort_unstable();
        found.dedup();
        found
    }

    /// The grid's axes whose places an unlabelled array of `shape` does not show, because some other
    /// axis is as long. Each comes with its usual place. Of two that could only be taken for each
    /// other, as on a square tile, just the first is given.
    pub fn doubtful_axes(&self, shape: &[usize]) -> Vec<(usize, usize)> {
        let usual = self.usual(shape, false).ok().flatten().filter(|it| it.shape == shape);
        let Some((usual, points)) = usual.as_ref().and_then(|it| Some((it, self.points_of(it)?)))
        else {
            return Vec::new();
        };
        let leaves_any_out = self.has_land() || points.own != points.extent;
        let is_like_levels = |axis: usize| {
            let has_it = |it: &Reading| it.unsplit().any(|at| it.shape[at] == points.extent[axis]);
            leaves_any_out && self.layouts.iter().chain([usual]).any(has_it)
        };
        let could_swap = |a: usize, b: usize| {
            let [mut extent, mut own] = [&points.extent, &points.own].map(Vec::clone);
            extent.swap(a, b);
            own.swap(a, b);
            let would_matter = |it: &Points| self.has_land() || it.own != own;
            self.points.iter().any(|it| it.extent == extent && would_matter(it))
        };
        let axes = usual.split.len();
        let is_doubtful = |&axis: &usize| {
            points.extent[axis] > 1
                && (is_like_levels(axis) || (axis + 1..axes).any(|later| could_swap(axis, later)))
        };
        (0..axes).filter(is_doubtful).map(|axis| (axis, usual.split[axis])).collect()
    }

    fn sea_count(&self) -> usize {
        count(self.extent()) - self.points[0].land.iter().map(Range::len).sum::<usize>()
    }

    /// Whether an axis of `shape` could run over the cells at sea, on a tile that has land.
    pub(crate) fn has_axis_of_sea(&self, shape: &[usize]) -> bool {
        self.has_land() && shape.contains(&self.sea_count())
    }

    /// Whether an array of `shape` could hold a field's levels in the cells at sea, or the
    /// interfaces between or around those levels.
    pub(crate) fn could_be_selected(&self, shape: &[usize]) -> bool {
        let cells = [self.sea_count()];
        self.has_land()
            && self.layouts.iter().any(|layout| {
                let levels = Vec::from_iter(layout.unsplit().map(|at| layout.shape[at]));
                let (first, last) =
                    ([&cells, &levels[..]].concat(), [&levels[..], &cells].concat());
                let is_like = |other: &[usize], at: usize| {
                    let is_near = |(a, b): (&usize, &usize)| a.abs_diff(*b) <= 1;
                    shape.len() == other.len()
                        && shape[at] == cells[0]
                        && shape.iter().zip(other).all(is_near)
                };
                !levels.is_empty()
                    && (is_like(&first, 0)
                        || is_like(&last, levels.len())
                        || shape == [count(&first)])
            })
    }

    /// Whether an array of `shape` could be a field that was reduced along one of the grid's axes.
    pub(crate) fn could_be_partial(&self, shape: &[usize]) -> bool {
        self.layouts.iter().any(|layout| {
            layout.split.iter().any(|&gone| {
                let mut rest = layout.shape.iter().enumerate().filter(|&(at, _)| at != gone);
                shape.iter().all(|len| rest.any(|(_, other)| other == len))
            })
        })
    }
}

impl Points {
    /// Of the tiles that have a point, the last that is in the job counts it. A diagonal one that
    /// cannot be among the `links` is taken to be in the job.
    fn orphans_among(&self, (links, has_corners): Links<'_>, grid: &Grid, tile: &Tile) -> Runs {
        let axes = 0..tile.axes;
        let is_shared = |axis: usize| self.own[axis] < self.extent[axis];
        let is_linked = |side| links.iter().any(|link| link.side == side);
        let is_beside = |offsets: &[i8]| offsets.iter().filter(|&&it| it != 0).count() == 1;
        let reaches = |offsets: &[i8], axis: usize| match offsets[axis] {
            0 => true,
            1 => is_shared(axis),
            _ => tile.is_staggered[axis] && (tile.origin[axis] > 0 || grid.periodic[axis]),
        };
        let later = grid.margins().map(|side| (side, grid.offsets(side)));
        let later =
            later.filter(|(_, it)| *it > [0; _] && axes.clone().all(|axis| reaches(it, axis)));
        let (present, gone): (Vec<_>, Vec<_>) =
            later.partition(|(side, it)| is_linked(*side) || !(has_corners || is_beside(it)));
        if gone.is_empty() {
            return Runs::new();
        }
        let is_orphan = |&point: &usize| {
            let index = |axis: usize| point / count(&self.extent[axis + 1..]) % self.extent[axis];
            let has_it = |offsets: &[i8]| {
                axes.clone().all(|axis| match offsets[axis] {
                    0 => true,
                    1 => index(axis) == self.own[axis],
                    _ => index(axis) == 0,
                })
            };
            axes.clone().any(|axis| index(axis) == self.own[axis])
                && !present.iter().any(|(_, offsets)| has_it(offsets))
        };
        let at_sea = sea(&self.land, self.extent.iter().map(|&len| (len, len)));
        at_sea.into_iter().flatten().filter(is_orphan).map(|point| point..point + 1).collect()
    }
}

impl Reading {
    fn unsplit(&self) -> impl Iterator<Item = usize> {
        (0..self.shape.len()).filter(|at| !self.split.contains(at))
    }

    /// Whether an array of `shape` has joined some of its axes, and so has lost their order.
    pub(crate) fn is_flattened_in(&self, shape: &[usize]) -> bool {
        let axes = |shape: &[usize]| shape.iter().filter(|&&len| len > 1).count();
        axes(shape) < axes(&self.shape)
    }

    /// The items that lie on `points`, if the grid's axes are out of order.
    fn transposed_items(&self, points: &[Range<usize>]) -> Runs {
        let is_counted = |item: &usize| {
            let index = |at: usize| item / count(&self.shape[at + 1..]) % self.shape[at];
            let point = self.split.iter().fold(0, |point, &at| point * self.shape[at] + index(at));
            let next = points.partition_point(|run| run.end <= point);
            points.get(next).is_some_and(|run| run.contains(&point))
        };
        (0..count(&self.shape)).filter(is_counted).map(|item| item..item + 1).collect()
    }

    /// The same for an array of `shape`, if that has the grid's axes where this does.
    fn stretched_to(&self, shape: &[usize]) -> Option<Self> {
        let fits = self.split.iter().all(|&at| shape.get(at) == Some(&self.shape[at]));
        fits.then(|| Self { shape: shape.to_vec(), split: self.split.clone() })
    }

    /// Whether `other` could be some of its levels, or the interfaces around those.
    fn could_give(&self, other: &Self) -> bool {
        (self.shape.len(), &self.split) == (other.shape.len(), &other.split)
            && self.unsplit().all(|at| other.shape[at] <= self.shape[at] + 1)
    }

    /// Whether joining some of its axes gives `shape`.
    fn regroups_to(&self, shape: &[usize]) -> bool {
        let is_cut_at = |items| (0..=self.shape.len()).any(|n| count(&self.shape[..n]) == items);
        count(shape) == count(&self.shape)
            && (0..shape.len()).all(|n| is_cut_at(count(&shape[..n])))
    }

    /// What is left of it without any of its unsplit axes, in each way.
    fn slices(&self) -> impl Iterator<Item = Self> {
        let choices = subsets(self.shape.len());
        choices.filter(|kept| self.split.iter().all(|at| kept.contains(at))).map(|kept| Self {
            shape: kept.iter().map(|&at| self.shape[at]).collect(),
            split: (0..kept.len()).filter(|&at| self.split.contains(&kept[at])).collect(),
        })
    }
}

fn count(shape: &[usize]) -> usize {
    shape.iter().product()
}

/// Each choice of some of an array's `axes`. Any beyond the sixteenth are never chosen.
fn subsets(axes: usize) -> impl Iterator<Item = Vec<usize>> {
    let axes = axes.min(16);
    (0..1 << axes).map(move |bits: usize| (0..axes).filter(|at| bits >> at & 1 == 1).collect())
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
