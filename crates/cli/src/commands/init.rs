//! `stencil init`.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use serde_json::json;
use stencil_net::Access;

use crate::local::{CONTROLLER_COUNTS, Reservation};
use crate::{ClusterArg, Context, Error, Result, address, folder, private, timeouts};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// Where the 1, 3 or 5 controllers will listen
    #[arg(long, required = true, value_name = "HOST:PORT,...", value_delimiter = ',')]
    #[arg(value_parser = address::host_and_port)]
    controllers: Vec<String>,
    #[command(flatten)]
    timeouts: timeouts::Options,
}

pub(crate) fn run(Args { cluster, controllers, timeouts }: Args, context: &Context) -> Result<()> {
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

pub(crate) fn free_port(context: &Context) -> Result<()> {
    let port = Reservation::new(Ipv4Addr::UNSPECIFIED)?.address.port();
    context.emit(&port, || port);
    Ok(())
}
