//! Runs a kernel on a part of its tile.
//!
//! A job with [automatic tiles](crate::Grid::auto) promises that its kernels work on any rectangle
//! of cells. Stencil uses that to compute a tile's edges ahead of the rest, and checks it by
//! comparing a task with the same task done in parts. A part always runs on a copy of its cells,
//! laid out like any tile, so a kernel that writes in place is safe.

use std::ops::Range;
use std::sync::Arc;

use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::{
    Accumulator, Buffer, FieldId, Kernel, KernelError, KernelId, Launch, PartitionId, Rectangle,
    Scalar, Schema, Task, Tile,
};

/// Fills the margins that a kernel must not use. In every type it is a finite number other than zero,
/// so it changes whatever it is added to, and shows what is added to it.
const FILLER: u8 = 0x3F;

/// A task on a part of a tile: copies of its inputs, and then its results. Reusing one for parts
/// of the same launch does not allocate.
#[derive(Default)]
pub struct Part {
    cells: Rectangle,
    reads: Vec<Arc<Buffer>>,
    writes: Vec<Buffer>,
    reductions: Vec<Accumulator>,
    /// The cells of one field, on their way back to the tile.
    results: Buffer,
}

impl Part {
    /// Copies `cells` from the fields of `whole`.
    pub fn copy_from(&mut self, whole: &Task<'_>, cells: Rectangle) {
        let Launch { reads, writes, .. } = whole.launch;
        self.reads.resize_with(self.reads.len().max(reads.len()), Arc::default);
        self.writes.resize_with(self.writes.len().max(writes.len()), Buffer::default);
        let copies =
            self.reads[..reads.len()].iter_mut().map(Arc::make_mut).chain(&mut self.writes);
        for ((&field, stored), copy) in reads.iter().chain(writes).zip(whole.stored()).zip(copies) {
            let tile = whole.tile(field).expect("only launches on tiled fields have parts");
            let part = part_of(whole, field, &cells);
            let bytes = part.stored_bytes();
            if copy.capacity() < bytes && !copy.is_shared() {
                *copy = Buffer::reserved(bytes);
            }
            copy.clear();
            tile.read(&tile.around(&cells, tile.width), stored, copy);
            if whole.launch.padded.contains(&field) {
                part.blank_margins(copy);
            } else if !whole.launch.shows_margins(field) {
                part.visit_margins(|run| copy[run].fill(FILLER));
            }
        }
        self.cells = cells;
    }

    /// Runs `kernel` on the copies, with the launch and parameters of `whole`.
    pub fn run(&mut self, whole: &Task<'_>, kernel: &dyn Kernel) -> Result<(), KernelError> {
        let launch = whole.launch;
        self.reductions.clear();
        self.reductions.extend(launch.reductions.iter().map(|r| Accumulator::new(r.0)));
        Task {
            part: Some(&self.cells),
            reads: &self.reads[..launch.reads.len()],
            writes: &mut self.writes[..launch.writes.len()],
            reductions: &mut self.reductions,
            ..*whole
        }
        .run(kernel)
    }

    /// Writes its results into the fields of `whole`.
    pub fn copy_back(&mut self, whole: &mut Task<'_>) {
        for (index, &field) in whole.launch.writes.iter().enumerate() {
            let (tile, cells) = (whole.tile(field).expect("it is tiled"), &self.cells);
            self.results.clear();
            part_of(whole, field, cells).read_cells(cells, &self.writes[index], &mut self.results);
            tile.write_cells(cells, &mut whole.writes[index], &self.results);
        }
    }

    /// Whether the kernel has changed the filler around a field that it writes.
    fn has_written_filler(&self, whole: &Task<'_>) -> bool {
        let mut has_changed = false;
        let written = whole.launch.writes.iter().zip(&self.writes);
        for (&field, copy) in written.filter(|&(&field, _)| !whole.launch.shows_margins(field)) {
            let check =
                |run: Range<usize>| has_changed |= copy[run].iter().any(|&byte| byte != FILLER);
            part_of(whole, field, &self.cells).visit_margins(check);
        }
        has_changed
    }

