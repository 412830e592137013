//! Rectangular parts of an array, and copying between them.
//!
//! The axes after an array's last split one form a *cell*, which is contiguous.

use std::ops::Range;

/// A range of cells along each split axis. A tile's margins may lie below zero.
pub(super) type Region = Vec<Range<i64>>;

pub(super) fn cells(region: &Region) -> usize {
    region.iter().map(|range| (range.end - range.start).max(0) as usize).product()
}

pub(super) fn intersection(a: &Region, b: &Region) -> Region {
    a.iter().zip(b).map(|(a, b)| a.start.max(b.start)..a.end.min(b.end)).collect()
}

/// Every point of `region`, in row-major order.
pub(super) fn points(region: Region) -> impl Iterator<Item = Vec<i64>> {
    (0..cells(&region) as i64).map(move |mut index| {
        let mut point = vec![0; region.len()];
        for (coordinate, range) in point.iter_mut().zip(&region).rev() {
            let len = range.end - range.start;
            (*coordinate, index) = (range.start + index % len, index / len);
        }
        point
    })
}

/// The row-major index of `point` in `region`.
pub(super) fn index_in(region: &Region, point: &[i64]) -> usize {
    let step = |index, (range, at): (&Range<i64>, &i64)| {
        index * (range.end - range.start) + at - range.start
    };
    region.iter().zip(point).fold(0, step) as usize
}

/// Copies the cells of `part` between two row-major buffers, which cover these regions.
pub(super) fn copy(
    part: &Region,
    (from, from_region): (&[u8], &Region),
    (to, to_region): (&mut [u8], &Region),
    cell_bytes: usize,
) {
    let Some((row, outer)) = part.split_last().filter(|_| cells(part) > 0) else { return };
    let len = (row.end - row.start) as usize * cell_bytes;
    for start in points([outer, std::slice::from_ref(&(row.start..row.start + 1))].concat()) {
        let [source, target] = [from_region, to_region].map(|it| index_in(it, &start) * cell_bytes);
        to[target..target + len].copy_from_slice(&from[source..source + len]);
    }
}

/// A division of an array into blocks: along each axis, the ascending cells at which they begin,
/// and then the end.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Blocks(pub Vec<Vec<i64>>);

impl Blocks {
    /// The coordinates of all blocks.
    pub fn grid(&self) -> Region {
        self.0.iter().map(|bounds| 0..bounds.len() as i64 - 1).collect()
    }

    /// The cells of the block with these coordinates.
    pub fn region(&self, block: &[i64]) -> Region {
        let range = |(bounds, &at): (&Vec<i64>, &i64)| bounds[at as usize]..bounds[at as usize + 1];
        self.0.iter().zip(block).map(range).collect()
    }

    /// The coordinates of the blocks that have cells of `region`.
    pub fn covering(&self, region: &Region) -> impl Iterator<Item = Vec<i64>> + use<> {
        let range = |(bounds, cells): (&Vec<i64>, &Range<i64>)| {
            let first = bounds[1..].partition_point(|&end| end <= cells.start);
            let end = bounds[..bounds.len() - 1].partition_point(|&start| start < cells.end);
            first as i64..(if cells.is_empty() { first } else { end }) as i64
        };
        points(self.0.iter().zip(region).map(range).collect())
    }
}
