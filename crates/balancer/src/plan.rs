//! Makes plans from a sample, and puts them in order of preference. [`Kind`] lists them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::mpsc::Sender;

use stencil_model::Structure;
use stencil_placement::{
    Move, Rearrangement, SCATTER_PARTITIONS_MIN, SCATTER_ROUND_TRIP_US_MAX, lay_out,
    lay_out_by_cost,
};
use stencil_protocol::RankId;

use crate::model::{Model, Sample};
use crate::refine::Draft;
use crate::speed::Tile;

/// Partitions or ranks whose times differ by no more than this factor count as alike.
const SPREAD_EVEN_MAX: f64 = 1.25;
/// Scattering may add this share to a job's time, or the second once its load is suspected to move.
const SCATTER_OVERHEAD_MAX: f64 = 0.035;
const SCATTER_OVERHEAD_MOVING_MAX: f64 = 0.12;
/// A job of this many partitions and ranks is *large*. A smaller one gains next to nothing from being
/// placed afresh.
const LARGE_PARTITIONS: usize = 1000;
const LARGE_RANKS: usize = 32;
/// A large job is placed afresh only if refining it would move this share of its partitions.
const AFRESH_MOVES_MIN: f64 = 0.05;

/// Whether a network with this round trip counts as quick.
pub(crate) fn is_quick(round_trip_ms: f64) -> bool {
    round_trip_ms * 1e3 <= f64::from(SCATTER_ROUND_TRIP_US_MAX)
}

/// Work that takes time in proportion to a job's partitions, and so must not be done in the leader's
/// turn. [`Planner::run`] may be called on any thread. Its balancer finds the result by itself.
#[derive(Clone, Debug)]
pub struct Planner {
    pub(crate) structure: Arc<Structure>,
    pub(crate) sample: Sample,
    /// The ranks that have no work, and those of a new choice if there is one. Its plans come first.
    pub(crate) unused: Vec<BTreeSet<RankId>>,
    pub(crate) is_scattered: bool,
    /// Whether a compact job may be scattered, or a scattered one made compact.
    pub(crate) may_change_style: bool,
    /// Whether one rank has just made the loads lopsided. That is how a machine turns slow, which no
    /// change of style cures.
    pub(crate) is_sudden: bool,
    /// Whether an earlier patch has evened out these same ranks, and so has not lasted.
    pub(crate) is_patched: bool,
    /// Whether the job could start again to be placed afresh.
    pub(crate) may_start_again: bool,
    /// Whether it is to carry out a choice of ranks, or to use a pause.
    pub(crate) is_for_selection: bool,
    pub(crate) results: Sender<Vec<Plan>>,
    /// Shows its balancer that it has not ended.
    pub(crate) _alive: Arc<()>,
}

/// What a plan does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// It places the whole job by cost, in compact regions. The job must start again for that.
    Afresh,
    /// It moves some of the stragglers' partitions, and no others.
    Relieve,
    /// It gives every rank a sample of every region.
    Scatter,
    /// It makes a scattered job compact.
    Gather,
    /// It moves little more than the excess of the busiest ranks.
    Refine,
}

impl Kind {
    /// The share of what refining would gain that such a plan must gain, to be preferred to it.
    fn gain_needed(self) -> f64 {
        match self {
            // Its worth outlasts the present imbalance.
            Self::Gather => 0.25,
            // A load that moves takes a refined placement from its best to its present state, so on
            // average it keeps half of the gain.
            Self::Scatter => 0.5,
            // It is quick to make, and what it leaves can be refined later.
            Self::Relieve => 0.75,
            // It mixes long and short tasks, which the model underrates, and cuts fewer links.
            Self::Afresh => 0.95,
            Self::Refine => 1.0,
        }
    }

    /// Words to follow the number of moves.
    pub fn purpose(self) -> &'static str {
        match self {
            Self::Afresh => " to place the job by cost",
            Self::Relieve => " from a slow machine",
            Self::Scatter => " to scatter",
            Self::Gather => " to gather",
            Self::Refine => "",
        }
    }
}

