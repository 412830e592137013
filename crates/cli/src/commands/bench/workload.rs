//! `stencil bench ring` and `stencil bench ocean`.

use stencil_workloads::{Bench, Burn, Ocean, Pace, Ring, Size, Steering, Tiles, Workload};

use super::job::JobArgs;
use crate::commands::options::amount;
use crate::commands::resume::ResumeArg;
use crate::{Context, Error, Result};

#[derive(Clone, Copy, clap::ValueEnum)]
enum Kernel {
    /// Burn thread CPU time
    Spin,
    /// Hold a core's slot without using the CPU; the figures are then emulated
    Wait,
}

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Tiles from west to east, and from north to south
    #[arg(long, value_name = "PXxPY", default_value = "8x5")]
    grid: Size,
    /// Time steps, warm-up included
    #[arg(long, value_name = "N", default_value_t = 200)]
    steps: u64,
    /// End early, once this many checkpoints are saved
    #[arg(long, value_name = "N", conflicts_with_all = ["check", "reference"])]
    until_saves: Option<usize>,
    /// The mean time that a task declares, in microseconds
    #[arg(long, value_name = "U", default_value_t = 2000.0, value_parser = amount)]
    task_us: f64,
    /// How a task passes that time
    #[arg(long, value_enum, default_value_t = Kernel::Spin)]
    kernel: Kernel,
    /// Steps to leave out of the steady state [default: a tenth]
    #[arg(long, value_name = "N")]
    warmup: Option<u64>,
    /// Then do the reference run, and fail unless its digest is the same
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    job: JobArgs,
    #[command(flatten)]
    resume: ResumeArg,
}

#[derive(clap::Args)]
pub(crate) struct OceanArgs {
    /// Decides the coasts, the costs and the data
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Each partition's state, all of which is rewritten every 1,000 steps
    #[arg(long, value_name = "MIB", default_value_t = 1.0, value_parser = amount)]
    state_mib: f64,
    /// How many steps later each step's reduction steers another
    #[arg(long, value_name = "STEPS", default_value_t = 4, value_parser = clap::value_parser!(u64).range(1..))]
    lag: u64,
    /// Have the driver read that reduction, instead of passing it on unread
    #[arg(long)]
    read: bool,
    /// Move the hot spots this many tiles east in 1,000 steps
    #[arg(long, value_name = "TILES", default_value_t = 0.0, value_parser = amount)]
    drift: f64,
    /// Split each stage in two, and leave this share of it until after its halos are sent
    #[arg(long, value_name = "PERCENT", default_value_t = 0)]
    #[arg(value_parser = clap::value_parser!(u8).range(..100))]
    interior: u8,
    /// `auto` lets Stencil choose the tiles, for the same declared time; PXxPY forces its choice
    #[arg(long, value_name = "fixed|auto|PXxPY", default_value = "fixed")]
    tiles: Tiles,
    /// Give the same digest without holding the state, so that one host can check a job of any size
    #[arg(long, requires = "reference", conflicts_with_all = ["tiles", "cluster"])]
    compact: bool,
    #[command(flatten)]
    common: Args,
}

#[derive(clap::Args)]
pub(crate) struct RingArgs {
    /// More state for each partition, which is rewritten and checkpointed, but not in the digest
    #[arg(long, value_name = "MIB", default_value_t = 0.0, value_parser = amount)]
    state_mib: f64,
    #[command(flatten)]
    common: Args,
}

pub(crate) fn ring(args: RingArgs, context: &Context) -> Result<()> {
    let mut ring = Ring::new(args.common.grid);
    ring.state_mib = args.state_mib;
    run(ring, &args.common, context)
}

pub(crate) fn ocean(args: OceanArgs, context: &Context) -> Result<()> {
    let mut ocean = Ocean::new(args.common.grid, args.seed);
    (ocean.state_mib, ocean.lag, ocean.drift) = (args.state_mib, args.lag, args.drift);
    if args.interior > 0 && args.tiles != Tiles::Fixed {
        return Err(Error::bad_input("--interior splits fixed tiles by hand; leave out --tiles"));
    }
    (ocean.tiles, ocean.is_compact) = (args.tiles, args.compact);
    ocean.interior = f64::from(args.interior) / 100.0;
    ocean.steering = if args.read { Steering::Read } else { Steering::Unread };
    run(ocean, &args.common, context)
}

fn run(workload: impl Workload, args: &Args, context: &Context) -> Result<()> {
    let mut bench = Bench::new(workload, args.steps);
    (bench.shows_progress, bench.until_saves) = (true, args.until_saves);
    bench.warmup = args.warmup.unwrap_or(bench.warmup);
    if bench.warmup > 0 && bench.warmup >= args.steps {
        return Err(Error::bad_input("--steps counts the warm-up too, so it must exceed --warmup"));
    }
    let burn = match args.kernel {
        Kernel::Spin => Burn::Spin,
        Kernel::Wait => Burn::Wait,
    };
    bench.pace = Pace { burn, task_us: args.task_us };
    let mut report = match args.job.site(context)? {
        Some(site) => {
            let mut spec = args.job.spec(bench.workload.name());
            args.resume.prepare(&site.cluster, &spec.name, context)?;
            spec.is_rerun |= args.resume.resume_from.is_some();
            bench.run(&site.cluster, spec)?
        }
        None => bench.reference()?,
    };
    if args.check {
        report.matches_reference = Some(bench.reference()?.digest == report.digest);
    }
    context.emit(&report, || &report);
    if report.matches_reference == Some(false) {
        return Err(Error::failed(
            "the digest differs from the reference run's; please report this",
        ));
    }
    Ok(())
}
