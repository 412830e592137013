//! `stencil suspend`, `release` and `update`: what a live job asks of the cluster.

use stencil_client::words;
use stencil_protocol::client::Update;
use stencil_protocol::status::JobState;

use super::options::{Workers, workers};
use super::requests::ForJob;
use crate::{Context, Error, Result};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
pub(crate) struct Set {
    #[command(flatten)]
    target: ForJob,
    /// Run on this many workers, or on `all` that no other job wants
    #[arg(long, value_name = "N", value_parser = workers, group = "change")]
    workers: Option<Workers>,
    /// A job of higher priority starts first, and does not shrink for a lower one
    #[arg(long, value_name = "N", allow_negative_numbers = true, group = "change")]
    priority: Option<i32>,
}

/// Returns once the job has saved, unless it ends or is released first.
pub(crate) fn suspend(target: ForJob, context: &Context) -> Result<()> {
    send(&target, Update::Suspend, "saves, and then releases its workers", context)?;
    let (cluster, name) = (target.job.cluster.connect()?, &target.job.name);
    loop {
        let status = cluster.status_with_leader().map_err(Error::unknown)?;
        let job = status.named_jobs().into_iter().find(|job| job.name == *name);
        if let Some(job) = job.filter(|it| it.state == JobState::Suspended || it.reason.is_none()) {
            context.note(format_args!("{name} is {}.", words::state(&job.state)));
            return Ok(());
        }
        std::thread::sleep(std::time::Duration::from_millis(200));
    }
}

pub(crate) fn release(target: ForJob, context: &Context) -> Result<()> {
    send(&target, Update::Release, "goes on once it has workers", context)
}

pub(crate) fn update(Set { target, workers, priority }: Set, context: &Context) -> Result<()> {
    send(&target, Update::Set { workers, priority }, "is updated", context)
}

fn send(ForJob { job, key }: &ForJob, update: Update, done: &str, context: &Context) -> Result<()> {
    let cluster = job.cluster.connect()?;
    key.send(context, &format!("{} {done}.", job.name), |key| {
        cluster.update(&job.name, update, key)
    })
}
