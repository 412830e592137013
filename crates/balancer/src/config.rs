//! The balancer's tuning constants.

/// The balancer's tuning constants. A *share* is a fraction of the time of an iteration.
#[derive(Clone, Debug)]
pub struct Config {
    /// Ranks are compared over windows of at least this long.
    pub window_ms: f64,
    /// The load is uneven if the busiest rank exceeds the mean by this share in two windows in a row.
    pub excess_min: f64,
    /// A rise of the highest load, or a fall of the lowest, by this factor is looked into at once.
    pub urgent_change: f64,
    /// An even job whose cores are idle for more than this share is surveyed too, at long intervals.
    pub idle_min: f64,
    /// After surveys that lead to nothing, the next waits this many iterations for each partition
    /// of a rank, and twice as long each time. So the traffic per iteration does not grow with tasks.
    pub rest_iterations_per_partition: u64,
    /// A survey covers at least this many ranks, or all of them.
    pub survey_ranks_min: usize,
    /// A survey that is not answered in this time is dropped.
    pub survey_timeout_ms: f64,
    /// A plan must suit up to this many of the latest surveys,
    pub history_surveys: usize,
    /// as long as they are at most this many iterations old.
    pub history_iterations: u64,

    /// Whether stages are balanced separately, and not only their sum.
    pub balances_stages: bool,
    /// Whether changes that affect a whole rank are attributed to the speed of its machine.
    pub infers_speed: bool,
    /// Whether a step in cost all along a rank's border is too.
    pub infers_speed_from_borders: bool,
    /// The logarithm of the slowness of a rank that holds nothing halves in this time.
    pub slowness_half_life_ms: f64,
    /// Two ratios of task times agree if their logarithms are within this of each other.
    pub agreement: f64,
    /// Stolen CPU time counts as slowness at once if it slows a rank by this factor,
    pub stolen_slowness_urgent: f64,
    /// and otherwise only after this long, since most episodes end sooner.
    pub stolen_timeout_ms: f64,
    /// Whether stolen CPU time is subtracted from task times.
    pub subtracts_stolen: bool,
    /// The share by which the stolen time may have been underestimated. No move relies on less.
    pub stolen_error: f64,

    /// Whether the search also starts from a fresh, compact placement.
    pub tries_compact: bool,
    /// Whether the search also starts from a scattered placement.
    pub tries_scattered: bool,
    /// How many changes the search tries for each partition, from each starting point.
    pub tries_per_partition: usize,
    /// How many links one call may visit, which keeps the leader responsive.
    pub effort_per_call: usize,
    /// The excess load at which relieving a rank is worth as much as the same share in traffic.
    pub load_tolerance: f64,
    /// The least that moving a partition is taken to cost, as a share of one rank's time.
    pub move_share_min: f64,
    /// A late halo under load takes this many times the least round trip.
    pub delay_per_round_trip: f64,
    /// The core time that a cut link takes at each end and exchange, as a multiple of that delay.
    pub link_time_per_delay: f64,
    /// The same for each rank that a rank exchanges halos with.
    pub peer_time_per_delay: f64,
    /// The rate at which one core sends halos and receives as many. It is assumed, not measured.
    pub halo_bytes_per_ms: f64,
    /// A cut link whose tasks and delay fill an iteration costs this many times more.
    pub tight_link_surcharge: f64,
    /// How much longer an iteration takes on a rank with more long partitions than cores.
    pub crowding_delay: f64,

    /// The rate at which one rank is assumed to send or receive partitions, until a move shows it.
    pub transfer_bytes_per_ms: f64,
    /// How long a job is assumed to go on, if its driver has not said.
    pub run_assumed_ms: f64,
    /// About how many iterations pass between a survey and the patch that follows from it.
    pub lag_iterations: u64,
    /// A placement pays until the pattern of costs has moved by this share of its own depth.
    pub drift_tolerated: f64,
    /// The least share that a move must promise to save.
    pub gain_min: f64,
    /// What it must promise on top of that while a checkpoint disturbs the measurements.
    pub gain_min_while_saving: f64,
    /// A move must promise to save this many times what it takes, since it may have to be reversed.
    pub payback_factor: f64,
    /// The surveys behind a move must span this many times its stall,
    pub proof_per_stall: f64,
    /// but need not span more than this.
    pub proof_max_ms: f64,
    /// The share of the job's time that may be spent on moves that turn out to save nothing.
    pub waste_max: f64,
    /// The allowance for this much time can be saved up, and a job starts with it.
    pub waste_credit_ms: f64,
    /// A move is reversed if iterations stay longer than before by this share.
    pub harm_min: f64,
    /// A job is said to run nearly as fast on fewer machines if it slows by at most this share.
    pub narrowing_slowdown: f64,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            window_ms: 140.0,
            excess_min: 0.035,
            urgent_change: 1.25,
            idle_min: 0.1,
            rest_iterations_per_partition: 8,
            survey_ranks_min: 64,
            survey_timeout_ms: 5e3,
            history_surveys: 6,
            history_iterations: 256,

            balances_stages: true,
            infers_speed: true,
            infers_speed_from_borders: true,
            slowness_half_life_ms: 10e3,
            agreement: 0.2,
            stolen_slowness_urgent: 2.0,
            stolen_timeout_ms: 60e3,
            subtracts_stolen: true,
            stolen_error: 0.5,

            tries_compact: true,
            tries_scattered: true,
            tries_per_partition: 300,
            effort_per_call: 300_000,
            load_tolerance: 0.02,
            move_share_min: 0.004,
            delay_per_round_trip: 2.0,
            link_time_per_delay: 0.06,
            peer_time_per_delay: 0.15,
            halo_bytes_per_ms: 700e3,
            tight_link_surcharge: 6.0,
            crowding_delay: 0.15,

            transfer_bytes_per_ms: 110e3,
            run_assumed_ms: 60e3,
            lag_iterations: 24,
            drift_tolerated: 0.5,
            gain_min: 0.02,
            gain_min_while_saving: 0.15,
            payback_factor: 2.0,
            proof_per_stall: 1.0,
            proof_max_ms: 1e3,
            waste_max: 0.015,
            waste_credit_ms: 15e3,
            harm_min: 0.03,
            narrowing_slowdown: 0.1,
        }
    }
}