    /// The part's copy of the field at `index` in the launch's writes, stored like a tile.
    pub fn written(&self, index: usize) -> &[u8] {
        &self.writes[index]
    }
}

impl Task<'_> {
    /// Gives `trial` a copy of this task that lacks the last cell along one of the grid's axes,
    /// unless it has no other. The copies of its fields keep their full size, in case a kernel
    /// counts on that.
    pub fn with_shorter_copy<T>(
        &self,
        axis: usize,
        trial: impl FnOnce(&mut Task<'_>) -> T,
    ) -> Option<T> {
        let whole = self.cells().filter(|cells| cells.extent[axis] > 1)?;
        let mut cells = whole.clone();
        cells.extent[axis] -= 1;
        let copy = |(&field, stored): (&FieldId, &Buffer)| {
            let Some(tile) = self.tile(field) else { return Some(stored.clone()) };
            (tile.cells() == whole).then(|| {
                let stored = &stored[self.window(field, stored.len())];
                let mut copy = Buffer::reserved(stored.len());
                tile.read(&tile.around(&cells, tile.width), stored, &mut copy);
                copy.resize(stored.len());
                copy
            })
        };
        let Launch { reads, writes, .. } = self.launch;
        let copies = reads.iter().chain(writes).zip(self.stored()).map(copy);
        let mut writes = copies.collect::<Option<Vec<_>>>()?;
        let reads = Vec::from_iter(writes.drain(..reads.len()).map(Arc::new));
        let mut reductions = Vec::from_iter(self.reductions.iter().map(Accumulator::emptied));
        Some(trial(&mut Task {
            part: Some(&cells),
            is_in_place: false,
            reads: &reads,
            writes: &mut writes,
            reductions: &mut reductions,
            ..*self
        }))
    }
}

fn part_of(whole: &Task<'_>, field: FieldId, cells: &Rectangle) -> Tile {
    whole.schema.part(field, cells).expect("only launches on tiled fields have parts")
}

/// The error of a kernel that does not work on any rectangle, as `evidence` shows.
pub fn depends_on_tiles(evidence: &str) -> KernelError {
    format!(
        "with tiles=\"auto\" a kernel must work on any rectangle, but {evidence}. Compute each \
         cell only from its global index and from the cells within the halo's depth, as they were \
         before the launch; or give the grid a fixed number of tiles"
    )
    .into()
}

/// Decides which of one partition's tasks are compared with the same task done in parts.
///
/// A kernel's first two launches have such a check, and then ever fewer, down to one in
/// [`Self::INTERVAL_MAX`]. On a grid of many tiles, the tiles take turns at them.
#[derive(Default)]
pub struct RectangleChecks {
    /// How many tasks each kernel has run, by [`KernelId`].
    runs: Vec<u64>,
}

impl RectangleChecks {
    /// A check costs a little more than the task, so this bounds the loss to about 0.1%.
    const INTERVAL_MAX: u64 = 1024;
    /// A check covers at least this many tiles, or all of them if there are fewer.
    const TILES_MIN: u32 = 64;
    /// A check also covers at least one tile in this many.
    const TURNS_MAX: u32 = 8;

    /// Runs `task`. If it is on automatic tiles and its turn has come, also runs it in parts, and
    /// fails unless those give the same bits.
    pub fn run(&mut self, task: &mut Task<'_>, kernel: &dyn Kernel) -> Result<(), KernelError> {
        let Task { launch, schema, partition, .. } = *task;
        if schema.auto_tiles().is_none() || launch.whole_tiles {
            return task.run(kernel);
        }
        let is_due = self.is_due(schema, launch.kernel, partition);
        self.count(launch.kernel);
        let first_field = launch.writes.iter().chain(&launch.reads).next();
        match first_field.filter(|_| is_due).and_then(|&field| task.tile(field)) {
            Some(tile) => run_twice(task, kernel, &tile),
            None => task.run(kernel),
        }
    }

