//! The constants by which Stencil sizes the work of a job with automatic tiles.

/// How a driver chooses tiles, and when a worker computes a tile's edges first or fuses launches.
/// `journal/automatic-tiles.md` and `journal/flat-tiles.md` have the measurements behind them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct GrainTuning {
    /// The fewest tiles for each core: enough to balance uneven load.
    pub tiles_per_core_min: f64,
    /// The most tiles for each core. More would hide no further latency.
    pub tiles_per_core_max: f64,
    /// Between those, each core gets one tile for each so many microseconds of a round trip. This
    /// is about what a Python task costs, so more tiles never cost more than the wait they hide.
    pub round_trip_us_per_tile: f64,
    /// The fewest tiles for each of several workers, so that one tile is a small step for the
    /// balancer.
    pub tiles_per_worker_min: f64,
    /// Tiles are not made narrower than this many halo depths, unless cores would have no tile.
    /// It bounds the share of a tile that is copied as halos.
    pub halos_across_min: f64,
    /// Nor do they have fewer cells than this, which bounds the share of time spent between kernels.
    pub tile_cells_min: f64,
    /// Tiles are about this many times as long on their last axis as on the others. Kernels' inner
    /// loops run along it, and a halo across it touches a cache line in every row.
    pub last_axis_stretch: f64,
    /// Edges go first only in tiles that take at least this share of a stage, since their halos
    /// leave earlier by just the task's length.
    pub edges_stage_share_min: f32,
    /// Edges go first only while computing them takes at most this share of the task's time.
    pub edge_cost_max: f32,
    /// A worker begins to compute edges first when its cores wait for halos this share of the time,
    pub waiting_to_begin: f32,
    /// and stops when they wait less than this share.
    pub waiting_to_stop: f32,
    /// How many recent tasks that share is averaged over.
    pub tasks_remembered: f32,
    /// Fused launches run apart in one iteration of this many, to measure whether fusing still pays.
    pub fusion_review_iterations: u64,
    /// A kernel is not fused if one of its tasks has taken this many milliseconds. A stuck task is
    /// judged by the history of its first kernel, which must not be blamed for a slow later one.
    /// For the same reason, a chain ends before its launches add up to this time.
    pub fused_task_ms_max: u64,
}

impl GrainTuning {
    /// What every job uses.
    pub const DEFAULT: Self = Self {
        tiles_per_core_min: 3.0,
        tiles_per_core_max: 9.0,
        round_trip_us_per_tile: 100.0,
        tiles_per_worker_min: 8.0,
        halos_across_min: 6.0,
        tile_cells_min: 576.0,
        last_axis_stretch: 4.0,
        edges_stage_share_min: 0.25,
        edge_cost_max: 0.25,
        waiting_to_begin: 0.1,
        waiting_to_stop: 0.04,
        tasks_remembered: 512.0,
        fusion_review_iterations: 64,
        fused_task_ms_max: 1000,
    };
}

/// The most cells that a tile should have, so that a kernel's planes fit in a core's cache. Larger
/// tiles are divided, as far as [`GrainTuning::tiles_per_core_max`] allows.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct TileCellsMax(pub f64);

impl TileCellsMax {
    /// For kernels in C, Fortran or Rust.
    pub const COMPILED: Self = Self(4096.0);
    /// For Python kernels, whose tasks cost 25 µs, and more for each call of NumPy.
    pub const PYTHON: Self = Self(65536.0);

    /// One of those two.
    pub fn of(is_compiled: bool) -> Self {
        if is_compiled { Self::COMPILED } else { Self::PYTHON }
    }
}
