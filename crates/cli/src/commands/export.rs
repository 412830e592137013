//! `stencil export`.

use std::path::{Path, PathBuf};

use serde_json::json;
use stencil_protocol::client::{Exporting, Receipt};

use super::options::JobArg;
use super::requests::KeyArg;
use crate::{Context, Error, Result};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    job: JobArg,
    /// A folder that every machine reaches under this path. The job's earlier exports there are replaced
    #[arg(value_name = "DIR", required_unless_present = "stop")]
    to: Option<PathBuf>,
    /// Afterwards, export the newest checkpoint this often
    #[arg(long, value_name = "SECONDS")]
    every: Option<u64>,
    /// End the periodic exports
    #[arg(long, conflicts_with_all = ["to", "every"])]
    stop: bool,
    /// Take the older checkpoint that a durable machine or a second zone has kept, as `stencil status` says
    #[arg(long, conflicts_with_all = ["every", "stop"])]
    older: bool,
    /// For the Slurm script: the job runs nothing beyond this export, until it has a new driver
    #[arg(long, hide = true, conflicts_with_all = ["every", "stop", "older"])]
    last: bool,
    #[command(flatten)]
    key: KeyArg,
}

pub(crate) fn run(args: Args, context: &Context) -> Result<()> {
    let (cluster, name) = (args.job.cluster.connect()?, &args.job.name);
    let Some(to) = &args.to else {
        let accepted = format!("{name} exports no more.");
        return args
            .key
            .send(context, &accepted, |key| cluster.export(name, "", Exporting::Stop, key));
    };
    let folder = utf8(&std::path::absolute(to).map_err(Error::bad_input)?)?;
    let once = match (args.older, args.last) {
        (true, _) => Exporting::Older,
        (_, true) => Exporting::Last,
        _ => Exporting::Once,
    };
    let when = args.every.map_or(once, |s| Exporting::Every(s.saturating_mul(1000)));
    let accepted = args.key.apply(context, |key| cluster.export(name, &folder, when, key))?;
    match accepted.await_receipt(&cluster)? {
        Some(Receipt::Exported { folder, iteration, inside_iteration }) => {
            let more = if inside_iteration { ", with a part of the next," } else { "" };
            let done = json!({
                "job": name, "iteration": iteration, "inside_iteration": inside_iteration,
                "folder": folder
            });
            context.emit(&done, || {
                format!("Exported {name} at iteration {iteration}{more} to {folder}.")
            });
            Ok(())
        }
        Some(Receipt::Failed(reason)) => {
            Err(Error::failed(format!("cannot export {name}: {reason}")))
        }
        _ => Err(Error::failed(format!(
            "the cluster no longer knows how this export of {name} ended; export it again, under a new key"
        ))),
    }
}

/// Requests carry paths as text.
pub(super) fn utf8(path: &Path) -> Result<String> {
    let bad = || Error::bad_input(format!("{} is not UTF-8; use another folder", path.display()));
    path.to_str().map(str::to_owned).ok_or_else(bad)
}
