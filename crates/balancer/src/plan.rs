//! Makes rival plans from a sample: one that moves few partitions, and one that places them all afresh.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::Sender;

use stencil_model::Structure;
use stencil_placement::{Move, Partitioner, Ranks, Rearrangement, SCATTER_PARTITIONS_MIN};
use stencil_protocol::RankId;
use stencil_protocol::worker::Loads;

use crate::refine::{Draft, Model};
use crate::sample::Sample;
use crate::speed;
use crate::window::Window;

/// A machine is taken to send this many bytes of halos in a round trip, and to receive as many.
const BYTES_PER_ROUND_TRIP: f64 = 256.0 * 1024.0;
/// Scattering may add this share to a job's time, or the second once its load is suspected to move.
const SCATTER_OVERHEAD_MAX: f64 = 0.035;
const SCATTER_OVERHEAD_MOVING_MAX: f64 = 0.12;

/// Work that takes time in proportion to a job's partitions, and so must not be done in the leader's
/// turn. [`Planner::run`] may be called on any thread. Its balancer finds the result by itself.
#[derive(Clone, Debug)]
pub struct Planner {
    pub(crate) structure: Arc<Structure>,
    /// The ranks that may be given partitions, and every rank's account of those that it holds.
    pub(crate) ranks: Ranks,
    pub(crate) answers: BTreeMap<RankId, Loads>,
    /// The time that the plans are to be good for.
    pub(crate) window: Window,
    pub(crate) round_trip_ms: f64,
    pub(crate) is_scattered: bool,
    /// Whether a compact job may be scattered, or a scattered one made compact.
    pub(crate) may_change_style: bool,
    /// Whether an earlier patch has been made, and so has not lasted.
    pub(crate) is_patched: bool,
    pub(crate) results: Sender<Vec<Plan>>,
}

/// Some moves, and what they are expected to do.
#[derive(Debug)]
pub(crate) struct Plan {
    pub patch: Rearrangement,
    /// The patch that takes it back.
    pub reversal: Rearrangement,
    /// The busiest rank's time for an iteration, before the moves and after them.
    pub before_ms: f64,
    pub after_ms: f64,
    /// The most that any one rank sends or receives.
    pub transfer_bytes: f64,
    /// The share by which the most that any rank holds will grow.
    pub bytes_growth: f64,
}

impl Planner {
    /// Makes the plans, and passes them to the balancer, if that still wants them.
    pub fn run(self) {
        self.results.send(self.plans(&Sample::new(&self))).ok();
    }

    fn plans(&self, sample: &Sample) -> Vec<Plan> {
        let homes = Vec::from_iter(sample.tiles.iter().map(|tile| tile.home));
        let model = self.model(sample, &homes);
        let present = Draft::new(&model, &homes);
        let refined = self.plan(&present, &Draft::new(&model, &homes).refined(), self.is_scattered);
        let scatters = if self.may_change_style { self.should_scatter(&model) } else { self.is_scattered };
        crate::debug::dump(format_args!("it {:.1} rtt {:.2} ideal {:.1} wire {:.3} link_bytes {:.0} overhead {:.3} cutmax {} slowness {:.2?} loads {:.1?} counts {:?}", self.window.iteration_ms(), self.round_trip_ms, model.ideal_ms, model.wire_ms, sample.link_bytes, sample.scattering_overhead(), present.max(|it| it.cut_links), model.slowness, Vec::from_iter(self.ranks.keys().map(|&a| self.window.load_ms(a))), Vec::from_iter(self.answers.values().map(|a| a.partitions.len())))); // XDEBUG
        if scatters && self.is_scattered {
            return vec![refined];
        }
        // A scattered placement is not fitted to the present costs, since they are expected to change.
        let draft = Draft::new(&model, &self.lay_out(&model, scatters));
        let draft = if scatters { draft } else { draft.refined() };
        let fresh = self.plan(&present, &draft, scatters);
        if crate::debug::is("X_PLAN", "recut") && !self.is_patched { return vec![fresh]; } // XDEBUG
        if crate::debug::is("X_PLAN", "refine") { return vec![refined]; } // XDEBUG
        let is_rival = draft.fits() && fresh.after_ms < refined.before_ms.midpoint(refined.after_ms);
        if is_rival { vec![fresh, refined] } else { vec![refined] }
    }

