//! The options of `mpirun`, and of every benchmark that runs a job.

use std::path::{Path, PathBuf};

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use stencil_client::{Cluster, Interrupt, job_spec};
use stencil_protocol::client::{JobSpec, PlacementStyle};

use crate::commands::options::{DriverGraceArg, amount};
use crate::{Context, Exit, Result, Target, TemporaryCluster};

/// How long after Ctrl-C the program may spend on ending its job.
const LAST_WORDS: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
#[command(next_help_heading = "The job")]
pub(crate) struct JobArgs {
    /// The job's name. A named job outlives this command: run it again to carry on
    #[arg(long)]
    name: Option<String>,
    /// The time between checkpoints [default: chosen from their cost and the failure rate]
    #[arg(long, value_name = "SECONDS", value_parser = amount)]
    checkpoint_every: Option<f64>,
    /// The most work that a failure may undo, whatever that costs. `none` leaves it to Stencil
    /// [default: 60, while checkpoints can be saved]
    #[arg(long, value_name = "SECONDS", value_parser = limit)]
    work_lost_max: Option<Limit>,
    /// Send every block to the workers whole, instead of replaying templates
    #[arg(long)]
    no_templates: bool,
    /// Never move partitions to even out the load
    #[arg(long)]
    no_balance: bool,
    /// How partitions are dealt to workers: `auto`, `compact` or `scattered`
    #[arg(long, value_name = "STYLE", default_value = "auto")]
    placement: PlacementStyle,
    /// On automatic tiles, how many launches share one exchange [default: chosen from the delay]
    #[arg(long, value_name = "K", value_parser = clap::value_parser!(u32).range(1..))]
    ghost_zones: Option<u32>,
    /// Wait for this many workers and use no more [default: all that no other job wants]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    use_workers: Option<u32>,
    /// Hold this many more workers idle, to replace lost ones
    #[arg(long, value_name = "N", default_value_t = 0)]
    spares: u32,
    #[command(flatten)]
    grace: DriverGraceArg,
    #[command(flatten)]
    target: Target,
}

/// A cluster that is ready for jobs.
pub(crate) struct Site {
    pub cluster: Cluster,
    _job_cluster: JobCluster,
}

impl JobArgs {
    /// Finds or starts the cluster. `None` means the reference run.
    pub fn site(&self, context: &Context) -> Result<Option<Site>> {
        let Some(job_cluster) = self.target.open(context)? else { return Ok(None) };
        let mut cluster = Cluster::connect(job_cluster.folder())?;
        if self.name.is_none() && matches!(job_cluster, JobCluster::Existing(_)) {
            // Nobody will come back for a job with no name, so it must not keep its workers.
            cluster = cluster.with_interrupt(catch_ctrl_c());
        }
        Ok(Some(Site { cluster, _job_cluster: job_cluster }))
    }

    /// Whether the job has a name, on a cluster that was running already.
    pub fn outlives_command(&self) -> bool {
        self.name.is_some() && self.target.cluster.is_some() && !self.target.reference
    }

    /// What to ask for. A job with no name gets one that starts with `kind` and that no other has.
    pub fn spec(&self, kind: &str) -> JobSpec {
        let unique = || format!("{kind}-{:08x}", rand::random::<u32>());
        JobSpec {
            workers: self.use_workers,
            spares: self.spares,
            checkpoint_every_ms: self.checkpoint_every.map(|seconds| (seconds * 1e3).ceil() as u64),
            is_cap_firm: self.work_lost_max.is_some(),
            work_lost_max_ms: self
                .work_lost_max
                .map_or(Some(60.0), |it| it.0)
                .map(|seconds| (seconds * 1e3).ceil() as u64),
            templates: !self.no_templates,
            balance: !self.no_balance,
            placement: self.placement,
            ghost_zones: self.ghost_zones,
            driver_grace_ms: self.grace.ms(),
            ..job_spec(self.name.clone().unwrap_or_else(unique))
        }
    }
}

/// A number of seconds, or no limit.
#[derive(Clone, Copy)]
struct Limit(Option<f64>);

fn limit(text: &str) -> std::result::Result<Limit, String> {
    let seconds = (text != "none").then(|| amount(text)).transpose();
    seconds.map(Limit).map_err(|why| why.to_string())
}

/// Makes Ctrl-C interrupt the client's waits, and end the program a little later at worst.
fn catch_ctrl_c() -> Interrupt {
    let pressed = Arc::new(AtomicBool::new(false));
    let flag = pressed.clone();
    std::thread::spawn(move || -> std::io::Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
        runtime.block_on(tokio::signal::ctrl_c())?;
        flag.store(true, Ordering::Relaxed);
        std::thread::sleep(LAST_WORDS);
        std::process::exit(Exit::Interrupted as i32)
    });
    Arc::new(move || pressed.load(Ordering::Relaxed))
}

/// The cluster that a job runs on.
enum JobCluster {
    /// One that was running already.
    Existing(PathBuf),
    /// One that ends when this is dropped.
    Temporary(TemporaryCluster),
}

impl Target {
    /// Finds or starts the cluster. `None` means the reference run.
    fn open(&self, context: &Context) -> Result<Option<JobCluster>> {
        if self.reference {
            return Ok(None);
        }
        Ok(Some(match self.running_cluster(context) {
            Some(folder) => JobCluster::Existing(folder.into()),
            None => JobCluster::Temporary(TemporaryCluster::start(&context.program, &self.shape)?),
        }))
    }
}

impl JobCluster {
    /// The folder that holds what a client needs.
    fn folder(&self) -> &Path {
        match self {
            Self::Existing(folder) => folder,
            Self::Temporary(cluster) => cluster.folder(),
        }
    }
}
