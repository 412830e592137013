//! The options and output of `stencil bench`. The benchmarks themselves are the crates in `bench/`.

mod control;
pub(super) mod job;
mod random;
mod workload;

use serde::Serialize;
use stencil_control_bench::{self as bench, patch, scale};

use crate::{Context, Error, Result};

#[derive(clap::Subcommand)]
pub(crate) enum Bench {
    /// Equal tasks on a torus, with 1 KiB halos
    Ring(workload::RingArgs),
    /// A job shaped like an ocean model: coasts, uneven tasks, 8 KiB halos, reductions
    Ocean(workload::OceanArgs),
    /// Check a cluster against the reference run, with random programs
    Random(random::Args),
    /// Measure the CPU and bytes that moving partitions costs, beside a rebuild
    Patch(patch::Args),
    /// Drive workers that finish at once from a real controller, to find its limit
    Control(control::Args),
    /// Measure what saves, failures, joins and drains cost the leader of many emulated machines
    Scale(scale::Args),
}

impl Bench {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Ring(args) => workload::ring(args, context),
            Self::Ocean(args) => workload::ocean(args, context),
            Self::Control(args) => control::run(args, context),
            Self::Random(args) => random::run(args, context),
            Self::Patch(args) => {
                args.conflict().map_or(Ok(()), |why| Err(Error::bad_input(why)))?;
                show(patch::run(args), context)
            }
            Self::Scale(args) => show(scale::run(args), context),
        }
    }
}

fn show<R: Serialize + ToString>(report: bench::Result<R>, context: &Context) -> Result<()> {
    report.map(|report| context.emit(&report, || report.to_string())).map_err(Error::failed)
}
