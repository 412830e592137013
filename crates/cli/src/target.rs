//! The options that say where a job runs.

use std::path::{Path, PathBuf};

use stencil_client::Cluster;

use crate::{Context, Result, Shape, TemporaryCluster};

/// Names a cluster that must exist.
#[derive(Clone, Debug, clap::Args)]
pub(crate) struct ClusterArg {
    /// The cluster's folder [env: STENCIL_CLUSTER]
    #[arg(long = "cluster", value_name = "DIR")]
    pub folder: PathBuf,
}

impl ClusterArg {
    /// A client of the cluster.
    pub fn connect(&self) -> Result<Cluster> {
        Ok(Cluster::connect(&self.folder)?)
    }
}

/// Chooses between a running cluster, a temporary one, and the reference run.
#[derive(Clone, Debug, clap::Args)]
pub(crate) struct Target {
    /// Run on this cluster, instead of starting one for the job [env: STENCIL_CLUSTER]
    #[arg(long, value_name = "DIR", conflicts_with_all = ["reference", "Shape"])]
    pub cluster: Option<PathBuf>,
    /// Run in this process with no scheduler, which defines the right answer
    #[arg(long)]
    pub reference: bool,
    /// The size of the cluster to start.
    #[command(flatten)]
    pub shape: Shape,
}

/// The cluster that a job runs on.
pub(crate) enum JobCluster {
    /// One that was running already.
    Existing(PathBuf),
    /// One that ends when this is dropped.
    Temporary(TemporaryCluster),
}

impl Target {
    /// Finds or starts the cluster. `None` means the reference run.
    pub fn open(&self, context: &Context) -> Result<Option<JobCluster>> {
        if self.reference {
            return Ok(None);
        }
        // A typed size outranks a cluster that came from the environment.
        Ok(Some(match &self.cluster {
            Some(folder) if self.shape == Shape::default() => JobCluster::Existing(folder.clone()),
            _ => JobCluster::Temporary(TemporaryCluster::start(&context.program, &self.shape)?),
        }))
    }
}

impl JobCluster {
    /// The folder that holds what a client needs.
    pub fn folder(&self) -> &Path {
        match self {
            Self::Existing(folder) => folder,
            Self::Temporary(cluster) => cluster.folder(),
        }
    }
}
