//! How a worker divides the launches of a job with automatic tiles into tasks.
//!
//! A launch in one partition is usually one task. From what it has measured, a worker may instead
//! compute the tile's [edges] first, so that halos travel while the tile is computed; or have several
//! cores compute it in [bands], if it alone takes longer than a stage. Either way the launch ends
//! with one task that owns the partition, so the rest of the engine sees no difference. The choice
//! changes no result, appears in no log, and is made anew for every launch
//! (`journal/automatic-tiles.md`).

pub mod bands;
pub mod edges;
mod lateness;

use std::time::Duration;

use stencil_model::{KernelId, Launch, Part, Schema};
use stencil_protocol::{GrainTuning, Tick};

use self::edges::HaloHash;
pub use self::lateness::HaloLateness;
use super::load::Burden;
use super::partition::Partition;
use super::tape::{Tape, Work};

const TUNING: GrainTuning = GrainTuning::DEFAULT;

/// What one task does of its launch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Portion {
    /// It runs the kernel over the tile, and ends the launch.
    #[default]
    Whole,
    /// It runs the kernel on the edges that other workers read, and sends them.
    Edges,
    /// It fills the tile's margins, so that bands can be copied from it.
    Fork,
    /// It runs the kernel on one band. The partition stays with the engine meanwhile.
    Band {
        /// Which band, from zero.
        number: usize,
        /// How many the tile has.
        count: usize,
    },
    /// It copies the bands back, and ends the launch.
    Join,
}

impl Portion {
    /// Whether the partition walks on afterwards.
    pub fn ends_launch(self) -> bool {
        matches!(self, Self::Whole | Self::Join)
    }
}

/// How far one partition has come with the launch at its cursor, and what its launches have cost.
#[derive(Default)]
pub struct Grain {
    progress: Progress,
    /// By [`KernelId`].
    costs: Vec<Costs>,
    /// Memory for its edges, or for each of its bands. It is kept while it is in use.
    parts: Vec<Part>,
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
    BandsPlanned {
        count: usize,
    },
    Bands {
        count: usize,
        started: usize,
        finished: usize,
        has_failed: bool,
    },
}

/// The latest times of one kernel in one partition; zero until measured.
#[derive(Clone, Copy, Default)]
struct Costs {
    /// Of the whole tile, or of all its bands together.
    whole: Duration,
    edges: Duration,
    /// Of copying bands back.
    join: Duration,
}

