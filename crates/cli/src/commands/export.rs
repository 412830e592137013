//! `stencil export`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use serde_json::json;
use stencil_client::Key;
use stencil_protocol::client::Exporting;
use stencil_protocol::status::EventKind;

use super::options::JobArg;
use crate::{Context, Error, Result};

const POLL: Duration = Duration::from_millis(200);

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
    let mut earlier = cluster.events(name, false);
    let seen = earlier.by_ref().last().transpose()?.map(|event| event.index);
    cluster.export(name, &folder, when, Key::Fresh)?;
    // The events end when the job does. A failed job's export goes on, so they are then read again.
    loop {
        let mut events = cluster.events(name, true);
        while let Some(event) = events.next().transpose()? {
            match event.kind {
                _ if events.job() != earlier.job() => {
                    return Err(Error::failed(format!("another job has taken the name {name}")));
                }
                _ if Some(event.index) <= seen => {}
                EventKind::Exported { folder, requested: true, inside_iteration } => {
                    let iteration = event.iteration;
                    let more = if inside_iteration { ", with a part of the next," } else { "" };
                    let done = json!({
                        "job": name, "iteration": iteration, "inside_iteration": inside_iteration,
                        "folder": folder
                    });
                    context.emit(&done, || {
                        format!("Exported {name} at iteration {iteration}{more} to {folder}.")
                    });
                    return Ok(());
                }
                EventKind::ExportFailed { reason, requested: true } => {
                    return Err(Error::failed(format!("cannot export {name}: {reason}")));
                }
                _ => {}
            }
        }
        std::thread::sleep(POLL);
    }
}

/// Requests carry paths as text.
pub(super) fn utf8(path: &Path) -> Result<String> {
    let bad = || Error::bad_input(format!("{} is not UTF-8; use another folder", path.display()));
    path.to_str().map(str::to_owned).ok_or_else(bad)
}
