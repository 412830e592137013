//! `stencil recover`.

use std::path::PathBuf;

use serde_json::json;
use stencil_net::{Access, Role};

use crate::data_folder::DataFolder;
use crate::host::runtime;
use crate::{ClusterArg, Context, Error, Result};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// The data folder of the surviving controller, which must be stopped
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Go on even if the nodes know of commits that this log lacks, or are too few to tell. Those
    /// requests, iterations and checkpoints are undone
    #[arg(long)]
    accept_loss: bool,
}

pub(crate) fn run(Args { cluster, data, accept_loss }: Args, context: &Context) -> Result<()> {
    let access = Access::load_from(&cluster.folder, Role::Cluster)?;
    if !DataFolder::is_claimed(&data) {
        return Err(Error::bad_input(format!("no controller has run in {}", data.display())));
    }
    crate::private::check(&data)?;
    let marked = runtime()?.block_on(stencil_controller::recover(&data, &access, accept_loss));
    let address = marked.map_err(Error::bad_input)?;
    let loss = match accept_loss {
        true => "Whatever only the lost logs had is undone.",
        false => {
            "It waits until the nodes show that this log has every commit, so keep the others' \
             folders until `stencil status` shows a leader."
        }
    };
    context.emit(&json!({ "data": data.display().to_string(), "controller": address }), || {
        format!(
            "The cluster will be founded anew from the log of {address}. Now start that controller, \
             and start every other one in `controllers` on an empty folder.\n\
             Running jobs go back to their checkpoints. {loss}"
        )
    });
    Ok(())
}
