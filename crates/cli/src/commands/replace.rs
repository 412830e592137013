//! `stencil replace-controller`.

use std::time::Duration;

use serde_json::json;
use stencil_net::{Access, Role, Service, connect};
use stencil_protocol::client::{Refusal, Reply, Request};

use crate::{ClusterArg, Context, Error, Result, address, host};

/// Longer than the leader gives the newcomer to copy the log.
const TIMEOUT: Duration = Duration::from_secs(90);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The address that is given up
    #[arg(value_parser = address::host_and_port)]
    old: String,
    /// Where its successor is running already, on an empty folder
    #[arg(value_parser = address::host_and_port)]
    new: String,
    #[command(flatten)]
    cluster: ClusterArg,
}

pub(crate) fn run(Args { old, new, cluster }: Args, context: &Context) -> Result<()> {
    let access = Access::load_from(&cluster.folder, Role::Cluster)?;
    let leader = cluster.connect()?.status()?.leader;
    let leader = leader.ok_or_else(|| Error::refused(Refusal::NotLeader(None)))?;
    let request = Request::ReplaceController(old.clone(), new.clone());
    let reply = host::runtime()?.block_on(async {
        let mut connection =
            connect(&leader, &access, Service::Client).await.map_err(Error::refused)?;
        connection.send(&request).await.map_err(Error::unknown)?;
        let reply = tokio::time::timeout(TIMEOUT, connection.recv()).await;
        reply.map_err(Error::unknown)?.map_err(Error::unknown)
    })?;
    if let Reply::Refused(refusal) = reply {
        return Err(Error::refused(refusal));
    }
    context.emit(&json!({ "outcome": "accepted", "old": old, "new": new }), || {
        format!(
            "{new} has the voting slot of {old}. Put it in every copy of the `controllers` file."
        )
    });
    Ok(())
}
