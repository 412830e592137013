//! `stencil resume`, and the `--resume-from` of the commands that run a job.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::{Path, PathBuf};

use serde_json::json;
use stencil_checkpoint::export;
use stencil_client::{Cluster, job_spec};
use stencil_model::Iteration;
use stencil_model::files::Version;
use stencil_model::results::Maker;
use stencil_paths::{Access, Versions};
use stencil_protocol::client::{Origin, Receipt};
use stencil_protocol::export::ExportedResult;

use super::export::utf8;
use super::requests::{Accepted, KeyArg};
use crate::{ClusterArg, Context, Error, Exit, Result};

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
    #[command(flatten)]
    key: KeyArg,
}

pub(crate) fn run(args: Args, context: &Context) -> Result<()> {
    let cluster = args.cluster.connect()?;
    let resumed = resume(&cluster, &args.from, args.name.as_deref(), &args.key, context)?;
    let Resumed { name, folder, iteration, .. } = &resumed;
    if !resumed.has_advanced {
        _ = announce_to_scripts(&args.cluster.folder, name);
    }
    context.emit(
        &json!({ "job": name, "iteration": iteration, "folder": folder }),
        || match resumed.has_advanced {
            true => resumed.to_string(),
            false => {
                format!("{name} waits at iteration {iteration}. Run its driver under that name.")
            }
        },
    );
    Ok(())
}

/// Leaves the job's name where a script under plain `python` finds it as it starts, and so protects
/// the export's results before it opens the job (`python/stencil/_shipping/unended.py`).
fn announce_to_scripts(cluster: &Path, name: &str) -> std::io::Result<()> {
    let key = BuildHasherDefault::<DefaultHasher>::default().hash_one(name);
    let folder = cluster.join("trails");
    std::fs::create_dir_all(&folder)?;
    std::fs::write(folder.join(format!("{key:016x}.resumed")), name)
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
            resume_for_driver(cluster, from, Some(name), context)?;
        }
        Ok(())
    }
}

/// A job that began from an export, as the cluster knows it.
pub(super) struct Resumed {
    name: String,
    /// The export's own folder.
    folder: String,
    iteration: Iteration,
    has_advanced: bool,
}

impl std::fmt::Display for Resumed {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { name, folder, iteration, has_advanced } = self;
        match has_advanced {
            true => write!(
                f,
                "{name} was resumed from {folder} before, and carries on from iteration {iteration}. \
                 To go back to an export, cancel it first."
            ),
            false => write!(f, "Resuming {name} from iteration {iteration}, in {folder}."),
        }
    }
}

/// Makes the job for a driver that this command is about to run, and returns its name.
pub(super) fn resume_for_driver(
    cluster: &Cluster,
    from: &Path,
    name: Option<&str>,
    context: &Context,
) -> Result<String> {
    // These commands have no key, and need none: a repeat takes up the job, if that was made.
    let resumed = resume(cluster, from, name, &KeyArg::default(), context).map_err(|error| {
        match error.exit {
            Exit::Unknown => Error::unknown(
                "no leader has said whether the job was made; it is safe to repeat this command",
            ),
            _ => error,
        }
    })?;
    context.note(&resumed);
    Ok(resumed.name)
}

fn resume(
    cluster: &Cluster,
    from: &Path,
    name: Option<&str>,
    key: &KeyArg,
    context: &Context,
) -> Result<Resumed> {
    let origin = find_origin(from, name)?;
    let name = name.unwrap_or(&origin.contents.description.job).to_owned();
    let accepted = key.apply(context, |key| cluster.resume(job_spec(&name), origin, None, key))?;
    await_import(cluster, &name, &accepted)?.ok_or_else(|| {
        Error::failed(format!("{name} was resumed under this key, too long ago to say any more"))
    })
}

/// The export that `from` stands for. `name` chooses among several jobs'.
pub(super) fn find_origin(from: &Path, name: Option<&str>) -> Result<Origin> {
    // Without any slash at its end, so that each folder has one name.
    let named = PathBuf::from_iter(&std::path::absolute(from).map_err(Error::bad_input)?);
    let (folder, mut contents) = export::find(&named, name).map_err(Error::bad_input)?;
    let resolved = |it: &Path| it.canonicalize().unwrap_or_else(|_| it.into());
    if let Some((first, now)) = contents.description.take_folder().zip(folder.parent()) {
        // Its files are named with links resolved, as those were then.
        for first in [resolved(&first), first] {
            contents.description.follow_move((&first, &resolved(now)), has_come_along, version_of);
        }
    }
    Ok(Origin { folder: utf8(&folder)?, named: utf8(&named)?, contents, is_pinned: true })
}

/// Whether a result has been moved to `place`, or has an exact copy there: as it was at the export,
/// or as later steps have left it.
fn has_come_along(result: ExportedResult<'_>, place: &Path) -> bool {
    let is_copy = |left| {
        let found = version_of(place);
        found == left || found.was_read() && found == version_of(result.path.as_ref())
    };
    place.exists()
        && (!Path::new(result.path).exists()
            || matches!(result.maker, Maker::Tasks { version: Some(left @ Version::Contents { .. }), .. } if is_copy(left)))
}

fn version_of(path: &Path) -> Version {
    Versions::default().of(path, Access::Read)
}

/// Waits until the export's record has been read. A damaged record fails the job, and a driver that
/// started after that would find the name free and begin a new job from the start. Returns `None`
/// if the request was accepted so long ago that the cluster has forgotten its end.
pub(super) fn await_import(
    cluster: &Cluster,
    name: &str,
    accepted: &Accepted,
) -> Result<Option<Resumed>> {
    match accepted.await_receipt(cluster)? {
        Some(Receipt::Resumed { folder, iteration, has_advanced }) => {
            Ok(Some(Resumed { name: name.into(), folder, iteration, has_advanced }))
        }
        Some(Receipt::Failed(reason)) => {
            Err(Error::failed(format!("cannot resume {name}: {reason}")))
        }
        _ => Ok(None),
    }
}
