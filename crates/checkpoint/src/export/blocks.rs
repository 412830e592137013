//! The division of an array into one piece for each partition.

use std::ops::Range;

use stencil_zarr::Region;

/// Along each axis, the items of each block. Their starts and ends ascend, but two may overlap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Blocks(Vec<Vec<Range<u64>>>);

impl Blocks {
    /// Takes for each axis the ascending indices at which blocks begin, and then the end; and how
    /// many items a block shares with the next.
    pub fn new(axes: impl Iterator<Item = (Vec<u64>, u64)>) -> Self {
        let spans = |(bounds, shared): (Vec<u64>, u64)| {
            let end = bounds[bounds.len() - 1];
            bounds.windows(2).map(|pair| pair[0]..end.min(pair[1] + shared)).collect()
        };
        Self(axes.map(spans).collect())
    }

    /// How many there are along each axis.
    pub fn counts(&self) -> Vec<u64> {
        self.0.iter().map(|spans| spans.len() as u64).collect()
    }

    /// The items of the block with these coordinates.
    pub fn region(&self, block: &[u64]) -> Region {
        let range = |(spans, &at): (&Vec<Range<u64>>, &u64)| spans[at as usize].clone();
        self.0.iter().zip(block).map(range).into()
    }

    /// The coordinates of the blocks that have items of `region`, in row-major order.
    pub fn covering(&self, region: &Region) -> impl Iterator<Item = Vec<u64>> + use<> {
        let range = |(spans, items): (&Vec<Range<u64>>, Range<u64>)| {
            let first = spans.partition_point(|span| span.end <= items.start);
            let end = spans.partition_point(|span| span.start < items.end);
            first as u64..end.max(first) as u64
        };
        let blocks = Region::from(self.0.iter().zip(region.to_ranges()).map(range));
        blocks.indices().into_iter().map(|block| block.to_vec())
    }
}
