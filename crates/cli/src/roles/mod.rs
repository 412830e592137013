//! The long-running processes of a cluster, and the start-up checks that they share.

pub(crate) mod controller;
pub(crate) mod node;
pub(crate) mod worker;

use std::path::PathBuf;
use std::time::Duration;

use stencil_net::{Access, Role, Service, connect_within};
use stencil_protocol::{FailureDomain, MachineName, Timeouts};
use tokio::task::JoinSet;

use crate::data_folder::DataFolder;
use crate::{ClusterArg, Error, Result, folder, host, logging, timeouts};

/// How long a starting process waits for controllers to accept or refuse its access file.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// The options of both a controller and a node.
#[derive(clap::Args)]
pub(crate) struct Common {
    #[command(flatten)]
    cluster: ClusterArg,
    /// This process's own folder, on a local disk. Reuse it when restarting
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The machine's name, which must be unique [default: the host name]
    #[arg(long, value_name = "NAME", value_parser = machine_name)]
    machine: Option<String>,
    /// The machines that may fail together with this one, such as its rack [default: none]
    #[arg(long, value_name = "NAME", value_parser = machine_name)]
    zone: Option<String>,
    /// This machine is never preempted. Durable nodes hold a copy of all saved work between them
    #[arg(long)]
    durable: bool,
    /// Log only to the data folder, and not to standard error too
    #[arg(long)]
    quiet: bool,
}

/// What a cluster's folder says.
struct ClusterSettings {
    folder: PathBuf,
    access: Access,
    controllers: Vec<String>,
    timeouts: Timeouts,
}

impl Common {
    fn machine(&self) -> MachineName {
        MachineName(self.machine.clone().unwrap_or_else(host::name))
    }

    fn domain(&self) -> FailureDomain {
        FailureDomain { zone: self.zone.clone(), is_durable: self.durable }
    }

    fn cluster(&self) -> Result<ClusterSettings> {
        let folder = std::path::absolute(&self.cluster.folder).map_err(Error::bad_input)?;
        let access = Access::load_from(&folder, Role::Cluster)?;
        crate::private::check(&folder)?;
        if access.role() != Role::Cluster {
            return Err(Error::bad_input(stencil_net::Error::Forbidden));
        }
        Ok(ClusterSettings {
            controllers: folder::read_controllers(&folder)?,
            timeouts: timeouts::read(&folder)?,
            folder,
            access,
        })
    }

    /// Takes the data folder and starts the log in it.
    fn settle(&self, role: &str, cluster: &ClusterSettings) -> Result<DataFolder> {
        // A wrong access file must be found now, before the folder is marked with that file's
        // cluster.
        if !DataFolder::is_claimed(&self.data) {
            host::runtime()?.block_on(probe(cluster))?;
        }
        let data = DataFolder::claim(&self.data, role, cluster.access.cluster_id())?;
        logging::to_folder(&data.path, role, !self.quiet)?;
        // Even a quiet process says this.
        host::memory_warning(&data.path).inspect(|warning| eprintln!("warning: {warning}"));
        Ok(data)
    }
}

/// Fails if a controller refuses our credentials or release, and none accepts them.
async fn probe(cluster: &ClusterSettings) -> Result<()> {
    let mut dials = JoinSet::new();
    for address in cluster.controllers.clone() {
        let access = cluster.access.clone();
        dials.spawn(async move {
            (connect_within(&address, &access, Service::Client, PROBE_TIMEOUT).await, address)
        });
    }
    let mut verdict = Ok(());
    while let Some(Ok((dial, address))) = dials.join_next().await {
        match dial {
            Ok(_) => return Ok(()),
            Err(error) if error.is_misconfiguration() => {
                verdict = Err(Error::bad_input(format!("cannot join {address}: {error}")));
            }
            Err(_) => {}
        }
    }
    verdict
}

fn machine_name(text: &str) -> std::result::Result<String, &'static str> {
    let is_plain = !text.is_empty() && !text.contains(|c: char| c == '/' || c.is_whitespace());
    is_plain.then(|| text.to_owned()).ok_or("a name may hold no slash or space")
}
