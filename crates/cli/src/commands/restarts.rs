//! `stencil export` and `stencil resume`, and the `--resume-from` of the commands that run a job.

use std::path::{Path, PathBuf};

use serde_json::json;
use stencil_checkpoint::export;
use stencil_client::{Cluster, Key, job_spec};
use stencil_protocol::client::Exporting;
use stencil_protocol::status::EventKind;

use super::JobArg;
use crate::{ClusterArg, Context, Error, Result};

#[derive(clap::Args)]
pub(crate) struct Export {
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

pub(crate) fn export(args: Export, context: &Context) -> Result<()> {
    let (cluster, name) = (args.job.cluster.connect()?, &args.job.name);
    let Some(to) = &args.to else {
        cluster.export(name, "", Exporting::Stop, Key::Fresh)?;
        context.emit(&json!({ "outcome": "accepted" }), || format!("{name} exports no more."));
        return Ok(());
    };
    let folder = text(&std::path::absolute(to).map_err(Error::bad_input)?)?;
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

#[derive(clap::Args)]
pub(crate) struct Resume {
    /// The folder that `stencil export` was given, or one export's own folder in it
    #[arg(value_name = "DIR")]
    from: PathBuf,
    #[command(flatten)]
    cluster: ClusterArg,
    /// The job's name [default: the exported job's]
    #[arg(long)]
    name: Option<String>,
}

pub(crate) fn resume(args: Resume, context: &Context) -> Result<()> {
    let (name, iteration) =
        resume_from(&args.cluster.connect()?, &args.from, args.name.as_deref())?;
    context.emit(&json!({ "job": name, "iteration": iteration }), || {
        format!("{name} waits at iteration {iteration}. Run its driver under that name.")
    });
    Ok(())
}

/// Lets a command's job begin from restart files.
#[derive(Clone, Debug, clap::Args)]
pub(crate) struct ResumeArg {
    /// Carry on from the newest export in this folder. The driver must repeat what it did until then
    #[arg(long, value_name = "DIR")]
    pub resume_from: Option<PathBuf>,
}

impl ResumeArg {
    /// Makes the job, if it is to be resumed. Its driver then opens it by name.
    pub fn prepare(&self, cluster: &Cluster, name: &str, context: &Context) -> Result<()> {
        if let Some(from) = &self.resume_from {
            let (_, iteration) = resume_from(cluster, from, Some(name))?;
            context.note(format!("Resuming {name} from iteration {iteration}."));
        }
        Ok(())
    }
}

/// Returns the job's name and the export's iteration, once the export has been read.
pub(super) fn resume_from(
    cluster: &Cluster,
    from: &Path,
    name: Option<&str>,
) -> Result<(String, u64)> {
    let (folder, marker) = export::find(from, name).map_err(Error::bad_input)?;
    let name = name.unwrap_or(&marker.name).to_owned();
    cluster.resume(job_spec(&name), &text(&folder)?, marker.encode(), Key::Fresh)?;
    await_import(cluster, &name)?;
    Ok((name, marker.iteration.0))
}

/// A damaged pack fails the job. A driver that came after that would find the name free, and begin
/// a new job from the start.
fn await_import(cluster: &Cluster, name: &str) -> Result<()> {
    for event in cluster.events(name, true) {
        match event?.kind {
            // A job that was resumed long ago may have forgotten its first events.
            EventKind::Imported { .. } | EventKind::Committed => break,
            EventKind::Failed { reason } => {
                return Err(Error::failed(format!("cannot resume {name}: {reason}")));
            }
            _ => {}
        }
    }
    Ok(())
}

fn text(path: &Path) -> Result<String> {
    let bad = || Error::bad_input(format!("{} is not UTF-8; use another folder", path.display()));
    path.to_str().map(str::to_owned).ok_or_else(bad)
}