/// Decides how a partition that is ready to run divides its launch.
pub fn plan(
    partition: &mut Partition,
    (tape, schema): (&Tape, &Schema),
    burden: &Burden,
    lateness: &HaloLateness,
) {
    let mut steps = tape.from(partition.cursor).map(|step| &step.work);
    let Some(Work::Launch(launch, _)) = steps.next() else { return };
    if launch.whole_tiles || partition.grain.progress != Progress::Unplanned {
        return;
    }
    let stage_share = burden.stage_share(&partition.luggage.load);
    let mut sends = steps
        .filter(|work| !matches!(work, Work::Mark(_)))
        .map_while(|work| if let Work::Send(exchange) = work { Some(*exchange) } else { None });
    let may_send_early = lateness.is_high()
        && stage_share >= TUNING.edges_stage_share_min
        && !partition.peers().is_empty()
        && sends.any(|send| edges::can_supply(schema, launch, send));
    let costs = partition.grain.costs_mut(launch.kernel);
    let count = match stage_share >= TUNING.bands_stage_share_min {
        true => bands::count(stage_share, costs.whole, burden.cores()).min(bands::rows(
            schema,
            launch,
            partition.id,
        )),
        false => 1,
    };
    let progress = if partition.checks.is_due(schema, launch.kernel, partition.id) {
        Progress::Checked
    } else if count > 1 && is_affordable(&mut costs.join, costs.whole.mul_f32(TUNING.join_cost_max))
    {
        partition.checks.count(launch.kernel);
        Progress::BandsPlanned { count }
    } else if may_send_early
        && is_affordable(&mut costs.edges, costs.whole.mul_f32(TUNING.edge_cost_max))
    {
        Progress::EdgesPlanned
    } else {
        Progress::Unplanned
    };
    let grain = &mut partition.grain;
    grain.progress = progress;
    if stage_share < 1.0 {
        grain.parts.truncate(1);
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

impl Grain {
    /// What the partition's next task does.
    pub fn next(&self) -> Portion {
        match self.progress {
            Progress::EdgesPlanned => Portion::Edges,
            Progress::BandsPlanned { .. } => Portion::Fork,
            Progress::Bands { count, started, .. } if started < count => {
                Portion::Band { number: started, count }
            }
            Progress::Bands { .. } => Portion::Join,
            _ => Portion::Whole,
        }
    }

    /// Begins the [next](Self::next) task, and swaps the memory that it needs into `part`.
    pub fn begin(&mut self, part: &mut Part) -> Portion {
        let portion = self.next();
        self.swap_memory(portion, part);
        if let (Portion::Band { .. }, Progress::Bands { started, .. }) =
            (portion, &mut self.progress)
        {
            *started += 1;
        }
        portion
    }

    /// Whether another task can begin, which is not so while the last bands are running.
    pub fn is_ready(&self) -> bool {
        !matches!(self.progress, Progress::Bands { count, started, finished, .. }
            if started == count && finished < count)
    }

    /// Ends a task that took `elapsed`, and takes back the memory in `part`.
    pub fn end(&mut self, launch: &Launch, portion: Portion, part: &mut Part, elapsed: Duration) {
        self.swap_memory(portion, part);
        let (progress, costs) = (self.progress, self.costs_mut(launch.kernel));
        self.progress = match (portion, progress) {
            (Portion::Whole, Progress::Checked) if !costs.whole.is_zero() => Progress::Unplanned,
            (Portion::Whole, _) => {
                remeasure(&mut costs.whole, elapsed);
                Progress::Unplanned
            }
            (Portion::Edges, _) => {
                remeasure(&mut costs.edges, elapsed);
                progress
            }
            (Portion::Fork, Progress::BandsPlanned { count }) => {
                costs.whole = Duration::ZERO;
                Progress::Bands { count, started: 0, finished: 0, has_failed: false }
            }
            (Portion::Band { .. }, Progress::Bands { count, started, finished, has_failed }) => {
                costs.whole += elapsed;
                match finished + 1 {
                    finished if finished == count && has_failed => Progress::Abandoned,
                    finished => Progress::Bands { count, started, finished, has_failed },
                }
            }
            (Portion::Join, _) => {
                remeasure(&mut costs.join, elapsed);
                Progress::Unplanned
            }
            _ => unreachable!("a launch's tasks end in the order that it planned"),
        };
    }

    /// What to count as the partition's load for a task that has not [ended](Self::end) yet, and
    /// took `elapsed`. A check is left out, since it says nothing about the tasks to come.
    pub fn load(&self, kernel: KernelId, elapsed: Duration) -> Duration {
        match self.latest(kernel, Portion::Whole) {
            Some(usual) if self.progress == Progress::Checked && !usual.is_zero() => {
                usual.min(elapsed)
            }
            _ => elapsed,
        }
    }

    /// Gives up dividing this launch, since its kernel has failed on a part.
    pub fn abandon(&mut self) {
        match &mut self.progress {
            Progress::Bands { has_failed, .. } => *has_failed = true,
            progress => *progress = Progress::Abandoned,
        }
    }

    /// The bands that have been computed, in order.
    pub fn bands(&self) -> &[Part] {
        let Progress::Bands { count, .. } = self.progress else { return &[] };
        &self.parts[..count]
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

    /// How long a task of `kernel` that sends halos took last time.
    pub fn latest(&self, kernel: KernelId, portion: Portion) -> Option<Duration> {
        self.costs.get(kernel.index()).map(|costs| match portion {
            Portion::Edges => costs.edges,
            Portion::Join => costs.join,
            _ => costs.whole,
        })
    }

    fn swap_memory(&mut self, portion: Portion, part: &mut Part) {
        let index = match portion {
            Portion::Edges => 0,
            Portion::Band { number, .. } => number,
            _ => return,
        };
        self.parts.resize_with(self.parts.len().max(index + 1), Part::default);
        std::mem::swap(&mut self.parts[index], part);
    }

    fn costs_mut(&mut self, kernel: KernelId) -> &mut Costs {
        self.costs.resize(self.costs.len().max(kernel.index() + 1), Costs::default());
        &mut self.costs[kernel.index()]
    }
}
