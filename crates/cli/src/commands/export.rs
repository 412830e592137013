//! `stencil export`.

use std::path::{Path, PathBuf};

use serde_json::json;
use stencil_client::Key;
use stencil_protocol::client::Exporting;
use stencil_protocol::status::EventKind;

use super::options::JobArg;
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
}

pub(crate) fn run(args: Args, context: &Context) -> Result<()> {
    let (cluster, name) = (args.job.cluster.connect()?, &args.job.name);
    let Some(to) = &args.to else {
        cluster.export(name, "", Exporting::Stop, Key::Fresh)?;
        context.emit(&json!({ "outcome": "accepted" }), || format!("{name} exports no more."));
        return Ok(());
    };
    let folder = utf8(&std::path::absolute(to).map_err(Error::bad_input)?)?;
    let when = args.every.map_or(Exporting::Once, |s| Exporting::Every(s.saturating_mul(1000)));
    let seen = cluster.events(name, false).last().transpose()?.map(|event| event.index);
    cluster.export(name, &folder, when, Key::Fresh)?;
    for event in cluster.events(name, true) {
        let event = event?;
        match event.kind {
            _ if Some(event.index) <= seen => {}
            EventKind::Exported { folder, requested: true } => {
                let iteration = event.iteration;
                context.emit(
                    &json!({ "job": name, "iteration": iteration, "folder": folder }),
                    || format!("Exported {name} at iteration {iteration} to {folder}."),
                );
                return Ok(());
            }
            EventKind::ExportFailed { reason, requested: true } => {
                return Err(Error::failed(format!("cannot export {name}: {reason}")));
            }
            _ => {}
        }
    }
    Err(Error::failed(format!("{name} ended before it was exported")))
}

/// Requests carry paths as text.
pub(super) fn utf8(path: &Path) -> Result<String> {
    let bad = || Error::bad_input(format!("{} is not UTF-8; use another folder", path.display()));
    path.to_str().map(str::to_owned).ok_or_else(bad)
}
