//! `stencil bench control`.

use std::process::Stdio;
use std::time::Duration;

use stencil_control_bench::{self as bench, ControlBench, ControlReport};
use stencil_net::{Access, Role};

use crate::local::CONTROLLER_COUNTS;
use crate::{Context, Error, Result, host};

/// As many machines as the largest run that Stencil is built for.
const MACHINES_DEFAULT_MAX: u32 = 1200;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// How many workers connect, each with 20 partitions
    #[arg(long, value_name = "W", value_parser = clap::value_parser!(u32).range(1..=100_000))]
    total_workers: u32,
    /// How long to measure
    #[arg(long, value_name = "S", default_value = "5", value_parser = positive)]
    seconds: f64,
    /// How many nodes send heartbeats [default: one for each worker, up to 1200]
    #[arg(long, value_name = "M", value_parser = clap::value_parser!(u32).range(1..=100_000))]
    machines: Option<u32>,
    /// How many controllers keep the log: 1, 3 or 5
    #[arg(long, value_name = "N", default_value = "3")]
    controllers: u32,
    /// Issue no more iterations a second than this, to see what that rate costs
    #[arg(long, value_name = "R", value_parser = positive)]
    rate: Option<f64>,
    /// Have the driver read a value of each iteration before it issues the next
    #[arg(long, conflicts_with = "rate")]
    lockstep: bool,
    /// Be the nodes and workers of another run, until standard input closes
    #[arg(long, hide = true, num_args = 2, value_names = ["LEADER", "DIR"])]
    peers_of: Vec<String>,
}

#[derive(serde::Serialize)]
struct Output {
    total_workers: u32,
    machines: u32,
    controllers: u32,
    #[serde(flatten)]
    report: ControlReport,
}

pub(crate) fn run(args: Args, context: &Context) -> Result<()> {
    let Args { total_workers, seconds, machines, controllers, rate, lockstep, peers_of } = args;
    if !CONTROLLER_COUNTS.contains(&controllers) {
        return Err(Error::bad_input("--controllers must be 1, 3 or 5"));
    }
    let machines = machines.unwrap_or(total_workers.min(MACHINES_DEFAULT_MAX));
    host::require_files(u64::from(total_workers + machines) + 256)?;
    if let [leader, folder] = &peers_of[..] {
        let access = Access::load_from(folder.as_ref(), Role::Cluster)?;
        let wait = || _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
        return bench::peers(machines, total_workers, leader, &access, wait).map_err(Error::failed);
    }
    let folder = crate::private::temporary()?;
    let (access, _) = Access::create(folder.path())?;
    let (dir, duration) = (folder.path().into(), Duration::from_secs_f64(seconds));
    let bench = ControlBench { dir, controllers, workers: total_workers, duration, rate, lockstep };
    let mut peers = None;
    let report = bench::control(&bench, &access, |leader| {
        let mut command = context.program.command();
        command.args(["bench", "control", "--total-workers", &total_workers.to_string()]);
        command.args(["--machines", &machines.to_string(), "--peers-of", leader]);
        peers = Some(command.arg(folder.path()).stdin(Stdio::piped()).spawn()?);
        Ok(())
    });
    // Waiting closes its input, which ends it.
    peers.iter_mut().for_each(|child| _ = child.wait());
    let report = report.map_err(Error::failed)?;
    context.emit(&Output { total_workers, machines, controllers, report: report.clone() }, || {
        format!(
            "{total_workers} emulated workers: {:.0} iterations/s, on {:.2} cores of the leader; \
             {:.0} messages and {:.0} bytes an iteration",
            report.iterations_per_s,
            report.controller_cores,
            report.controller_messages_per_iteration,
            report.controller_bytes_per_iteration,
        )
    });
    Ok(())
}

fn positive(text: &str) -> std::result::Result<f64, &'static str> {
    text.parse().ok().filter(|n| *n > 0.0 && *n < 1e9).ok_or("give a number above zero")
}
