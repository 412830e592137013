//! Decides when a worker computes the edges of an automatic tile before the tile.
//!
//! A launch in one partition is usually one task. From what it has measured, a worker may first run
//! a task that computes only the tile's [edges], so that halos travel while the tile is computed.
//! The launch still ends with one task over the whole tile, so the rest of the engine sees no
//! difference. The choice changes no result, appears in no log, and is made anew for every launch
//! (`journal/automatic-tiles.md`).

pub mod edges;
mod lateness;

use std::time::Duration;

use stencil_model::{KernelId, Part, Schema};
use stencil_protocol::{GrainTuning, Tick};

use self::edges::HaloHash;
pub use self::lateness::HaloLateness;
use super::load::WorkerLoad;
use super::partition::Partition;
use super::tape::{Tape, Work};

const TUNING: GrainTuning = GrainTuning::DEFAULT;

/// What one task does of its launch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TaskKind {
    /// It runs the kernel over the tile, and ends the launch.
    #[default]
    Whole,
    /// It runs the kernel on the edges that other workers read, and sends them.
    Edges,
}

/// How far one partition has come with the launch at its cursor, and what its launches have cost.
#[derive(Default)]
pub struct TaskSplit {
    progress: Progress,
    /// By [`KernelId`].
    costs: Vec<Costs>,
    /// The memory in which its edges are computed.
    pub part: Part,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Progress {
    #[default]
    Unplanned,
    /// The whole task is to be compared with its parts.
    Checked,
    /// The kernel failed on a part. The whole task will show whether that is the part's doing.
    Abandoned,
    EdgesPlanned,
    /// The edges have left, for the sends up to this step. Their halos have this hash.
    EdgesSent {
        until: Tick,
        hash: HaloHash,
    },
}

/// The latest times of one kernel in one partition; zero until measured.
#[derive(Clone, Copy, Default)]
struct Costs {
    whole: Duration,
    edges: Duration,
}

/// Decides whether a partition that is ready to run computes its edges first.
pub fn plan(
    partition: &mut Partition,
    (tape, schema): (&Tape, &Schema),
    worker_load: &WorkerLoad,
    lateness: &HaloLateness,
) {
    let mut steps = tape.from(partition.cursor).map(|step| &step.work);
    let Some(Work::Launch(launch, _)) = steps.next() else { return };
    if launch.whole_tiles || partition.splitting.progress != Progress::Unplanned {
        return;
    }
    let stage_share = worker_load.stage_share(&partition.carried_state.load);
    let mut sends = steps
        .filter(|work| !matches!(work, Work::Mark(_)))
        .map_while(|work| if let Work::Send(exchange) = work { Some(*exchange) } else { None });
    let may_send_early = lateness.is_high()
        && stage_share >= TUNING.edges_stage_share_min
        && !partition.peers().is_empty()
        && sends.any(|send| edges::can_supply(schema, launch, send));
    let costs = partition.splitting.costs_mut(launch.kernel);
    let budget = costs.whole.mul_f32(TUNING.edge_cost_max);
    if partition.checks.is_due(schema, launch.kernel, partition.id) {
        partition.splitting.progress = Progress::Checked;
    } else if may_send_early && is_affordable(&mut costs.edges, budget) {
        partition.splitting.progress = Progress::EdgesPlanned;
    }
}

/// A cost that is too high fades with each refusal, so that it is measured again now and then.
fn is_affordable(cost: &mut Duration, budget: Duration) -> bool {
    if *cost >= budget {
        *cost -= *cost / 256;
        return false;
    }
    true
}

/// Replaces a cost by a measurement. One stall can at most double it.
fn remeasure(cost: &mut Duration, elapsed: Duration) {
    *cost = if cost.is_zero() { elapsed } else { elapsed.min(*cost * 2) };
}

impl TaskSplit {
    /// What the partition's next task does.
    pub fn next(&self) -> TaskKind {
        if self.progress == Progress::EdgesPlanned { TaskKind::Edges } else { TaskKind::Whole }
    }

    /// Ends a task of `kernel` that took `elapsed`.
    pub fn end(&mut self, kernel: KernelId, task_kind: TaskKind, elapsed: Duration) {
        let was_checked = self.progress == Progress::Checked;
        let costs = self.costs_mut(kernel);
        if task_kind == TaskKind::Edges {
            return remeasure(&mut costs.edges, elapsed);
        }
        if !was_checked || costs.whole.is_zero() {
            remeasure(&mut costs.whole, elapsed);
        }
        self.progress = Progress::Unplanned;
    }

    /// What to count as the partition's load for a task that has not [ended](Self::end) yet, and
    /// took `elapsed`. A check is left out, since it says nothing about the tasks to come.
    pub fn load(&self, kernel: KernelId, elapsed: Duration) -> Duration {
        match self.costs.get(kernel.index()).map(|costs| costs.whole) {
            Some(usual) if self.progress == Progress::Checked && !usual.is_zero() => {
                usual.min(elapsed)
            }
            _ => elapsed,
        }
    }

    /// Gives up on the edges of this launch, since its kernel has failed on them.
    pub fn abandon(&mut self) {
        self.progress = Progress::Abandoned;
    }

    /// Notes that the edges have made the sends up to `until`, with halos that have this hash.
    pub fn on_edges_sent(&mut self, until: Tick, hash: HaloHash) {
        self.progress = Progress::EdgesSent { until, hash };
    }

    /// The last send that the edges of this launch have made, and the hash of their halos.
    pub fn edges_sent(&self) -> Option<(Tick, HaloHash)> {
        let Progress::EdgesSent { until, hash } = self.progress else { return None };
        Some((until, hash))
    }

    /// How long the edges of `kernel` took last time.
    pub fn edges_time(&self, kernel: KernelId) -> Option<Duration> {
        self.costs.get(kernel.index()).map(|costs| costs.edges)
    }

    fn costs_mut(&mut self, kernel: KernelId) -> &mut Costs {
        self.costs.resize(self.costs.len().max(kernel.index() + 1), Costs::default());
        &mut self.costs[kernel.index()]
    }
}
