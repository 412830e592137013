//! Options that several subcommands share.

use stencil_protocol::{MachineName, WorkerName};

use crate::ClusterArg;

/// Names a job in a cluster.
#[derive(clap::Args)]
pub(crate) struct JobArg {
    /// The job's name
    pub name: String,
    #[command(flatten)]
    pub cluster: ClusterArg,
}

#[derive(clap::Args)]
pub(crate) struct DriverGraceArg {
    /// If the driver is gone for this long, the job saves a checkpoint and releases its workers until
    /// the driver is run again [default: $STENCIL_DRIVER_GRACE, or else 60]
    #[arg(long, value_name = "SECONDS", value_parser = amount)]
    pub driver_grace: Option<f64>,
}

impl DriverGraceArg {
    pub fn ms(&self) -> Option<u64> {
        self.driver_grace.map(|seconds| (seconds * 1e3).ceil() as u64)
    }
}

/// Parses a number that is neither negative nor absurd.
pub(crate) fn amount(text: &str) -> Result<f64, &'static str> {
    let amount = text.parse().ok().filter(|amount| (0.0..=1e9).contains(amount));
    amount.ok_or("it must be a number from 0 to 1e9")
}

/// A number of workers, or else all.
pub(super) type Workers = Option<u32>;

pub(super) fn workers(text: &str) -> Result<Workers, &'static str> {
    let count = text.parse().ok().filter(|&count| count > 0);
    if count.is_some() || text == "all" { Ok(count) } else { Err("give 1 or more, or `all`") }
}

/// Parses `MACHINE/INDEX`. A machine's name alone means its first worker.
pub(super) fn worker_name(text: &str) -> Result<WorkerName, &'static str> {
    let (machine, index) = text.split_once('/').unwrap_or((text, "0"));
    let index =
        index.parse().map_err(|_| "give a name that `stencil status` lists, such as m2/0")?;
    Ok(WorkerName { machine: MachineName(machine.to_owned()), index })
}

#[derive(clap::Args)]
pub(crate) struct JobNumberArg {
    /// Which of the script's jobs takes the name, and so any export, counting from 1 [default: 1]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub job_number: Option<u32>,
    /// With --job-number, confirm that an export of commit c052d20 or earlier has the script's mask,
    /// coordinates and outputs
    #[arg(long)]
    pub same_script: bool,
    /// Load all of an export's state although you did not make it. That may run any code
    #[arg(long)]
    pub trust_export: bool,
}