/// Some moves, and what they are expected to do.
#[derive(Debug)]
pub(crate) struct Plan {
    pub patch: Rearrangement,
    /// The patch that takes it back.
    pub reversal: Rearrangement,
    pub kind: Kind,
    /// The busiest rank's time for an iteration, before the moves and after them.
    pub before_ms: f64,
    pub after_ms: f64,
    /// The most that any one rank sends or receives, or any one machine over its network. A sick
    /// machine's bytes count for more, since its link is slower.
    pub transfer_bytes: f64,
    /// The same for receiving alone. It is all that a patch costs directly after a paused checkpoint.
    pub received_bytes: f64,
    /// See [`Model::waits_for_slow_tasks`].
    pub shortens_waits: bool,
    /// Whether it is for a new choice of ranks.
    pub follows_choice: bool,
    /// Whether some rank seems far slower than most.
    pub has_stragglers: bool,
}

impl Planner {
    /// Makes the plans, and passes them to the balancer, if that still wants them.
    pub fn run(self) {
        let models =
            self.unused.iter().rev().map(|it| Model::new(&self.sample, it, &self.structure));
        let plans = models.filter(|it| !it.tiles.is_empty()).flat_map(|it| self.plans(&it));
        self.results.send(plans.collect()).ok();
    }

    /// The plans in order of preference. The one that only refines comes last, as a fallback.
    fn plans(&self, model: &Model) -> Vec<Plan> {
        let present = Draft::new(model, model.tiles.iter().map(|tile| tile.home));
        let before_ms = present.peak_ms();
        let plan = |kind, draft: Draft| self.plan(model, before_ms, kind, &draft);
        if self.is_for_selection {
            let window = &self.sample.window;
            let waiting = (1.0 - window.peak_ms() / window.iteration_ms()).max(0.0);
            let afresh = (self.may_start_again && !self.is_scattered).then(|| self.by_cost(model));
            let afresh = afresh.flatten().map(|draft| plan(Kind::Afresh, draft));
            return afresh
                .into_iter()
                .chain([plan(Kind::Refine, present.rationed(waiting).refined())])
                .collect();
        }
        let stragglers = model.stragglers(self.is_sudden.then_some(&self.sample.window));
        let relief = (!stragglers.is_empty()).then(|| present.clone().relieved(&stragglers));
        // A scattered job's costs are expected to change, so a close fit to them would not last.
        let refined = if self.is_scattered { present.refined() } else { present.fitted() };
        let refined = plan(Kind::Refine, refined);
        let is_rival = |plan: &Plan| {
            before_ms - plan.after_ms > plan.kind.gain_needed() * (before_ms - refined.after_ms)
        };
        let relief = relief.map(|draft| plan(Kind::Relieve, draft)).filter(is_rival);

        let moved = refined.patch.moves.len() as f64 / model.tiles.len() as f64;
        let is_large = model.tiles.len() >= LARGE_PARTITIONS && model.ranks.len() >= LARGE_RANKS;
        let is_due = self.may_start_again && is_large && !self.is_scattered;
        let afresh = (is_due && moved > AFRESH_MOVES_MIN).then(|| self.by_cost(model));
        let afresh = afresh.flatten().map(|draft| plan(Kind::Afresh, draft)).filter(is_rival);

        let may_change_style =
            self.may_change_style && !self.is_sudden && relief.is_none() && afresh.is_none();
        let restyled = match (may_change_style, self.is_scattered, self.should_scatter(model)) {
            (true, true, false) => self.by_cost(model).map(|draft| plan(Kind::Gather, draft)),
            (true, false, true) => self.scattered(model).map(|draft| plan(Kind::Scatter, draft)),
            _ => None,
        };
        // Scattering must win outright, unless the load has been seen to move. In a large job, what
        // one patch leaves over does not show that. A small job on a quick network loses next to
        // nothing by scattering, so there it is a hedge.
        let window = &self.sample.window;
        let is_far_off = window.peak_ms() > SPREAD_EVEN_MAX * window.mean_load_ms();
        let is_quick = is_quick(self.sample.round_trip_ms);
        let may_move =
            if is_large { self.is_patched && is_far_off } else { self.is_patched || is_quick };
        let may_lose = self.is_scattered || may_move;
        let restyled =
            restyled.filter(|it| is_rival(it) && (may_lose || it.after_ms < refined.after_ms));
        [afresh, relief, restyled, Some(refined)].into_iter().flatten().collect()
    }