    /// Whether the next task of `kernel` in `partition`, which is on automatic tiles, is checked.
    pub fn is_due(&self, schema: &Schema, kernel: KernelId, partition: PartitionId) -> bool {
        let earlier = self.runs.get(kernel.index()).copied().unwrap_or(0);
        let check = match earlier {
            0 => 0,
            _ if earlier.is_multiple_of(Self::INTERVAL_MAX) => 5 + earlier / Self::INTERVAL_MAX,
            _ if earlier.is_power_of_two() && earlier.ilog2().is_multiple_of(2) => {
                1 + u64::from(earlier.ilog2() / 2)
            }
            _ => return false,
        };
        let turns = (tile_count(schema) / Self::TILES_MIN).clamp(1, Self::TURNS_MAX);
        // The turn comes from a hash, since the tile's number alone could pick whole columns of the
        // grid.
        let own_turn = xxh3_64(&partition.0.to_le_bytes()) >> 1;
        (own_turn + check).is_multiple_of(turns.into())
    }

    /// Counts a task of `kernel` that does not go through [`Self::run`].
    pub fn count(&mut self, kernel: KernelId) {
        self.runs.resize(self.runs.len().max(kernel.index() + 1), 0);
        self.runs[kernel.index()] += 1;
    }
}

fn tile_count(schema: &Schema) -> u32 {
    schema.auto_tiles().into_iter().flatten().product()
}

/// What a task wrote, as a hash for each field, and what it contributed to reductions.
struct Results {
    hashes: Vec<Xxh3Default>,
    reductions: Vec<Accumulator>,
    /// The reductions without the parts that are all land, since another tiling might leave those
    /// out of the job.
    at_sea: Vec<Accumulator>,
}

impl Results {
    fn new(task: &Task<'_>) -> Self {
        let reductions: Vec<_> =
            task.launch.reductions.iter().map(|r| Accumulator::new(r.0)).collect();
        let hashes = vec![Xxh3Default::new(); task.writes.len()];
        Self { hashes, at_sea: reductions.clone(), reductions }
    }

    fn of_parts(
        whole: &Task<'_>,
        kernel: &dyn Kernel,
        parts: &[Rectangle],
    ) -> Result<Self, KernelError> {
        let (mut results, mut part) = (Self::new(whole), Part::default());
        // The parts run under another tile's number, which exposes a kernel whose result depends on
        // that number.
        let partition = PartitionId((whole.partition.0 + 1) % tile_count(whole.schema));
        let aliased = Task { partition, writes: &mut [], reductions: &mut [], ..*whole };
        for cells in parts {
            part.copy_from(whole, cells.clone());
            part.run(&aliased, kernel).map_err(|error| match error.is_ambiguous {
                true => error,
                false => depends_on_tiles(&format!("it fails on a part of its tile ({error})")),
            })?;
            if part.has_written_filler(whole) {
                return Err(depends_on_tiles(
                    "it wrote outside its cells, in a field without halos; to use margins as work \
                     space, launch it with padded(field)",
                ));
            }
            for (index, &field) in whole.launch.writes.iter().enumerate() {
                let tile = part_of(whole, field, cells);
                let (hash, stored) = (&mut results.hashes[index], part.written(index));
                tile.visit(&tile.state(cells), |row| {
                    hash.update(&whole.schema.canonical(field, &stored[row]))
                });
            }
            merge(&mut results.reductions, &part.reductions);
            if !is_all_land(whole, cells) {
                merge(&mut results.at_sea, &part.reductions);
            }
        }
        Ok(results)
    }

    /// Hashes the cells in the same order as [`Self::of_parts`].
    fn of_whole(task: &Task<'_>, parts: &[Rectangle]) -> Self {
        let mut results = Self { reductions: task.reductions.to_vec(), ..Self::new(task) };
        for (index, &field) in task.launch.writes.iter().enumerate() {
            let (tile, hash) = (task.tile(field).expect("it is tiled"), &mut results.hashes[index]);
            for cells in parts {
                tile.visit(&tile.state(cells), |row| {
                    hash.update(&task.schema.canonical(field, &task.writes[index][row]))
                });
            }
        }
        results
    }
}

