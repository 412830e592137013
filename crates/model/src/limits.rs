//! Bounds on what statements can make every controller build. One that ran out of memory would do so
//! again at each restart, since the statement would be in its log.

use crate::{Body, Change, Declaration, Grid, ModelError, Op, Structure, Topology};

/// The most of something that a job or a block may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limit {
    /// How many.
    pub most: u64,
    what: &'static str,
    remedy: &'static str,
}

const FEWER_TILES: &str = "use fewer, larger ones. A grid's `tiles` says how many it has along each \
    axis, not how large they are";
const SHORTER_BODY: &str = "a loop or a branch is sent whole, so put less in it, or let an inner \
    `repeat` do the repeating";

impl Limit {
    /// Each takes a controller about 500 bytes.
    pub const PARTITIONS: Self = Self::new(1 << 20, "partitions in the job", FEWER_TILES);
    /// Tiles of land count here too.
    pub const TILES: Self = Self::new(1 << 23, "tiles in a grid", FEWER_TILES);
    /// Each takes a controller about 40 bytes. Every topology counts as one for each partition.
    pub const LINKS: Self = Self::new(
        1 << 24,
        "links between partitions, over all grids and graphs",
        "use fewer partitions or neighbours, and declare each grid only once",
    );
    /// Each takes a controller 8 bytes. A partition is told of its neighbours' subsets too.
    pub const MEMBERS: Self = Self::new(
        1 << 27,
        "members of subsets, counting their neighbours",
        "the job keeps every subset, so use fewer, or have the kernel skip the other partitions",
    );
    /// Launches and operations on values.
    pub const OPS: Self = Self::new(1 << 18, "launches and operations in one block", SHORTER_BODY);
    /// A history counts with all its slots.
    pub const VALUES: Self = Self::new(1 << 20, "values in one block", SHORTER_BODY);
    /// Compiling takes time in proportion to this and the ops.
    pub const DEPTH: Self =
        Self::new(1 << 10, "loops and branches inside each other", SHORTER_BODY);

    const fn new(most: u64, what: &'static str, remedy: &'static str) -> Self {
        Self { most, what, remedy }
    }

    /// Checks that `count` is within it.
    pub fn check(self, count: u64) -> Result<(), ModelError> {
        let Self { most, what, remedy } = self;
        if count <= most { Ok(()) } else { Err(ModelError::TooMany { count, what, most, remedy }) }
    }
}

impl Structure {
    /// Checks that the job stays within its limits if it makes all these changes. It takes time in
    /// proportion to the topologies and subsets, and to the partitions that have lists of indices.
    pub fn check_growth(&self, changes: &[&Change]) -> Result<(), ModelError> {
        let (mut partitions, mut graph_links) = (self.partitions().len(), self.graph_link_count());
        let (mut new_topologies, mut new_members, mut grows) = (Vec::new(), 0, false);
        for change in changes {
            match change {
                Change::Declare(Declaration::Topology(topology)) => new_topologies.push(topology),
                Change::Set(set) => new_members += set.len(),
                Change::Edit(edit) if edit.add.len() + edit.add_edges.len() > 0 => {
                    partitions = (partitions + edit.add.len()).saturating_sub(edit.remove.len());
                    graph_links += edit.add_edges.len().saturating_sub(edit.remove_edges.len());
                }
                _ => continue,
            }
            grows = true;
        }
        if !grows {
            return Ok(());
        }
        let (partitions, graph_links) = (partitions as u64, graph_links as u64);
        Limit::PARTITIONS.check(partitions)?;
        // The links of graphs count twice, since the structure holds them too.
        let (mut links, mut neighbours) = (2 * graph_links, 0);
        for topology in self.schema().topologies.iter().chain(new_topologies) {
            links += partitions;
            if let Topology::Grid(grid) = topology {
                Limit::TILES.check(grid.count())?;
                links += partitions.min(grid.count()) * neighbours_max(grid);
                neighbours = neighbours.max(neighbours_max(grid));
            } else if let Topology::Indexed(lists) = topology {
                links += lists.link_count();
                neighbours = neighbours.max(lists.link_count() / partitions.max(1));
            }
        }
        Limit::LINKS.check(links)?;
        let members = new_members + self.sets().iter().map(|set| set.len()).sum::<usize>();
        Limit::MEMBERS.check(members as u64 * (1 + neighbours + graph_links / partitions.max(1)))
    }
}

/// The most links that a tile has, but for those across a fold.
fn neighbours_max(grid: &Grid) -> u64 {
    let on_axis = |(&tiles, &wraps): (&u32, &bool)| match wraps {
        true => 2,
        false => u64::from(tiles.clamp(1, 3)) - 1,
    };
    let axes = grid.tiles.iter().zip(&grid.periodic).take(Grid::AXES_MAX).map(on_axis);
    if grid.corners { axes.map(|sides| sides + 1).product::<u64>() - 1 } else { axes.sum() }
}

/// Checks a block's size, before anything is built from it.
pub(crate) fn check_body(body: &Body) -> Result<(), ModelError> {
    Limit::OPS.check(body.ops.len() as u64)?;
    let (mut depth, mut slots) = (0_u64, 0);
    for op in &body.ops {
        match op {
            Op::Begin => depth += 1,
            Op::End(_) => depth = depth.saturating_sub(1),
            Op::Record(record) => slots += u64::from(record.limit.min(crate::Record::LIMIT_MAX)),
            _ => {}
        }
        Limit::DEPTH.check(depth)?;
    }
    Limit::VALUES.check(slots.max(body.registers.into()))
}
