//! `stencil init`.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::path::Path;

use serde_json::json;
use stencil_net::{Access, Role, Service, connect};

use crate::local::{CONTROLLER_COUNTS, Reservation};
use crate::{ClusterArg, Context, Error, Result, address, folder, host, private, timeouts};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// Where the 1, 3 or 5 controllers will listen
    #[arg(
        long,
        required_unless_present = "renew",
        value_name = "HOST:PORT,...",
        value_delimiter = ','
    )]
    #[arg(value_parser = address::host_and_port)]
    controllers: Vec<String>,
    #[command(flatten)]
    timeouts: timeouts::Options,
    /// Replace a stopped cluster's access files, which shuts out whoever has the old ones. Its jobs are kept
    #[arg(long, conflicts_with_all = ["controllers", "heartbeat", "failure_timeout"])]
    renew: bool,
}

pub(crate) fn run(args: Args, context: &Context) -> Result<()> {
    if args.renew {
        return renew(&args.cluster.folder, context);
    }
    let Args { cluster, controllers, timeouts, .. } = args;
    let distinct = controllers.iter().collect::<BTreeSet<_>>().len();
    if distinct != controllers.len() || !CONTROLLER_COUNTS.contains(&(distinct as u32)) {
        return Err(Error::bad_input("give 1, 3 or 5 different addresses for the controllers"));
    }
    let path = private::create(&cluster.folder)?;
    timeouts.resolve(&path)?;
    let (access, _) = Access::create(&path)?;
    timeouts.save(&path)?;
    folder::write_controllers(&path, &controllers)?;
    let folder = cluster.folder.display().to_string();
    let summary =
        json!({ "cluster": folder, "id": access.cluster_id(), "controllers": controllers });
    context.emit(&summary, || {
        format!(
            "Made {folder}. Copy it to every machine (`scp -rp`), and then run\n\
             \x20 on each controller:  stencil controller --cluster {folder} --data DIR\n\
             \x20 on every machine:    stencil node --cluster {folder} --data DIR\n\
             Users need only `client.access` and `controllers`. Either access file lets its holder run code."
        )
    });
    Ok(())
}

fn renew(cluster: &Path, context: &Context) -> Result<()> {
    let old = Access::load_from(cluster, Role::Cluster)?;
    private::check(cluster)?;
    // A running node would start its next workers with files that its controllers refuse.
    for address in folder::read_controllers(cluster)? {
        if host::runtime()?.block_on(connect(&address, &old, Service::Client)).is_ok() {
            let why = format!("the controller at {address} is running; stop the cluster first");
            return Err(Error::bad_input(why));
        }
    }
    let (access, folder) = (Access::renew(cluster)?, cluster.display().to_string());
    context.emit(&json!({ "cluster": folder, "id": access.cluster_id() }), || {
        format!(
            "Renewed the access files in {folder}. Copy both to every machine, start the cluster, \
             and give its users the new `client.access`."
        )
    });
    Ok(())
}

pub(crate) fn free_port(context: &Context) -> Result<()> {
    let port = Reservation::new(Ipv4Addr::UNSPECIFIED)?.address.port();
    context.emit(&port, || port);
    Ok(())
}