fn merge(totals: &mut [Accumulator], terms: &[Accumulator]) {
    totals.iter_mut().zip(terms).for_each(|(total, terms)| total.merge(terms));
}

/// Whether `cells` are all land of a kind that a job may leave out.
fn is_all_land(whole: &Task<'_>, cells: &Rectangle) -> bool {
    whole.launch.writes.iter().chain(&whole.launch.reads).any(|&field| {
        let (tiled, grid) = whole.schema.tiled(field).expect("it is tiled");
        let (tile, mask) = (
            tiled.tile(grid, cells),
            if grid.inland.is_some() { &grid.inland } else { &grid.land },
        );
        let land: usize = tile.land(grid, mask, 0).iter().map(|run| run.len()).sum();
        land == tile.extent[..tile.axes].iter().product()
    })
}

fn run_twice(task: &mut Task<'_>, kernel: &dyn Kernel, tile: &Tile) -> Result<(), KernelError> {
    // A small part often has as many cells as there are bins or levels, which says nothing of the
    // kernel. The tile is then cut in other ways.
    let trial = std::iter::once(tile.parts())
        .chain(tile.halves())
        .map(|parts| (Results::of_parts(task, kernel, &parts), parts))
        .find(|(results, _)| !results.as_ref().is_err_and(|error| error.is_ambiguous));
    // A kernel that also fails on the whole tile is reported plainly.
    task.run(kernel)?;
    let Some((in_parts, parts)) = trial else { return Ok(()) };
    let (in_parts, whole) = (in_parts?, Results::of_whole(task, &parts));
    for ((&field, a), b) in task.launch.writes.iter().zip(&whole.hashes).zip(&in_parts.hashes) {
        if a.digest() != b.digest() {
            let name = &task.schema.field(field).name;
            return Err(depends_on_tiles(&format!(
                "it wrote other values to `{name}` when its tile was done in parts"
            )));
        }
    }
    for ((a, b), at_sea) in whole.reductions.iter().zip(&in_parts.reductions).zip(&in_parts.at_sea)
    {
        if a.rounded_terms() != b.rounded_terms() {
            return Err("with tiles=\"auto\" a kernel must contribute its terms to a sum one by \
                        one, since the rounding of a subtotal depends on the tiles. Give the whole \
                        array of terms (`u * u`, not `(u * u).sum()`), and Stencil adds them exactly"
                .into());
        }
        if a.finish() != b.finish() {
            return Err(depends_on_tiles(
                "it reduced to another value when done in parts, which may also mean that its terms \
                 need a label, such as stencil.terms or stencil.subtotal",
            ));
        }
        if a.finish().map(Scalar::f64) != at_sea.finish().map(Scalar::f64) {
            return Err(
                "with tiles=\"auto\" land must not count in a reduction, since tiles with no \
                        sea are left out of the job. Give the whole array of terms, and Stencil \
                        drops those of land"
                    .into(),
            );
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Grid, Topology};

    #[test]
    fn a_small_grid_checks_every_tile_and_a_large_one_each_in_turn() {
        let checked_runs = |tiles: u32, partition| {
            let grid = Topology::Grid(Grid { auto: true, ..Grid::new(&[tiles]) });
            let (schema, kernel) =
                (Schema { topologies: vec![grid], ..Schema::default() }, KernelId(0));
            let mut checks = RectangleChecks::default();
            let is_checked = |_: &u32| {
                let is_due = checks.is_due(&schema, kernel, PartitionId(partition));
                checks.count(kernel);
                is_due
            };
            (0..3000).filter(is_checked).collect::<Vec<_>>()
        };
        assert_eq!(checked_runs(100, 7), [0, 1, 4, 16, 64, 256, 1024, 2048]);
        let large: Vec<_> = (0..800).map(|partition| checked_runs(800, partition)).collect();
        assert!(large.iter().all(|runs| runs.len() == 1));
        assert!(large.iter().filter(|runs| runs[0] == 0).count() >= 64);
    }
}
