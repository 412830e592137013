//! Makes plans from a sample: one that moves few partitions, and perhaps one that changes the job's
//! style, from compact to scattered or back.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::Sender;

use stencil_model::Structure;
use stencil_placement::{Move, Rearrangement, SCATTER_PARTITIONS_MIN, lay_out};

use crate::model::{Model, Sample};
use crate::refine::Draft;
use crate::speed::Tile;

/// Partitions whose times differ by no more than this factor count as alike.
const SPREAD_EVEN_MAX: f64 = 1.25;
/// Scattering may add this share to a job's time, or the second once its load is suspected to move.
const SCATTER_OVERHEAD_MAX: f64 = 0.035;
const SCATTER_OVERHEAD_MOVING_MAX: f64 = 0.12;

/// Work that takes time in proportion to a job's partitions, and so must not be done in the leader's
/// turn. [`Planner::run`] may be called on any thread. Its balancer finds the result by itself.
#[derive(Clone, Debug)]
pub struct Planner {
    pub(crate) structure: Arc<Structure>,
    pub(crate) sample: Sample,
    pub(crate) is_scattered: bool,
    /// Whether a compact job may be scattered, or a scattered one made compact.
    pub(crate) may_change_style: bool,
    /// Whether an earlier patch has been made, and so has not lasted.
    pub(crate) is_patched: bool,
    pub(crate) results: Sender<Vec<Plan>>,
    /// Shows its balancer that it has not ended.
    pub(crate) _alive: Arc<()>,
}

/// Some moves, and what they are expected to do.
#[derive(Debug)]
pub(crate) struct Plan {
    pub patch: Rearrangement,
    /// The patch that takes it back.
    pub reversal: Rearrangement,
    /// Words for a change of style, to follow the number of moves.
    pub purpose: &'static str,
    /// The busiest rank's time for an iteration, before the moves and after them.
    pub before_ms: f64,
    pub after_ms: f64,
    /// The most that any one rank sends or receives.
    pub transfer_bytes: f64,
}

impl Planner {
    /// Makes the plans, and passes them to the balancer, if that still wants them.
    pub fn run(self) {
        let model = Model::new(&self.sample, &self.structure);
        self.results
            .send(if model.tiles.is_empty() { Vec::new() } else { self.plans(&model) })
            .ok();
    }

    /// The plans in order of preference. A change of style goes first, since its worth outlasts
    /// the present imbalance.
    fn plans(&self, model: &Model) -> Vec<Plan> {
        let present = Draft::new(model, model.tiles.iter().map(|tile| tile.home));
        let before_ms = present.peak_ms();
        let refined = self.plan(model, before_ms, present.refined(), None);
        let scatters = self.should_scatter(model);
        if !self.may_change_style || scatters == self.is_scattered {
            return vec![refined];
        }
        let numbers = BTreeMap::from_iter(self.sample.ranks.keys().zip(0..));
        let moves = lay_out(&self.structure, &self.sample.ranks, scatters).moves;
        let owners = BTreeMap::from_iter(moves.iter().map(|it| (it.partition, numbers[&it.to])));
        let draft = Draft::new(model, model.tiles.iter().map(|tile| owners[&tile.id]));
        // A scattered placement is not fitted to the present costs, since they are expected to change.
        let draft = if scatters { draft } else { draft.refined() };
        if !draft.fits() {
            return vec![refined];
        }
        let restyled = self.plan(model, before_ms, draft, Some(scatters));
        // It must do a quarter as well as the small patch, which it cannot if a machine is slow.
        let is_rival = before_ms - restyled.after_ms > (before_ms - refined.after_ms) / 4.0;
        if is_rival { vec![restyled, refined] } else { vec![refined] }
    }

    /// Whether the job has a use for a scattered placement, and can afford to have every link cut.
    fn should_scatter(&self, model: &Model) -> bool {
        // No slow machine explains times that differ within a rank. An eighth at each end is ignored.
        let spread = |it: &[Tile]| it[it.len() / 8].time_ms / it[it.len() * 7 / 8].time_ms;
        let mut shares = model.tiles.chunk_by(|a, b| a.home == b.home);
        let is_uneven = shares.any(|share| spread(share) > SPREAD_EVEN_MAX);
        let may_move = is_uneven && (self.is_scattered || self.is_patched);
        let limit = if may_move { SCATTER_OVERHEAD_MOVING_MAX } else { SCATTER_OVERHEAD_MAX };
        (is_uneven || self.is_scattered)
            && model.scattering_overhead() < limit
            && model.tiles.len() >= SCATTER_PARTITIONS_MIN * model.ranks.len()
    }

    fn plan(&self, model: &Model, before_ms: f64, draft: Draft, scatters: Option<bool>) -> Plan {
        let mut patch = Rearrangement { measured: true, scatters, ..Rearrangement::default() };
        let mut reversal = Rearrangement { scatters: Some(self.is_scattered), ..patch.clone() };
        let mut sent_and_received = vec![[0.0; 2]; model.ranks.len()];
        for (tile, &to) in model.tiles.iter().zip(draft.owners()).filter(|it| it.0.home != *it.1) {
            patch.moves.push(Move { partition: tile.id, to: model.ranks[to].0 });
            reversal.moves.push(Move { partition: tile.id, to: model.ranks[tile.home].0 });
            sent_and_received[tile.home][0] += tile.bytes;
            sent_and_received[to][1] += tile.bytes;
        }
        let transfer_bytes = sent_and_received.into_iter().flatten().fold(0.0, f64::max);
        let purpose = scatters.map_or("", |it| if it { " to scatter" } else { " to gather" });
        Plan { patch, reversal, purpose, before_ms, after_ms: draft.peak_ms(), transfer_bytes }
    }
}
