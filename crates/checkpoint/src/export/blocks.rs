//! The division of an array into one piece for each partition.

use stencil_zarr::Region;

/// Along each axis, the ascending indices at which pieces begin, and then the end.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Blocks(pub Vec<Vec<u64>>);

impl Blocks {
    /// How many there are along each axis.
    pub fn counts(&self) -> Vec<u64> {
        self.0.iter().map(|bounds| bounds.len() as u64 - 1).collect()
    }

    /// The items of the block with these coordinates.
    pub fn region(&self, block: &[u64]) -> Region {
        let range = |(bounds, &at): (&Vec<u64>, &u64)| bounds[at as usize]..bounds[at as usize + 1];
        self.0.iter().zip(block).map(range).into()
    }

    /// The coordinates of the blocks that have items of `region`.
    pub fn covering(&self, region: &Region) -> impl Iterator<Item = Vec<u64>> + use<> {
        let range = |(bounds, items): (&Vec<u64>, std::ops::Range<u64>)| {
            let first = bounds[1..].partition_point(|&end| end <= items.start);
            let end = bounds[..bounds.len() - 1].partition_point(|&start| start < items.end);
            first as u64..end.max(first) as u64
        };
        let blocks = Region::from(self.0.iter().zip(region.to_ranges()).map(range));
        blocks.indices().into_iter().map(|block| block.to_vec())
    }
}
