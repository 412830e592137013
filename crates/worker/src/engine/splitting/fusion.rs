//! Runs consecutive launches together, a band of rows at a time, so that each band is read from
//! memory once and then stays in the cache (`journal/cache-scheduling.md`).
//!
//! The bands are not copied: the kernels work in place. That is safe because kernels on automatic
//! tiles work on any rectangle, and because no exchange lies between the launches, so none of them
//! reads the halos of a field that an earlier one writes. The opposite order is possible. A launch
//! that overwrites such a field then lags behind, by the depth of the halo.

use smallvec::SmallVec;
use stencil_model::{FieldId, Launch, PartitionId, Rectangle, Schema, Tile};

use super::TUNING;

/// Whether `launch` can run in place on bands. A Python kernel costs too much for each call, a
/// reduction should not wait for later launches, and a kernel that changes a field whose halos it
/// reads would see the last band's results.
pub fn can_fuse(schema: &Schema, launch: &Launch) -> bool {
    !launch.whole_tiles
        && !launch.writes.is_empty()
        && launch.reductions.is_empty()
        && launch.halos.iter().all(|channel| !launch.writes.contains(&channel.field))
        && schema.kernel(launch.kernel).is_native()
}

/// Calls `run` with the index of one of `launches` and some rows of its tile, until each launch has
/// covered its tile or `run` fails.
pub fn visit_bands<'a, E>(
    schema: &Schema,
    partition: PartitionId,
    launches: impl Iterator<Item = &'a Launch> + Clone,
    mut run: impl FnMut(usize, &Rectangle) -> Result<(), E>,
) -> Result<(), E> {
    let tile = |field: FieldId| schema.tile(field, partition).expect("its fields are tiled");
    let (mut lag, mut row_bytes) = (0, 1);
    let mut stages = SmallVec::<[(Tile, usize); 8]>::new();
    for (index, launch) in launches.clone().enumerate() {
        let read_earlier = launches.clone().take(index).flat_map(|earlier| &earlier.halos);
        let overwritten = read_earlier.filter(|channel| launch.writes.contains(&channel.field));
        lag += overwritten.map(|channel| tile(channel.field).width).max().unwrap_or(0);
        let fields = launch.reads.iter().chain(&launch.writes);
        row_bytes = row_bytes.max(fields.map(|&field| tile(field).row_bytes()).sum());
        stages.push((tile(launch.writes[0]), lag));
    }
    let height = (TUNING.band_bytes / row_bytes).max(1);
    let end = stages.iter().map(|(tile, lag)| tile.extent[0] + lag).max().unwrap_or(0);
    for start in (0..end).step_by(height) {
        for (index, &(Tile { mut origin, mut extent, .. }, lag)) in stages.iter().enumerate() {
            let [from, to] =
                [start, start + height].map(|row| row.saturating_sub(lag).min(extent[0]));
            (origin[0], extent[0]) = (origin[0] + from, to - from);
            if from < to {
                run(index, &Rectangle { origin, extent })?;
            }
        }
    }
    Ok(())
}
