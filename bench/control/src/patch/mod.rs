//! `stencil bench patch`: the CPU that a patch costs, beside that of building everything afresh.

mod cast;
mod cost;
mod rig;
mod script;

use cost::Cost;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::index;
use rig::{Rig, Tasks};
use serde::Serialize;
use stencil_model::PartitionId;
use stencil_protocol::client::Moves;

use crate::Result;

/// What to measure.
#[derive(clap::Args)]
pub struct Args {
    /// How many partitions the job has.
    #[arg(long, default_value_t = 24_000, value_parser = clap::value_parser!(u32).range(1..=10_000_000))]
    partitions: u32,
    /// How many workers it runs on.
    #[arg(long, default_value_t = 1_200, value_parser = clap::value_parser!(u32).range(2..=1_000_000))]
    total_workers: u32,
    /// How many partitions each patch moves.
    #[arg(long = "move", default_value_t = 300, value_parser = clap::value_parser!(u32).range(1..))]
    moved: u32,
    /// Move partitions from all over the job, which touches the most workers. Otherwise the
    /// cluster chooses them, as for `stencil move --count`.
    #[arg(long)]
    scatter: bool,
    /// How many controllers apply the log.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..=5))]
    controllers: u32,
    /// How many patches to make. The median is reported.
    #[arg(long, default_value_t = 9, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    patches: u32,
}

/// What was measured.
#[derive(Serialize)]
pub struct Report {
    bench: &'static str,
    partitions: u32,
    total_workers: u32,
    controllers: u32,
    moved: u32,
    scatter: bool,
    /// From the request to the commit, on every controller and worker.
    patch_us: u64,
    patch_worst_us: u64,
    /// Between the leader and the workers, and to each follower.
    patch_bytes: u64,
    /// A rollback, which builds and installs every share and template again.
    rebuild_us: u64,
    rebuild_bytes: u64,
    /// The job's start, which also makes the first placement.
    install_us: u64,
    patch: Cost,
    rebuild: Cost,
    install: Cost,
}

impl Args {
    /// Why these make no sense together, if they do not.
    pub fn conflict(&self) -> Option<&'static str> {
        (self.moved > self.partitions).then_some("--move cannot be more than --partitions")
    }
}

/// Runs the benchmark on the calling thread.
pub fn run(args: Args) -> Result<Report> {
    let Args { partitions, total_workers, moved, scatter, controllers, patches } = args;
    let mut rig = Rig::new(controllers, total_workers)?;
    // A block becomes a template when it recurs.
    let start =
        script::declarations(partitions).into_iter().chain([script::step(), script::step()]);
    rig.issue(start.collect());
    let install = rig.settle(Tasks::Held)?;
    rig.finish_iterations(2)?;

    let moves = |patch: u32| match scatter {
        false => Moves::Count(moved),
        true => {
            let random = &mut StdRng::seed_from_u64(patch.into());
            let ids = index::sample(random, partitions as usize, moved as usize).into_iter();
            Moves::Named(ids.map(|id| PartitionId(id as u32)).collect(), None)
        }
    };
    let mut costs =
        (0..patches).map(|patch| rig.patch(moves(patch))).collect::<Result<Vec<_>>>()?;
    costs.sort_by_key(Cost::total_us);
    let (patch, worst) = (costs[costs.len() / 2], costs[costs.len() - 1]);
    // Workers check every halo's origin, so this fails unless the patched routes are right.
    rig.issue(vec![script::step()]);
    rig.finish_iterations(3)?;
    let rebuild = rig.roll_back()?;

    Ok(Report {
        bench: "patch",
        partitions,
        total_workers,
        controllers,
        moved,
        scatter,
        patch_us: patch.total_us(),
        patch_worst_us: worst.total_us(),
        patch_bytes: patch.bytes,
        rebuild_us: rebuild.total_us(),
        rebuild_bytes: rebuild.bytes,
        install_us: install.total_us(),
        patch,
        rebuild,
        install,
    })
}

impl std::fmt::Display for Report {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { partitions, total_workers, controllers, moved, patch, rebuild, install, .. } =
            self;
        write!(
            f,
            "{partitions} partitions on {total_workers} workers, with {controllers} controllers\n\
             move {moved}: {patch}\nrebuild: {rebuild}\nfirst install: {install}"
        )
    }
}
