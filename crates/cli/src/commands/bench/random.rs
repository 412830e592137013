//! `stencil bench random`: checks a cluster against the reference run, with random programs.

use serde_json::json;
use stencil_programs::Program;

use super::job::JobArgs;
use crate::{Context, Error, Result};

/// One program in this many is on automatic tiles, and has ghost zones.
const AUTO_TILES_EVERY: u64 = 4;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Decides the first program
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many programs to run, one after another, with the seeds that follow
    #[arg(long, value_name = "N", default_value_t = 1)]
    count: u64,
    /// Iterations in each
    #[arg(long, value_name = "N", default_value_t = Program::new(0).iterations)]
    steps: u64,
    /// Roughly the most partitions in each
    #[arg(long, value_name = "N", default_value_t = Program::new(0).partitions_max)]
    partitions: u32,
    /// The longest that a task sleeps, in microseconds
    #[arg(long, value_name = "U", default_value_t = 0)]
    task_us: u64,
    #[command(flatten)]
    job: JobArgs,
}

pub(crate) fn run(args: Args, context: &Context) -> Result<()> {
    let site = args.job.site(context)?;
    for seed in (0..args.count).map(|offset| args.seed.wrapping_add(offset)) {
        let (iterations, partitions_max) = (args.steps, args.partitions);
        let program = Program {
            iterations,
            partitions_max,
            sleep_us_max: args.task_us,
            has_auto_tiles: seed % AUTO_TILES_EVERY == AUTO_TILES_EVERY - 1,
            ..Program::new(seed)
        };
        let with_seed = |error| {
            let Error { exit, message } = Error::from(error);
            Error { exit, message: format!("with --seed {seed}: {message}") }
        };
        let right = program.reference().map_err(with_seed)?;
        let given = match &site {
            Some(site) => {
                let mut spec = args.job.spec("random");
                spec.ghost_zones = spec.ghost_zones.or(program.ghost_zones());
                site.cluster.open(spec).and_then(|job| program.run(job))
            }
            None => program.reference(),
        };
        let given = given.map_err(with_seed)?;
        let (answers, matches) = (right.len(), given == right);
        let line = json!({"bench": "random", "seed": seed, "answers": answers, "matches_reference": matches});
        let verdict = if matches { "all right" } else { "WRONG" };
        context.emit(&line, || format!("seed {seed}: {answers} answers, {verdict}"));
        if let Some((given, right)) = given.iter().zip(&right).find(|(given, right)| given != right)
        {
            let what = format!("the cluster answered {given:?}, and the reference run {right:?}");
            return Err(Error::failed(format!("with --seed {seed}, {what}; please report this")));
        }
    }
    Ok(())
}
