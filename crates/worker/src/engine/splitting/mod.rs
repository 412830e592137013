//! Decides how a worker turns the launches of a job with automatic tiles into tasks.
//!
//! A launch in one partition is usually one task. From what it has measured, a worker may first run
//! a task that computes only the tile's [edges], so that halos travel while the tile is computed.
//! Or it may [fuse](fusion) the launch with those that follow, so that they share the cache.
//! The choice changes no result, appears in no log, and is made anew for every launch
//! (`journal/automatic-tiles.md`).

pub mod edges;
pub mod fusion;
mod lateness;

use std::time::Duration;

use smallvec::SmallVec;
use stencil_model::Launch;
use stencil_protocol::GrainTuning;

use self::edges::EarlyEdges;
pub use self::lateness::HaloLateness;
use super::TaskKind;
use super::context::Context;
use super::load::WorkerLoad;
use super::partition::Partition;
use super::partition_times::PartitionTimes;
use super::tape::{Tape, Work};

const TUNING: GrainTuning = GrainTuning::DEFAULT;

/// Whether a fused task may take this long.
pub fn is_brief(time: Duration) -> bool {
    time < Duration::from_millis(TUNING.fused_task_ms_max)
}

/// What the choice depends on, besides the partition.
pub struct Planner<'a> {
    pub context: &'a Context,
    pub tape: &'a Tape,
    pub worker_load: &'a WorkerLoad,
    pub lateness: &'a HaloLateness,
}

impl Planner<'_> {
    /// Chooses the next task of a partition that is ready to run `launch`.
    pub fn plan(
        &self,
        launch: &Launch,
        partition: &Partition,
        times: &mut PartitionTimes,
    ) -> TaskKind {
        let is_divisible = self.context.schema.auto_tiles().is_some() && !launch.whole_tiles;
        if !is_divisible || partition.is_copy || partition.early_edges != EarlyEdges::NotTried {
            TaskKind::Launch
        } else if partition.checks.is_due(&self.context.schema, launch.kernel, partition.id) {
            TaskKind::Trial
        } else if let Some(fused) = self.fusion_that_pays(partition, times) {
            fused
        } else if self.edges_would_help(launch, partition, times) {
            TaskKind::Edges
        } else {
            TaskKind::Launch
        }
    }

    /// Fusing loses if kernels do extra work for each rectangle, so it is chosen by measurement.
    fn fusion_that_pays(
        &self,
        partition: &Partition,
        times: &mut PartitionTimes,
    ) -> Option<TaskKind> {
        let mut alone = Duration::ZERO;
        let kernels = self.tape.from(partition.cursor).map_while(|step| {
            let Work::Launch(launch, params) = &step.work else { return None };
            // The first launches are trials, so iteration 2 is the first that shows the usual times.
            let can_fuse = step.iteration.0 % TUNING.fusion_review_iterations != 2
                && fusion::can_fuse(self.context, launch)
                && params.iter().all(|cell| cell.get().is_some())
                && !self.context.slow_kernels.contains(&launch.kernel)
                && !partition.checks.is_due(&self.context.schema, launch.kernel, partition.id);
            if !can_fuse {
                return None;
            }
            let with_it = alone + times.latest(launch.kernel, TaskKind::Launch)?;
            alone = Some(with_it).filter(|&time| is_brief(time))?;
            Some(launch.kernel)
        });
        let kernels: SmallVec<[_; 8]> = kernels.collect();
        let (fused, [first, _, ..]) = (TaskKind::Fused { launches: kernels.len() }, &kernels[..])
        else {
            return None;
        };
        times.is_affordable(*first, fused, alone).then_some(fused)
    }

    fn edges_would_help(
        &self,
        launch: &Launch,
        partition: &Partition,
        times: &mut PartitionTimes,
    ) -> bool {
        let later = self.tape.from(partition.cursor.next()).map(|step| &step.work);
        let mut sends = later
            .filter(|work| !matches!(work, Work::Mark(_)))
            .map_while(|work| if let Work::Send(exchange) = work { Some(*exchange) } else { None });
        let whole = times.latest(launch.kernel, TaskKind::Launch).unwrap_or_default();
        self.lateness.is_high()
            && self.worker_load.stage_share(times.iteration_ns()) >= TUNING.edges_stage_share_min
            && !partition.peers().is_empty()
            && sends.any(|send| edges::can_supply(&self.context.schema, launch, send))
            && times.is_affordable(
                launch.kernel,
                TaskKind::Edges,
                whole.mul_f32(TUNING.edge_cost_max),
            )
    }
}
