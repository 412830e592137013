//! `stencil controller`.

use std::net::SocketAddr;

use stencil_controller::{Config, ServeError};

use super::Common;
use crate::{Error, Result, address, host};

/// Enough for a small cluster. It takes two more for each node, and one for each worker and client.
const FILES_MIN: u64 = 256;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    common: Common,
    /// Which of the cluster's controllers this is [default: the one on this host]
    #[arg(long, value_name = "HOST:PORT", value_parser = address::host_and_port)]
    advertise: Option<String>,
    /// Where to listen [default: the advertised port, on every interface]
    #[arg(long, value_name = "IP:PORT", value_parser = address::host_and_port)]
    listen: Option<String>,
    /// Vote without waiting for absent controllers and witnesses. If this folder was ever
    /// restored from a copy, that can lose accepted work
    #[arg(long)]
    trust_disk: bool,
    /// Never found a cluster, but wait for `stencil replace-controller`
    #[arg(long)]
    join: bool,
    /// If every controller's folder is empty, begin a new log although the nodes know of another.
    /// That gives up its jobs, so pass this for one start only
    #[arg(long, conflicts_with = "join")]
    start_afresh: bool,
}

pub(crate) fn run(args: Args) -> Result<()> {
    host::require_files(FILES_MIN)?;
    let cluster = args.common.cluster()?;
    let advertise = own_address(&args, &cluster.controllers)?;
    let listen = args.listen.clone().unwrap_or_else(|| default_listen(&advertise));
    let data = args.common.settle("controller", &cluster)?;
    host::await_port(&listen);
    let config = Config {
        dir: data.path.clone(),
        machine: args.common.machine(),
        domain: args.common.domain(),
        listen,
        advertise,
        controllers: cluster.controllers,
        access: cluster.access,
        timeouts: cluster.timeouts,
        trust_disk: args.trust_disk,
        only_joins: args.join,
        starts_afresh: args.start_afresh,
        has_witnesses: true,
        founding_mark: Some(cluster.folder.join("founded")),
    };
    host::runtime()?.block_on(stencil_controller::serve(config)).map_err(|error| match error {
        ServeError::Listen(_, error) => Error::bad_input(error),
        ServeError::Open(_) | ServeError::Decode(_) => Error::bad_input(error),
        _ => Error::failed(error),
    })
}

fn own_address(args: &Args, controllers: &[String]) -> Result<String> {
    let port = args.listen.as_deref().map(address::port_of);
    let named =
        args.advertise.as_ref().or(args.listen.as_ref().filter(|a| controllers.contains(a)));
    let is_ours = |address: &&String| match named {
        Some(named) => *address == named,
        None => {
            port.is_none_or(|port| port == address::port_of(address)) && address::is_local(address)
        }
    };
    match controllers.iter().filter(is_ours).collect::<Vec<_>>()[..] {
        [address] => Ok(address.clone()),
        _ => Err(Error::bad_input(format!(
            "cannot tell which controller this is; give --advertise one of: {}",
            controllers.join(", ")
        ))),
    }
}

fn default_listen(advertise: &str) -> String {
    let port = address::port_of(advertise).unwrap_or_default();
    match advertise.parse::<SocketAddr>() {
        _ if address::is_loopback(advertise) => advertise.to_owned(),
        Ok(address) => SocketAddr::new(address::every_interface(address.ip()), port).to_string(),
        Err(_) => format!("0.0.0.0:{port}"),
    }
}
