//! The ocean's kernels. Each hashes all of its inputs into one word, and stirs that into all of its
//! outputs, so that one wrong bit anywhere spreads to the digest.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stencil_client::model::{PartitionId, Registry, Task};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128_with_seed};

use super::cost::{HotSpots, Weather};
use crate::Pace;
use crate::deep::{STAGES, stir, window};
use crate::mix::{decode, fraction, hash, splitmix64};

/// A tile of water is two columns each way, which keeps a task's own work small.
pub const COLUMNS: u64 = 2;
/// With two columns to an edge, this makes a halo 8 KiB.
pub const LEVELS: u64 = 512;
pub const WIND_WORDS: u64 = 64;

/// A tile is stored as four by four columns. These are its own,
const INTERIOR: [Range<usize>; 2] = [5..7, 9..11];
/// and these add the margins, without the corners, which no halo fills.
const WITH_HALOS: [Range<usize>; 3] = [1..3, 4..12, 13..15];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Config {
    pub pace: Pace,
    pub seed: u64,
    pub hot: HotSpots,
    /// The share of a stage's time that is left to `ocean.interior`.
    pub interior: f64,
}

pub fn register(registry: &mut Registry) {
    let mut add = |name, kernel: fn(&Config, &mut Task<'_>)| {
        registry.add_configured(name, move |config| {
            let config: Config = decode(config)?;
            let config = Config { pace: config.pace.here()?, ..config };
            Ok(move |task: &mut Task<'_>| {
                kernel(&config, task);
                Ok(())
            })
        });
    };
    add("ocean.start", start);
    add("ocean", stage);
    add("ocean.interior", |config, task| take_time(config, task, config.interior));
    add("ocean.force", force);
    add("ocean.diagnose", diagnose);
    add("ocean.summarise", summarise);
}

fn start(config: &Config, task: &mut Task<'_>) {
    for (field, buffer) in (0..).zip(&mut *task.writes) {
        fill(buffer.as_mut_slice(), config, task.partition, field, 0);
    }
}

/// Gives `words` the first values of a partition's `field`, from its word number `offset` on.
pub fn fill(words: &mut [u64], config: &Config, partition: PartitionId, field: u64, offset: u64) {
    let first = hash(&[config.seed, partition.0.into(), field]);
    for (index, word) in (offset..).zip(words) {
        *word = splitmix64(first.wrapping_add(index));
    }
}

fn stage(config: &Config, task: &mut Task<'_>) {
    let window = window(task.writes[1].as_slice::<u64>().len(), turn(task));
    let inputs = hash_inputs(task, &task.writes[1].as_slice()[window.clone()]);
    stir(&mut task.writes[1].as_mut_slice()[window], inputs);
    finish_stage(config, task, inputs);
}

/// How many stages came before this one.
pub fn turn(task: &Task<'_>) -> u64 {
    task.iteration.0 * STAGES + task.params[2].u64()
}

/// The hash of all that a stage reads, given its window of the deep state.
pub fn hash_inputs(task: &Task<'_>, window: &[u64]) -> u64 {
    let (stage, steer) = (task.params[2].u64(), task.params[3].u64());
    let inputs = absorb(hash(&[task.iteration.0, stage, steer]), task.reads[0].as_slice());
    absorb_columns(absorb(inputs, window), task.writes[0].as_slice(), &WITH_HALOS)
}

/// Does all of a stage that does not concern the deep state.
pub fn finish_stage(config: &Config, task: &mut Task<'_>, inputs: u64) {
    let water = task.writes[0].as_mut_slice::<u64>();
    INTERIOR.iter().for_each(|columns| stir(&mut water[words(columns)], inputs));
    task.reductions.iter_mut().for_each(|energy| energy.add(fraction(inputs)));
    take_time(config, task, 1.0 - config.interior);
}

fn force(config: &Config, task: &mut Task<'_>) {
    let wind = task.writes[0].as_mut_slice();
    stir(wind, absorb(hash(&[task.params[2].u64(), task.partition.0.into()]), wind));
    take_time(config, task, 1.0);
}

fn diagnose(config: &Config, task: &mut Task<'_>) {
    let measure = fraction(absorb_columns(0, task.reads[0].as_slice(), &WITH_HALOS));
    task.reductions.iter_mut().for_each(|reduction| reduction.add(measure));
    take_time(config, task, 1.0);
}

fn summarise(_: &Config, task: &mut Task<'_>) {
    let summary = summary(task, &task.reads[1]);
    task.writes[0].assign(&summary);
}

/// The hash of a partition's water and of its deep state.
pub fn summary(task: &Task<'_>, deep: &[u8]) -> [u8; 16] {
    let water = absorb_columns(task.partition.0.into(), task.reads[0].as_slice(), &INTERIOR);
    xxh3_128_with_seed(deep, water).to_le_bytes()
}

fn take_time(config: &Config, task: &Task<'_>, share: f64) {
    let weather = Weather { shift: task.params[0].f64(), gain: task.params[1].f64() };
    config.pace.pass(share * config.hot.cost(task.partition, weather));
}

fn words(columns: &Range<usize>) -> Range<usize> {
    columns.start * LEVELS as usize..columns.end * LEVELS as usize
}

fn absorb(hash: u64, words: &[u64]) -> u64 {
    xxh3_64_with_seed(bytemuck::cast_slice(words), hash)
}

fn absorb_columns(hash: u64, water: &[u64], runs: &[Range<usize>]) -> u64 {
    runs.iter().fold(hash, |hash, columns| absorb(hash, &water[words(columns)]))
}