    /// Whether the job's costs vary within ranks, and it can afford to have every link cut.
    fn should_scatter(&self, Model { sample, latency_ms, ideal_ms, .. }: &Model) -> bool {
        let is_uneven = sample.has_uneven_shares();
        let may_move = is_uneven && (self.is_scattered || self.is_patched);
        let overhead_max = if may_move { SCATTER_OVERHEAD_MOVING_MAX } else { SCATTER_OVERHEAD_MAX };
        (is_uneven || self.is_scattered)
            && sample.scattering_overhead() + latency_ms / ideal_ms < overhead_max
            && sample.tiles.len() >= SCATTER_PARTITIONS_MIN * sample.ranks.len()
    }

    fn model<'a>(&self, sample: &'a Sample, homes: &[usize]) -> Model<'a> {
        let (slowness, latency_ms) = (speed::slowness(sample), sample.exchanges * self.round_trip_ms);
        let mut model = Model { sample, slowness, latency_ms, ideal_ms: 0.0, wire_ms: 0.0 };
        // No placement beats the work shared by power, or the costliest tile on the fastest rank.
        let costs = Vec::from_iter((0..homes.len()).map(|tile| model.cost_ms(tile)));
        let power: f64 = (0..sample.ranks.len()).map(|rank| model.power(rank)).sum();
        let fastest = model.slowness.iter().copied().fold(f64::MAX, f64::min);
        let even_ms = costs.iter().sum::<f64>() / power;
        model.ideal_ms = costs.iter().map(|cost| cost * fastest).fold(even_ms, f64::max);
        // The network is known to be at least as fast as the job has needed so far.
        let proven_ms = self.window.iteration_ms() / Draft::new(&model, homes).max(|it| it.cut_links);
        model.wire_ms =
            proven_ms.min(sample.link_bytes / BYTES_PER_ROUND_TRIP * self.round_trip_ms);
        model
    }

    /// The rank of each tile in a placement that ignores where they are now. A scattered one ignores
    /// their costs too, since those are expected to change.
    fn lay_out(&self, model: &Model, scatters: bool) -> Vec<usize> {
        let (sample, structure) = (model.sample, &*self.structure);
        let numbers = BTreeMap::from_iter(sample.ranks.iter().map(|it| it.0).zip(0..));
        let cost = &|id| match scatters {
            true => structure.cost_hint(id),
            false => sample.indices.get(&id).map(|&tile| model.reserved_ms(model.cost_ms(tile))),
        };
        let speed = &|rank| model.slowness[numbers[&rank]].recip();
        let moves = Partitioner { structure, ranks: &self.ranks, cost, speed, scatters }.plan().moves;
        let owners = BTreeMap::from_iter(moves.iter().map(|it| (it.partition, numbers[&it.to])));
        sample.tiles.iter().map(|tile| owners[&tile.id]).collect()
    }

    fn plan(&self, present: &Draft, draft: &Draft, scatters: bool) -> Plan {
        let (sample, scatters) = (draft.model.sample, Some(scatters).filter(|&it| it != self.is_scattered));
        let mut patch = Rearrangement { measured: true, scatters, ..Rearrangement::default() };
        let mut reversal = Rearrangement { scatters: Some(self.is_scattered), ..patch.clone() };
        let mut sent_and_received = vec![[0, 0]; sample.ranks.len()];
        for (tile, &to) in sample.tiles.iter().zip(&draft.owners).filter(|(it, to)| it.home != **to)
        {
            patch.moves.push(Move { partition: tile.id, to: sample.ranks[to].0 });
            reversal.moves.push(Move { partition: tile.id, to: sample.ranks[tile.home].0 });
            sent_and_received[tile.home][0] += tile.bytes;
            sent_and_received[to][1] += tile.bytes;
        }
        let transfer_bytes = sent_and_received.into_iter().flatten().max().unwrap_or(0) as f64;
        let (before_ms, after_ms) = (present.peak_ms(), draft.peak_ms());
        let bytes_growth = draft.max(|it| it.bytes) / present.max(|it| it.bytes) - 1.0;
        crate::debug::dump(format_args!("cand moves {} before {before_ms:.1} after {after_ms:.1} cutmax {} growth {bytes_growth:.2} scatters {scatters:?}", patch.moves.len(), draft.max(|it| it.cut_links))); // XDEBUG
        Plan { patch, reversal, before_ms, after_ms, transfer_bytes, bytes_growth }
    }
}
