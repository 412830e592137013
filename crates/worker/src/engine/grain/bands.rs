//! Shares one costly tile among cores, as bands of rows.
//!
//! Each band runs on a copy of its rows, so a kernel that writes in place never sees another band's
//! results. The copying is why only a tile that would otherwise leave cores idle is shared.

use std::time::Duration;

use stencil_model::{Launch, PartitionId, Rectangle, Schema, Tile};

use super::TUNING;

/// How many bands a task that took `whole` should have, in a tile that takes this share of a stage.
pub fn count(stage_share: f32, whole: Duration, cores: u32) -> usize {
    let wanted = (stage_share / TUNING.band_stage_share).ceil() as usize;
    let long_enough = (whole.as_micros() / u128::from(TUNING.band_us_min)) as usize;
    wanted.min(long_enough).min(cores as usize)
}

/// How many rows the tile of `launch` has in `partition`.
pub fn rows(schema: &Schema, launch: &Launch, partition: PartitionId) -> usize {
    tile(schema, launch, partition).extent[0]
}

/// The cells of one band.
pub fn cells(
    schema: &Schema,
    launch: &Launch,
    partition: PartitionId,
    (number, count): (usize, usize),
) -> Rectangle {
    let Tile { mut origin, mut extent, .. } = tile(schema, launch, partition);
    let [start, end] = [number, number + 1].map(|edge| extent[0] * edge / count);
    (origin[0], extent[0]) = (origin[0] + start, end - start);
    Rectangle { origin, extent }
}

fn tile(schema: &Schema, launch: &Launch, partition: PartitionId) -> Tile {
    let field = launch.writes.iter().chain(&launch.reads).next();
    let tile = field.and_then(|&field| schema.tile(field, partition));
    tile.expect("a launch on automatic tiles has a tiled field")
}
