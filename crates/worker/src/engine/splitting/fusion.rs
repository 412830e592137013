//! Runs consecutive launches together, a band of rows at a time, so that each band is read from
//! memory once and then stays in the cache (`journal/cache-scheduling.md`).
//!
//! The bands are not copied: the kernels work in place. That is safe because kernels on automatic
//! tiles work on any rectangle, and because no exchange lies between the launches, so none of them
//! reads the halos of a field that an earlier one writes. The opposite order is possible. A launch
//! that overwrites such a field then lags behind, by the depth of the halo.

use smallvec::SmallVec;
use stencil_model::{Axis, FieldId, Launch, PartitionId, Rectangle};

use crate::engine::context::Context;

/// Whether `launch` can run in place on bands. A reduction should not wait for later launches, and
/// a kernel that changes a field whose halos it reads would see the last band's results. Nor may it
/// write what two bands share, which are their margins and the faces between them. And kernels
/// rely on their arrays being contiguous. A launch over a subset may not run where the one before it does.
pub fn can_fuse(context: &Context, launch: &Launch) -> bool {
    let first_axis = |&field: &FieldId| context.schema.tiled(field).map(|(tiled, _)| tiled.axes[0]);
    let is_own = |field| first_axis(field) == Some(Axis::Cells) && !launch.padded.contains(field);
    !launch.whole_tiles
        && launch.over.is_none()
        && !launch.writes.is_empty()
        && launch.writes.iter().all(is_own)
        && launch.reads.iter().all(|field| first_axis(field) != Some(Axis::Whole))
        && launch.reductions.is_empty()
        && launch.halos.iter().all(|channel| !launch.writes.contains(&channel.field))
        && context.band_bytes(launch.kernel).is_some()
}

/// Calls `run` with the index of one of `launches` and some rows of its tile, until each launch has
/// covered its tile or `run` fails.
pub fn visit_bands<'a, E>(
    context: &Context,
    partition: PartitionId,
    launches: impl Iterator<Item = &'a Launch> + Clone,
    mut run: impl FnMut(usize, &Rectangle) -> Result<(), E>,
) -> Result<(), E> {
    let tile =
        |field: FieldId| context.schema.tile(field, partition).expect("its fields are tiled");
    let (mut lag, mut height) = (0, usize::MAX);
    let mut stages = SmallVec::<[(Rectangle, usize); 8]>::new();
    for (index, launch) in launches.clone().enumerate() {
        let read_earlier = launches.clone().take(index).flat_map(|earlier| &earlier.halos);
        let overwritten = read_earlier.filter(|channel| launch.writes.contains(&channel.field));
        lag += overwritten.map(|channel| tile(channel.field).width).max().unwrap_or(0);
        let fields = launch.reads.iter().chain(&launch.writes);
        let row_bytes: usize = fields.map(|&field| tile(field).row_bytes()).sum();
        height =
            height.min(context.band_bytes(launch.kernel).unwrap_or(0) / row_bytes.max(1)).max(1);
        stages.push((tile(launch.writes[0]).cells(), lag));
    }
    let end = stages.iter().map(|(tile, lag)| tile.extent[0] + lag).max().unwrap_or(0);
    for start in (0..end).step_by(height) {
        for (index, &(Rectangle { mut origin, mut extent }, lag)) in stages.iter().enumerate() {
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
