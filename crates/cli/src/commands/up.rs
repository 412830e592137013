//! `stencil up` and `stencil down`.

use std::path::PathBuf;

use serde_json::json;
use stencil_client::words::count;

use crate::local::{self, Census, Layout, Lifetime};
use crate::{ClusterArg, Context, Error, Result, Shape, timeouts};

const MACHINES_FOR_CHECKPOINTS: usize = 3;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    #[command(flatten)]
    shape: Shape,
    #[command(flatten)]
    timeouts: timeouts::Options,
    /// Folders on other disks, over which new machines and controllers are spread
    #[arg(long, value_name = "DIR,...", value_delimiter = ',')]
    disks: Vec<PathBuf>,
    /// If every controller's folder is empty, begin a new log, and give up the earlier one's jobs
    #[arg(long)]
    start_afresh: bool,
}

pub(crate) fn up(args: Args, context: &Context) -> Result<()> {
    let (folder, shape) = (&args.cluster.folder, &args.shape);
    let timeouts_changed = args.timeouts.save(folder)?;
    let wanted = (shape, &args.disks[..]);
    let up = local::up(&context.program, folder, wanted, Lifetime::UntilDown, args.start_afresh)?;
    let (controllers, machines) = (&up.layout.controllers, &up.layout.machines);
    let workers = up.layout.workers();
    let cores: u64 = machines.iter().map(|m| u64::from(m.workers) * u64::from(m.cores)).sum();
    let summary = json!({
        "cluster": folder.display().to_string(),
        "controllers": controllers,
        "machines": machines.len(),
        "workers": workers,
        "cores": cores,
        "started": up.started,
    });
    context.emit(&summary, || {
        let parts = [
            count(controllers.len(), "controller"),
            count(machines.len(), "machine"),
            count(workers, "worker"),
            count(cores, "core"),
        ];
        let news = match up.started.len() {
            0 => " It was running already.".to_owned(),
            all if all == controllers.len() + machines.len() => String::new(),
            _ => format!(" Started {}.", up.started.join(", ")),
        };
        format!("The cluster in {} is up: {}.{news}", folder.display(), parts.join(", "))
    });
    let differs = |asked: Option<u32>, has: u32| asked.is_some_and(|asked| asked != has);
    if machines.iter().any(|m| differs(shape.workers, m.workers) || differs(shape.cores, m.cores)) {
        context.note("Running machines keep their size. To resize them, run `stencil down` first.");
    }
    if timeouts_changed && up.started.len() < controllers.len() + machines.len() {
        context.note(
            "Running processes keep their timeouts. To change them, run `stencil down` first.",
        );
    }
    crate::host::memory_warning(folder).inspect(|warning| context.note(warning));
    if machines.len() < MACHINES_FOR_CHECKPOINTS {
        context.note("With fewer than 3 machines, no checkpoint can be saved.");
    } else if let Some(warning) = local::one_disk_warning(folder) {
        context.note(warning);
    }
    Ok(())
}

pub(crate) fn down(cluster: ClusterArg, context: &Context) -> Result<()> {
    let folder = cluster.folder.display();
    let census = Census::take(&cluster.folder);
    let ended = census.processes.len();
    if ended == 0 && Layout::read(&cluster.folder)?.is_none() {
        return Err(Error::bad_input(format!("`stencil up` has started no cluster in {folder}")));
    }
    census.end()?;
    context.emit(&json!({ "cluster": folder.to_string(), "ended": ended }), || match ended {
        0 => format!("The cluster in {folder} was down already."),
        _ => format!("The cluster in {folder} is down. `stencil up` brings it back with its jobs."),
    });
    Ok(())
}
