//! Makes plans from a sample, and puts them in order of preference. [`Kind`] lists them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::Sender;

use stencil_model::Structure;
use stencil_placement::{Move, Rearrangement, SCATTER_PARTITIONS_MIN, lay_out, lay_out_by_cost};

use crate::model::{Model, Sample};
use crate::refine::Draft;
use crate::speed::Tile;

/// Partitions whose times differ by no more than this factor count as alike.
const SPREAD_EVEN_MAX: f64 = 1.25;
/// Scattering may add this share to a job's time, or the second once its load is suspected to move.
const SCATTER_OVERHEAD_MAX: f64 = 0.035;
const SCATTER_OVERHEAD_MOVING_MAX: f64 = 0.12;
/// A plan that has other merits is preferred if it gains this share of what the best one would.
const RIVAL_GAIN_MIN: f64 = 0.75;
/// A scattered placement may take this many times as long as a compact one, by the model. That sees
/// neither how well long and short tasks interleave, nor that a costly region may move.
const SCATTER_HANDICAP: f64 = 1.1;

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
    /// Whether the job could start again, under a placement that is made afresh.
    pub(crate) may_place_afresh: bool,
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
    /// The most that any one rank sends or receives, or any one machine over its network.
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

    /// The plans in order of preference. The one that only refines comes last, as a fallback.
    fn plans(&self, model: &Model) -> Vec<Plan> {
        let present = Draft::new(model, model.tiles.iter().map(|tile| tile.home));
        let before_ms = present.peak_ms();
        let plan = |kind, draft: Draft| self.plan(model, before_ms, kind, &draft);
        let is_rival = |plan: &Plan, best_ms: f64, share: f64| {
            before_ms - plan.after_ms > share * (before_ms - best_ms)
        };
        let stragglers = model.stragglers();
        let relief = (!stragglers.is_empty()).then(|| present.clone().relieved(&stragglers));
        let refined = plan(Kind::Refine, present.refined());
        let relief = relief.map(|draft| plan(Kind::Relieve, draft));
        let relief = relief.filter(|it| is_rival(it, refined.after_ms, RIVAL_GAIN_MIN));

        let afresh = self.may_place_afresh.then(|| self.by_cost(model)).flatten();
        let afresh = afresh.map(|draft| plan(Kind::Afresh, draft));
        if std::env::var("TIMES").is_ok() { println!("plan ideal {} before {before_ms} refined {} ({}) afresh {:?}", model.ideal_ms, refined.after_ms, refined.patch.moves.len(), afresh.as_ref().map(|it| it.after_ms)); } //TMP
        let afresh = afresh.filter(|it| it.after_ms < refined.after_ms || std::env::var("AFRESH").is_ok());
        let compact_ms = afresh.as_ref().unwrap_or(&refined).after_ms;

        let may_change_style = self.may_change_style && relief.is_none() && std::env::var("COMPACT").is_err();
        let restyled = match (may_change_style, self.is_scattered, self.should_scatter(model)) {
            (true, true, false) => self.by_cost(model).map(|draft| plan(Kind::Gather, draft)),
            // A scattered placement is not fitted to the present costs, since they may change.
            (true, false, true) => {
                let moves = lay_out(&self.structure, &self.sample.ranks, true).moves;
                Some(self.draft(model, &moves)).filter(Draft::fits).map(|it| plan(Kind::Scatter, it))
            }
            _ => None,
        };
        if std::env::var("TIMES").is_ok() { println!("plan restyled {:?}", restyled.as_ref().map(|it| it.after_ms)); } //TMP
        let restyled = restyled.filter(|it| match it.kind {
            Kind::Scatter if !self.is_patched => it.after_ms < SCATTER_HANDICAP * compact_ms,
            _ => is_rival(it, compact_ms, 0.25),
        });
        [restyled, afresh, relief, Some(refined)].into_iter().flatten().collect()
    }

    /// Compact regions by measured cost and speed, if they fit in memory.
    fn by_cost<'a>(&self, model: &'a Model) -> Option<Draft<'a>> {
        let costs = BTreeMap::from_iter(model.tiles.iter().map(|it| (it.id, model.cost_ms(it))));
        let mean_ms = costs.values().sum::<f64>() / costs.len() as f64;
        // The driver may have added partitions since the sample.
        let cost = |partition| costs.get(&partition).copied().unwrap_or(mean_ms);
        let power = |rank| model.power(model.index_of(rank));
        let moves = lay_out_by_cost(&self.structure, &self.sample.ranks, cost, power);
        let draft = self.draft(model, &moves);
        Some(if std::env::var("RAW").is_ok() { draft } else { draft.refined() }).filter(Draft::fits)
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
            Kind::Gather | Kind::Afresh => Some(false),
            Kind::Relieve | Kind::Refine => None,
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
                by_rank[rank][way] += tile.bytes;
                by_machine[model.machines[rank]][way] += if is_remote { tile.bytes } else { 0.0 };
            }
        }
        let transfer_bytes = by_rank.into_iter().chain(by_machine).flatten().fold(0.0, f64::max);
        Plan { patch, reversal, kind, before_ms, after_ms: draft.peak_ms(), transfer_bytes }
    }
}
