//! `stencil resume`, and the `--resume-from` of the commands that run a job.

use std::path::{Path, PathBuf};

use serde_json::json;
use stencil_checkpoint::export;
use stencil_client::{Cluster, Key, job_spec};
use stencil_protocol::client::Origin;
use stencil_protocol::status::EventKind;

use super::export::utf8;
use crate::{ClusterArg, Context, Error, Result};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The folder that `stencil export` was given, or one export's own folder in it
    #[arg(value_name = "DIR")]
    from: PathBuf,
    #[command(flatten)]
    cluster: ClusterArg,
    /// The job's name [default: the exported job's]
    #[arg(long)]
    name: Option<String>,
}

pub(crate) fn run(args: Args, context: &Context) -> Result<()> {
    let (name, iteration) =
        resume_from(&args.cluster.connect()?, &args.from, args.name.as_deref())?;
    context.emit(&json!({ "job": name, "iteration": iteration }), || {
        format!("{name} waits at iteration {iteration}. Run its driver under that name.")
    });
    Ok(())
}

/// Lets a command's job begin from an export.
#[derive(Clone, Debug, clap::Args)]
pub(crate) struct ResumeArg {
    /// Carry on from the newest export in this folder. The script may have been edited since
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

/// Returns the job's name and the export's iteration, once the export's record has been read.
pub(super) fn resume_from(
    cluster: &Cluster,
    from: &Path,
    name: Option<&str>,
) -> Result<(String, u64)> {
    let (folder, contents) = export::find(from, name).map_err(Error::bad_input)?;
    let description = &contents.description;
    let (name, iteration) = (name.unwrap_or(&description.job).to_owned(), description.iteration);
    cluster.resume(job_spec(&name), Origin { folder: utf8(&folder)?, contents }, Key::Fresh)?;
    await_import(cluster, &name)?;
    Ok((name, iteration))
}

/// Waits until the export's record has been read. A damaged record fails the job, and a driver that
/// started after that would find the name free and begin a new job from the start.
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
