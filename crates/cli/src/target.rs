//! The options that say where a job runs.

use std::path::{Path, PathBuf};

use stencil_client::Cluster;

use crate::{Context, Result, Shape};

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
    /// Run on this cluster, instead of starting one for the job. To use only some of its workers,
    /// write stencil.Job(workers=N) [env: STENCIL_CLUSTER]
    #[arg(long, value_name = "DIR", conflicts_with_all = ["reference", "Shape"])]
    pub cluster: Option<PathBuf>,
    /// Run in this process with no scheduler, which defines the right answer
    #[arg(long)]
    pub reference: bool,
    /// The size of the cluster to start.
    #[command(flatten)]
    pub shape: Shape,
}

impl Target {
    /// The folder of the running cluster to use, if any. A typed size outranks a cluster that came
    /// from the environment or the config file, and the user is told so.
    pub fn running_cluster(&self, context: &Context) -> Option<&Path> {
        let folder = self.cluster.as_deref().filter(|_| !self.reference)?;
        if self.shape == Shape::default() {
            return Some(folder);
        }
        context.note(format_args!(
            "A size is given, so this starts a cluster of its own and does not use {}. To use only \
             some workers of that one, write stencil.Job(workers=N).",
            folder.display()
        ));
        None
    }
}