    /// A scattered placement, if it fits in memory. It is not fitted to the present costs, since they
    /// are expected to change.
    fn scattered<'a>(&self, model: &'a Model) -> Option<Draft<'a>> {
        let moves = lay_out(&self.structure, &self.sample.ranks, true).moves;
        Some(self.draft(model, &moves)).filter(Draft::fits)
    }

    /// Compact regions by measured cost and speed, if they fit in memory.
    fn by_cost<'a>(&self, model: &'a Model) -> Option<Draft<'a>> {
        let costs = BTreeMap::from_iter(model.tiles.iter().map(|it| (it.id, model.cost_ms(it))));
        let mean_ms = costs.values().sum::<f64>() / costs.len() as f64;
        // The driver may have added partitions since the sample.
        let cost = |partition| costs.get(&partition).copied().unwrap_or(mean_ms);
        let power = |rank| model.power(model.index_of(rank));
        let moves = lay_out_by_cost(&self.structure, &self.sample.ranks, cost, power);
        Some(self.draft(model, &moves).refined()).filter(Draft::fits)
    }

    /// The placement that `moves` make, which name every tile.
    fn draft<'a>(&self, model: &'a Model, moves: &[Move]) -> Draft<'a> {
        let owners = BTreeMap::from_iter(moves.iter().map(|it| (it.partition, it.to)));
        Draft::new(model, model.tiles.iter().map(|tile| model.index_of(owners[&tile.id])))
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

    fn plan(&self, model: &Model, before_ms: f64, kind: Kind, draft: &Draft) -> Plan {
        let scatters = match kind {
            Kind::Scatter => Some(true),
            Kind::Gather => Some(false),
            Kind::Afresh | Kind::Relieve | Kind::Refine => None,
        };
        let mut patch = Rearrangement { measured: true, scatters, ..Rearrangement::default() };
        let mut reversal = Rearrangement { scatters: Some(self.is_scattered), ..patch.clone() };
        // The bytes that are sent, and those that are received.
        let [mut by_rank, mut by_machine] = [(); 2].map(|()| vec![[0.0; 2]; model.ranks.len()]);
        for (tile, &to) in model.tiles.iter().zip(draft.owners()).filter(|it| it.0.home != *it.1) {
            patch.moves.push(Move { partition: tile.id, to: model.ranks[to].0 });
            reversal.moves.push(Move { partition: tile.id, to: model.ranks[tile.home].0 });
            let is_remote = model.machines[tile.home] != model.machines[to];
            for (way, rank) in [tile.home, to].into_iter().enumerate() {
                let bytes = tile.bytes / (1.0 - self.sample.sickness[rank]).powi(2);
                by_rank[rank][way] += bytes;
                by_machine[model.machines[rank]][way] += if is_remote { bytes } else { 0.0 };
            }
        }
        let most =
            |way: usize| by_rank.iter().chain(&by_machine).map(|it| it[way]).fold(0.0, f64::max);
        let (transfer_bytes, after_ms) = (most(0).max(most(1)), draft.peak_ms());
        let shortens_waits = model.waits_for_slow_tasks(self.sample.window.iteration_ms());
        Plan {
            patch,
            reversal,
            kind,
            before_ms,
            after_ms,
            transfer_bytes,
            received_bytes: most(1),
            shortens_waits,
            follows_choice: model.unused != self.unused[0],
            has_stragglers: !model.stragglers(None).is_empty(),
        }
    }
}
