//! What the balancer is told at each turn.

use std::sync::Arc;

use stencil_model::Structure;
use stencil_placement::Placement;
use stencil_protocol::{Position, RankId};

/// What the leader knows of a job at one moment.
#[derive(Clone, Copy)]
pub struct Situation<'a> {
    /// The leader's clock.
    pub time_ms: f64,
    /// The job's partitions and links.
    pub structure: &'a Arc<Structure>,
    /// What its ranks have reported that they hold.
    pub state_bytes: u64,
    /// Where the partitions are, once every logged patch has taken effect.
    pub placement: &'a Placement,
    /// The iteration in which the last move takes effect, or in which the attempt began.
    pub placed_at: u64,
    /// The orders before this are committed.
    pub committed: Position,
    /// How many iterations are committed.
    pub iterations: u64,
    /// How many more the driver expects, if it has said.
    pub iterations_left: Option<u64>,
    /// Whether every rank is present, and no change of placement is on its way to the log.
    pub is_steady: bool,
    /// Whether a checkpoint is being written.
    pub is_saving: bool,
    /// Whether the job stands still until that is acknowledged.
    pub is_paused: bool,
    /// For how long the job has run, set-up included, if it could still be run again from its start.
    pub age_ms: Option<f64>,
    /// The least round trip between two typical machines of the job.
    pub round_trip_ms: f64,
    /// The share of the time, from 0 to below 1, that a rank's machine is expected to lose under load.
    pub sickness: &'a dyn Fn(RankId) -> f64,
    /// Whether the job has left it to Stencil to choose between compact and scattered regions.
    pub is_style_free: bool,
}
