//! The subcommands. Each has a file with its options and its `run` function, and closely related
//! ones share a file.

mod bench;
mod completions;
mod cpu;
mod dashboard;
mod debug;
mod drain;
mod events;
mod export;
mod guard;
mod init;
mod jobs;
mod logs;
mod mpicc;
mod mpirun;
mod options;
mod recover;
mod replace;
mod requests;
mod resume;
mod run;
mod status;
mod submit;
mod suspend;
mod trace;
mod up;
mod wait;
mod why;

use std::path::PathBuf;

use self::options::JobArg;
use crate::{ClusterArg, Context, Result, Shape, local, logging, roles};

const EXIT_CODES: &str = "\
Exit codes: 0 done, 1 job failed, 2 bad input, 3 refused, 4 outcome unknown (retry with --key).";

/// Runs iterative jobs of very many tiny tasks on a cluster, to bit-exact results.
#[derive(clap::Parser)]
#[command(name = "stencil", bin_name = "stencil", version = version(), after_help = EXIT_CODES)]
pub(crate) struct CommandLine {
    /// Print only JSON, one object a line
    #[arg(long, global = true, help_heading = "General")]
    pub json: bool,
    /// A TOML file of defaults [env: STENCIL_CONFIG] [default: ~/.config/stencil/config.toml]
    #[arg(long, global = true, value_name = "FILE", help_heading = "General")]
    config: Option<PathBuf>,
    #[command(subcommand)]
    pub command: Command,
}

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Start a cluster on this host, restart what has died in it, or add machines to it
    Up(up::Args),
    /// End the cluster that `up` started. Its jobs and checkpoints stay in its folder
    Down(ClusterArg),
    /// Show a cluster's processes and jobs
    Status(ClusterArg),
    /// Run a Python driver
    Run(run::Args),
    /// Run an MPI program, with checkpoints that need nothing from it
    Mpirun(mpirun::Args),
    /// Compile an MPI program in C, with $STENCIL_CC or else cc
    Mpicc(mpicc::Args),
    /// Compile an MPI program in C++, with $STENCIL_CXX or else c++
    Mpicxx(mpicc::Args),
    /// Compile an MPI program in Fortran, with $STENCIL_FC or else gfortran
    Mpif90(mpicc::Args),
    /// Have the cluster run a driver, and run it again if it dies
    Submit(submit::Args),
    /// List the jobs, and what each waits for
    Jobs(ClusterArg),
    /// Show a job's progress until it ends, and fail if it does
    Wait(JobArg),
    /// Show what has happened to a job
    Events(events::Args),
    /// Say what a slow or stalled job waits for, with its time by kernel and memory by worker
    Why(JobArg),
    /// Show what a job's kernels and submitted driver have printed lately
    Logs(logs::Args),
    /// Serve a read-only web page, and Prometheus metrics, for a cluster
    Dashboard(dashboard::Args),
    /// Record a job's tasks for a while, in a file that Perfetto opens
    Trace(trace::Args),
    /// Run one saved task again in this process, under pdb or gdb
    Debug(debug::Args),
    /// End a job, or free a failed one's checkpoint
    Cancel(requests::ForJob),
    /// Take up a failed job again, from its last checkpoint
    Retry(requests::ForJob),
    /// Have a job save and release its workers, until `release`
    Suspend(requests::ForJob),
    /// Let a suspended job continue
    #[command(visible_alias = "continue")]
    Release(requests::ForJob),
    /// Change a job's number of workers or its priority, even while it runs
    Update(suspend::Set),
    /// Move partitions of a running job to other workers
    Move(requests::Move),
    /// Checkpoint a job and write it to shared storage, where it outlives the cluster
    Export(export::Args),
    /// Make a job from an export, for its driver to carry on
    Resume(resume::Args),
    /// Move all work and checkpoint copies off a machine, and wait until it is safe to remove
    Drain(drain::Args),
    /// Let a drained machine take work again
    Undrain(drain::ForMachine),
    /// Run a benchmark
    #[command(subcommand)]
    Bench(bench::Bench),
    /// Print a completion script for a shell
    Completions(completions::Args),
    /// Make the folder of a cluster that spans machines
    Init(init::Args),
    /// Run a controller, in the foreground
    Controller(roles::controller::Args),
    /// Run a machine's node and its workers, in the foreground
    Node(roles::node::Args),
    /// Give a controller's voting slot to one at another address
    ReplaceController(replace::Args),
    /// Found the cluster anew from one controller's log, after most logs were lost for good
    Recover(recover::Args),
    #[command(hide = true)]
    Worker(roles::worker::Args),
    /// Hold a temporary cluster until standard input closes
    #[command(hide = true)]
    Keeper(Shape),
    /// Run a submitted command again, and keep it from destroying the results of its finished job
    #[command(hide = true)]
    Guard(guard::Args),
    /// Print a port that a controller on this host could use
    #[command(hide = true)]
    FreePort,
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        if !matches!(self, Self::Controller(_) | Self::Node(_) | Self::Worker(_)) {
            logging::to_terminal();
        }
        match self {
            Self::Up(args) => up::up(args, context),
            Self::Down(cluster) => up::down(cluster, context),
            Self::Status(cluster) => status::run(cluster, context),
            Self::Run(args) => run::run(args, context),
            Self::Mpirun(args) => mpirun::run(args, context),
            Self::Mpicc(args) => mpicc::run(args, mpicc::Language::C),
            Self::Mpicxx(args) => mpicc::run(args, mpicc::Language::Cxx),
            Self::Mpif90(args) => mpicc::run(args, mpicc::Language::Fortran),
            Self::Submit(args) => submit::run(args, context),
            Self::Jobs(cluster) => jobs::run(cluster, context),
            Self::Wait(job) => wait::run(&job.cluster.connect()?, &job.name, context),
            Self::Events(args) => events::run(args, context),
            Self::Why(job) => why::run(job, context),
            Self::Logs(args) => logs::run(args, context),
            Self::Dashboard(args) => dashboard::run(args, context),
            Self::Trace(args) => trace::run(args, context),
            Self::Debug(args) => debug::run(args, context),
            Self::Retry(args) => requests::retry(args, context),
            Self::Cancel(args) => requests::cancel(args, context),
            Self::Suspend(args) => suspend::suspend(args, context),
            Self::Release(args) => suspend::release(args, context),
            Self::Update(args) => suspend::update(args, context),
            Self::Move(args) => requests::move_partitions(args, context),
            Self::Export(args) => export::run(args, context),
            Self::Resume(args) => resume::run(args, context),
            Self::Drain(args) => drain::drain(args, context),
            Self::Undrain(args) => drain::undrain(args, context),
            Self::Init(args) => init::run(args, context),
            Self::Controller(args) => roles::controller::run(args),
            Self::Node(args) => roles::node::run(args, context),
            Self::ReplaceController(args) => replace::run(args, context),
            Self::Recover(args) => recover::run(args, context),
            Self::Worker(args) => roles::worker::run(args, context),
            Self::Guard(args) => guard::run(args),
            Self::FreePort => init::free_port(context),
            Self::Keeper(shape) => local::keep(&context.program, &shape),
            Self::Bench(bench) => bench.run(context),
            Self::Completions(args) => completions::run(args),
        }
    }
}

/// Builds work together if they have the same protocol, and read every format up to their own.
fn version() -> &'static str {
    let (release, format) = (env!("CARGO_PKG_VERSION"), stencil_formats::FORMAT);
    format!("{release} (format {format}, protocol {})", stencil_net::PROTOCOL_VERSION).leak()
}
