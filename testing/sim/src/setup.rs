//! The shape and speed of a simulated cluster.

use crate::{Dice, MS, Micros};

/// Every other stretch of this many seeds, starting here, adds lone losses of workers to its storms.
pub const LONE_LOSS_SEEDS: u64 = 1_000_000;

/// From this seed on, storms also bring slow and intermittent faults, and half of them settle into
/// a fault that lasts.
pub const GRAY_SEEDS: u64 = 2 * LONE_LOSS_SEEDS;

/// In each stretch of [`LONE_LOSS_SEEDS`], programs from this offset on have dead fields.
pub const DEAD_FIELD_SEEDS: u64 = 900_000;

/// From this offset on, their workers also take branches, break from loops and record histories.
pub const BRANCH_SEEDS: u64 = 980_000;

/// From this offset on, their tiled fields also have unsplit axes anywhere, and padded views.
pub const LAYOUT_SEEDS: u64 = 990_000;

/// In each stretch of 100,000 seeds, half of the jobs from this offset on have the default checkpoint
/// policy: no cap on lost work, and an interval that Stencil chooses.
pub const DEFAULT_POLICY_SEEDS: u64 = 10_000;

/// From this seed on, every patch that the leader plans starts its job again if it can, up to 16 times.
/// Otherwise none would, since simulated partitions are quick to send.
pub const START_AGAIN_SEEDS: u64 = 100 * LONE_LOSS_SEEDS;

/// In each stretch of [`LONE_LOSS_SEEDS`], these offsets run programs on automatic tiles, with ghost zones.
pub const GHOST_ZONE_SEEDS: std::ops::Range<u64> = 800_000..DEAD_FIELD_SEEDS;

/// These seeds save in pieces, as if their states were large, on links and disks of uneven speeds.
/// The first half also have zones.
pub const PIECE_SEEDS: std::ops::Range<u64> = 50_500_000..51_500_000;

/// In each stretch of 100,000 seeds, these offsets send grants down the reduction tree, as large jobs do.
pub const RELAY_SEEDS: std::ops::Range<u64> = 60_000..70_000;

/// What stays the same throughout a run.
#[derive(Clone, Debug)]
pub struct Setup {
    /// Decides everything else.
    pub seed: u64,
    /// Three or five.
    pub controllers: u32,
    /// How many it starts with.
    pub machines: u32,
    /// The most workers on a machine.
    pub workers_max: u32,
    /// The most cores in a worker.
    pub cores_max: u32,
    /// The least time for a packet between two hosts.
    pub latency: Micros,
    /// The longest time for a controller's disk to sync.
    pub sync_time: Micros,
    /// The usual time for a task.
    pub task_time: Micros,
    /// The longest time that a driver spends between two calls.
    pub think_time: Micros,
    /// Whether some partitions take longer than others.
    pub has_hot_spots: bool,
    /// Whether a restarted process listens where its predecessor did.
    pub reuses_ports: bool,
    /// How many bytes of moving partitions a worker may hold beyond its share.
    pub move_budget: u64,
    /// If set, workers report a state of this size, so that checkpoints are planned as for a large job.
    pub reported_state_bytes: Option<u64>,
    /// The same for each partition, so that moves are priced as for a large job.
    pub reported_partition_bytes: Option<u64>,
    /// If set, grants go down the reduction tree in jobs with this many ranks.
    pub relay_from: Option<usize>,
    /// Whether to print every message, entry and fault.
    pub trace: bool,
    /// Whether to print frames between workers too.
    pub trace_frames: bool,
}

impl Setup {
    /// A random cluster.
    pub fn new(seed: u64) -> Self {
        let mut dice = Dice::new(seed);
        Self {
            seed,
            controllers: dice.choose(&[3, 3, 3, 5]),
            machines: dice.choose(&[1, 2, 3, 3, 3, 4, 4, 4, 4, 5, 5, 5, 5, 6, 6, 7]),
            workers_max: dice.choose(&[1, 1, 2, 3]),
            cores_max: dice.choose(&[1, 2, 4]),
            latency: dice.scale(30..=2 * MS),
            sync_time: dice.scale(400..=20 * MS),
            task_time: MS,
            think_time: if dice.one_in(2) { 0 } else { dice.scale(MS..=200 * MS) },
            has_hot_spots: dice.one_in(2),
            reuses_ports: dice.one_in(2),
            move_budget: dice.choose(&[1 << 10, 16 << 10, 4 << 20]),
            reported_state_bytes: None,
            reported_partition_bytes: None,
            relay_from: RELAY_SEEDS.contains(&(seed % 100_000)).then_some(2),
            trace: false,
            trace_frames: false,
        }
    }
}
