//! Orders for the tiles of a grid, in any number of dimensions.

use stencil_model::{Grid, PartitionId};

use super::division::{Demand, Division};

type Point = [u32; Grid::AXES_MAX];

/// Where each vertex lies.
pub(super) struct Tiles {
    extents: Vec<u32>,
    points: Vec<Point>,
}

impl Tiles {
    pub fn new(grid: &Grid, partitions: &[PartitionId]) -> Self {
        let points = partitions.iter().map(|&partition| grid.coordinates(partition)).collect();
        Self { extents: grid.tiles.to_vec(), points }
    }

    /// Cross-sections for [`Self::strips`] that make each of `ranks` runs nearly a cube. A zero
    /// marks the axis that the strips run along.
    pub fn strip_widths(&self, ranks: usize) -> impl Iterator<Item = Point> {
        let share = (self.points.len() / ranks).max(1) as u64;
        let long_axes = self.extents.iter().filter(|&&extent| extent > 1).count().max(1) as u32;
        let side = (1..).take_while(|side: &u64| side.pow(long_axes) <= share).count() as u32;
        let along = (0..self.extents.len()).filter(|&axis| self.extents[axis] > 1);
        along.flat_map(move |axis| {
            [side, side + 1].map(|width| std::array::from_fn(|a| if a == axis { 0 } else { width }))
        })
    }

    /// Up one strip and down the next. Where the sizes divide, this is the grid's own tiling.
    pub fn strips(&self, widths: &Point) -> Vec<usize> {
        let along = widths.iter().position(|&width| width == 0).unwrap_or(0);
        self.sorted_by(|point| {
            let snake = |before: u64, at: u32, count: u32| {
                let at = if before.is_multiple_of(2) { at } else { count - 1 - at };
                before * u64::from(count) + u64::from(at)
            };
            let across = (0..self.extents.len()).filter(|&axis| axis != along);
            let strip = across.fold(0, |strip, axis| {
                snake(strip, point[axis] / widths[axis], self.extents[axis].div_ceil(widths[axis]))
            });
            snake(strip, point[along], self.extents[along])
        })
    }

    /// Halves the ranks again and again, cutting their tiles across the longest axis.
    pub fn bisection(&self, demand: &Demand) -> Division {
        demand.bisect(|part, goal| {
            let spread = |&axis: &usize| {
                let values = || part.iter().map(|&vertex| self.points[vertex][axis]);
                values().max().unwrap_or(0) - values().min().unwrap_or(0)
            };
            let axis = (0..self.extents.len()).max_by_key(spread).unwrap_or(0);
            part.sort_unstable_by_key(|&vertex| (self.points[vertex][axis], vertex));
            Demand::prefix(part.iter().map(|&vertex| demand.weight(vertex)), goal)
        })
    }

    /// Deals the tiles to `ranks` by the lattice rule that keeps each rank's tiles furthest apart:
    /// tile (x, y, z) goes to rank x + a y + a² z, modulo their number.
    pub fn lattice(&self, ranks: usize) -> Vec<usize> {
        /// How many values of `a` are tried.
        const RULES_MAX: usize = 64;
        let axes: Vec<_> = (0..self.extents.len()).filter(|&axis| self.extents[axis] > 1).collect();
        let rank_of = |a: i64, at: &mut dyn Iterator<Item = i64>| {
            at.fold(0, |rank, coordinate| (rank * a + coordinate).rem_euclid(ranks as i64))
        };
        // Some tile within this distance along each axis has the same rank.
        let reach =
            (1..).find(|r: &i64| r.pow(axes.len().max(1) as u32) >= ranks as i64).unwrap_or(1);
        let (side, dimensions) = (2 * reach + 1, axes.len() as u32);
        let offset =
            |index: i64| (0..dimensions).map(move |axis| index / side.pow(axis) % side - reach);
        let spacing = |&a: &i64| {
            let same = (0..side.pow(dimensions) / 2).filter(|&i| rank_of(a, &mut offset(i)) == 0);
            same.map(|index| offset(index).map(|d| d * d).sum::<i64>()).min()
        };
        let rules = (1..=ranks as i64).step_by(ranks.div_ceil(RULES_MAX));
        let a = rules.max_by_key(spacing).unwrap_or(1);
        let owner = |point: &Point| rank_of(a, &mut axes.iter().map(|&axis| point[axis].into()));
        self.points.iter().map(|point| owner(point) as usize).collect()
    }

    fn sorted_by<K: Ord>(&self, key: impl Fn(&Point) -> K) -> Vec<usize> {
        let mut order: Vec<_> = (0..self.points.len()).collect();
        order.sort_by_cached_key(|&vertex| key(&self.points[vertex]));
        order
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thin_strips_step_from_a_tile_to_its_neighbour() {
        for extents in [&[16, 16][..], &[8, 8, 8], &[4, 4, 4, 4]] {
            let grid = Grid::new(extents);
            let partitions: Vec<_> = (0..grid.count() as u32).map(PartitionId).collect();
            let tiles = Tiles::new(&grid, &partitions);
            for widths in [[0, 1, 1, 1, 1, 1], [1, 0, 1, 1, 1, 1]] {
                for pair in tiles.strips(&widths).windows(2) {
                    let (a, b) = (tiles.points[pair[0]], tiles.points[pair[1]]);
                    assert_eq!(a.iter().zip(b).map(|(a, b)| a.abs_diff(b)).sum::<u32>(), 1);
                }
            }
        }
    }
}
